#include "protocol/event_lines.h"

#include <nlohmann/json.hpp>

namespace eagerpipe {
namespace {

bool has_built_in_layout(std::string_view line) {
  constexpr size_t kNone = std::string_view::npos;
  if (!line.starts_with(R"({"timestamp":")") || line.find('\t') != kNone || line.find('\r') != kNone) {
    return false;
  }
  for (size_t blank = 0; (blank = line.find(' ', blank + 1)) != kNone;) {
    if (line[blank - 1] == ':' || line[blank - 1] == '"') {
      return false;
    }
  }
  return true;
}

nlohmann::json copy_scalar_fields(const nlohmann::json& object, std::initializer_list<const char*> keys) {
  nlohmann::json fields;
  for (const char* key : keys) {
    if (const auto field = object.find(key); field != object.end() && field->is_primitive()) {
      fields[key] = *field;
    }
  }
  return fields;
}

}  // namespace

std::string_view normalize_line(std::string_view line, std::string& buffer) {
  if (has_built_in_layout(line)) {
    return line;
  }
  const nlohmann::json event = nlohmann::json::parse(line, nullptr, false);
  nlohmann::json fields = copy_scalar_fields(event, {"timestamp", "event_type", "event_index", "src_ip", "dest_ip"});
  if (event.contains("flow")) {
    fields["flow"] = copy_scalar_fields(event["flow"], {"start", "end"});
  }
  buffer = fields.dump();
  return buffer;
}

}  // namespace eagerpipe
