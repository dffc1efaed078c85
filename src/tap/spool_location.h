#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "access/client_config.h"
#include "migration/tap/first_release_state.h"

namespace eagerpipe {

/// Where a tap's spools are, and what it knows of its cluster before that answers.
struct SpoolLocation {
  /// `directory` is --spool-directory, or empty for the default. `client_path` is the argument of --cluster.
  SpoolLocation(const std::filesystem::path& directory, const std::filesystem::path& client_path,
                const ClientConfig& config);

  /// It has all that a tap stores for that name.
  std::filesystem::path get_stream_directory(const std::string& stream_name) const;

  std::filesystem::path root;
  std::string tenant;
  /// Only one cluster accepts a credential. Equal seeds are weaker evidence: they count until a cluster has answered.
  std::string credential_label;
  std::string seeds_label;
  FirstReleaseRoots first_release_roots;
};

/// A file name for any `text`.
std::string format_hash(std::string_view text);
std::string get_seeds_label(const ClientConfig& config);
/// Empty if `directory` is missing or inaccessible. Throws Error.
std::vector<std::filesystem::path> list_directory(const std::filesystem::path& directory);

}  // namespace eagerpipe
