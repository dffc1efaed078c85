// Release 0.1.0 stored only a cursor for a directory. These functions turn it into a ledger's records.
#pragma once

#include "tap/directory_index.h"
#include "tap/live_input.h"

namespace eagerpipe {

/// Commits `cursor`, which was written at `write_time`, to `ledger`.
void store_directory_cursor(FileLedger& ledger, const FileCursor& cursor, std::filesystem::file_time_type write_time);
/// Records the files before the ledger's cursor as sent, if it has one. `file_ids` are the pending files, and get the
/// cursor's order.
void migrate_directory_cursor(const std::filesystem::path& directory, bool is_followed, std::vector<uint64_t>& file_ids,
                              DirectoryIndex& index, const LiveContext& context);
/// Whether the cursor cannot tell if the content of `record` was sent.
bool is_withheld(const FileLedger& ledger, const FileRecord& record);
void report_withheld_files(const std::filesystem::path& directory, const LiveContext& context);

}  // namespace eagerpipe
