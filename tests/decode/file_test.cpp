// The events of SMB and SMTP, and the files of both and of HTTP.
#include <absl/strings/escaping.h>
#include <zlib.h>

#include "stages/decode/field_formats.h"
#include "stages/events/digest.h"
#include "tests/decode/conversation.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

/// It has every byte, lines that start with a dot or like a delimiter, and a CR at the limit of a MIME line.
const std::string kContent = [] {
  std::string content = "\r\n.\r\n--b-\r\n..\n";
  for (size_t index = 0; index < 9000; ++index) {
    content += static_cast<char>(index * 7);
  }
  return content + "\n" + std::string(1023, 'x');
}();

json describe_file(const json& name, const std::string& content, const std::string& state = "CLOSED") {
  return {name, state, content.size(), format_hex_text(Digest("SHA256").compute(to_bytes(content)))};
}

Events decode_files(uint16_t port, const std::vector<Segment>& segments, size_t max_payload_bytes = 60'000) {
  RecordScript script;
  const uint32_t flow = script.start_flow(make_identity(kTcp, port));
  for (const Segment& segment : segments) {
    if (segment.gap_bytes > 0) {
      script.add_gap(flow, segment.direction, segment.gap_bytes);
    }
    for (size_t offset = 0; offset < segment.payload.size(); offset += max_payload_bytes) {
      script.add_payload(flow, segment.direction, segment.payload.substr(offset, max_payload_bytes));
    }
  }
  script.get_counters(flow).directions[kToClient].tcp_flags |= kFin;
  script.end_flow(flow);
  return AnalysisPipeline(
             {.decode = R"({"file_protocols": ["http", "smb", "smtp"], "extra_file_hashes": ["md5", "sha1"]})"_json})
      .run(script);
}

/// Also checks that the files are the same for tiny segments.
std::vector<json> list_files(uint16_t port, const std::vector<Segment>& segments) {
  const json objects = collect_values(decode_files(port, segments), "fileinfo", "/fileinfo");
  for (const size_t max_payload_bytes : {1, 97}) {
    EXPECT_EQ(collect_values(decode_files(port, segments, max_payload_bytes), "fileinfo", "/fileinfo"), objects);
  }
  std::vector<json> files;
  for (json file : objects) {
    files.push_back({file["filename"], file["state"], file["size"], file["sha256"]});
  }
  return files;
}

std::string make_body(const std::string& header, const std::string& body) {
  return header + "Content-Length: " + std::to_string(body.size()) + "\r\n\r\n" + body;
}

const std::string kOk = "HTTP/1.1 200 OK\r\n";
const Segment kGet{kToServer, "GET //a%20b.exe?c HTTP/1.1\r\nHost: a.test\r\n\r\n"};

TEST(HttpFiles, HaveTheirRequestAndEachHash) {
  const std::vector<Segment> segments{kGet, {kToClient, make_body(kOk, "abc")}};
  const json event = select_events(decode_files(80, segments), "fileinfo").at(0);
  EXPECT_EQ(event["fileinfo"], R"({"filename": "/a b.exe", "gaps": false, "state": "CLOSED", "stored": false, "size": 3,
      "md5": "900150983cd24fb0d6963f7d28e17f72", "sha1": "a9993e364706816aba3e25717850c26c9cd0d89d", "tx_id": 0,
      "sha256": "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad", "sender": "server"})"_json);
  EXPECT_EQ(event["http"]["hostname"], "a.test");
  EXPECT_EQ(event["app_proto"], "http");
  EXPECT_EQ(select_events(decode_flow(make_identity(kTcp, 80), segments), "fileinfo"), Events());
}

TEST(HttpFiles, LackTheirFramingAndTheirCompression) {
  std::string compressed(compressBound(kContent.size()), '\0');
  uLongf size = compressed.size();
  ASSERT_EQ(compress(reinterpret_cast<uint8_t*>(compressed.data()), &size, to_bytes(kContent).data(), kContent.size()),
            Z_OK);
  compressed.resize(size);
  const std::string responses = make_body(kOk + "Content-Encoding: deflate\r\n", compressed) + kOk +
                                "Transfer-Encoding: chunked\r\nContent-Disposition: attachment; "
                                "filename*=UTF-8''%C3%A9\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n" +
                                make_body(kOk + "Content-Range: bytes 1-2/9\r\n", "bc") + kOk + "\r\n" + kOk + "\r\n" +
                                kContent;
  EXPECT_EQ(list_files(80, {kGet, kGet, kGet, kGet, kGet, {kToClient, responses}}),
            std::vector({describe_file("/a b.exe", kContent), describe_file("é", "abc"),
                         describe_file("/a b.exe", "bc", "TRUNCATED"), describe_file("/a b.exe", kContent)}));
}

TEST(HttpFiles, AreTheNamedPartsOfAForm) {
  const std::string form =
      "--b\r\nContent-Disposition: form-data; name=a\r\n\r\ntext\r\n--b\r\n"
      "Content-Disposition: form-data; name=b; filename=\"c;d\"\r\n\r\n" +
      kContent + "\r\n--b--\r\n";
  EXPECT_EQ(list_files(80, {{kToServer,
                             make_body("POST / HTTP/1.1\r\nContent-Type: multipart/form-data; boundary=b\r\n", form)}}),
            std::vector({describe_file("c;d", kContent)}));
}

TEST(HttpFiles, HaveNoHashAfterAGap) {
  const std::string head = kOk + "Content-Length: 5\r\n\r\n";
  EXPECT_EQ(list_files(80, {kGet, kGet, {kToClient, head + "a"}, {kToClient, "de" + head + "ab", 2}}),
            std::vector({json{"/a b.exe", "TRUNCATED", 5, nullptr}, describe_file("/a b.exe", "ab", "TRUNCATED")}));
}

const std::string kEnvelope = "EHLO pc\r\nMAIL FROM:<a@a.test> SIZE=9\r\nRCPT TO:<b@b.test>\r\n";
const std::string kMail =
    "From: a\r\nTo: \"B, b\" <b>,\r\n c\r\nContent-Type: multipart/mixed;\r\n boundary=\"b\"\r\n\r\n"
    "--b\r\nContent-Type: message/rfc822\r\n\r\nTo: inner\r\nContent-Type: multipart/mixed; boundary=bb\r\n\r\n"
    "--bb\r\nContent-Type: text/plain; name=q\r\nContent-Transfer-Encoding: "
    "quoted-printable\r\n\r\n=41=\r\nb=z\r\nc\r\n--bb--\r\n"
    "--b\r\nContent-Disposition: attachment; filename=f\r\nContent-Transfer-Encoding: BASE64\r\n\r\n" +
    absl::Base64Escape(kContent) + "\r\n--b--\r\n";

TEST(Smtp, ReportsEachMailWithItsAttachments) {
  const std::vector<Segment> segments{
      {kToServer, kEnvelope + "DATA\r\n"},
      {kToClient, "554 No\r\n"},
      {kToServer, "RSET\r\n" + kEnvelope + "DATA\r\n"},
      {kToClient, "354 Yes\r\n"},
      {kToServer, kMail + ".\r\n"},
      {kToServer, "MAIL FROM:<>\r\nDATA\r\nContent-Type: a/b; name=dots\r\n\r\n..\r\nQUIT\r\n.\r\nQUIT\r\n"}};
  EXPECT_EQ(list_files(25, segments), std::vector({describe_file("q", "Ab=z\r\nc"), describe_file("f", kContent),
                                                   describe_file("dots", ".\r\nQUIT\r\n")}));
  const Events events = select_events(decode_flow(make_identity(kTcp, 25), segments), "smtp");
  ASSERT_EQ(events.size(), 4U);
  EXPECT_FALSE(events[0].contains("email"));
  EXPECT_EQ(events[1]["smtp"], R"({"helo": "pc", "mail_from": "<a@a.test>", "rcpt_to": ["<b@b.test>"]})"_json);
  EXPECT_EQ(events[1]["email"],
            R"({"status": "PARSE_DONE", "from": "a", "to": ["\"B, b\" <b>", "c"], "attachment": ["q", "f"]})"_json);
  EXPECT_EQ(events[3]["smtp"], R"({"helo": "pc"})"_json);
}

TEST(MimeFiles, DoNotRepeatLongFieldsForEachTinyPart) {
  const std::string text(30'000, 'x');
  std::string parts;
  std::string commands;
  for (int index = 0; index < 100; ++index) {
    parts += "--b\r\nContent-Type: a/b; name=c\r\n\r\nd\r\n";
    commands += "QUIT\r\n";
  }
  const std::string type = "Content-Type: multipart/form-data; boundary=b\r\n";
  const std::string mail =
      "EHLO " + text + "\r\nDATA\r\nFrom: " + text + "\r\n" + type + "\r\n" + parts + ".\r\n" + commands;
  const std::string upload = make_body("POST /" + text + " HTTP/1.1\r\n" + type, parts);
  for (const std::string& input : {mail, upload}) {
    const Events events = decode_files(8000, {{kToServer, input}});
    EXPECT_EQ(select_events(events, "fileinfo").size(), 100U);
    EXPECT_LT(json(events).dump().size(), 10 * input.size());
  }
}

TEST(Smtp, JoinsTheChunksOfBdat) {
  const std::string chunks = "BDAT 500\r\n" + kMail.substr(0, 500) + "BDAT " + std::to_string(kMail.size() - 500) +
                             " LAST\r\n" + kMail.substr(500);
  EXPECT_EQ(list_files(25, {{kToServer, kEnvelope + chunks}}).at(1), describe_file("f", kContent));
}

TEST(Smtp, ResumesAfterAGapThatHoldsTheEndOfAMail) {
  const std::string mail = "MAIL FROM:<c>\r\nDATA\r\n" + kMail;
  const Events events =
      decode_files(25, {{kToServer, kEnvelope + mail.substr(0, 1000)}, {kToServer, mail + ".\r\n", 20'000}});
  EXPECT_EQ(collect_values(events, "fileinfo", "/fileinfo/gaps"), "[false, true, false, false]"_json);
}

std::string encode_little_endian(uint64_t value, size_t size) {
  return {reinterpret_cast<const char*>(&value), size};
}

std::string encode_utf16(std::string_view text) {
  std::string units;
  for (const char character : text) {
    units += {character, '\0'};
  }
  return units;
}

enum SmbFlag : uint8_t { kResponse = 1, kRelated = 4 };

/// Each element of `values` is an offset in the body, a size and a value. `data` follows at offset 160 of the message.
std::string make_smb_message(uint16_t command, uint8_t flags, uint64_t message_id,
                             const std::vector<std::array<uint64_t, 3>>& values, const std::string& data = "",
                             uint32_t status = 0) {
  std::string message = "\xfeSMB\x40" + std::string(155, '\0') + data;
  const auto set_value = [&](size_t offset, size_t size, uint64_t value) {
    message.replace(offset, size, encode_little_endian(value, size));
  };
  for (const auto& [offset, size, value] : {std::array<uint64_t, 3>{8, 4, status},
                                            {12, 2, command},
                                            {16, 1, flags},
                                            {24, 8, message_id},
                                            {36, 4, 7},
                                            {40, 8, 1ULL << 40}}) {
    set_value(offset, size, value);
  }
  for (const auto& [offset, size, value] : values) {
    set_value(64 + offset, size, value);
  }
  return message;
}

Segment make_frame(std::vector<std::string> messages) {
  std::string frame;
  for (std::string& message : messages) {
    frame += message.replace(20, 4, encode_little_endian(&message == &messages.back() ? 0 : message.size(), 4));
  }
  return {(frame[16] & kResponse) != 0 ? kToClient : kToServer, encode_vector(frame, 4)};
}

const std::string kCreate = make_smb_message(5, 0, 1, {{36, 4, 1}, {44, 2, 160}, {46, 2, 10}}, encode_utf16("a.exe"));

std::string make_create_response(uint64_t file_size) {
  return make_smb_message(5, kResponse, 1, {{48, 8, file_size}, {64, 8, 9}});
}

Segment make_read_request(uint64_t offset) {
  return make_frame({make_smb_message(8, 0, 100 + offset, {{8, 8, offset}, {16, 8, 9}})});
}

Segment make_read_response(uint64_t offset, size_t size) {
  const std::string data = kContent.substr(offset, size);
  return make_frame({make_smb_message(8, kResponse, 100 + offset, {{2, 1, 160}, {4, 4, data.size()}}, data)});
}

TEST(Smb, HashesReadsThatCompleteOutOfOrderOrOverlap) {
  const std::vector<Segment> segments{
      make_frame({make_smb_message(3, 0, 0, {{4, 2, 160}, {6, 2, 6}}, encode_utf16("\\\\s"))}),
      make_frame({make_smb_message(3, kResponse, 0, {{2, 1, 1}})}),
      make_frame({kCreate}),
      make_frame({make_create_response(kContent.size())}),
      make_read_request(0),
      make_read_request(500),
      make_frame({make_smb_message(8, kResponse, 100, {}, "", 0x103)}),
      make_read_response(500, SIZE_MAX),
      make_read_response(0, 600)};
  EXPECT_EQ(list_files(445, segments), std::vector({describe_file("a.exe", kContent)}));
  EXPECT_EQ(
      collect_values(decode_tcp_flow(445, segments, "smb"), "smb", "/smb").at(2),
      R"({"id": 3, "dialect": "unknown", "command": "SMB2_COMMAND_READ", "status": "STATUS_SUCCESS", "status_code": "0x0",
                "session_id": 1099511627776, "tree_id": 7, "filename": "a.exe", "share": "\\\\s",
                "fuid": "00000009-0000-0000-0000-000000000000"})"_json);
}

TEST(Smb, ReportsARenameAndADeletion) {
  const auto make_set_info = [](uint64_t message_id, uint64_t information_class, const std::string& value) {
    return make_frame({make_smb_message(
        17, 0, message_id, {{2, 2, information_class}, {4, 4, value.size()}, {8, 2, 160}, {16, 8, 9}}, value)});
  };
  const std::string rename = std::string(16, '\0') + encode_little_endian(10, 4) + encode_utf16("b.txt");
  const std::vector<Segment> segments{make_frame({kCreate}),
                                      make_frame({make_create_response(0)}),
                                      make_set_info(2, 0x0a01, rename),
                                      make_frame({make_smb_message(17, kResponse, 2, {}, "", 0xc0000022)}),
                                      make_set_info(3, 0x0d01, "\1"),
                                      make_frame({make_smb_message(17, kResponse, 3, {})})};
  const json events = collect_values(decode_tcp_flow(445, segments, "smb"), "smb", "/smb");
  ASSERT_EQ(events.size(), 3U);
  EXPECT_EQ(events[1]["rename"], R"({"from": "a.exe", "to": "b.txt"})"_json);
  EXPECT_EQ(events[1]["status"], "STATUS_ACCESS_DENIED");
  EXPECT_EQ(events[2]["filename"], "a.exe");
  EXPECT_EQ(events[2]["access"], "delete on close");
  EXPECT_EQ(events[2]["status"], "STATUS_SUCCESS");
}

TEST(Smb, FollowsTheFileOfACompoundRequest) {
  const auto list_uploads = [](uint64_t earlier_size, uint64_t second_offset) {
    const auto make_write = [](uint64_t offset, const std::string& data) {
      return make_smb_message(
          9, kRelated, 2, {{2, 2, 160}, {4, 4, data.size()}, {8, 8, offset}, {16, 8, UINT64_MAX}, {24, 8, UINT64_MAX}},
          data);
    };
    return list_files(445, {make_frame({kCreate, make_write(0, "abc"), make_write(second_offset, "de"),
                                        make_smb_message(6, kRelated, 3, {{8, 8, UINT64_MAX}, {16, 8, UINT64_MAX}})}),
                            make_frame({make_create_response(earlier_size), make_smb_message(6, kResponse, 3, {})})});
  };
  EXPECT_EQ(list_uploads(0, 3), std::vector({describe_file("a.exe", "abcde")}));
  EXPECT_EQ(list_uploads(6, 3), std::vector({describe_file("a.exe", "abcde", "TRUNCATED")}));
  EXPECT_EQ(list_uploads(0, 2).at(0), (json{"a.exe", "TRUNCATED", 4, nullptr}));
}

TEST(Smb, ResumesAfterAGap) {
  const std::string read = make_read_response(0, SIZE_MAX).payload;
  const std::string denial = make_frame({make_smb_message(5, kResponse, 1, {}, "", 0xc0000022)}).payload;
  // The first gap ends within the read's data, and the second holds the start of a message.
  const Events events = decode_files(445, {make_frame({kCreate}),
                                           make_frame({make_create_response(kContent.size())}),
                                           make_read_request(0),
                                           make_frame({kCreate}),
                                           {kToClient, read.substr(0, 1000)},
                                           {kToClient, read.substr(2000), 1000},
                                           {kToClient, "rest" + denial, 50}});
  EXPECT_EQ(collect_values(events, "smb", "/smb/status"),
            R"(["STATUS_SUCCESS", "STATUS_ACCESS_DENIED", "STATUS_SUCCESS"])"_json);
  EXPECT_EQ(collect_values(events, "fileinfo", "/fileinfo/gaps"), "[true]"_json);
  EXPECT_EQ(collect_values(events, "fileinfo", "/fileinfo/size"), json::array({kContent.size()}));
}

TEST(Smb, ReportsACallThroughAPipe) {
  const auto make_call = [](char type) {
    return "\5\0"s + type + "\3\x10\0\0\0\x20\0\0\0\2\0\0\0\0\0\0\0\0\0\x0f\0stubdata"s;
  };
  const Events events =
      decode_tcp_flow(445,
                      {make_frame({make_smb_message(9, 0, 2, {{2, 2, 160}, {4, 4, 32}, {16, 8, 9}}, make_call(0))}),
                       make_read_request(0),
                       make_frame({make_smb_message(8, kResponse, 100, {{2, 1, 160}, {4, 4, 32}}, make_call(2))})},
                      "smb");
  EXPECT_EQ(collect_values(events, "smb", "/smb/dcerpc"),
            R"([{"request": "REQUEST", "response": "RESPONSE", "opnum": 15, "call_id": 2,
      "req": {"frag_cnt": 1, "stub_data_size": 8}, "res": {"frag_cnt": 1, "stub_data_size": 8}}])"_json);
  EXPECT_EQ(select_events(events, "fileinfo"), Events());
}

TEST(Smb, LosesOnlyAHashAtTheBufferLimit) {
  RecordScript script;
  const uint32_t flow = script.start_flow(make_identity(kTcp, 445));
  for (uint64_t offset = 1; offset < 20; ++offset) {
    script.add_payload(flow, kToServer, make_read_request(offset).payload);
    script.add_payload(flow, kToClient, make_read_response(offset, SIZE_MAX).payload);
  }
  script.end_flow(flow);
  const Events events = AnalysisPipeline({.decode = {{"max_buffered_bytes", 100'000}}}).run(script);
  EXPECT_EQ(collect_values(events, "fileinfo", "/fileinfo/gaps"), "[true]"_json);
  EXPECT_EQ(select_events(events, "anomaly"), Events());
}

}  // namespace
}  // namespace eagerpipe
