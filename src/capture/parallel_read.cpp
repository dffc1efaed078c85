#include "capture/parallel_read.h"

#include <future>
#include <thread>

#include <isa-l/crc.h>
#include <unistd.h>
#include <zlib.h>

#include "base/blocking_queue.h"

namespace eagerpipe {
namespace {

constexpr size_t kPieceBytes = 256U << 10;
constexpr size_t kThreadCount = 7;

using Read = std::packaged_task<ParallelRead()>;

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

  void start_read(Read read) { reads_.push(std::move(read)); }

 private:
  BlockingQueue<Read> reads_{SIZE_MAX};
  std::array<std::jthread, kThreadCount> threads_;
};

}  // namespace

ParallelRead read_chunk_in_parallel(int descriptor, uint64_t offset, ChunkCutter& cutter, bool computes_crc) {
  static ReadThreads threads;
  const size_t piece_count = cutter.get_missing_bytes() / kPieceBytes;
  const MutableByteView space = cutter.get_space(piece_count * kPieceBytes);
  const auto read_piece = [=](size_t index) {
    uint8_t* const data = space.data() + index * kPieceBytes;
    const size_t size =
        std::max<ssize_t>(::pread(descriptor, data, kPieceBytes, static_cast<off_t>(offset + index * kPieceBytes)), 0);
    return ParallelRead{{data, size}, computes_crc ? crc32_gzip_refl(0, data, size) : 0};
  };
  std::vector<std::future<ParallelRead>> pieces(piece_count);
  for (size_t index = 1; index < piece_count; ++index) {
    Read read([=] { return read_piece(index); });
    pieces[index] = read.get_future();
    threads.start_read(std::move(read));
  }
  ParallelRead result;
  for (size_t index = 0; index < piece_count; ++index) {
    // This thread reads the first piece while the others wake up.
    const ParallelRead piece = index == 0 ? read_piece(0) : pieces[index].get();
    if (const size_t size = piece.bytes.size(); size > 0 && result.bytes.size() == index * kPieceBytes) {
      result.bytes = space.first(result.bytes.size() + size);
      result.crc = crc32_combine(result.crc, piece.crc, static_cast<z_off_t>(size));
      cutter.commit(size);
      cutter.scan_input();
    }
  }
  return result;
}

}  // namespace eagerpipe
