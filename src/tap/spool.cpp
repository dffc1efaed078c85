#include "tap/spool.h"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <random>

#include <fcntl.h>
#include <fmt/core.h>

#include "base/files.h"
#include "base/hash.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxSegmentBytes = 16U << 20;
constexpr std::string_view kProgressFileName = "progress";

uint32_t get_boot_hash() {
  static const uint32_t hash = compute_crc32c(to_bytes(read_file("/proc/sys/kernel/random/boot_id")));
  return hash;
}

uint32_t compute_prefix_crc(const auto& progress, size_t size) {
  static_assert(sizeof progress == 136 && std::has_unique_object_representations_v<std::decay_t<decltype(progress)>>);
  return compute_crc32c({reinterpret_cast<const uint8_t*>(&progress), size});
}

void remove_paths(const std::vector<fs::path>& paths) {
  for (const fs::path& path : paths) {
    ::unlink(path.c_str());
  }
}

}  // namespace

void check_spool_operation(bool is_successful, std::string_view action, const fs::path& path) {
  if (!is_successful && (errno == ENOSPC || errno == EDQUOT)) {
    throw NoSpaceError(fmt::format("cannot {} {}: {}", action, path.string(), std::strerror(errno)));
  }
  check_file_operation(is_successful, action, path);
}

void throw_ledger_damage(const fs::path& spool_directory) {
  throw Error(ExitCode::kFailure, fmt::format("the ledger, the record of sent files, is damaged; delete {} to send the "
                                              "spool and then every present file, which may repeat some",
                                              (spool_directory / "files").string()));
}

Spool::Spool(fs::path directory, Settings settings, const std::optional<Commit>& commit)
    : directory_(std::move(directory)),
      settings_(settings),
      has_ledger_(commit.has_value()),
      progress_file_(::open((directory_ / kProgressFileName).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {
  check_spool_operation(progress_file_.is_valid(), "open", directory_ / kProgressFileName);
  const bool has_progress = load_progress();
  recover_segments();
  if (!has_progress && !segments_.empty()) {
    const auto first = SegmentReader(directory_, segments_.front()).find_header(0, segments_.front().size);
    progress_.released = first ? first->start : InputPosition{};
    is_released_position_guessed_ = progress_.released.packet_count > 0;
  }
  if (!commit) {
    recover_end(has_progress);
  } else if (std::max(progress_.released.index, progress_.written.index) > commit->position.index) {
    throw_ledger_damage(directory_);
  } else {
    progress_.released = has_progress || !segments_.empty() ? progress_.released : commit->position;
    progress_.written = commit->position;
    progress_.has_ended = commit->has_ended ? 1 : 0;
  }
  appended_ = published_ = progress_.written;
  for (; !segments_.empty() && segments_.back().first_index >= appended_.index; segments_.pop_back()) {
    fs::remove(directory_ / segments_.back().get_file_name());
    used_bytes_ -= segments_.back().size;
  }
  for (size_t index = 0; index < segments_.size(); ++index) {
    segments_[index].end_index = index + 1 < segments_.size() ? segments_[index + 1].first_index : appended_.index;
  }
  remove_paths(take_released_segments());
  read_position_ = progress_.released;
  sent_index_ = appended_.index;
  progress_.boot_hash = get_boot_hash();
  // A spool that has fragments must open on a full file system, because sending them frees it.
  check_spool_operation(save_progress() || !segments_.empty(), "write", directory_ / kProgressFileName);
}

bool Spool::load_progress() {
  Progress stored;
  const ssize_t size = ::pread(progress_file_.get(), &stored, sizeof stored, 0);
  check_file_operation(size >= 0, "read", directory_ / kProgressFileName);
  if (size < static_cast<ssize_t>(offsetof(Progress, acceptance)) ||
      stored.crc != compute_prefix_crc(stored, offsetof(Progress, crc))) {
    return false;
  }
  if (stored.acceptance_crc != compute_prefix_crc(stored, offsetof(Progress, acceptance_crc))) {
    stored.acceptance = {};
  }
  if (stored.format_version != progress_.format_version) {
    throw Error(ExitCode::kFailure,
                fmt::format("the spool {} has the unknown version {}", directory_.string(), stored.format_version));
  }
  progress_ = stored;
  return true;
}

bool Spool::save_progress() {
  progress_.crc = compute_prefix_crc(progress_, offsetof(Progress, crc));
  progress_.acceptance_crc = compute_prefix_crc(progress_, offsetof(Progress, acceptance_crc));
  is_progress_dirty_ = true;
  errno = ENOSPC;  // A short write sets none.
  return ::pwrite(progress_file_.get(), &progress_, sizeof progress_, 0) == sizeof progress_;
}

void Spool::recover_segments() {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
    if (std::optional<SpoolSegment> segment = SpoolSegment::parse_file_name(entry.path().filename())) {
      used_bytes_ += segment->size = entry.file_size();
      segments_.push_back(*segment);
    }
  }
  std::ranges::sort(segments_, {}, &SpoolSegment::first_index);
}

void Spool::recover_end(bool has_progress) {
  InputPosition intact_end = progress_.released;
  // After a power loss, the segments may be newer than the progress file.
  for (auto segment = segments_.rbegin(); segment != segments_.rend(); ++segment) {
    SegmentReader reader(directory_, *segment);
    std::optional<FragmentHeader> last;
    while (const std::optional<FragmentHeader> header = reader.find_header(0, segment->size)) {
      last = header;
      if (Bytes preamble, bytes; reader.read_data(*header, preamble, bytes)) {
        reader.skip_fragment(*header);
        intact_end = header->end.index > intact_end.index ? header->end : intact_end;
      }
    }
    if (last && last->end.index > progress_.written.index) {
      progress_.written = last->end;
      progress_.has_ended = last->is_last;
    }
    if (last) {
      break;
    }
  }
  was_interrupted_ = progress_.has_ended == 0 && (progress_.written.index > 0 || !segments_.empty());
  has_unknown_end_ = was_interrupted_ && !has_progress;
  const bool may_lack_writes = !has_progress || progress_.boot_hash != get_boot_hash();
  was_accepted_ = progress_.flags == kAcceptedFlag;
  if (was_interrupted_ && !may_lack_writes && progress_.written.index == intact_end.index + 1) {
    cancel_last_append(intact_end);
  }
  // The number of these packets is unknown, so a gap at the end counts one.
  if (was_interrupted_ && (std::exchange(progress_.has_partial_packet, 0) != 0 || may_lack_writes)) {
    InputPosition& end = progress_.written;
    known_end_ = end.offset > intact_end.offset ? std::optional(end) : std::nullopt;
    end = {end.index + 1, end.offset, add_drop_to_checksum(known_end_.value_or(intact_end).checksum),
           end.packet_count + 1};
  }
}

void Spool::cancel_last_append(const InputPosition& intact_end) {
  // The gap must not claim the bytes, or a rerun would skip them as accepted.
  InputPosition& end = progress_.written;
  end.offset = intact_end.offset;
  end.checksum =
      end.packet_count > intact_end.packet_count ? add_drop_to_checksum(intact_end.checksum) : intact_end.checksum;
}

void Spool::start_writing(std::function<void()> notify) {
  const std::scoped_lock lock(mutex_);
  notify_ = std::move(notify);
  is_writing_ = true;
}

std::unique_lock<std::mutex> Spool::lock_for_writing() {
  std::unique_lock lock(mutex_);
  return is_closed_ ? throw SpoolClosedError() : std::move(lock);
}

void Spool::append(FragmentHeader header, ByteView preamble, ByteView bytes) {
  header.preamble_bytes = preamble.size();
  header.data_bytes = bytes.size();
  std::unique_lock lock = lock_for_writing();
  EAGERPIPE_CHECK(header.start.index == appended_.index && header.end.index == appended_.index + 1);
  if (!has_ledger_) {
    progress_.written = header.end;
    progress_.has_ended = header.is_last;
    check_spool_operation(save_progress(), "write", directory_);
  }
  if (!write_file_.is_valid() || segments_.back().size >= std::min(kMaxSegmentBytes, settings_.limit_bytes / 8)) {
    start_segment(header.start.index);
  }
  const SpoolSegment segment = segments_.back();
  lock.unlock();

  header.magic = segment.magic;
  const bool is_written = write_fragment(write_file_, segment.size, header, preamble, bytes);
  const int error_number = errno;

  lock.lock();
  if (!is_written) {
    std::ignore = ::ftruncate(write_file_.get(), static_cast<off_t>(segment.size));
    write_file_ = FileDescriptor();
    if (segment.size == 0) {
      segments_.pop_back();
      remove_paths({directory_ / segment.get_file_name()});
    }
    errno = error_number;
    check_spool_operation(false, "write", directory_ / segment.get_file_name());
  }
  segments_.back().size += header.get_fragment_bytes();
  segments_.back().end_index = header.end.index;
  used_bytes_ += header.get_fragment_bytes();
  appended_ = header.end;
  has_appended_last_ = header.is_last != 0;
  is_writer_waiting_ = false;
}

void Spool::start_segment(uint64_t first_index) {
  std::random_device random;
  const SpoolSegment segment{first_index, first_index, uint64_t{random()} << 32 | random()};
  const fs::path path = directory_ / segment.get_file_name();
  write_file_ = FileDescriptor(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  check_spool_operation(write_file_.is_valid(), "create", path);
  segments_.push_back(segment);
  remove_paths(take_released_segments());
}

void Spool::set_partial_packet(bool has_partial_packet) {
  const std::scoped_lock lock(mutex_);
  const uint8_t value = has_partial_packet ? 1 : 0;
  if (std::exchange(progress_.has_partial_packet, value) != value) {
    save_progress();
  }
}

void Spool::publish() {
  std::unique_lock lock = lock_for_writing();
  if (std::exchange(published_, appended_).index == appended_.index) {
    return;
  }
  if (has_ledger_) {
    progress_.written = appended_;
    progress_.has_ended = has_appended_last_ ? 1 : 0;
    save_progress();
  }
  notify_();
}

void Spool::set_new_index(uint64_t index) {
  const std::scoped_lock lock(mutex_);
  if (index < new_index_) {
    new_index_ = index;
    notify_();
  }
}

void Spool::finish_writing() {
  const std::scoped_lock lock(mutex_);
  is_writing_ = false;
  // A writer that fails has not published its last fragments.
  if (!has_ledger_) {
    cancel_last_append(appended_);
    published_ = appended_ = progress_.written;
  }
  write_file_ = FileDescriptor();
  remove_paths(take_released_segments());
  notify_();
}

bool Spool::has_space(uint64_t size) const {
  const std::scoped_lock lock(mutex_);
  return used_bytes_ + size <= settings_.limit_bytes || progress_.released.index == appended_.index;
}

void Spool::wait_for_release(Duration timeout, bool is_file_system_full) {
  std::unique_lock lock = lock_for_writing();
  write_file_ = FileDescriptor();
  if (const std::vector<fs::path> paths = take_released_segments(); !paths.empty()) {
    remove_paths(paths);
    return;
  }
  is_writer_waiting_ = true;
  is_file_system_full_ = is_file_system_full;
  notify_();
  space_released_.wait_for(lock, timeout);
}

void Spool::synchronize_backlog() {
  std::unique_lock lock(mutex_);
  // Most fragments are accepted and deleted before the kernel would write them.
  const bool has_backlog = progress_.released.index < std::exchange(previous_period_index_, appended_.index);
  lock.unlock();
  synchronize(has_backlog);
}

void Spool::synchronize(bool includes_fragments) {
  std::unique_lock lock(mutex_);
  std::vector<fs::path> paths;
  bool has_new_file = !are_parents_synchronized_;
  for (const SpoolSegment& segment : segments_) {
    if (includes_fragments && segment.end_index > synchronized_index_) {
      paths.push_back(directory_ / segment.get_file_name());
      has_new_file |= segment.first_index >= synchronized_index_;
    }
  }
  const uint64_t end_index = includes_fragments ? appended_.index : synchronized_index_;
  const bool is_progress_dirty = std::exchange(is_progress_dirty_, false);
  // It stays false if this call fails, so that the next one repeats every step.
  const bool needs_parents = !std::exchange(are_parents_synchronized_, false);
  lock.unlock();

  // A ledger has the written position, and an old released position is corrected by the cluster's.
  if ((is_progress_dirty && !has_ledger_) || needs_parents) {
    check_spool_operation(::fdatasync(progress_file_.get()) == 0, "synchronize", directory_ / kProgressFileName);
  }
  for (const fs::path& path : paths) {
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    check_file_operation(file.is_valid() ? ::fdatasync(file.get()) == 0 : errno == ENOENT, "synchronize", path);
  }
  if (has_new_file) {
    synchronize_directory(directory_);
  }
  if (needs_parents) {
    synchronize_directory(directory_ / "..");
    synchronize_directory(directory_ / "../..");
  }
  lock.lock();
  are_parents_synchronized_ = true;
  synchronized_index_ = std::max(synchronized_index_, end_index);
}

void Spool::close() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  notify_ = [] {};
  space_released_.notify_one();
}

std::vector<fs::path> Spool::take_released_segments() {
  std::vector<fs::path> paths;
  const size_t kept_count = write_file_.is_valid() ? 1 : 0;
  for (; segments_.size() > kept_count && segments_.front().end_index <= progress_.released.index;
       segments_.pop_front()) {
    paths.push_back(directory_ / segments_.front().get_file_name());
    used_bytes_ -= segments_.front().size;
  }
  return paths;
}

void Spool::release(const InputPosition& position) {
  std::unique_lock lock(mutex_);
  if (position.index <= progress_.released.index) {
    return;
  }
  EAGERPIPE_CHECK(position.index <= published_.index);
  progress_.released = position;
  // If this fails, the next sender finds the position in the cluster.
  save_progress();
  const std::vector<fs::path> paths = take_released_segments();
  const bool is_read_segment_removed =
      reader_ && (segments_.empty() || reader_->get_first_index() < segments_.front().first_index);
  is_writer_waiting_ = false;
  lock.unlock();
  if (is_read_segment_removed) {
    reader_.reset();
  }
  remove_paths(paths);
  space_released_.notify_one();
}

void Spool::record_acceptance(const Acceptance& acceptance) {
  const std::scoped_lock lock(mutex_);
  progress_.flags = has_ledger_ ? 0 : kAcceptedFlag;
  progress_.acceptance = acceptance;
  save_progress();
}

SourceState Spool::get_state() const {
  const std::scoped_lock lock(mutex_);
  return {.released = progress_.released,
          .is_released_position_guessed = is_released_position_guessed_,
          .acceptance = progress_.acceptance.name_hash != 0 ? std::optional(progress_.acceptance) : std::nullopt,
          .has_acceptance = progress_.flags == kAcceptedFlag,
          .has_ledger = has_ledger_,
          .is_writing = is_writing_,
          .has_published_fragments = progress_.released.index < published_.index,
          .is_exhausted = !is_writing_ && read_position_.index >= published_.index,
          .is_drained = !is_writing_ && progress_.released.index >= published_.index,
          .is_full = is_writer_waiting_,
          .is_file_system_full = is_writer_waiting_ && is_file_system_full_,
          .is_rest_new = read_position_.index >= std::max(new_index_, sent_index_),
          // A segment is deleted only as a whole, but what it has is no backlog once all of it is released.
          .used_bytes = progress_.released.index == appended_.index ? 0 : used_bytes_,
          .limit_bytes = settings_.limit_bytes};
}

void Spool::remove_files() {
  if (std::error_code ignored; !has_ledger_) {
    fs::remove_all(directory_, ignored);
  }
}

}  // namespace eagerpipe
