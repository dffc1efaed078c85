#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

#include "client/stall_monitor.h"
#include "tap/send_stream.h"

namespace eagerpipe {

/// Sends inputs as concurrent streams. One that fails is reported on stderr, and the others continue.
class SendJob {
 public:
  /// `config` was read from `client_path`. The live inputs end their streams once `is_stopping` is set. It must never
  /// be destroyed.
  SendJob(std::filesystem::path client_path, ClientConfig config, SendSettings settings, std::vector<SendInput> inputs,
          const std::atomic<bool>& is_stopping);
  ~SendJob();

  /// Returns the first failure of an input. Throws Error if the cluster cannot be used.
  std::optional<Error> run();

 private:
  /// The inputs that have no stream yet. Input threads add to them.
  struct InputQueue {
    std::mutex mutex;
    std::vector<SendInput> inputs;
  };

  /// Takes the queued inputs, and reports those that cannot be used.
  void add_streams();
  void run_session();
  /// Keeps the live inputs spooling until the client file has another credential. Returns false if they end first.
  bool wait_for_credential();
  /// Returns whether the client file now has another credential of the tenant.
  bool load_other_credential();
  void set_session(std::unique_ptr<SendSession> session);
  void advance_stream(SendStream& stream);
  void advance_streams();
  void check_progress(StallMonitor& stall_monitor);
  bool is_input_running() const;

  std::filesystem::path client_path_;
  ClientConfig config_;
  SendSettings settings_;
  SpoolLocation location_;
  std::shared_ptr<InputQueue> input_queue_ = std::make_shared<InputQueue>();
  SendStream::Context context_;
  bool has_live_input_;
  /// 0 until a cluster has answered.
  uint64_t cluster_id_ = 0;
  /// Input threads post to the session's loop.
  std::mutex session_mutex_;
  std::unique_ptr<SendSession> session_;
  std::vector<std::unique_ptr<SendStream>> streams_;
  size_t ended_stream_count_ = 0;
  ReadScheduler::Counters checked_counters_;
};

}  // namespace eagerpipe
