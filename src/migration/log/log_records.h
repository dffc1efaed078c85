// Reads the log records of segment versions 1 to 3, which releases 0.1.0 to 0.3.0 wrote. No file is rewritten: each
// start converts the old records in memory, until compaction has freed their segments.
#pragma once

#include "storage/segment_format.h"

namespace eagerpipe::migration {

/// Returns the body that a record of an earlier `version` has in the current one. Throws FormatError.
Bytes upgrade_log_record(LogRecordType type, uint8_t version, ByteView body);

}  // namespace eagerpipe::migration
