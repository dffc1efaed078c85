#include "stages/decode/dns_message.h"

#include <algorithm>

#include "stages/decode/wire_reader.h"
#include "stages/events/event_vocabulary.h"

namespace eagerpipe {
namespace {

constexpr uint32_t kEveDnsVersion = 2;
constexpr size_t kMaxNameBytes = 255;
/// Compression lets a message expand 100-fold. These limits bound its events and the time to write them.
constexpr uint32_t kMaxQuestionCount = 128;
constexpr size_t kMaxAnswersJsonBytes = 32U << 10;
constexpr size_t kMaxTextBytes = 4U << 10;
constexpr uint32_t kMaxRecordCount = 0xffff / 11;

struct Header {
  uint16_t id = 0;
  uint16_t flags = 0;
  uint16_t question_count = 0;
  uint16_t answer_count = 0;
  /// Of the answer, authority and additional sections.
  uint32_t record_count = 0;
  uint16_t additional_count = 0;

  bool is_response() const { return (flags & 0x8000) != 0; }
};

struct Question {
  std::string_view name;
  uint16_t type = 0;
  uint16_t record_class = 0;
};

struct ResourceRecord : Question {
  uint32_t ttl = 0;
  ByteView data;
};

/// Reads the sections of a message in order. A returned name is valid until the next read.
class MessageReader {
 public:
  explicit MessageReader(ByteView message) : message_(message), reader_(message) {
    header_.id = reader_.read_integer(2);
    header_.flags = reader_.read_integer(2);
    header_.question_count = reader_.read_integer(2);
    header_.answer_count = reader_.read_integer(2);
    const uint32_t authority_count = reader_.read_integer(2);
    header_.additional_count = reader_.read_integer(2);
    header_.record_count = header_.answer_count + authority_count + header_.additional_count;
  }

  const Header& get_header() const { return header_; }
  bool is_valid() const { return reader_.is_valid(); }
  bool has_remaining() const { return reader_.has_remaining(); }

  Question read_question() {
    // The elements of a braced list are evaluated in order.
    return {read_name(reader_), static_cast<uint16_t>(reader_.read_integer(2)),
            static_cast<uint16_t>(reader_.read_integer(2))};
  }

  ResourceRecord read_record() { return {read_question(), reader_.read_integer(4), reader_.read_vector(2)}; }

  /// The response code, whose upper bits are in the OPT record (RFC 6891, section 6.1.3). Call it after the questions.
  /// Returns nothing if the message ends before an OPT record that is likely to have such bits.
  std::optional<uint16_t> find_response_code() const {
    const uint16_t low_bits = header_.flags & 15;
    WireReader reader = reader_;
    for (uint32_t index = 0; header_.additional_count > 0 && index < header_.record_count && reader.is_valid();
         ++index) {
      uint32_t length = reader.read_integer(1);
      for (; length > 0 && length < 0xc0; length = reader.read_integer(1)) {
        reader.read_bytes(length);
      }
      reader.read_bytes(length == 0 ? 0 : 1);
      const uint32_t type = reader.read_integer(4) >> 16;
      const uint32_t ttl = reader.read_integer(4);
      if (type == kDnsOpt && reader.is_valid()) {
        return ttl >> 24 << 4 | low_bits;
      }
      reader.read_vector(2);
    }
    // A response with an extended code has no answer or authority records.
    const bool may_be_extended = !reader.is_valid() && header_.record_count == header_.additional_count;
    return may_be_extended ? std::nullopt : std::optional(low_bits);
  }

  /// Reads a name of this message from `reader`, which fails if the name is invalid.
  std::string_view read_name(WireReader& reader) {
    size_t size = 0;
    WireReader target({});
    WireReader* source = &reader;
    // A valid name has fewer labels and pointers than bytes, so this bound ends pointer loops.
    for (size_t step = 0; step < kMaxNameBytes && source->is_valid(); ++step) {
      const uint32_t length = source->read_integer(1);
      if (length == 0 && source->is_valid()) {
        return {name_.data(), std::max<size_t>(size, 1) - 1};
      }
      if (length >= 0xc0) {
        const size_t offset = (length & 0x3f) << 8 | source->read_integer(1);
        target = WireReader(message_.subspan(std::min(offset, message_.size())));
        source = &target;
      } else if (length < 0x40 && size + length + 1 < kMaxNameBytes) {
        *std::ranges::copy(source->read_bytes(length), &name_[size]).out = '.';
        size += length + 1;
      } else {
        break;
      }
    }
    reader.fail();
    return {};
  }

 private:
  ByteView message_;
  WireReader reader_;
  Header header_;
  std::array<char, kMaxNameBytes> name_;
};

/// Writes the members that EVE has for the data of `record`, if any.
void write_record_data(const ResourceRecord& record, MessageReader& message, DecodeScratch& scratch) {
  JsonWriter& json = scratch.json;
  WireReader data(record.data);
  switch (record.type) {
    case kDnsA:
    case kDnsAaaa:
      if (record.data.size() == (record.type == kDnsA ? 4 : 16)) {
        json.write_key("rdata").write_address(record.data);
      }
      break;
    case kDnsMx:
      data.read_integer(2);  // Preference.
      [[fallthrough]];
    case kDnsNs:
    case kDnsCname:
    case kDnsPtr:
    case kDnsDname:
      json.write_key("rdata").write_text(message.read_name(data));
      break;
    case kDnsTxt:
      for (scratch.line.clear(); data.has_remaining();) {
        scratch.line += to_text(data.read_vector(1));
      }
      json.write_key("rdata").write_text(std::string_view(scratch.line).substr(0, kMaxTextBytes));
      break;
    case kDnsNull:
      json.write_key("rdata").write_text(to_text(record.data).substr(0, kMaxTextBytes));
      break;
    case kDnsSoa:
      json.write_key("soa").begin_object();
      for (const std::string_view key : {"mname", "rname"}) {
        json.write_key(key).write_text(message.read_name(data));
      }
      for (const std::string_view key : {"serial", "refresh", "retry", "expire", "minimum"}) {
        json.write_key(key).write_integer(data.read_integer(4));
      }
      json.end_object();
      break;
    case kDnsSrv:
      json.write_key("srv").begin_object();
      for (const std::string_view key : {"priority", "weight", "port"}) {
        json.write_key(key).write_integer(data.read_integer(2));
      }
      json.write_key("name").write_text(message.read_name(data));
      json.end_object();
      break;
    default:
      break;
  }
}

void append_answers(MessageReader& message, DecodeScratch& scratch) {
  JsonWriter& json = scratch.json;
  json.clear();
  json.begin_array();
  uint32_t omitted_count = message.get_header().answer_count;
  for (; omitted_count > 0 && json.get_size() < kMaxAnswersJsonBytes; --omitted_count) {
    const ResourceRecord record = message.read_record();
    if (!message.is_valid()) {
      break;
    }
    json.begin_object();
    json.write_key("rrname").write_text(record.name);
    json.write_key("rrtype").write_name(format_code(kRecordTypeNames, record.type));
    json.write_key("ttl").write_integer(record.ttl);
    write_record_data(record, message, scratch);
    json.end_object();
  }
  json.end_array();
  append_field(scratch.fields, FieldId::kDnsAnswers, json.get_value());
  if (omitted_count > 0) {
    append_field(scratch.fields, FieldId::kDnsOmittedAnswerCount, omitted_count);
  }
}

/// Starts an event with the header and, if the message has any, its next question.
void begin_event(MessageReader& message, AnalyzerContext& context) {
  const Header& header = message.get_header();
  Bytes& fields = context.begin_fields();
  append_field(fields, FieldId::kDnsVersion, kEveDnsVersion);
  append_field(fields, FieldId::kDnsType, header.is_response() ? "answer" : "query");
  append_field(fields, FieldId::kDnsId, header.id);
  if (header.question_count > 0) {
    const Question question = message.read_question();
    append_field(fields, FieldId::kDnsName, question.name);
    append_field(fields, FieldId::kDnsRecordType, format_code(kRecordTypeNames, question.type));
  }
}

void decode_query(MessageReader& message, AnalyzerContext& context) {
  for (uint32_t index = 0; index < message.get_header().question_count; ++index) {
    begin_event(message, context);
    if (!message.is_valid()) {
      return;
    }
    context.emit_event(EventType::kDns);
  }
}

void decode_answer(MessageReader& message, AnalyzerContext& context) {
  begin_event(message, context);
  if (!message.is_valid()) {
    return;
  }
  for (uint32_t index = 1; index < message.get_header().question_count; ++index) {
    message.read_question();
  }
  if (const auto response_code = message.find_response_code()) {
    append_field(context.scratch.fields, FieldId::kDnsResponseCode, format_code(kResponseCodeNames, *response_code));
  }
  append_answers(message, context.scratch);
  context.emit_event(EventType::kDns);
}

}  // namespace

bool has_dns_header(ByteView message) {
  const MessageReader reader(message);
  const Header& header = reader.get_header();
  const uint32_t opcode = header.flags >> 11 & 15;
  return reader.is_valid() && opcode <= 6 && opcode != 3 && header.question_count <= kMaxQuestionCount &&
         header.record_count <= kMaxRecordCount;
}

bool starts_as_dns_message(ByteView message) {
  MessageReader reader(message);
  if (reader.get_header().question_count + reader.get_header().record_count > 0) {
    reader.read_question();  // A record starts with the same fields.
  }
  return reader.is_valid() && has_dns_header(message);
}

bool is_dns_message(ByteView message) {
  MessageReader reader(message);
  if (reader.get_header().question_count != 1 || !has_dns_header(message)) {
    return false;
  }
  constexpr std::array<uint16_t, 4> kClasses{1, 3, 4, 255};
  const uint16_t question_class = reader.read_question().record_class;
  for (uint32_t index = 0; index < reader.get_header().record_count && reader.is_valid(); ++index) {
    reader.read_record();
  }
  return reader.is_valid() && !reader.has_remaining() && std::ranges::count(kClasses, question_class) > 0;
}

void decode_dns_message(ByteView message, AnalyzerContext& context) {
  MessageReader reader(message);
  const bool has_header = has_dns_header(message);
  if (has_header) {
    (reader.get_header().is_response() ? decode_answer : decode_query)(reader, context);
  }
  if (!has_header || !reader.is_valid()) {
    context.report_anomaly("dns.malformed_message");
  }
}

}  // namespace eagerpipe
