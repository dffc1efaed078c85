#include <algorithm>
#include <thread>

#include <fmt/core.h>

#include "base/error.h"
#include "migration/tap/directory_cursor.h"
#include "tap/file_merger.h"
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
        index_(directory, is_followed, ledger_, writer_, context.reporter),
        merger_(index_, writer_.get_read_bytes()) {}

  void run() {
    refresh();
    // A listing can miss a file that is renamed meanwhile, and only a known file is noticed to be missing.
    if (is_followed_ || ledger_.header.released_cursor) {
      refresh();
    }
    migrate_directory_cursor(directory_, is_followed_, queue_, index_, context_);
    report_withheld_files(directory_, context_);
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
    set_queue(index_.close_input());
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

  /// Names the files that were not sent because a longer one with their checkpoints was.
  void report_shorter_files() {
    for (const auto& [id, record] : ledger_.get_records()) {
      if (record.state != FileRecord::State::kPresent || !record.is_seen || record.sent.offset <= record.seen.offset) {
        continue;
      }
      const std::string prefix = fmt::format("{:?} is not sent, because it ", index_.get_path(record));
      if (compare_with_longer_files(record.seen) == Comparison::kPrefix) {
        Reporter::print_notice(prefix + "is the start of a file that was");
      } else {
        context_.reporter.report_failure(
            {ExitCode::kBadInput, prefix + "starts like a longer file that was, and that is gone; remove it, or if it "
                                           "differs, send it with another --stream"});
      }
    }
  }

  void set_queue(std::vector<uint64_t> file_ids) {
    queue_ = std::move(file_ids);
    next_index_ = next_counted_index_ = 0;
    merger_.set_files(queue_);
  }

  void refresh() {
    const TimePoint start_time = Clock::now();
    stale_listing_count_ = index_.is_listing_stale() && start_time < next_listing_time_ ? stale_listing_count_ + 1 : 0;
    const std::optional<std::vector<ListedFile>> listing = list_directory();
    set_queue(listing ? index_.apply_listing(*listing) : std::vector<uint64_t>());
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
      if (!is_followed_ || context_.is_stopping || ledger_.header.released_cursor) {
        throw;
      }
      if (std::exchange(listing_error_, error.what()) != error.what()) {
        Reporter::print_notice("waiting: " + listing_error_);
      }
      return std::nullopt;
    }
  }

  /// Returns false if no file is pending.
  bool run_step() {
    // No newer file may overtake one that was renamed or compressed.
    if (index_.is_listing_stale() &&
        (stale_listing_count_ < kMaxStaleListingCount || Clock::now() >= next_listing_time_)) {
      refresh();
      return true;
    }
    File* file = index_.find_file(turn_file_id_);
    if (file == nullptr || !file->is_pending) {
      turn_file_id_ = 0;
      file = find_pending_file(next_index_);
    }
    if (file == nullptr) {
      // Records that changed without a fragment, such as those of a copy, are committed too.
      if (Clock::now() >= next_commit_time_) {
        writer_.publish();
        next_commit_time_ = Clock::now() + writer_.get_flush_interval();
      }
      return false;
    }
    const bool has_space = writer_.has_space(kReservedBytes);
    file = has_space ? file : find_pending_file(next_counted_index_, true);
    if (file == nullptr) {
      writer_.publish();
      writer_.wait_for_release();
      return true;
    }
    try {
      has_space ? send_block(*file) : count_block(*file);
    } catch (const FileReadError& error) {
      index_.postpone_file(*file, error);
    }
    if (has_space) {
      writer_.run_timers();
    }
    return true;
  }

  /// Advances `index` in the queue to the first pending file; with `is_uncounted`, to one that is not counted.
  File* find_pending_file(size_t& index, bool is_uncounted = false) {
    for (; index < queue_.size(); ++index) {
      if (File* const file = index_.find_file(queue_[index]);
          file != nullptr && file->is_pending && !(is_uncounted && index_.get_record(*file).is_seen)) {
        return file;
      }
    }
    return nullptr;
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
      const FileMerger::Turn turn = merger_.plan_turn(file, block);
      turn_file_id_ = turn.next_file_id != 0 ? turn.next_file_id : turn_file_id_;
      if (turn.byte_count == 0) {
        return;
      }
      if (sender.follows_damage()) {
        count_skipped_damage(file);
      }
      sender.pass_bytes(turn.byte_count, [&](CaptureScanner& scanner, ByteView bytes) {
        return writer_.write_records(scanner, bytes, false, describe_next_range(file));
      });
      index_.record_content(file, sender);
      ledger_.edit_record(file.record_id).sent = sender.get_fingerprint();
      report_overlap(file, {sender.get_scanner().get_first_time_ns(), sender.get_scanner().get_time_ns()},
                     is_first_block);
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

  CaptureRange describe_next_range(const File& file) const {
    const Fingerprint& start = file.sender->get_fingerprint();
    const uint64_t key = index_.get_record(file).seen.get_key();
    const auto is_longer = [&](const FileRecord* other) { return other->sent.offset > start.offset; };
    return {key,
            start.offset,
            start.checksum,
            0,
            std::ranges::any_of(ledger_.find_records(key), is_longer),
            index_.get_record(file).name};
  }

  /// `times` are those of the first and the last packet that were sent of `file`.
  void report_overlap(const File& file, const TimeRange& times, bool is_first_block) {
    const TimeRange previous_times = std::exchange(sent_times_, times);
    if (is_first_block && previous_times.contains(times.min_ns) &&
        Duration(previous_times.max_ns) - kMaxPacketTimeDifference > Duration(times.min_ns) &&
        !std::exchange(has_reported_overlap_, true)) {
      Reporter::print_notice(
          fmt::format("{:?} overlaps the packet times of a file that was sent before it arrived, which can split their "
                      "flows; give each "
                      "writer a directory of its own",
                      index_.get_path(index_.get_record(file))));
    }
  }

  /// Damage has at least one packet, which is counted already if the file once ended there.
  void count_skipped_damage(const File& file) {
    if (const FileRecord& record = index_.get_record(file); record.counted_packet_count <= record.sent.packet_count) {
      writer_.add_dropped_packets(1);
      ledger_.edit_record(file.record_id).counted_packet_count = record.sent.packet_count + 1;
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
    if (is_withheld(ledger_, index_.get_record(file))) {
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
    std::vector<Fingerprint> candidates = find_candidates(file);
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
      ledger_.edit_record(file.record_id).sent = sent;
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
    ledger_.edit_record(file.record_id).sent = covered;
    if (is_at_end && covered.offset >= reader->get_fingerprint().offset) {
      file.sender =
          covered.offset == reader->get_fingerprint().offset && !is_idle(file, *reader) ? std::move(reader) : nullptr;
      index_.finish_file(file);
      return;
    }
    reader = index_.open_file(file, writer_.get_read_bytes());
    if (reader != nullptr) {
      reader->skip_records(sent.offset, file.status.size);
      const bool is_unchanged = reader->get_fingerprint().checksum == sent.checksum;
      file.sender = is_unchanged ? std::move(reader) : nullptr;
    }
  }

  /// The spooled contents that the file, which has a packet, may start with or be the start of.
  std::vector<Fingerprint> find_candidates(const File& file) const {
    const FileRecord& record = index_.get_record(file);
    std::vector<Fingerprint> candidates;
    for (const FileRecord* other : ledger_.find_records(record.seen.get_key())) {
      const Fingerprint& sent = other->sent;
      candidates.push_back(sent);
      // An earlier content of this file may have had an older capture's bytes after these.
      for (const Fingerprint::Prefix& prefix :
           {sent.before_last_packet, sent.after_last_packet, sent.before_step_packet, sent.after_step_packet}) {
        if (other != &record && other->file_id == record.file_id && prefix.packet_count > 0) {
          candidates.push_back(sent.get_prefix(prefix));
        }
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
      if (const auto reader = index_.open_reader(*file, writer_.get_read_bytes())) {
        std::vector candidates{content};
        if (match_candidates(*file, *reader, candidates).offset == content.offset) {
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
    reader.skip_records(UINT64_MAX, file.status.size);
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

  fs::path directory_;
  bool is_followed_;
  const LiveContext& context_;
  SpoolWriter& writer_;
  FileLedger& ledger_;
  DirectoryIndex index_;
  FileMerger merger_;
  /// The file to which the merger has given the turn; 0 if the queue's first has it.
  uint64_t turn_file_id_ = 0;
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
