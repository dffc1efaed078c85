#include "export/postgresql_schema.h"

#include <algorithm>
#include <array>
#include <vector>

#include <fmt/core.h>

#include "base/diagnostics.h"

namespace eagerpipe {
namespace {

struct Table {
  const char* name;
  /// Creates the table of release 0.1.0.
  const char* create;
  /// Makes it current, and adds `last_column`.
  const char* upgrade;
  const char* last_column;
  /// Follows `upgrade` unless the table is new. It fails even without rows if a publication needs a replica identity.
  const char* update_rows = nullptr;
  /// Finds a row that `update_rows` has left unchanged. A rule or a trigger can cause that without an error.
  const char* find_skipped_row = nullptr;
};

// Exporters lock the tables in this order. No statement may rewrite a table, as ALTER TYPE does: that is not MVCC-safe,
// so a concurrent pg_dump would find the table empty. The operator may have changed the type of `event` to json.
// As in find_event_interval, a plugin's other events may have any `flow` member.
// Release 0.1.0 numbered the rows of each piece of a result from 0.
constexpr auto kTables = std::to_array<Table>({
    {"eagerpipe_events",
     R"(CREATE TABLE eagerpipe_events (
          tenant text NOT NULL, stream_name text NOT NULL, generation bigint NOT NULL, sequence bigint NOT NULL,
          event_index integer NOT NULL, event_type text, timestamp timestamptz, event jsonb NOT NULL))",
     "ALTER TABLE eagerpipe_events ADD start_time timestamptz, ADD end_time timestamptz", "end_time",
     R"(UPDATE eagerpipe_events SET
          event_index = coalesce(substring(event->>'event_index' FROM '^[0-9]{1,9}$')::integer, event_index),
          start_time = CASE
            WHEN event_type IN ('flow', 'flow_update', 'alert')
              AND jsonb_typeof((event->'flow'->'start')::jsonb) = 'string'
            THEN (event->'flow'->>'start')::timestamptz ELSE timestamp END,
          end_time = CASE
            WHEN event_type IN ('flow', 'flow_update', 'alert')
              AND jsonb_typeof((event->'flow'->'end')::jsonb) = 'string'
            THEN (event->'flow'->>'end')::timestamptz ELSE timestamp END)",
     "SELECT FROM eagerpipe_events WHERE start_time IS NULL AND timestamp IS NOT NULL LIMIT 1"},
    {"eagerpipe_exporters",
     R"(CREATE TABLE eagerpipe_exporters (
          cluster_id text, consumer text, epoch bigint NOT NULL, PRIMARY KEY (cluster_id, consumer)))",
     "ALTER TABLE eagerpipe_exporters ADD first_consumer_id bigint, ADD tenant text", "tenant"},
    {"eagerpipe_cursors",
     R"(CREATE TABLE eagerpipe_cursors (
          cluster_id text, consumer text, partition integer, entry_index bigint NOT NULL,
          PRIMARY KEY (cluster_id, consumer, partition)))",
     "ALTER TABLE eagerpipe_cursors ADD stream_positions bytea", "stream_positions"},
});

}  // namespace

void prepare_schema(Database& database) {
  database.begin_transaction();
  database.execute("SELECT pg_advisory_xact_lock(hashtext('eagerpipe_schema'))");
  std::vector<Table> outdated_tables;
  bool has_older_table = false;
  for (const Table& table : kTables) {
    // CREATE TABLE IF NOT EXISTS would need the CREATE privilege even if the table exists.
    if (!database.has_rows("SELECT WHERE to_regclass($1) IS NOT NULL", {table.name})) {
      database.execute(table.create);
      outdated_tables.emplace_back(table).update_rows = nullptr;
    } else if (!database.has_rows("SELECT FROM pg_attribute WHERE attrelid = $1::regclass AND attname = $2",
                                  {table.name, table.last_column})) {
      outdated_tables.push_back(table);
      has_older_table = true;
    }
  }
  const auto is_owned = [&](const Table& table) {
    return database.has_rows("SELECT FROM pg_class WHERE oid = $1::regclass AND pg_has_role(relowner, 'USAGE')",
                             {table.name});
  };
  if (!std::ranges::all_of(outdated_tables, is_owned)) {
    throw Error(
        ExitCode::kBadConfiguration,
        "the tables are from release 0.1.0, and only their owner can upgrade them; run export once as that role");
  }
  if (has_older_table) {
    print_diagnostic("eagerpipe: upgrading the tables of an earlier release\n");
  }
  for (const Table& table : outdated_tables) {
    database.execute(table.upgrade);
    if (table.update_rows != nullptr) {
      database.execute(table.update_rows);
      if (database.has_rows(table.find_skipped_row, {})) {
        throw Error(ExitCode::kBadConfiguration,
                    fmt::format("the upgrade must update every row of {}, but a rule or a trigger prevents that; "
                                "nothing has changed; disable it, and run export once",
                                table.name));
      }
    }
  }
  if (has_older_table) {
    // A running exporter of another consumer would leave the new columns empty, so it must start again.
    database.execute("UPDATE eagerpipe_exporters SET epoch = epoch + 1");
  }
  database.execute("COMMIT");
}

}  // namespace eagerpipe
