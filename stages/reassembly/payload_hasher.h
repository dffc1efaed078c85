#pragma once

#include <vector>

#include "eagerpipe/records.h"
#include "eagerpipe/serialization.h"
#include "stages/reassembly/sha256_kernels.h"

namespace eagerpipe {

/// An unfinished SHA-256 computation.
struct Sha256State {
  static constexpr uint32_t kNotQueued = UINT32_MAX;

  /// The PayloadHasher's queue that holds more of this message. Never part of a snapshot.
  uint32_t queue_index = kNotQueued;
  /// Of the bytes in `words` and `block`.
  uint64_t length = 0;
  Sha256Words words{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19};
  /// The last length % kSha256BlockBytes bytes.
  std::array<uint8_t, kSha256BlockBytes> block;

  /// The caller stores `length`, and sets it before load().
  void save(ByteWriter& writer) const;
  void load(ByteReader& reader);
};

/// Hashes the payloads of many flows. It queues them so that it can compress several flows' blocks at once.
class PayloadHasher {
 public:
  explicit PayloadHasher(Sha256Kernels kernels = select_sha256_kernels()) : kernels_(kernels) {}

  /// Appends `bytes` to a message. Both arguments stay valid until flush().
  void add(Sha256State& state, ByteView bytes);

  /// The same for `bytes` that are valid only during the call.
  void add_copy(Sha256State& state, ByteView bytes);

  /// Hashes everything that is queued.
  void flush();

  /// Forgets what is queued, without touching it.
  void clear();

  /// `state` cannot be used afterwards.
  Sha256Digest finish(Sha256State& state);

 private:
  static constexpr uint32_t kNoPiece = UINT32_MAX;

  struct Piece {
    const uint8_t* data = nullptr;
    uint32_t size = 0;
    uint32_t next_index = kNoPiece;
  };

  /// One message's pieces, and the position in them.
  struct Queue {
    Sha256State* state = nullptr;
    uint32_t piece_index = 0;
    uint32_t last_piece_index = 0;
    size_t byte_count = 0;
    /// Contiguous blocks that are taken from the pieces and not yet compressed.
    const uint8_t* blocks = nullptr;
    size_t block_count = 0;
  };

  /// Less than a block costs more to queue than to hash.
  void add_short(Sha256State& state, ByteView bytes) const;

  /// Makes queue.block_count positive, or returns false at the end of the queue.
  bool take_blocks(Queue& queue);

  /// Compresses `lane_count` queues at once while there are that many, and removes those that it finishes.
  void run_lanes(size_t lane_count);

  Sha256Kernels kernels_;
  std::vector<Piece> pieces_;
  std::vector<Queue> queues_;
  size_t queued_bytes_ = 0;
  /// Never reallocated while pieces point into it.
  Bytes copies_;
};

}  // namespace eagerpipe
