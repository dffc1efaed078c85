#pragma once

#include <optional>
#include <string_view>

#include <sys/wait.h>
#include <unistd.h>

/// Forks, and returns in the one process that continues to use `client`:
/// - "fork": the child, while the parent keeps its copy;
/// - "fork-destroy-in-parent": the child, after the parent has destroyed its copy;
/// - "fork-destroy-in-child": the parent, after the child has destroyed its copy.
template <class Client>
void handle_fork_command(std::string_view command, std::optional<Client>& client) {
  int destruction_pipe[2];
  if (pipe(destruction_pipe) != 0) {
    _exit(1);
  }
  const bool is_child = fork() == 0;
  alarm(60);
  if (command == (is_child ? "fork-destroy-in-child" : "fork-destroy-in-parent")) {
    client.reset();
  }
  close(destruction_pipe[1]);
  if (is_child != (command == "fork-destroy-in-child")) {
    if (char byte = 0; read(destruction_pipe[0], &byte, 1) != 0) {
      _exit(1);
    }
    return;
  }
  int status = 0;
  _exit(is_child || (wait(&status) > 0 && status == 0) ? 0 : 1);
}
