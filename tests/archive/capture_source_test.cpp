// A ChunkLabeler labels a capture's chunks, and a CaptureSource reads any of them with those labels.
#include "packets/capture_source.h"

#include <numeric>
#include <random>
#include <set>

#include <gmock/gmock.h>
#include <pcap/pcap.h>

#include "archive/chunk_filter.h"
#include "archive/chunk_labeler.h"
#include "archive/flow_filter.h"
#include "base/object_bytes.h"
#include "packets/packet_filter.h"
#include "packets/pcapng_writer.h"
#include "traffic/traffic_generator.h"

namespace eagerpipe {
namespace {

const StreamKey kStream{"acme", "hq"};

struct StoredTestChunk {
  ListedChunk listed;
  Bytes payload;
};

/// One shard that has `chunks`.
class MemoryCaller final : public ArchiveCaller {
 public:
  const ClusterMap& get_map() const override { return map_; }

  ShardListings list_chunks() const {
    StreamListing listing;
    for (const auto& [sequence, chunk] : chunks) {
      listing.spans.push_back(ChunkSpan::from_chunk(chunk.listed.descriptor));
    }
    return {{ShardId{0, 0}, listing}};
  }

  std::map<uint64_t, StoredTestChunk> chunks;
  size_t read_bytes = 0;

 private:
  std::future<Blob> send_blob(ShardId /*shard*/, Blob request) override {
    Bytes reply;
    if (request.type == ListChunks::kType) {
      const auto range = decode<ListChunks>(request.bytes);
      ListChunks::Reply listed;
      for (auto chunk = chunks.lower_bound(range.first_sequence); chunk != chunks.lower_bound(range.end_sequence);
           ++chunk) {
        listed.push_back(chunk->second.listed);
      }
      reply = encode(listed);
    } else if (request.type == FilterChunks::kType) {
      const auto [read, selection] = decode<FilterChunks>(request.bytes);
      FilterChunks::Reply filtered;
      for (const ChunkPart& part : read.parts) {
        const StoredTestChunk& chunk = chunks.at(part.identity.sequence);
        filtered.push_back(ChunkFilter(selection).filter_chunk(chunk.listed.descriptor, chunk.payload));
      }
      reply = encode(filtered);
      read_bytes += reply.size();
    } else {
      const std::vector<ChunkPart> parts = decode<ReadChunks>(request.bytes).parts;
      for (const ChunkPart& part : parts) {
        append_bytes(reply, ByteView(chunks.at(part.identity.sequence).payload).subspan(part.offset, part.size));
        read_bytes += part.size;
      }
      reply.resize(reply.size() + parts.size(), static_cast<uint8_t>(PayloadState::kPresent));
    }
    std::promise<Blob> promise;
    promise.set_value({request.type, std::move(reply)});
    return promise.get_future();
  }

  ClusterMap map_;
};

/// A packet's offset, link type, time and bytes.
using Packets = std::map<uint64_t, std::tuple<uint16_t, int64_t, Bytes>>;

void add_packet(Packets& packets, uint64_t offset, const CapturedPacket& packet) {
  EXPECT_TRUE(
      packets.try_emplace(offset, packet.link_type, packet.time_ns, Bytes(packet.bytes.begin(), packet.bytes.end()))
          .second);
}

Packets parse_packets(ByteView capture) {
  Packets packets;
  CaptureReader reader;
  for (CaptureReader::Item item; reader.read_item(capture, CaptureReader::InputState::kEnded, item);) {
    if (item.outcome == CaptureParser::Outcome::kPacket) {
      add_packet(packets, item.offset, item.packet);
    }
  }
  return packets;
}

Bytes generate_pcap(uint64_t seed, uint32_t byte_count) {
  Bytes capture(byte_count);
  TrafficGenerator generator(seed, 1e6);
  generator.start_chunk(byte_count);
  generator.generate(capture);
  return capture;
}

/// Every 20 packets have a new interface with another link type.
Bytes convert_to_pcapng(ByteView pcap) {
  const std::unique_ptr<FILE, decltype(&fclose)> file(std::tmpfile(), fclose);
  PcapngWriter writer(fileno(file.get()), "a temporary file", false);
  for (uint32_t count = 0; const auto& [offset, packet] : parse_packets(pcap)) {
    const auto& [link_type, time_ns, bytes] = packet;
    writer.write_packet({bytes, static_cast<uint32_t>(bytes.size()), static_cast<uint16_t>(1 + count++ / 20), time_ns});
  }
  writer.finish();
  Bytes capture(writer.get_byte_count());
  EXPECT_EQ(pread(fileno(file.get()), capture.data(), capture.size(), 0), capture.size());
  return capture;
}

class CaptureSourceTest : public testing::TestWithParam<uint64_t> {
 protected:
  /// Cuts anywhere, abandons some chunks, and with `has_failovers` often continues from the last label alone.
  void store_capture(ByteView capture, size_t max_chunk_bytes, bool has_failovers) {
    auto labeler = std::make_unique<ChunkLabeler>();
    for (ChunkInfo chunk; !chunk.is_last; chunk.offset += chunk.byte_count, ++chunk.sequence) {
      chunk.byte_count = std::min<size_t>(random_() % max_chunk_bytes, capture.size() - chunk.offset);
      chunk.is_last = chunk.offset + chunk.byte_count == capture.size();
      const ByteView payload = capture.subspan(chunk.offset, chunk.byte_count);
      if (has_failovers && random_() % 8 == 0) {
        labeler->begin_chunk(chunk, {}, true);
        labeler->add_bytes(payload.first(payload.size() / 2));
      }
      labeler->begin_chunk(chunk, {}, true);
      const size_t split = payload.empty() ? 0 : 1 + random_() % payload.size();
      labeler->add_bytes(payload.first(split));
      labeler->add_bytes(payload.subspan(split));
      const ByteView metadata = labeler->append_label({}, {.stream = kStream});
      const auto label = decode<ChunkLabel>(metadata);
      labeler->finish_chunk();
      const ChunkDescriptor descriptor{{chunk.sequence}, chunk.offset,   chunk.byte_count, 0, chunk.is_last, true, 0, 0,
                                       label.summary,    label.end_state};
      caller_.chunks[chunk.sequence] = {{descriptor, PayloadState::kPresent, true, label.flow_filter},
                                        {payload.begin(), payload.end()}};
      if (has_failovers && random_() % 8 == 0) {
        ByteReader reader(metadata);
        (labeler = std::make_unique<ChunkLabeler>())->load_state(reader);
      }
    }
  }

  /// Reads each chunk with a new reader, and checks its label against its packets.
  Packets read_each_chunk_alone() {
    Packets packets;
    const ReadContext context{caller_, "", [](size_t /*byte_count*/) {}};
    const ShardListings listings = caller_.list_chunks();
    for (const auto& stored : caller_.chunks) {
      const ListedChunk& chunk = stored.second.listed;
      const auto check_packet = [&](const ArchivedPacket& packet) {
        add_packet(packets, packet.offset, packet.captured);
        EXPECT_TRUE(chunk.descriptor.summary.times.contains(packet.time_ns));
        visit_innermost_packets(packet.captured, [&](const DecodedPacket& decoded) {
          EXPECT_TRUE(may_contain_flow(chunk.flow_filter, hash_endpoints(decoded)));
        });
      };
      CaptureSource(context, kStream, listings)
          .read_packets({stored.first}, check_packet,
                        [&](const MissingRange& range) { missing_.push_back(range.span); });
    }
    return packets;
  }

  /// Reads all chunks in one pass.
  Packets select_packets(const PacketFilterOptions& options, bool is_filtered_by_node) {
    Packets packets;
    PacketFilter filter(options);
    const ReadContext context{caller_, "", [](size_t /*byte_count*/) {}};
    CaptureSource source(context, kStream, caller_.list_chunks());
    if (is_filtered_by_node) {
      source.set_filter(filter);
    }
    std::vector<uint64_t> sequences(source.get_end_sequence());
    std::iota(sequences.begin(), sequences.end(), 0);
    caller_.read_bytes = 0;
    source.read_packets(
        sequences,
        [&](const ArchivedPacket& packet) {
          if (filter.matches(packet.captured, packet.time_ns)) {
            add_packet(packets, packet.offset, packet.captured);
          }
        },
        [](const MissingRange& /*range*/) {});
    return packets;
  }

  Bytes create_mixed_capture() const {
    Bytes capture = generate_pcap(GetParam(), 100'000);
    append_bytes(capture, convert_to_pcapng(generate_pcap(GetParam() + 100, 100'000)));
    append_bytes(capture, generate_pcap(GetParam() + 200, 100'000));
    return capture;
  }

  std::mt19937_64 random_{GetParam()};
  MemoryCaller caller_;
  std::vector<ChunkSpan> missing_;
};

TEST_P(CaptureSourceTest, ReadsAnyChunkOfFilesThatAreCutAnywhere) {
  const Bytes capture = create_mixed_capture();
  store_capture(capture, GetParam() % 2 == 0 ? 1500 : 9000, false);
  EXPECT_TRUE(read_each_chunk_alone() == parse_packets(capture));
  EXPECT_THAT(missing_, testing::IsEmpty());
  EXPECT_LT(caller_.read_bytes, 6 * capture.size());
}

TEST_P(CaptureSourceTest, ReadsAnyChunkAfterFailovers) {
  const Bytes capture = GetParam() % 2 == 0 ? generate_pcap(GetParam(), 300'000) : create_mixed_capture();
  store_capture(capture, 9000, true);
  EXPECT_TRUE(read_each_chunk_alone() == parse_packets(capture));
  EXPECT_THAT(missing_, testing::IsEmpty());
}

TEST_P(CaptureSourceTest, LacksOnlyThePacketsOfMissingRanges) {
  const Bytes capture = create_mixed_capture();
  store_capture(capture, 9000, false);
  std::erase_if(caller_.chunks, [&](const auto& chunk) {
    const bool is_lost = chunk.first == 0 || random_() % 4 == 0;
    if (is_lost) {
      missing_.push_back(ChunkSpan::from_chunk(chunk.second.listed.descriptor));
    }
    return is_lost;
  });
  const Packets expected = parse_packets(capture);
  const Packets packets = read_each_chunk_alone();
  EXPECT_TRUE(std::ranges::includes(expected, packets));
  EXPECT_GT(packets.size(), expected.size() / 3);
  for (const auto& [offset, packet] : expected) {
    const uint64_t end_offset = offset + 36 + std::get<Bytes>(packet).size();
    EXPECT_TRUE(packets.contains(offset) || std::ranges::any_of(missing_, [&, start = offset](const ChunkSpan& span) {
                  return span.first_offset < end_offset && start < span.end_offset;
                }));
  }
}

TEST_P(CaptureSourceTest, AgreesWithReassemblyAboutDamage) {
  Bytes capture = generate_pcap(GetParam(), 100'000);
  capture.resize(capture.size() - 1 - random_() % 50);
  append_bytes(capture, generate_pcap(GetParam() + 1, 100'000));
  std::generate_n(std::back_inserter(capture), GetParam() % 2 == 0 ? 3000 : 200'000, std::ref(random_));
  append_bytes(capture, convert_to_pcapng(generate_pcap(GetParam() + 2, 100'000)));
  store_capture(capture, GetParam() % 4 < 2 ? 9000 : 400'000, false);
  EXPECT_TRUE(read_each_chunk_alone() == parse_packets(capture));
}

TEST_P(CaptureSourceTest, NodeThatFiltersLeavesOutNoMatchingPacket) {
  Bytes capture = create_mixed_capture();
  std::generate_n(std::back_inserter(capture), 3000, std::ref(random_));
  append_bytes(capture, generate_pcap(GetParam() + 300, 100'000));
  store_capture(capture, std::array<size_t, 3>{1500, 9000, 60'000}.at(GetParam() % 3), GetParam() % 2 == 0);
  std::erase_if(caller_.chunks, [&](const auto& /*chunk*/) { return GetParam() > 8 && random_() % 8 == 0; });
  for (const PacketFilterOptions& options :
       {PacketFilterOptions{.hosts = {"0.0.0.0/0", "::/0"}}, PacketFilterOptions{.expression = "len < 100"},
        PacketFilterOptions{.hosts = {"10.0.0.0/8"}, .expression = "ip protochain 6"}}) {
    const Packets expected = select_packets(options, false);
    EXPECT_FALSE(expected.empty());
    EXPECT_TRUE(select_packets(options, true) == expected) << options.expression;
  }
}

TEST_P(CaptureSourceTest, NodeSendsLittleMoreThanTheMatchingPackets) {
  const Bytes capture = generate_pcap(GetParam(), 2'000'000);
  store_capture(capture, 100'000, false);
  for (const PacketFilterOptions& options :
       {PacketFilterOptions{.hosts = {"192.0.2.1"}}, PacketFilterOptions{.expression = "udp port 53"}}) {
    select_packets(options, true);
    EXPECT_LT(caller_.read_bytes, capture.size() / 10);
  }
}

TEST_P(CaptureSourceTest, NodeSendsAFlowOnceWithTheCapturesClock) {
  const Bytes capture = generate_pcap(GetParam(), 2'000'000);
  store_capture(capture, 400'000, false);
  std::map<uint64_t, Packets> flows;
  std::set<int64_t> capture_times_ns;
  for (const auto& [offset, stored] : parse_packets(capture)) {
    const auto& [link_type, time_ns, bytes] = stored;
    const CapturedPacket packet{bytes, static_cast<uint32_t>(bytes.size()), link_type, time_ns};
    visit_innermost_packets(packet, [&, start = offset](const DecodedPacket& decoded) {
      add_packet(flows[hash_endpoints(decoded)], start, packet);
    });
    capture_times_ns.insert(time_ns);
  }
  const auto& [hash, expected] =
      *std::ranges::min_element(flows, {}, [](const auto& flow) { return flow.second.size(); });
  const ReadContext context{caller_, "", [](size_t /*byte_count*/) {}};
  CaptureSource source(context, kStream, caller_.list_chunks());
  source.set_flow_hashes({hash});
  std::vector<uint64_t> sequences(source.get_end_sequence());
  std::iota(sequences.begin(), sequences.end(), 0);
  for (const bool is_first_pass : {true, false}) {
    Packets packets;
    std::set<int64_t> times_ns;
    caller_.read_bytes = 0;
    source.read_packets(
        sequences,
        [&](const ArchivedPacket& packet) {
          add_packet(packets, packet.offset, packet.captured);
          times_ns.insert(packet.time_ns);
        },
        [](const MissingRange& /*range*/) { ADD_FAILURE(); });
    EXPECT_TRUE(std::ranges::includes(packets, expected));
    EXPECT_TRUE(std::ranges::all_of(capture_times_ns, [&](int64_t time_ns) {
      return times_ns.lower_bound(time_ns - 10'000'000) != times_ns.upper_bound(time_ns + 10'000'000);
    }));
    // The first chunk has the file header, so it is sent whole.
    EXPECT_LE(caller_.read_bytes, is_first_pass ? caller_.chunks.at(0).payload.size() + capture.size() / 10 : 0);
  }
}

TEST(ChunkFilterTest, AcceptsOnlyProgramsThatEndAndReadOnlyTheirPacket) {
  const auto is_accepted = [](std::vector<bpf_insn> program) {
    program.push_back(BPF_STMT(BPF_RET | BPF_A, 0));
    return is_bounded_program({reinterpret_cast<const uint8_t*>(program.data()), program.size() * sizeof(bpf_insn)});
  };
  EXPECT_TRUE(is_accepted({BPF_STMT(BPF_ST, 3), BPF_STMT(BPF_LD | BPF_MEM, 3)}));
  EXPECT_FALSE(is_accepted({BPF_STMT(BPF_LD | BPF_MEM, 3)}));
  EXPECT_FALSE(is_accepted({BPF_JUMP(BPF_JMP | BPF_JEQ, 0, 0, 1), BPF_STMT(BPF_ST, 3), BPF_STMT(BPF_LD | BPF_MEM, 3)}));
  EXPECT_FALSE(is_accepted({BPF_STMT(BPF_JMP | BPF_JA, UINT32_MAX)}));
  EXPECT_FALSE(is_accepted({BPF_STMT(BPF_JMP | BPF_JA, 1)}));
  EXPECT_FALSE(is_accepted(std::vector<bpf_insn>(PacketSelection::kMaxInstructionCount)));
  EXPECT_FALSE(is_bounded_program({}));
  // The interpreter aborts at an unknown operation.
  for (unsigned code = 0; code <= UINT16_MAX; ++code) {
    const std::array<bpf_insn, 4> program{
        {BPF_STMT(BPF_ST, 1), BPF_STMT(static_cast<uint16_t>(code), 1), BPF_STMT(BPF_RET, 1), BPF_STMT(BPF_RET, 1)}};
    if (is_bounded_program(view_object(program))) {
      const Bytes packet(64);
      EXPECT_LE(bpf_filter(program.data(), packet.data(), packet.size(), packet.size()), 1) << code;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CaptureSourceTest, testing::Range<uint64_t>(1, 13));

TEST(FlowFilterTest, HasFewFalsePositives) {
  for (const size_t flow_count : {1, 30, 700}) {
    std::mt19937_64 random(flow_count);
    FlowFilterBuilder builder(4'000'000);
    std::vector<uint64_t> hashes(flow_count);
    for (uint64_t& hash : hashes) {
      builder.insert(hash = random());
    }
    const Bytes filter = std::move(builder).finish(2000);
    EXPECT_LE(filter.size(), 12 + flow_count * 5);
    EXPECT_TRUE(std::ranges::all_of(hashes, [&](uint64_t hash) { return may_contain_flow(filter, hash); }));
    size_t match_count = 0;
    for (size_t count = 0; count < 100'000; ++count) {
      match_count += may_contain_flow(filter, random()) ? 1 : 0;
    }
    EXPECT_LT(match_count, 60) << flow_count;
  }
}

}  // namespace
}  // namespace eagerpipe
