#pragma once

#include "export/postgresql_database.h"

namespace eagerpipe {

/// Creates the missing tables and upgrades those of release 0.1.0, in one transaction. It needs no privilege for tables
/// that are current. Throws Error (kBadConfiguration) if the role does not own older ones.
void prepare_schema(Database& database);

}  // namespace eagerpipe
