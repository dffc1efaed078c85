#pragma once

#include <deque>
#include <functional>

#include "base/error.h"
#include "client/tap_client.h"
#include "tap/chunk_source.h"
#include "tap/prefix_verifier.h"

namespace eagerpipe {

class InputSender;

/// Gives the senders turns to read their sources, so that the loop stays responsive and their memory is bounded.
class ReadScheduler {
 public:
  explicit ReadScheduler(EventLoop& loop) : task_(loop, [this] { run_turns(); }) {}

  struct Counters {
    /// Changes with any progress.
    uint64_t activity_count = 0;
    uint64_t busy_reply_count = 0;
    uint64_t accepted_bytes = 0;
  };

  Counters counters;

 private:
  friend class InputSender;

  void run_turns();

  std::deque<InputSender*> queue_;
  uint64_t buffered_bytes_ = 0;
  Task task_;
};

/// Sends one source as a stream. It skips what the latest generation has accepted if that is a prefix of the source,
/// and otherwise creates the next generation. It keeps chunks in memory until they are accepted.
class InputSender final : private TapStreamHandler {
 public:
  /// Called once, with the failure if there is one. It must not destroy the sender.
  using EndHandler = std::function<void(const std::optional<Error>& failure)>;

  /// `max_bytes_per_s` is 0 for no limit.
  InputSender(TapClient& client, ReadScheduler& scheduler, ChunkSource& source, const StreamInfo& stream,
              double max_bytes_per_s, EndHandler handle_end);
  ~InputSender() override;

  /// Says that the source may have a new chunk.
  void request_turn();
  /// What the sender needs from the cluster; empty if nothing.
  std::string describe_wait() const;

 private:
  friend class ReadScheduler;

  enum class State : uint8_t { kOpening, kVerifying, kSending, kEnded };

  struct PendingChunk {
    ChunkHeader header;
    Bytes bytes;
    uint64_t source_id = 0;
  };

  void on_opened(const StreamOpened& opened) override;
  std::optional<TapChunk> start_chunk(uint64_t sequence) override;
  size_t read_chunk(MutableByteView destination) override;
  void on_accepted(uint64_t next_sequence) override;
  void on_busy(const Busy& busy) override;
  void on_refused(const StreamRefused& refusal) override;

  /// Returns the number of bytes that it read.
  size_t run_turn();
  void handle_empty_source();
  void verify_chunk(InputChunk chunk);
  void start_next_generation();
  void enqueue_chunk(InputChunk chunk);
  void release_memory(size_t byte_count);
  void end(const std::optional<Error>& failure = {});

  ReadScheduler& scheduler_;
  ChunkSource& source_;
  std::string name_;
  double max_bytes_per_s_;
  EndHandler handle_end_;
  State state_ = State::kOpening;
  bool is_queued_ = false;

  std::optional<PrefixVerifier> verifier_;
  /// The last chunk that the verifier has passed.
  uint64_t verified_id_ = 0;
  bool has_released_unverified_ = false;

  /// The end of the pending chunks, and the first of them that was never started.
  StreamPosition position_;
  uint64_t unstarted_sequence_ = 0;
  std::deque<PendingChunk> pending_;
  size_t pending_bytes_ = 0;
  ByteView unread_;
  std::optional<TapStream> stream_;
};

}  // namespace eagerpipe
