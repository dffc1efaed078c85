#pragma once

#include <memory>
#include <string>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Decompresses a sequence of gzip members or of zstd frames, however its bytes are divided into calls.
class Decompressor {
 public:
  /// This many bytes identify a format.
  static constexpr size_t kMagicBytes = 4;

  /// Returns null if `magic`, the first kMagicBytes of the input, starts neither format.
  static std::unique_ptr<Decompressor> create(ByteView magic);

  virtual ~Decompressor() = default;

  /// Removes what it consumes from `source`, and returns the size of its output. Sets `error` if the data is corrupt.
  virtual size_t decompress(ByteView& source, MutableByteView destination) = 0;

  bool is_between_frames = false;
  std::string error;
};

}  // namespace eagerpipe
