#include "migration/tap/first_release_state.h"

#include <algorithm>
#include <set>

#include <fmt/core.h>

#include "migration/tap/directory_cursor.h"
#include "migration/tap/first_release_spool.h"
#include "tap/spool_location.h"

namespace eagerpipe {

namespace fs = std::filesystem;

FirstReleaseRoots find_first_release_roots(const fs::path& root, const fs::path& client_path,
                                           const std::string& seeds_label) {
  const fs::path own_path = fs::canonical(client_path);
  FirstReleaseRoots result{{root / format_hash(own_path.string())}};
  std::set<fs::path> roots;
  for (const fs::path& path : list_directory(root)) {
    if (path.filename().string().find('-') == std::string::npos && path != result.own.front()) {
      roots.insert(path);
    }
  }
  // The client file that a rotation has replaced is usually beside its successor, and its seeds identify its cluster.
  std::vector<fs::path> neighbors = roots.empty() ? std::vector<fs::path>() : list_directory(own_path.parent_path());
  neighbors.insert(neighbors.end(), {own_path.parent_path(), own_path / "client.toml"});
  for (const fs::path& neighbor : neighbors) {
    if (const auto match = roots.find(root / format_hash(neighbor.string())); match != roots.end()) {
      try {
        if (get_seeds_label(load_client_config(neighbor)) == seeds_label) {
          result.own.push_back(*match);
        }
        roots.erase(match);
      } catch (const Error&) {  // Its cluster stays unknown.
      }
    }
  }
  result.unidentified.assign(roots.begin(), roots.end());
  return result;
}

std::deque<std::unique_ptr<ChunkSource>> FirstReleaseState::recover_runs(
    const std::function<void(const fs::path&)>& lock_directory, Reporter& reporter) {
  std::deque<std::unique_ptr<ChunkSource>> runs;
  for (const fs::path& root : roots_.own) {
    const fs::path directory = root / directory_name_;
    if (FirstReleaseRun::list_runs(directory).empty() && !has_released_cursor(directory)) {
      continue;
    }
    lock_directory(directory);
    const std::optional<FileCursor> cursor = recover_released_cursor(directory);
    if (cursor && (!cursor_ || *cursor_ < *cursor)) {
      cursor_ = cursor;
      cursor_time_ = get_released_cursor_time(directory);
    }
    std::ranges::move(FirstReleaseRun::list_runs(directory), std::back_inserter(runs));
  }
  for (const fs::path& root : roots_.unidentified) {
    if (const fs::path directory = root / directory_name_; !FirstReleaseRun::list_runs(directory).empty()) {
      reporter.report_failure(
          {ExitCode::kFailure,
           fmt::format("stream {:?}: the spool {} has unsent packets of an unknown cluster; move it to {} if they are "
                       "for this one, and otherwise send them with their own --cluster or delete it",
                       stream_name_, directory.string(), (roots_.own.front() / directory_name_).string())});
    }
  }
  return runs;
}

void FirstReleaseState::check_no_unidentified_cursor() const {
  for (const fs::path& root : cursor_ ? std::vector<fs::path>() : roots_.unidentified) {
    const fs::path directory = root / directory_name_;
    if (has_released_cursor(directory) || !FirstReleaseRun::list_runs(directory).empty()) {
      throw Error(ExitCode::kFailure,
                  fmt::format("stream {:?}: the spool {} says which files were sent to an unknown cluster; move it to "
                              "{} if that is this one, and otherwise use it with its own --cluster first or delete it",
                              stream_name_, directory.string(), (roots_.own.front() / directory_name_).string()));
    }
  }
}

void FirstReleaseState::move_cursor(FileLedger& ledger, Spool& spool) const {
  if (cursor_) {
    spool.synchronize();
    store_directory_cursor(ledger, *cursor_, cursor_time_);
    for (const fs::path& root : roots_.own) {
      remove_released_cursor(root / directory_name_);
    }
  }
}

}  // namespace eagerpipe
