// A stream in lanes. See docs/lanes.md.
//
// Each lane is a stream of its own, whose route ends at the ingress primary of the merged stream instead of the sink.
// That primary appends the merge of each round to the merged stream, which is the only point of acceptance. The lanes'
// later chunks are provisional, and a new lane epoch discards them.
#pragma once

#include <cstdint>
#include <string>
#include <type_traits>

#include "eagerpipe/serialization.h"
#include "eagerpipe/stream.h"
#include "protocol/stream_epoch.h"

namespace eagerpipe {

/// How a stream belongs to a set of lanes. This is stored data too: a length, and unless the stream has one lane, a
/// version and the fields. A later version appends fields.
struct LaneInfo {
  static constexpr uint8_t kVersion = 1;
  static constexpr uint16_t kMergedIndex = UINT16_MAX;
  static constexpr uint16_t kMaxCount = 64;

  uint16_t count = 1;
  uint16_t index = kMergedIndex;
  /// Of the merged stream, which has the lanes' tenant.
  std::string stream_name;
  uint32_t generation = 0;
  uint64_t stream_id = 0;
  /// The merged stream starts a new one for each new tap, and when it closes itself.
  StreamEpoch epoch;
  /// The rounds that the merged stream had accepted when `epoch` started.
  uint64_t round_count = 0;

  bool is_merged() const { return count > 1 && index == kMergedIndex; }
  bool is_lane() const { return count > 1 && index != kMergedIndex; }

  template <class Archive>
  void serialize(Archive& archive) {
    uint8_t version = kVersion;
    if constexpr (std::is_same_v<Archive, ByteReader>) {
      Bytes body;
      archive(body);
      if (!body.empty()) {
        ByteReader{body}(version, count, index, stream_name, generation, stream_id, epoch, round_count);
      }
      if (count == 0 || count > kMaxCount || (index >= count && index != kMergedIndex) ||
          stream_name.size() > kMaxNameBytes) {
        throw FormatError("lane " + std::to_string(index) + " of " + std::to_string(count) + " is not valid");
      }
    } else {
      archive(count == 1 ? Bytes()
                         : encode(version, count, index, stream_name, generation, stream_id, epoch, round_count));
    }
  }
};

/// A reply on a lane's route, which each hop passes upstream.
struct LaneEnd {
  static constexpr uint8_t kType = 31;

  /// The merged stream needs nothing more of the lane, which ends at once.
  bool is_discarded = false;
  /// Otherwise the lane starts this epoch, and ends with an empty chunk after `round_count` chunks.
  StreamEpoch epoch;
  uint64_t round_count = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(is_discarded, epoch, round_count);
  }
};

}  // namespace eagerpipe
