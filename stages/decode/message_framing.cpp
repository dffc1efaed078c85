#include "stages/decode/message_framing.h"

#include "stages/decode/wire_reader.h"

namespace eagerpipe {
namespace {

/// Each of these returns the size of the message that `bytes` start with, which may exceed theirs, or 0.
using Measurer = size_t (*)(ByteView bytes);

/// A type letter or digit, and a length that includes itself.
size_t measure_pgsql_message(ByteView bytes) {
  constexpr std::string_view kTypes = "123ABCDEFGHIKNPQRSTVWXZcdfnpstv";
  WireReader reader(bytes);
  const auto type = static_cast<char>(reader.read_integer(1));
  const size_t length = reader.read_integer(4);
  return kTypes.find(type) != std::string_view::npos && length >= 4 ? 1 + length : 0;
}

/// A little-endian length of 3 bytes, and a sequence number.
size_t measure_mysql_message(ByteView bytes) {
  const size_t length = bytes.size() >= 4 ? bytes[0] | bytes[1] << 8 | bytes[2] << 16 : 0;
  return length > 0 ? 4 + length : 0;
}

/// A type with its fixed flags, and a length in up to 4 bytes of 7 bits.
size_t measure_mqtt_message(ByteView bytes) {
  constexpr int kPublish = 3;
  const int type = bytes[0] >> 4;
  const int fixed_flags = type == 6 || type == 8 || type == 10 ? 2 : 0;
  if (type == 0 || (type != kPublish && (bytes[0] & 0x0f) != fixed_flags)) {
    return 0;
  }
  size_t length = 0;
  for (size_t index = 1; index < std::min<size_t>(bytes.size(), 5); ++index) {
    length |= size_t{bytes[index] & 0x7fU} << 7 * (index - 1);
    if (bytes[index] < 0x80) {
      return index + 1 + length;
    }
  }
  return 0;
}

/// A command or reply of any length, with its type character and its line end.
size_t measure_redis_message(ByteView bytes) {
  const std::string_view text = to_text(bytes);
  return text.size() > 3 && text.ends_with("\r\n") && std::string_view("*$+-:").find(text[0]) != std::string_view::npos
             ? text.size()
             : 0;
}

struct Framing {
  uint16_t port;
  AppProtocol protocol;
  Measurer measure_message;
};

constexpr auto kFramings = std::to_array<Framing>({
    {1883, AppProtocol::kMqtt, measure_mqtt_message},
    {3306, AppProtocol::kMysql, measure_mysql_message},
    {5432, AppProtocol::kPgsql, measure_pgsql_message},
    {6379, AppProtocol::kRedis, measure_redis_message},
});

bool has_whole_messages(ByteView segment, Measurer measure_message) {
  while (!segment.empty()) {
    const size_t size = measure_message(segment);
    if (size == 0 || size > segment.size()) {
      return false;
    }
    segment = segment.subspan(size);
  }
  return true;
}

}  // namespace

AppProtocol detect_by_framing(const FlowIdentity& flow, ByteView segment) {
  for (const Framing& framing : kFramings) {
    if ((flow.server_port == framing.port || flow.client_port == framing.port) &&
        has_whole_messages(segment, framing.measure_message)) {
      return framing.protocol;
    }
  }
  return AppProtocol::kUnknown;
}

}  // namespace eagerpipe
