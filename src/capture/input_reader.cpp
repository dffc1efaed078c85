#include "capture/input_reader.h"

#include <algorithm>
#include <cerrno>
#include <system_error>

#include <fcntl.h>
#include <fmt/core.h>
#include <isa-l/igzip_lib.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>
#include <zstd.h>

#include "base/error.h"

namespace eagerpipe {

class InputReader::Decompressor {
 public:
  virtual ~Decompressor() = default;

  /// Removes what it consumes from `source`, and returns the size of its output. Sets `error` if the data is corrupt.
  virtual size_t decompress(ByteView& source, MutableByteView destination) = 0;

  bool is_between_frames = false;
  std::string error;
};

namespace {

constexpr size_t kBufferBytes = 128U << 10;
constexpr int kPipeBytes = 512 << 10;
constexpr size_t kMagicBytes = 4;

class GzipDecompressor final : public InputReader::Decompressor {
 public:
  GzipDecompressor() { start_member(); }

  size_t decompress(ByteView& source, MutableByteView destination) override {
    if (is_between_frames) {
      if (source.empty()) {
        return 0;
      }
      start_member();
    }
    state_.next_in = const_cast<uint8_t*>(source.data());
    state_.avail_in = source.size();
    state_.next_out = destination.data();
    state_.avail_out = std::min<size_t>(destination.size(), UINT32_MAX);
    if (const int status = isal_inflate(&state_); status != ISAL_DECOMP_OK) {
      error = status == ISAL_INCORRECT_CHECKSUM ? "gzip checksum mismatch" : "invalid gzip data";
    }
    is_between_frames = state_.block_state == ISAL_BLOCK_FINISH;
    source = source.last(state_.avail_in);
    return state_.next_out - destination.data();
  }

 private:
  void start_member() {
    isal_inflate_init(&state_);
    state_.crc_flag = ISAL_GZIP;
  }

  inflate_state state_{};
};

class ZstdDecompressor final : public InputReader::Decompressor {
 public:
  size_t decompress(ByteView& source, MutableByteView destination) override {
    if (is_between_frames && source.empty()) {
      return 0;
    }
    ZSTD_inBuffer input{source.data(), source.size(), 0};
    ZSTD_outBuffer output{destination.data(), destination.size(), 0};
    const size_t status = ZSTD_decompressStream(context_.get(), &output, &input);
    if (ZSTD_isError(status) != 0) {
      error = fmt::format("invalid zstd data: {}", ZSTD_getErrorName(status));
    }
    is_between_frames = status == 0;
    source = source.subspan(input.pos);
    return output.pos;
  }

 private:
  std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

mode_t get_file_mode(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 ? status.st_mode : 0;
}

[[noreturn]] void throw_input_error(const std::string& path, const std::string& cause) {
  throw Error(ExitCode::kBadInput, fmt::format("cannot read {}: {}", path == "-" ? "stdin" : path, cause));
}

}  // namespace

InputReader::InputReader(const std::string& path)
    : path_(path),
      descriptor_(path == "-" ? ::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                              : ::open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (descriptor_ < 0) {
    throw_input_error(path_, std::generic_category().message(errno));
  }
  if (S_ISDIR(get_file_mode(descriptor_))) {
    ::close(descriptor_);
    throw_input_error(path_, std::generic_category().message(EISDIR));
  }
  // A larger pipe needs fewer context switches. The call fails, harmlessly, for any other file.
  ::fcntl(descriptor_, F_SETPIPE_SZ, kPipeBytes);
}

InputReader::InputReader(std::string name, int descriptor)
    : path_(std::move(name)), descriptor_(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0)) {}

InputReader::~InputReader() {
  ::close(descriptor_);
}

size_t InputReader::read(MutableByteView destination) {
  if (!is_format_known_) {
    detect_format();
  }
  if (decompressor_) {
    return read_compressed(destination);
  }
  if (unread_.empty()) {
    return read_raw(destination);
  }
  const size_t size = std::min(unread_.size(), destination.size());
  std::ranges::copy(unread_.first(size), destination.begin());
  unread_ = unread_.subspan(size);
  return size;
}

bool InputReader::wait_until_readable(int timeout_ms) const {
  pollfd request{.fd = descriptor_, .events = POLLIN};
  return !unread_.empty() || may_have_output_ || ::poll(&request, 1, timeout_ms) > 0;
}

bool InputReader::is_regular_file() const {
  return S_ISREG(get_file_mode(descriptor_));
}

size_t InputReader::read_raw(MutableByteView destination) {
  while (true) {
    if (const ssize_t size = ::read(descriptor_, destination.data(), destination.size()); size >= 0) {
      return size;
    }
    if (errno != EINTR) {
      throw_input_error(path_, std::generic_category().message(errno));
    }
  }
}

bool InputReader::refill() {
  buffer_.resize(kBufferBytes);
  unread_ = ByteView(buffer_).first(read_raw(buffer_));
  return !unread_.empty();
}

void InputReader::detect_format() {
  buffer_.resize(kMagicBytes);
  size_t size = 0;
  while (size < kMagicBytes) {
    const size_t read_bytes = read_raw(MutableByteView(buffer_).subspan(size));
    if (read_bytes == 0) {
      break;
    }
    size += read_bytes;
  }
  unread_ = ByteView(buffer_).first(size);
  const std::string_view magic = to_text(unread_);
  if (magic.starts_with("\x1f\x8b")) {
    decompressor_ = std::make_unique<GzipDecompressor>();
  } else if (magic == "\x28\xb5\x2f\xfd" || magic == "\x50\x2a\x4d\x18") {  // pzstd starts with a skippable frame.
    decompressor_ = std::make_unique<ZstdDecompressor>();
  }
  is_format_known_ = true;
}

size_t InputReader::read_compressed(MutableByteView destination) {
  while (decompressor_->error.empty()) {
    if (unread_.empty() && !may_have_output_ && !refill()) {
      if (decompressor_->is_between_frames) {
        return 0;
      }
      throw_input_error(path_, "the compressed data is truncated");
    }
    const size_t size = decompressor_->decompress(unread_, destination);
    may_have_output_ = size == destination.size();
    if (size > 0) {
      return size;
    }
  }
  throw_input_error(path_, decompressor_->error);
}

}  // namespace eagerpipe
