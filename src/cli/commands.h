#pragma once

#include <vector>

#include <CLI/CLI.hpp>

namespace eagerpipe {

/// Adds a subcommand to the program. Each file in this directory defines one at namespace scope.
class CommandRegistration {
 public:
  using AddCommand = void (*)(CLI::App&);

  explicit CommandRegistration(AddCommand add_command) { get_all().push_back(add_command); }

  static std::vector<AddCommand>& get_all() {
    static std::vector<AddCommand> all;
    return all;
  }
};

}  // namespace eagerpipe
