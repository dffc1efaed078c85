#include "tests/replication/log_client.h"

#include <gtest/gtest.h>

#include "eagerpipe/serialization.h"
#include "tests/storage/test_payload.h"

namespace eagerpipe {

LogClient::LogClient(EventLoop& loop, BufferPool& pool, ReplicatedLog& log, LogModel& model)
    : loop_(loop), pool_(pool), log_(log), model_(model) {
  log_.set_handler(*this);
}

bool LogClient::write_entry(PartitionId partition, const EntryPlan& plan) {
  if (plan.payload_bytes < std::min<size_t>(plan.pause_offset, 64U << 10) && model_.next_seed % 2 == 0 &&
      log_.is_writable(partition)) {
    return finish_entry({partition, plan, model_.next_seed++});
  }
  const size_t initial_bytes = loop_.generate_random() % 2 == 0 ? plan.payload_bytes : plan.payload_bytes / 3;
  auto writer = log_.begin_entry(partition, initial_bytes, plan.get_space_class());
  if (!writer || !writer->reserve_space(plan.payload_bytes - initial_bytes)) {
    ++model_.busy_count;
    return false;
  }
  if (continue_writer(writers_.emplace_back(Writer{partition, plan, model_.next_seed++, 0, std::move(writer)}))) {
    writers_.pop_back();
  }
  return true;
}

void LogClient::resume_writers() {
  for (Writer& writer : writers_) {
    writer.plan.pause_offset = SIZE_MAX;
  }
  on_log_writable();
}

void LogClient::abandon_oldest_writer() {
  if (!writers_.empty()) {
    writers_.pop_front();
  }
}

void LogClient::read_entries(PartitionId partition) {
  EntryIndex visited_index = 0;
  log_.visit_next_entries(partition, visited_index, SIZE_MAX, [&](const EntryView& entry) {
    if (entry.payload_bytes > 0) {
      continue_read(reads_.insert(reads_.end(), {partition, entry.index, decode<uint64_t>(entry.metadata)}));
    }
  });
}

void LogClient::on_partition_acquired(PartitionId partition) {
  EXPECT_TRUE(partitions_.insert(partition).second);
  LogModel::Partition& expected = model_.partitions[partition];
  const EntryIndex last_index = log_.get_next_index(partition) - 1;
  // A primary that was paused may learn of its acquisition after its successor has committed more.
  const bool is_current = last_index >= expected.committed_index;
  std::set<EntryIndex> live_indexes;
  std::map<uint64_t, EntryIndex> first_indexes_by_key;
  EntryIndex visited_index = 0;
  log_.visit_next_entries(partition, visited_index, SIZE_MAX, [&](const EntryView& entry) {
    const LogModel::Attempt& attempt = record_commit(partition, entry);
    EXPECT_GE(first_indexes_by_key.try_emplace(entry.key, entry.index).first->second, attempt.release_end_index)
        << "an entry is live beside the entry that releases it";
    if (entry.index > expected.committed_index || expected.live_indexes.contains(entry.index)) {
      live_indexes.insert(entry.index);
    }
  });
  if (is_current) {
    for (const EntryIndex index : expected.live_indexes) {
      EXPECT_TRUE(live_indexes.contains(index) || is_released_by_tail(partition, index))
          << "partition " << partition << " has lost entry " << index;
    }
    expected.live_indexes = std::move(live_indexes);
    expected.committed_index = last_index;
  }
  read_entries(partition);
}

void LogClient::on_partition_lost(PartitionId partition) {
  EXPECT_EQ(partitions_.erase(partition), 1U);
  writers_.remove_if([&](const Writer& writer) { return writer.partition == partition; });
  reads_.remove_if([&](const Read& read) { return read.partition == partition; });
}

void LogClient::on_committed(PartitionId partition, const EntryView& entry) {
  const LogModel::Attempt& attempt = record_commit(partition, entry);
  LogModel::Partition& expected = model_.partitions[partition];
  ++model_.committed_count;
  model_.committed_bytes += entry.payload_bytes;
  if (entry.index <= expected.committed_index) {
    return;
  }
  EXPECT_EQ(entry.index, ++expected.committed_index);
  expected.live_indexes.insert(entry.index);
  std::erase_if(expected.live_indexes, [&](EntryIndex index) {
    return index < attempt.release_end_index &&
           model_.finished_attempts.at(expected.committed_seeds.at(index)).key == attempt.key;
  });
}

void LogClient::on_log_writable() {
  writers_.remove_if([this](Writer& writer) { return continue_writer(writer); });
}

bool LogClient::continue_writer(Writer& writer) {
  const EntryPlan& plan = writer.plan;
  while (writer.offset < plan.payload_bytes) {
    if (writer.offset >= plan.pause_offset || !log_.is_writable(writer.partition)) {
      return false;
    }
    const size_t max_size = 1 + loop_.generate_random() % (loop_.generate_random() % 4 == 0 ? 2000 : 256U << 10);
    const size_t size = std::min({max_size, plan.payload_bytes - writer.offset, plan.pause_offset - writer.offset});
    writer.writer->append(pool_.copy(Reserve::kForward, generate_payload(writer.seed, writer.offset, size)));
    writer.offset += size;
  }
  return finish_entry(writer);
}

bool LogClient::finish_entry(const Writer& writer) {
  const EntryPlan& plan = writer.plan;
  const EntryIndex index = log_.get_next_index(writer.partition);
  const Bytes metadata = encode(writer.seed);
  EntryHeader header{.key = plan.key, .metadata = metadata};
  EntryIndex end_index = 0;
  if (plan.releases != EntryPlan::Releases::kNothing) {
    end_index = plan.releases == EntryPlan::Releases::kEarlierEntries ? index : index + 1;
    header.releases.push_back({plan.key, end_index});
  }
  const EntryIndex assigned_index =
      writer.writer
          ? writer.writer->finish(header)
          : log_.append_entry(writer.partition,
                              pool_.copy(Reserve::kForward, generate_payload(writer.seed, 0, plan.payload_bytes)),
                              header, plan.get_space_class());
  if (assigned_index == 0) {
    ++model_.busy_count;
    return false;
  }
  EXPECT_EQ(assigned_index, index);
  model_.finished_attempts[writer.seed] = {writer.partition, index, plan.key, plan.payload_bytes, end_index};
  return true;
}

void LogClient::continue_read(std::list<Read>::iterator read) {
  const size_t max_size = 1000 + loop_.generate_random() % 100'000;
  read->read = log_.read(read->partition, read->index, read->offset, max_size, [this, read](const Slice& data) {
    EXPECT_TRUE(is_payload(data, read->seed, read->offset));
    if (data.empty() && model_.partitions[read->partition].live_indexes.contains(read->index)) {
      ++model_.failed_read_count;
    }
    read->offset += data.size();
    if (data.empty() || read->offset == model_.finished_attempts.at(read->seed).payload_bytes) {
      reads_.erase(read);
    } else {
      continue_read(read);
    }
  });
}

const LogModel::Attempt& LogClient::record_commit(PartitionId partition, const EntryView& entry) {
  const auto seed = decode<uint64_t>(entry.metadata);
  const LogModel::Attempt& attempt = model_.finished_attempts.at(seed);
  EXPECT_EQ(std::tie(partition, entry.index, entry.key, entry.payload_bytes),
            std::tie(attempt.partition, attempt.index, attempt.key, attempt.payload_bytes));
  EXPECT_EQ(model_.partitions[partition].committed_seeds.try_emplace(entry.index, seed).first->second, seed)
      << "index " << entry.index << " of partition " << partition << " names two committed entries";
  return attempt;
}

bool LogClient::is_released_by_tail(PartitionId partition, EntryIndex index) const {
  const LogModel::Partition& expected = model_.partitions.at(partition);
  const uint64_t key = model_.finished_attempts.at(expected.committed_seeds.at(index)).key;
  return std::ranges::any_of(model_.finished_attempts, [&](const auto& seed_and_attempt) {
    const LogModel::Attempt& attempt = seed_and_attempt.second;
    return attempt.partition == partition && attempt.key == key && index < attempt.release_end_index &&
           attempt.index > expected.committed_index && attempt.index < log_.get_next_index(partition);
  });
}

}  // namespace eagerpipe
