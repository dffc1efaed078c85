#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include <sys/types.h>

namespace eagerpipe {

/// Starts `command`, searched in PATH, in a session of its own, and appends its output to `log_path`. If
/// `is_bound_to_parent`, it is killed when the calling thread ends. It inherits this process's environment, followed by
/// the NAME=VALUE entries of `extra_environment`. Throws Error.
pid_t spawn_process(const std::vector<std::string>& command, const std::filesystem::path& log_path,
                    bool is_bound_to_parent, const std::vector<std::string>& extra_environment = {});

/// The start time of a process since boot; 0 once it has ended and released its files. Reaps it if it is a child.
uint64_t find_start_ticks(pid_t pid);

}  // namespace eagerpipe
