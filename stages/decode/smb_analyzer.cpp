#include "stages/decode/smb_analyzer.h"

namespace eagerpipe {
namespace {

using namespace std::string_view_literals;

constexpr size_t kFrameHeaderBytes = 4;
/// It holds every name but the longest paths, and the cleartext part of a Kerberos ticket.
constexpr size_t kMaxHeadBytes = 8192;

/// Returns `payload` from the first frame that starts with an SMB 2 header, or no bytes.
ByteView find_frame(ByteView payload) {
  const size_t offset = to_text(payload).find("\xfeSMB\x40\0"sv, kFrameHeaderBytes);
  return offset == std::string_view::npos ? ByteView() : payload.subspan(offset - kFrameHeaderBytes);
}

}  // namespace

bool SmbAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  Side& side = sides_[direction];
  while (!payload.empty()) {
    if (side.is_searching) {
      payload = find_frame(payload);
      side.is_searching = payload.empty();
    } else if (side.tail_bytes > 0) {
      const ByteView bytes = take_prefix(payload, side.tail_bytes);
      side.tail_bytes -= bytes.size();
      session_.add_file_bytes(side.data, bytes, context);
    } else if (side.frame_bytes == 0) {
      read_frame_header(side, payload);
    } else {
      read_head(side, payload, context);
    }
  }
  return true;
}

bool SmbAnalyzer::skip(Direction direction, uint64_t gap_bytes, AnalyzerContext& context) {
  Side& side = sides_[direction];
  if (side.frame_bytes > 0 && side.head.size() >= kSmbHeaderBytes) {
    end_head(side, context);
  }
  session_.skip_file_bytes(side.data, std::min<uint64_t>(gap_bytes, side.tail_bytes));
  if (gap_bytes <= side.tail_bytes) {
    side.tail_bytes -= gap_bytes;
  } else {
    side = {.is_searching = true};
  }
  return true;
}

void SmbAnalyzer::read_frame_header(Side& side, ByteView& payload) {
  enum FrameType : uint8_t { kMessage = 0, kSessionRequest = 0x81, kKeepAlive = 0x85 };
  if (!fill_buffer(side.head, kFrameHeaderBytes, payload)) {
    return;
  }
  WireReader reader(side.head);
  const uint32_t type = reader.read_integer(1);
  const uint32_t size = reader.read_integer(3);
  side = {.frame_bytes = type == kMessage ? size : 0,
          .tail_bytes = type >= kSessionRequest && type <= kKeepAlive ? size : 0,
          .is_searching = type != kMessage && (type < kSessionRequest || type > kKeepAlive)};
}

uint32_t SmbAnalyzer::Side::get_message_bytes() const {
  const uint64_t next_offset = to_text(head).starts_with(kSmb2Magic) ? get_little_endian(head, 20, 4) : 0;
  return next_offset >= kSmbHeaderBytes && next_offset < frame_bytes ? next_offset : frame_bytes;
}

void SmbAnalyzer::read_head(Side& side, ByteView& payload, AnalyzerContext& context) {
  if (!fill_buffer(side.head, std::min<size_t>(side.frame_bytes, kSmbHeaderBytes), payload)) {
    return;
  }
  if (to_text(get_range(side.head, 1, 3)) != "SMB") {
    side = {.is_searching = true};
    return;
  }
  // The other first bytes mark encrypted and compressed messages.
  const bool is_readable = side.head[0] >= 0xfe;
  if (!is_readable || fill_buffer(side.head, std::min<size_t>(side.get_message_bytes(), kMaxHeadBytes), payload)) {
    end_head(side, context);
  }
}

void SmbAnalyzer::end_head(Side& side, AnalyzerContext& context) {
  const uint32_t size = side.get_message_bytes();
  const Bytes head = std::exchange(side.head, {});
  side.frame_bytes -= size;
  side.tail_bytes = size - std::min<size_t>(head.size(), size);
  side.data = {};
  if (to_text(head).starts_with(kSmb2Magic) && head.size() >= kSmbHeaderBytes) {
    side.data = session_.add_message(SmbMessage(head), context);
  } else {
    session_.add_smb1_message(head, context);
  }
}

}  // namespace eagerpipe
