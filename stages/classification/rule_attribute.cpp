#include "stages/classification/rule_attribute.h"

#include <cmath>

#include "stages/classification/flow_identity.h"

namespace eagerpipe {
namespace {

RuleValue get_flow_id(const RuleInput& input, size_t /*index*/) {
  return static_cast<double>(input.identity.flow_id);
}

template <auto Member>
RuleValue get_port(const RuleInput& input, size_t /*index*/) {
  return is_icmp(input.identity) ? 0.0 : static_cast<double>(input.identity.*Member);
}

template <auto Member>
RuleValue get_address(const RuleInput& input, size_t /*index*/) {
  return get_address_bytes(input.identity, input.identity.*Member);
}

RuleValue get_ip_protocol(const RuleInput& input, size_t /*index*/) {
  return get_ip_protocol_name(input.identity.protocol);
}

RuleValue get_app_protocol(const RuleInput& input, size_t /*index*/) {
  return get_enumerator_name(kAppProtocolNames, input.app_protocol);
}

RuleValue get_tenant(const RuleInput& input, size_t /*index*/) {
  return input.tenant;
}

RuleValue get_label(const RuleInput& input, size_t /*index*/) {
  return input.label;
}

RuleValue get_score(const RuleInput& input, size_t /*index*/) {
  return input.score;
}

RuleValue get_feature(const RuleInput& input, size_t index) {
  const double value = (*input.features)[index];
  return std::isnan(value) ? RuleValue() : value;
}

RuleValue get_field(const RuleInput& input, size_t index) {
  const std::optional<Field> field = find_field(input.fields, static_cast<FieldId>(index));
  if (!field) {
    return {};
  }
  switch (kFields[index].kind) {
    case FieldKind::kInteger:
      return static_cast<double>(field->get_integer64());
    case FieldKind::kAddress:
      return field->value.size() == 4 ? to_bytes(field->value) : RuleValue();
    default:
      return field->value;
  }
}

RuleAttribute::Type get_field_type(FieldKind kind) {
  using enum RuleAttribute::Type;
  return kind == FieldKind::kInteger ? kNumber : kind == FieldKind::kAddress ? kAddress : kText;
}

std::string_view get_qualified_field_name(size_t index) {
  static const auto kNames = [] {
    std::array<std::string, kFields.size()> names;
    std::ranges::transform(kFields, names.begin(), [](const FieldInfo& field) {
      return std::string(get_object_name(field)).append(".").append(field.name);
    });
    return names;
  }();
  return kNames[index];
}

bool can_have_field(EventType event_type, size_t index) {
  using enum EventType;
  const EventType owner = kFields[index].event_type;
  if (event_type == kQuic) {  // The server's handshake is not decrypted.
    return owner == kTls && static_cast<FieldId>(index) <= FieldId::kJa4;
  }
  return owner == event_type || (event_type == kFileInfo && (owner == kHttp || owner == kSmb || owner == kSmtp));
}

RuleAttribute::Format get_field_format(size_t index) {
  using enum RuleAttribute::Format;
  switch (static_cast<FieldId>(index)) {
    case FieldId::kDnsName:
    case FieldId::kHttpHostname:
    case FieldId::kServerName:
      return kHostName;
    case FieldId::kHttpUrl:
    case FieldId::kHttpReferer:
      return kUrl;
    default:
      return kFields[index].kind == FieldKind::kJson      ? kJson
             : kFields[index].kind == FieldKind::kBoolean ? kBoolean
                                                          : kPlain;
  }
}

}  // namespace

std::string_view get_object_name(const FieldInfo& field) {
  return field.object_name.empty() ? get_enumerator_name(kEventTypeNames, field.event_type) : field.object_name;
}

std::string_view RuleAttribute::get_qualified_name() const {
  return getter_ == get_field ? get_qualified_field_name(index_) : name_;
}

std::string_view RuleAttribute::get_dns_type() const {
  if (getter_ != get_field) {
    return {};
  }
  switch (static_cast<FieldId>(index_)) {
    case FieldId::kDnsResponseCode:
    case FieldId::kDnsAnswers:
    case FieldId::kDnsOmittedAnswerCount:
      return "answer";
    case FieldId::kDnsSubdomainLength:
    case FieldId::kDnsLongSubdomainCount:
      return "query";
    default:
      return {};
  }
}

std::optional<RuleAttribute> RuleAttribute::find(std::string_view name, EventType event_type, bool is_alert_rule) {
  std::vector<RuleAttribute> attributes{
      {"tenant", Type::kText, get_tenant},
      {"flow_id", Type::kNumber, get_flow_id},
      {"src_ip", Type::kAddress, get_address<&FlowIdentity::client_address>},
      {"src_port", Type::kNumber, get_port<&FlowIdentity::client_port>},
      {"dest_ip", Type::kAddress, get_address<&FlowIdentity::server_address>},
      {"dest_port", Type::kNumber, get_port<&FlowIdentity::server_port>},
      {"proto", Type::kText, get_ip_protocol},
      {"app_proto", Type::kText, get_app_protocol, 0, Format::kAppProtocol},
  };
  if (event_type == EventType::kFlow && is_alert_rule) {
    attributes.push_back({"label", Type::kText, get_label});
    attributes.push_back({"score", Type::kNumber, get_score});
  }
  for (size_t index = 0; event_type == EventType::kFlow && index < kFeatureNames.size(); ++index) {
    attributes.push_back({kFeatureNames[index], Type::kNumber, get_feature, index, Format::kSinglePrecision});
  }
  for (size_t index = 0; index < kFields.size(); ++index) {
    if (const FieldInfo& field = kFields[index]; can_have_field(event_type, index)) {
      const bool is_own =
          field.object_name.empty() && (field.event_type == event_type || event_type == EventType::kQuic);
      attributes.push_back({is_own ? field.name : get_qualified_field_name(index), get_field_type(field.kind),
                            get_field, index, get_field_format(index)});
    }
  }
  const auto attribute = std::ranges::find(attributes, name, &RuleAttribute::name_);
  return attribute == attributes.end() ? std::nullopt : std::optional(*attribute);
}

}  // namespace eagerpipe
