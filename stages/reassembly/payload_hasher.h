#pragma once

#include <memory>
#include <vector>

#include "eagerpipe/records.h"
#include "eagerpipe/serialization.h"
#include "stages/reassembly/sha256_kernels.h"

namespace eagerpipe {

struct Sha256Job;

/// An unfinished SHA-256 computation. It does not move while it has a job.
struct Sha256State {
  struct DetachJob {
    void operator()(Sha256Job* job) const;
  };

  /// The bytes that wait in the PayloadHasher. `words` and `block` are valid only while this is null.
  std::unique_ptr<Sha256Job, DetachJob> job;
  uint64_t length = 0;
  Sha256Words words{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19};
  /// The last length % kSha256BlockBytes bytes.
  std::array<uint8_t, kSha256BlockBytes> block;

  /// The caller stores `length`, and sets it before load(). Call PayloadHasher::flush before save().
  void save(ByteWriter& writer) const;
  void load(ByteReader& reader);
};

/// Hashes the payloads of all flows of a shard. One message is a dependency chain and one chunk has few large flows, so
/// the hasher copies payload into a pool that fits the L2 cache, and compresses up to 16 messages of any streams at
/// once when the pool is full. Only the time of the work depends on other streams. It outlives the states.
class PayloadHasher {
 public:
  /// `kernels` is a suffix of select_sha256_kernels().
  explicit PayloadHasher(std::vector<Sha256Kernel> kernels = select_sha256_kernels());
  ~PayloadHasher();

  /// Appends `bytes` to a message. `owner` identifies its stream for flush(). `upcoming` is what the caller reads next:
  /// hashing leaves the memory bus idle, so it is prefetched meanwhile.
  void add(Sha256State& state, ByteView bytes, const void* owner, ByteView upcoming = {});

  /// Completes the jobs of `owner`.
  void flush(const void* owner);

  /// `state` cannot be used afterwards.
  Sha256Digest finish(Sha256State& state);

 private:
  struct Pool;

  /// Less than a block costs more to queue than to hash.
  void add_short(Sha256State& state, ByteView bytes) const;
  void start_job(Sha256State& state, const void* owner);

  /// Compresses the first page of each of the first jobs, at most `job_count`, and removes those that end.
  /// Returns the part of `upcoming` that it did not prefetch.
  ByteView compress_pages(size_t job_count, ByteView upcoming = {});

  /// Completes the jobs that satisfy `predicate`.
  template <class Predicate>
  void complete_jobs(Predicate predicate);

  const Sha256Kernel& select_kernel(size_t message_count) const;
  void compress_message(Sha256Words& words, const uint8_t* blocks, size_t block_count) const;

  std::vector<Sha256Kernel> kernels_;
  std::unique_ptr<Pool> pool_;
  /// In the order in which they get lanes.
  std::vector<Sha256Job*> jobs_;
};

}  // namespace eagerpipe
