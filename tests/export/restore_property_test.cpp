// A model of one partition goes through seeded restores, recoveries and restarts, while its destination changes its
// consumer. The destination must get each result that the sink has at any export exactly once, under a line key of its
// own.
#include <list>
#include <random>
#include <ranges>
#include <set>

#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/hash.h"
#include "client/cursor_map.h"
#include "export/line_keys.h"
#include "protocol/event_lines.h"

namespace eagerpipe {
namespace {

struct ModelChunk {
  uint64_t origin_id = 0;
  /// Unique in a run.
  uint64_t content = 0;
};

struct ModelResult {
  ResultHeader header;
  uint64_t content = 0;
};

struct ModelStream {
  uint64_t id = 0;
  std::vector<ModelChunk> chunks;
  size_t result_count = 0;
};

/// What a backup contains.
struct ModelDisks {
  std::map<std::string, ModelStream> streams;
  std::vector<ModelResult> results;
};

class Model {
 public:
  explicit Model(uint64_t seed) : random_(seed) {}

  void run_step() {
    const std::string name = std::to_string(random_() % 3);
    ModelStream& stream = disks_.streams.try_emplace(name, ModelStream{++last_id_}).first->second;
    const uint64_t choice = random_() % 100;
    if (choice < 35) {
      stream.chunks.push_back({origin_id_, ++last_id_});
    } else if (choice < 65 && stream.result_count < stream.chunks.size()) {
      const ModelChunk& chunk = stream.chunks[stream.result_count];
      disks_.results.push_back({{.cursor = {0, ++last_index_},
                                 .stream = {"acme", name},
                                 .sequence = stream.result_count++,
                                 .stream_id = stream.id,
                                 .origin_id = chunk.origin_id,
                                 .start_index = start_index_},
                                chunk.content});
    } else if (choice < 85) {
      export_results();
    } else if (choice < 89) {
      backups_.push_back(disks_);
    } else if (choice < 93 && !backups_.empty()) {
      start_from_disks();
      disks_ = backups_[random_() % backups_.size()];
      origin_id_ = ++last_id_;
    } else if (choice < 96) {
      start_from_disks();
      lose_results();
    } else if (choice < 98) {
      origin_id_ = ++last_id_;
    } else {
      consumers_.emplace_back();
    }
  }

 private:
  void start_from_disks() { start_index_ = last_index_ += 1'000'000; }

  /// Ingress computes them again from a checkpoint.
  void lose_results() {
    disks_.results.clear();
    for (auto& [name, stream] : disks_.streams) {
      stream.result_count = random_() % (stream.result_count + 1);
    }
  }

  void export_results() {
    PartitionProgress& progress = consumers_.back();
    std::vector<const PartitionProgress*> predecessors;
    for (size_t index = 0; index + 1 < consumers_.size(); ++index) {
      predecessors.push_back(&consumers_[index]);
    }
    for (const auto& [header, content] : disks_.results) {
      if (progress.has_index(header.cursor.index)) {
        ASSERT_TRUE(contents_.contains(content)) << "content " << content;
        continue;
      }
      const bool is_known = std::ranges::any_of(consumers_, [&](const auto& other) {
        return other.has_index(header.cursor.index) || other.has_result(header);
      });
      ASSERT_EQ(is_known, contents_.contains(content)) << "content " << content;
      progress.add_result(header, 1);
      record_read_index(progress.index, progress.skipped_ranges, header.cursor.index, header.start_index);
      if (!is_known) {
        const uint64_t offset = reserve_event_index_offset(header, progress, predecessors);
        ASSERT_TRUE(offset == 0 || !backups_.empty());
        ASSERT_TRUE(keys_.emplace(header.stream.name, header.sequence, offset).second) << "content " << content;
        contents_.insert(content);
      }
    }
  }

  std::mt19937_64 random_;
  uint64_t last_id_ = 0;
  uint64_t last_index_ = 1'000'000;
  uint64_t start_index_ = last_index_;
  uint64_t origin_id_ = 0;
  ModelDisks disks_;
  std::vector<ModelDisks> backups_;
  std::vector<PartitionProgress> consumers_{1};
  std::set<uint64_t> contents_;
  std::set<std::tuple<std::string, uint64_t, uint64_t>> keys_;
};

TEST(RestoreProperty, EachResultIsExportedOnceWithItsOwnLineKeys) {
  for (uint64_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Model model(seed);
    for (int step = 0; step < 200 && !HasFailure(); ++step) {
      model.run_step();
    }
  }
}

TEST(EndedOrigins, ResultOfAStreamWithManyLaterOnesIsRecognized) {
  // The origins wrap, the streams end out of order, and some never arrive.
  std::vector<ResultHeader> headers;
  for (uint64_t number = 1; number < 5000; ++number) {
    headers.push_back({.is_last = true, .stream_id = 8 * number, .origin_id = 1 - number});
  }
  std::mt19937_64 random(0);
  for (auto first = headers.begin(); headers.end() - first >= 20; first += 20) {
    std::shuffle(first, first + 20, random);
  }
  const auto is_read = [](const ResultHeader& header) { return header.origin_id != 0 && header.stream_id % 4000 != 0; };
  PartitionProgress progress;
  for (const ResultHeader& header : headers | std::views::filter(is_read)) {
    ASSERT_EQ(progress.add_result(header, 1), 0);
  }
  for (const ResultHeader& header : headers) {
    EXPECT_EQ(progress.has_result(header), is_read(header)) << header.stream_id;
  }
  EXPECT_EQ(progress.ended_origins.size(), 10);
}

TEST(EndedOrigins, HideNoUnreadResult) {
  PartitionProgress progress;
  progress.add_result({.sequence = 0, .stream_id = 8, .origin_id = 100}, 1);
  progress.add_result({.sequence = 1, .is_last = true, .stream_id = 8, .origin_id = 7}, 1);
  progress.add_result({.sequence = 3, .is_last = true, .stream_id = 16, .origin_id = 101}, 1);
  for (uint64_t origin_id = 102; origin_id < 200; ++origin_id) {
    progress.add_result({.is_last = true, .stream_id = 8 * origin_id, .origin_id = origin_id}, 1);
  }
  for (uint64_t sequence = 0; sequence < 4; ++sequence) {
    EXPECT_EQ(progress.has_result({.sequence = sequence, .stream_id = 8, .origin_id = 100}), sequence == 0);
    EXPECT_EQ(progress.has_result({.sequence = sequence, .stream_id = 16, .origin_id = 101}), sequence == 3);
  }
  EXPECT_TRUE(progress.has_result({.sequence = 1, .stream_id = 8, .origin_id = 7}));
  EXPECT_FALSE(progress.has_result({.sequence = 1, .stream_id = 8, .origin_id = 9}));
}

TEST(RestoreKnownIssue, ResultFromBeforeManyIngressPrimariesIsRecognized) {
  PartitionProgress progress;
  const ResultHeader first{.is_last = true, .stream_id = 8, .origin_id = 1000};
  // Each primary starts at a random origin for each tenant.
  for (ResultHeader header = first; header.stream_id < 1000; header.stream_id += 8) {
    progress.add_result(header, 1);
    header.origin_id = mix_bits(header.origin_id);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(progress.has_result(first)), "has_result");
}

/// Whether a library's cursors recognize a result of the first of `stream_count` streams that outlast one primary.
bool is_recognized_after_open_streams(uint64_t stream_count) {
  PartitionProgress progress;
  const ResultHeader first{.stream_id = 8, .origin_id = 1000};
  for (uint64_t index = 0; index < stream_count; ++index) {
    // Neighboring streams differ in length, so their ranges do not merge.
    ResultHeader header{.stream_id = first.stream_id + 8 * index, .origin_id = first.origin_id + index};
    for (; header.sequence <= index % 2; ++header.sequence) {
      progress.add_result(header, 1);
    }
    // The next primary gives each stream a random origin.
    header.origin_id = mix_bits(header.origin_id);
    header.is_last = true;
    progress.add_result(header, 1);
  }
  CursorMap cursors;
  store_progress(0, progress, cursors);
  return load_progress(0, cursors).has_result(first);
}

TEST(RestoreKnownIssue, ResultFromBeforeManyOpenStreamsAtARestartIsRecognized) {
  ASSERT_TRUE(is_recognized_after_open_streams(5));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_recognized_after_open_streams(30)), "is_recognized_after_open_streams");
}

TEST(RestoreKnownIssue, ResultOfDisksFromBeforeManyStartsIsUnread) {
  PartitionProgress progress;
  for (uint64_t start_index = 1'000'000; start_index < 100'000'000; start_index += 1'000'000) {
    record_read_index(progress.index, progress.skipped_ranges, start_index + 1, start_index);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(progress.has_index(1'000'002)), "has_index");
}

/// Decodes `header` as version 0.2.0 does, and loads the position that its exporter stores after that result.
ReadPosition load_position_of_old_exporter(const ResultHeader& header) {
  ResultHeader old;
  const Bytes message = encode(header);
  ByteReader{message}(old.cursor, old.stream, old.sequence, old.is_last, old.byte_count, old.piece_index,
                      old.is_partial, old.continues_line, old.stream_id, old.result_offset);
  return decode<ReadPosition>(encode(old.stream_id, old.sequence + 1, uint64_t{0}, old.is_last));
}

TEST(OldExporter, ResultThatItHasStoredIsRecognized) {
  ResultHeader header{.sequence = 9, .stream_id = 8, .origin_id = 1};
  PartitionProgress progress{.streams = {load_position_of_old_exporter(header)}};
  EXPECT_EQ(progress.add_result(header, 1), 1);
  // A restored stream uses the sequence for another chunk.
  header.origin_id = 2;
  EXPECT_EQ(progress.add_result(header, 1), 0);
  EXPECT_EQ(reserve_event_index_offset(header, progress, {}), 10'000'000);
}

TEST(RestoreKnownIssue, LossThatAnOldExporterHasStoredIsNotReported) {
  const PartitionProgress progress{
      .streams = {load_position_of_old_exporter({.sequence = 9, .stream_id = 8, .origin_id = 1})}};
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(progress.get_next_sequence(8), 10), "get_next_sequence");
}

TEST(LineKeys, PiecesAfterARestoreShareAnOffsetAndAnAbortAfterPiecesHasNone) {
  PartitionProgress progress;
  const auto add_piece = [&](uint64_t origin_id, uint32_t piece_index) {
    const ResultHeader header{.piece_index = piece_index,
                              .is_partial = true,
                              .stream_id = 8,
                              .result_offset = uint64_t{piece_index} * 10,
                              .origin_id = origin_id};
    progress.add_result(header, 10);
    return reserve_event_index_offset(header, progress, {});
  };
  EXPECT_EQ(add_piece(1, 0), 0);
  EXPECT_EQ(add_piece(2, 1), 0);
  EXPECT_EQ(add_piece(3, 0), 10'000'000);
  EXPECT_EQ(add_piece(3, 1), 10'000'000);
}

/// Exports streams of one result each.
class EndedStreamKeys : public testing::Test {
 protected:
  /// Returns the offset of its `event_index`.
  uint64_t export_stream(int name, const std::vector<const PartitionProgress*>& predecessors = {}) {
    ++stream_count_;
    const ResultHeader header{.stream = {"acme", std::to_string(name)},
                              .is_last = true,
                              .stream_id = 8 * stream_count_,
                              .origin_id = stream_count_};
    progress_.add_result(header, 1);
    const uint64_t offset = reserve_event_index_offset(header, progress_, predecessors);
    record_stream_end(header.stream, progress_.key_history);
    return offset;
  }

  uint64_t stream_count_ = 0;
  PartitionProgress progress_;
};

TEST_F(EndedStreamKeys, AreUniqueThroughRestoresAndSuccessors) {
  std::set<std::pair<int, uint64_t>> keys;
  std::list<PartitionProgress> earlier_consumers;
  std::vector<const PartitionProgress*> predecessors;
  for (int restore_count = 0; restore_count < 6; ++restore_count) {
    for (int name = 0; name < 2000; name += 1 + restore_count % 3) {
      const uint64_t offset = export_stream(name, predecessors);
      ASSERT_TRUE(keys.emplace(name, offset).second && (offset == 0 || restore_count > 0)) << name;
      if (name == 600 && restore_count % 2 == 1) {
        predecessors.push_back(&earlier_consumers.emplace_back(std::exchange(progress_, {})));
      }
    }
    record_rollback(progress_.key_history, predecessors);
  }
}

TEST_F(EndedStreamKeys, StreamsAfterARestoreMakeNoOtherKeyLookUsed) {
  for (int name = 0; name < 20; ++name) {
    export_stream(name);
  }
  record_rollback(progress_.key_history, {});
  int raised_count = 0;
  for (int name = 20; name < 5000; ++name) {
    raised_count += export_stream(name) > 0 ? 1 : 0;
  }
  EXPECT_LT(raised_count, 5);
}

TEST(LineKeys, OnlyTheEventIndexChanges) {
  EXPECT_EQ(raise_event_indexes(to_bytes("{\"sequence\":1,\"event_index\": 2}\n{\"a\":1}\n"), 100),
            "{\"sequence\":1,\"event_index\":102}\n{\"a\":1}\n");
}

}  // namespace
}  // namespace eagerpipe
