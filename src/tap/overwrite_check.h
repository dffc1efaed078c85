// A file that is overwritten in place, as by `rsync --inplace`, has the start of a new capture and the rest of an old
// one, and no byte marks their boundary. So the tap reads none of it until the writer has finished.
#pragma once

#include "tap/capture_file.h"

namespace eagerpipe {

struct OverwriteCheck {
  enum class State : uint8_t {
    /// The file has the known capture, perhaps with more packets, or nothing of it.
    kNone,
    kInProgress,
    /// The file has an edited copy of the known capture, or a whole other one with its start.
    kEdited,
  };

  State state = State::kNone;
  /// That of the file's capture; 0 if it has no packet, or the writer may be within the first.
  uint64_t key = 0;
  /// Set if only the file header has changed, and no link type: the prefix that has the known capture's packets.
  std::optional<Fingerprint> equal_packets;
};

/// Compares `file` with the `tail` of its last known capture, without moving its position. Throws FileReadError.
OverwriteCheck check_overwrite(const CaptureFile& file, const FileTail& tail);

}  // namespace eagerpipe
