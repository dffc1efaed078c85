#pragma once

#include "client/tap_client.h"
#include "tap/generation_tracker.h"
#include "tap/input_comparison.h"

namespace eagerpipe {

/// Sends a source up to its next last chunk. It skips what the stream's generations have accepted, and sends the rest
/// to the latest if that ends there and is open, and otherwise to a new one.
class InputSender final : private TapStreamHandler, private ReadScheduler::Reader {
 public:
  InputSender(TapClient& client, ReadScheduler& scheduler, ChunkSource& source, SenderOptions options);
  ~InputSender() override { scheduler_.cancel_turn(*this); }

  /// Says that the source may have a new chunk.
  void request_turn();
  /// What the sender needs from the cluster; empty if nothing.
  std::string describe_wait() const;
  /// The cluster has refused or failed the stream for a while, however the others progress.
  bool is_stalled() const;
  DryRunResult get_dry_run_result() const { return comparison_->get_dry_run_result(); }
  /// After kNameInUse: the next sender's `earlier_match`.
  const PrefixVerifier::Match& get_longest_match() const {
    return std::ranges::max(comparison_->get_verifier().get_match(), options_.earlier_match, {},
                            &PrefixVerifier::Match::record_offset);
  }

 private:
  enum class State : uint8_t { kOpening, kComparing, kAwaitingAborts, kSending, kEnded };

  void on_opened(const StreamOpened& opened) override;
  void on_name_in_use(const StreamOpened& opened) override;
  bool is_own_position(const StreamPosition& position) const override { return queue_.is_own_position(position); }
  std::optional<TapChunk> start_chunk(uint64_t sequence) override;
  uint64_t get_ready_offset() const override { return queue_.get_position().byte_count; }
  size_t read_chunk(MutableByteView destination) override;
  void on_accepted(uint64_t next_sequence) override;
  void on_busy(const Busy& busy) override;
  void on_refused(const StreamRefused& refusal) override;

  /// These return the number of bytes that they read.
  size_t run_turn() override;
  size_t compare_fragment();
  size_t send_chunk();

  /// Replaces `stream_`, so no call of its handler may be running.
  void open_stream();
  void start_comparison(const StreamOpened& opened);
  void apply_result(InputComparison::Result result);
  /// Follows the comparison, and continues after its match.
  void start_sending();
  /// Removes what is before resume_offset_. Returns false if nothing is left. Throws Error if those bytes are not the
  /// ones that were compared.
  bool skip_accepted_bytes(InputChunk& chunk);
  /// Opens the generation's lanes at the first call.
  LaneSender& require_lanes();
  /// Follows each read of the source.
  void inspect_chunk(const InputChunk& chunk);
  void record_activity();
  void end(SendOutcome outcome = SendOutcome::kSent, const std::optional<Error>& failure = {});

  TapClient& client_;
  ReadScheduler& scheduler_;
  ChunkSource& source_;
  SenderOptions options_;
  State state_ = State::kOpening;
  uint32_t generation_ = 0;
  TimePoint activity_time_;
  std::optional<TimePoint> rename_time_;
  /// The comparison only finds where a sender under another name must start.
  bool is_renaming_ = false;

  std::optional<InputComparison> comparison_;
  GenerationTracker tracker_{options_};
  uint64_t resume_offset_ = 0;
  /// The checksum at resume_offset_ during the comparison.
  uint64_t resume_checksum_ = 0;
  /// The opened generation cannot take the rest. The next one is opened only if there is a rest.
  bool needs_next_generation_ = false;
  bool is_opening_next_generation_ = false;

  ChunkQueue queue_{scheduler_, options_.lane_count};
  /// The rest of the started chunk.
  ByteView unread_;
  std::optional<TapStream> stream_;
  /// Of the opened generation. With several lanes, `stream_` gets only the chunks' headers.
  LaneInfo lane_info_;
  std::optional<LaneSender> lanes_;
  Task open_task_;
};

}  // namespace eagerpipe
