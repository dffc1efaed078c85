#pragma once

#include <array>
#include <optional>
#include <span>

#include <openssl/ssl.h>

#include "eagerpipe/bytes.h"
#include "runtime/openssl.h"

namespace eagerpipe {

enum class TlsContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

/// Protects the records of one direction of an established TLS 1.3 session (RFC 8446, sections 5.2 to 5.5 and 7.2 to
/// 7.3). Unlike SSL_read and SSL_write, it works between the caller's buffers, without a copy. See journal/tls.md.
class TlsRecordCipher {
 public:
  static constexpr size_t kHeaderBytes = 5;
  static constexpr size_t kTagBytes = 16;
  static constexpr size_t kMaxContentBytes = 16U << 10;
  /// The header, the content type and the tag.
  static constexpr size_t kOverheadBytes = kHeaderBytes + 1 + kTagBytes;
  static constexpr size_t kMaxRecordBytes = kMaxContentBytes + kOverheadBytes;

  struct Content {
    TlsContentType type;
    ByteView bytes;
  };

  /// `secret` is the direction's first application traffic secret, with which no record was protected yet.
  TlsRecordCipher(const SSL_CIPHER* suite, ByteView secret, bool is_sending);
  TlsRecordCipher(const TlsRecordCipher&) = delete;
  TlsRecordCipher& operator=(const TlsRecordCipher&) = delete;
  ~TlsRecordCipher();

  /// Returns the size of the record that starts with `header`, or nothing if that is not a protected record's header.
  static std::optional<size_t> parse_record_size(ByteView header);
  /// The size of the content, its type and its padding.
  static size_t get_plaintext_size(ByteView record) { return record.size() - kHeaderBytes - kTagBytes; }

  /// Writes a record whose content is the concatenation of `parts` to the start of `destination`. Returns its size.
  size_t encrypt_record(TlsContentType type, std::span<const ByteView> parts, MutableByteView destination);
  /// Returns nothing if `record` is not authentic or has no content type. `destination` has get_plaintext_size bytes,
  /// and may be the ciphertext itself.
  std::optional<Content> decrypt_record(ByteView record, MutableByteView destination);

  /// The key has protected so many records that the sender must replace it.
  bool is_key_expired() const { return sequence_ >= kMaxRecordsPerKey; }
  /// Continues with the next traffic secret, as after a KeyUpdate message.
  void update_key();

 private:
  /// AES-GCM is safe for 2^24.5 records.
  static constexpr uint64_t kMaxRecordsPerKey = 1U << 23;
  static constexpr size_t kNonceBytes = 12;

  void derive_key();
  void expand_secret(std::string_view label, MutableByteView output) const;
  void begin_record(ByteView header);
  void transform_bytes(ByteView input, uint8_t* output);

  OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_;
  uint64_t sequence_ = 0;
  std::array<uint8_t, kNonceBytes> base_nonce_{};
  const EVP_MD* digest_;
  Bytes secret_;
};

}  // namespace eagerpipe
