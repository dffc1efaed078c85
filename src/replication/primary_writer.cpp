#include <algorithm>

#include "base/error.h"
#include "replication/primary.h"

namespace eagerpipe::replication {

namespace {

/// A follower that is not awaited loses its session when this many entries wait for it.
constexpr size_t kMaxQueuedEntryCount = 4096;

}  // namespace

/// Streams its payload to the followers that are awaited from its start on. Any other that needs the payload gets the
/// finished entry from the disk.
class Primary::Writer final : public EntryWriter {
 public:
  Writer(Primary& primary, PartitionId partition, size_t payload_bytes, SpaceClass space)
      : primary_(primary), partition_(partition), space_(space), payload_(primary.store_) {
    payload_.reserve_space(payload_bytes);
    for (const Replica& replica : get_state().get_awaited_replicas()) {
      if (replica.link->is_open()) {
        const WriterId id = replica.link->get_live_channel().open_writer(payload_bytes, may_use_reserve());
        remote_writers_.push_back({replica.link, id});
      }
    }
  }

  ~Writer() override {
    visit_remote_writers([](EntryChannel& channel, WriterId id) { channel.abandon_writer(id); });
  }

  bool reserve_space(size_t size) override {
    if (!payload_.can_grow(size) || !primary_.has_space(partition_, get_payload_charge(size), space_)) {
      return false;
    }
    payload_.reserve_space(size);
    visit_remote_writers(
        [&](EntryChannel& channel, WriterId id) { channel.reserve_space(id, size, may_use_reserve()); });
    return true;
  }

  void append(const Slice& fragment) override {
    if (!fragment.empty()) {
      visit_remote_writers([&](EntryChannel& channel, WriterId id) { channel.send_data(id, fragment); });
      payload_.append(fragment);
      get_state().count_payload(fragment.size(), primary_.context_.loop.get_time());
    }
  }

  EntryIndex finish(const EntryHeader& header) override {
    const EntryPointer entry = primary_.store_entry(partition_, payload_, header);
    for (Replica& replica : get_state().replicas) {
      if (replica.is_awaited && replica.is_streaming()) {
        replica.link->get_live_channel().send_entry(replica.session, entry, take_remote_writer(*replica.link));
        replica.link->piggyback_commits();
      } else {
        queue_entry(replica, entry);
      }
    }
    return entry->fields.index;
  }

 private:
  struct RemoteWriter {
    std::shared_ptr<FollowerLink> link;
    WriterId id = 0;
  };

  Partition& get_state() { return primary_.partitions_[partition_]; }
  bool may_use_reserve() const { return space_ == SpaceClass::kRelease; }

  /// First forgets the remote writers whose connection is lost, and abandons those that are no longer awaited.
  template <class Visitor>
  void visit_remote_writers(const Visitor& visitor) {
    auto replicas = get_state().get_awaited_replicas();
    for (auto remote = remote_writers_.begin(); remote != remote_writers_.end();) {
      const bool is_connected = remote->link->has_writer(remote->id);
      if (is_connected && std::ranges::find(replicas, remote->link, &Replica::link) != replicas.end()) {
        visitor(remote->link->get_live_channel(), remote->id);
        ++remote;
        continue;
      }
      if (is_connected) {
        remote->link->get_live_channel().abandon_writer(remote->id);
      }
      remote = remote_writers_.erase(remote);
    }
  }

  /// Returns 0 unless the follower has the whole payload.
  WriterId take_remote_writer(const FollowerLink& link) {
    for (auto remote = remote_writers_.begin(); remote != remote_writers_.end(); ++remote) {
      if (const WriterId id = remote->id; remote->link.get() == &link && link.has_writer(id)) {
        remote_writers_.erase(remote);
        return id;
      }
    }
    return 0;
  }

  Primary& primary_;
  const PartitionId partition_;
  const SpaceClass space_;
  PayloadWriter payload_;
  absl::InlinedVector<RemoteWriter, 1> remote_writers_;
};

std::unique_ptr<EntryWriter> Primary::begin_entry(PartitionId partition, size_t payload_bytes, SpaceClass space) {
  if (payload_bytes > UINT32_MAX || !has_space(partition, get_reservation_charge(payload_bytes), space)) {
    return nullptr;
  }
  return std::make_unique<Writer>(*this, partition, payload_bytes, space);
}

EntryIndex Primary::append_entry(PartitionId partition, const Slice& payload, const EntryHeader& header,
                                 SpaceClass space) {
  if (!has_space(partition, get_reservation_charge(payload.size()), space)) {
    return 0;
  }
  Partition& state = partitions_[partition];
  state.count_payload(payload.size(), context_.loop.get_time());
  PayloadWriter writer(store_);
  writer.reserve_space(payload.size());
  writer.append(payload, true);
  const EntryPointer entry = store_entry(partition, writer, header);
  for (Replica& replica : state.replicas) {
    if (replica.is_awaited && replica.is_streaming()) {
      replica.link->get_live_channel().send_whole_entry(replica.session, entry, payload, space == SpaceClass::kRelease);
      replica.link->piggyback_commits();
    } else {
      queue_entry(replica, entry);
    }
  }
  return entry->fields.index;
}

void Primary::queue_entry(Replica& replica, const EntryPointer& entry) {
  std::shared_ptr<Session>& session = replica.session;
  if (!session || session->has_ended) {
    return;
  }
  if (!replica.is_awaited && session->unsent_entries.size() + session->queued_count >= kMaxQueuedEntryCount) {
    end_session(session);
  } else if (session->is_streaming && session->scope != PayloadScope::kNone) {
    replica.link->get_live_channel().send_entry(session, entry, 0);
  } else {
    session->unsent_entries.push_back(entry);
    if (session->is_streaming) {
      replica.link->queue_descriptors(session);
    }
  }
}

EntryPointer Primary::store_entry(PartitionId partition, PayloadWriter& payload, const EntryHeader& header) {
  EAGERPIPE_CHECK(is_acquired(partition));
  const EntryIndex index = store_.get_partition(partition).header.last_index + 1;
  payload.close_payload().set_header(partition, index, get_term(partition), header);
  EntryPointer entry = payload.finish();
  await_sync(partition);
  watch_entry(*entry);
  return entry;
}

}  // namespace eagerpipe::replication
