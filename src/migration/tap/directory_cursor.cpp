#include "migration/tap/directory_cursor.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/files.h"
#include "eagerpipe/serialization.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kCursorTimeFileName = "cursor-time";

/// When release 0.1.0 stored its cursor, in nanoseconds since 1970.
int64_t load_cursor_time_ns(const FileLedger& ledger) {
  const fs::path path = ledger.get_directory() / kCursorTimeFileName;
  return fs::exists(path) ? decode<int64_t>(to_bytes(read_file(path)))
                          : ledger.header.released_cursor->modification_time_ns;
}

}  // namespace

void store_directory_cursor(FileLedger& ledger, const FileCursor& cursor, fs::file_time_type write_time) {
  const int64_t time_ns = Duration(std::chrono::file_clock::to_sys(write_time).time_since_epoch()).count();
  write_private_file(ledger.get_directory() / kCursorTimeFileName, to_text(encode(time_ns)));
  ledger.header.released_cursor = cursor;
  ledger.commit(ledger.header.writer_state);
}

void migrate_directory_cursor(const fs::path& directory, bool is_followed, std::vector<uint64_t>& file_ids,
                              DirectoryIndex& index, const LiveContext& context) {
  FileLedger& ledger = *context.ledger;
  const std::optional<FileCursor> cursor = ledger.header.released_cursor;
  if (!cursor) {
    return;
  }
  const auto get_position = [&](uint64_t file_id) { return index.get_position(*index.find_file(file_id)); };
  std::ranges::sort(file_ids, std::less(), get_position);
  const int64_t cursor_time_ns = load_cursor_time_ns(ledger);
  // A compression keeps the modification time, and sets the change time. Any other suffix may be an unsent file's.
  const auto is_compressed_cursor_file = [&](uint64_t file_id) {
    const FileCursor position = get_position(file_id);
    return position.modification_time_ns == cursor->modification_time_ns &&
           (position.name == cursor->name + ".gz" || position.name == cursor->name + ".zst") &&
           index.find_file(file_id)->status.change_time_ns > cursor_time_ns;
  };
  auto [first, last] = std::ranges::equal_range(file_ids, *cursor, std::less(), get_position);
  if (const auto compressed = std::find_if(first, file_ids.end(), is_compressed_cursor_file);
      first == last && compressed != file_ids.end()) {
    std::rotate(first, compressed, compressed + 1);
    ++last;
  }
  // The cursor has nothing of its file's content. A rename keeps only the time, and a modification only the name.
  for (auto file_id = first; first == last && file_id != file_ids.end(); ++file_id) {
    const FileCursor position = get_position(*file_id);
    if ((position.modification_time_ns == cursor->modification_time_ns || position.name == cursor->name) &&
        index.get_record(*index.find_file(*file_id)).sent.offset == 0) {
      Reporter::print_notice(
          fmt::format("{:?} is sent from its start; if it is the file {:?} where version 0.1.0 stopped, renamed or "
                      "modified, its packets may be repeated",
                      (directory / position.name).string(), cursor->name));
    }
  }
  // Without --follow that version ignored the cursor, so it may be of another directory with the same name.
  if (!is_followed && first == last) {
    // A sent file is queued too while its status is unverified.
    const auto is_unsent = [&](uint64_t file_id) {
      const FileRecord& record = index.get_record(*index.find_file(file_id));
      return record.status.size > 0 && record.sent.offset == 0;
    };
    if (std::any_of(file_ids.begin(), first, is_unsent)) {
      Reporter::print_notice(
          fmt::format("{:?}, where version 0.1.0 stopped, is gone or modified, so the older files count as unsent; "
                      "any that it has sent may be repeated",
                      (directory / cursor->name).string()));
    }
    return;
  }
  const auto directory_time = std::chrono::file_clock::to_sys(fs::last_write_time(directory));
  const bool has_new_entries = directory_time.time_since_epoch() > Duration(cursor_time_ns);
  for (auto file_id = file_ids.begin(); file_id != last; ++file_id) {
    DirectoryIndex::File& file = *index.find_file(*file_id);
    if (file_id < first && has_new_entries && file.status.change_time_ns > cursor_time_ns) {
      ledger.edit_record(file.record_id).counted_packet_count = FileRecord::kWithheld;
    } else if (const auto reader = index.open_file(file, context.writer.get_read_bytes())) {
      reader->skip_records(file_id < first ? FileCursor::kWholeFile : cursor->offset, file.status.size);
      index.record_content(file, *reader);
      if (reader->get_fingerprint().offset > index.get_record(file).sent.offset) {
        ledger.edit_record(file.record_id).sent = reader->get_fingerprint();
      }
    }
  }
  Reporter::print_notice(
      fmt::format("continuing from {:?}, where version 0.1.0 stopped; the older files that it saw count as sent",
                  (directory / cursor->name).string()));
  ledger.header.released_cursor = std::nullopt;
  context.writer.publish();
}

void report_withheld_files(const fs::path& directory, const LiveContext& context) {
  const FileLedger& ledger = *context.ledger;
  for (const auto& [id, record] : ledger.get_records()) {
    if (record.state == FileRecord::State::kPresent && is_withheld(ledger, record)) {
      context.reporter.report_failure(
          {ExitCode::kFailure,
           fmt::format("{:?} is not sent: it is older than the last file that version 0.1.0 sent, but has arrived or "
                       "changed since; touch it to send it, or remove it if it was sent",
                       (directory / record.name).string())});
    }
  }
}

bool is_withheld(const FileLedger& ledger, const FileRecord& record) {
  return std::ranges::any_of(ledger.find_records(record.seen.get_key()), [&](const FileRecord* other) {
    return other->counted_packet_count == FileRecord::kWithheld &&
           other->status.modification_time_ns == record.status.modification_time_ns;
  });
}

}  // namespace eagerpipe
