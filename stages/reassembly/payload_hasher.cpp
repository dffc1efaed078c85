#include "stages/reassembly/payload_hasher.h"

#include <algorithm>

namespace eagerpipe {
namespace {

// journal/payload-hashing.md has the measurements for these sizes.
constexpr size_t kPageBytes = 2048;
constexpr size_t kPageCount = 256;

constexpr Sha256Digest kEmptyDigest{0xe3, 0xb0, 0xc4, 0x42, 0x98, 0xfc, 0x1c, 0x14, 0x9a, 0xfb, 0xf4,
                                    0xc8, 0x99, 0x6f, 0xb9, 0x24, 0x27, 0xae, 0x41, 0xe4, 0x64, 0x9b,
                                    0x93, 0x4c, 0xa4, 0x95, 0x99, 0x1b, 0x78, 0x52, 0xb8, 0x55};

/// A fixed number of objects. The most recently released one, which is the most likely to be in cache, is reused first.
template <class Object, size_t kCount>
class FreeList {
 public:
  FreeList() {
    std::ranges::transform(objects_, free_objects_.begin(), [](Object& object) { return &object; });
  }

  bool is_empty() const { return free_count_ == 0; }
  Object* acquire() { return free_objects_[--free_count_]; }
  void release(Object* object) { free_objects_[free_count_++] = object; }

 private:
  std::array<Object, kCount> objects_;
  std::array<Object*, kCount> free_objects_;
  size_t free_count_ = kCount;
};

}  // namespace

/// The unhashed end of one message, from a block boundary, as a list of pages.
struct Sha256Job {
  struct Page {
    alignas(kSha256BlockBytes) std::array<uint8_t, kPageBytes> bytes;
    Page* next;
  };

  Sha256Words words;
  /// Null if the state was destroyed.
  Sha256State* state;
  const void* owner;
  Page* first_page;
  Page* last_page;
  size_t last_page_bytes;
};

struct PayloadHasher::Pool {
  FreeList<Sha256Job::Page, kPageCount> pages;
  /// Each job has a page, so pages run out first.
  FreeList<Sha256Job, kPageCount> jobs;
};

void Sha256State::DetachJob::operator()(Sha256Job* job) const {
  job->state = nullptr;
}

void Sha256State::save(ByteWriter& writer) const {
  writer.write(&words, length >= kSha256BlockBytes ? sizeof words : 0);
  writer.write(&block, length % kSha256BlockBytes);
}

void Sha256State::load(ByteReader& reader) {
  reader.read(&words, length >= kSha256BlockBytes ? sizeof words : 0);
  reader.read(&block, length % kSha256BlockBytes);
}

PayloadHasher::PayloadHasher(std::vector<Sha256Kernel> kernels)
    : kernels_(std::move(kernels)), pool_(std::make_unique_for_overwrite<Pool>()) {
  jobs_.reserve(kPageCount);
}

PayloadHasher::~PayloadHasher() = default;

void PayloadHasher::add(Sha256State& state, ByteView bytes, const void* owner, ByteView upcoming) {
  if (bytes.size() < kSha256BlockBytes && !state.job) {
    add_short(state, bytes);
    return;
  }
  while (!bytes.empty()) {
    while (pool_->pages.is_empty()) {
      upcoming = compress_pages(jobs_.size(), upcoming);
    }
    if (!state.job) {
      start_job(state, owner);
    }
    Sha256Job& job = *state.job;
    if (job.last_page_bytes == kPageBytes) {
      job.last_page = job.last_page->next = pool_->pages.acquire();
      job.last_page_bytes = 0;
    }
    const size_t size = std::min(bytes.size(), kPageBytes - job.last_page_bytes);
    std::memcpy(&job.last_page->bytes[job.last_page_bytes], bytes.data(), size);
    job.last_page_bytes += size;
    state.length += size;
    bytes = bytes.subspan(size);
  }
}

void PayloadHasher::add_short(Sha256State& state, ByteView bytes) const {
  const size_t partial_bytes = state.length % kSha256BlockBytes;
  const size_t size = std::min(bytes.size(), kSha256BlockBytes - partial_bytes);
  std::memcpy(&state.block[partial_bytes], bytes.data(), size);
  state.length += bytes.size();
  if (partial_bytes + size == kSha256BlockBytes) {
    compress_message(state.words, state.block.data(), 1);
    std::memcpy(state.block.data(), bytes.data() + size, bytes.size() - size);
  }
}

void PayloadHasher::start_job(Sha256State& state, const void* owner) {
  Sha256Job::Page* const page = pool_->pages.acquire();
  std::memcpy(page->bytes.data(), state.block.data(), kSha256BlockBytes);
  state.job.reset(pool_->jobs.acquire());
  *state.job = {state.words, &state, owner, page, page, state.length % kSha256BlockBytes};
  jobs_.push_back(state.job.get());
}

const Sha256Kernel& PayloadHasher::select_kernel(size_t message_count) const {
  return *std::ranges::find_if(kernels_,
                               [&](const Sha256Kernel& kernel) { return kernel.min_lane_count <= message_count; });
}

void PayloadHasher::compress_message(Sha256Words& words, const uint8_t* blocks, size_t block_count) const {
  Sha256Lane lane{&words, blocks, block_count};
  select_kernel(1).compress({&lane, 1}, {});
}

ByteView PayloadHasher::compress_pages(size_t job_count, ByteView upcoming) {
  const Sha256Kernel& kernel = select_kernel(job_count);
  const size_t lane_count = std::min(job_count, kernel.max_lane_count);
  std::array<Sha256Lane, kMaxSha256LaneCount> lanes;
  for (size_t index = 0; index < lane_count; ++index) {
    Sha256Job& job = *jobs_[index];
    const size_t size = job.first_page == job.last_page ? job.last_page_bytes : kPageBytes;
    lanes[index] = {&job.words, job.first_page->bytes.data(), size / kSha256BlockBytes};
  }
  const size_t prefetched_bytes = kernel.compress({lanes.data(), lane_count}, upcoming);

  auto kept_end = jobs_.begin();
  for (Sha256Job* const job : std::span(jobs_).first(lane_count)) {
    Sha256Job::Page* const page = job->first_page;
    pool_->pages.release(page);
    if (page != job->last_page) {
      job->first_page = page->next;
      __builtin_prefetch(job->first_page);
      *kept_end++ = job;
      continue;
    }
    if (Sha256State* const state = job->state) {
      state->words = job->words;
      // Copies a whole block, which is faster. After a full page, none of it is used.
      std::memcpy(state->block.data(), &page->bytes[job->last_page_bytes % kPageBytes & ~(kSha256BlockBytes - 1)],
                  kSha256BlockBytes);
      state->job.reset();
    }
    pool_->jobs.release(job);
  }
  jobs_.erase(kept_end, jobs_.begin() + static_cast<ptrdiff_t>(lane_count));
  return upcoming.subspan(prefetched_bytes);
}

template <class Predicate>
void PayloadHasher::complete_jobs(Predicate predicate) {
  std::ranges::partition(jobs_, predicate);
  while (const size_t job_count = std::ranges::find_if_not(jobs_, predicate) - jobs_.begin()) {
    // A second lane is almost free. More of the other jobs would be missing from the widest kernel later.
    compress_pages(std::clamp<size_t>(2, job_count, jobs_.size()));
  }
}

void PayloadHasher::flush(const void* owner) {
  complete_jobs([&](const Sha256Job* job) { return job->owner == owner; });
}

Sha256Digest PayloadHasher::finish(Sha256State& state) {
  if (state.job) {
    complete_jobs([&](const Sha256Job* job) { return job->state == &state; });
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
  compress_message(state.words, padded.data(), block_count);
  for (uint32_t& word : state.words) {
    word = __builtin_bswap32(word);
  }
  return std::bit_cast<Sha256Digest>(state.words);
}

}  // namespace eagerpipe
