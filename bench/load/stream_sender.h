#pragma once

#include <memory>
#include <optional>

#include "bench/check/history.h"
#include "bench/load/load_progress.h"
#include "bench/load/payload_source.h"
#include "bench/load/run_clock.h"
#include "bench/scenario/chunk_schedule.h"
#include "client/tap_stream.h"

namespace eagerpipe::bench {

/// What the senders of one thread share.
struct SenderContext {
  EventLoop& loop;
  const Workload& workload;
  const DeliveryCounters& deliveries;
  RunClock clock;
  LoadProgress progress;

  double read_time_s() const { return clock.to_time_s(loop.refresh_time()); }
};

/// Offers one stream's chunks to the tap client as they become due, and records what happens to them.
class StreamSender : private TapStreamHandler {
 public:
  StreamSender(SenderContext& context, TapClient& client, uint32_t stream_index);

  /// When handle_event is next due; kInfinity if never.
  double get_event_time_s() const;
  /// Loads what handle_event and the sending of its chunk need, at depths 0 and 1.
  void prefetch_for_event(size_t depth) const;
  /// Opens the stream, makes a chunk due, or abandons the stream.
  void handle_event(double now_s);
  StreamRecord take_record();

 private:
  struct Attempt {
    uint64_t offset = 0;
    double start_s = 0;
  };

  void prefetch_for_acceptance(size_t depth) const override;
  void on_opening() override;
  void on_opened(const StreamOpened& opened) override;
  std::optional<TapChunk> start_chunk(uint64_t sequence) override;
  uint64_t get_ready_offset() const override { return due_bytes_; }
  size_t read_chunk(MutableByteView destination) override;
  void on_chunk_sent(uint64_t sequence) override;
  void on_accepted(uint64_t next_sequence) override;
  void on_busy(const Busy& busy) override;
  void on_refused(const StreamRefused& refusal) override;

  void add_due_chunk(double now_s);
  bool may_start_chunk(uint64_t sequence);
  double get_pacing_bytes_per_s(uint64_t sequence, double now_s) const;
  void mark_refused(ChunkRecord& chunk);
  void on_timer();
  void settle_if_done();
  LoadProgress::Class& get_counts() { return context_.progress.classes[plan_.class_index]; }

  SenderContext& context_;
  TapClient& client_;
  const StreamPlan& plan_;
  StreamRecord record_;
  std::unique_ptr<ChunkSchedule> schedule_;
  std::optional<ScheduledChunk> next_chunk_;
  /// When the class ends, until it has; otherwise kInfinity.
  double abandon_time_s_;
  /// Null before the opening, and once the stream has nothing more to do.
  std::unique_ptr<PayloadSource> payload_;
  std::unique_ptr<TapStream> stream_;
  /// Ends a suspension, polls for a result, or settles the stream outside the client's calls.
  Timer timer_;

  uint64_t accepted_count_ = 0;
  /// The latest attempt of chunk accepted_count_ and of each later one that was started.
  std::vector<Attempt> attempts_;
  uint64_t started_bytes_ = 0;
  uint64_t due_bytes_ = 0;
  /// The bytes that the current attempt has yet to send. The last held_bytes_ of them wait until hold_end_s_.
  uint32_t unread_bytes_ = 0;
  uint32_t held_bytes_ = 0;
  double hold_end_s_ = 0;
  /// The chunk that was sent last is the one before this, and left at last_sent_s_.
  uint64_t following_sequence_ = 0;
  double last_sent_s_ = 0;
  /// The start of the current attempt to open.
  std::optional<double> opening_s_;

  bool has_started_ = false;
  /// From a busy reply until the client may send again.
  bool is_refused_ = false;
  bool is_abandoned_ = false;
  bool is_settled_ = false;
};

}  // namespace eagerpipe::bench
