#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "capture/chunk_cutter.h"
#include "client/cluster_connection.h"
#include "client/stall_monitor.h"
#include "tap/input_sender.h"
#include "tap/live_input.h"

namespace eagerpipe {

struct SendSettings {
  uint32_t chunk_bytes = kDefaultChunkBytes;
  Duration flush_interval = 1s;
  /// Per stream; 0 for no limit.
  double max_bytes_per_s = 0;
  /// How long the cluster may make no progress once no live input is running; 0 for no limit.
  Duration timeout = 60s;
  /// Holds a directory for each live stream, of up to `spool_bytes`.
  std::filesystem::path spool_directory;
  uint64_t spool_bytes = 1U << 30;
};

struct SendInput {
  std::string stream_name;
  /// A regular file, unless `live_input` is set.
  std::string path;
  LiveInput live_input;
  /// The live input can continue from a FileCursor.
  bool is_resumable = false;
};

/// Sends inputs as concurrent streams. One that fails is reported on stderr, and the others continue.
class SendJob {
 public:
  /// The live inputs end their streams once `is_stopping` is set. It must never be destroyed.
  SendJob(const ClientConfig& config, SendSettings settings, std::vector<SendInput> inputs,
          const std::atomic<bool>& is_stopping);
  ~SendJob();

  /// Returns the first failed input's exit code. Throws Error if the cluster cannot be used.
  ExitCode run();

 private:
  class Stream;
  class FileStream;
  class LiveStream;

  std::unique_ptr<InputSender> create_sender(ChunkSource& source, const std::string& name,
                                             InputSender::EndHandler handle_end);
  void report_failure(const Error& failure);
  void end_stream();
  void check_progress();

  SendSettings settings_;
  std::string tenant_;
  ClusterConnection connection_;
  TapClient client_;
  ReadScheduler scheduler_;
  StallMonitor stall_monitor_;
  std::vector<std::unique_ptr<Stream>> streams_;
  size_t ended_stream_count_ = 0;
  size_t running_input_count_ = 0;
  ExitCode exit_code_ = ExitCode::kSuccess;
  ReadScheduler::Counters checked_counters_;
  Timer progress_timer_;
};

}  // namespace eagerpipe
