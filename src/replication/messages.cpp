#include "replication/messages.h"

#include "storage/log_space.h"

namespace eagerpipe::replication {
namespace {

constexpr MessageType kLeadingPartType = 8;

}  // namespace

void add_to_runs(std::vector<EntryRun>& runs, EntryIndex index, uint32_t epoch, bool is_absent) {
  if (!runs.empty() && runs.back().get_end_index() == index && runs.back().epoch == epoch &&
      runs.back().is_absent == is_absent) {
    ++runs.back().count;
  } else {
    runs.push_back({index, 1, epoch, is_absent});
  }
}

void check_manifest(const Manifest& part, EntryIndex end_index) {
  for (const EntryRun& run : part.runs) {
    if (run.first_index < end_index || run.get_end_index() <= run.first_index ||
        run.get_end_index() - 1 > part.last_index) {
      throw FormatError("a manifest's entries are not in index order");
    }
    end_index = run.get_end_index();
  }
}

uint64_t get_charge(const SelectWriter& message) {
  return get_payload_charge(message.reserve_bytes) + (message.is_new ? kEntryReservationBytes : 0);
}

void send_in_parts(Link& link, MessageType type, ByteView body) {
  for (; body.size() > kMaxControlMessageBytes; body = body.subspan(kMaxControlMessageBytes)) {
    link.send_message(kLeadingPartType, body.first(kMaxControlMessageBytes));
  }
  link.send_message(type, body);
}

std::optional<ByteView> MessageAssembler::add(MessageType type, ByteView body) {
  if (is_complete_) {
    parts_ = {};
  }
  is_complete_ = type != kLeadingPartType;
  if (is_complete_ && parts_.empty()) {
    return body;
  }
  append_bytes(parts_, body);
  return is_complete_ ? std::optional<ByteView>(parts_) : std::nullopt;
}

}  // namespace eagerpipe::replication
