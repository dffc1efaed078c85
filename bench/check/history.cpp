#include "bench/check/history.h"

#include <algorithm>
#include <cmath>

#include <fmt/core.h>
#include <nlohmann/json.hpp>
#include <xxhash.h>

#include "base/error.h"
#include "base/files.h"
#include "routing/cluster_map.h"

namespace eagerpipe::bench {
namespace {

/// The last character is the format's version.
constexpr std::string_view kMagic = "eagerpipe history 6";

}  // namespace

void NodeSample::add_shard_counters(std::string_view role, const nlohmann::json& shard) {
  connection_count += shard.at("transport").at("connection_count").get<uint64_t>();
  if (role == kIngressRole && shard.at("role").is_object()) {
    stream_move_count += shard.at("role").at("move_count").get<uint64_t>();
  }
  if (const nlohmann::json& log = shard.at("log"); log.is_object()) {
    takeover_count += log.at("takeover_count").get<uint64_t>();
    handover_count += log.at("handover_count").get<uint64_t>();
  }
}

const NodeSample* NodeRecord::find_status(double time_s) const {
  const NodeSample* nearest = nullptr;
  for (auto sample = std::ranges::lower_bound(samples, time_s - 0.5, {}, &NodeSample::time_s);
       sample != samples.end() && sample->time_s < time_s + 0.5; ++sample) {
    if (sample->has_status &&
        (nearest == nullptr || std::abs(sample->time_s - time_s) < std::abs(nearest->time_s - time_s))) {
      nearest = &*sample;
    }
  }
  return nearest;
}

void write_history(const History& history, const std::filesystem::path& path) {
  Bytes bytes(kMagic.begin(), kMagic.end());
  ByteWriter writer(bytes);
  writer(history);
  writer(XXH3_64bits(bytes.data(), bytes.size()));
  write_private_file(path, to_text(bytes));
}

History read_history(const std::filesystem::path& path) {
  const std::string text = read_file(path);
  const size_t checked_size = text.size() - sizeof(uint64_t);
  if (!text.starts_with(kMagic) ||
      decode<uint64_t>(to_bytes(text).subspan(checked_size)) != XXH3_64bits(text.data(), checked_size)) {
    throw Error(ExitCode::kUsage, fmt::format("{} is damaged, or is not an {} file", path.string(), kMagic));
  }
  return decode<History>(to_bytes(text).subspan(kMagic.size()));
}

uint64_t hash_result(ByteView lines, bool is_last) {
  return XXH3_64bits_withSeed(lines.data(), lines.size(), is_last ? 1 : 0);
}

}  // namespace eagerpipe::bench
