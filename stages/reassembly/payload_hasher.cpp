#include "stages/reassembly/payload_hasher.h"

#include <algorithm>

namespace eagerpipe {
namespace {

/// Queued bytes must still be in the L2 cache when they are hashed.
constexpr size_t kMaxQueuedBytes = 384U << 10;
constexpr size_t kMaxCopiedBytes = 64U << 10;

constexpr Sha256Digest kEmptyDigest{0xe3, 0xb0, 0xc4, 0x42, 0x98, 0xfc, 0x1c, 0x14, 0x9a, 0xfb, 0xf4,
                                    0xc8, 0x99, 0x6f, 0xb9, 0x24, 0x27, 0xae, 0x41, 0xe4, 0x64, 0x9b,
                                    0x93, 0x4c, 0xa4, 0x95, 0x99, 0x1b, 0x78, 0x52, 0xb8, 0x55};

}  // namespace

void Sha256State::save(ByteWriter& writer) const {
  writer.write(&words, length >= kSha256BlockBytes ? sizeof words : 0);
  writer.write(&block, length % kSha256BlockBytes);
}

void Sha256State::load(ByteReader& reader) {
  reader.read(&words, length >= kSha256BlockBytes ? sizeof words : 0);
  reader.read(&block, length % kSha256BlockBytes);
}

void PayloadHasher::add(Sha256State& state, ByteView bytes) {
  if (bytes.size() < kSha256BlockBytes && state.queue_index == Sha256State::kNotQueued) {
    add_short(state, bytes);
    return;
  }
  const auto piece_index = static_cast<uint32_t>(pieces_.size());
  pieces_.push_back({bytes.data(), static_cast<uint32_t>(bytes.size())});
  if (state.queue_index == Sha256State::kNotQueued) {
    state.queue_index = queues_.size();
    queues_.push_back({&state, piece_index, piece_index, bytes.size()});
    __builtin_prefetch(&state.block.back());
  } else {
    Queue& queue = queues_[state.queue_index];
    pieces_[queue.last_piece_index].next_index = piece_index;
    queue.last_piece_index = piece_index;
    queue.byte_count += bytes.size();
  }
  queued_bytes_ += bytes.size();
  if (queued_bytes_ >= kMaxQueuedBytes) {
    flush();
  }
}

void PayloadHasher::add_short(Sha256State& state, ByteView bytes) const {
  const size_t partial_bytes = state.length % kSha256BlockBytes;
  const size_t size = std::min(bytes.size(), kSha256BlockBytes - partial_bytes);
  std::memcpy(&state.block[partial_bytes], bytes.data(), size);
  state.length += bytes.size();
  if (partial_bytes + size == kSha256BlockBytes) {
    const Sha256Lane lane{&state.words, state.block.data()};
    kernels_[0](&lane, 1);
    std::memcpy(state.block.data(), bytes.data() + size, bytes.size() - size);
  }
}

void PayloadHasher::add_copy(Sha256State& state, ByteView bytes) {
  if (copies_.size() + bytes.size() > kMaxCopiedBytes) {
    add(state, bytes);
    flush();
    return;
  }
  copies_.reserve(kMaxCopiedBytes);
  append_bytes(copies_, bytes);
  add(state, ByteView(copies_).last(bytes.size()));
}

[[gnu::always_inline]] inline bool PayloadHasher::take_blocks(Queue& queue) {
  Sha256State& state = *queue.state;
  while (queue.block_count == 0) {
    if (queue.piece_index == kNoPiece) {
      state.queue_index = Sha256State::kNotQueued;
      return false;
    }
    Piece& piece = pieces_[queue.piece_index];
    const size_t partial_bytes = state.length % kSha256BlockBytes;
    size_t size = 0;
    if (partial_bytes == 0 && piece.size >= kSha256BlockBytes) {
      queue.blocks = piece.data;
      size = piece.size - piece.size % kSha256BlockBytes;
    } else {
      queue.blocks = state.block.data();
      size = std::min<size_t>(piece.size, kSha256BlockBytes - partial_bytes);
      std::memcpy(&state.block[partial_bytes], piece.data, size);
    }
    queue.block_count = (partial_bytes + size) / kSha256BlockBytes;
    state.length += size;
    piece.data += size;
    piece.size -= size;
    if (piece.size == 0) {
      queue.piece_index = piece.next_index;
    }
  }
  return true;
}

void PayloadHasher::run_lanes(size_t lane_count) {
  // The lanes are the last elements of queues_.
  while (queues_.size() >= lane_count) {
    const std::span<Queue> active = std::span(queues_).last(lane_count);
    const auto finished = std::ranges::find_if(active, [&](Queue& queue) { return !take_blocks(queue); });
    if (finished != active.end()) {
      *finished = queues_.back();
      queues_.pop_back();
      continue;
    }
    const size_t block_count = std::ranges::min_element(active, {}, &Queue::block_count)->block_count;
    std::array<Sha256Lane, kMaxSha256LaneCount> lanes;
    for (size_t index = 0; index < lane_count; ++index) {
      Queue& queue = active[index];
      lanes[index] = {&queue.state->words, queue.blocks};
      queue.blocks += block_count * kSha256BlockBytes;
      queue.block_count -= block_count;
    }
    kernels_[lane_count - 1](lanes.data(), block_count);
  }
}

void PayloadHasher::flush() {
  if (queues_.empty()) {
    return;
  }
  // The longest queue starts first, and gets no more lanes beside it than the others can keep busy until it ends.
  std::ranges::sort(queues_, {}, &Queue::byte_count);
  const size_t balanced_lane_count =
      std::max<size_t>(queued_bytes_ / std::max<size_t>(queues_.back().byte_count, 1), 2);
  for (size_t lane_count = std::min(balanced_lane_count, kernels_.size()); lane_count > 0; --lane_count) {
    run_lanes(lane_count);
  }
  clear();
}

void PayloadHasher::clear() {
  queues_.clear();
  pieces_.clear();
  copies_.clear();
  queued_bytes_ = 0;
}

Sha256Digest PayloadHasher::finish(Sha256State& state) {
  if (state.queue_index != Sha256State::kNotQueued) {
    flush();
  }
  if (state.length == 0) {
    return kEmptyDigest;
  }
  const size_t partial_bytes = state.length % kSha256BlockBytes;
  const size_t block_count = partial_bytes + 9 <= kSha256BlockBytes ? 1 : 2;
  std::array<uint8_t, 2 * kSha256BlockBytes> padded{};
  std::memcpy(padded.data(), state.block.data(), partial_bytes);
  padded[partial_bytes] = 0x80;
  const uint64_t bit_count = __builtin_bswap64(state.length * 8);
  std::memcpy(&padded[block_count * kSha256BlockBytes - sizeof bit_count], &bit_count, sizeof bit_count);
  const Sha256Lane lane{&state.words, padded.data()};
  kernels_[0](&lane, block_count);
  for (uint32_t& word : state.words) {
    word = __builtin_bswap32(word);
  }
  return std::bit_cast<Sha256Digest>(state.words);
}

}  // namespace eagerpipe
