#pragma once

#include <mutex>
#include <set>
#include <thread>

#include "node/node.h"

namespace eagerpipe {

/// The compiled indicator sets on a node's disk, each named by its SHA-256. The map has only these digests. Every
/// controller and every node of the classification stage keeps the sets of all pipeline versions in use, and fetches
/// what it lacks from the others' admin API. Thread-safe; its methods block, and throw Error.
class IndicatorStore {
 public:
  explicit IndicatorStore(Node& node);

  /// Stores `image` durably, if it has that digest.
  void write_set(const std::string& digest, std::string_view image);
  std::string read_set(const std::string& digest) const;
  /// Does nothing if the disk has the set intact.
  void fetch_set(const std::string& digest);

 private:
  std::filesystem::path get_path(const std::string& digest) const;
  bool has_set(const std::string& digest) const;
  void follow_map(const std::stop_token& stop_token);
  /// Keeps recent files, because a set arrives before the pipeline version that names it.
  void delete_unused_sets(const std::set<std::string>& used_digests);

  Node& node_;
  std::filesystem::path directory_;
  /// For changes of the directory.
  std::mutex mutex_;
  std::jthread thread_;
};

}  // namespace eagerpipe
