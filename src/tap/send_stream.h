#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "capture/chunk_cutter.h"
#include "client/cluster_connection.h"
#include "lanes/lane_threads.h"
#include "tap/file_source.h"
#include "tap/input_sender.h"
#include "tap/input_thread.h"
#include "tap/spool_store.h"

namespace eagerpipe {

struct SendSettings {
  uint32_t chunk_bytes = kDefaultChunkBytes;
  uint16_t lane_count = 1;
  Duration flush_interval = 1s;
  /// Per stream; 0 for no limit.
  double max_bytes_per_s = 0;
  /// How long the cluster may make no progress once no live input is running; 0 for no limit.
  Duration timeout = 60s;
  /// Empty for the default.
  std::filesystem::path spool_directory;
  uint64_t spool_bytes = 1U << 30;
};

struct SendInput {
  std::string stream_name;
  /// A regular file, unless `live_input` is set.
  std::string path;
  std::optional<LiveInput> live_input;
  /// The user has not chosen the name.
  bool has_default_name = true;
};

/// A connection with one credential.
struct SendSession {
  SendSession(const ClientConfig& config, Duration timeout, uint16_t lane_count);

  ClusterConnection connection;
  TapClient client;
  ReadScheduler scheduler;
  LaneThreads lane_threads;
};

/// Sends what earlier processes left in the spools of one stream, and then its input. It outlasts sessions.
class SendStream {
 public:
  struct Context {
    const SendSettings& settings;
    const SpoolLocation& location;
    std::shared_ptr<Reporter> reporter;
    /// It must never be destroyed.
    const std::atomic<bool>& is_stopping;
    /// With many inputs, each frees its read buffer after every chunk.
    bool is_memory_scarce = false;
    /// Makes the loop call advance. Any thread may call it.
    std::function<void(SendStream& stream)> schedule;
    /// Adds a stream to the job. Any thread may call it, also after the job's end.
    std::function<void(SendInput input)> add_input;
  };

  /// Throws Error if the stream's spools or its file cannot be used.
  SendStream(const Context& context, SendInput input);

  /// Does what is due; it is called periodically too. Throws Error (kAccessDenied) if the session is refused.
  void advance(SendSession& session);
  /// Starts to spool its live input, unless it has. Throws Error.
  void start_input();
  /// Must be called before a session is destroyed.
  void leave_session() { sender_.reset(); }

  bool has_ended() const { return has_ended_; }
  bool is_input_running() const { return get_spool_state().is_writing; }
  /// The input is running, or is followed or continuous and waits to start.
  bool expects_input() const;
  /// The input is running, and after a signal it is not waiting for space that only the cluster can free.
  bool can_input_continue() const;
  /// What the stream waits for; empty if nothing.
  std::string describe_wait() const;
  bool is_stalled() const { return sender_ != nullptr && sender_->is_stalled(); }

 private:
  /// The cluster has lost a part of what a killed tap had released before `position`.
  struct DeferredLoss {
    InputPosition position;
    Error failure;
  };

  void start_next_sender(SendSession& session);
  /// Sends `source`. If its `state` is drained, the sender only asks whether the cluster has lost what it has released.
  void start_sender(SendSession& session, ChunkSource& source, const SourceState& state);
  void report_loss(const std::string& loss, const InputPosition& released);
  void handle_sender_end(const InputSender::End& sender_end, const ClusterMap& map, TimePoint now);
  SourceState get_spool_state() const { return thread_ != nullptr ? thread_->get_spool().get_state() : SourceState{}; }
  void change_name();
  void end(const std::optional<Error>& failure = {});

  const Context& context_;
  SendInput input_;
  SpoolStore store_;
  std::unique_ptr<InputThread> thread_;
  std::unique_ptr<FileSource> file_;
  std::unique_ptr<InputSender> sender_;
  /// The stream name of the last sender.
  std::string sender_name_;
  uint32_t name_change_count_ = 0;
  /// Set once the source is compared with the name to which it is not sent.
  std::optional<AcceptedInput> other_name_input_;
  /// Reported at the end, unless the input repeats the killed tap's; its sender then sends or reports the lost part.
  std::vector<DeferredLoss> deferred_losses_;
  bool is_comparing_ = false;
  bool is_sending_file_ = false;
  /// The last sender has the drained spool of a killed tap, which is deleted once the cluster has answered.
  bool is_checking_pending_source_ = false;
  bool has_opened_for_input_ = false;
  /// Some sender has had the spool of this process's input.
  bool has_sent_input_ = false;
  bool has_ended_ = false;
  /// Why the input cannot start, and why the last sender was interrupted.
  std::string input_wait_;
  std::string interruption_;
  TimePoint retry_time_;
};

}  // namespace eagerpipe
