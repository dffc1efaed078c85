#include "sim/cluster/simulated_store.h"

#include <algorithm>
#include <utility>

#include "routing/map_transfer.h"
#include "runtime/random_delay.h"

namespace eagerpipe::sim {
namespace {

constexpr Duration kLeaseTime = 2s;
constexpr Duration kPollInterval = 200ms;
constexpr Duration kMaxLatency = 10ms;

}  // namespace

class SimulatedStore::Client final : public MapStore {
 public:
  Client(SimulatedStore& store, EventLoop& loop, uint64_t incarnation)
      : store_(store), loop_(loop), id_(incarnation), poll_timer_(loop, [this] { poll(); }), reply_timer_(loop, [this] {
          *write_result_ ? handler_->on_stored() : lose_leadership();
        }) {}

  void start(MapStoreHandler& handler) override {
    handler_ = &handler;
    poll_timer_.start_after(draw_latency());
  }

  void set_candidacy(bool is_candidate) override { is_candidate_ = is_candidate; }
  void set_failed_controllers(const std::vector<uint64_t>& incarnations) override { failed_ids_ = incarnations; }

  /// The request takes effect also if this controller has stopped, or has lost its lease, by then.
  void write(StoredUpdate update) override {
    const Duration latency = draw_latency();
    write_result_ = std::make_shared<bool>(false);
    store_.simulation_.schedule_at(loop_.get_time() + latency, [&store = store_, update = std::move(update),
                                                                revision = revision_++, result = write_result_] {
      if (store.is_available_ && store.revision_ == revision) {
        *result = true;
        ++store.revision_;
        if (update.is_snapshot) {
          store.contents_.updates.clear();
        }
        store.contents_.updates.push_back(update.bytes);
        store.map_ = store.contents_.map = apply_map_update(*store.contents_.map, update.bytes);
        store.handle_map_(*store.map_);
      }
    });
    reply_timer_.start_after(latency + draw_latency());
  }

 private:
  Duration draw_latency() { return draw_delay(loop_, 1us, kMaxLatency); }

  void poll() {
    poll_timer_.start_after(kPollInterval);
    const TimePoint now = loop_.get_time();
    const bool is_lease_valid = now < store_.lease_end_time_ && std::ranges::count(failed_ids_, store_.leader_id_) == 0;
    if (is_leader_ && (!is_candidate_ || !is_lease_valid || store_.leader_id_ != id_)) {
      lose_leadership();
    } else if (store_.is_available_ && is_candidate_ && (is_leader_ || !is_lease_valid)) {
      store_.leader_id_ = id_;
      store_.lease_end_time_ = now + kLeaseTime;
      if (!std::exchange(is_leader_, true)) {
        revision_ = store_.revision_;
        handler_->on_elected(store_.contents_.updates);
      }
    }
  }

  void lose_leadership() {
    if (store_.is_available_ && store_.leader_id_ == id_) {
      store_.lease_end_time_ = {};
    }
    is_leader_ = false;
    reply_timer_.cancel();
    handler_->on_deposed();
  }

  SimulatedStore& store_;
  EventLoop& loop_;
  uint64_t id_;
  MapStoreHandler* handler_ = nullptr;
  bool is_candidate_ = true;
  bool is_leader_ = false;
  std::vector<uint64_t> failed_ids_;
  /// The revision that the next write replaces.
  uint64_t revision_ = 0;
  std::shared_ptr<bool> write_result_;
  Timer poll_timer_;
  Timer reply_timer_;
};

std::unique_ptr<MapStore> SimulatedStore::connect(EventLoop& loop, uint64_t incarnation) {
  return std::make_unique<Client>(*this, loop, incarnation);
}

void SimulatedStore::restore_backup() {
  ++revision_;
  contents_ = backup_;
  leader_id_ = 0;
}

}  // namespace eagerpipe::sim
