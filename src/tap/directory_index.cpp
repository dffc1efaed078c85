#include "tap/directory_index.h"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <ranges>

#include <fcntl.h>
#include <fmt/core.h>

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;
using State = FileRecord::State;

/// Enough for most first packets.
constexpr size_t kPeekBytes = 4096;
/// Files stay open so that following them reads nothing twice.
constexpr size_t kMaxOpenFileCount = 64;
constexpr Duration kReadRetryDelay = 2s;
/// A file beside a newer one of its series may still be a second writer's, unless it is this old.
constexpr Duration kAbandonedFileAge = 1h;

int64_t get_wall_time_ns() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::string remove_digits(std::string name) {
  std::erase_if(name, [](char character) { return character >= '0' && character <= '9'; });
  return name;
}

uint64_t compute_series_id(const std::string& name) {
  return std::hash<std::string>()(remove_digits(name));
}

/// Whether the fingerprints cannot be of one capture.
bool have_different_content(const Fingerprint& left, const Fingerprint& right) {
  if (left.get_key() != 0 && right.get_key() != 0) {
    return !left.is_compatible(right);
  }
  // Only one has a packet, within a length that both cover.
  return left.get_key() != right.get_key() &&
         std::max(left.first_packet_end, right.first_packet_end) <= std::min(left.offset, right.offset);
}

void close_readers(DirectoryIndex::File& file, const CaptureFile* kept_reader = nullptr) {
  file.sender = file.sender.get() == kept_reader ? std::move(file.sender) : nullptr;
  file.counter = file.counter.get() == kept_reader ? std::move(file.counter) : nullptr;
}

}  // namespace

DirectoryIndex::DirectoryIndex(const fs::path& directory, bool is_followed, FileLedger& ledger, SpoolWriter& writer,
                               Reporter& reporter)
    : directory_(directory), is_followed_(is_followed), ledger_(ledger), writer_(writer), reporter_(reporter) {
  // Another directory of the same name has not lost the files that this one lacks.
  const std::string path = fs::canonical(directory);
  const bool is_same_directory = std::exchange(ledger_.header.input_directory, path) == path;
  for (const auto& [id, record] : ledger_.get_records()) {
    if (record.state == State::kGone) {
      gone_listings_by_id_[id] = 0;
    } else if (record.state == State::kPresent && is_same_directory) {
      // The first listing identifies each unsent file again, for the time of its first packet.
      files_[record.file_id] = {.record_id = id,
                                .series_id = compute_series_id(record.name),
                                .status = record.status,
                                .is_status_reliable = record.is_sent};
    } else if (record.state == State::kPresent) {
      ledger_.edit_record(id).state = State::kSettled;
    }
  }
}

std::vector<uint64_t> DirectoryIndex::apply_listing(const std::vector<ListedFile>& listing) {
  ++listing_number_;
  is_listing_stale_ = false;
  SeriesMap series_by_id = find_newest_records();
  for (const ListedFile& entry : listing) {
    File& file = files_[entry.file_id];
    // Hard links are one file.
    if (std::exchange(file.listing_number, listing_number_) == listing_number_) {
      continue;
    }
    const int64_t previous_time_ns = file.status.modification_time_ns;
    if (update_file(file, entry)) {
      ++series_by_id[file.series_id].changed_file_count;
    } else if (entry.status.modification_time_ns == previous_time_ns) {
      Series& series = series_by_id[file.series_id];
      series.has_unmodified_newest_file |= previous_time_ns >= series.newest_time_ns;
    }
  }

  // The key has the order time and the position.
  std::multimap<std::pair<int64_t, FileCursor>, uint64_t> pending_files;
  for (auto entry = files_.begin(); entry != files_.end();) {
    File& file = entry->second;
    file.is_unlinked = file.listing_number != listing_number_;
    if (file.is_unlinked && !update_unlinked_file(file)) {
      is_listing_stale_ |= !get_record(file).is_sent;
      retire_record(file.record_id);
      entry = files_.erase(entry);
      continue;
    }
    if (file.is_pending && file.retry_time <= Clock::now() && is_due(file)) {
      pending_files.emplace(std::pair(compute_order_time_ns(file), get_position(file)), entry->first);
    }
    ++entry;
  }
  detect_overtaken_series(series_by_id);
  settle_records();
  close_idle_files();
  const auto file_ids = std::views::values(pending_files);
  return {file_ids.begin(), file_ids.end()};
}

std::vector<uint64_t> DirectoryIndex::close_input() {
  for (auto& [file_id, file] : files_) {
    file.is_finished = false;
    file.retry_time = std::min(file.retry_time, std::optional(Clock::now()));
  }
  std::vector<uint64_t> file_ids = refresh();
  ClosedInput input;
  for (const auto& [file_id, file] : files_) {
    input.record_ids.insert(file.record_id);
    input.content_keys.insert(get_record(file).seen.get_key());
    input.newest_time_ns = std::max(input.newest_time_ns, file.status.modification_time_ns);
  }
  input.content_keys.erase(0);
  input.newest_time_ns = std::min(input.newest_time_ns, get_wall_time_ns());
  closed_input_ = std::move(input);
  return file_ids;
}

bool DirectoryIndex::is_due(const File& file) const {
  return !closed_input_ ||
         (!file.is_finished && (closed_input_->record_ids.contains(file.record_id) ||
                                closed_input_->content_keys.contains(get_record(file).seen.get_key()) ||
                                file.status.modification_time_ns <= closed_input_->newest_time_ns));
}

size_t DirectoryIndex::count_unsent_files() const {
  return std::ranges::count_if(
      files_, [this](const auto& entry) { return !get_record(entry.second).is_sent && is_due(entry.second); });
}

int64_t DirectoryIndex::compute_order_time_ns(const File& file) const {
  const FileRecord& record = get_record(file);
  int64_t time_ns = file.status.modification_time_ns;
  for (const FileRecord* other : ledger_.find_records(record.seen.get_key())) {
    if (other != &record && other->status.size > 0 && other->seen.is_compatible(record.seen)) {
      time_ns = std::min(time_ns, other->status.modification_time_ns);
    }
  }
  return time_ns;
}

bool DirectoryIndex::update_unlinked_file(File& file) {
  const std::optional<FileAttributes> status = get_file_status(file.get_descriptor());
  if (!status) {
    return false;
  }
  // An idle reader's final zeros may have been filled since, so the file is read again.
  if (!file.is_pending && file.sender != nullptr && file.sender->is_preallocated()) {
    file.descriptor = open_descriptor(file);
    close_readers(file);
    file.is_pending = true;
  }
  file.is_pending |= status->size != file.status.size;
  file.status = *status;
  if (file.is_pending) {
    FileRecord& record = ledger_.edit_record(file.record_id);
    record.is_seen &= record.status.size == file.status.size;
    record.is_sent = false;
    record.status = file.status;
  }
  return file.is_pending;
}

DirectoryIndex::SeriesMap DirectoryIndex::find_newest_records() const {
  SeriesMap series_by_id;
  for (const auto& [file_id, file] : files_) {
    Series& series = series_by_id[file.series_id];
    const int64_t time_ns = file.status.modification_time_ns;
    if ((series.newest_record_ids.empty() || time_ns >= series.newest_time_ns) &&
        get_record(file).seen.get_key() != 0) {
      if (std::exchange(series.newest_time_ns, time_ns) != time_ns) {
        series.newest_record_ids.clear();
      }
      series.newest_record_ids.push_back(file.record_id);
    }
  }
  return series_by_id;
}

void DirectoryIndex::detect_overtaken_series(const SeriesMap& series_by_id) {
  for (const auto& [series_id, series] : series_by_id) {
    const auto is_gone = [this](uint64_t id) { return gone_listings_by_id_.contains(id); };
    if (!is_followed_ || series.newest_record_ids.empty() || series.has_unmodified_newest_file ||
        !std::ranges::all_of(series.newest_record_ids, is_gone)) {
      continue;
    }
    FileRecord& record = ledger_.edit_record(series.newest_record_ids.front());
    const File* const file = find_file(record.file_id);
    const bool is_overwritten = file != nullptr && get_record(*file).name == record.name;
    // A ring has come round. Files that are removed may instead have been complete, and taken by their user.
    record.is_seen &= !is_overwritten || series.changed_file_count < 2;
    record.may_have_grown = listing_number_ == 1 || series.changed_file_count > (is_overwritten ? 1 : 0);
  }
}

bool DirectoryIndex::update_file(File& file, const ListedFile& entry) {
  const bool is_new = file.record_id == 0;
  if (is_new) {
    file.record_id = ledger_.add_record({.name = entry.name, .file_id = entry.file_id});
  }
  const FileRecord& record = get_record(file);
  if (!is_new && file.is_status_reliable && file.status == entry.status && record.name == entry.name &&
      record.status == entry.status) {
    file.is_pending = !record.is_sent;
    return false;
  }
  const uint64_t record_id = file.record_id;
  const bool has_shrunk = entry.status.size < file.status.size;
  const bool has_grown = entry.status.size > record.status.size;
  const bool is_modified_in_place =
      entry.status.size == file.status.size && entry.status.modification_time_ns != file.status.modification_time_ns;
  file.needs_comparison |= is_modified_in_place;
  file.status = entry.status;
  file.is_status_reliable = entry.is_status_reliable;
  file.series_id = compute_series_id(entry.name);
  file.is_pending = true;
  const std::string old_name = std::exchange(ledger_.edit_record(record_id).name, entry.name);
  const bool was_readable = file.retry_time <= Clock::now();
  try {
    for (std::unique_ptr<CaptureFile>* reader : {&file.sender, &file.counter}) {
      if (*reader != nullptr && (*reader)->check_stale(file.status.size)) {
        reader->reset();
      }
    }
    // The truncation that ends an overwrite removes only old bytes.
    if ((has_shrunk && !record.tail.is_being_overwritten) || (file.sender && file.sender->check_overwritten()) ||
        (file.counter && file.counter->check_overwritten())) {
      replace_record(file);
    }
    if ((file.sender == nullptr || get_record(file).seen.get_key() == 0 || is_modified_in_place) && was_readable) {
      identify_content(file);
    }
  } catch (const FileReadError& error) {
    postpone_file(file, error);
  }
  // The content of this status is not identified, so the next listing must try again.
  file.is_status_reliable &= was_readable && file.retry_time <= Clock::now();
  const bool is_replaced = file.record_id != record_id;
  if (is_replaced) {
    // The listing found new bytes, and a truncation removed them before they were read.
    const bool has_lost_bytes = (has_shrunk || has_grown) && file.status.size < entry.status.size;
    FileRecord& gone = ledger_.edit_record(record_id);
    gone.name = old_name;
    gone.is_seen &= !has_lost_bytes;
  }
  FileRecord& changed = ledger_.edit_record(file.record_id);
  const bool is_unmodified = changed.status.size == file.status.size &&
                             changed.status.modification_time_ns == file.status.modification_time_ns;
  if (!is_unmodified && changed.counted_packet_count == FileRecord::kWithheld) {
    changed.counted_packet_count = 0;
  }
  changed.is_seen = file.status.size == 0 || (changed.is_seen && is_unmodified);
  changed.status = file.status;
  changed.status.change_time_ns = file.is_status_reliable ? file.status.change_time_ns : 0;
  changed.is_sent = false;
  return is_replaced || has_grown;
}

void DirectoryIndex::identify_content(File& file) {
  const std::unique_ptr<CaptureFile> reader = open_file(file, kPeekBytes);
  if (reader == nullptr) {
    return;
  }
  const Fingerprint& content = reader->get_fingerprint();
  reader->pass_blocks_until(file.status.size, [&] { return content.get_key() != 0; });
  if (reader->is_overwritten()) {
    replace_record(file);
    return;
  }
  // Without a packet, `content` has all whole records of the file. A file that was only extended cannot have fewer.
  if (content.get_key() == 0 && content.offset < get_record(file).seen.offset) {
    replace_record(file);
  }
  record_content(file, *reader);
  if (content.get_key() != 0) {
    file.descriptor = FileDescriptor();
  } else if (is_followed_ && reader->is_truncated() && !file.descriptor.is_valid()) {
    keep_open(file, *reader);
  }
}

void DirectoryIndex::keep_open(File& file, const CaptureFile& reader) {
  std::erase_if(open_file_ids_,
                [this](uint64_t id) { return !find_file(id) || !find_file(id)->descriptor.is_valid(); });
  if (open_file_ids_.size() == kMaxOpenFileCount) {
    find_file(open_file_ids_.front())->descriptor = FileDescriptor();
    open_file_ids_.pop_front();
  }
  file.descriptor = FileDescriptor(::fcntl(reader.get_descriptor().get(), F_DUPFD_CLOEXEC, 0));
  open_file_ids_.push_back(get_record(file).file_id);
}

DirectoryIndex::File* DirectoryIndex::find_file(uint64_t file_id) {
  const auto entry = files_.find(file_id);
  return entry == files_.end() ? nullptr : &entry->second;
}

FileDescriptor DirectoryIndex::open_descriptor(const File& file) const {
  if (file.get_descriptor().is_valid()) {
    return FileDescriptor(::fcntl(file.get_descriptor().get(), F_DUPFD_CLOEXEC, 0));
  }
  return FileDescriptor(::open(get_path(get_record(file)).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
}

std::unique_ptr<CaptureFile> DirectoryIndex::open_reader(const File& file, size_t read_bytes) const {
  const FileRecord& record = get_record(file);
  const std::string path = get_path(record);
  FileDescriptor descriptor = open_descriptor(file);
  if (!descriptor.is_valid() && errno != ENOENT) {
    throw FileReadError(fmt::format("cannot read {:?}: {}", path, std::strerror(errno)));
  }
  return has_file_id(descriptor, directory_, record.file_id)
             ? std::make_unique<CaptureFile>(path, std::move(descriptor), read_bytes, writer_.get_chunk_bytes())
             : nullptr;
}

std::unique_ptr<CaptureFile> DirectoryIndex::open_file(File& file, size_t read_bytes) {
  std::unique_ptr<CaptureFile> reader = open_reader(file, read_bytes);
  if (reader == nullptr) {
    is_listing_stale_ = true;
    file.is_pending = false;
    return nullptr;
  }
  if (get_record(file).tail.key != 0) {
    // The reader itself notices an overwrite that starts after its first read.
    reader->peek_block(file.status.size);
  }
  const OverwriteCheck check = check_overwrite(*reader, get_record(file).tail);
  if (check.state == OverwriteCheck::State::kInProgress) {
    wait_for_overwrite(file);
  }
  if (get_record(file).tail.is_being_overwritten) {
    retire_withheld_capture(file, check.key);
    if (check.state == OverwriteCheck::State::kInProgress) {
      return nullptr;
    }
    file.retry_time.reset();
  }
  if (check.equal_packets && is_tail_sent(file)) {
    ledger_.add_record({.state = State::kSettled, .seen = *check.equal_packets, .sent = *check.equal_packets});
  } else if (check.state == OverwriteCheck::State::kEdited) {
    Reporter::print_notice(fmt::format("{:?} has changed in place, so its unchanged packets may be sent again",
                                       get_path(get_record(file))));
    if (get_record(file).seen.get_key() != 0) {
      replace_record(file);
    }
  }
  return reader;
}

bool DirectoryIndex::is_tail_sent(const File& file) const {
  const FileTail& tail = get_record(file).tail;
  return std::ranges::any_of(ledger_.find_records(tail.key),
                             [&tail](const FileRecord* record) { return record->sent.checksum == tail.checksum; });
}

void DirectoryIndex::wait_for_overwrite(File& file) {
  if (get_record(file).seen.get_key() != 0) {
    // The writer has not reached the old end, so the old capture has grown since it was read.
    ledger_.edit_record(file.record_id).is_seen &= file.status.size <= get_record(file).tail.file_bytes;
    replace_record(file);
  }
  FileRecord& record = ledger_.edit_record(file.record_id);
  record.is_seen = false;
  record.tail.is_being_overwritten = true;
  // A writer's close does not change the status of its file, so each listing checks it again.
  file.is_status_reliable = false;
  if (!std::exchange(file.retry_time, Clock::now())) {
    Reporter::print_notice(
        fmt::format("waiting: {:?} is being overwritten in place; it is sent once its writer has replaced or truncated "
                    "all old packets, and closed it",
                    get_path(get_record(file))));
  }
  file.is_pending = false;
  file.is_finished = true;
}

void DirectoryIndex::retire_withheld_capture(const File& file, uint64_t key) {
  const uint64_t withheld_key = get_record(file).tail.successor_key;
  if (key == 0 || key == withheld_key) {
    return;
  }
  if (withheld_key != 0) {
    // A copy may have that capture, as when its file was compressed and another has got its inode.
    retire_record(ledger_.add_record({.name = get_record(file).name, .seen = Fingerprint::from_key(withheld_key)}));
  }
  ledger_.edit_record(file.record_id).tail.successor_key = key;
}

void DirectoryIndex::record_content(File& file, CaptureFile& reader) {
  const Fingerprint& content = reader.get_fingerprint();
  if (have_different_content(get_record(file).seen, content)) {
    // `reader` has the new content, and stays valid.
    replace_record(file, &reader);
  }
  if (content.get_key() != 0 && !file.times) {
    file.times = PacketTimes{reader.get_scanner().get_first_time_ns()};
  }
  if (content.offset > get_record(file).seen.offset) {
    FileRecord& record = ledger_.edit_record(file.record_id);
    record.tail = reader.compute_tail(false).value_or(record.tail);
    ledger_.set_seen(file.record_id, content);
    record.is_seen = false;
    record.has_unreadable_packet = false;
    record.damage.clear();
  }
}

bool DirectoryIndex::record_end(File& file, CaptureFile& reader) {
  record_content(file, reader);
  if (reader.is_overwritten() || reader.get_fingerprint().offset < get_record(file).seen.offset) {
    replace_record(file);
    file.is_pending = false;
    is_listing_stale_ = true;
    return false;
  }
  FileRecord& record = ledger_.edit_record(file.record_id);
  if (const std::optional<FileTail> tail = reader.compute_tail(true)) {
    record.tail = *tail;
    record.tail.modification_time_ns = file.status.modification_time_ns;
  }
  record.is_seen = true;
  record.damage = reader.describe_damage();
  record.is_truncated = reader.is_truncated();
  record.has_unreadable_packet = reader.has_unreadable_packet();
  return true;
}

void DirectoryIndex::replace_record(File& file, const CaptureFile* kept_reader) {
  const FileRecord& record = get_record(file);
  const uint64_t record_id =
      ledger_.add_record({.name = record.name, .file_id = record.file_id, .is_seen = true, .tail = record.tail});
  retire_record(std::exchange(file.record_id, record_id));
  // With the old content's listed size, the new record would appear to have lost bytes.
  if (const FileDescriptor descriptor = open_descriptor(file); has_file_id(descriptor, directory_, record.file_id)) {
    if (const auto status = get_file_status(descriptor); status && status->size < file.status.size) {
      file.status.size = status->size;
      file.is_pending = false;
      is_listing_stale_ = true;
    }
  }
  close_readers(file, kept_reader);
  file.times.reset();
  file.is_damage_reported = false;
}

void DirectoryIndex::retire_record(uint64_t record_id) {
  ledger_.edit_record(record_id).state = State::kGone;
  gone_listings_by_id_[record_id] = listing_number_;
  // A copy that was incomplete at its turn may now be the only file with the rest.
  for (const FileRecord* other : ledger_.find_records(ledger_.get_record(record_id).seen.get_key())) {
    if (File* const copy = other->state == State::kPresent ? find_file(other->file_id) : nullptr) {
      copy->is_finished = false;
    }
  }
}

void DirectoryIndex::postpone_file(File& file, const FileReadError& error) {
  if (!std::exchange(file.retry_time, Clock::now() + kReadRetryDelay)) {
    reporter_.report_failure(
        {error.get_exit_code(), fmt::format("{}; newer files go first, and {} tries it again", error.what(),
                                            is_followed_ ? "the tap" : "the next run")});
  }
  file.is_pending = false;
  file.is_finished = true;
  close_readers(file);
}

void DirectoryIndex::finish_file(File& file) {
  file.is_pending = false;
  file.is_finished = true;
  file.counter.reset();
  FileRecord& record = ledger_.edit_record(file.record_id);
  record.is_sent = true;
  if (!record.damage.empty() && !record.is_truncated) {
    report_damage(file, false);
  }
  if (file.is_unlinked) {
    retire_record(file.record_id);
    files_.erase(uint64_t{record.file_id});
  }
}

void DirectoryIndex::settle_records() {
  for (auto entry = gone_listings_by_id_.begin(); entry != gone_listings_by_id_.end();) {
    const auto [id, listing_number] = *entry;
    const FileRecord& record = ledger_.get_record(id);
    bool has_pending_copy = !record.is_sent && has_unreadable_successor(record);
    bool is_seen = record.is_seen;
    bool may_have_grown = record.may_have_grown;
    for (const FileRecord* other : ledger_.find_records(record.seen.get_key())) {
      if (other != &record && other->seen.is_compatible(record.seen)) {
        has_pending_copy |= other->state == State::kPresent && !other->is_sent;
        may_have_grown &= other->state != State::kPresent;
        is_seen |= other->is_seen && !other->is_truncated && other->seen.offset >= record.seen.offset;
      }
    }
    // A listing can miss a file that is renamed or compressed meanwhile, so one more must follow. A stale one may
    // not have identified the copy.
    if (listing_number_ - listing_number < (is_listing_stale_ ? kMaxStaleListingCount : 1) || has_pending_copy) {
      ++entry;
      continue;
    }
    const bool has_successor = has_named_successor(record) || has_same_partial_packet(record);
    const uint64_t lost_count = has_successor ? 0 : count_lost_packets(id, is_seen ? 0 : 1);
    const std::string loss = describe_loss(record, is_seen, lost_count);
    if (lost_count > 0) {
      // Success means that every packet is accepted or counted.
      is_seen ? Reporter::print_notice(loss) : reporter_.report_failure({ExitCode::kFailure, loss});
    }
    if (may_have_grown) {
      Reporter::print_notice(
          fmt::format("{:?} was the newest file of its writer when it was last listed, and is gone; "
                      "packets that came and went meanwhile cannot be counted",
                      get_path(record)));
    }
    // The newest ids are kept longest.
    if (record.seen.get_key() != 0) {
      FileRecord settled = record;
      settled.state = State::kSettled;
      ledger_.add_record(std::move(settled));
    }
    ledger_.remove_record(id);
    entry = gone_listings_by_id_.erase(entry);
  }
}

std::string DirectoryIndex::describe_loss(const FileRecord& record, bool is_exact, uint64_t packet_count) const {
  return fmt::format("{:?} was removed or overwritten before it was sent; {}{} packets are dropped", get_path(record),
                     is_exact ? "" : "at least ", packet_count);
}

bool DirectoryIndex::has_unreadable_successor(const FileRecord& record) const {
  return std::ranges::any_of(files_, [&](const auto& entry) {
    const File& file = entry.second;
    return file.retry_time && !get_record(file).tail.is_being_overwritten && !get_record(file).is_sent &&
           get_record(file).seen.get_key() == 0 &&
           file.status.modification_time_ns >= record.status.modification_time_ns &&
           remove_digits(get_record(file).name).starts_with(remove_digits(record.name));
  });
}

bool DirectoryIndex::has_named_successor(const FileRecord& record) const {
  return record.seen.get_key() == 0 && (!record.is_seen || record.has_unreadable_packet) &&
         std::ranges::any_of(files_, [&](const auto& entry) {
           const std::string& name = get_record(entry.second).name;
           const bool is_renumbered = entry.second.status.modification_time_ns == record.status.modification_time_ns &&
                                      remove_digits(name).starts_with(remove_digits(record.name) + '.');
           return name == record.name ? entry.first != record.file_id
                                      : is_renumbered || name.starts_with(record.name + '.');
         });
}

bool DirectoryIndex::has_same_partial_packet(const FileRecord& record) const {
  return record.is_seen && record.is_truncated &&
         std::ranges::any_of(ledger_.find_records(record.seen.get_key()), [&](const FileRecord* other) {
           return other->state == State::kPresent && other->file_id == record.file_id && other->is_truncated &&
                  other->has_unreadable_packet && other->seen.get_end() == record.seen.get_end();
         });
}

uint64_t DirectoryIndex::count_lost_packets(uint64_t record_id, uint64_t unseen_count) {
  const FileRecord& record = ledger_.get_record(record_id);
  const uint64_t packet_count =
      record.seen.packet_count + std::max<uint64_t>(unseen_count, record.has_unreadable_packet ? 1 : 0);
  uint64_t accounted_count = record.counted_packet_count;
  for (const FileRecord* other : ledger_.find_records(record.seen.get_key())) {
    if (other->seen.is_compatible(record.seen)) {
      accounted_count = std::max({accounted_count, other->sent.packet_count, other->counted_packet_count});
    }
  }
  if (packet_count <= accounted_count) {
    return 0;
  }
  // The writer may commit before it appends, so the record changes afterwards.
  writer_.add_dropped_packets(packet_count - accounted_count);
  ledger_.edit_record(record_id).counted_packet_count = packet_count;
  return packet_count - accounted_count;
}

void DirectoryIndex::report_damage(File& file, bool may_grow) {
  const FileRecord& record = get_record(file);
  if (!is_followed_ || !record.is_truncated) {
    if (!std::exchange(file.is_damage_reported, true)) {
      reporter_.report_failure({ExitCode::kBadInput, record.damage});
    }
  } else if (record.status.size > 0) {
    Reporter::print_notice(record.damage + "; the next run continues there");
  }
  if (!may_grow || !record.is_truncated) {
    count_lost_packets(file.record_id, 0);
  }
}

void DirectoryIndex::finish() {
  refresh();
  refresh();
  std::unordered_map<uint64_t, FileCursor> newest_files_by_series;
  for (const auto& [file_id, file] : files_) {
    FileCursor& newest = newest_files_by_series[file.series_id];
    newest = std::max(newest, get_position(file));
  }
  for (auto& [file_id, file] : files_) {
    const FileRecord& record = get_record(file);
    if (record.tail.is_being_overwritten && !record.is_seen) {
      reporter_.report_failure(
          {ExitCode::kFailure,
           fmt::format("{:?} is not sent, because its overwrite has not finished; the next run tries again",
                       get_path(record))});
    }
    if (record.is_seen && record.sent.offset <= record.seen.offset &&
        record.sent.packet_count == record.seen.packet_count && !record.damage.empty()) {
      report_damage(file, !(get_position(file) < newest_files_by_series[file.series_id]) ||
                              Duration(get_wall_time_ns() - file.status.modification_time_ns) < kAbandonedFileAge);
    }
  }
}

void DirectoryIndex::close_idle_files() {
  std::vector<File*> idle_files;
  for (auto& [file_id, file] : files_) {
    if (file.sender != nullptr && !file.is_pending) {
      idle_files.push_back(&file);
    }
  }
  std::ranges::sort(idle_files, std::greater(), [](const File* file) { return file->status.change_time_ns; });
  for (size_t index = kMaxOpenFileCount; index < idle_files.size(); ++index) {
    idle_files[index]->sender.reset();
  }
}

}  // namespace eagerpipe
