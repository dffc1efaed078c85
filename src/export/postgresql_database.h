#pragma once

#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>

#include <libpq-fe.h>

#include "base/error.h"

namespace eagerpipe {

using QueryResult = std::unique_ptr<PGresult, decltype(&PQclear)>;

/// One connection, whose transactions are durable. Methods throw Error with the server's message.
class Database {
 public:
  /// `url` is a libpq connection URI. Throws Error (kBadConfiguration) if the database's encoding is not UTF8.
  explicit Database(const std::string& url);

  void begin_transaction();
  QueryResult execute(const char* statements);
  QueryResult execute(const char* statement, std::initializer_list<const char*> parameters);
  bool has_rows(const char* query, std::initializer_list<const char*> parameters) {
    return PQntuples(execute(query, parameters).get()) > 0;
  }

  void put_copy_data(std::string_view data);
  void end_copy();

 private:
  [[noreturn]] void throw_error(ExitCode exit_code) const;
  QueryResult check(PGresult* raw_result) const;

  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
};

}  // namespace eagerpipe
