// How a log's size is divided. Everything is measured in charged bytes, which all holders compute alike.
#pragma once

#include <cstdint>

#include "storage/entry_header.h"

namespace eagerpipe {

/// The percentage of the log that may be in use after each kind of reservation. The room above kPhysical is for the
/// unused ends of segments, and for the garbage that lets copying forward make progress.
enum class SpaceLimit : uint8_t {
  /// A primary checks these three against its own log and what its followers last reported.
  kData = 60,
  kBackfill = 68,
  kRelease = 77,
  /// A follower checks these two, because its primaries may all have counted on the same free space. Data
  /// must stay well below kRelease, or it could fill the log so far that nothing can release it.
  kFollowerData = 71,
  kPhysical = 80,
};

/// Relative to the capacity for data.
inline constexpr double kMaxBackfillFraction =
    static_cast<double>(SpaceLimit::kBackfill) / static_cast<double>(SpaceLimit::kData);

constexpr uint64_t get_space_bytes(uint64_t log_bytes, SpaceLimit limit) {
  return log_bytes / 100 * static_cast<uint64_t>(limit);
}

/// Smaller parts of a payload are gathered before they are written, which bounds the extents per byte.
inline constexpr size_t kMinFragmentBytes = 1U << 10;
/// Covers an entry's record, and bounds the size of the in-memory index.
inline constexpr uint64_t kEntryChargeBytes = 256;
/// What an unfinished entry reserves for its record.
inline constexpr uint64_t kEntryReservationBytes = kEntryChargeBytes + kMaxEntryMetadataBytes;

/// Includes the records of the smallest fragments.
constexpr uint64_t get_payload_charge(uint64_t payload_bytes) {
  return payload_bytes + payload_bytes / 32;
}

/// The charge of an unfinished entry.
constexpr uint64_t get_reservation_charge(uint64_t payload_bytes) {
  return kEntryReservationBytes + get_payload_charge(payload_bytes);
}

}  // namespace eagerpipe
