// Every state of decode, feature_extraction and classification must save and load with equal later output, which
// AnalysisPipeline::run checks. EAGERPIPE_SNAPSHOT_SEED_COUNT selects more seeds.
#include <cstdlib>
#include <deque>
#include <random>

#include "tests/decode/conversation.h"
#include "tests/decode/http_messages.h"

namespace eagerpipe {
namespace {

/// The largest table that decode accepts, and an indexed field of that many "0" characters in its name and value.
std::string make_indexed_field(size_t name_bytes, size_t value_bytes) {
  return encode_hpack_integer(0x20, 0x1f, 1U << 20) + '\x40' + encode_huffman_zeros(name_bytes) +
         encode_huffman_zeros(value_bytes);
}

/// Interleaves flows of every analyzer, with sizes around each limit, gaps, damaged bytes and time jumps.
class StateGenerator {
 public:
  explicit StateGenerator(uint64_t seed) : random_(seed) {}

  RecordScript generate_script() {
    std::vector<ActiveFlow> flows;
    for (int step = 0; step < 300; ++step) {
      if (flows.size() < 4) {
        flows.push_back(start_flow());
      }
      const auto flow = flows.begin() + static_cast<ptrdiff_t>(draw_below(flows.size()));
      if (!flow->segments.empty()) {
        send_segment(*flow);
      } else {
        draw_below(4) == 0 ? script_.update_flow(flow->index) : script_.end_flow(flow->index);
        flows.erase(flow);
      }
      script_.advance_time(draw_below(100) == 0 ? static_cast<double>(draw_below(2000)) - 700 : 0.3);
    }
    return std::move(script_);
  }

 private:
  struct ActiveFlow {
    uint32_t index = 0;
    bool is_tcp = false;
    std::deque<Segment> segments;
  };

  size_t draw_below(size_t limit) { return random_() % limit; }
  size_t draw_size(size_t limit) { return draw_below(4) > 0 ? draw_below(200) : limit - 16 + draw_below(32); }
  std::string make_text(size_t limit) { return std::string(draw_size(limit), 'a') + "z"; }
  std::string make_name() { return std::string(45, 'n') + ".d" + std::to_string(draw_below(40)) + ".test"; }

  std::deque<Segment> make_tcp_segments() {
    switch (draw_below(8)) {
      case 0: {
        std::string requests = make_request("HEAD /" + make_text(32768), "Referer: " + make_text(32768) + "\r\n");
        for (size_t count = draw_size(256); count > 0; --count) {
          requests += make_request("GET /?password=x");
        }
        std::deque<Segment> segments{{kToServer, requests},
                                     {kToClient, make_response(200, "Content-Length: 9\r\n") + make_response(404)}};
        std::ranges::shuffle(segments, random_);
        return segments;
      }
      case 1: {
        // 104,856 characters are the most that a string of 65,536 bytes has.
        const auto draw_length = [&] { return draw_size(draw_below(2) == 0 ? 65'536 : 104'856) / 8 * 8; };
        const size_t name_bytes = draw_length();
        const std::string field = make_indexed_field(name_bytes, draw_length());
        return {{kToServer, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + make_http2_frame(1, 4, 1, field + "\x82\x84")},
                {kToClient, make_http2_frame(1, 4, 1, field + "\x88")},
                {kToServer, make_http2_frame(1, 4, 3, "\x82\x84\xbe")},
                {kToClient, make_http2_frame(1, 4, 3, "\x8d\xbe")}};
      }
      case 2:
        return {{kToServer, make_tls_record(make_client_hello(make_name()))},
                {kToServer, make_tls_record("\1\0\xff\xff"s + make_text(65'000))}};
      case 3:
        return {{kToServer, encode_vector(make_dns_query(make_name()), 2)},
                {kToClient, encode_vector(make_dns_answer("a.test", {make_dns_record(10, make_text(65'400))}), 2)}};
      case 4:
        return {{kToClient, make_text(512) + "\r\nSSH-2.0-Server\r\n"},
                {kToServer, "SSH-2.0-" + make_text(32768) + "\r\n"}};
      case 5:
        return {{kToServer, "EHLO a.test\r\nDATA\r\n"},
                {kToClient, "354 Continue\r\n"},
                {kToServer, make_text(32768) + "\r\n.\r\nBDAT 3\r\nabcAUTH PLAIN\r\n"}};
      case 6:
        return {
            {kToServer, make_request("CONNECT a.test:21")},
            {kToClient, make_response(200, "")},
            {kToServer, draw_below(2) == 0 ? "USER a\r\nPASS b\r\n" : make_tls_record(make_client_hello("a.test"))}};
      default:
        return {};
    }
  }

  std::deque<Segment> make_datagrams() {
    const std::string hello = make_client_hello(make_name());
    switch (draw_below(3)) {
      case 0:
        return {{kToServer, QuicInitial().protect(make_crypto_frame(50, hello.substr(50)) +
                                                  make_crypto_frame(16'300, std::string(draw_size(84), 'x')))},
                {kToServer, QuicInitial{.packet_number = 1}.protect(make_crypto_frame(0, hello.substr(0, 50)))}};
      case 1:
        return {{kToServer, make_dtls_client_hello("a.test", "", 0, 50)},
                {kToServer, make_dtls_client_hello("a.test", "", 50)}};
      default:
        return {{kToServer, make_dns_query(make_name())}, {kToClient, make_dns_query(make_name())}};
    }
  }

  ActiveFlow start_flow() {
    const bool is_tcp = draw_below(4) > 0;
    const std::string client = "10.0.0." + std::to_string(draw_below(40));
    FlowIdentity identity = make_identity(is_tcp ? kTcp : kUdp, 1 + draw_below(3), client);
    identity.vlan_ids[0] = draw_below(2);
    identity.is_midstream = is_tcp && draw_below(5) == 0 ? 1 : 0;
    const uint32_t index = script_.start_flow(identity);
    script_.get_counters(index).directions[kToServer] = {.packet_count = 1, .tcp_flags = kSyn};
    return {index, is_tcp, is_tcp ? make_tcp_segments() : make_datagrams()};
  }

  void send_segment(ActiveFlow& flow) {
    Segment& segment = flow.segments.front();
    std::string payload =
        segment.payload.substr(0, flow.is_tcp ? 1 + draw_below(draw_below(2) == 0 ? 30 : 65'535) : SIZE_MAX);
    segment.payload.erase(0, payload.size());
    if (draw_below(40) == 0) {
      payload[draw_below(payload.size())] ^= 0x21;
    }
    flow.is_tcp&& draw_below(40) == 0 ? script_.add_gap(flow.index, segment.direction, payload.size())
                                      : script_.add_payload(flow.index, segment.direction, payload);
    if (segment.payload.empty()) {
      flow.segments.pop_front();
    }
  }

  std::mt19937_64 random_;
  RecordScript script_;
};

TEST(SnapshotProperty, EveryStateLoadsWithEqualLaterOutput) {
  const char* const seed_count = std::getenv("EAGERPIPE_SNAPSHOT_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  const AnalysisSettings small_limits{
      .decode = {{"max_buffered_bytes", 100'000}},
      .feature_extraction = {{"max_table_entries", 16}, {"window_s", 20}},
      .classification = {{"max_suppression_entries", 16}, {"rules", "[[alert]]\nsignature_id = 1\nsignature = 'all'"}}};
  for (uint64_t seed = 0; seed < (seed_count == nullptr ? 20 : std::stoull(seed_count)); ++seed) {
    AnalysisPipeline pipeline(seed % 2 == 0 ? AnalysisSettings() : small_limits);
    EXPECT_NO_THROW(pipeline.run(StateGenerator(seed).generate_script())) << "seed " << seed;
  }
}

TEST(SnapshotProperty, HpackTableKeepsEntriesAboveTheLiteralLimit) {
  const std::string block = make_indexed_field(70'000, 104'856) + "\x82" + make_hpack_field(4, "/indexed");
  const Events events = decode_flow(make_identity(kTcp, 80),
                                    {{kToServer, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + make_http2_frame(1, 4, 1, block)},
                                     {kToServer, make_http2_frame(1, 4, 3, "\x82\xbe\xbf")}},
                                    60'000);
  EXPECT_EQ(list_exchanges(events), R"([["/indexed",null], ["/indexed",null]])"_json);
}

}  // namespace
}  // namespace eagerpipe
