// A commit is one transaction, which copies its events, verifies the state that it continues, and updates its cursors.
// An exporter starts by replacing the consumer's epoch, which waits for the transactions of earlier exporters and makes
// their later ones fail. The epoch is random, because a restore of the database would make a counter repeat.
//
// While any session holds an old snapshot, PostgreSQL keeps every replaced row, and a lookup visits all that had its
// key. So each update gives a cursor another key, and a commit reads only exact keys (journal/export.md).
#include <iterator>
#include <random>
#include <utility>

#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "export/copy_format.h"
#include "export/export_target.h"
#include "export/line_keys.h"
#include "export/postgresql_schema.h"
#include "protocol/event_lines.h"

namespace eagerpipe {
namespace {

constexpr BatchLimits kTransactionLimits{16U << 20, 500ms};
constexpr size_t kCopyBufferBytes = 128U << 10;

/// The column `stream_positions`.
struct StoredPositions : PartitionProgress {
  template <class Archive>
  void serialize(Archive& archive) {
    archive(streams);
    serialize_appended(archive, unfinished_lines);
    serialize_position_extensions(archive, streams);
    serialize_appended(archive, skipped_ranges);
    serialize_appended(archive, ended_origins);
    serialize_appended(archive, key_history);
  }
};

/// Precedes StoredPositions since release 0.4.0. Earlier exporters, which would misread the keys, refuse it as a count.
constexpr const char* kPositionsPrefixHex = "ffffffff";

/// The column `partition` is a row's key: the PartitionId, plus this step for each update, modulo 2^31.
constexpr uint32_t kKeyStep = 1U << 16;
constexpr uint32_t kKeyModulus = 1U << 31;

struct StoredCursor {
  uint32_t key = 0;
  uint64_t index = 0;
};

template <class Range>
std::string format_array(const Range& values) {
  return fmt::format("{{{}}}", fmt::join(values, ","));
}

std::string format_cluster_id(uint64_t cluster_id) {
  return fmt::format("{:016x}", cluster_id);
}

std::string generate_epoch() {
  std::random_device device;
  return std::to_string(std::uniform_int_distribution<int64_t>(1, INT64_MAX / 2)(device));
}

/// From the columns `first_consumer_id` and `tenant`, which are the first two.
std::optional<ExportSource> parse_source(const QueryResult& rows, int row) {
  if (PQgetisnull(rows.get(), row, 0) != 0) {
    return std::nullopt;
  }
  return ExportSource{std::stoull(PQgetvalue(rows.get(), row, 0)), PQgetvalue(rows.get(), row, 1)};
}

class PostgresqlTarget final : public ExportTarget {
 public:
  PostgresqlTarget(std::string url, const ExportKey& key)
      : url_(std::move(url)), cluster_id_(format_cluster_id(key.cluster_id)), consumer_name_(key.consumer_name) {
    Database database(url_);
    prepare_schema(database);
    database.begin_transaction();
    // New shared row locks overtake a waiting update, but not a waiting advisory lock.
    database.execute("SELECT pg_advisory_xact_lock(hashtext($1), hashtext($2))",
                     {cluster_id_.c_str(), consumer_name_.c_str()});
    const QueryResult exporter = database.execute(
        "INSERT INTO eagerpipe_exporters VALUES ($1, $2, $3) "
        "ON CONFLICT (cluster_id, consumer) DO UPDATE SET epoch = $3 RETURNING first_consumer_id, tenant",
        {cluster_id_.c_str(), consumer_name_.c_str(), epoch_.c_str()});
    database.execute("COMMIT");
    initial_state_.source = parse_source(exporter, 0);
    load_progress(database);
  }

  const ExportState& get_initial_state() const override { return initial_state_; }
  BatchLimits get_batch_limits() const override { return kTransactionLimits; }
  std::unique_ptr<BatchWriter> create_writer(PartitionShare share) override {
    return std::make_unique<Writer>(*this, share);
  }

  void store_source(const ExportSource& source) override {
    Database database(url_);
    database.begin_transaction();
    database.execute(
        "UPDATE eagerpipe_exporters SET first_consumer_id = $4, tenant = $5 "
        "WHERE cluster_id = $1 AND consumer = $2 AND epoch = $3",
        {cluster_id_.c_str(), consumer_name_.c_str(), epoch_.c_str(), std::to_string(source.consumer_id).c_str(),
         source.tenant.c_str()});
    database.execute("COMMIT");
  }

 private:
  class Writer final : public BatchWriter {
   public:
    Writer(const PostgresqlTarget& target, PartitionShare share) : target_(target), database_(target.url_) {
      for (const auto& [partition, cursor] : target.initial_cursors_) {
        if (partition % share.count == share.index) {
          cursors_[partition] = cursor;
        }
      }
    }

    void append(const ResultHeader& header, ByteView lines) override {
      if (!std::exchange(is_copying_, true)) {
        database_.begin_transaction();
        database_.execute(
            "COPY eagerpipe_events (tenant, stream_name, generation, "
            "sequence, event_index, event_type, timestamp, start_time, end_time, event) FROM STDIN");
      }
      std::string stream_columns;
      append_column(stream_columns, header.stream.tenant);
      append_column(stream_columns, header.stream.name);
      uint64_t event_index = 0;
      std::string buffer;
      for_each_line(lines, [&](std::string_view line) {
        const std::string_view fields = normalize_line(line, buffer);
        event_index = find_event_index(fields).value_or(event_index);
        fmt::format_to(std::back_inserter(rows_), "{}{}\t{}\t{}\t", stream_columns, header.stream.generation,
                       header.sequence, event_index++);
        const std::string_view event_type = find_event_type(fields);
        const EventInterval interval = find_event_interval(fields, event_type);
        append_column(rows_, event_type);
        for (const std::string_view time : {find_timestamp(fields), interval.start, interval.end}) {
          append_time_column(rows_, time);
        }
        append_json_column(rows_, line, event_type);
        if (rows_.size() >= kCopyBufferBytes) {
          send_rows();
        }
      });
    }

    void commit(const ProgressMap& changes, BatchEnd /*end*/) override {
      if (std::exchange(is_copying_, false)) {
        send_rows();
        database_.end_copy();
      } else {
        database_.begin_transaction();
      }
      verify_state();
      store_progress(changes);
      database_.execute("COMMIT");
    }

    void verify_state() override {
      std::vector<uint32_t> keys;
      uint64_t index_sum = 0;
      for (const auto& [partition, cursor] : cursors_) {
        keys.push_back(cursor.key);
        index_sum += cursor.index;
      }
      // Unlike a join, a scalar subquery is never planned as a scan of all the consumer's rows.
      const QueryResult exporter = database_.execute(
          "SELECT (SELECT coalesce(sum((SELECT entry_index FROM eagerpipe_cursors "
          "WHERE cluster_id = $1 AND consumer = $2 AND partition = keys.key)), 0) % 18446744073709551616 "
          "FROM unnest($4::integer[]) AS keys (key)) "
          "FROM eagerpipe_exporters, pg_advisory_xact_lock_shared(hashtext($1), hashtext($2)) "
          "WHERE cluster_id = $1 AND consumer = $2 AND epoch = $3 FOR SHARE OF eagerpipe_exporters",
          {target_.cluster_id_.c_str(), target_.consumer_name_.c_str(), target_.epoch_.c_str(),
           format_array(keys).c_str()});
      if (PQntuples(exporter.get()) == 0) {
        throw Error(
            ExitCode::kFailure,
            fmt::format(
                "another process has taken over the export of consumer {}, or has upgraded or restored the tables",
                target_.consumer_name_));
      }
      if (std::stoull(PQgetvalue(exporter.get(), 0, 0)) != index_sum) {
        throw Error(ExitCode::kFailure,
                    "eagerpipe_cursors was changed or restored during the export; start the export again");
      }
    }

   private:
    void send_rows() {
      database_.put_copy_data(rows_);
      rows_.clear();
    }

    void store_progress(const ProgressMap& changes) {
      std::vector<uint32_t> previous_keys;
      std::vector<uint64_t> indexes;
      std::vector<std::string> positions;
      for (const auto& [partition, progress] : changes) {
        const auto [cursor, is_new] = cursors_.try_emplace(partition, StoredCursor{partition});
        const uint32_t key = previous_keys.emplace_back(cursor->second.key);
        cursor->second = {is_new ? key : (key + kKeyStep) % kKeyModulus, progress.index};
        indexes.push_back(progress.index);
        const Bytes bytes = encode(StoredPositions{progress});
        positions.push_back(kPositionsPrefixHex + absl::BytesToHexString(std::string(to_text(bytes))));
      }
      const char* const statement =
          "INSERT INTO eagerpipe_cursors SELECT $1, $2, key, entry_index, decode(positions, 'hex') "
          "FROM unnest($3::integer[], $4::bigint[], $5::text[]) AS changes (key, entry_index, positions) "
          "ON CONFLICT (cluster_id, consumer, partition) "
          "DO UPDATE SET partition = (excluded.partition + $6::bigint) % $7::bigint, "
          "entry_index = excluded.entry_index, stream_positions = excluded.stream_positions";
      database_.execute(
          statement, {target_.cluster_id_.c_str(), target_.consumer_name_.c_str(), format_array(previous_keys).c_str(),
                      format_array(indexes).c_str(), format_array(positions).c_str(), std::to_string(kKeyStep).c_str(),
                      std::to_string(kKeyModulus).c_str()});
    }

    const PostgresqlTarget& target_;
    /// The rows of this writer's share. An earlier state of the table lacks one of their keys.
    std::map<PartitionId, StoredCursor> cursors_;
    Database database_;
    std::string rows_;
    bool is_copying_ = false;
  };

  void load_progress(Database& database) {
    const QueryResult rows = database.execute(
        "SELECT partition, entry_index, encode(stream_positions, 'hex') "
        "FROM eagerpipe_cursors WHERE cluster_id = $1 AND consumer = $2",
        {cluster_id_.c_str(), consumer_name_.c_str()});
    for (int row = 0; row < PQntuples(rows.get()); ++row) {
      StoredPositions progress{{.key_history = make_unknown_key_history()}};
      if (PQgetisnull(rows.get(), row, 2) == 0) {
        const std::string bytes =
            absl::HexStringToBytes(absl::StripPrefix(PQgetvalue(rows.get(), row, 2), kPositionsPrefixHex));
        ByteReader{to_bytes(bytes)}(progress);
      }
      progress.index = std::stoull(PQgetvalue(rows.get(), row, 1));
      const uint32_t key = std::stoul(PQgetvalue(rows.get(), row, 0));
      initial_cursors_[key % kKeyStep] = {key, progress.index};
      initial_state_.partitions[key % kKeyStep] = std::move(progress);
    }
  }

  std::string url_;
  std::string cluster_id_;
  std::string consumer_name_;
  std::string epoch_ = generate_epoch();
  ExportState initial_state_;
  std::map<PartitionId, StoredCursor> initial_cursors_;
};

}  // namespace

ExportSources list_postgresql_sources(const std::string& url, uint64_t cluster_id) {
  Database database(url);
  prepare_schema(database);
  const QueryResult rows = database.execute(
      "SELECT first_consumer_id, tenant, consumer FROM eagerpipe_exporters WHERE cluster_id = $1 AND "
      "(tenant IS NOT NULL OR consumer IN (SELECT consumer FROM eagerpipe_cursors WHERE cluster_id = $1))",
      {format_cluster_id(cluster_id).c_str()});
  ExportSources sources;
  for (int row = 0; row < PQntuples(rows.get()); ++row) {
    sources[PQgetvalue(rows.get(), row, 2)] = parse_source(rows, row);
  }
  return sources;
}

std::unique_ptr<ExportTarget> open_postgresql_target(const std::string& url, const ExportKey& key) {
  return std::make_unique<PostgresqlTarget>(url, key);
}

}  // namespace eagerpipe
