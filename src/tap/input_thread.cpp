#include "tap/input_thread.h"

#include <condition_variable>

#include <fmt/core.h>

namespace eagerpipe {
namespace {

constexpr Duration kSynchronizationInterval = 1s;
/// A directory's commit takes two synchronizations.
constexpr uint64_t kCommitBytes = 16U << 20;

void read_input(const InputThread::Options& options) {
  SpoolWriter writer(*options.spool, options.ledger ? options.ledger->header.writer_state : SpoolWriter::State{},
                     options.flush_interval);
  if (options.ledger) {
    // The cluster must never have packets that the ledger forgets, so fragments are published only after the commit.
    writer.set_commit(
        [&options](const SpoolWriter::State& state) {
          if (options.ledger->has_changes(state)) {
            options.spool->synchronize();
            options.ledger->commit(state);
          }
        },
        kCommitBytes);
  }
  try {
    options.input.read({writer, options.ledger.get(), *options.is_stopping, *options.reporter, options.siblings});
  } catch (const Error& error) {
    if (error.get_exit_code() != ExitCode::kBadInput) {
      throw;
    }
    options.reporter->report_failure(error);
  }
  writer.finish(options.input.kind == LiveInput::Kind::kStream);
  if (const uint64_t count = writer.get_dropped_packet_count(); count > 0) {
    Reporter::print_notice(fmt::format("stream {:?}: {} packets were dropped", options.siblings.first_name, count));
  }
}

void synchronize_periodically(const std::stop_token& stop_token, Spool& spool) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  std::string last_error;
  for (bool is_stopped = false; !is_stopped;) {
    is_stopped =
        stopped.wait_for(lock, stop_token, kSynchronizationInterval, [&] { return stop_token.stop_requested(); });
    try {
      if (!is_stopped) {
        spool.synchronize_backlog();
      } else if (!spool.get_state().is_drained) {
        spool.synchronize();
      }
    } catch (const Error& error) {
      if (std::exchange(last_error, error.what()) != error.what()) {
        Reporter::print_notice(last_error + "; what is spooled now may not survive a power loss");
      }
    }
  }
}

}  // namespace

InputThread::InputThread(Options options) : spool_(options.spool) {
  spool_->start_writing(std::move(options.notify));
  if (options.ledger == nullptr) {
    synchronizer_ =
        std::jthread([spool = spool_](const std::stop_token& token) { synchronize_periodically(token, *spool); });
  }
  std::thread([options = std::move(options)] {
    try {
      read_input(options);
    } catch (const SpoolClosedError&) {
      return;
    } catch (const std::exception& error) {  // What is published is still sent, and the generation stays open.
      options.reporter->report_failure({ExitCode::kFailure, error.what()});
    }
    options.spool->finish_writing();
  }).detach();
}

InputThread::~InputThread() {
  spool_->close();
  synchronizer_ = {};
  if (spool_->get_state().is_drained) {
    spool_->remove_files();
  }
}

}  // namespace eagerpipe
