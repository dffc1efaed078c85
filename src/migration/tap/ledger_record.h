#pragma once

#include <optional>

#include "eagerpipe/serialization.h"
#include "tap/file_ledger.h"

namespace eagerpipe {

/// Reads a record from a ledger's commit of `version` 1 (release 0.2.0), 2 or 3 (release 0.3.0). Returns nothing for a
/// removal. Throws FormatError.
std::optional<FileRecord> read_earlier_ledger_record(ByteReader& reader, uint32_t version);

}  // namespace eagerpipe
