#pragma once

namespace eagerpipe::bench {

/// Unwinds a run after SIGINT, SIGTERM or SIGHUP, so that its processes and files are gone when the program exits.
struct Interruption {
  int signal_number;
};

void install_interruption_handlers();
void throw_if_interrupted();

}  // namespace eagerpipe::bench
