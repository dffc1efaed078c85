#include "tap/spool_location.h"

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <set>

#include <fmt/format.h>
#include <xxhash.h>

#include "base/files.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

fs::path get_default_root() {
  const char* const state_home = std::getenv("XDG_STATE_HOME");
  const char* const home = std::getenv("HOME");
  // The XDG specification says to ignore an empty or relative value.
  const fs::path root = state_home != nullptr && state_home[0] == '/' ? fs::path(state_home)
                        : home != nullptr                             ? fs::path(home) / ".local/state"
                                                                      : fs::path(".");
  return root / "eagerpipe/spool";
}

}  // namespace

std::string format_hash(std::string_view text) {
  return fmt::format("{:016x}", XXH64(text.data(), text.size(), 0));
}

std::string get_seeds_label(const ClientConfig& config) {
  std::set<std::string> addresses;
  for (const Endpoint& seed : config.seeds) {
    addresses.insert(format_address(seed.front()));
  }
  return "seeds-" + format_hash(fmt::format("{}", fmt::join(addresses, " ")));
}

std::vector<fs::path> list_directory(const fs::path& directory) {
  std::error_code error;
  std::vector<fs::path> paths(fs::directory_iterator(directory, error), {});
  errno = error.value();
  // A tap of files needs no spool directory, and has left nothing in one that it cannot enter.
  check_file_operation(!error || errno == ENOENT || errno == ENOTDIR || errno == EACCES, "list", directory);
  return paths;
}

SpoolLocation::SpoolLocation(const fs::path& directory, const fs::path& client_path, const ClientConfig& config)
    : root(directory.empty() ? get_default_root() : directory),
      tenant(config.tenant),
      credential_label("credential-" + format_hash(config.get_credential(CredentialKind::kTap))),
      seeds_label(get_seeds_label(config)),
      first_release_roots(directory.empty() ? find_first_release_roots(root, client_path, seeds_label)
                                            : FirstReleaseRoots{{root}}) {}

fs::path SpoolLocation::get_stream_directory(const std::string& stream_name) const {
  // Any stream name gives a safe file name, which is still recognizable.
  std::string prefix = stream_name.substr(0, 40);
  std::ranges::replace_if(
      prefix, [](unsigned char character) { return std::isalnum(character) == 0; }, '_');
  return root / (prefix + '-' + format_hash(tenant + '/' + stream_name));
}

}  // namespace eagerpipe
