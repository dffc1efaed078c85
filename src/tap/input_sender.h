#pragma once

#include "tap/capture_listing.h"
#include "tap/generation_writer.h"
#include "tap/input_comparison.h"

namespace eagerpipe {

/// Sends a source up to its next last chunk. It opens the name, lets an InputComparison find what the name's
/// generations have accepted, and lets a GenerationWriter send the rest: to the latest generation if that ends there
/// and is open, and otherwise to a new one.
class InputSender final : private TapStreamHandler, private ReadScheduler::Reader {
 public:
  struct End {
    SendOutcome outcome = SendOutcome::kSent;
    std::optional<Error> failure;
    /// With kNameInUse: the next sender's SenderOptions::accepted.
    std::optional<AcceptedInput> accepted;
  };

  InputSender(TapClient& client, ReadScheduler& scheduler, ChunkSource& source, SenderOptions options);
  ~InputSender() override { scheduler_.cancel_turn(*this); }

  /// Says that the source may have a new chunk.
  void request_turn();
  /// Tells ingress how full the spool is. Call it periodically.
  void report_status();
  /// What the sender needs from the cluster; empty if nothing.
  std::string describe_wait() const;
  /// The cluster has refused or failed the stream for a while, however the others progress.
  bool is_stalled() const;
  const std::optional<End>& get_end() const { return end_; }

 private:
  enum class State : uint8_t { kOpening, kListing, kComparing, kAwaitingAborts, kSending, kEnded };

  void on_opened(const StreamOpened& opened) override;
  void on_name_in_use(const StreamOpened& opened) override;
  bool is_own_position(const StreamPosition& end) const override { return writer_->get_queue().is_own_position(end); }
  std::optional<TapChunk> start_chunk(uint64_t sequence) override;
  uint64_t get_ready_offset() const override { return writer_->get_queue().get_position().byte_count; }
  size_t read_chunk(MutableByteView destination) override;
  void on_accepted(uint64_t next_sequence) override;
  void on_busy(const Busy& busy) override;
  void on_refused(const StreamRefused& refusal) override;

  size_t run_turn() override;
  /// As GenerationWriter::queue_chunk.
  SendStep compare_fragment(size_t& read_bytes);
  void apply_step(SendStep step);

  /// Replaces `stream_`, so no call of its handler may be running.
  void open_stream();
  /// Leaves the name to other taps, and queries it until no abort is pending. The comparison then starts again.
  void wait_for_aborts();
  /// Precedes the comparison with the generations of `opened`.
  void list_captures(const StreamOpened& opened);
  void start_comparison();
  void record_activity();
  void end(SendOutcome outcome = SendOutcome::kSent, const std::optional<Error>& failure = {});

  TapClient& client_;
  ReadScheduler& scheduler_;
  ChunkSource& source_;
  SenderOptions options_;
  State state_ = State::kOpening;
  std::optional<End> end_;
  TimePoint activity_time_;
  std::optional<TimePoint> rename_time_;
  /// The comparison only finds where a sender under another name must start.
  bool is_renaming_ = false;
  bool is_opening_next_generation_ = false;
  bool has_reported_loss_ = false;
  /// The reply that the comparison uses.
  StreamOpened opened_;
  std::optional<CaptureListing> listing_;
  std::optional<InputComparison> comparison_;
  std::optional<GenerationWriter> writer_;
  std::optional<TapStream> stream_;
  Task open_task_;
};

}  // namespace eagerpipe
