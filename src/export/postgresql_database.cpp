#include "export/postgresql_database.h"

#include <array>

#include <absl/strings/ascii.h>
#include <fmt/core.h>

namespace eagerpipe {
namespace {

PGconn* connect(const std::string& url) {
  // Settings before `dbname` are defaults for the URL, and those after it override it.
  // With these, a silent server ends the connection after a minute.
  const std::array<const char*, 8> keys{"connect_timeout",  "keepalives_idle",           "keepalives_interval",
                                        "tcp_user_timeout", "fallback_application_name", "dbname",
                                        "client_encoding"};
  const std::array<const char*, 8> values{"10", "10", "5", "60000", "eagerpipe", url.c_str(), "UTF8"};
  return PQconnectdbParams(keys.data(), values.data(), 1);
}

}  // namespace

Database::Database(const std::string& url) : connection_(connect(url), PQfinish) {
  if (PQstatus(connection_.get()) != CONNECTION_OK) {
    throw_error(ExitCode::kUnreachable);
  }
  // With any other encoding, one packet with a character that the server cannot convert would stop the export for good.
  const QueryResult result = execute("SHOW server_encoding");
  if (const std::string_view encoding = PQgetvalue(result.get(), 0, 0); encoding != "UTF8") {
    throw Error(ExitCode::kBadConfiguration,
                fmt::format("PostgreSQL: the database's encoding is {}, which cannot hold every event; use one made "
                            "with CREATE DATABASE name ENCODING 'UTF8' TEMPLATE template0",
                            encoding));
  }
}

void Database::begin_transaction() {
  // Settings of the session would not last behind a connection pooler.
  execute(
      // A statement that has waited for a lock must see what the lock's holder has committed.
      "BEGIN ISOLATION LEVEL READ COMMITTED;"
      // The sink deletes results once a commit has returned.
      "SELECT set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'local'), true);"
      // An exporter that vanishes must not keep its locks from its successor.
      "SET LOCAL idle_in_transaction_session_timeout = '20s';"
      "SET LOCAL tcp_keepalives_idle = 10; SET LOCAL tcp_keepalives_interval = 5");
}

QueryResult Database::execute(const char* statements) {
  return check(PQexec(connection_.get(), statements));
}

QueryResult Database::execute(const char* statement, std::initializer_list<const char*> parameters) {
  return check(
      PQexecParams(connection_.get(), statement, parameters.size(), nullptr, parameters.begin(), nullptr, nullptr, 0));
}

void Database::put_copy_data(std::string_view data) {
  if (PQputCopyData(connection_.get(), data.data(), data.size()) != 1) {
    throw_error(ExitCode::kFailure);
  }
}

void Database::end_copy() {
  PQputCopyEnd(connection_.get(), nullptr);
  check(PQgetResult(connection_.get()));
}

void Database::throw_error(ExitCode exit_code) const {
  std::string message = PQerrorMessage(connection_.get());
  absl::StripTrailingAsciiWhitespace(&message);
  throw Error(exit_code, "PostgreSQL: " + message);
}

QueryResult Database::check(PGresult* raw_result) const {
  QueryResult result(raw_result, PQclear);
  const ExecStatusType status = PQresultStatus(raw_result);
  if (status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK && status != PGRES_COPY_IN) {
    throw_error(ExitCode::kFailure);
  }
  return result;
}

}  // namespace eagerpipe
