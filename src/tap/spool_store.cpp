#include "tap/spool_store.h"

#include <algorithm>
#include <cerrno>
#include <cstdlib>

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/files.h"
#include "tap/live_input.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSpoolPrefix = "spool-";
constexpr std::string_view kClusterLabelPrefix = "cluster-";

std::vector<fs::path> list_by_prefix(const fs::path& directory, std::string_view prefix) {
  std::vector<fs::path> paths = list_directory(directory);
  std::erase_if(paths, [prefix](const fs::path& path) { return !path.filename().string().starts_with(prefix); });
  return paths;
}

/// A spool that cannot be entered has no label.
bool has_label(const fs::path& path, const std::string& label) {
  std::error_code ignored;
  return fs::exists(path / label, ignored);
}

}  // namespace

size_t SpoolStore::find_last_spooled_sibling(const SpoolLocation& location, const std::string& stream_name) {
  std::error_code ignored;
  for (size_t number = 2, last_number = 1;; ++number) {
    const fs::path directory = location.get_stream_directory(get_sibling_name(stream_name, number));
    if (!fs::exists(directory, ignored)) {
      return last_number;
    }
    last_number = list_by_prefix(directory, kSpoolPrefix).empty() ? last_number : number;
  }
}

SpoolStore::SpoolStore(const SpoolLocation& location, const std::string& stream_name, Spool::Settings settings,
                       Reporter& reporter)
    : location_(location),
      stream_name_(stream_name),
      directory_(location.get_stream_directory(stream_name)),
      settings_(settings),
      reporter_(reporter),
      first_release_(location.first_release_roots, stream_name, directory_.filename()) {
  pending_sources_ = first_release_.recover_runs([this](const fs::path& path) { lock_or_throw(path); }, reporter);
  for (const fs::path& path : list_by_prefix(directory_, kSpoolPrefix)) {
    if (has_label(path, location_.credential_label) ||
        (list_by_prefix(path, kClusterLabelPrefix).empty() && has_label(path, location_.seeds_label))) {
      lock_or_throw(path);
      pending_paths_.insert(*adopted_paths_.insert(path).first);
    }
  }
}

bool SpoolStore::lock(const fs::path& path) {
  FileDescriptor descriptor = lock_directory(path, LockMode::kFailIfLocked);
  if (!descriptor.is_valid()) {
    check_file_operation(errno == EWOULDBLOCK || errno == ENOENT, "lock", path);
    return false;
  }
  locks_.push_back(std::move(descriptor));
  return true;
}

void SpoolStore::lock_or_throw(const fs::path& path) {
  if (!lock(path)) {
    throw Error(ExitCode::kFailure,
                fmt::format("another process is sending this stream: the spool {} is locked", path.string()));
  }
}

void SpoolStore::add_labels(const fs::path& path) const {
  for (const std::string& label : {location_.seeds_label, location_.credential_label, cluster_label_}) {
    if (!label.empty()) {
      const FileDescriptor file(::open((path / label).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
      check_spool_operation(file.is_valid(), "create", path / label);
    }
  }
}

bool SpoolStore::identify_cluster(uint64_t cluster_id) {
  cluster_label_ = fmt::format("{}{:016x}", kClusterLabelPrefix, cluster_id);
  const bool is_ledger_foreign = is_own_path_assumed_ && !fs::exists(own_path_ / cluster_label_);
  if (is_ledger_foreign) {
    adopted_paths_.erase(std::exchange(own_path_, {}));
  }
  for (const fs::path& path : list_by_prefix(directory_, kSpoolPrefix)) {
    if (adopted_paths_.contains(path)) {
      continue;
    }
    // A spool that a running tap has locked is not pending. Ingress keeps the two taps apart.
    if (has_label(path, cluster_label_) && lock(path)) {
      pending_paths_.insert(*adopted_paths_.insert(path).first);
    } else if (::faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) != 0 && errno == EACCES) {
      Reporter::print_notice(
          fmt::format("stream {:?}: the spool {} is another user's, whose next run sends what it holds", stream_name_,
                      path.string()));
    } else if (list_by_prefix(path, kClusterLabelPrefix).empty() &&
               std::ranges::any_of(list_directory(path), [](const fs::path& file) {
                 return SpoolSegment::parse_file_name(file.filename()).has_value();
               })) {
      reporter_.report_failure(
          {ExitCode::kFailure,
           fmt::format("stream {:?}: the spool {} has unsent packets for a cluster with other seeds; "
                       "create the file {} in it if they are for this one",
                       stream_name_, path.string(), cluster_label_)});
    }
  }
  for (const fs::path& path : adopted_paths_) {
    try {
      add_labels(path);
    } catch (const NoSpaceError&) {  // The labels that it has still identify it, and sending frees space.
    }
  }
  return !is_ledger_foreign;
}

fs::path SpoolStore::create_directory() {
  if (own_path_.empty()) {
    std::error_code error;
    fs::create_directories(directory_, error);
    errno = error.value();
    check_spool_operation(!error, "create", directory_);
    uint64_t number = 0;
    for (const fs::path& path : list_by_prefix(directory_, kSpoolPrefix)) {
      number = std::max<uint64_t>(number, std::atoll(path.filename().c_str() + kSpoolPrefix.size()));
    }
    // A spool that this process has drained and removed keeps its number.
    fs::path path;
    while (adopted_paths_.contains(path = directory_ / fmt::format("{}{:010}", kSpoolPrefix, ++number)) ||
           ::mkdir(path.c_str(), 0700) != 0) {
      check_spool_operation(adopted_paths_.contains(path) || errno == EEXIST, "create", path);
    }
    lock_or_throw(path);
    adopted_paths_.insert(own_path_ = path);
  }
  add_labels(own_path_);
  return own_path_;
}

std::shared_ptr<Spool> SpoolStore::create_spool() {
  return std::make_shared<Spool>(create_directory(), settings_, std::nullopt);
}

std::optional<SpoolStore::LedgerSpool> SpoolStore::open_ledger_spool() {
  if (const auto path = std::ranges::find_if(pending_paths_, FileLedger::exists); path != pending_paths_.end()) {
    own_path_ = pending_paths_.extract(path).value();
  }
  // The credential may have been rotated, and a ring must be spooled even if the cluster does not answer.
  if (own_path_.empty() && !is_cluster_identified() && !first_release_.has_cursor()) {
    fs::path newest_path;
    for (const fs::path& path : list_by_prefix(directory_, kSpoolPrefix)) {
      if (FileLedger::exists(path) && has_label(path, location_.seeds_label)) {
        newest_path = std::max(newest_path, path);
      }
    }
    is_own_path_assumed_ = !newest_path.empty() && lock(newest_path);
    if (is_own_path_assumed_) {
      adopted_paths_.insert(own_path_ = newest_path);
    }
  }
  if (own_path_.empty()) {
    for (const fs::path& path : list_by_prefix(directory_, kSpoolPrefix)) {
      if (FileLedger::exists(path) && !is_cluster_identified()) {
        return std::nullopt;
      }
      // Without that ledger, this process would send its files again.
      if (FileLedger::exists(path) && has_label(path, cluster_label_)) {
        lock_or_throw(path);
      }
    }
    first_release_.check_no_unidentified_cursor();
    create_directory();
  }
  const auto ledger = std::make_shared<FileLedger>(own_path_);
  const auto spool = std::make_shared<Spool>(own_path_, settings_, ledger->header.writer_state.end);
  first_release_.move_cursor(*ledger, *spool);
  return LedgerSpool{spool, ledger};
}

ChunkSource* SpoolStore::find_pending_source() {
  while (!pending_sources_.empty() || !pending_paths_.empty()) {
    if (pending_sources_.empty()) {
      const fs::path path = pending_paths_.extract(pending_paths_.begin()).value();
      const auto commit =
          FileLedger::exists(path) ? std::optional(FileLedger(path).header.writer_state.end) : std::nullopt;
      auto spool = std::make_unique<Spool>(path, settings_, commit);
      if (spool->was_interrupted()) {
        Reporter::print_notice(
            fmt::format("stream {:?}: the previous tap did not end its input; its spool is sent, but "
                        "packets that it had not yet read are neither sent nor counted",
                        stream_name_));
      }
      if (spool->has_unknown_end()) {
        reporter_.report_failure(
            {ExitCode::kFailure, fmt::format("stream {:?}: the progress file of its spool is damaged, so the spool may "
                                             "have lost more packets than are counted as dropped",
                                             stream_name_)});
      }
      needs_loss_check_ =
          spool->was_interrupted() && spool->get_state().has_acceptance && spool->get_state().is_drained;
      pending_sources_.push_back(std::move(spool));
    }
    if (needs_loss_check_ || !pending_sources_.front()->get_state().is_drained) {
      return pending_sources_.front().get();
    }
    remove_pending_source();
  }
  return nullptr;
}

void SpoolStore::remove_pending_source() {
  pending_sources_.front()->remove_files();
  pending_sources_.pop_front();
  needs_loss_check_ = false;
}

std::string SpoolStore::load_alternate_name() const {
  return has_label(directory_, "name-" + cluster_label_) ? read_file(directory_ / ("name-" + cluster_label_)) : "";
}

void SpoolStore::save_alternate_name(const std::string& name) const {
  write_private_file(directory_ / ("name-" + cluster_label_), name);
}

}  // namespace eagerpipe
