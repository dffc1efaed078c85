#include "archive/shard_archive.h"

#include <nlohmann/json.hpp>

#include "sim/runtime/simulated_archive.h"
#include "storage/log_eraser.h"
#include "tests/storage/log_store_fixture.h"

namespace eagerpipe {
namespace {

constexpr size_t kChunkBytes = 100'000;
const StreamKey kStream{"acme", "hq"};

const StreamKey kOtherStream{"bolt", "hq"};

/// An entry is the chunk whose sequence is its index. It is of kOtherStream if it has a key.
std::optional<StreamChunk> parse_test_entry(const Entry& entry) {
  return StreamChunk{entry.fields.key == 0 ? kStream : kOtherStream,
                     {{.identity = {entry.fields.index}, .byte_count = entry.fields.payload_bytes}}};
}

class ShardArchiveTest : public LogStoreTest {
 protected:
  ShardArchiveTest() {
    EXPECT_TRUE(wait_until_durable());
    restart_shard();
  }
  ~ShardArchiveTest() override { stop(); }

  void restart_shard() {
    stop();
    archive_.emplace(loop_, open_simulated_archive(loop_, image_, latency_), settings_, 1, parse_test_entry);
    owner_.archive = &*archive_;
    restart();
  }

  /// Each chunk releases the one before.
  void write_chunks(size_t count) {
    for (; count > 0; --count) {
      write_entry(kChunkBytes, {.releases = {{0, get_header().last_index + 1}}});
      ASSERT_TRUE(wait_until_durable());
      commit_all();
    }
  }

  template <class Query>
  auto run_query(Query query) {
    std::optional<decltype(query(std::declval<const ArchiveStore&>()))> result;
    archive_->submit_query(
        true, [&](const ArchiveStore& store) { result = query(store); }, [] {});
    EXPECT_TRUE(simulation_.run_until([&] { return result.has_value(); }));
    return *result;
  }

  std::vector<ListedChunk> list_chunks() {
    return run_query([this](const ArchiveStore& store) {
      return store.list_chunks({kStream, 0, UINT64_MAX}, loop_.get_wall_time_s());
    });
  }

  /// The committed chunks whose payloads are read intact.
  std::set<uint64_t> read_sequences() {
    std::set<uint64_t> sequences;
    for (const ListedChunk& chunk : list_chunks()) {
      const ChunkIdentity identity = chunk.descriptor.identity;
      const Bytes reply = run_query([&](const ArchiveStore& store) {
        return store.read_chunks({kStream, {{identity, 7, kChunkBytes - 9}}}, loop_.get_wall_time_s());
      });
      const bool is_present = reply.back() == static_cast<uint8_t>(PayloadState::kPresent);
      const Bytes expected =
          is_present ? generate_payload(identity.sequence, 7, kChunkBytes - 9) : Bytes(kChunkBytes - 9);
      EXPECT_TRUE(std::equal(expected.begin(), expected.end(), reply.begin())) << identity.sequence;
      if (is_present && chunk.descriptor.is_committed) {
        sequences.insert(identity.sequence);
      }
    }
    return sequences;
  }

  static std::set<uint64_t> make_range(uint64_t first, uint64_t last) {
    const auto range = std::views::iota(first, last + 1);
    return {range.begin(), range.end()};
  }

  uint64_t sum_archive_bytes() const {
    uint64_t byte_count = 0;
    for (const auto& [name, file] : image_.archive_files) {
      byte_count += file.bytes.size();
    }
    return byte_count;
  }

  ArchiveSettings settings_{.limit_bytes = 1U << 30};
  Duration latency_ = 2ms;
  std::optional<ShardArchive> archive_;
};

TEST_F(ShardArchiveTest, KeepsReleasedAndLiveChunksWithoutWritingThemAgain) {
  write_chunks(300);
  EXPECT_EQ(read_sequences(), make_range(1, 300));
  EXPECT_LT(sum_archive_bytes() + image_.get_total_bytes(), store_->get_segments().get_written_bytes() * 11 / 10);
  EXPECT_LT(image_.get_total_bytes(), kLimitBytes);

  restart_shard();
  EXPECT_EQ(list_chunks().size(), 300) << "a start has indexed a chunk again";
}

TEST_F(ShardArchiveTest, PowerLossAtAnyChangeLosesNoChunk) {
  settings_.limit_bytes = 16U << 20;
  std::mt19937_64 random(1);
  for (int round = 0; round < 150; ++round) {
    SCOPED_TRACE(round);
    std::optional<DiskImage> crashed_image;
    image_.before_archive_change = [&, remaining_count = random() % 24]() mutable {
      if (remaining_count-- == 0) {
        crashed_image = image_;
      }
    };
    while (!crashed_image) {
      write_chunks(1);
    }
    stop();
    image_ = *crashed_image;
    image_.before_archive_change = nullptr;
    image_.lose_power(random());
    latency_ = std::array<Duration, 2>{300us, 2ms}.at(random() % 2);
    restart_shard();
    ASSERT_FALSE(store_->get_partition(0).has_holes());
    commit_all();

    const EntryIndex last_index = get_header().last_index;
    if (round % 5 == 0) {
      simulation_.run_for(60s);
      const std::set<uint64_t> sequences = read_sequences();
      ASSERT_GE(sequences.size(), std::min<size_t>(last_index, 100));
      ASSERT_EQ(sequences, make_range(last_index + 1 - sequences.size(), last_index));
    }
  }
  EXPECT_GT(get_header().last_index, 400) << "the ring has not wrapped";
}

TEST_F(ShardArchiveTest, FullRingRecyclesItsOldestFiles) {
  settings_.limit_bytes = 4U << 20;
  restart_shard();
  write_chunks(400);
  const std::set<uint64_t> sequences = read_sequences();
  EXPECT_THAT(sequences.size(), testing::AllOf(testing::Gt(35), testing::Lt(60)));
  EXPECT_EQ(sequences, make_range(401 - sequences.size(), 400));
  EXPECT_LE(sum_archive_bytes(), settings_.limit_bytes + 1000);
  EXPECT_LT(std::prev(image_.files.lower_bound(kLossMarkerFile))->first, 150)
      << "the log creates a file for each segment";

  restart_shard();
  const auto listings = run_query([](const ArchiveStore& store) { return store.list_streams({"acme", "hq"}); });
  ASSERT_EQ(listings.size(), 1);
  EXPECT_EQ(listings[0].expired.first_sequence, 1);
  EXPECT_EQ(listings[0].expired.end_sequence, listings[0].spans.front().first_sequence);
}

TEST_F(ShardArchiveTest, ShortFileSystemAndFailingArchiveDoNotStopTheLog) {
  write_chunks(100);
  image_.free_bytes = 0;
  write_chunks(20);
  EXPECT_LT(read_sequences().size(), 20);

  image_.free_bytes = UINT64_MAX;
  image_.before_archive_change = [] { throw Error(ExitCode::kFailure, "no space"); };
  write_chunks(200);
  EXPECT_EQ(archive_->get_status()["error"], "no space");
  EXPECT_LT(image_.get_total_bytes(), kLimitBytes);

  image_.before_archive_change = nullptr;
  write_chunks(100);
  EXPECT_TRUE(std::ranges::includes(read_sequences(), make_range(321, 420)));
  EXPECT_EQ(archive_->get_status()["error"], "");
}

TEST_F(ShardArchiveTest, SegmentStaysInTheLogUntilAFailedIndexWriteHasSucceeded) {
  image_.before_archive_change = [] { throw Error(ExitCode::kFailure, "no space"); };
  write_chunks(1);
  const uint64_t sequence = get_sequence(store_->get_segments().get_durable_position());
  simulation_.run_for(3s);
  EXPECT_FALSE(archive_->prepare_release(sequence));
  simulation_.run_for(100ms);
  image_.before_archive_change = nullptr;
  simulation_.run_for(2s);
  EXPECT_TRUE(archive_->prepare_release(sequence));
}

TEST_F(ShardArchiveTest, BlockedArchiveDoesNotStopTheLog) {
  latency_ = 1h;
  restart_shard();
  const TimePoint start_time = loop_.get_time();
  write_chunks(300);
  EXPECT_LT(loop_.get_time() - start_time, 2s);
}

TEST_F(ShardArchiveTest, DroppedTailIsNotCommitted) {
  write_chunks(1);
  write_entry(kChunkBytes);
  store_->drop_entries(0, 2, UINT64_MAX);
  ASSERT_TRUE(wait_until_durable());
  restart_shard();
  EXPECT_EQ(read_sequences(), make_range(1, 1));
  ASSERT_EQ(list_chunks().size(), 2);
  EXPECT_EQ(list_chunks().back().payload_state, PayloadState::kPresent);
}

TEST_F(ShardArchiveTest, DamageCostsOnlyItsChunksAndRevealsNoBytes) {
  write_chunks(100);
  simulation_.run_for(1s);
  Bytes& file = image_.archive_files.lower_bound("archive/packets")->second.bytes;
  file[file.size() / 2] ^= 1;
  EXPECT_EQ(read_sequences().size(), 99);
}

TEST_F(ShardArchiveTest, NewLogBesideAnOldArchiveStaysIntact) {
  settings_.limit_bytes = 8U << 20;
  restart_shard();
  write_chunks(200);
  ASSERT_FALSE(read_sequences().empty());
  stop();
  image_.files.clear();
  restart_shard();
  store_->set_header(0, {.epoch = 1, .last_index = 200, .committed_index = 200});
  write_chunks(30);
  ASSERT_TRUE(wait_until_durable());
  restart_shard();
  commit_all();
  EXPECT_FALSE(store_->get_partition(0).has_holes());
  EXPECT_TRUE(std::ranges::includes(read_sequences(), make_range(150, 185)));
  EXPECT_TRUE(std::ranges::includes(read_sequences(), make_range(201, 230)));
}

TEST_F(ShardArchiveTest, RetentionHidesAndDeletesOldChunks) {
  settings_.retention = 100s;
  restart_shard();
  write_chunks(100);
  simulation_.run_for(60s);
  write_chunks(50);
  EXPECT_EQ(read_sequences(), make_range(1, 150));
  simulation_.run_for(60s);
  EXPECT_EQ(read_sequences(), make_range(101, 150));
  simulation_.run_for(60s);
  EXPECT_LT(sum_archive_bytes(), 1000);
}

/// The entries with even indexes are of kOtherStream.
class ArchiveErasureTest : public ShardArchiveTest {
 protected:
  void write_mixed_chunks(size_t pair_count) {
    for (; pair_count > 0; --pair_count) {
      write_entry(kChunkBytes, {.key = 0, .releases = {{0, get_header().last_index + 1}}});
      write_entry(kChunkBytes, {.key = 1, .releases = {{1, get_header().last_index + 2}}});
      ASSERT_TRUE(wait_until_durable());
      commit_all();
    }
  }

  /// The entries of kOtherStream, up to `last_index`, of which any file has a part.
  size_t count_stored_other_chunks(EntryIndex last_index) const {
    size_t count = 0;
    for (EntryIndex index = 2; index <= last_index; index += 2) {
      const Bytes marker = generate_payload(index, 1000, 24);
      const auto has_marker = [&](const Bytes& file) {
        return memmem(file.data(), file.size(), marker.data(), marker.size()) != nullptr;
      };
      const bool is_stored =
          std::ranges::any_of(std::views::values(image_.files), has_marker) ||
          std::ranges::any_of(std::views::values(image_.archive_files), has_marker, &DiskImage::ArchiveFile::bytes);
      count += is_stored ? 1 : 0;
    }
    return count;
  }

  static std::set<uint64_t> make_odd_range(uint64_t last) {
    std::set<uint64_t> sequences = make_range(1, last);
    std::erase_if(sequences, [](uint64_t sequence) { return sequence % 2 == 0; });
    return sequences;
  }

  /// The steps of TenantEraser. Returns false if `is_interrupted` holds first.
  bool erase_other_tenant(const std::function<bool()>& is_interrupted) {
    archive_->set_tenants({{.name = kOtherStream.tenant, .deletion_version = 1}});
    archive_->suspend_recycling();
    const LogEraser log_eraser(loop_, *store_);
    EXPECT_TRUE(simulation_.run_until([&] { return log_eraser.is_done() || is_interrupted(); }));
    bool is_done = false;
    archive_->erase_deleted_tenants([&] { is_done = true; });
    EXPECT_TRUE(simulation_.run_until([&] { return is_done || is_interrupted(); }));
    return !is_interrupted();
  }
};

TEST_F(ArchiveErasureTest, PowerLossAtAnyChangeOfADeletionLosesNoOtherChunk) {
  settings_.limit_bytes = 16U << 20;
  restart_shard();
  write_mixed_chunks(20);
  ASSERT_EQ(count_stored_other_chunks(40), 20);
  stop();
  const DiskImage initial_image = image_;
  for (int change_count = 0, is_complete = 0; is_complete == 0; ++change_count) {
    SCOPED_TRACE(change_count);
    image_ = initial_image;
    restart_shard();
    commit_all();
    std::optional<DiskImage> crashed_image;
    image_.before_archive_change = [&, remaining_count = change_count]() mutable {
      if (remaining_count-- == 0) {
        crashed_image = image_;
      }
    };
    is_complete = erase_other_tenant([&] { return crashed_image.has_value(); }) ? 1 : 0;
    stop();
    image_ = crashed_image.value_or(image_);
    image_.before_archive_change = nullptr;
    image_.lose_power(change_count);
    restart_shard();
    commit_all();
    ASSERT_TRUE(is_complete != 0 || erase_other_tenant([] { return false; }));

    ASSERT_EQ(count_stored_other_chunks(40), 0);
    ASSERT_EQ(read_sequences(), make_odd_range(40));
    ASSERT_TRUE(has_payload(39, 39, kChunkBytes));
    for (const auto& [name, file] : image_.archive_files) {
      ASSERT_EQ(to_text(file.bytes).find(kOtherStream.tenant), std::string_view::npos) << name;
    }
    stop();
  }
}

TEST_F(ArchiveErasureTest, ChunksBeyondATenantsRetentionAreHiddenAndThenErased) {
  archive_->set_tenants({{kOtherStream.tenant, {.packet_retention_s = 1000}}});
  write_mixed_chunks(30);
  simulation_.run_for(900s);
  write_mixed_chunks(30);
  EXPECT_EQ(count_stored_other_chunks(60), 30);
  simulation_.run_for(120s);
  EXPECT_EQ(count_stored_other_chunks(60), 0);
  EXPECT_EQ(count_stored_other_chunks(120), 30);

  restart_shard();
  EXPECT_EQ(read_sequences(), make_odd_range(120));
  const auto listings = run_query([](const ArchiveStore& store) { return store.list_streams({kOtherStream.tenant}); });
  EXPECT_EQ(listings.at(0).expired.end_sequence, 61);
  archive_->set_tenants({{kOtherStream.tenant, {.packet_retention_s = 60}}});
  const auto chunks = run_query([this](const ArchiveStore& store) {
    return store.list_chunks({kOtherStream, 120, 121}, loop_.get_wall_time_s());
  });
  EXPECT_EQ(chunks.at(0).payload_state, PayloadState::kExpired);
}

}  // namespace
}  // namespace eagerpipe
