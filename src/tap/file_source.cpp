#include "tap/file_source.h"

#include <cerrno>
#include <cstring>

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "base/stream_checksum.h"
#include "capture/parallel_read.h"

namespace eagerpipe {
namespace {

constexpr size_t kReadBytes = 64U << 10;

}  // namespace

FileSource::FileSource(std::string path, uint32_t chunk_bytes, bool is_memory_scarce, bool reads_in_parallel)
    : path_(std::move(path)),
      chunk_bytes_(chunk_bytes),
      is_memory_scarce_(is_memory_scarce),
      reads_in_parallel_(reads_in_parallel) {
  open_descriptor();
  if (is_memory_scarce_) {
    descriptor_ = FileDescriptor();
  }
}

void FileSource::open_descriptor() {
  FileDescriptor descriptor(::open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!descriptor.is_valid() || ::fstat(descriptor.get(), &status) != 0) {
    throw Error(ExitCode::kBadInput, fmt::format("cannot read {}: {}", path_, std::strerror(errno)));
  }
  const std::pair<uint64_t, uint64_t> file_id(status.st_dev, status.st_ino);
  if (file_id_.value_or(file_id) != file_id) {
    throw Error(ExitCode::kFailure, fmt::format("{} was replaced before all of it was sent", path_));
  }
  file_id_ = file_id;
  descriptor_ = std::move(descriptor);
}

std::optional<InputChunk> FileSource::read_chunk() {
  if (!descriptor_.is_valid()) {
    open_descriptor();
  }
  if (file_ == nullptr) {
    const auto read_raw = [this](MutableByteView destination) { return file_->content.read_bytes(destination, false); };
    file_ =
        std::make_unique<OpenFile>(OpenFile{ChunkCutter(chunk_bytes_), {path_, descriptor_}, {path_, read_raw, false}});
  }
  std::optional<ChunkCutter::Chunk> cut;
  StreamRangeCrc known_range;
  while (!(cut = file_->cutter.take_chunk())) {
    if (reads_in_parallel_ && file_->reader.is_plain()) {
      const uint64_t offset = file_->content.get_offset();
      const auto [bytes, crc] = read_chunk_in_parallel(descriptor_.get(), offset, file_->cutter, true);
      file_->content.accept_bytes(bytes);
      known_range = bytes.empty() ? known_range : StreamRangeCrc{offset, bytes.size(), crc};
    }
    size_t size = 0;
    try {
      size = file_->reader.read(file_->cutter.get_space(kReadBytes));
    } catch (const FileReadError&) {  // The generation stays open, so a rerun continues it.
      throw;
    } catch (const Error& error) {  // What was read before the damage is still sent.
      damage_ = error.what();
    }
    if (file_->content.is_overwritten()) {
      throw Error(ExitCode::kFailure, fmt::format("{} was truncated or overwritten before all of it was sent", path_));
    }
    size > 0 ? file_->cutter.commit(size) : file_->cutter.finish();
  }
  InputChunk chunk{.start = file_->position, .preamble = file_->scanner.encode_preamble(), .is_last = cut->is_last};
  if (cut->plain_packet_count > 0 && !file_->scanner.has_damage()) {
    file_->scanner.skip_packets(cut->bytes, cut->plain_packet_count, cut->last_record_bytes);
  } else {
    file_->scanner.scan(cut->bytes);
  }
  chunk.end =
      file_->position = {.offset = cut->offset + cut->bytes.size(),
                         .checksum = extend_stream_checksum(chunk.start.checksum, cut->offset, cut->bytes, known_range),
                         .packet_count = file_->scanner.get_packet_count()};
  chunk.bytes = file_->cutter.extract_bytes(*cut);
  if (chunk.is_last) {
    chunk.is_input_damaged = !damage_.empty() || chunk.end.offset == 0;
    if (const std::string damage = file_->scanner.describe_damage(); damage_.empty() && !damage.empty()) {
      damage_ = path_ + ": " + damage;
    }
    file_.reset();
    if (is_memory_scarce_) {
      descriptor_ = FileDescriptor();
    }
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
