// Linked only into the instrumented programs of scripts/build-optimized.

#include <chrono>
#include <csignal>
#include <thread>

#include <pthread.h>

extern "C" void write_gcov_profile() asm("__gcov_dump");

namespace {

/// Half of the duration of bench/scenarios/profile_training.json.
constexpr std::chrono::seconds kTrainingTime{20};

/// The scenario runner kills its nodes, so they cannot write their profiles at exit.
[[gnu::constructor]] void start_profile_writer() {
  // The thread inherits the mask, and must not take the signals that a node waits for.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  std::thread([] {
    std::this_thread::sleep_for(kTrainingTime);
    write_gcov_profile();
  }).detach();
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

}  // namespace
