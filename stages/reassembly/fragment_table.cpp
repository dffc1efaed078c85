#include "stages/reassembly/fragment_table.h"

namespace eagerpipe {
namespace {

/// Linux's default.
constexpr uint64_t kFragmentTimeoutNs = 30 * kSecondNs;

}  // namespace

bool FragmentTable::Entry::is_complete() const {
  if (total_bytes == 0 || fragments.get_covered_bytes() != total_bytes) {
    return false;
  }
  const auto& [offset, last] = *fragments.get_segments().rbegin();
  return offset + last.size == total_bytes;
}

FragmentTable::Datagram FragmentTable::Entry::concatenate() const {
  Datagram datagram{.size = total_bytes, .origin = origin};
  for (const auto& [offset, fragment] : fragments.get_segments()) {
    if (offset != datagram.captured.size()) {  // The previous fragment was truncated.
      break;
    }
    append_bytes(datagram.captured, fragment.captured);
  }

  return datagram;
}

std::optional<FragmentTable::Datagram> FragmentTable::add(const DecodedPacket& fragment, const PacketOrigin& origin,
                                                          StreamContext& context) {
  const FlowKey key = make_flow_key(fragment, std::bit_cast<std::array<uint16_t, 2>>(fragment.fragment_id), 0);
  const auto [position, is_new] = entries_by_key_.try_emplace(key);
  if (is_new) {
    position->second = entries_.insert(entries_.end(), {.key = key,
                                                        .deadline_ns = context.get_clock_ns() + kFragmentTimeoutNs,
                                                        .origin = {.first_offset = origin.first_offset}});
  } else {
    state_bytes_ -= position->second->get_state_bytes();
  }
  Entry& entry = *position->second;
  entry.origin.last_offset = origin.last_offset;
  entry.origin.record_count += origin.record_count;
  entry.origin.wire_bytes += origin.wire_bytes;
  if (!fragment.has_more_fragments && entry.total_bytes == 0) {
    entry.total_bytes = fragment.fragment_offset + fragment.payload.get_size();
  }
  if (!entry.fragments.insert(fragment.fragment_offset, fragment.payload, {})) {
    context.count_anomaly(Anomaly::kFragmentConflict);
  }
  state_bytes_ += entry.get_state_bytes();

  if (entry.is_complete()) {
    Datagram datagram = entry.concatenate();
    erase(position->second);
    return datagram;
  }
  while (state_bytes_ > context.get_settings().get_max_fragment_bytes()) {
    drop_oldest(Anomaly::kFragmentEvicted, context);
  }
  return std::nullopt;
}

void FragmentTable::drop_oldest(Anomaly reason, StreamContext& context) {
  context.count_undecoded(reason, entries_.front().origin.record_count);
  erase(entries_.begin());
}

void FragmentTable::erase(Entries::iterator entry) {
  state_bytes_ -= entry->get_state_bytes();
  entries_by_key_.erase(entry->key);
  entries_.erase(entry);
}

void FragmentTable::save(ByteWriter& writer) const {
  writer(static_cast<uint32_t>(entries_.size()));
  for (const Entry& entry : entries_) {
    writer.write(&entry.key, sizeof entry.key);
    writer(entry.deadline_ns, entry.total_bytes, entry.origin);
    entry.fragments.save(writer);
  }
}

void FragmentTable::load(ByteReader& reader, uint8_t version) {
  uint32_t entry_count = 0;
  reader(entry_count);
  for (uint32_t index = 0; index < entry_count; ++index) {
    Entry& entry = entries_.emplace_back();
    reader.read(&entry.key, sizeof entry.key);
    reader(entry.deadline_ns, entry.total_bytes, entry.origin);
    entry.fragments.load(reader, version);
    if (entry.origin.record_count > INT64_MAX / entry_count ||
        !entries_by_key_.try_emplace(entry.key, std::prev(entries_.end())).second) {
      throw FormatError("a fragmented datagram occurs twice, or its record count is out of range");
    }
    state_bytes_ += entry.get_state_bytes();
  }
}

}  // namespace eagerpipe
