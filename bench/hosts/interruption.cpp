#include "bench/hosts/interruption.h"

#include <atomic>
#include <csignal>

namespace eagerpipe::bench {
namespace {

std::atomic<int> received_signal = 0;

}  // namespace

void install_interruption_handlers() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal_number, [](int number) { received_signal = number; });
  }
}

void throw_if_interrupted() {
  if (received_signal != 0) {
    throw Interruption{received_signal};
  }
}

}  // namespace eagerpipe::bench
