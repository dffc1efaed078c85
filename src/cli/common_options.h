#pragma once

#include <filesystem>

#include <CLI/CLI.hpp>

namespace eagerpipe {

inline void add_cluster_option(CLI::App& command, std::filesystem::path& cluster) {
  command
      .add_option("--cluster", cluster, "A directory made by `up` or `cluster init`, or a client configuration file")
      ->required();
}

inline void add_format_option(CLI::App& command, std::string& format) {
  command.add_option("--format", format, "Output format")
      ->check(CLI::IsMember({"table", "json"}))
      ->default_val("table");
}

}  // namespace eagerpipe
