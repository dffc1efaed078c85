#pragma once

#include <memory>

#include "base/ring_queue.h"
#include "sink/result_partition.h"

namespace eagerpipe {

/// Returns 0 if no range of `origins` has chunk `sequence`.
uint64_t find_origin_id(const std::vector<OriginRange>& origins, uint64_t sequence);

/// Writes the results of one route to the log as they arrive, and gives each entry an index once ingress has marked its
/// chunk accepted (I10). It skips what the stream has stored already.
///
/// A result is one entry, unless it is large or space is short. It is then cut after a line, so that consumers can
/// commit the piece and the sink can release it before the rest exists (I14).
class ResultWriter {
 public:
  /// What a call waits for.
  enum class Wait : uint8_t { kNone, kWritableLog, kAcceptMark, kStreamSpace, kTenantSpace };

  ResultWriter(const ShardContext& context, ReplicatedLog& log, ResultPartition& partition, SinkStream& stream,
               uint32_t pipeline_version, std::vector<OriginRange> origins);
  ResultWriter(const ResultWriter&) = delete;
  ResultWriter& operator=(const ResultWriter&) = delete;
  ~ResultWriter();

  /// Whether result `sequence` is the next to be written, and its chunk is not accepted yet.
  bool awaits_accept_mark(uint64_t sequence) const {
    return !is_stopped_ && sequence == sequence_ && sequence >= accepted_count_;
  }
  /// Writes a small result as one entry, without an EntryWriter. Returns false, with no effect, unless it is the next
  /// result, is accepted, has no stored piece and fits now. The calls below handle every case.
  bool append_whole_result(const ChunkInfo& chunk, const Slice& data, TimePoint arrival_time);

  /// Returns false if the stream has this result already. Throws FormatError if it is not the next. With
  /// `follows_pieces`, the caller leaves out what the result's stored pieces have.
  bool begin_result(const ChunkInfo& chunk, bool follows_pieces = false);
  /// Removes what it has taken from `data`, which is everything unless it waits.
  Wait append(Slice& data);
  Wait finish_result(TimePoint arrival_time);
  void set_accepted_count(uint64_t accepted_count);

  /// Ends a lasting wait for space by finishing the piece within a line, if no wait would make that line fit.
  bool cut_oversized_line();
  /// Abandons the unfinished piece, and ignores all later results.
  void stop();
  /// The size of the stored pieces of other variants that precede the result of `chunk`.
  uint64_t get_other_variant_bytes(const ChunkInfo& chunk, bool follows_pieces = false) const {
    return find_prefix(chunk, follows_pieces).other_variant_bytes;
  }
  uint32_t get_pipeline_version() const { return pipeline_version_; }
  bool is_stopped() const { return is_stopped_; }
  /// Whether the tenant's unfinished pieces are so large that a replay would take the space that they need to end.
  bool has_unfinished_competitors() const;
  Wait find_space_wait(SpaceRequest request) const;

 private:
  struct Piece {
    std::unique_ptr<EntryWriter> writer;
    uint64_t byte_count = 0;
    /// ResultPartition::append_result completes it. Its sequence is set from the start.
    ResultEntry entry;
    /// The piece's bytes if they are one fragment, which saves reading them back for consumers.
    Slice cached_payload;
  };

  /// The size that the sizes of pieces are fractions of.
  uint64_t get_capacity_bytes() const;
  /// Of result `sequence_`.
  uint64_t get_origin_id() const { return find_origin_id(origins_, sequence_); }
  ResultPrefix find_prefix(const ChunkInfo& chunk, bool follows_pieces) const;
  void skip_stored_bytes(Slice& data);
  Wait begin_piece();
  /// Appends a prefix of `data`, or finishes the piece.
  Wait continue_piece(Slice& data);
  Wait append_to_piece(Slice& data, size_t size);
  void finish_piece(bool is_partial);
  void append_accepted_pieces();
  void remove_unfinished_bytes(uint64_t byte_count);

  const ShardContext& context_;
  ReplicatedLog& log_;
  ResultPartition& partition_;
  SinkStream& stream_;
  const uint32_t pipeline_version_;
  const std::vector<OriginRange> origins_;
  /// The sequence of the result that is being written, or of the next one that the stream lacks.
  uint64_t sequence_;
  /// The size at ingress of the chunk whose result is being written.
  uint32_t chunk_byte_count_ = 0;
  uint64_t accepted_count_ = 0;
  bool is_writing_ = false;
  bool is_stopped_ = false;

  /// The bytes of the current result that are stored or in a piece, and how many of the former are still to skip.
  ResultPrefix prefix_;
  uint64_t skip_bytes_ = 0;
  /// It has no writer until it has its first byte, or the result ends.
  Piece piece_;
  /// The bytes that `piece_` has taken since it should have been cut, to reach the end of a line.
  uint64_t excess_bytes_ = 0;
  /// Finished pieces that wait for their chunk's accept mark.
  RingQueue<Piece> unmarked_pieces_;
  /// This writer's part of TenantAccount::unfinished_bytes.
  uint64_t unfinished_bytes_ = 0;
};

}  // namespace eagerpipe
