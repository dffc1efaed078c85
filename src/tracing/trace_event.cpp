#include "tracing/trace_event.h"

#include <algorithm>

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include "eagerpipe/serialization.h"

namespace eagerpipe {

nlohmann::json TraceCursor::make_request_arguments() const {
  return {{"incarnation", incarnation_}, {"first_indexes", next_indexes_}};
}

void TraceCursor::read_answers(const nlohmann::json& answers, Duration clock_offset, std::vector<TraceEvent>& events) {
  next_indexes_.assign(answers.size(), 0);
  for (size_t shard_index = 0; shard_index < answers.size(); ++shard_index) {
    const nlohmann::json& answer = answers[shard_index];
    std::string bytes;
    if (answer.is_null() || !absl::Base64Unescape(answer.at("base64").get_ref<const std::string&>(), &bytes)) {
      continue;
    }
    incarnation_ = answer.at("incarnation");
    next_indexes_[shard_index] = answer.at("next_index");
    for (TraceEvent event : decode<std::vector<TraceEvent>>(to_bytes(bytes))) {
      event.time_ns += clock_offset.count();
      events.push_back(event);
    }
  }
}

}  // namespace eagerpipe
