#pragma once

#include <cstdint>

#include "export/postgresql_database.h"

namespace eagerpipe {

enum class SchemaVersion : uint8_t {
  /// The tables of release 0.1.0.
  kOriginal,
  /// Adds the events' start and end times, the exporters' source and the cursors' stream positions.
  kCurrent,
};

/// Creates the missing tables and upgrades the others, within the caller's transaction. It needs no privilege for
/// tables that are current. A role that does not own older tables leaves them as they are, so that its export goes on.
SchemaVersion prepare_schema(Database& database);

}  // namespace eagerpipe
