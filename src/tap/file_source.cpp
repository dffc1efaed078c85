#include "tap/file_source.h"

#include "base/error.h"
#include "capture/chunk_cutter.h"
#include "capture/input_reader.h"
#include "client/stream_checksum.h"
#include "tap/capture_scanner.h"

namespace eagerpipe {
namespace {

constexpr size_t kReadBytes = 64U << 10;

}  // namespace

struct FileSource::OpenFile {
  OpenFile(const std::string& path, uint32_t chunk_bytes) : reader(path), cutter(chunk_bytes) {}

  InputReader reader;
  ChunkCutter cutter;
  CaptureScanner scanner;
  InputPosition position;
};

FileSource::FileSource(std::string path, uint32_t chunk_bytes, bool is_memory_scarce)
    : path_(std::move(path)), chunk_bytes_(chunk_bytes), is_memory_scarce_(is_memory_scarce) {}

FileSource::~FileSource() = default;

std::optional<InputChunk> FileSource::read_chunk() {
  if (file_ == nullptr) {
    file_ = std::make_unique<OpenFile>(path_, chunk_bytes_);
  }
  std::optional<ChunkCutter::Chunk> cut;
  while (!(cut = file_->cutter.take_chunk())) {
    size_t size = 0;
    try {
      size = file_->reader.read(file_->cutter.get_space(kReadBytes));
    } catch (const Error& error) {  // What was read before the damage is still sent.
      damage_ = error.what();
    }
    size > 0 ? file_->cutter.commit(size) : file_->cutter.finish();
  }
  InputChunk chunk{.start = file_->position, .preamble = file_->scanner.get_preamble(), .is_last = cut->is_last};
  file_->scanner.scan(cut->bytes);
  chunk.end = file_->position = {.offset = cut->offset + cut->bytes.size(),
                                 .checksum = extend_stream_checksum(chunk.start.checksum, cut->offset, cut->bytes),
                                 .packet_count = file_->scanner.get_packet_count()};
  chunk.bytes = file_->cutter.extract_bytes(*cut);
  if (chunk.is_last) {
    if (const std::string damage = file_->scanner.describe_damage(); damage_.empty() && !damage.empty()) {
      damage_ = path_ + ": " + damage;
    }
    file_.reset();
  } else if (is_memory_scarce_) {
    file_->cutter.release_memory();
  }
  return chunk;
}

void FileSource::rewind() {
  file_.reset();
  damage_.clear();
}

}  // namespace eagerpipe
