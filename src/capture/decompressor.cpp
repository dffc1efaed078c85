#include "capture/decompressor.h"

#include <algorithm>

#include <fmt/core.h>
#include <isa-l/igzip_lib.h>
#include <zlib.h>
#include <zstd.h>

#include "base/error.h"
#include "stages/packet_parsing/byte_order.h"

namespace eagerpipe {
namespace {

/// ISA-L inflates several times faster than zlib, but misreads a header that has a checksum or spans two calls. So zlib
/// reads each member's header, and ISA-L the rest.
class GzipDecompressor final : public Decompressor {
 public:
  GzipDecompressor() { EAGERPIPE_CHECK(inflateInit2(&header_state_, kGzipWindowBits) == Z_OK); }
  GzipDecompressor(const GzipDecompressor&) = delete;
  GzipDecompressor& operator=(const GzipDecompressor&) = delete;
  ~GzipDecompressor() override { inflateEnd(&header_state_); }

  size_t decompress(ByteView& source, MutableByteView destination) override {
    if (is_between_frames) {
      // As gzip(1) does, this ignores the zeros that pad a file to a block size.
      source = {std::ranges::find_if(source, [](uint8_t byte) { return byte != 0; }), source.end()};
      if (source.empty()) {
        return 0;
      }
      inflateReset(&header_state_);
      is_between_frames = false;
      is_in_header_ = true;
    }
    if (is_in_header_) {
      read_header(source, destination);
    }
    return is_in_header_ ? 0 : inflate_body(source, destination);
  }

 private:
  static constexpr int kGzipWindowBits = 16 + MAX_WBITS;
  /// The bit of z_stream::data_type that says that a deflate block is next.
  static constexpr int kBlockBoundaryFlag = 128;

  void read_header(ByteView& source, MutableByteView destination) {
    header_state_.next_in = const_cast<uint8_t*>(source.data());
    header_state_.avail_in = source.size();
    header_state_.next_out = destination.data();
    const int status = inflate(&header_state_, Z_BLOCK);
    source = source.last(header_state_.avail_in);
    if (status != Z_OK && status != Z_BUF_ERROR) {
      error = "invalid gzip data";
    } else if ((header_state_.data_type & kBlockBoundaryFlag) != 0) {
      is_in_header_ = false;
      isal_inflate_init(&body_state_);
      body_state_.crc_flag = ISAL_GZIP_NO_HDR_VER;
    }
  }

  size_t inflate_body(ByteView& source, MutableByteView destination) {
    body_state_.next_in = const_cast<uint8_t*>(source.data());
    body_state_.avail_in = source.size();
    body_state_.next_out = destination.data();
    body_state_.avail_out = std::min<size_t>(destination.size(), UINT32_MAX);
    if (const int status = isal_inflate(&body_state_); status != ISAL_DECOMP_OK) {
      error = status == ISAL_INCORRECT_CHECKSUM ? "gzip checksum mismatch" : "invalid gzip data";
    }
    is_between_frames = body_state_.block_state == ISAL_BLOCK_FINISH;
    source = source.last(body_state_.avail_in);
    return body_state_.next_out - destination.data();
  }

  bool is_in_header_ = true;
  z_stream header_state_{};
  inflate_state body_state_{};
};

class ZstdDecompressor final : public Decompressor {
 public:
  ZstdDecompressor() {
    // The default refuses the windows of `zstd --long=28` and above. Memory is touched only as output fills the window.
    ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
  }

  size_t decompress(ByteView& source, MutableByteView destination) override {
    if (is_between_frames && source.empty()) {
      return 0;
    }
    ZSTD_outBuffer output{destination.data(), destination.size(), 0};
    do {
      // A call that fails does not report its output, so each gets one block, after the previous one is flushed.
      ZSTD_inBuffer input{source.data(), std::min(source.size(), max_input_bytes_), 0};
      const size_t status = ZSTD_decompressStream(context_.get(), &output, &input);
      if (ZSTD_isError(status) != 0) {
        error = fmt::format("invalid zstd data: {}", ZSTD_getErrorName(status));
      }
      is_between_frames = status == 0;
      max_input_bytes_ = is_between_frames ? kMagicBytes : output.pos == output.size ? 0 : status;
      source = source.subspan(input.pos);
    } while (output.pos == 0 && !source.empty() && error.empty());
    return output.pos;
  }

 private:
  std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  size_t max_input_bytes_ = kMagicBytes;
};

}  // namespace

std::unique_ptr<Decompressor> Decompressor::create(ByteView magic) {
  if (to_text(magic).starts_with("\x1f\x8b")) {
    return std::make_unique<GzipDecompressor>();
  }
  const auto number = load_native<uint32_t>(magic.data());
  if (number == ZSTD_MAGICNUMBER || (number & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START) {
    return std::make_unique<ZstdDecompressor>();
  }
  return nullptr;
}

}  // namespace eagerpipe
