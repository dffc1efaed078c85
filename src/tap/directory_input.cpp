#include <algorithm>
#include <thread>

#include <fmt/core.h>

#include "base/error.h"
#include "tap/directory_index.h"
#include "tap/live_input.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;
using File = DirectoryIndex::File;

constexpr Duration kMinListingInterval = 100ms;
constexpr Duration kMaxListingInterval = 2s;
/// Listing takes at most about this fraction of the time.
constexpr int kListingIntervalFactor = 50;
/// The spool leaves this much of its file system free, for the ledger's commits.
constexpr uint64_t kReservedBytes = 1U << 20;
/// A file that has not changed for this long is closed once it is sent.
constexpr Duration kIdleFileAge = 60s;

/// Spools what the ledger lacks of a directory's files. While the spool is full it counts their packets instead, so
/// that it knows how many are lost if a ring buffer overwrites them.
class DirectoryReader {
 public:
  DirectoryReader(const fs::path& directory, bool is_followed, const LiveContext& context)
      : directory_(directory),
        is_followed_(is_followed),
        context_(context),
        writer_(context.writer),
        ledger_(*context.ledger),
        index_(directory, is_followed, ledger_, writer_, context.reporter) {}

  void run() {
    refresh();
    // A listing can miss a file that is renamed meanwhile, and only a known file is noticed to be missing.
    if (is_followed_ || ledger_.get_released_cursor()) {
      refresh();
    }
    migrate_cursor();
    report_withheld_files();
    while (is_followed_ && !context_.is_stopping) {
      if (Clock::now() >= next_listing_time_) {
        refresh();
      }
      if (!run_step()) {
        const Duration flush_wait = std::chrono::milliseconds(writer_.run_timers());
        writer_.mark_as_new(false);
        std::this_thread::sleep_for(std::min<Duration>(flush_wait, next_listing_time_ - Clock::now()));
      }
    }
    if (const size_t unsent_count = send_remaining_files(); unsent_count > 0) {
      context_.reporter.report_failure(
          {ExitCode::kFailure, fmt::format("{} files of {:?} are not sent; the next run continues with them",
                                           unsent_count, directory_.string())});
      return;
    }
    index_.finish();
    report_shorter_files();
  }

 private:
  enum class Comparison : uint8_t { kPrefix, kDifferent, kUnknown };

  /// Sends the files that are present now, and returns how many of them are left.
  size_t send_remaining_files() {
    queue_ = index_.close_input();
    next_index_ = next_counted_index_ = 0;
    const auto is_interrupted = [this] { return !is_followed_ && context_.is_stopping; };
    for (uint64_t pass = 0; pass < kMaxStaleListingCount; ++pass) {
      while (!is_interrupted() && run_step()) {
      }
      refresh();
      if (is_interrupted() || (queue_.empty() && !index_.is_listing_stale())) {
        break;
      }
    }
    return index_.count_unsent_files();
  }

  void report_withheld_files() {
    for (const auto& [id, record] : ledger_.get_records()) {
      if (record.state == FileRecord::State::kPresent && is_withheld(record)) {
        context_.reporter.report_failure(
            {ExitCode::kFailure,
             fmt::format("{:?} is not sent: it is older than the last file that version 0.1.0 sent, but has arrived or "
                         "changed since; touch it to send it, or remove it if it was sent",
                         (directory_ / record.name).string())});
      }
    }
  }

  bool is_withheld(const FileRecord& record) const {
    return std::ranges::any_of(ledger_.find_records(record.seen.get_key()), [&](const FileRecord* other) {
      return other->counted_packet_count == FileRecord::kWithheld &&
             other->status.modification_time_ns == record.status.modification_time_ns;
    });
  }

  /// Names the files that were not sent because a longer one with their checkpoints was.
  void report_shorter_files() {
    for (const auto& [id, record] : ledger_.get_records()) {
      if (record.state != FileRecord::State::kPresent || !record.is_seen || record.sent.offset <= record.seen.offset) {
        continue;
      }
      const std::string prefix = fmt::format("{:?} is not sent, because it ", (directory_ / record.name).string());
      if (compare_with_longer_files(record.seen) == Comparison::kPrefix) {
        Reporter::print_notice(prefix + "is the start of a file that was");
      } else {
        context_.reporter.report_failure(
            {ExitCode::kBadInput, prefix + "starts like a longer file that was, and that is gone; remove it, or if it "
                                           "differs, send it with another --stream"});
      }
    }
  }

  void refresh() {
    const TimePoint start_time = Clock::now();
    stale_listing_count_ = index_.is_listing_stale() && start_time < next_listing_time_ ? stale_listing_count_ + 1 : 0;
    const std::optional<std::vector<ListedFile>> listing = list_directory();
    queue_ = listing ? index_.apply_listing(*listing) : std::vector<uint64_t>();
    next_index_ = next_counted_index_ = 0;
    const TimePoint now = Clock::now();
    next_listing_time_ = now + std::clamp<Duration>((now - start_time) * kListingIntervalFactor, kMinListingInterval,
                                                    kMaxListingInterval);
  }

  /// Returns nothing while a followed directory is unavailable, as when it is mounted again.
  std::optional<std::vector<ListedFile>> list_directory() {
    try {
      std::vector<ListedFile> listing = list_files(directory_);
      listing_error_.clear();
      return listing;
    } catch (const Error& error) {
      if (!is_followed_ || context_.is_stopping || ledger_.get_released_cursor()) {
        throw;
      }
      if (std::exchange(listing_error_, error.what()) != error.what()) {
        Reporter::print_notice("waiting: " + listing_error_);
      }
      return std::nullopt;
    }
  }

  /// Records the files before the cursor of version 0.1.0 as sent.
  void migrate_cursor() {
    const std::optional<FileCursor> cursor = ledger_.get_released_cursor();
    if (!cursor) {
      return;
    }
    const auto get_position = [this](uint64_t file_id) { return index_.get_position(*index_.find_file(file_id)); };
    std::ranges::sort(queue_, &FileCursor::is_before, get_position);
    const int64_t cursor_time_ns = ledger_.load_released_time_ns();
    // A compression keeps the modification time, and sets the change time. Any other suffix may be an unsent file's.
    const auto is_compressed_cursor_file = [&](uint64_t file_id) {
      const FileCursor position = get_position(file_id);
      return position.modification_time_ns == cursor->modification_time_ns &&
             (position.name == cursor->name + ".gz" || position.name == cursor->name + ".zst") &&
             index_.find_file(file_id)->status.change_time_ns > cursor_time_ns;
    };
    auto [first, last] = std::ranges::equal_range(queue_, *cursor, &FileCursor::is_before, get_position);
    if (const auto compressed = std::find_if(first, queue_.end(), is_compressed_cursor_file);
        first == last && compressed != queue_.end()) {
      std::rotate(first, compressed, compressed + 1);
      ++last;
    }
    // Without --follow that version ignored the cursor, so it may be of another directory with the same name.
    if (!is_followed_ && first == last) {
      // A sent file is queued too while its status is unverified.
      const auto is_unsent = [this](uint64_t file_id) {
        const FileRecord& record = index_.get_record(*index_.find_file(file_id));
        return record.status.size > 0 && record.sent.offset == 0;
      };
      if (std::any_of(queue_.begin(), first, is_unsent)) {
        Reporter::print_notice(
            fmt::format("{:?}, where version 0.1.0 stopped, is gone or modified, so the older files count as unsent; "
                        "any that it has sent may be repeated",
                        (directory_ / cursor->name).string()));
      }
      return;
    }
    const auto directory_time = std::chrono::file_clock::to_sys(fs::last_write_time(directory_));
    const bool has_new_entries = directory_time.time_since_epoch() > Duration(cursor_time_ns);
    for (auto file_id = queue_.begin(); file_id != last; ++file_id) {
      File& file = *index_.find_file(*file_id);
      if (file_id < first && has_new_entries && file.status.change_time_ns > cursor_time_ns) {
        ledger_.update_record(file.record_id,
                              [](FileRecord& record) { record.counted_packet_count = FileRecord::kWithheld; });
      } else if (const auto reader = index_.open_file(file, writer_.get_read_bytes())) {
        skip_bytes(file, *reader, file_id < first ? FileCursor::kWholeFile : cursor->offset);
        index_.record_content(file, *reader);
        if (reader->get_fingerprint().offset > index_.get_record(file).sent.offset) {
          set_sent(file, reader->get_fingerprint());
        }
      }
    }
    Reporter::print_notice(
        fmt::format("continuing from {:?}, where version 0.1.0 stopped; the older files that it saw count as sent",
                    (directory_ / cursor->name).string()));
    ledger_.set_released_cursor(std::nullopt);
    writer_.publish();
  }

  /// Returns false if no file is pending.
  bool run_step() {
    // No newer file may overtake one that was renamed or compressed.
    if (index_.is_listing_stale() &&
        (stale_listing_count_ < kMaxStaleListingCount || Clock::now() >= next_listing_time_)) {
      refresh();
      return true;
    }
    File* const file = find_pending_file(next_index_);
    if (file == nullptr) {
      // Records that changed without a fragment, such as those of a copy, are committed too.
      if (Clock::now() >= next_commit_time_) {
        writer_.publish();
        next_commit_time_ = Clock::now() + writer_.get_flush_interval();
      }
      return false;
    }
    if (writer_.has_space(kReservedBytes)) {
      read_or_postpone(*file, &DirectoryReader::send_block);
      writer_.run_timers();
    } else if (!count_next_block()) {
      writer_.publish();
      writer_.wait_for_release();
    }
    return true;
  }

  /// Advances `index` in the queue to the first pending file.
  File* find_pending_file(size_t& index) {
    for (; index < queue_.size(); ++index) {
      if (File* const file = index_.find_file(queue_[index]); file != nullptr && file->is_pending) {
        return file;
      }
    }
    return nullptr;
  }

  /// Returns false if every pending packet is counted.
  bool count_next_block() {
    File* file = nullptr;
    while ((file = find_pending_file(next_counted_index_)) != nullptr && index_.get_record(*file).is_seen) {
      ++next_counted_index_;
    }
    if (file == nullptr) {
      return false;
    }
    read_or_postpone(*file, &DirectoryReader::count_block);
    return true;
  }

  void read_or_postpone(File& file, void (DirectoryReader::*read_block)(File&)) {
    try {
      (this->*read_block)(file);
    } catch (const FileReadError& error) {
      index_.postpone_file(file, error);
    }
  }

  void count_block(File& file) {
    if (file.counter == nullptr) {
      file.counter = index_.open_file(file, writer_.get_read_bytes());
    } else if (const ByteView block = file.counter->peek_block(file.status.size); !block.empty()) {
      file.counter->pass_bytes(block.size());
      index_.record_content(file, *file.counter);
    } else if (index_.record_end(file, *file.counter) && is_idle(file, *file.counter)) {
      file.counter.reset();
    }
  }

  void send_block(File& file) {
    // A copy may have been sent further since this file's last turn.
    const bool is_resumed = std::exchange(sending_record_id_, file.record_id) != file.record_id;
    if (file.sender == nullptr || (is_resumed && has_longer_copy(file))) {
      find_sent_prefix(file);
      return;
    }
    CaptureFile& sender = *file.sender;
    if (const ByteView block = sender.peek_block(file.status.size); !block.empty()) {
      const bool is_first_block = sender.get_fingerprint().packet_count == 0;
      if (sender.follows_damage()) {
        count_skipped_damage(file);
      }
      // If the writer still changes this block, the file continues from this prefix instead of from its start.
      if (const Fingerprint& prefix = sender.get_fingerprint(); sender.may_have_old_bytes() && prefix.get_key() != 0) {
        ledger_.add_record({.state = FileRecord::State::kSettled, .seen = prefix, .sent = prefix});
      }
      sender.pass_bytes(block.size(), [this](CaptureScanner& scanner, ByteView bytes) {
        return writer_.write_records(scanner, bytes);
      });
      index_.record_content(file, sender);
      set_sent(file, sender.get_fingerprint());
      report_overlap(file, sender.get_time_range(), is_first_block);
    } else if (index_.record_end(file, sender)) {
      if (file.needs_comparison) {
        file.sender.reset();
        return;
      }
      if (is_idle(file, sender)) {
        file.sender.reset();
      }
      index_.finish_file(file);
    }
  }

  /// `times` are those of what was sent of `file`.
  void report_overlap(const File& file, const TimeRange& times, bool is_first_block) {
    const TimeRange previous_times = std::exchange(sent_times_, times);
    if (is_first_block && previous_times.contains(times.min_ns) &&
        Duration(previous_times.max_ns) - kMaxPacketTimeDifference > Duration(times.min_ns) &&
        !std::exchange(has_reported_overlap_, true)) {
      Reporter::print_notice(
          fmt::format("{:?} overlaps the packet times of the file before it, which can split their flows; give each "
                      "writer a directory of its own",
                      (directory_ / index_.get_record(file).name).string()));
    }
  }

  /// Damage has at least one packet, which is counted already if the file once ended there.
  void count_skipped_damage(const File& file) {
    if (const FileRecord& record = index_.get_record(file); record.counted_packet_count <= record.sent.packet_count) {
      writer_.add_dropped_packets(1);
      ledger_.update_record(file.record_id,
                            [](FileRecord& counted) { counted.counted_packet_count = counted.sent.packet_count + 1; });
    }
  }

  /// Whether `reader`, which is at the end of `file`, is of no use for later bytes.
  bool is_idle(const File& file, const CaptureFile& reader) const {
    const Duration age = std::chrono::system_clock::now().time_since_epoch() - Duration(file.status.change_time_ns);
    return !is_followed_ || age > kIdleFileAge || (reader.is_preallocated() && !reader.may_end_in_payload());
  }

  bool has_longer_copy(const File& file) const {
    const FileRecord& record = index_.get_record(file);
    return std::ranges::any_of(ledger_.find_records(record.seen.get_key()), [&](const FileRecord* other) {
      return other->sent.offset > record.sent.offset && other->sent.is_compatible(record.seen);
    });
  }

  /// Positions the file's sender after the longest prefix that was spooled from any file, or finishes the file.
  void find_sent_prefix(File& file) {
    file.needs_comparison = false;
    if (is_withheld(index_.get_record(file))) {
      index_.finish_file(file);
      return;
    }
    std::unique_ptr<CaptureFile> reader = index_.open_file(file, writer_.get_read_bytes());
    if (reader == nullptr) {
      return;
    }
    if (index_.get_record(file).seen.get_key() == 0) {
      finish_empty_file(file, *reader);
      return;
    }
    std::vector<Fingerprint> candidates = find_candidates(file, *reader);
    if (candidates.empty() && index_.get_record(file).sent.get_key() == 0) {
      file.sender = std::move(reader);
      return;
    }
    const Fingerprint sent = match_candidates(file, *reader, candidates);
    const uint64_t record_id = file.record_id;
    index_.record_content(file, *reader);
    const bool is_at_end = reader->peek_block(file.status.size).empty();
    if (file.record_id != record_id || (is_at_end && !index_.record_end(file, *reader))) {
      // The file changed while it was read, or has other content. Its next turn identifies that.
      return;
    }
    if (!candidates.empty() && sent.offset == reader->get_fingerprint().offset &&
        sent.offset >= index_.get_record(file).sent.offset) {
      // Exactly this content was sent. Without a sender, the longer candidates are compared again if it grows.
      set_sent(file, sent);
      file.sender.reset();
      index_.finish_file(file);
      return;
    }
    if (!candidates.empty() && compare_with_longer_files(reader->get_fingerprint()) == Comparison::kDifferent) {
      candidates.clear();
    }
    // A longer candidate that nothing contradicts has all of this file, which may be a copy in progress.
    const Fingerprint& covered = candidates.empty() ? sent : candidates.back();
    if (covered.offset < index_.get_record(file).sent.offset) {
      index_.replace_record(file);
      index_.record_content(file, *reader);
      return;
    }
    set_sent(file, covered);
    if (is_at_end && covered.offset >= reader->get_fingerprint().offset) {
      file.sender =
          covered.offset == reader->get_fingerprint().offset && !is_idle(file, *reader) ? std::move(reader) : nullptr;
      index_.finish_file(file);
      return;
    }
    reader = index_.open_file(file, writer_.get_read_bytes());
    if (reader != nullptr) {
      skip_bytes(file, *reader, sent.offset);
      const bool is_unchanged = reader->get_fingerprint().checksum == sent.checksum;
      file.sender = is_unchanged ? std::move(reader) : nullptr;
    }
  }

  /// The spooled contents that the file, which has a packet, may start with or be the start of.
  std::vector<Fingerprint> find_candidates(const File& file, const CaptureFile& reader) const {
    const FileRecord& record = index_.get_record(file);
    std::vector<Fingerprint> candidates;
    for (const FileRecord* other : ledger_.find_records(record.seen.get_key())) {
      const Fingerprint& sent = other->sent;
      candidates.push_back(sent);
      // An earlier content of this file may have had an older capture's bytes after these.
      for (const Fingerprint::Prefix& prefix : {sent.before_ordered_packet, sent.after_ordered_packet}) {
        if (other != &record && other->file_id == record.file_id && prefix.packet_count > 0) {
          candidates.push_back(sent.get_prefix(prefix));
        }
      }
    }
    if (record.tail.last.key != record.seen.get_key() && index_.find_sent_capture(file) != nullptr) {
      // A writer that overwrites the file in place may have written only its file header.
      if (const std::optional<Fingerprint> prefix = reader.find_equal_packets(record.tail, file.status.size)) {
        candidates.push_back(*prefix);
      }
    }
    std::erase_if(candidates, [&](const Fingerprint& candidate) { return !candidate.is_compatible(record.seen); });
    return candidates;
  }

  /// Checkpoints do not cover the last fifth of `content`, so this compares it with the longer files that are present.
  Comparison compare_with_longer_files(const Fingerprint& content) {
    bool has_difference = false;
    for (const FileRecord* record : ledger_.find_records(content.get_key())) {
      const File* const file =
          record->state == FileRecord::State::kPresent ? index_.find_file(record->file_id) : nullptr;
      if (file == nullptr || std::min(record->seen.offset, record->sent.offset) <= content.offset ||
          !record->seen.is_compatible(content)) {
        continue;
      }
      // A failure to open it must not change the state of the listed file.
      File longer_file{.record_id = file->record_id, .status = file->status};
      if (const auto reader = index_.open_file(longer_file, writer_.get_read_bytes())) {
        std::vector candidates{content};
        if (match_candidates(longer_file, *reader, candidates).offset == content.offset) {
          return Comparison::kPrefix;
        }
        // A file that was truncated or overwritten since the listing proves nothing.
        has_difference |= candidates.empty() && reader->get_fingerprint().is_compatible(record->seen);
      }
    }
    return has_difference ? Comparison::kDifferent : Comparison::kUnknown;
  }

  /// Without a packet, a file cannot be identified, and has nothing to send.
  void finish_empty_file(File& file, CaptureFile& reader) {
    skip_bytes(file, reader, UINT64_MAX);
    if (reader.get_fingerprint().get_key() != 0) {
      index_.record_content(file, reader);
    } else if (index_.record_end(file, reader)) {
      index_.finish_file(file);
    }
  }

  /// Reads until the file ends or no candidate is left, and returns the longest that is a prefix of it. The remaining
  /// candidates are longer than the file, and sorted by length.
  static Fingerprint match_candidates(const File& file, CaptureFile& reader, std::vector<Fingerprint>& candidates) {
    std::ranges::sort(candidates, {}, &Fingerprint::offset);
    Fingerprint longest;
    for (ByteView block; !candidates.empty() && !(block = reader.peek_block(file.status.size)).empty();) {
      const Fingerprint& content = reader.get_fingerprint();
      for (const Fingerprint& candidate : candidates) {
        const uint64_t size = candidate.offset - content.offset;
        if (size <= block.size() && content.compute_checksum(block.first(size)) == candidate.checksum) {
          longest = candidate;
        }
      }
      reader.pass_bytes(block.size());
      std::erase_if(candidates, [&](const Fingerprint& candidate) {
        return candidate.offset <= content.offset || (content.get_key() != 0 && !candidate.is_compatible(content));
      });
    }
    return longest;
  }

  static void skip_bytes(const File& file, CaptureFile& reader, uint64_t end_offset) {
    for (ByteView block;
         reader.get_fingerprint().offset < end_offset && !(block = reader.peek_block(file.status.size)).empty();) {
      reader.pass_bytes(std::min<uint64_t>(block.size(), end_offset - reader.get_fingerprint().offset));
    }
  }

  void set_sent(const File& file, const Fingerprint& sent) {
    ledger_.update_record(file.record_id, [&](FileRecord& record) { record.sent = sent; });
  }

  fs::path directory_;
  bool is_followed_;
  const LiveContext& context_;
  SpoolWriter& writer_;
  FileLedger& ledger_;
  DirectoryIndex index_;
  /// The ids of the files that were pending at the last listing, and the first that may still be, or be uncounted.
  std::vector<uint64_t> queue_;
  size_t next_index_ = 0;
  size_t next_counted_index_ = 0;
  uint64_t sending_record_id_ = 0;
  /// Of the file of the last block that was sent.
  TimeRange sent_times_;
  bool has_reported_overlap_ = false;
  /// The consecutive listings that were stale before their interval had passed.
  uint64_t stale_listing_count_ = 0;
  std::string listing_error_;
  TimePoint next_listing_time_;
  TimePoint next_commit_time_;
};

}  // namespace

LiveInput open_directory_input(const fs::path& directory, bool is_followed) {
  if (std::error_code error;
      fs::directory_iterator(directory, error) == fs::directory_iterator() && (error || !is_followed)) {
    throw Error(ExitCode::kBadInput,
                fmt::format("cannot read {}: {}", directory.string(), error ? error.message() : "it is empty"));
  }
  return {
      is_followed ? LiveInput::Kind::kFollowedDirectory : LiveInput::Kind::kDirectory,
      [directory, is_followed](const LiveContext& context) { DirectoryReader(directory, is_followed, context).run(); }};
}

}  // namespace eagerpipe
