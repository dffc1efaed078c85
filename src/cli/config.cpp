#include <fmt/format.h>

#include "base/diagnostics.h"
#include "cli/commands.h"
#include "node/environment_checks.h"
#include "node/node_config.h"

namespace eagerpipe {
namespace {

/// Prints each setting as a line of TOML.
class SettingPrinter : public SettingVisitor {
 public:
  void visit(std::string_view key, bool& value) override { print(key, value); }
  void visit(std::string_view key, std::string& value) override { print(key, value); }
  void visit(std::string_view key, uint64_t& value, uint64_t /*min*/, uint64_t /*max*/) override {
    print(key, static_cast<int64_t>(value));
  }
  void visit(std::string_view key, Duration& value) override {
    print(key, to_seconds(value) * (key.ends_with("_ms") ? 1e3 : 1));
  }
  void visit_choice(std::string_view key, size_t& index, std::initializer_list<std::string_view> names) override {
    print(key, std::string(names.begin()[index]));
  }

 private:
  template <class T>
  static void print(std::string_view key, const T& value) {
    fmt::print("{} = {}\n", key, format_toml(toml::value<T>(value)));
  }
};

void check_config(const std::filesystem::path& path) {
  ConfigReader reader(path);
  NodeConfig config = read_node_config(reader);
  // The data path needs no host name, so this does not keep a node from starting.
  if (config.has_tls()) {
    verify_certificate_host(config.tls, config.admin_advertised_address.host);
  }
  SettingPrinter printer;
  config.visit_settings(printer);
  print_diagnostic("{} is valid for node {} of role {}{}\n", path.string(), config.name, config.role,
                   config.host.empty() ? "" : fmt::format(" on host {:?}", config.host));
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto path = std::make_shared<std::filesystem::path>();
  CLI::App* const check = app.add_subcommand("config", "Check configuration")
                              ->require_subcommand(1)
                              ->add_subcommand("check", "Validate a node's file, and print its effective settings");
  check->add_option("FILE,--config", *path, "The file of `node run`")->required();
  check->footer("Example: eagerpipe config check /etc/eagerpipe/node.toml");
  check->callback([path] { check_config(*path); });
});

}  // namespace
}  // namespace eagerpipe
