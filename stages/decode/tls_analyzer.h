#pragma once

#include <cereal/types/array.hpp>

#include "stages/decode/analyzer.h"
#include "stages/events/tls_retry.h"

namespace eagerpipe {

/// A record header and the type of a handshake message.
inline constexpr size_t kClientHelloStartBytes = 6;

/// Whether `payload` starts with a TLS handshake record that starts a ClientHello.
inline bool starts_with_client_hello(ByteView payload) {
  payload = skip_record_before_client_hello(payload);
  return payload.size() >= kClientHelloStartBytes && payload[0] == 22 && payload[1] == 3 && payload[2] <= 4 &&
         payload[5] == kClientHelloType;
}

/// Emits each ClientHello of a TLS client with the server's answer to it, however records and segments split them.
class TlsAnalyzer : public AnalyzerDefaults {
 public:
  bool process(Direction direction, ByteView payload, AnalyzerContext& context);
  bool skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context);
  void finish(AnalyzerContext& context);
  bool accepts_tls(Direction direction) const { return direction == kToServer && sides_[kToServer].is_done; }
  /// The time of the ClientHello whose event waits for the server, if any.
  std::optional<int64_t> get_waiting_time_ns() const {
    return sides_[kToServer].fields.empty() ? std::nullopt : std::optional(hello_time_ns_);
  }
  size_t get_buffered_bytes() const {
    return sides_[0].handshake.size() + sides_[1].handshake.size() + sides_[0].fields.size() + sides_[1].fields.size();
  }

  template <class Archive>
  void serialize(Archive& archive, uint8_t version) {
    auto& [client, server] = sides_;
    archive(client.record_header, client.record_header_size, client.record_remaining_bytes, hello_count_,
            expects_early_data_, client.handshake);
    if (version >= 7) {
      archive(server.record_header, server.record_header_size, server.record_remaining_bytes, server.handshake,
              client.fields, server.fields, client.is_done, server.is_done, hello_time_ns_, awaits_certificate_);
    } else {
      server.is_done = hello_count_ > 0;
    }
  }

 private:
  struct Side {
    std::array<uint8_t, 5> record_header{};
    uint8_t record_header_size = 0;
    bool is_done = false;
    uint16_t record_remaining_bytes = 0;
    /// The start of a handshake message.
    Bytes handshake;
    /// This side's part of the next event.
    Bytes fields;

    /// Removes and returns the next part of a record's content. Empty if `payload` ends first.
    ByteView take_content(ByteView& payload);
    uint8_t get_content_type() const { return record_header[0]; }
    void stop();
  };

  /// Both take a part of a record, and return false if the side has nothing more to report.
  bool process_client_content(ByteView content, AnalyzerContext& context);
  bool process_server_content(ByteView content, AnalyzerContext& context);
  /// Removes the whole messages from the start of `messages`, and has the same result.
  bool read_server_messages(ByteView& messages, AnalyzerContext& context);
  /// Emits the waiting ClientHello if its answer is complete. Returns whether more can come.
  bool emit_if_answered(AnalyzerContext& context);
  void emit_hello(AnalyzerContext& context);

  std::array<Side, 2> sides_;
  int64_t hello_time_ns_ = 0;
  /// Saturates at 2.
  uint8_t hello_count_ = 0;
  bool expects_early_data_ = false;
  bool awaits_certificate_ = false;
};

}  // namespace eagerpipe
