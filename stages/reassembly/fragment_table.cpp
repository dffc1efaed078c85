#include "stages/reassembly/fragment_table.h"

namespace eagerpipe {
namespace {

/// Like Linux's ipfrag_max_dist, but only complete datagrams count: a capture can delay all first fragments.
constexpr uint32_t kMaxLaterDatagramCount = 64;
/// The fragments of a datagram are sent together, and arrive within far less time.
constexpr uint64_t kMinInterruptionNs = kSecondNs;
/// The capture records of the smallest IPv4 packets that use every identification.
constexpr uint64_t kMinWrapBytes = uint64_t{65'536} * (16 + 20);

/// Returns nothing if the datagram has no checksum that can be verified.
std::optional<bool> verify_datagram(const DecodedPacket& fragment, const FragmentTable::Datagram& datagram) {
  const size_t index = fragment.protocol == kTcp ? 16 : 6;
  if (fragment.fragment_kind != FragmentKind::kIp || (fragment.protocol != kTcp && fragment.protocol != kUdp) ||
      datagram.captured.size() != datagram.size || datagram.size < index + 2 ||
      load_native<uint16_t>(&datagram.captured[index]) == 0) {
    return std::nullopt;
  }
  return has_valid_checksum(fragment, datagram.captured);
}

}  // namespace

bool FragmentTable::FragmentSet::add_fragment(const DecodedPacket& fragment, const PacketOrigin& fragment_origin) {
  origin.first_offset = origin.record_count == 0 ? fragment_origin.first_offset : origin.first_offset;
  origin.last_offset = fragment_origin.last_offset;
  origin.record_count += fragment_origin.record_count;
  origin.wire_bytes += fragment_origin.wire_bytes;
  if (!fragment.has_more_fragments && total_bytes == 0) {
    total_bytes = fragment.fragment_offset + fragment.payload.get_size();
  }
  return fragments.insert(fragment.fragment_offset, fragment.payload, {});
}

bool FragmentTable::FragmentSet::is_complete() const {
  if (total_bytes == 0 || fragments.get_covered_bytes() != total_bytes) {
    return false;
  }
  const auto& [offset, last] = *fragments.get_segments().rbegin();
  return offset + last.size == total_bytes;
}

FragmentTable::Datagram FragmentTable::FragmentSet::concatenate() const {
  Datagram datagram{.size = total_bytes, .origin = origin};
  for (const auto& [offset, fragment] : fragments.get_segments()) {
    if (offset != datagram.captured.size()) {  // The previous fragment was truncated.
      break;
    }
    append_bytes(datagram.captured, fragment.captured);
  }

  return datagram;
}

FlowKey FragmentTable::make_key(const DecodedPacket& fragment) {
  FlowKey key = make_flow_key(fragment, std::bit_cast<std::array<uint16_t, 2>>(fragment.fragment_id), 0);
  key.transport |= uint64_t{static_cast<uint8_t>(fragment.fragment_kind)} << 40;
  return key;
}

std::optional<FragmentTable::Datagram> FragmentTable::add(DecodedPacket fragment, const PacketOrigin& origin,
                                                          StreamContext& context) {
  const FlowKey key = make_key(fragment);
  auto position = entries_.end();
  Entry entry = take_entry(key, position, context);
  if (fragment.fragment_kind == FragmentKind::kWireless) {
    // These are sent in order, and all but the last have one size.
    const auto& earlier = entry.all.fragments.get_segments();
    const size_t size = earlier.empty() ? fragment.payload.get_size() : earlier.begin()->second.size;
    fragment.fragment_offset = static_cast<uint16_t>(fragment.fragment_offset * size);
  }
  const bool has_paused = context.get_clock_ns() - entry.last_clock_ns >= kMinInterruptionNs;
  if (has_paused || entry.later_datagram_count > 0) {
    entry.recent = {};
    entry.recent.add_fragment(fragment, origin);
    entry.may_have_wrapped |=
        has_paused && fragment.ip_version == 4 && origin.last_offset - entry.all.origin.last_offset >= kMinWrapBytes;
  } else if (entry.recent.origin.record_count > 0) {
    entry.recent.add_fragment(fragment, origin);
  }
  entry.last_clock_ns = context.get_clock_ns();
  entry.later_datagram_count = 0;
  const bool has_conflict = !entry.all.add_fragment(fragment, origin);
  if (has_conflict) {
    context.count_anomaly(Anomaly::kFragmentConflict);
  }
  if (entry.recent.origin.record_count > 0 && (has_conflict || has_stale_fragments(entry, fragment, context))) {
    context.count_undecoded(Anomaly::kFragmentIncomplete,
                            entry.all.origin.record_count - entry.recent.origin.record_count);
    entry = {key, entry.last_clock_ns + kFragmentTimeoutNs, entry.last_clock_ns, 0, false, std::move(entry.recent)};
    position = entries_.end();
  }
  if (entry.all.is_complete()) {
    age_earlier_entries(entry, context);
    return entry.all.concatenate();
  }
  insert_entry(position, std::move(entry));
  while (indexes_->state_bytes > context.get_settings().get_max_fragment_bytes()) {
    drop_entry(entries_.begin(), Anomaly::kFragmentEvicted, context);
  }
  return std::nullopt;
}

bool FragmentTable::has_stale_fragments(const Entry& entry, const DecodedPacket& fragment, StreamContext& context) {
  if (!entry.all.is_complete() || entry.recent.is_complete()) {
    return entry.recent.is_complete() &&
           !(entry.all.is_complete() && entry.all.total_bytes == entry.recent.total_bytes);
  }
  if (const std::optional<bool> is_valid = verify_datagram(fragment, entry.all.concatenate())) {
    return !*is_valid;
  }
  const uint64_t age_ns = entry.last_clock_ns + kFragmentTimeoutNs - entry.deadline_ns;
  if (!entry.may_have_wrapped && fragment.ip_version == 4 && age_ns >= kMinInterruptionNs) {
    context.count_anomaly(Anomaly::kFragmentUnverified);
  }
  return entry.may_have_wrapped;
}

void FragmentTable::age_earlier_entries(const Entry& entry, StreamContext& context) {
  if (entries_.empty()) {
    return;
  }
  const auto end = indexes_->by_order.lower_bound(make_order_key(entry.key, entry.all.origin.first_offset));
  for (auto next = indexes_->by_order.lower_bound(make_order_key(entry.key, 0)); next != end;) {
    if (const auto earlier = (next++)->second; ++earlier->later_datagram_count >= kMaxLaterDatagramCount) {
      drop_entry(earlier, Anomaly::kFragmentIncomplete, context);
    }
  }
}

FragmentTable::OrderKey FragmentTable::make_order_key(const FlowKey& key, uint64_t offset) {
  const FlowKey hosts{key.addresses, key.transport >> 32, key.network};
  return {std::bit_cast<std::array<uint64_t, 6>>(hosts), offset, static_cast<uint32_t>(key.transport)};
}

FragmentTable::Entry FragmentTable::take_entry(const FlowKey& key, Entries::iterator& position,
                                               const StreamContext& context) {
  if (!entries_.empty()) {
    if (const auto found = indexes_->by_key.find(key); found != indexes_->by_key.end()) {
      position = std::next(found->second);
      return remove_entry(found->second);
    }
  }
  return {key, context.get_clock_ns() + kFragmentTimeoutNs, context.get_clock_ns()};
}

bool FragmentTable::insert_entry(Entries::iterator position, Entry entry) {
  if (!indexes_) {
    indexes_ = std::make_unique<Indexes>();
  }
  position = entries_.insert(position, std::move(entry));
  indexes_->state_bytes += position->get_state_bytes();
  indexes_->by_order.emplace(make_order_key(position->key, position->all.origin.last_offset), position);
  return indexes_->by_key.emplace(position->key, position).second;
}

FragmentTable::Entry FragmentTable::remove_entry(Entries::iterator position) {
  Entry entry = std::move(*position);
  entries_.erase(position);
  indexes_->state_bytes -= entry.get_state_bytes();
  indexes_->by_key.erase(entry.key);
  indexes_->by_order.erase(make_order_key(entry.key, entry.all.origin.last_offset));
  return entry;
}

void FragmentTable::drop_entry(Entries::iterator position, Anomaly reason, StreamContext& context) {
  context.count_undecoded(reason, remove_entry(position).all.origin.record_count);
}

void FragmentTable::FragmentSet::save(ByteWriter& writer) const {
  writer(total_bytes, origin);
  fragments.save(writer);
}

void FragmentTable::FragmentSet::load(ByteReader& reader, uint8_t version) {
  reader(total_bytes, origin);
  fragments.load(reader, version);
}

void FragmentTable::save(ByteWriter& writer) const {
  writer(static_cast<uint32_t>(entries_.size()));
  for (const Entry& entry : entries_) {
    writer.write(&entry.key, sizeof entry.key);
    writer(entry.deadline_ns);
    entry.all.save(writer);
    writer(entry.last_clock_ns, entry.later_datagram_count, entry.may_have_wrapped);
    entry.recent.save(writer);
  }
}

void FragmentTable::load(ByteReader& reader, uint8_t version) {
  uint32_t entry_count = 0;
  reader(entry_count);
  for (uint32_t index = 0; index < entry_count; ++index) {
    Entry entry;
    reader.read(&entry.key, sizeof entry.key);
    reader(entry.deadline_ns);
    entry.all.load(reader, version);
    entry.last_clock_ns = entry.deadline_ns - kFragmentTimeoutNs;
    if (version >= 4) {
      reader(entry.last_clock_ns, entry.later_datagram_count, entry.may_have_wrapped);
      entry.recent.load(reader, version);
    }
    if (entry.all.origin.record_count > INT64_MAX / entry_count || !insert_entry(entries_.end(), std::move(entry))) {
      throw FormatError("a fragmented datagram occurs twice, or its record count is out of range");
    }
  }
}

}  // namespace eagerpipe
