#include "capture/parallel_read.h"

#include <future>
#include <thread>

#include <unistd.h>

#include "base/blocking_queue.h"

namespace eagerpipe {
namespace {

constexpr size_t kPieceBytes = 256U << 10;
constexpr size_t kThreadCount = 4;

using Read = std::packaged_task<ssize_t()>;

class ReadThreads {
 public:
  ReadThreads() {
    for (std::jthread& thread : threads_) {
      thread = std::jthread([this] {
        for (Read read; reads_.pop(read);) {
          read();
        }
      });
    }
  }
  ~ReadThreads() { reads_.close(); }

  std::future<ssize_t> start_read(int descriptor, uint64_t offset, MutableByteView destination) {
    Read read([=] { return ::pread(descriptor, destination.data(), destination.size(), static_cast<off_t>(offset)); });
    std::future<ssize_t> size = read.get_future();
    reads_.push(std::move(read));
    return size;
  }

 private:
  BlockingQueue<Read> reads_{SIZE_MAX};
  std::array<std::jthread, kThreadCount> threads_;
};

}  // namespace

ByteView read_chunk_in_parallel(int descriptor, uint64_t offset, ChunkCutter& cutter) {
  static ReadThreads threads;
  const size_t piece_count = cutter.get_missing_bytes() / kPieceBytes;
  const MutableByteView space = cutter.get_space(piece_count * kPieceBytes);
  std::vector<std::future<ssize_t>> sizes(piece_count);
  for (size_t index = 0; index < piece_count; ++index) {
    sizes[index] =
        threads.start_read(descriptor, offset + index * kPieceBytes, space.subspan(index * kPieceBytes, kPieceBytes));
  }
  size_t total_size = 0;
  for (size_t index = 0; index < piece_count; ++index) {
    if (const ssize_t size = sizes[index].get(); size > 0 && total_size == index * kPieceBytes) {
      total_size += size;
      cutter.commit(size);
      cutter.scan_input();
    }
  }
  return space.first(total_size);
}

}  // namespace eagerpipe
