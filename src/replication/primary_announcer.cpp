#include "replication/primary_announcer.h"

#include <algorithm>
#include <iterator>

namespace eagerpipe::replication {

class PrimaryAnnouncer::Watcher final : private LinkHandler {
 public:
  Watcher(PrimaryAnnouncer& announcer, std::unique_ptr<Link> link) : announcer_(announcer), link_(std::move(link)) {
    link_->set_handler(*this);
  }

  void set_position(std::list<Watcher>::iterator position) { position_ = position; }

  void announce_changes(const std::set<PartitionId>& changed) {
    const bool watches_fewer = partitions_.size() < changed.size();
    const std::set<PartitionId>& larger = watches_fewer ? changed : partitions_;
    std::vector<PartitionId> partitions;
    std::ranges::copy_if(watches_fewer ? partitions_ : changed, std::back_inserter(partitions),
                         [&](PartitionId partition) { return larger.contains(partition); });
    if (!partitions.empty()) {
      send_hints(partitions);
    }
  }

 private:
  void on_message(MessageType type, ByteView body) override {
    if (type != WatchPrimaries::kType) {
      return LinkHandler::on_message(type, body);
    }
    const std::vector<PartitionId> partitions = decode<WatchPrimaries>(body).partitions;
    for (const PartitionId partition : partitions) {
      if (partition >= announcer_.partition_count_) {
        throw FormatError("WatchPrimaries names the unknown partition " + std::to_string(partition));
      }
      partitions_.insert(partition);
    }
    send_hints(partitions);
  }

  void on_link_closed(const LinkError& /*error*/) override { announcer_.watchers_.erase(position_); }

  /// Sends one message even if it is empty.
  void send_hints(std::span<const PartitionId> partitions) {
    PrimaryHints message;
    for (const PartitionId partition : partitions) {
      if (const std::optional<PrimaryHint> hint = announcer_.get_hint_(partition)) {
        if (message.hints.size() == kMaxHintsPerMessage) {
          link_->send(std::exchange(message, {}));
        }
        message.hints.push_back(*hint);
      }
    }
    link_->send(message);
  }

  PrimaryAnnouncer& announcer_;
  const std::unique_ptr<Link> link_;
  std::list<Watcher>::iterator position_;
  std::set<PartitionId> partitions_;
};

PrimaryAnnouncer::PrimaryAnnouncer(Transport& transport, size_t partition_count, HintSource get_hint)
    : transport_(transport), partition_count_(partition_count), get_hint_(std::move(get_hint)) {
  transport.register_service(Service::kLocator, [this](std::unique_ptr<Link> link) {
    const auto position = watchers_.emplace(watchers_.end(), *this, std::move(link));
    position->set_position(position);
  });
}

PrimaryAnnouncer::~PrimaryAnnouncer() {
  transport_.register_service(Service::kLocator, [](std::unique_ptr<Link> /*link*/) {});
}

void PrimaryAnnouncer::announce_changes(const std::set<PartitionId>& partitions) {
  for (Watcher& watcher : watchers_) {
    watcher.announce_changes(partitions);
  }
}

}  // namespace eagerpipe::replication
