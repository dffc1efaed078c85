#pragma once

#include <variant>

#include "eagerpipe/analysis_records.h"
#include "stages/classification/tenant_indicators.h"

namespace eagerpipe {

/// What a rule can test: a flow with its features, or a protocol event with its fields.
struct RuleInput {
  const FlowIdentity& identity;
  AppProtocol app_protocol = AppProtocol::kUnknown;
  const FeatureVector* features = nullptr;
  ByteView fields;
  std::string_view label;
  double score = 0;
  bool has_tunnel_entropy = false;
  std::string_view tenant;
  const TenantIndicators* indicators = nullptr;
};

/// Missing, a number, text, or an IP address. The views point into the RuleInput.
using RuleValue = std::variant<std::monostate, double, std::string_view, ByteView>;

/// The member of a result line that has `field`.
std::string_view get_object_name(const FieldInfo& field);

/// A named value of a RuleInput.
class RuleAttribute {
 public:
  enum class Type : uint8_t { kNumber, kText, kAddress };
  enum class Format : uint8_t { kPlain, kSinglePrecision, kHostName, kUrl, kJson, kBoolean, kAppProtocol };

  /// Returns nothing if events of `event_type` have no such value. Only alert rules have `label` and `score`.
  static std::optional<RuleAttribute> find(std::string_view name, EventType event_type, bool is_alert_rule);

  std::string_view get_name() const { return name_; }
  /// With the object of a field, as in "dns.type", so that it is unique among all event types.
  std::string_view get_qualified_name() const;
  Type get_type() const { return type_; }
  Format get_format() const { return format_; }
  /// "query" or "answer" if only DNS events of that type have the attribute; otherwise empty.
  std::string_view get_dns_type() const;
  RuleValue get_value(const RuleInput& input) const { return getter_(input, index_); }

 private:
  using Getter = RuleValue (*)(const RuleInput& input, size_t index);

  constexpr RuleAttribute(std::string_view name, Type type, Getter getter, size_t index = 0,
                          Format format = Format::kPlain)
      : name_(name), type_(type), format_(format), getter_(getter), index_(index) {}

  std::string_view name_;
  Type type_;
  Format format_;
  Getter getter_;
  /// The Feature or FieldId.
  size_t index_;
};

}  // namespace eagerpipe
