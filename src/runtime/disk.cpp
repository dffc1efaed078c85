#include "runtime/disk.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <map>
#include <optional>
#include <thread>
#include <utility>

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/files.h"
#include "base/object_bytes.h"
#include "runtime/blocking_worker.h"
#include "runtime/write_ring.h"

namespace eagerpipe {
namespace {

constexpr const char* kFilePrefix = "segment-";
constexpr size_t kPageBytes = 4096;

std::error_code get_last_error() {
  return {errno, std::generic_category()};
}

/// Consumes `vectors`.
std::error_code write_all(int descriptor, std::span<iovec> vectors, uint64_t offset) {
  while (!vectors.empty()) {
    const ssize_t result = pwritev(descriptor, vectors.data(), std::min<size_t>(vectors.size(), IOV_MAX), offset);
    if (result < 0 && errno != EINTR) {
      return get_last_error();
    }
    size_t size = std::max<ssize_t>(result, 0);
    offset += size;
    for (; !vectors.empty() && size >= vectors.front().iov_len; vectors = vectors.subspan(1)) {
      size -= vectors.front().iov_len;
    }
    if (size > 0) {
      vectors.front() = {static_cast<uint8_t*>(vectors.front().iov_base) + size, vectors.front().iov_len - size};
    }
  }
  return {};
}

/// Returns whether it has filled `destination`.
bool try_read(int descriptor, MutableByteView destination, uint64_t offset, int flags) {
  const iovec vector{destination.data(), destination.size()};
  return preadv2(descriptor, &vector, 1, offset, flags) == static_cast<ssize_t>(destination.size());
}

/// One unreadable page does not cost the records in its neighbors.
ReadFailure read_or_zero(int descriptor, MutableByteView destination, uint64_t offset) {
  ReadFailure failure;
  if (try_read(descriptor, destination, offset, 0)) {
    return failure;
  }
  while (!destination.empty()) {
    const MutableByteView page = destination.first(std::min(destination.size(), kPageBytes - offset % kPageBytes));
    const ssize_t size = TEMP_FAILURE_RETRY(pread(descriptor, page.data(), page.size(), static_cast<off_t>(offset)));
    offset += page.size();
    if (size < 0) {
      failure = {get_last_error(), failure.byte_count + page.size(), offset};
    }
    std::ranges::fill(page.subspan(std::max<ssize_t>(size, 0)), 0);
    destination = destination.subspan(page.size());
  }
  return failure;
}

/// Returns EINVAL if the file system has no O_DIRECT, or the device has larger blocks.
std::error_code read_directly(const std::filesystem::path& path, MutableByteView destination, uint64_t offset) {
  struct alignas(kPageBytes) Page {
    std::array<uint8_t, kPageBytes> bytes;
  };
  const size_t skipped_bytes = offset % kPageBytes;
  std::vector<Page> pages((skipped_bytes + destination.size() + kPageBytes - 1) / kPageBytes);
  const MutableByteView buffer(reinterpret_cast<uint8_t*>(pages.data()), pages.size() * kPageBytes);
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  const std::error_code error =
      descriptor.is_valid() ? read_or_zero(descriptor.get(), buffer, offset - skipped_bytes).error : get_last_error();
  std::ranges::copy(buffer.subspan(skipped_bytes, destination.size()), destination.begin());
  return error;
}

/// Returns ENOENT unless `path` still names the file of `descriptor`, because the next process would not find its
/// bytes.
std::error_code verify_path(const std::filesystem::path& path, int descriptor) {
  struct stat named {};
  struct stat opened {};
  if (stat(path.c_str(), &named) != 0 || fstat(descriptor, &opened) != 0) {
    return get_last_error();
  }
  const bool is_same_file = named.st_dev == opened.st_dev && named.st_ino == opened.st_ino;
  return is_same_file ? std::error_code{} : std::make_error_code(std::errc::no_such_file_or_directory);
}

/// Any other error of `open`, such as EACCES or EMFILE, leaves the file's data intact.
bool is_inode_damaged(std::error_code open_error) {
  return open_error.value() == EUCLEAN || open_error.value() == EBADMSG || open_error.value() == EIO;
}

/// Returns the result of fdatasync for each descriptor. Concurrent calls share the device's cache flushes.
std::vector<std::error_code> sync_files(const std::vector<int>& descriptors) {
  constexpr size_t kMaxThreadCount = 32;
  constexpr size_t kMinFilesPerThread = 4;
  std::vector<std::error_code> errors(descriptors.size());
  std::atomic<size_t> next_index = 0;
  const auto sync_next_files = [&] {
    for (size_t index = next_index++; index < descriptors.size(); index = next_index++) {
      errors[index] = fdatasync(descriptors[index]) == 0 ? std::error_code{} : get_last_error();
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(kMaxThreadCount, descriptors.size() / kMinFilesPerThread)) {
    threads.emplace_back(sync_next_files);
  }
  sync_next_files();
  threads.clear();
  return errors;
}

/// The lowest bit of each byte is 0 if the page cache is known to lack that page.
Bytes find_cached_pages(int descriptor, uint64_t file_bytes) {
  Bytes flags((file_bytes + kPageBytes - 1) / kPageBytes, 1);
  void* mapping = mmap(nullptr, file_bytes, PROT_NONE, MAP_SHARED, descriptor, 0);
  if (mapping != MAP_FAILED) {
    if (std::cmp_equal(getpagesize(), kPageBytes)) {
      mincore(mapping, file_bytes, flags.data());
    }
    munmap(mapping, file_bytes);
  }
  return flags;
}

bool is_block_aligned(const iovec& vector) {
  return (reinterpret_cast<uintptr_t>(vector.iov_base) | vector.iov_len) % kPageBytes == 0;
}

/// A write of whole blocks goes from the caller's memory to the device, through io_uring. Whatever else can wait for a
/// device runs on a worker thread, which costs two wake-ups. Reads that hit the page cache, and all operations on
/// tmpfs, cannot wait, so they run inline, while the bytes are in this core's cache. See journal/log-storage.md.
class FileDisk final : public Disk {
 public:
  FileDisk(EpollLoop& loop, std::filesystem::path directory, WriteMethod method)
      : loop_(loop),
        directory_(std::move(directory)),
        write_task_(
            loop, [this] { complete_write(); }, Task::Phase::kImmediate),
        read_task_(loop, [this] { complete_read(); }),
        delay_timer_(loop, [this] { start_write(); }) {
    create_durable_directory(directory_);
    directory_descriptor_ = FileDescriptor(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    struct statfs file_system {};
    if (fstatfs(directory_descriptor_.get(), &file_system) != 0) {
      throw_if_failed(get_last_error(), "open", directory_);
    }
    is_in_memory_ = file_system.f_type == TMPFS_MAGIC;
    is_write_inline_ = is_in_memory_ && method == WriteMethod::kAutomatic;
    has_direct_writes_ = !is_write_inline_ && method != WriteMethod::kBuffered;
    try {
      if (has_direct_writes_) {
        ring_.emplace(loop, [this](int result) { complete_direct_write(result); });
      }
    } catch (const std::system_error& error) {
      spdlog::info("a thread writes to {}, because io_uring is unavailable: {}", directory_.string(), error.what());
    }
  }

  size_t get_block_bytes() const override { return has_direct_writes_ ? kPageBytes : 1; }
  uint64_t get_free_bytes() const override { return std::filesystem::space(directory_).available; }

  std::vector<FileId> list_files() override {
    std::vector<FileId> files;
    for (const auto& item : std::filesystem::directory_iterator(directory_)) {
      FileId file = 0;
      const std::string name = item.path().filename();
      if (absl::SimpleAtoi(absl::StripPrefix(name, kFilePrefix), &file) && item.path() == get_path(file) &&
          open_existing_file(file)) {
        files.push_back(file);
      }
    }
    std::ranges::sort(files);
    make_files_durable(files);
    // A failed fdatasync of an earlier process has marked its pages clean, although the device lacks them. That write
    // was the process's last, so the newest file is written again. If that fails too, the scan must see the device.
    if (!files.empty()) {
      rewrite_file(std::ranges::max(files, {}, [this](FileId file) { return last_write_time(get_path(file)); }));
    }
    for (const FileId file : files) {
      posix_fadvise(descriptors_[file].get(), 0, 0, POSIX_FADV_DONTNEED);
    }
    for (const auto& [file, error] : open_errors_) {
      files.insert(std::ranges::lower_bound(files, file), file);
    }
    return files;
  }

  uint64_t get_file_size(FileId file) override {
    return open_errors_.contains(file) ? 0 : std::filesystem::file_size(get_path(file));
  }

  FileContent load_range(FileId file, uint64_t offset, size_t max_size) override {
    if (const auto error = open_errors_.find(file); error != open_errors_.end()) {
      return {.failure = {error->second}};
    }
    const uint64_t file_bytes = get_file_size(file);
    FileContent content{Bytes(std::min<uint64_t>(max_size, file_bytes - std::min(offset, file_bytes)))};
    content.failure = read_or_zero(descriptors_.at(file).get(), content.bytes, offset);
    if (content.failure.error) {
      spdlog::error("cannot read {} bytes of {}: {}", content.failure.byte_count, get_path(file).string(),
                    content.failure.error.message());
    }
    return content;
  }

  void prefetch_range(FileId file, uint64_t offset, size_t size) override {
    // A size of 0 would mean the rest of the file.
    if (size > 0 && !is_in_memory_) {
      posix_fadvise(descriptors_.at(file).get(), static_cast<off_t>(offset), static_cast<off_t>(size),
                    POSIX_FADV_WILLNEED);
    }
  }

  void create_file(FileId file, size_t size) override {
    Bytes zeros(64U << 10);
    // The second write of a tmpfs page moves it to the active list, which costs more than the write.
    for (int pass = 0; pass < (is_in_memory_ ? 2 : 1); ++pass) {
      std::vector<iovec> vectors(size / zeros.size(), {zeros.data(), zeros.size()});
      vectors.push_back({zeros.data(), size % zeros.size()});
      throw_if_failed(write_and_sync(file, descriptors_[file], vectors, 0), "write", get_path(file));
    }
    // A direct write to cached pages would have to wait for their removal.
    posix_fadvise(descriptors_[file].get(), 0, 0, POSIX_FADV_DONTNEED);
  }

  void remove_file(FileId file) override {
    descriptors_.erase(file);
    direct_file_ = {std::nullopt, FileDescriptor()};
    throw_if_failed(remove_and_sync(file), "remove", get_path(file));
  }

  void start_removal(FileId file) override {
    // The last close frees the file's blocks, so it blocks too.
    queued_removals_.emplace_back(file, std::move(descriptors_[file]));
    descriptors_.erase(file);
    if (active_removals_.empty()) {
      submit_removals();
    }
  }

  bool has_pending_removals() const override { return !active_removals_.empty() || has_removal_failed_; }

  void close_file(FileId file) override {
    if (direct_file_.file == file) {
      direct_file_ = {std::nullopt, FileDescriptor()};
    }
    // The reader thread may be using the descriptor.
    if (auto closed = descriptors_.extract(file); closed && read_handler_) {
      closed_descriptors_.push_back(std::move(closed.mapped()));
    }
  }

  void write(FileId file, uint64_t offset, std::span<const ByteView> buffers,
             std::function<void(std::error_code)> handler) override {
    if (std::exchange(write_.file, file) != file || write_.path.empty()) {
      write_.path = get_path(file);
    }
    write_.descriptor = &descriptors_[file];
    write_.offset = offset;
    write_.size = get_total_size(buffers);
    write_.handler = std::move(handler);
    write_.vectors.clear();
    for (const ByteView buffer : buffers) {
      write_.vectors.push_back({const_cast<uint8_t*>(buffer.data()), buffer.size()});
    }
    if (faults_.write_delay > 0s) {
      delay_timer_.start_after(faults_.write_delay);
    } else {
      start_write();
    }
  }

  void read(std::span<DiskRead> reads, std::function<void()> handler) override {
    read_handler_ = std::move(handler);
    uncached_reads_.clear();
    for (DiskRead& read : reads) {
      const int descriptor = descriptors_.at(read.file).get();
      read.error = is_in_memory_ ? perform_read(descriptor, read) : std::error_code{};
      if (!is_in_memory_ && (read.bypasses_cache || !try_read(descriptor, read.destination, read.offset, RWF_NOWAIT))) {
        uncached_reads_.emplace_back(descriptor, &read);
      }
    }
    if (uncached_reads_.empty()) {
      read_task_.schedule();
      return;
    }
    if (!reader_) {
      reader_.emplace(
          loop_, [this] { perform_reads(); }, [this] { complete_read(); });
    }
    reader_->start_job();
  }

  uint64_t get_read_progress() const override { return read_progress_; }

  void cancel_operations() override {
    if (ring_) {
      ring_->cancel_write();
    }
    writer_.reset();
    reader_.reset();
    write_task_.cancel();
    read_task_.cancel();
    delay_timer_.cancel();
  }

  void set_faults(const DiskFaults& faults) override { faults_ = faults; }

 private:
  struct Write {
    FileId file = 0;
    std::filesystem::path path;
    FileDescriptor* descriptor = nullptr;
    uint64_t offset = 0;
    size_t size = 0;
    std::vector<iovec> vectors;
    std::error_code error;
    std::function<void(std::error_code)> handler;
  };

  /// The file of the latest write of whole blocks. Its descriptor is invalid if the file system has no O_DIRECT.
  struct DirectFile {
    std::optional<FileId> file;
    FileDescriptor descriptor;
  };

  static void throw_if_failed(std::error_code error, std::string_view action, const std::filesystem::path& path) {
    if (error) {
      throw Error(ExitCode::kFailure, fmt::format("cannot {} {}: {}", action, path.string(), error.message()));
    }
  }

  /// A killed process can leave names and bytes in the page cache that are not yet durable.
  void make_files_durable(const std::vector<FileId>& files) {
    if (!files.empty() && fsync(directory_descriptor_.get()) != 0) {
      throw_if_failed(get_last_error(), "open", directory_);
    }
    std::vector<int> descriptors;
    descriptors.reserve(files.size());
    for (const FileId file : files) {
      descriptors.push_back(descriptors_.at(file).get());
    }
    const std::vector<std::error_code> errors = sync_files(descriptors);
    for (size_t index = 0; index < files.size(); ++index) {
      throw_if_failed(errors[index], "open", get_path(files[index]));
    }
  }

  /// Writes the cached pages again. Skips those that cannot be read, and ignores write errors.
  void rewrite_file(FileId file) {
    const int descriptor = descriptors_.at(file).get();
    const uint64_t file_bytes = get_file_size(file);
    const Bytes cached_pages = find_cached_pages(descriptor, file_bytes);
    std::array<uint8_t, kPageBytes> page{};
    for (uint64_t offset = 0; offset < file_bytes; offset += kPageBytes) {
      iovec vector{page.data(), std::min<uint64_t>(kPageBytes, file_bytes - offset)};
      if ((cached_pages[offset / kPageBytes] & 1) != 0 &&
          try_read(descriptor, {page.data(), vector.iov_len}, offset, 0)) {
        write_all(descriptor, {&vector, 1}, offset);
      }
    }
    fdatasync(descriptor);
  }

  std::filesystem::path get_path(FileId file) const { return directory_ / format_file_name(file); }

  /// Sets `descriptor` once the file's name is durable.
  std::error_code open_file(FileId file, FileDescriptor& descriptor) const {
    FileDescriptor opened(open(get_path(file).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!opened.is_valid() || fsync(directory_descriptor_.get()) != 0) {
      return get_last_error();
    }
    descriptor = std::move(opened);
    return {};
  }

  std::error_code write_and_sync(FileId file, FileDescriptor& descriptor, std::span<iovec> vectors,
                                 uint64_t offset) const {
    std::error_code error = !descriptor.is_valid() ? open_file(file, descriptor) : std::error_code{};
    error = error ? error : write_all(descriptor.get(), vectors, offset);
    return error || fdatasync(descriptor.get()) == 0 ? error : get_last_error();
  }

  /// Returns false if the file's inode is damaged.
  bool open_existing_file(FileId file) {
    wait_for_direct_writes(file);
    FileDescriptor& descriptor = descriptors_[file];
    descriptor = FileDescriptor(open(get_path(file).c_str(), O_RDWR | O_CLOEXEC));
    const std::error_code error = descriptor.is_valid() ? std::error_code{} : get_last_error();
    if (is_inode_damaged(error)) {
      spdlog::error("cannot open {}: {}", get_path(file).string(), error.message());
      open_errors_[file] = error;
      return false;
    }
    throw_if_failed(error, "open", get_path(file));
    return true;
  }

  std::error_code remove_and_sync(FileId file) const {
    std::error_code error;
    std::filesystem::remove(get_path(file), error);
    return error || fsync(directory_descriptor_.get()) == 0 ? error : get_last_error();
  }

  void submit_removals() {
    active_removals_ = std::exchange(queued_removals_, {});
    if (!remover_) {
      remover_.emplace(
          loop_, [this] { perform_removals(); }, [this] { submit_removals(); });
    }
    if (!active_removals_.empty()) {
      remover_->start_job();
    }
  }

  void perform_removals() {
    for (auto& [file, descriptor] : active_removals_) {
      descriptor = FileDescriptor();
      if (const std::error_code error = remove_and_sync(file)) {
        spdlog::warn("cannot remove {}: {}", get_path(file).string(), error.message());
        has_removal_failed_ = true;
      }
    }
  }

  void start_write() {
    if (faults_.is_full) {
      write_.error = std::make_error_code(std::errc::no_space_on_device);
      write_task_.schedule();
    } else if (is_write_inline_) {
      perform_write();
      write_task_.schedule();
    } else if (ring_ && direct_file_.file == write_.file && direct_file_.descriptor.is_valid() &&
               can_write_directly() && write_.vectors.size() <= IOV_MAX) {
      ring_->submit_write(direct_file_.descriptor.get(), write_.vectors, write_.offset);
    } else {
      start_blocking_write();
    }
  }

  bool can_write_directly() const {
    return has_direct_writes_ && write_.offset % kPageBytes == 0 &&
           std::ranges::all_of(write_.vectors, is_block_aligned);
  }

  void complete_direct_write(int result) {
    // The failure may be the ring's own, such as a kernel thread that cannot start, so the worker thread decides.
    if (std::cmp_not_equal(result, write_.size) || verify_path(write_.path, write_.descriptor->get())) {
      start_blocking_write();
      return;
    }
    write_.error = {};
    complete_write();
  }

  void start_blocking_write() {
    if (!writer_) {
      writer_.emplace(
          loop_, [this] { perform_write(); }, [this] { complete_write(); });
    }
    writer_->start_job();
  }

  void perform_write() {
    const std::filesystem::path& path = write_.path;
    FileDescriptor* descriptor = write_.descriptor;
    const bool is_unlinked =
        write_.offset == 0 && descriptor->is_valid() && access(path.c_str(), F_OK) != 0 && errno == ENOENT;
    write_.error = is_unlinked ? recreate_file(write_.file, *descriptor) : std::error_code{};
    if (write_.error) {
      return;
    }
    if (descriptor->is_valid() && can_write_directly() && open_direct_file(write_.file)) {
      descriptor = &direct_file_.descriptor;
    }
    write_.error = write_and_sync(write_.file, *descriptor, write_.vectors, write_.offset);
    write_.error = write_.error ? write_.error : verify_path(path, write_.descriptor->get());
  }

  /// `descriptor` keeps its number, which the reader thread may be using.
  std::error_code recreate_file(FileId file, const FileDescriptor& descriptor) {
    direct_file_ = {std::nullopt, FileDescriptor()};
    FileDescriptor created;
    const std::error_code error = open_file(file, created);
    return error || dup3(created.get(), descriptor.get(), O_CLOEXEC) >= 0 ? error : get_last_error();
  }

  bool open_direct_file(FileId file) {
    if (direct_file_.file != file) {
      FileDescriptor opened(open(get_path(file).c_str(), O_RDWR | O_DIRECT | O_CLOEXEC));
      direct_file_ = {file, flock(opened.get(), LOCK_SH | LOCK_NB) == 0 ? std::move(opened) : FileDescriptor()};
    }
    return direct_file_.descriptor.is_valid();
  }

  /// An io_uring write can outlive a killed process, and must not change a file after its scan. It keeps the lock of
  /// open_direct_file until it ends.
  void wait_for_direct_writes(FileId file) const {
    const FileDescriptor opened(open(get_path(file).c_str(), O_RDWR | O_CLOEXEC));
    while (direct_file_.file != file && flock(opened.get(), LOCK_EX) != 0 && errno == EINTR) {
    }
  }

  void complete_write() {
    // A device with larger blocks refuses every direct write, so the caller's retry uses the page cache.
    has_direct_writes_ = has_direct_writes_ && write_.error != std::errc::invalid_argument;
    std::exchange(write_.handler, nullptr)(write_.error);
  }

  std::error_code perform_read(int descriptor, const DiskRead& read) const {
    if (read.bypasses_cache) {
      const std::filesystem::path path = get_path(read.file);
      if (const std::error_code error = verify_path(path, descriptor)) {
        std::ranges::fill(read.destination, 0);
        return error;
      }
      if (!is_in_memory_) {
        if (const auto error = read_directly(path, read.destination, read.offset);
            error != std::errc::invalid_argument) {
          return error;
        }
        // The kernel keeps each folio that extends beyond the range, so the range is the whole file.
        posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
      }
    }
    return read_or_zero(descriptor, read.destination, read.offset).error;
  }

  void perform_reads() {
    for (const auto& [descriptor, read] : uncached_reads_) {
      read->error = perform_read(descriptor, *read);
      ++read_progress_;
    }
  }

  void complete_read() {
    closed_descriptors_.clear();
    std::exchange(read_handler_, nullptr)();
  }

  EventLoop& loop_;
  const std::filesystem::path directory_;
  FileDescriptor directory_descriptor_;
  bool is_in_memory_ = false;
  bool is_write_inline_ = false;
  bool has_direct_writes_ = false;
  std::map<FileId, FileDescriptor> descriptors_;
  std::map<FileId, std::error_code> open_errors_;
  std::vector<std::pair<FileId, FileDescriptor>> queued_removals_;
  std::vector<FileDescriptor> closed_descriptors_;
  DiskFaults faults_;
  std::atomic<uint64_t> read_progress_ = 0;
  std::atomic<bool> has_removal_failed_ = false;
  /// These four belong to their worker while its job runs.
  Write write_;
  DirectFile direct_file_;
  std::vector<std::pair<int, DiskRead*>> uncached_reads_;
  std::vector<std::pair<FileId, FileDescriptor>> active_removals_;
  std::function<void()> read_handler_;
  Task write_task_;
  Task read_task_;
  Timer delay_timer_;
  std::optional<WriteRing> ring_;
  std::optional<BlockingWorker> writer_;
  std::optional<BlockingWorker> reader_;
  std::optional<BlockingWorker> remover_;
};

}  // namespace

std::string format_file_name(FileId file) {
  return fmt::format("{}{:06}", kFilePrefix, file);
}

std::unique_ptr<Disk> open_file_disk(EpollLoop& loop, const std::filesystem::path& directory, WriteMethod method) {
  return std::make_unique<FileDisk>(loop, directory, method);
}

}  // namespace eagerpipe
