#include "controller/etcd_map_store.h"

#include <algorithm>
#include <functional>

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

/// Survives one request that times out. A shorter lease would only change leaders more often: safety is in the writes.
constexpr std::chrono::seconds kLeaseLifetime = 2s;
constexpr Duration kRenewalInterval = 250ms;
constexpr Duration kCampaignInterval = 100ms;
constexpr Duration kRetryDelay = 25ms;
constexpr Duration kCampaignTimeout = 2s;
/// etcd drops a write whose leader fails, without an answer. One that only is slow takes effect all the same.
constexpr Duration kWriteTimeout = 700ms;
constexpr Duration kWriteTimePerByte = 1us;
constexpr Duration kWarningInterval = 10s;
/// One term can fail at a change of etcd's own leader.
constexpr int kMaxFailedTermCount = 2;
/// Above the index of any delta.
constexpr size_t kEndUpdateIndex = 999'999;

std::string encode_base64(std::string_view text) {
  return absl::Base64Escape({text.data(), text.size()});
}

std::string encode_incarnation(uint64_t incarnation) {
  return encode_base64(std::to_string(incarnation));
}

/// etcd omits an empty list.
json get_first_entry(const json& range_response) {
  return range_response.contains("kvs") ? range_response["kvs"].at(0) : json::object();
}

/// 0 for the entry of a missing key.
uint64_t get_mod_revision(const json& entry) {
  return std::stoull(entry.value("mod_revision", "0"));
}

}  // namespace

EtcdMapStore::EtcdMapStore(EventLoop& loop, EtcdConfig config, uint64_t cluster_id, uint64_t incarnation)
    : loop_(loop),
      client_(std::move(config)),
      leader_key_(encode_base64(fmt::format("/eagerpipe/{:016x}/leader-2", cluster_id))),
      earlier_leader_key_(encode_base64(fmt::format("/eagerpipe/{:016x}/leader", cluster_id))),
      leader_value_(encode_incarnation(incarnation)),
      map_key_prefix_(fmt::format("/eagerpipe/{:016x}/map", cluster_id)) {}

EtcdMapStore::~EtcdMapStore() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  wakeup_.notify_one();
  if (thread_.joinable()) {
    thread_.join();
  }
}

void EtcdMapStore::start(MapStoreHandler& handler) {
  handler_ = &handler;
  thread_ = std::thread([this] { run(); });
}

void EtcdMapStore::set_candidacy(bool is_candidate) {
  const std::lock_guard lock(mutex_);
  is_candidate_ = is_candidate;
}

void EtcdMapStore::set_failed_controllers(const std::vector<uint64_t>& incarnations) {
  const std::lock_guard lock(mutex_);
  failed_incarnations_ = incarnations;
}

void EtcdMapStore::write(StoredUpdate update) {
  {
    const std::lock_guard lock(mutex_);
    pending_update_ = std::move(update);
    pending_term_ = announced_term_;
  }
  wakeup_.notify_one();
}

void EtcdMapStore::run() {
  Duration delay{};
  TimePoint next_warning_time = Clock::now() + kLeaseLifetime;
  for (bool is_stopping = false; !is_stopping;) {
    std::unique_lock lock(mutex_);
    wakeup_.wait_for(lock, delay, [this] { return is_stopping_ || pending_update_; });
    is_stopping = is_stopping_;
    const bool is_candidate = is_candidate_ && !is_stopping;
    std::optional<StoredUpdate> update = std::exchange(pending_update_, std::nullopt);
    if (pending_term_ != term_) {
      update.reset();
    }
    lock.unlock();
    try {
      delay = step(is_candidate, update);
    } catch (const std::exception& error) {
      delay = kRetryDelay;
      if (Clock::now() > next_warning_time) {
        spdlog::warn("{}", error.what());
        next_warning_time = Clock::now() + kWarningInterval;
      }
      // After a failed write, only a new read tells which map is stored. The lease may still be valid then.
      if (update || Clock::now() - lease_renewal_time_ > kLeaseLifetime) {
        end_term();
      }
    }
  }
}

Duration EtcdMapStore::step(bool is_candidate, const std::optional<StoredUpdate>& update) {
  if (!is_candidate) {
    end_term();
    if (!lease_id_.empty()) {
      client_.call("lease/revoke", {{"ID", std::exchange(lease_id_, "")}});
    }
    return kCampaignInterval;
  }
  if (!is_leader_) {
    campaign();
    return kCampaignInterval;
  }
  if (update) {
    store_update(*update);
  }
  if (Clock::now() - lease_renewal_time_ >= kRenewalInterval && !renew_lease()) {
    end_term();
  }
  return kRenewalInterval;
}

void EtcdMapStore::campaign() {
  const json leader = get_first_entry(client_.call("kv/range", {{"key", leader_key_}}));
  if (!leader.empty() && leader.value("lease", "0") != lease_id_ && !may_preempt(leader.value("value", "")) &&
      !detect_failed_terms(leader)) {
    return;
  }
  if (lease_id_.empty() || !renew_lease()) {
    lease_renewal_time_ = Clock::now();
    lease_id_ = client_.call("lease/grant", {{"TTL", kLeaseLifetime.count()}}).at("ID");
  }
  const json is_unchanged = {
      {"key", leader_key_}, {"target", "MOD"}, {"mod_revision", leader.value("mod_revision", "0")}};
  const json take_lead = {{"request_put", {{"key", leader_key_}, {"value", leader_value_}, {"lease", lease_id_}}}};
  const json read_map = {{"request_range", {{"key", get_map_key(0)}, {"range_end", get_map_key(kEndUpdateIndex)}}}};
  const json response = client_.call(
      "kv/txn", {{"compare", json::array({is_unchanged})}, {"success", json::array({take_lead, read_map})}},
      kCampaignTimeout);
  if (!response.value("succeeded", false)) {
    return;
  }
  std::vector<Bytes> updates;
  update_index_ = 0;
  map_revision_ = "0";
  for (const json& entry : response.at("responses").at(1).at("response_range").value("kvs", json::array())) {
    std::string update;
    EAGERPIPE_CHECK(absl::Base64Unescape(entry.value("value", ""), &update));
    update_index_ = updates.size();
    map_revision_ = entry.at("mod_revision");
    updates.emplace_back(update.begin(), update.end());
  }
  preempted_values_.insert(leader.value("value", ""));
  observed_leader_ = {};
  is_leader_ = true;
  loop_.post([this, term = ++term_, updates = std::move(updates)] {
    announced_term_ = term;
    handler_->on_elected(updates);
  });
}

bool EtcdMapStore::may_preempt(const std::string& leader_value) {
  const std::lock_guard lock(mutex_);
  const auto has_failed = [this](const std::string& value) {
    return std::ranges::count(failed_incarnations_, value, encode_incarnation) > 0;
  };
  std::erase_if(preempted_values_, std::not_fn(has_failed));
  return has_failed(leader_value) && !preempted_values_.contains(leader_value);
}

bool EtcdMapStore::detect_failed_terms(const json& leader) {
  const std::string lease_id = leader.value("lease", "0");
  const uint64_t revision = get_mod_revision(leader);
  if (lease_id != observed_leader_.lease_id) {
    observed_leader_ = {lease_id, revision};
  }
  if (revision == observed_leader_.term_revision) {
    return false;
  }
  // A term's first update is a snapshot. One that has timed out in a slow etcd, but has taken effect, counts as stored.
  const json snapshot = get_first_entry(client_.call("kv/range", {{"key", get_map_key(0)}, {"keys_only", true}}));
  const bool has_stored_map = get_mod_revision(snapshot) > observed_leader_.term_revision;
  observed_leader_ = {lease_id, revision, has_stored_map ? 0 : observed_leader_.failed_term_count + 1};
  if (observed_leader_.failed_term_count < kMaxFailedTermCount) {
    return false;
  }
  spdlog::warn("the leader has stored no map in {} terms, so this controller campaigns", kMaxFailedTermCount);
  // If another standby wins, this leader's later terms must not count as consecutive.
  observed_leader_ = {};
  return true;
}

bool EtcdMapStore::renew_lease() {
  const TimePoint start_time = Clock::now();
  // The TTL of an expired lease is 0, which etcd omits.
  if (!client_.call("lease/keepalive", {{"ID", lease_id_}}).at("result").contains("TTL")) {
    lease_id_.clear();
    return false;
  }
  lease_renewal_time_ = start_time;
  return true;
}

void EtcdMapStore::store_update(const StoredUpdate& update) {
  const json is_leader = {{"key", leader_key_}, {"target", "LEASE"}, {"lease", lease_id_}};
  // Another leader's snapshot would have replaced or deleted the last key, and its delta would have added the next.
  const json is_unchanged = {{"key", get_map_key(update_index_)}, {"target", "MOD"}, {"mod_revision", map_revision_}};
  const json is_last = {{"key", get_map_key(update_index_ + 1)}, {"target", "MOD"}, {"mod_revision", "0"}};
  const size_t index = update.is_snapshot ? 0 : update_index_ + 1;
  json steps = json::array();
  steps.push_back({{"request_put", {{"key", get_map_key(index)}, {"value", encode_base64(to_text(update.bytes))}}}});
  if (update.is_snapshot) {
    steps.push_back({{"request_delete_range", {{"key", get_map_key(1)}, {"range_end", get_map_key(kEndUpdateIndex)}}}});
    steps.push_back({{"request_put", {{"key", earlier_leader_key_}, {"value", encode_base64("upgraded")}}}});
  }
  const json response =
      client_.call("kv/txn", {{"compare", json::array({is_leader, is_unchanged, is_last})}, {"success", steps}},
                   kWriteTimeout + kWriteTimePerByte * update.bytes.size());
  if (!response.value("succeeded", false)) {
    throw Error(ExitCode::kUnavailable, "another controller has taken the lead");
  }
  update_index_ = index;
  map_revision_ = response.at("header").at("revision");
  loop_.post([this] { handler_->on_stored(); });
  if (update.is_snapshot) {
    compact_history();
  }
}

void EtcdMapStore::compact_history() {
  try {
    client_.call("kv/compaction", {{"revision", map_revision_}});
  } catch (const Error& error) {
    // The term continues, and the next snapshot's compaction covers this one.
    spdlog::warn("{}", error.what());
  }
}

std::string EtcdMapStore::get_map_key(size_t update_index) const {
  return encode_base64(update_index == 0 ? map_key_prefix_ : fmt::format("{}/{:06}", map_key_prefix_, update_index));
}

void EtcdMapStore::end_term() {
  if (std::exchange(is_leader_, false)) {
    loop_.post([this] { handler_->on_deposed(); });
  }
}

}  // namespace eagerpipe
