#pragma once

#include <memory>
#include <optional>
#include <string>

#include "runtime/network.h"
#include "runtime/tls_record_cipher.h"

namespace eagerpipe {

/// Carries the application data of a TLS 1.3 session whose handshake OpenSSL has completed, and handles alerts and key
/// updates. An idle connection holds no buffer.
class TlsRecordLayer {
 public:
  /// The secrets are the first application traffic secrets of `session`, which is not used afterwards.
  TlsRecordLayer(const SSL* session, ByteView send_secret, ByteView receive_secret);

  /// Fills `buffers` with authenticated bytes from `socket`, and returns their count. It may overwrite their rest.
  size_t read(Socket& socket, std::span<const MutableByteView> buffers);
  /// Whether `read` can continue without new bytes from the socket.
  bool has_buffered_input() const { return input_buffer_ != nullptr; }
  /// Why the session has ended, if it has. Nothing more is read then.
  const std::optional<std::string>& get_end_reason() const { return end_reason_; }

  /// Encrypts the bytes of `buffers` from `offset` on, or about one frame of them, and advances `offset`. The result is
  /// valid until this thread's next call.
  ByteView encrypt(std::span<const ByteView> buffers, size_t& offset);

 private:
  /// The most bytes per system call.
  static constexpr size_t kInputBufferBytes = 8 * TlsRecordCipher::kMaxRecordBytes;
  using InputBuffer = std::array<uint8_t, kInputBufferBytes>;

  /// The buffer that this thread's connections take turns to use, so that it stays in cache.
  static std::unique_ptr<InputBuffer>& get_spare_buffer();

  /// Returns the size of the first record of `ciphertext_` if it is complete, or else 0.
  size_t find_complete_record();
  bool receive_ciphertext(Socket& socket);
  /// Returns the number of bytes that it has put into `destination`. Those that do not fit go to `plaintext_`.
  size_t decrypt_record(size_t record_bytes, MutableByteView destination);
  void handle_alert(ByteView alert);
  void handle_handshake_bytes(ByteView bytes);
  void release_input_buffer();
  void end_session(std::string reason);

  TlsRecordCipher sender_;
  TlsRecordCipher receiver_;
  const bool is_client_;
  const size_t max_content_bytes_;
  bool is_key_update_requested_ = false;

  std::unique_ptr<InputBuffer> input_buffer_;
  /// Both are in `input_buffer_`.
  ByteView plaintext_;
  MutableByteView ciphertext_;
  /// The start of the next record, while there is no `input_buffer_`.
  Bytes partial_record_;
  Bytes partial_handshake_message_;
  std::optional<std::string> end_reason_;
};

}  // namespace eagerpipe
