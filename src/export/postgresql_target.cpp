// A batch is one transaction, which copies its events and updates its cursors. An exporter starts by incrementing the
// consumer's epoch, which waits for the transactions of earlier exporters and makes their later ones fail.
#include <array>
#include <initializer_list>
#include <iterator>
#include <utility>

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <libpq-fe.h>

#include "base/error.h"
#include "export/copy_format.h"
#include "export/event_lines.h"
#include "export/export_target.h"

namespace eagerpipe {
namespace {

constexpr BatchLimits kTransactionLimits{16U << 20, 500ms};
constexpr size_t kCopyBufferBytes = 128U << 10;

constexpr const char* kCreateTables = R"(
  SET LOCAL client_min_messages = warning;
  SELECT pg_advisory_xact_lock(hashtext('eagerpipe_schema'));
  CREATE TABLE IF NOT EXISTS eagerpipe_events (
    tenant text NOT NULL, stream_name text NOT NULL, generation bigint NOT NULL, sequence bigint NOT NULL,
    event_index integer NOT NULL, event_type text, timestamp timestamptz, event jsonb NOT NULL);
  CREATE TABLE IF NOT EXISTS eagerpipe_exporters (
    cluster_id text, consumer text, epoch bigint NOT NULL, PRIMARY KEY (cluster_id, consumer));
  CREATE TABLE IF NOT EXISTS eagerpipe_cursors (
    cluster_id text, consumer text, partition integer, entry_index bigint NOT NULL,
    PRIMARY KEY (cluster_id, consumer, partition)))";

using Result = std::unique_ptr<PGresult, decltype(&PQclear)>;

class Database {
 public:
  explicit Database(const std::string& url) : connection_(connect(url), PQfinish) {
    if (PQstatus(connection_.get()) != CONNECTION_OK) {
      throw_error(ExitCode::kUnreachable);
    }
    // The sink deletes results once a commit has returned.
    execute(
        "SELECT set_config('synchronous_commit', 'local', false) WHERE current_setting('synchronous_commit') = 'off'");
  }

  Result execute(const char* statements) { return check(PQexec(connection_.get(), statements)); }

  Result execute(const char* statement, std::initializer_list<const char*> parameters) {
    return check(PQexecParams(connection_.get(), statement, parameters.size(), nullptr, parameters.begin(), nullptr,
                              nullptr, 0));
  }

  void put_copy_data(std::string_view data) {
    if (PQputCopyData(connection_.get(), data.data(), data.size()) != 1) {
      throw_error(ExitCode::kFailure);
    }
  }

  void end_copy() {
    PQputCopyEnd(connection_.get(), nullptr);
    check(PQgetResult(connection_.get()));
  }

 private:
  static PGconn* connect(const std::string& url) {
    // Settings before `dbname` are defaults for the URL, and those after it override it.
    const std::array<const char*, 5> keys{"connect_timeout", "fallback_application_name", "dbname", "client_encoding"};
    const std::array<const char*, 5> values{"10", "eagerpipe", url.c_str(), "UTF8"};
    return PQconnectdbParams(keys.data(), values.data(), 1);
  }

  [[noreturn]] void throw_error(ExitCode exit_code) const {
    std::string message = PQerrorMessage(connection_.get());
    absl::StripTrailingAsciiWhitespace(&message);
    throw Error(exit_code, "PostgreSQL: " + message);
  }

  Result check(PGresult* raw_result) const {
    Result result(raw_result, PQclear);
    const ExecStatusType status = PQresultStatus(raw_result);
    if (status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK && status != PGRES_COPY_IN) {
      throw_error(ExitCode::kFailure);
    }
    return result;
  }

  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
};

class PostgresqlTarget final : public ExportTarget {
 public:
  PostgresqlTarget(std::string url, const ExportKey& key)
      : url_(std::move(url)), cluster_id_(fmt::format("{:016x}", key.cluster_id)), consumer_name_(key.consumer_name) {
    Database database(url_);
    database.execute("BEGIN");
    database.execute(kCreateTables);
    database.execute("COMMIT");
    const Result epoch = database.execute(
        "INSERT INTO eagerpipe_exporters VALUES ($1, $2, 1) ON CONFLICT (cluster_id, consumer) "
        "DO UPDATE SET epoch = eagerpipe_exporters.epoch + 1 RETURNING epoch",
        {cluster_id_.c_str(), consumer_name_.c_str()});
    epoch_ = PQgetvalue(epoch.get(), 0, 0);
    const Result rows =
        database.execute("SELECT partition, entry_index FROM eagerpipe_cursors WHERE cluster_id = $1 AND consumer = $2",
                         {cluster_id_.c_str(), consumer_name_.c_str()});
    for (int row = 0; row < PQntuples(rows.get()); ++row) {
      cursors_.push_back({static_cast<PartitionId>(std::stoul(PQgetvalue(rows.get(), row, 0))),
                          std::stoull(PQgetvalue(rows.get(), row, 1))});
    }
  }

  std::vector<PartitionCursor> get_cursors() const override { return cursors_; }
  BatchLimits get_batch_limits() const override { return kTransactionLimits; }
  std::unique_ptr<BatchWriter> create_writer() override { return std::make_unique<Writer>(*this); }

 private:
  class Writer final : public BatchWriter {
   public:
    explicit Writer(const PostgresqlTarget& target) : target_(target), database_(target.url_) {}

    void append(const ResultHeader& header, ByteView lines) override {
      if (!std::exchange(is_copying_, true)) {
        database_.execute(
            "BEGIN; COPY eagerpipe_events (tenant, stream_name, generation, sequence, event_index, event_type, "
            "timestamp, event) FROM STDIN");
      }
      std::string stream_columns;
      append_column(stream_columns, header.stream.tenant);
      append_column(stream_columns, header.stream.name);
      size_t event_index = 0;
      for_each_line(lines, [&](std::string_view line) {
        fmt::format_to(std::back_inserter(rows_), "{}{}\t{}\t{}\t", stream_columns, header.stream.generation,
                       header.sequence, event_index++);
        append_column(rows_, find_event_type(line));
        append_column(rows_, find_timestamp(line));
        append_json_column(rows_, line);
        if (rows_.size() >= kCopyBufferBytes) {
          send_rows();
        }
      });
    }

    void commit(const std::vector<PartitionCursor>& cursors) override {
      send_rows();
      database_.end_copy();
      is_copying_ = false;
      const char* const cluster_id = target_.cluster_id_.c_str();
      const char* const consumer = target_.consumer_name_.c_str();
      const Result owner = database_.execute(
          "SELECT FROM eagerpipe_exporters WHERE cluster_id = $1 AND consumer = $2 AND epoch = $3 FOR SHARE",
          {cluster_id, consumer, target_.epoch_.c_str()});
      if (PQntuples(owner.get()) != 1) {
        throw Error(ExitCode::kFailure,
                    fmt::format("another process has taken over the export of consumer {}", consumer));
      }
      std::vector<PartitionId> partitions;
      std::vector<uint64_t> indexes;
      for (const PartitionCursor& cursor : cursors) {
        partitions.push_back(cursor.partition);
        indexes.push_back(cursor.index);
      }
      database_.execute(
          "INSERT INTO eagerpipe_cursors SELECT $1, $2, * FROM unnest($3::integer[], $4::bigint[]) "
          "ON CONFLICT (cluster_id, consumer, partition) DO UPDATE SET entry_index = excluded.entry_index",
          {cluster_id, consumer, fmt::format("{{{}}}", fmt::join(partitions, ",")).c_str(),
           fmt::format("{{{}}}", fmt::join(indexes, ",")).c_str()});
      database_.execute("COMMIT");
    }

   private:
    void send_rows() {
      database_.put_copy_data(rows_);
      rows_.clear();
    }

    const PostgresqlTarget& target_;
    Database database_;
    std::string rows_;
    bool is_copying_ = false;
  };

  std::string url_;
  std::string cluster_id_;
  std::string consumer_name_;
  std::string epoch_;
  std::vector<PartitionCursor> cursors_;
};

}  // namespace

std::unique_ptr<ExportTarget> open_postgresql_target(const std::string& url, const ExportKey& key) {
  return std::make_unique<PostgresqlTarget>(url, key);
}

}  // namespace eagerpipe
