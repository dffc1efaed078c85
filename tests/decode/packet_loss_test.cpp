// Drops and locally reorders packets. Every HTTP, DNS and TLS value that is still reported must equal that of the
// complete capture. EAGERPIPE_LOSS_FIRST_SEED and EAGERPIPE_LOSS_SEED_COUNT select other or more seeds.
#include <cstdlib>
#include <functional>
#include <map>
#include <random>
#include <set>
#include <sstream>

#include <gtest/gtest.h>

#include "stages/decode/decode_stage.h"
#include "stages/reassembly/reassembly_stage.h"
#include "tests/decode/capture_script.h"
#include "tests/decode/http_messages.h"
#include "traffic/traffic_generator.h"

namespace eagerpipe::testing {
namespace {

using namespace std::string_literals;
using namespace nlohmann::literals;

/// Writes connections in which every message has values of its own.
class ConversationGenerator {
 public:
  struct Options {
    /// Half of the bodies are batches of HTTP messages, which often start a segment.
    bool has_http_in_bodies = false;
    /// Those batches have no delimiters, so that a lost head leaves nothing to tell them from real messages.
    bool has_bare_batches = false;
    /// Most connections pipeline up to 30 requests to a server that takes up to 3 s for each.
    bool has_long_pipelines = false;
  };

  ConversationGenerator(uint64_t seed, Options options) : random_(seed), options_(options) {}

  Frames generate() {
    Frames frames;
    for (uint16_t index = 0; index < 12; ++index) {
      constexpr std::array<uint16_t, 4> kPorts{53, 443, 8080, 80};
      FlowScript flow(kTcp, kPorts[std::min(index, uint16_t{3})], 40000 + index,
                      draw_below(2) == 0 ? -draw_below(5000) : random_());
      segment_bytes_ = draw_below(3) == 0 ? 20 + draw_below(200) : 1460;
      sends_acknowledgments_ = draw_below(2) == 0;
      index == 0 ? write_dns(flow) : index == 1 ? write_tls(flow) : index == 2 ? write_http2(flow) : write_http(flow);
      std::ranges::copy(flow.close(), std::back_inserter(frames));
    }
    std::ranges::stable_sort(frames, {}, &TimedFrame::time_us);
    return frames;
  }

 private:
  static constexpr std::string_view kPartHead = "--batch\r\nContent-Type: application/http\r\n\r\n";

  struct Exchange {
    std::string request_head;
    std::string request_body;
    std::string response;
  };

  uint32_t draw_below(uint32_t limit) { return random_() % limit; }
  std::string make_name() { return "n" + std::to_string(++name_count_) + ".test"; }

  void send(FlowScript& flow, Direction direction, const std::string& bytes) {
    for (size_t offset = 0; offset < bytes.size();) {
      size_t size = draw_below(8) == 0 ? 1 + draw_below(segment_bytes_) : segment_bytes_;
      if (const size_t part_offset = bytes.find(kPartHead, offset); part_offset != bytes.npos && draw_below(2) == 0) {
        size = std::min(size, part_offset + kPartHead.size() - offset);
      }
      flow.send(direction, bytes.substr(offset, size));
      offset += size;
      if (sends_acknowledgments_) {
        flow.send(static_cast<Direction>(direction ^ 1), "", kAck);
      }
    }
  }

  std::string make_batch() {
    const bool has_requests = draw_below(3) > 0;
    std::string batch;
    for (uint32_t count = 1 + draw_below(3); count > 0; --count) {
      const std::string message = has_requests ? make_request("GET /" + make_name()) : make_response(418);
      batch += options_.has_bare_batches ? message : std::string(kPartHead) + message + "\r\n";
    }
    return options_.has_bare_batches ? batch : batch + "--batch--\r\n";
  }

  /// Returns the framing field and the encoded body.
  std::pair<std::string, std::string> make_body() {
    std::string body(draw_below(2) == 0 ? draw_below(50) : draw_below(3000), '\0');
    std::ranges::generate(body, [&] { return "abcdefgh GET/\r\n"[draw_below(15)]; });
    if (options_.has_http_in_bodies && draw_below(2) == 0) {
      body = make_batch();
    }
    if (body.empty() || draw_below(3) > 0) {
      return {"Content-Length: " + std::to_string(body.size()) + "\r\n", body};
    }
    std::ostringstream chunked;
    chunked << std::hex << body.size() << "\r\n" << body << "\r\n0\r\n\r\n";
    return {"Transfer-Encoding: chunked\r\n", chunked.str()};
  }

  Exchange make_exchange(const std::string& request_fields = "") {
    const std::string name = make_name();
    const std::string method =
        !request_fields.empty() ? "PUT" : std::array{"GET", "GET", "HEAD", "POST"}[draw_below(4)];
    const auto [request_framing, request_body] = method[0] == 'P' ? make_body() : std::pair(""s, ""s);
    const auto [framing, body] = make_body();
    const int status = std::array{200, 206, 302, 304, 404, 500}[draw_below(6)];
    return {method + " /" + name + " HTTP/1.1\r\nHost: " + name + "\r\nUser-Agent: " + name + "\r\n" + request_fields +
                request_framing + "\r\n",
            request_body,
            make_response(status, "Content-Type: text/" + name + "\r\n" + framing) +
                (method == "HEAD" || status == 304 ? "" : body)};
  }

  void write_http(FlowScript& flow) {
    const bool can_pipeline = (draw_below(3) == 0) != options_.has_long_pipelines;
    const uint32_t max_interval_us = std::array{1, 500'000, 8'000'000}[draw_below(3)];
    for (uint32_t round = 1 + draw_below(8); round > 0; --round) {
      flow.time_us += draw_below(max_interval_us);
      if (draw_below(8) == 0) {
        const Exchange exchange = make_exchange("Expect: 100-continue\r\n");
        send(flow, kToServer, exchange.request_head);
        if (draw_below(2) == 0) {
          send(flow, kToClient, make_response(100, ""));
          send(flow, kToServer, exchange.request_body);
        }
        send(flow, kToClient, exchange.response);
      } else {
        write_pipeline(flow, can_pipeline ? 1 + draw_below(options_.has_long_pipelines ? 30 : 5) : 1,
                       2 + draw_below(4));
      }
    }
  }

  /// The client keeps up to `depth` requests unanswered, and may send several in one segment.
  void write_pipeline(FlowScript& flow, size_t request_count, size_t depth) {
    std::vector<Exchange> exchanges;
    for (size_t answered_count = 0; answered_count < request_count; ++answered_count) {
      std::string requests;
      while (exchanges.size() < std::min(request_count, answered_count + depth)) {
        exchanges.push_back(make_exchange());
        requests += exchanges.back().request_head + exchanges.back().request_body;
        if (draw_below(2) == 0) {
          send(flow, kToServer, std::exchange(requests, ""));
        }
      }
      send(flow, kToServer, requests);
      flow.time_us += options_.has_long_pipelines ? draw_below(3'000'000) : 0;
      send(flow, kToClient, exchanges[answered_count].response);
    }
  }

  void write_http2(FlowScript& flow) {
    send(flow, kToServer, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + make_http2_frame(4, 0, 0));
    send(flow, kToClient, make_http2_frame(4, 0, 0, "\0\3\0\0\0\x64"s));
    for (uint32_t stream_id = 1; stream_id < 12; stream_id += 2) {
      // The host and the content type refer to the table's previous entries.
      const std::string host = stream_id == 1 ? make_hpack_field(1, make_name()) : encode8(0x80 + 62 + stream_id / 2);
      const std::string path = make_hpack_field(4, "/" + make_name());
      send(flow, kToServer, make_http2_frame(1, 5, stream_id, ("\x82" + host).append(path)));
      const std::string type = stream_id % 4 == 1 ? make_hpack_field(31, make_name()) : "\xbe";
      send(flow, kToClient,
           make_http2_frame(1, 4, stream_id, encode8(0x88 + draw_below(7)) + type) +
               make_http2_frame(0, 1, stream_id, make_body().second));
    }
  }

  void write_dns(FlowScript& flow) {
    for (int index = 0; index < 6; ++index) {
      const std::string name = make_name();
      std::vector<std::string> records(draw_below(30));
      std::ranges::generate(records, [&] { return make_dns_record(1, encode32(random_())); });
      send(flow, kToServer, encode_vector(make_dns_query(name), 2));
      send(flow, kToClient, encode_vector(make_dns_answer(name, records, draw_below(6)), 2));
    }
  }

  void write_tls(FlowScript& flow) {
    for (int index = 0; index < 2; ++index) {
      send(flow, kToServer, make_tls_record(make_client_hello(make_name(), {make_name()})));
      send(flow, kToClient, make_tls_record('\2' + encode_vector(std::string(80, 's'), 3)));
    }
  }

  std::mt19937_64 random_;
  Options options_;
  uint32_t segment_bytes_ = 0;
  bool sends_acknowledgments_ = false;
  uint32_t name_count_ = 0;
};

Frames generate_mixed_traffic(uint64_t seed) {
  constexpr uint32_t kCaptureBytes = 400'000;
  Bytes capture(kCaptureBytes);
  TrafficGenerator generator(seed, 1e7);
  generator.start_chunk(kCaptureBytes, 20);
  generator.generate(capture);
  Frames frames;
  for (size_t offset = 24; offset < capture.size(); offset += 16 + frames.back().bytes.size()) {
    std::array<uint32_t, 3> header{};
    std::memcpy(header.data(), &capture[offset], sizeof header);
    frames.push_back({int64_t{header[0] % 1'000'000} * 1'000'000 + header[1],
                      std::string(to_text(capture).substr(offset + 16, header[2]))});
  }
  return frames;
}

/// Drops 0 to 10% of `frames`, and delays up to 20% of them by up to 30 positions.
Frames disturb_frames(const Frames& frames, uint64_t seed) {
  std::mt19937_64 random(~seed);
  const uint64_t loss_permille = std::array{0, 10, 30, 100}[seed % 4];
  const uint64_t reordering_permille = std::array{50, 200, 0}[seed % 3];
  std::multimap<size_t, const TimedFrame*> order;
  for (size_t index = 0; index < frames.size(); ++index) {
    if (random() % 1000 >= loss_permille) {
      order.emplace(index + (random() % 1000 < reordering_permille ? 2 + random() % 29 : 0), &frames[index]);
    }
  }
  Frames disturbed;
  for (const auto& [position, frame] : order) {
    disturbed.push_back(*frame);
  }
  return disturbed;
}

/// Starts the capture in its first half, ends it early for every second seed, and disturbs every second pair of seeds.
Frames cut_frames(const Frames& frames, uint64_t seed) {
  std::mt19937_64 random(seed ^ 0x5555);
  const size_t start = random() % (frames.size() / 2);
  const size_t end = frames.size() - (seed % 2 == 0 ? 0 : random() % (frames.size() / 4));
  const Frames part(frames.begin() + static_cast<ptrdiff_t>(start), frames.begin() + static_cast<ptrdiff_t>(end));
  return seed % 4 < 2 ? part : disturb_frames(part, seed / 4);
}

/// Whether each value of `event` is in `complete_event`. A DNS answer that says it is incomplete has a prefix.
bool is_part_of(const nlohmann::json& event, const nlohmann::json& complete_event) {
  const std::string type = event.at("event_type");
  const auto is_equal = [&](const char* key) { return event.at(key) == complete_event.at(key); };
  if (!std::ranges::all_of(std::array{"event_type", "src_port", "src_ip", "dest_ip", "dest_port"}, is_equal)) {
    return false;
  }
  const nlohmann::json& values = event.at(type);
  const bool is_truncated = values.contains("omitted_answer_count");
  for (const auto& [key, value] : values.items()) {
    const nlohmann::json expected = complete_event.at(type).value(key, nlohmann::json());
    const bool is_prefix = is_truncated && key == "answers" && value.size() <= expected.size() &&
                           std::equal(value.begin(), value.end(), expected.begin());
    if (value != expected && !is_prefix && key != "omitted_answer_count" && key != "inferred_boundary") {
      return false;
    }
  }
  return is_truncated || is_equal("timestamp");
}

/// The number of events of each type, and of HTTP statuses.
using Counts = std::map<std::string, double>;

Events select_protocol_events(Events events, Counts& counts) {
  std::erase_if(events, [](const nlohmann::json& event) {
    return std::ranges::count(std::array{"http", "dns", "tls", "quic"}, event.at("event_type").get<std::string>()) == 0;
  });
  for (const nlohmann::json& event : events) {
    ++counts[event.at("event_type")];
    counts["status"] += event.contains("/http/status"_json_pointer) ? 1 : 0;
  }
  return events;
}

uint64_t read_variable(const char* name, uint64_t default_value) {
  const char* const text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? default_value : std::stoull(text);
}

/// Removes what `http.inferred_boundary` marks: the event, or the values of its response.
Events remove_inferred_values(Events events) {
  const auto get_boundary = [](const nlohmann::json& event) {
    return event.value("/http/inferred_boundary"_json_pointer, "");
  };
  std::erase_if(events, [&](const nlohmann::json& event) { return get_boundary(event) == "request"; });
  for (nlohmann::json& event : events) {
    if (get_boundary(event) == "response") {
      event.at("http").erase("status");
      event.at("http").erase("http_content_type");
    }
  }
  return events;
}

void check_seeds(const std::function<Frames(uint64_t)>& generate, uint64_t default_seed_count,
                 const std::function<Frames(const Frames&, uint64_t)>& disturb = disturb_frames, double min_share = 0.6,
                 const std::function<Events(Events)>& filter_events = std::identity()) {
  const uint64_t first_seed = read_variable("EAGERPIPE_LOSS_FIRST_SEED", 0);
  const uint64_t seed_count = read_variable("EAGERPIPE_LOSS_SEED_COUNT", default_seed_count);
  Counts complete_counts;
  Counts counts;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const Frames frames = generate(seed);
    Events unmatched = select_protocol_events(analyze_capture_once(encode_pcap(frames)), complete_counts);
    for (const nlohmann::json& event :
         select_protocol_events(filter_events(analyze_capture_once(encode_pcap(disturb(frames, seed)))), counts)) {
      const auto match = std::ranges::find_if(unmatched, [&](const auto& other) { return is_part_of(event, other); });
      if (match == unmatched.end()) {
        ADD_FAILURE() << "seed " << seed << ": the complete capture has no such event: " << event;
      } else {
        unmatched.erase(match);
      }
    }
  }
  // Omitting everything would satisfy the property too. The shares are averages, which single seeds need not reach.
  if (seed_count < default_seed_count) {
    return;
  }
  for (const auto& [name, complete_count] : complete_counts) {
    std::cout << name << ": " << counts[name] << " of " << complete_count << '\n';
    // A late start misses most of the short DNS and TLS connections.
    EXPECT_GE(counts[name], complete_count * (min_share < 0.6 && (name == "dns" || name == "tls") ? 0 : min_share))
        << name;
  }
}

TEST(PacketLoss, ConversationsReportNoWrongValue) {
  check_seeds([](uint64_t seed) { return ConversationGenerator(seed, {}).generate(); }, 120);
}

TEST(PacketLoss, HttpInBodiesGivesNoEvent) {
  check_seeds([](uint64_t seed) { return ConversationGenerator(seed, {.has_http_in_bodies = true}).generate(); }, 120);
}

// HttpPairing.MarksARequestThatCannotBeToldFromABody shows that no decoder can be right about these bodies.
TEST(PacketLoss, BareMessagesInBodiesGiveOnlyMarkedValues) {
  const auto generate = [](uint64_t seed) {
    return ConversationGenerator(seed, {.has_http_in_bodies = true, .has_bare_batches = true}).generate();
  };
  check_seeds(generate, 120, disturb_frames, 0.6, remove_inferred_values);
}

TEST(PacketLoss, LateStartReportsNoWrongValue) {
  const auto generate = [](uint64_t seed) {
    return ConversationGenerator(seed, {.has_long_pipelines = true}).generate();
  };
  check_seeds(generate, 60, cut_frames, 0.1);
}

TEST(PacketLoss, MixedTrafficReportsNoWrongValue) {
  check_seeds(generate_mixed_traffic, 24);
}

TEST(PacketLoss, CompleteConversationsHaveEveryStatusAndDisturbedOnesSurviveSnapshots) {
  for (uint64_t seed = 0; seed < read_variable("EAGERPIPE_LOSS_SEED_COUNT", 24); ++seed) {
    const Frames frames =
        ConversationGenerator(seed, {.has_http_in_bodies = seed % 2 == 1, .has_bare_batches = seed % 24 >= 12})
            .generate();
    for (const nlohmann::json& http : collect_values(analyze_capture_once(encode_pcap(frames)), "http", "/http")) {
      EXPECT_FALSE(http.contains("inferred_boundary")) << seed;
      if (http.at("protocol") != "HTTP/2") {
        EXPECT_EQ(http.value("http_content_type", ""), "text" + http.at("url").get<std::string>()) << seed;
      }
    }
    const std::string disturbed = encode_pcap(disturb_frames(frames, seed));
    EXPECT_EQ(collect_values(analyze_capture(disturbed), "http", "/http"),
              collect_values(analyze_capture_once(disturbed), "http", "/http"));
  }
}

TEST(PacketLoss, ALaggingDirectionChangesNoHttpValue) {
  constexpr size_t kSourceHostOffset = 29;
  const auto list_values = [](const Frames& frames) {
    const nlohmann::json values = collect_values(analyze_capture_once(encode_pcap(frames)), "http", "/http");
    std::map<std::string, nlohmann::json> values_by_url;
    for (const nlohmann::json& http : values) {
      values_by_url[http.at("url")] = http;
    }
    return nlohmann::json(values_by_url);
  };
  for (uint64_t seed = 0; seed < read_variable("EAGERPIPE_LOSS_SEED_COUNT", 60); ++seed) {
    Frames frames = ConversationGenerator(seed, {}).generate();
    const nlohmann::json expected = list_values(frames);
    for (TimedFrame& frame : frames) {
      const bool is_delayed = frame.time_us > 3000 && frame.bytes[kSourceHostOffset] == (seed % 2 == 0 ? 1 : 2);
      frame.time_us += is_delayed ? static_cast<int64_t>(1500 + seed % 29 * 1000) : 0;
    }
    std::ranges::stable_sort(frames, {}, &TimedFrame::time_us);
    EXPECT_EQ(nlohmann::json::diff(expected, list_values(frames)).dump(), "[]") << "seed " << seed;
  }
}

/// 1,500 exchanges, 30 µs apart, with `lagging_direction` recorded 50 ms late.
Frames make_lagging_exchanges(bool is_http2, Direction lagging_direction) {
  FlowScript flow(kTcp, 80);
  const auto send = [&](Direction direction, const std::string& bytes) {
    flow.frames[flow.send(direction, bytes)].time_us += direction == lagging_direction ? 50'000 : 0;
    flow.time_us -= 985;
  };
  if (is_http2) {
    send(kToServer, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + make_http2_frame(4, 0, 0));
    send(kToClient, make_http2_frame(4, 0, 0, "\0\3\0\0\0\x64"s));
  }
  for (uint32_t stream_id = 1; stream_id < 3000; stream_id += 2) {
    send(kToServer, is_http2 ? make_http2_frame(1, 5, stream_id, "\x82\x84") : make_request("GET /"));
    send(kToClient, is_http2 ? make_http2_frame(1, 5, stream_id, "\x88") : make_response(200));
  }
  std::ranges::stable_sort(flow.frames, {}, &TimedFrame::time_us);
  return flow.frames;
}

TEST(PacketLoss, LaggingDirectionOfABusyConnectionLosesNoStatus) {
  for (const bool is_http2 : {false, true}) {
    for (const Direction direction : {kToServer, kToClient}) {
      const nlohmann::json statuses = collect_values(
          analyze_capture(encode_pcap(make_lagging_exchanges(is_http2, direction))), "http", "/http/status");
      EXPECT_EQ(std::count(statuses.begin(), statuses.end(), 200), 1500) << is_http2 << int{direction};
    }
  }
}

TEST(PacketLoss, ResponsesThatWaitTooLongCostOnlyTheirOwnStatuses) {
  FlowScript flow(kTcp, 80);
  for (int index = 0; index < 1000; ++index) {
    const size_t request_index = flow.send(kToServer, make_request("GET /" + std::to_string(200 + index % 100)));
    flow.frames[request_index].time_us += 1'200'000;
    flow.send(kToClient, make_response(200 + index % 100));
    flow.time_us += index == 699 ? 5'000'000 : index > 699 ? 20'000 : 0;
  }
  std::ranges::stable_sort(flow.frames, {}, &TimedFrame::time_us);
  const nlohmann::json events = collect_values(analyze_capture(encode_pcap(flow.frames)), "http", "/http");
  ASSERT_EQ(events.size(), 1000U);
  EXPECT_FALSE(events[0].contains("status"));
  for (size_t index = 0; index < events.size(); ++index) {
    if (index >= 700 || events[index].contains("status")) {
      ASSERT_EQ(events[index].value("status", 0), 200 + index % 100) << index;
      ASSERT_FALSE(events[index].contains("inferred_boundary")) << index;
    }
  }
}

TEST(PacketLoss, MessagesThatWaitForALaggingDirectionStopNoDecoding) {
  const auto reassembly = create_reassembly_stage("{}");
  for (const bool is_http2 : {false, true}) {
    // The queues of 256 messages take over 7/8 of each limit.
    const auto decode =
        create_decode_stage(nlohmann::json{{"max_buffered_bytes", is_http2 ? 270'000 : 135'000}}.dump());
    for (const Direction direction : {kToServer, kToClient}) {
      const auto chunks = make_chunks(encode_pcap(make_lagging_exchanges(is_http2, direction)), 10'000);
      const Events events = classify_records(check_stage(*decode, StageDriver(*reassembly).run_chunks(chunks)));
      EXPECT_EQ(select_events(events, "http").size(), 1500U) << is_http2 << int{direction};
      EXPECT_EQ(select_events(events, "anomaly"), Events());
    }
  }
}

TEST(PacketLoss, ReorderingAfterTheHandshakeLosesNoRequestOrStatus) {
  const auto list_sorted_exchanges = [](const Frames& frames) {
    nlohmann::json exchanges = nlohmann::json::object();
    for (const nlohmann::json& exchange : list_exchanges(analyze_capture_once(encode_pcap(frames)))) {
      exchanges[exchange[0].get<std::string>()] = exchange[1];
    }
    return exchanges;
  };
  for (uint64_t seed = 0; seed < read_variable("EAGERPIPE_LOSS_SEED_COUNT", 60); ++seed) {
    const Frames frames = ConversationGenerator(seed, {}).generate();
    Frames reordered = frames;
    std::mt19937_64 random(~seed);
    for (TimedFrame& frame : reordered) {
      frame.time_us += frame.time_us > 3000 && random() % 5 == 0 ? static_cast<int64_t>(random() % 10'000) : 0;
    }
    std::ranges::stable_sort(reordered, {}, &TimedFrame::time_us);
    EXPECT_EQ(nlohmann::json::diff(list_sorted_exchanges(frames), list_sorted_exchanges(reordered)).dump(), "[]")
        << "seed " << seed;
  }
}

/// Changes one byte in a tenth of the packets, and counts the events that depend on `forward_payload`.
size_t count_filter_differences(uint64_t seed) {
  constexpr size_t kPayloadOffset = 54;
  static const auto kUnfiltered = create_reassembly_stage(R"({"forward_payload": "all"})");
  static const auto kDecode = create_decode_stage("{}");
  Frames frames = disturb_frames(ConversationGenerator(seed, {.has_http_in_bodies = seed % 5 == 0}).generate(), seed);
  std::mt19937_64 random(seed);
  for (TimedFrame& frame : frames) {
    if (frame.bytes.size() > kPayloadOffset && random() % 10 == 0) {
      const size_t offset = kPayloadOffset + random() % std::min<size_t>(frame.bytes.size() - kPayloadOffset, 150);
      frame.bytes[offset] = random() % 2 == 0 ? " \t\r\n:19"[random() % 7] : static_cast<char>(random());
    }
  }
  const auto list_lines = [](const Events& events) {
    std::multiset<std::string> lines;
    for (nlohmann::json event : events) {
      event.erase("event_index");
      lines.insert(event.dump());
    }
    return lines;
  };
  const std::string capture = encode_pcap(frames);
  const auto records = StageDriver(*kDecode).run_chunks(StageDriver(*kUnfiltered).run_chunks(make_chunks(capture)));
  std::vector<std::string> differences;
  std::ranges::set_symmetric_difference(list_lines(classify_records(records)),
                                        list_lines(analyze_capture_once(capture)), std::back_inserter(differences));
  return differences.size();
}

TEST(PacketLoss, PayloadFilterChangesNoEventAfterADamagedStartLine) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    EXPECT_EQ(count_filter_differences(seed), 0U) << "seed " << seed;
  }
}

TEST(PacketLoss, PayloadFilterCostsNoStatusOfADamagedCapture) {
  // The damage is in the status line after a response to HEAD, in a request's version, and in a field's name.
  for (const uint64_t seed : {176, 1740, 6425}) {
    EXPECT_EQ(count_filter_differences(seed), 0U) << "seed " << seed;
  }
}

}  // namespace
}  // namespace eagerpipe::testing
