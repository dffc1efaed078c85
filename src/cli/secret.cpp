#include "cli/commands.h"
#include "cli/common_options.h"
#include "cluster/secret_rotation.h"

namespace eagerpipe {
namespace {

constexpr uint32_t kDefaultOverlapS = 7 * 86'400;

struct SecretOptions {
  std::filesystem::path cluster;
  uint32_t overlap_s = kDefaultOverlapS;
  uint32_t timeout_s = 10;
};

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<SecretOptions>();
  CLI::App* const secret = app.add_subcommand("secret", "Replace the secret that signs credentials");
  secret->require_subcommand(1);
  const auto add_overlap_option = [&](CLI::App* command) {
    return command->add_option("--overlap-s", options->overlap_s, "From now on, earlier credentials work this long");
  };

  CLI::App* const rotate = secret->add_subcommand("rotate", "Change to a new secret, under load");
  rotate->add_option("--cluster", options->cluster, "The directory of `up` or `cluster init`")
      ->required()
      ->check(CLI::ExistingDirectory);
  add_overlap_option(rotate)->capture_default_str();
  rotate->add_option("--timeout-s", options->timeout_s, "The wait for the nodes to have the new cluster.toml")
      ->capture_default_str();
  rotate->footer("Example: eagerpipe secret rotate --cluster /tmp/demo --overlap-s 86400");
  rotate->callback([options] { rotate_secret(options->cluster, options->overlap_s * 1s, options->timeout_s * 1s); });

  CLI::App* const expire = secret->add_subcommand("expire", "Shorten or extend the last rotation's overlap");
  add_cluster_option(*expire, options->cluster);
  add_overlap_option(expire)->required();
  expire->callback([options] { set_secret_overlap(options->cluster, options->overlap_s * 1s); });
});

}  // namespace
}  // namespace eagerpipe
