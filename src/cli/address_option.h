#pragma once

#include <string>
#include <vector>

#include <CLI/CLI.hpp>

#include "config/config_reader.h"

namespace eagerpipe {

/// An option that takes HOST:PORT, and may be repeated.
inline CLI::Option* add_address_option(CLI::App& command, const std::string& name, std::vector<Address>& addresses,
                                       const std::string& description) {
  const auto add_addresses = [&addresses, name](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const std::optional<Address> address = parse_host_and_port(text);
      if (!address) {
        throw CLI::ValidationError(name, text + " is not HOST:PORT, with a port from 1 to 65535");
      }
      addresses.push_back(*address);
    }
  };
  return command.add_option_function<std::vector<std::string>>(name, add_addresses, description)
      ->type_name("HOST:PORT");
}

}  // namespace eagerpipe
