#pragma once

#include <optional>

#include <cereal/types/array.hpp>

#include "stages/decode/login_detector.h"

namespace eagerpipe {

struct Detection {
  AppProtocol protocol = AppProtocol::kUnknown;
  /// The direction in which the protocol sends the matched bytes, if it has only one.
  std::optional<Direction> direction;
};

/// Detects the protocol of a UDP datagram, or of the first bytes of a TCP direction. Content decides. A port only
/// tells protocols with one format apart, or confirms a signature that is too short by itself.
Detection detect_protocol(const FlowIdentity& flow, ByteView bytes);

/// Detects the protocols that can start at a later TCP segment: after a gap, a mid-stream start or a proxy handshake.
Detection detect_protocol_at_segment(const FlowIdentity& flow, ByteView segment);

/// Whether PendingDetection::detect_in_lines can return `protocol`.
bool has_line_detection(AppProtocol protocol);

/// Whether the signature of `protocol` is ordinary text, and the server's port does not confirm it.
bool may_be_body_text(const FlowIdentity& flow, AppProtocol protocol);

/// Whether `text` starts with a whole command or reply of a protocol for which may_be_body_text can be true.
bool starts_with_dialog_line(std::string_view text);

/// The state of a flow whose protocol is not yet detected: the first bytes of each direction.
struct PendingDetection : AnalyzerDefaults {
  static constexpr size_t kMaxPrefixBytes = 64;

  /// Every byte of a direction so far, unless is_past_start.
  std::array<Bytes, 2> prefixes;
  /// The time and the acknowledgment number of each prefix's first segment. The time is 0 after a version 1 snapshot.
  /// If is_past_start, the number is that of the last segment.
  std::array<int64_t, 2> prefix_times_ns{};
  std::array<int64_t, 2> prefix_acknowledgments{TcpPositionRecord::kUnknown, TcpPositionRecord::kUnknown};
  std::array<bool, 2> is_past_start{};
  /// What precedes each direction's prefix, or its next payload if is_past_start.
  std::array<Loss, 2> losses{};
  /// The text without a line end at the end of each direction.
  std::array<std::string, 2> partial_lines;
  /// A direction has had a line, so a later SSH banner may belong to a text file or a log.
  std::array<bool, 2> has_text{};
  /// A direction's last line, if that is an SSH banner that nothing has confirmed yet.
  std::array<std::string, 2> ssh_banners;
  LoginDetector login_detector;
  /// The rest of what may be a TLS record.
  std::array<uint16_t, 2> tls_record_bytes{};

  /// For a later segment. One in three million starts like a TLS record by chance, so that record must also end with a
  /// segment or before another record.
  bool detect_tls_records(Direction direction, ByteView segment);

  /// Detects SSH or a protocol with logins at any line of the text that starts the TCP segment `payload`. The
  /// direction's prefix is then the bytes from that line on. After a loss a line may be part of a body, so the server's
  /// port must confirm it. After other text, the port or the peer must.
  AppProtocol detect_in_lines(const FlowIdentity& flow, Direction direction, ByteView payload, bool is_after_loss,
                              int64_t time_ns);

  /// `line` has its line end. `port_protocol` is the one that is usual on the server's port.
  bool confirm_ssh_banner(Direction direction, std::string_view line, AppProtocol port_protocol);

  void restart_at_line(Direction direction, std::string_view text) {
    prefixes[direction].assign(text.begin(), text.end());
    prefix_times_ns[direction] = 0;
  }

  void lose_start(Direction direction, Loss loss, int64_t /*acknowledgment_number*/ = TcpPositionRecord::kUnknown) {
    losses[direction] = std::max(losses[direction], loss);
  }

  void leave_start(Direction direction) {
    prefixes[direction] = Bytes();
    is_past_start[direction] = true;
    lose_start(direction, Loss::kPossible);
  }

  bool skip(Direction direction, uint64_t /*gap_bytes*/, AnalyzerContext& /*context*/) {
    lose_start(direction, is_past_start[direction] ? Loss::kPossible : Loss::kCertain);
    leave_start(direction);
    partial_lines[direction].clear();
    tls_record_bytes[direction] = 0;
    return true;
  }

  size_t get_buffered_bytes() const {
    return prefixes[0].size() + prefixes[1].size() + partial_lines[0].size() + partial_lines[1].size() +
           ssh_banners[0].size() + ssh_banners[1].size();
  }

  template <class Archive>
  void serialize(Archive& archive, uint8_t version) {
    archive(prefixes[0], prefixes[1], is_past_start[0], is_past_start[1]);
    if (version >= 2) {
      archive(losses, prefix_times_ns, prefix_acknowledgments);
    }
    if (version >= 5) {
      archive(partial_lines, has_text[0], has_text[1], ssh_banners, login_detector, tls_record_bytes);
    } else {
      has_text = is_past_start;
      login_detector.has_other_text = is_past_start[kToServer];
      std::ranges::transform(prefixes, partial_lines.begin(),
                             [](ByteView prefix) { return to_text(prefix).substr(to_text(prefix).rfind('\n') + 1); });
    }
  }
};

}  // namespace eagerpipe
