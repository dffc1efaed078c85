#pragma once

#include <memory>
#include <vector>

#include <absl/functional/function_ref.h>

#include "protocol/route_messages.h"
#include "replication/replicated_log.h"
#include "transport/link.h"

namespace eagerpipe {

/// Collects the parts of one checkpoint, which the hops offer in any order, and writes them to a log entry in the
/// route's order. A large part stays on its hop until it is next, so no input waits here for other input (I2).
class CheckpointAssembler final : ReceiverHandler {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    /// A part's channel has input, or has closed, so write_parts is due. May destroy the assembler.
    virtual void on_snapshot_input() = 0;
  };

  struct MissingPart {
    size_t hop_index = 0;
    /// The maximum until the hop has made its offer.
    uint64_t byte_count = UINT64_MAX;
  };

  CheckpointAssembler(BufferPool& pool, ReplicatedLog& log, PartitionId partition, size_t hop_count, Handler& handler)
      : pool_(pool), log_(log), partition_(partition), handler_(handler), parts_(hop_count) {}

  /// `payload` has followed `offer` in the first message of `channel`, which is moved only if it is still needed.
  /// Throws FormatError.
  void add_part(const SnapshotOffer& offer, const Slice& payload, std::unique_ptr<ChannelReceiver>&& channel);
  /// Writes what has arrived, and requests the next part. Discards the checkpoint if the log has no space for it, or
  /// `is_worth_storing` is false for its size so far. Returns false if it waits for the log. Throws FormatError.
  bool write_parts(absl::FunctionRef<bool(uint64_t byte_count)> is_worth_storing);
  /// Abandons the entry, and declines the remaining parts.
  void discard();

  /// Every hop has made its offer, and all parts are written unless the checkpoint is discarded.
  bool is_complete() const { return offer_count_ == parts_.size() && (is_discarded_ || next_index_ == parts_.size()); }
  /// The first part that has not arrived whole. Its `hop_index` is the hop count if there is none.
  MissingPart find_missing_part() const;
  /// Of a complete checkpoint; null if it is discarded.
  EntryWriter* get_writer() const { return writer_.get(); }
  /// The size of the parts that have been offered.
  uint64_t get_byte_count() const { return byte_count_; }

 private:
  struct Part {
    bool is_offered = false;
    /// Of a part that came with its offer.
    Slice bytes;
    /// Of any other part, until it is written.
    std::unique_ptr<ChannelReceiver> channel;
    uint64_t missing_bytes = 0;
    bool is_requested = false;
    bool is_deferrable = false;
  };

  void on_readable() override { handler_.on_snapshot_input(); }
  void on_receiver_closed(bool is_link_lost) override;

  /// Reserves log space for the parts that have been offered.
  bool reserve_space();
  /// Writes the parts up to `end_index`, which came with their offers, as one fragment.
  void write_inline_parts(size_t end_index);
  void write_item(Part& part, const ChannelItem& item);

  BufferPool& pool_;
  ReplicatedLog& log_;
  PartitionId partition_;
  Handler& handler_;
  std::vector<Part> parts_;
  std::unique_ptr<EntryWriter> writer_;
  size_t offer_count_ = 0;
  /// The parts before it are written.
  size_t next_index_ = 0;
  uint64_t byte_count_ = 0;
  uint64_t reserved_bytes_ = 0;
  bool is_discarded_ = false;
};

}  // namespace eagerpipe
