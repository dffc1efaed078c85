#include "stages/decode/rdp_analyzer.h"

#include "stages/decode/field_formats.h"
#include "stages/decode/wire_reader.h"

namespace eagerpipe {
namespace {

using enum FieldId;

constexpr size_t kTpktHeaderBytes = 4;
constexpr uint8_t kTpktVersion = 3;
constexpr size_t kConnectionHeaderBytes = 7;
constexpr uint8_t kMaxEventCount = 4;

enum X224Type : uint8_t { kConnectionConfirm = 0xd0, kConnectionRequest = 0xe0, kData = 0xf0 };
enum NegotiationType : uint8_t { kNegotiationRequest = 1, kNegotiationResponse, kNegotiationFailure };
enum BlockType : uint16_t { kClientCore = 0xc001, kClientNetwork = 0xc003 };

void append_flags(Bytes& fields, FieldId id, std::initializer_list<CodeName> names, uint64_t flags) {
  TextList list;
  for (const CodeName& flag : names) {
    if ((flags & flag.code) != 0) {
      list.add(flag.name);
    }
  }
  list.append_unless_empty(fields, id);
}

void append_request(Bytes& fields, ByteView body) {
  constexpr std::string_view kCookiePrefix = "Cookie: mstshash=";
  append_field(fields, kRdpMessageType, "initial_request");
  if (const size_t end = to_text(body).find("\r\n"); end != std::string_view::npos && body[0] != kNegotiationRequest) {
    if (const std::string_view line = to_text(body.first(end)); line.starts_with(kCookiePrefix)) {
      append_field(fields, kRdpCookie, line.substr(kCookiePrefix.size()));
    }
    body = body.subspan(end + 2);
  }
  if (get_little_endian(body, 0, 1) == kNegotiationRequest) {
    append_flags(fields, kRdpFlags,
                 {{1, "restricted_admin_mode_required"},
                  {2, "redirected_authentication_mode_required"},
                  {8, "correlation_info_present"}},
                 get_little_endian(body, 1, 1));
  }
}

void append_response(Bytes& fields, ByteView body) {
  constexpr auto kProtocolNames =
      std::to_array<CodeName32>({{0, "rdp"}, {1, "ssl"}, {2, "hybrid"}, {4, "rds_tls"}, {8, "hybrid_ex"}});
  append_field(fields, kRdpMessageType, "initial_response");
  const uint64_t type = body.size() >= 8 ? body[0] : 0;
  const auto value = static_cast<uint32_t>(get_little_endian(body, 4, 4));
  if (type == kNegotiationResponse) {
    append_flags(
        fields, kRdpServerSupports,
        {{1, "extended_client_data"}, {2, "dynvc_gfx"}, {8, "restricted_admin"}, {16, "redirected_authentication"}},
        body[1]);
    append_field(fields, kRdpProtocol, format_code32(kProtocolNames, value));
  } else if (type == kNegotiationFailure) {
    append_field(fields, kRdpErrorCode, value);
  }
}

void append_client_core(Bytes& fields, ByteView core) {
  const uint64_t minor_version = get_little_endian(core, 0, 2);
  append_field(fields, kRdpClientVersion,
               minor_version == 1   ? "v4"
               : minor_version == 4 ? "v5"
               : minor_version > 4  ? "v10." + std::to_string(minor_version - 5)
                                    : "unknown");
  append_field(fields, kRdpDesktopWidth, get_little_endian(core, 4, 2));
  append_field(fields, kRdpDesktopHeight, get_little_endian(core, 6, 2));
  append_field(fields, kRdpClientName, convert_utf16(get_range(core, 20, 32)));
}

/// The client's data blocks follow the H.221 key "Duca" and a length of one or two bytes.
void append_connect_request(Bytes& fields, ByteView message) {
  constexpr size_t kChannelBytes = 12;
  append_field(fields, kRdpMessageType, "connect_request");
  WireReader reader(get_range(message, to_text(message).find("Duca")));
  reader.read_bytes(4);
  reader.read_bytes(reader.read_integer(1) >> 7);
  ByteView core;
  ByteView channels;
  while (reader.has_remaining()) {
    const uint64_t type = reader.read_little_endian(2);
    const ByteView block = reader.read_bytes(reader.read_little_endian(2) - 4);
    core = type == kClientCore ? block : core;
    channels = type == kClientNetwork ? get_range(block, 4) : channels;
  }
  if (!core.empty()) {
    append_client_core(fields, core);
  }
  TextList names;
  while (channels.size() >= kChannelBytes) {
    const std::string_view name = to_text(take_prefix(channels, kChannelBytes).first(8));
    names.add(name.substr(0, name.find('\0')));
  }
  names.append_unless_empty(fields, kRdpChannels);
}

/// Returns false if the X.224 `unit` is not one of the connection's start.
bool append_unit(Bytes& fields, ByteView unit) {
  const uint64_t type = get_little_endian(unit, 1, 1) & 0xf0;
  const std::string_view data = type == kData ? to_text(get_range(unit, 3)) : "";
  if (type == kConnectionRequest) {
    append_request(fields, get_range(unit, kConnectionHeaderBytes));
  } else if (type == kConnectionConfirm) {
    append_response(fields, get_range(unit, kConnectionHeaderBytes));
  } else if (data.starts_with("\x7f\x65")) {
    append_connect_request(fields, to_bytes(data));
  } else if (data.starts_with("\x7f\x66")) {
    append_field(fields, kRdpMessageType, "connect_response");
  } else {
    return false;
  }
  return true;
}

}  // namespace

bool RdpAnalyzer::process(Direction direction, ByteView payload, AnalyzerContext& context) {
  for (Bytes& packet = partial_packets_[direction]; fill_buffer(packet, kTpktHeaderBytes, payload); packet = Bytes()) {
    if (packet[0] != kTpktVersion) {
      return false;
    }
    if (!fill_buffer(packet, packet[2] << 8 | packet[3], payload)) {
      break;
    }
    Bytes& fields = context.begin_fields();
    append_field(fields, kRdpTransactionId, ++event_count_);
    if (!append_unit(fields, ByteView(packet).subspan(kTpktHeaderBytes))) {
      return false;
    }
    context.emit_transaction(EventType::kRdp, fields, context.time_ns, event_count_);
    if (event_count_ >= kMaxEventCount) {
      return false;
    }
  }
  return true;
}

}  // namespace eagerpipe
