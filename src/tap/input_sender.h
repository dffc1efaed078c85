#pragma once

#include <algorithm>
#include <deque>
#include <functional>

#include "base/error.h"
#include "client/tap_client.h"
#include "tap/chunk_source.h"
#include "tap/prefix_verifier.h"
#include "tap/uncompared_inputs.h"

namespace eagerpipe {

class InputSender;

/// Gives the senders turns to read their sources, so that the loop stays responsive and their memory is bounded.
class ReadScheduler {
 public:
  explicit ReadScheduler(EventLoop& loop) : loop_(loop), task_(loop, [this] { run_turns(); }) {}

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

  EventLoop& loop_;
  std::deque<InputSender*> queue_;
  uint64_t buffered_bytes_ = 0;
  Task task_;
};

/// Sends a source up to its next last chunk. It skips what the stream's generations have accepted, and sends the rest
/// to the latest if that ends there and is open, and otherwise to a new one. It keeps chunks in memory until they are
/// accepted.
class InputSender final : private TapStreamHandler {
 public:
  enum class Outcome : uint8_t {
    kSent,
    kFailed,
    /// The generation ended early. Another sender can continue with the source.
    kInterrupted,
    /// A read of the source has failed. Another sender can try again.
    kUnreadable,
    /// Another tap keeps sending the name, or `only_compares` is set. Another sender can continue with the source,
    /// under another name.
    kNameInUse,
    /// A directory's comparison needs more than its spool holds. Another sender can continue with a DryRunResult.
    kNeedsDryRun,
  };

  struct DryRunResult {
    /// The generations have the input up to this offset.
    uint64_t accepted_offset = 0;
    /// The input has ended before a generation that may have the rest too.
    bool is_shorter = true;
  };

  struct Options {
    StreamInfo stream;
    /// 0 for no limit.
    double max_bytes_per_s = 0;
    /// The source is no regular file.
    bool is_live = false;
    /// The source is the spool of a directory.
    bool is_directory = false;
    /// Only its ledger says which files the earlier generations have.
    bool may_lack_ledger = false;
    /// Permits kNameInUse; otherwise the sender waits for the other tap.
    bool may_change_name = false;
    /// The sender opens no stream. It only releases what the name's generations have.
    bool only_compares = false;
    /// What the source has released went to this name.
    bool is_source_of_name = false;
    /// PendingSource::has_acceptance, and this host has no other name. So a tap has tried to save its LastGeneration.
    bool has_acceptance = false;
    /// Needs `only_compares`. The source may be discarded, and kSent means that get_dry_run_result is valid.
    bool is_dry_run = false;
    std::optional<DryRunResult> dry_run_result;
    /// What another name has accepted of the source.
    PrefixVerifier::Match earlier_match;
    GenerationHintStore hint_store;
    UncomparedInputs& uncompared_inputs;
    /// The sender continues after it.
    std::function<void(const Error& failure)> report_failure;
    /// If set, it replaces report_failure for a loss of what the source has released. `loss` names the generation.
    std::function<void(const std::string& loss, const Error& failure)> defer_loss;
    /// Follows each read of the source.
    std::function<void(const InputChunk& chunk)> handle_read;
    /// Called once; `failure` is set with kFailed and kInterrupted. It must not destroy the sender.
    std::function<void(Outcome outcome, const std::optional<Error>& failure)> handle_end;
  };

  InputSender(TapClient& client, ReadScheduler& scheduler, ChunkSource& source, Options options);
  ~InputSender() override;

  /// Says that the source may have a new chunk.
  void request_turn();
  /// What the sender needs from the cluster; empty if nothing.
  std::string describe_wait() const;
  /// The cluster has refused or failed the stream for a while, however the others progress.
  bool is_stalled() const;
  DryRunResult get_dry_run_result() const { return {verifier_->get_match().offset, verifier_->has_candidates()}; }
  /// After kNameInUse: the next sender's `earlier_match`.
  const PrefixVerifier::Match& get_longest_match() const {
    return std::ranges::max(verifier_->get_match(), options_.earlier_match, {}, &PrefixVerifier::Match::record_offset);
  }

 private:
  friend class ReadScheduler;

  enum class State : uint8_t { kOpening, kVerifying, kAwaitingAborts, kSending, kEnded };

  struct PendingChunk {
    ChunkHeader header;
    Bytes bytes;
    InputPosition end;
    /// Set if the chunk changes the generation's.
    std::optional<InputMapping> mapping;
  };

  void on_opened(const StreamOpened& opened) override;
  void on_name_in_use(const StreamOpened& opened) override;
  bool is_own_position(const StreamPosition& position) const override;
  std::optional<TapChunk> start_chunk(uint64_t sequence) override;
  size_t read_chunk(MutableByteView destination) override;
  void on_accepted(uint64_t next_sequence) override;
  void on_busy(const Busy& busy) override;
  void on_refused(const StreamRefused& refusal) override;

  /// These return the number of bytes that they read.
  size_t run_turn();
  size_t verify_fragment();
  size_t send_chunk();

  /// Replaces `stream_`, so no call of its handler may be running.
  void open_stream();
  /// Leaves the name to other taps, and queries it until no abort is pending. The verification then starts again.
  void wait_for_aborts();
  void start_verification(const StreamOpened& opened);
  /// Names the generation from which an abort, a recovery or a restore has taken chunks that the source has released.
  /// Empty if there is none.
  std::string find_loss_of_released_input(const StreamOpened& opened) const;
  PrefixVerifier create_verifier(const StreamOpened& opened) const;
  /// The source has no further fragment now.
  void handle_idle_source(bool is_full);
  void handle_full_source();
  void apply_verdict(PrefixVerifier::Verdict verdict);
  /// Keeps and reports the input that a generation may have.
  void withhold_input();
  /// Keeps the spool, except for a final gap, which stands for packets that were lost before they were sent.
  void skip_overtaken_spool();
  uint64_t count_discarded_packets() const;
  void report_uncertainty();
  /// Removes what is before resume_offset_. Returns false if nothing is left. Throws Error if those bytes are not the
  /// ones that were compared.
  bool skip_accepted_bytes(InputChunk& chunk) const;
  /// Follows each read of the source.
  void inspect_chunk(const InputChunk& chunk);
  /// Follows the last pending chunk, and gives it the generation's new mapping.
  void save_hint();
  void save_acceptance(const PendingChunk& chunk) const;
  void report_incomplete_generation();
  void record_activity();
  void enqueue_chunk(InputChunk chunk);
  void release_memory(size_t byte_count);
  void end(Outcome outcome = Outcome::kSent, const std::optional<Error>& failure = {});
  std::string describe(std::string_view message) const;

  TapClient& client_;
  ReadScheduler& scheduler_;
  ChunkSource& source_;
  Options options_;
  State state_ = State::kOpening;
  bool is_queued_ = false;
  uint32_t generation_ = 0;
  TimePoint activity_time_;
  std::optional<TimePoint> rename_time_;
  /// The verification only finds where a sender under another name must start.
  bool is_leaving_ = false;
  bool has_reported_loss_ = false;

  std::optional<PrefixVerifier> verifier_;
  /// The end of the fragments that the verifier has passed, and of those that a full source had to release unverified.
  InputPosition verified_position_;
  InputPosition discarded_position_;
  /// As verified_position_, but before the last fragment if that is a gap without bytes.
  InputPosition data_end_;
  /// Of this input, and as it was last saved.
  GenerationHint hint_;
  GenerationHint saved_hint_;

  uint64_t resume_offset_ = 0;
  /// The checksum at resume_offset_ during the comparison.
  uint64_t resume_checksum_ = 0;
  /// The opened generation cannot take the rest. The next one is opened only if there is a rest.
  bool needs_next_generation_ = false;
  bool is_opening_next_generation_ = false;
  /// The last chunk was a gap without a preamble.
  bool needs_preamble_ = false;
  uint64_t unsent_dropped_count_ = 0;

  /// The end of the pending chunks, and the first of them that was never started.
  StreamPosition position_;
  uint64_t unstarted_sequence_ = 0;
  uint64_t accepted_checksum_ = 0;
  std::deque<PendingChunk> pending_;
  size_t pending_bytes_ = 0;
  ByteView unread_;
  std::optional<TapStream> stream_;
  Task open_task_;
};

}  // namespace eagerpipe
