#include "runtime/tls_record_cipher.h"

#include <algorithm>

#include <openssl/kdf.h>

#include "base/error.h"
#include "base/object_bytes.h"

namespace eagerpipe {

TlsRecordCipher::TlsRecordCipher(const SSL_CIPHER* suite, ByteView secret, bool is_sending)
    : context_(EVP_CIPHER_CTX_new()),
      digest_(SSL_CIPHER_get_handshake_digest(suite)),
      secret_(secret.begin(), secret.end()) {
  EAGERPIPE_CHECK(context_ != nullptr && digest_ != nullptr && std::ssize(secret_) == EVP_MD_get_size(digest_));
  const EVP_CIPHER* cipher = EVP_get_cipherbynid(SSL_CIPHER_get_cipher_nid(suite));
  EAGERPIPE_CHECK(EVP_CipherInit_ex(context_.get(), cipher, nullptr, nullptr, nullptr, is_sending ? 1 : 0) == 1);
  EAGERPIPE_CHECK(EVP_CIPHER_CTX_get_iv_length(context_.get()) == kNonceBytes);
  derive_key();
}

TlsRecordCipher::~TlsRecordCipher() {
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

std::optional<size_t> TlsRecordCipher::parse_record_size(ByteView header) {
  const size_t size = kHeaderBytes + (size_t{header[3]} << 8 | header[4]);
  const bool is_valid = header[0] == static_cast<uint8_t>(TlsContentType::kApplicationData) && size >= kOverheadBytes &&
                        size <= kMaxRecordBytes;
  return is_valid ? std::optional(size) : std::nullopt;
}

size_t TlsRecordCipher::encrypt_record(TlsContentType type, std::span<const ByteView> parts,
                                       MutableByteView destination) {
  const size_t record_bytes = get_total_size(parts) + kOverheadBytes;
  EAGERPIPE_CHECK(record_bytes <= std::min(kMaxRecordBytes, destination.size()));
  const size_t body_bytes = record_bytes - kHeaderBytes;
  const std::array<uint8_t, kHeaderBytes> header{static_cast<uint8_t>(TlsContentType::kApplicationData), 3, 3,
                                                 static_cast<uint8_t>(body_bytes >> 8),
                                                 static_cast<uint8_t>(body_bytes)};
  uint8_t* output = std::ranges::copy(header, destination.data()).out;
  begin_record(header);
  for (const ByteView part : parts) {
    transform_bytes(part, output);
    output += part.size();
  }
  transform_bytes(view_object(type), output++);
  int size = 0;
  EAGERPIPE_CHECK(EVP_CipherFinal_ex(context_.get(), output, &size) == 1);
  EAGERPIPE_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, output) == 1);
  return record_bytes;
}

std::optional<TlsRecordCipher::Content> TlsRecordCipher::decrypt_record(ByteView record, MutableByteView destination) {
  EAGERPIPE_CHECK(record.size() >= kOverheadBytes && destination.size() == get_plaintext_size(record));
  begin_record(record.first(kHeaderBytes));
  transform_bytes(record.subspan(kHeaderBytes, destination.size()), destination.data());
  auto* tag = const_cast<uint8_t*>(record.last(kTagBytes).data());
  EAGERPIPE_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1);
  if (int size = 0; EVP_CipherFinal_ex(context_.get(), destination.data(), &size) != 1) {
    std::ranges::fill(destination, 0);
    ERR_clear_error();
    return std::nullopt;
  }
  // The content type is the last byte before the padding, which is zeros.
  const auto type = std::find_if(destination.rbegin(), destination.rend(), [](uint8_t byte) { return byte != 0; });
  if (type == destination.rend()) {
    return std::nullopt;
  }
  return Content{static_cast<TlsContentType>(*type), destination.first(destination.rend() - type - 1)};
}

void TlsRecordCipher::update_key() {
  Bytes next_secret(secret_.size());
  expand_secret("traffic upd", next_secret);
  OPENSSL_cleanse(secret_.data(), secret_.size());
  secret_ = std::move(next_secret);
  derive_key();
}

void TlsRecordCipher::derive_key() {
  Bytes key(EVP_CIPHER_CTX_get_key_length(context_.get()));
  expand_secret("key", key);
  expand_secret("iv", base_nonce_);
  EAGERPIPE_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, key.data(), nullptr, -1) == 1);
  OPENSSL_cleanse(key.data(), key.size());
  sequence_ = 0;
}

/// HKDF-Expand-Label with an empty context.
void TlsRecordCipher::expand_secret(std::string_view label, MutableByteView output) const {
  constexpr std::string_view kPrefix = "tls13 ";
  Bytes info{0, static_cast<uint8_t>(output.size()), static_cast<uint8_t>(kPrefix.size() + label.size())};
  append_bytes(info, to_bytes(kPrefix));
  append_bytes(info, to_bytes(label));
  info.push_back(0);
  const OpenSslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free> derivation(EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr));
  size_t size = output.size();
  EAGERPIPE_CHECK(derivation != nullptr && EVP_PKEY_derive_init(derivation.get()) == 1 &&
                  EVP_PKEY_CTX_set_hkdf_mode(derivation.get(), EVP_PKEY_HKDEF_MODE_EXPAND_ONLY) == 1 &&
                  EVP_PKEY_CTX_set_hkdf_md(derivation.get(), digest_) == 1 &&
                  EVP_PKEY_CTX_set1_hkdf_key(derivation.get(), secret_.data(), static_cast<int>(secret_.size())) == 1 &&
                  EVP_PKEY_CTX_add1_hkdf_info(derivation.get(), info.data(), static_cast<int>(info.size())) == 1 &&
                  EVP_PKEY_derive(derivation.get(), output.data(), &size) == 1 && size == output.size());
}

void TlsRecordCipher::begin_record(ByteView header) {
  std::array<uint8_t, kNonceBytes> nonce = base_nonce_;
  for (size_t i = 0; i < sizeof sequence_; ++i) {
    nonce[kNonceBytes - 1 - i] ^= static_cast<uint8_t>(sequence_ >> (8 * i));
  }
  ++sequence_;
  EAGERPIPE_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), -1) == 1);
  // Input without output is additional authenticated data.
  transform_bytes(header, nullptr);
}

void TlsRecordCipher::transform_bytes(ByteView input, uint8_t* output) {
  int size = 0;
  EAGERPIPE_CHECK(input.empty() ||
                  EVP_CipherUpdate(context_.get(), output, &size, input.data(), static_cast<int>(input.size())) == 1);
}

}  // namespace eagerpipe
