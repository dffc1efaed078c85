// Only the deprecated interface exposes the chaining state, which snapshots need.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "stages/decode/file_hasher.h"

#include "stages/decode/field_formats.h"

namespace eagerpipe {
namespace {

template <size_t kDigestBytes, class Context>
void append_digest(Bytes& fields, FieldId id, Context context, int (*finalize)(unsigned char*, Context*)) {
  std::array<uint8_t, kDigestBytes> digest{};
  finalize(digest.data(), &context);
  append_field(fields, id, format_hex_text(digest));
}

}  // namespace

FileHasher::FileHasher(std::string_view name, const FileSettings& settings)
    : name_(name.substr(0, kMaxNameBytes)),
      computes_md5_(settings.computes_md5),
      computes_sha1_(settings.computes_sha1) {
  SHA256_Init(&sha256_);
  MD5_Init(&md5_);
  SHA1_Init(&sha1_);
}

void FileHasher::append(ByteView bytes) {
  size_ += bytes.size();
  if (has_gaps_) {
    return;
  }
  SHA256_Update(&sha256_, bytes.data(), bytes.size());
  if (computes_md5_) {
    MD5_Update(&md5_, bytes.data(), bytes.size());
  }
  if (computes_sha1_) {
    SHA1_Update(&sha1_, bytes.data(), bytes.size());
  }
}

void FileHasher::append_fields(Bytes& fields, bool has_end, Direction direction, uint32_t transaction_index) const {
  using enum FieldId;
  if (!name_.empty()) {
    append_field(fields, kFileName, name_);
  }
  append_boolean_field(fields, kFileGaps, has_gaps_);
  append_field(fields, kFileState, has_end && !has_gaps_ ? "CLOSED" : "TRUNCATED");
  if (!has_gaps_) {
    if (computes_md5_) {
      append_digest<MD5_DIGEST_LENGTH>(fields, kFileMd5, md5_, MD5_Final);
    }
    if (computes_sha1_) {
      append_digest<SHA_DIGEST_LENGTH>(fields, kFileSha1, sha1_, SHA1_Final);
    }
    append_digest<SHA256_DIGEST_LENGTH>(fields, kFileSha256, sha256_, SHA256_Final);
  }
  append_boolean_field(fields, kFileStored, false);
  append_integer64_field(fields, kFileSize, size_);
  append_field(fields, kFileTransactionId, transaction_index);
  append_field(fields, kFileSender, direction == kToServer ? "client" : "server");
}

}  // namespace eagerpipe
