// A commit is one transaction, which copies its events and updates its cursors. An exporter starts by incrementing the
// consumer's epoch, which waits for the transactions of earlier exporters and makes their later ones fail.
#include <iterator>
#include <utility>

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "export/copy_format.h"
#include "export/event_lines.h"
#include "export/export_target.h"
#include "export/postgresql_schema.h"

namespace eagerpipe {
namespace {

constexpr BatchLimits kTransactionLimits{16U << 20, 500ms};
constexpr size_t kCopyBufferBytes = 128U << 10;

class PostgresqlTarget final : public ExportTarget {
 public:
  PostgresqlTarget(std::string url, const ExportKey& key)
      : url_(std::move(url)), cluster_id_(fmt::format("{:016x}", key.cluster_id)), consumer_name_(key.consumer_name) {
    Database database(url_);
    database.execute("BEGIN ISOLATION LEVEL READ COMMITTED");
    is_schema_current_ = prepare_schema(database) == SchemaVersion::kCurrent;
    const QueryResult exporter =
        database.execute(fmt::format("INSERT INTO eagerpipe_exporters VALUES ($1, $2, 1) "
                                     "ON CONFLICT (cluster_id, consumer) DO UPDATE SET epoch = "
                                     "eagerpipe_exporters.epoch + 1 RETURNING epoch, {}",
                                     is_schema_current_ ? "first_consumer_id, tenant" : "NULL")
                             .c_str(),
                         {cluster_id_.c_str(), consumer_name_.c_str()});
    database.execute("COMMIT");
    epoch_ = PQgetvalue(exporter.get(), 0, 0);
    if (PQgetisnull(exporter.get(), 0, 1) == 0) {
      initial_state_.source = {std::stoull(PQgetvalue(exporter.get(), 0, 1)), PQgetvalue(exporter.get(), 0, 2)};
    }
    load_progress(database);
  }

  const ExportState& get_initial_state() const override { return initial_state_; }
  BatchLimits get_batch_limits() const override { return kTransactionLimits; }
  std::unique_ptr<BatchWriter> create_writer() override { return std::make_unique<Writer>(*this); }

  void store_source(const ExportSource& source) override {
    if (is_schema_current_) {
      Database(url_).execute(
          "UPDATE eagerpipe_exporters SET first_consumer_id = $4, tenant = $5 "
          "WHERE cluster_id = $1 AND consumer = $2 AND epoch = $3",
          {cluster_id_.c_str(), consumer_name_.c_str(), epoch_.c_str(), std::to_string(source.consumer_id).c_str(),
           source.tenant.c_str()});
    }
  }

 private:
  class Writer final : public BatchWriter {
   public:
    explicit Writer(const PostgresqlTarget& target) : target_(target), database_(target.url_) {}

    void append(const ResultHeader& header, ByteView lines) override {
      if (!std::exchange(is_copying_, true)) {
        database_.execute(fmt::format("BEGIN; COPY eagerpipe_events (tenant, stream_name, generation, sequence, "
                                      "event_index, event_type, timestamp, {}event) FROM STDIN",
                                      target_.is_schema_current_ ? "start_time, end_time, " : "")
                              .c_str());
      }
      std::string stream_columns;
      append_column(stream_columns, header.stream.tenant);
      append_column(stream_columns, header.stream.name);
      uint64_t event_index = header.result_offset == 0 ? 0 : find_event_index(to_text(lines));
      for_each_line(lines, [&](std::string_view line) {
        fmt::format_to(std::back_inserter(rows_), "{}{}\t{}\t{}\t", stream_columns, header.stream.generation,
                       header.sequence, event_index++);
        const std::string_view event_type = find_event_type(line);
        append_column(rows_, event_type);
        append_column(rows_, find_timestamp(line));
        if (target_.is_schema_current_) {
          const EventInterval interval = find_event_interval(line, event_type);
          append_column(rows_, interval.start);
          append_column(rows_, interval.end);
        }
        append_json_column(rows_, line);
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
        database_.execute("BEGIN");
      }
      if (!database_.has_rows(
              "SELECT FROM eagerpipe_exporters WHERE cluster_id = $1 AND consumer = $2 AND epoch = $3 FOR SHARE",
              {target_.cluster_id_.c_str(), target_.consumer_name_.c_str(), target_.epoch_.c_str()})) {
        throw Error(ExitCode::kFailure,
                    fmt::format("another process has taken over the export of consumer {}, or has upgraded the tables",
                                target_.consumer_name_));
      }
      store_progress(changes);
      database_.execute("COMMIT");
    }

   private:
    void send_rows() {
      database_.put_copy_data(rows_);
      rows_.clear();
    }

    void store_progress(const ProgressMap& changes) {
      std::vector<PartitionId> partitions;
      std::vector<uint64_t> indexes;
      std::vector<std::string> positions;
      for (const auto& [partition, progress] : changes) {
        partitions.push_back(partition);
        indexes.push_back(progress.index);
        const Bytes bytes = encode(progress.streams);
        positions.push_back(absl::BytesToHexString(std::string(to_text(bytes))));
      }
      const bool has_positions = target_.is_schema_current_;
      const std::string statement = fmt::format(
          "INSERT INTO eagerpipe_cursors SELECT $1, $2, partition, entry_index{} "
          "FROM unnest($3::integer[], $4::bigint[], $5::text[]) AS changes (partition, entry_index, positions) "
          "ON CONFLICT (cluster_id, consumer, partition) DO UPDATE SET entry_index = excluded.entry_index{}",
          has_positions ? ", decode(positions, 'hex')" : "",
          has_positions ? ", stream_positions = excluded.stream_positions" : "");
      const auto format_array = [](const auto& values) { return fmt::format("{{{}}}", fmt::join(values, ",")); };
      database_.execute(statement.c_str(),
                        {target_.cluster_id_.c_str(), target_.consumer_name_.c_str(), format_array(partitions).c_str(),
                         format_array(indexes).c_str(), format_array(positions).c_str()});
    }

    const PostgresqlTarget& target_;
    Database database_;
    std::string rows_;
    bool is_copying_ = false;
  };

  void load_progress(Database& database) {
    const std::string query =
        fmt::format("SELECT partition, entry_index, {} FROM eagerpipe_cursors WHERE cluster_id = $1 AND consumer = $2",
                    is_schema_current_ ? "encode(stream_positions, 'hex')" : "NULL");
    const QueryResult rows = database.execute(query.c_str(), {cluster_id_.c_str(), consumer_name_.c_str()});
    for (int row = 0; row < PQntuples(rows.get()); ++row) {
      PartitionProgress& progress = initial_state_.partitions[std::stoul(PQgetvalue(rows.get(), row, 0))];
      progress.index = std::stoull(PQgetvalue(rows.get(), row, 1));
      if (PQgetisnull(rows.get(), row, 2) == 0) {
        const std::string bytes = absl::HexStringToBytes(PQgetvalue(rows.get(), row, 2));
        progress.streams = decode<std::vector<StreamPosition>>(to_bytes(bytes));
      }
    }
  }

  std::string url_;
  std::string cluster_id_;
  std::string consumer_name_;
  std::string epoch_;
  bool is_schema_current_ = false;
  ExportState initial_state_;
};

}  // namespace

std::unique_ptr<ExportTarget> open_postgresql_target(const std::string& url, const ExportKey& key) {
  return std::make_unique<PostgresqlTarget>(url, key);
}

}  // namespace eagerpipe
