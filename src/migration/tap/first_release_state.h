#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "tap/file_ledger.h"
#include "tap/reporter.h"

namespace eagerpipe {

/// Release 0.1.0 had one default spool directory for each client file.
struct FirstReleaseRoots {
  /// Those of this cluster, with that of this client file first.
  std::vector<std::filesystem::path> own;
  /// Those whose cluster is unknown.
  std::vector<std::filesystem::path> unidentified{};
};

/// `root` is the default spool directory, and the other arguments are as in SpoolLocation.
FirstReleaseRoots find_first_release_roots(const std::filesystem::path& root, const std::filesystem::path& client_path,
                                           const std::string& seeds_label);

/// What a tap of release 0.1.0 has left for one stream name. Methods throw Error.
class FirstReleaseState {
 public:
  FirstReleaseState(const FirstReleaseRoots& roots, std::string stream_name, std::filesystem::path directory_name)
      : roots_(roots), stream_name_(std::move(stream_name)), directory_name_(std::move(directory_name)) {}

  /// Locks its directories, loads its cursor, and returns its unsent chunks, oldest first.
  std::deque<std::unique_ptr<ChunkSource>> recover_runs(
      const std::function<void(const std::filesystem::path&)>& lock_directory, Reporter& reporter);
  bool has_cursor() const { return cursor_.has_value(); }
  /// Before a new ledger is created, which would send that cursor's files again.
  void check_no_unidentified_cursor() const;
  /// Commits the cursor, if there is one, to `ledger`, and deletes its files.
  void move_cursor(FileLedger& ledger, Spool& spool) const;

 private:
  const FirstReleaseRoots& roots_;
  std::string stream_name_;
  std::filesystem::path directory_name_;
  std::optional<FileCursor> cursor_;
  std::filesystem::file_time_type cursor_time_;
};

}  // namespace eagerpipe
