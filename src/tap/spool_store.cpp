#include "tap/spool_store.h"

#include <algorithm>
#include <cerrno>
#include <cstdlib>

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/files.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSpoolPrefix = "spool-";
constexpr std::string_view kClusterLabelPrefix = "cluster-";

}  // namespace

std::optional<bool> SpoolStore::has_spool(const SpoolLocation& location, const std::string& stream_name) {
  const fs::path directory = location.get_stream_directory(stream_name);
  if (std::error_code ignored; !fs::exists(directory, ignored)) {
    return std::nullopt;
  }
  return std::ranges::any_of(list_directory(directory),
                             [](const fs::path& path) { return path.filename().string().starts_with(kSpoolPrefix); });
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
  for (const Entry& entry : list_entries()) {
    if (entry.labels.contains(location_.credential_label) ||
        (!entry.has_cluster_label && entry.labels.contains(location_.seeds_label))) {
      lock_or_throw(entry.path);
      adopt(entry.path);
    }
  }
}

std::vector<SpoolStore::Entry> SpoolStore::list_entries() const {
  std::vector<Entry> entries;
  for (const fs::path& path : list_directory(directory_)) {
    if (path.filename().string().starts_with(kSpoolPrefix)) {
      Entry& entry = entries.emplace_back(Entry{path});
      for (const fs::path& label : list_directory(path)) {
        entry.labels.insert(label.filename());
        entry.has_cluster_label |= label.filename().string().starts_with(kClusterLabelPrefix);
      }
    }
  }
  return entries;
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

void SpoolStore::adopt(const fs::path& path) {
  adopted_paths_.insert(path);
  pending_paths_.insert(path);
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
  for (const Entry& entry : list_entries()) {
    if (adopted_paths_.contains(entry.path)) {
      continue;
    }
    // A spool that a running tap has locked is not pending. Ingress keeps the two taps apart.
    if (entry.labels.contains(cluster_label_) && lock(entry.path)) {
      adopt(entry.path);
    } else if (::faccessat(AT_FDCWD, entry.path.c_str(), R_OK, AT_EACCESS) != 0 && errno == EACCES) {
      Reporter::print_notice(
          fmt::format("stream {:?}: the spool {} is another user's, whose next run sends what it holds", stream_name_,
                      entry.path.string()));
    } else if (!entry.has_cluster_label && std::ranges::any_of(entry.labels, [](const std::string& name) {
                 return SpoolSegment::parse_file_name(name).has_value();
               })) {
      reporter_.report_failure(
          {ExitCode::kFailure,
           fmt::format("stream {:?}: the spool {} has unsent packets for a cluster with other seeds; "
                       "create the file {} in it if they are for this one",
                       stream_name_, entry.path.string(), cluster_label_)});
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
    for (const Entry& entry : list_entries()) {
      number = std::max<uint64_t>(number, std::atoll(entry.path.filename().c_str() + kSpoolPrefix.size()));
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
    for (const Entry& entry : list_entries()) {
      if (FileLedger::exists(entry.path) && entry.labels.contains(location_.seeds_label)) {
        newest_path = std::max(newest_path, entry.path);
      }
    }
    is_own_path_assumed_ = !newest_path.empty() && lock(newest_path);
    if (is_own_path_assumed_) {
      adopted_paths_.insert(own_path_ = newest_path);
    }
  }
  if (own_path_.empty()) {
    for (const Entry& entry : list_entries()) {
      if (FileLedger::exists(entry.path) && !is_cluster_identified()) {
        return std::nullopt;
      }
      // Without that ledger, this process would send its files again.
      if (FileLedger::exists(entry.path) && entry.labels.contains(cluster_label_)) {
        lock_or_throw(entry.path);
      }
    }
    first_release_.check_no_unidentified_cursor();
    create_directory();
  }
  const auto ledger = std::make_shared<FileLedger>(own_path_);
  const auto spool = std::make_shared<Spool>(own_path_, settings_, ledger->get_writer_state().end);
  first_release_.move_cursor(*ledger, *spool);
  return LedgerSpool{spool, ledger};
}

PendingSource* SpoolStore::find_pending_source() {
  while (!pending_sources_.empty() || !pending_paths_.empty()) {
    if (pending_sources_.empty()) {
      const fs::path path = pending_paths_.extract(pending_paths_.begin()).value();
      const auto commit =
          FileLedger::exists(path) ? std::optional(FileLedger(path).get_writer_state().end) : std::nullopt;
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
      needs_loss_check_ = spool->was_interrupted() && spool->has_acceptance() && spool->is_drained();
      pending_sources_.push_back(std::move(spool));
    }
    if (needs_loss_check_ || !pending_sources_.front()->is_drained()) {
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
  const fs::path path = directory_ / ("name-" + cluster_label_);
  std::error_code ignored;
  return fs::exists(path, ignored) ? read_file(path) : "";
}

void SpoolStore::save_alternate_name(const std::string& name) const {
  write_private_file(directory_ / ("name-" + cluster_label_), name);
}

}  // namespace eagerpipe
