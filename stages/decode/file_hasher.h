#pragma once

#include <openssl/md5.h>
#include <openssl/sha.h>

#include "eagerpipe/serialization.h"
#include "stages/decode/analyzer.h"

namespace eagerpipe {

/// The name, size and hashes of one transferred file, whose bytes it does not keep.
class FileHasher {
 public:
  static constexpr size_t kMaxNameBytes = 4096;

  /// For a snapshot.
  FileHasher() = default;
  FileHasher(std::string_view name, const FileSettings& settings);

  void append(ByteView bytes);
  /// The file then has no hashes, even if `size` is 0.
  void add_gap(uint64_t size) {
    size_ += size;
    has_gaps_ = true;
  }

  uint64_t get_size() const { return size_; }
  bool has_gaps() const { return has_gaps_; }
  size_t get_buffered_bytes() const { return sizeof *this + name_.size(); }

  /// Appends the `fileinfo` object. `has_end` says that the transfer has reached the file's end.
  void append_fields(Bytes& fields, bool has_end, Direction direction, uint32_t transaction_index) const;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(name_, size_, has_gaps_, computes_md5_, computes_sha1_, cereal::binary_data(&sha256_, sizeof sha256_));
    archive(cereal::binary_data(&md5_, computes_md5_ ? sizeof md5_ : 0),
            cereal::binary_data(&sha1_, computes_sha1_ ? sizeof sha1_ : 0));
    if (std::max({sha256_.num, md5_.num, sha1_.num}) >= SHA256_CBLOCK || sha256_.md_len != SHA256_DIGEST_LENGTH) {
      throw FormatError("a file in the snapshot has an invalid hash state");
    }
  }

 private:
  std::string name_;
  uint64_t size_ = 0;
  SHA256_CTX sha256_{};
  MD5_CTX md5_{};
  SHA_CTX sha1_{};
  bool has_gaps_ = false;
  bool computes_md5_ = false;
  bool computes_sha1_ = false;
};

}  // namespace eagerpipe
