#include "tap/spool.h"

#include <fstream>
#include <random>
#include <thread>

#include <cereal/types/optional.hpp>
#include <gmock/gmock.h>

#include "base/files.h"
#include "base/hash.h"
#include "base/object_bytes.h"
#include "eagerpipe/serialization.h"
#include "migration/tap/first_release_spool.h"
#include "tap/file_ledger.h"
#include "tests/base/temporary_directory.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kLimitBytes = 100'000;
constexpr size_t kFragmentBytes = 5000;
constexpr uint64_t kFragmentPacketCount = 10;

InputPosition make_position(uint64_t index) {
  return {index, index * kFragmentBytes, index, index * kFragmentPacketCount};
}

class SpoolTest : public testing::Test {
 protected:
  std::unique_ptr<Spool> open_spool(const std::optional<Spool::Commit>& commit = {},
                                    uint32_t chunk_bytes = kFragmentBytes) const {
    return std::make_unique<Spool>(directory, Spool::Settings{kLimitBytes, chunk_bytes}, commit);
  }

  /// Each byte of a fragment is its index.
  static void append_fragments(Spool& spool, uint64_t first_index, uint64_t end_index) {
    for (uint64_t index = first_index; index < end_index; ++index) {
      spool.append({.start = make_position(index), .end = make_position(index + 1)}, Bytes{1, 2, 3},
                   Bytes(kFragmentBytes, index));
    }
  }

  struct Content {
    std::vector<int> indexes;
    uint64_t dropped_packet_count = 0;
  };

  static Content read_content(Spool& spool) {
    Content content;
    while (const auto chunk = spool.read_chunk()) {
      content.dropped_packet_count += chunk->dropped_packet_count;
      if (!chunk->is_gap) {
        EXPECT_EQ(chunk->bytes, Bytes(kFragmentBytes, chunk->start.index));
        content.indexes.push_back(static_cast<int>(chunk->start.index));
      }
    }
    return content;
  }

  std::vector<fs::path> list_segments() const {
    std::vector<fs::path> paths(fs::directory_iterator(directory), {});
    std::erase_if(paths, [](const fs::path& path) { return path.extension() != ".spool"; });
    std::ranges::sort(paths, {}, [](const fs::path& path) { return std::stoi(path.filename()); });
    return paths;
  }

  static void flip_bit(const fs::path& path, uint64_t offset) {
    const char byte = static_cast<char>(read_file(path)[offset] ^ 1);
    std::fstream(path, std::ios::in | std::ios::out).seekp(static_cast<std::streamoff>(offset)).put(byte);
  }

  TemporaryDirectory temporary_directory;
  fs::path directory = temporary_directory.get_path();
};

TEST_F(SpoolTest, WriterWaitsAtLimitAndOrderIsKept) {
  const auto spool = open_spool();
  spool->start_writing([] {});
  std::jthread writer([&] {
    for (uint64_t index = 0; index < 200; ++index) {
      while (!spool->has_space(2 * kFragmentBytes)) {
        spool->wait_for_release(1s);
      }
      append_fragments(*spool, index, index + 1);
      spool->publish();
    }
  });
  for (uint8_t index = 0; index < 200; ++index) {
    while (index < 150 && !spool->get_state().is_full) {
      std::this_thread::yield();
    }
    std::optional<InputChunk> chunk;
    while (!(chunk = spool->read_chunk())) {
      std::this_thread::yield();
    }
    EXPECT_EQ(chunk->bytes, Bytes(kFragmentBytes, index));
    EXPECT_LE(list_segments().size(), 8);
    spool->release(chunk->end);
  }
}

TEST_F(SpoolTest, JoinsOnlyPublishedFragmentsIntoChunks) {
  const auto spool = open_spool({}, 2 * kFragmentBytes + 1);
  append_fragments(*spool, 0, 3);
  spool->publish();
  append_fragments(*spool, 3, 4);
  EXPECT_EQ(spool->read_chunk().value().bytes.size(), 2 * kFragmentBytes);
  EXPECT_EQ(spool->read_chunk().value().bytes.size(), kFragmentBytes);
  EXPECT_FALSE(spool->read_chunk());
}

TEST_F(SpoolTest, RecoversUnpublishedFragmentsAfterTheReleasedOnes) {
  {
    const auto spool = open_spool();
    append_fragments(*spool, 0, 5);
    spool->publish();
    spool->release(make_position(4));
    append_fragments(*spool, 5, 7);
    spool->set_partial_packet(true);
  }
  for (int run = 0; run < 2; ++run) {
    const auto spool = open_spool();
    const Content content = read_content(*spool);
    EXPECT_THAT(content.indexes, testing::ElementsAre(4, 5, 6));
    EXPECT_EQ(content.dropped_packet_count, 1);
    EXPECT_TRUE(spool->was_interrupted());
  }
}

TEST_F(SpoolTest, AdjacentDamagedFragmentsAreSeparateGaps) {
  append_fragments(*open_spool(), 0, 3);
  const fs::path path = list_segments().front();
  const uint64_t fragment_bytes = fs::file_size(path) / 3;
  flip_bit(path, fragment_bytes - 1);
  flip_bit(path, 2 * fragment_bytes - 1);
  const auto spool = open_spool();
  for (uint64_t index = 0; index < 3; ++index) {
    const InputChunk fragment = spool->read_fragment().value();
    EXPECT_EQ(fragment.is_gap, index < 2);
    EXPECT_EQ(fragment.end.index, index + 1);
  }
}

TEST_F(SpoolTest, DamageLosesOnlyTheDamagedFragmentsAndCountsTheirPackets) {
  constexpr size_t kCount = 12;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    fs::remove_all(directory);
    fs::create_directory(directory);
    append_fragments(*open_spool(), 0, kCount);
    std::mt19937 random(seed);
    const fs::path path = list_segments().at(random() % 4);
    const uint64_t size = fs::file_size(path);
    // Half of the offsets are in a header.
    const uint64_t offset = random() % 3 * (size / 3) + random() % (seed % 2 == 0 ? sizeof(FragmentHeader) : size / 3);
    size_t lost_count = 1;
    if (seed % 3 == 0) {
      fs::resize_file(path, offset);
      lost_count = 3 - offset / (size / 3);
    } else if (seed % 30 == 1) {
      fs::remove(path);
      lost_count = 3;
    } else {
      flip_bit(path, offset);
    }
    const Content content = read_content(*open_spool());
    EXPECT_EQ(content.indexes.size(), kCount - lost_count) << "seed " << seed;
    EXPECT_EQ(content.dropped_packet_count, lost_count * kFragmentPacketCount) << "seed " << seed;
  }
}

TEST_F(SpoolTest, DamageOnBothSidesOfASegmentBoundaryLosesTwoFragments) {
  append_fragments(*open_spool(), 0, 12);
  const std::vector<fs::path> segments = list_segments();
  flip_bit(segments.at(0), fs::file_size(segments[0]) - 1);
  flip_bit(segments.at(1), kFragmentBytes);
  const Content content = read_content(*open_spool());
  EXPECT_EQ(content.indexes.size(), 10);
  EXPECT_EQ(content.dropped_packet_count, 2 * kFragmentPacketCount);
}

TEST_F(SpoolTest, CountsAnUnknownLossAfterAReboot) {
  append_fragments(*open_spool(), 0, 2);
  // The boot's hash follows the two positions, and the checksum is last.
  // The acceptance has a checksum of its own.
  std::string progress = read_file(directory / "progress").substr(0, 80);
  progress[2 * sizeof(InputPosition)] ^= 1;
  const uint32_t crc = compute_crc32c(to_bytes(progress).first(progress.size() - sizeof crc));
  std::memcpy(&progress[progress.size() - sizeof crc], &crc, sizeof crc);
  write_private_file(directory / "progress", progress);
  const Content content = read_content(*open_spool());
  EXPECT_THAT(content.indexes, testing::ElementsAre(0, 1));
  EXPECT_EQ(content.dropped_packet_count, 1);
}

TEST_F(SpoolTest, NumberedFragmentOfVersion020IsNoDamagedInput) {
  FragmentHeader header{.end = {.index = 1}, .is_last = 1};
  // That version's `is_numbered` is the byte after `is_last`.
  reinterpret_cast<uint8_t*>(&header)[offsetof(FragmentHeader, is_last) + 1] = 1;
  open_spool()->append(header, {}, {});
  const InputChunk chunk = open_spool()->read_chunk().value();
  EXPECT_TRUE(chunk.is_last);
  EXPECT_FALSE(chunk.is_input_damaged);
}

TEST_F(SpoolTest, RecoversTheMarkOfDamagedInput) {
  {
    const auto spool = open_spool();
    SpoolWriter writer(*spool, {}, 1s);
    writer.mark_input_as_damaged();
    writer.finish(true);
  }
  EXPECT_TRUE(open_spool()->read_chunk().value().is_input_damaged);
}

TEST_F(SpoolTest, DiscardsFragmentsAfterTheCommit) {
  append_fragments(*open_spool(Spool::Commit{}), 0, 8);
  const auto spool = open_spool(Spool::Commit{make_position(2)});
  append_fragments(*spool, 2, 4);
  spool->publish();
  const Content content = read_content(*spool);
  EXPECT_THAT(content.indexes, testing::ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(content.dropped_packet_count, 0);
  spool->release(make_position(4));
  EXPECT_THAT([&] { open_spool(Spool::Commit{make_position(2)}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("record of sent files")));
}

TEST_F(SpoolTest, LedgerDropsAnIncompleteCommitWhole) {
  for (uint64_t index = 1; index <= 2; ++index) {
    FileLedger ledger(directory);
    ledger.add_record({.file_id = index});
    ledger.commit({.end = {make_position(index)}});
  }
  fs::resize_file(directory / "files", fs::file_size(directory / "files") - 1);
  const FileLedger ledger(directory);
  EXPECT_EQ(ledger.get_records().size(), 1);
  EXPECT_EQ(ledger.header.writer_state.end.position.index, 1);
}

TEST_F(SpoolTest, LedgerContinuesTheVersionsOfEarlierReleases) {
  // An empty fingerprint, and the end of a capture with key 5 in a tail.
  const std::array<uint32_t, 9> fingerprint{};
  const std::array<uint64_t, 10> capture_end{5};
  for (const uint32_t version : {1, 2, 3}) {
    Bytes payload =
        encode(version, SpoolWriter::State{}, std::string("captures"), std::optional<FileCursor>(), uint64_t{1}, false,
               FileRecord::State::kPresent, std::string("earlier"), uint64_t{9}, FileAttributes{}, true, true);
    append_bytes(payload, view_object(fingerprint));
    append_bytes(payload, view_object(fingerprint));
    append_bytes(payload, encode(std::string(), false, false, false, uint64_t{3}));
    if (version >= 2) {
      append_bytes(payload, encode(uint64_t{6}, RangeChecksum{}));
      append_bytes(payload, view_object(capture_end));
      append_bytes(payload, view_object(capture_end));
      append_bytes(payload, Bytes(1 + (version == 3 ? 5 * 24 : 0)));
    }
    Bytes commit = encode(static_cast<uint32_t>(payload.size()), compute_crc32c(payload));
    append_bytes(commit, payload);
    write_private_file(directory / "files", to_text(commit));
    FileLedger ledger(directory);
    ledger.add_record({.name = "current", .tail = {.file_bytes = 7, .checksum = 8}});
    ledger.commit({});
    // The earlier releases refuse a commit of a later version.
    EXPECT_EQ(read_file(directory / "files").substr(commit.size() + 8, 4), to_text(encode(4U)));
    const FileLedger reloaded(directory);
    const FileRecord& earlier = reloaded.get_record(1);
    EXPECT_EQ(std::tuple(earlier.name, earlier.is_sent, earlier.counted_packet_count), std::tuple("earlier", true, 3));
    EXPECT_EQ(earlier.tail.key, version >= 2 ? 5 : 0);
    EXPECT_EQ(reloaded.get_record(2).tail.file_bytes, 7);
    EXPECT_EQ(reloaded.get_record(2).tail.checksum, 8);
  }
}

TEST_F(SpoolTest, LedgerStaysBounded) {
  FileLedger ledger(directory);
  uint64_t max_bytes = 0;
  for (int round = 0; round < 12; ++round) {
    for (size_t count = 0; count < FileLedger::kMaxSettledCount / 2; ++count) {
      ledger.add_record({.state = FileRecord::State::kSettled});
    }
    ledger.commit({});
    max_bytes = round == 1 ? 3 * fs::file_size(directory / "files") : max_bytes;
    EXPECT_TRUE(round == 0 || fs::file_size(directory / "files") <= max_bytes);
  }
  EXPECT_EQ(FileLedger(directory).get_records().size(), FileLedger::kMaxSettledCount);
}

TEST_F(SpoolTest, NamesATruncatedReleasedCursorFile) {
  write_private_file(directory / "cursor-v1", "");
  EXPECT_THAT([&] { recover_released_cursor(directory); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("cursor-v1 is corrupt")));
}

}  // namespace
}  // namespace eagerpipe
