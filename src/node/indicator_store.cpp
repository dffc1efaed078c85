#include "node/indicator_store.h"

#include <condition_variable>
#include <random>

#include <spdlog/spdlog.h>

#include "access/admin_client.h"
#include "access/digest.h"
#include "base/files.h"

namespace eagerpipe {
namespace {

constexpr Duration kMapPollInterval = 200ms;
constexpr Duration kRetryInterval = 1s;
/// At this interval, damaged files are replaced and unused ones are deleted.
constexpr Duration kReviewInterval = 10min;

std::set<std::string> list_needed_digests(const ClusterMap& map, const std::string& role) {
  std::set<std::string> digests;
  for (const PipelineSpec& pipeline : map.pipelines) {
    for (const StageSpec& stage : pipeline.stages) {
      for (const IndicatorSetSpec& set : stage.indicator_sets) {
        if (role == kControllerRole || role == stage.role) {
          digests.insert(set.file_name);
        }
      }
    }
  }
  return digests;
}

/// In a random order, so that the nodes of a stage do not all ask one controller.
std::vector<std::string> list_source_urls(const ClusterMap& map, const std::string& own_name) {
  const StageSpec* const stage = map.pipelines.empty() ? nullptr : map.pipelines.back().find_classification_stage();
  std::vector<std::string> urls;
  for (const NodeInfo& node : map.nodes) {
    if (node.is_running() && node.name != own_name &&
        (node.role == kControllerRole || (stage != nullptr && node.role == stage->role))) {
      urls.push_back(node.admin_url);
    }
  }
  std::ranges::shuffle(urls, std::random_device());
  return urls;
}

}  // namespace

IndicatorStore::IndicatorStore(Node& node) : node_(node), directory_(node.get_config().get_indicator_directory()) {
  if (!node.get_config().has_log()) {
    thread_ = std::jthread(std::bind_front(&IndicatorStore::follow_map, this));
  }
}

std::filesystem::path IndicatorStore::get_path(const std::string& digest) const {
  check_sha256_hex(digest);
  return directory_ / digest;
}

void IndicatorStore::write_set(const std::string& digest, std::string_view image) {
  if (compute_sha256_hex(image) != digest) {
    throw Error(ExitCode::kBadInput, fmt::format("the indicator set does not have the SHA-256 {:?}", digest));
  }
  const std::lock_guard lock(mutex_);
  create_durable_directory(directory_);
  write_private_file(get_path(digest), image);
}

std::string IndicatorStore::read_set(const std::string& digest) const {
  return read_file(get_path(digest));
}

bool IndicatorStore::has_set(const std::string& digest) const {
  try {
    return compute_sha256_hex(read_set(digest)) == digest;
  } catch (const Error&) {
    return false;
  }
}

void IndicatorStore::fetch_set(const std::string& digest) {
  const std::string request_path = "/indicators/" + get_path(digest).filename().string();
  if (has_set(digest)) {
    return;
  }
  const NodeConfig& config = node_.get_config();
  const AdminClient client({.credentials = {{CredentialKind::kAdmin, node_.get_authority().sign_node_credential()}},
                            .ca_file = config.tls.authority});
  std::string cause = "no other node is running";
  for (const std::string& url : list_source_urls(*node_.get_map(), config.name)) {
    try {
      return write_set(digest, client.get_bytes(url, request_path));
    } catch (const Error& error) {
      cause = error.what();
    }
    if (thread_.get_stop_token().stop_requested()) {
      break;
    }
  }
  throw Error(ExitCode::kUnavailable, fmt::format("cannot fetch indicator set {}: {}", digest, cause));
}

void IndicatorStore::follow_map(const std::stop_token& stop_token) {
  std::set<std::string> verified_digests;
  std::set<std::string> reported_digests;
  TimePoint review_time = std::chrono::steady_clock::now() + kReviewInterval;
  std::mutex wait_mutex;
  std::unique_lock wait_lock(wait_mutex);
  for (std::condition_variable_any wakeup; !stop_token.stop_requested();) {
    Duration delay = kMapPollInterval;
    try {
      const std::shared_ptr<const ClusterMap> map = node_.get_map();
      const std::set<std::string> digests = list_needed_digests(*map, node_.get_config().role);
      // A map without data may be a new one, while etcd is empty.
      if (const TimePoint now = std::chrono::steady_clock::now(); now > review_time && map->has_data) {
        review_time = now + kReviewInterval;
        verified_digests.clear();
        reported_digests.clear();
        delete_unused_sets(digests);
      }
      for (const std::string& digest : digests) {
        try {
          if (!verified_digests.contains(digest) && !stop_token.stop_requested()) {
            fetch_set(digest);
            verified_digests.insert(digest);
          }
        } catch (const std::exception& error) {
          delay = kRetryInterval;
          if (reported_digests.insert(digest).second) {
            spdlog::warn("{}", error.what());
          }
        }
      }
    } catch (const std::exception& error) {
      spdlog::warn("cannot review the indicator sets: {}", error.what());
    }
    wakeup.wait_for(wait_lock, stop_token, delay, [] { return false; });
  }
}

void IndicatorStore::delete_unused_sets(const std::set<std::string>& used_digests) {
  const std::lock_guard lock(mutex_);
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, missing)) {
    if (!used_digests.contains(entry.path().filename()) &&
        entry.last_write_time() < std::filesystem::file_time_type::clock::now() - kReviewInterval) {
      std::filesystem::remove(entry.path());
    }
  }
}

}  // namespace eagerpipe
