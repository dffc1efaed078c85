#include "archive/archive_files.h"

#include <condition_variable>
#include <cstring>
#include <deque>
#include <mutex>
#include <thread>

#include <fcntl.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include "base/files.h"
#include "runtime/event_loop.h"

namespace eagerpipe {
namespace {

/// One thread verifies checksums while the others wait for the device.
constexpr size_t kReaderThreadCount = 4;
/// A query yields the processor to the shards.
constexpr int kReaderNiceValue = 10;

constexpr uint64_t kPageBytes = 4096;
/// The page cache costs a core-second per GB, but it reads many small ranges at once.
constexpr uint64_t kMinDirectReadBytes = 256U << 10;
constexpr uint64_t kMaxDirectReadBytes = 8U << 20;

/// Reads that only record headers and padding separate, and the whole pages that have them.
struct JoinedRead {
  std::span<const FileRead> reads;
  uint64_t offset = 0;
  uint64_t size = 0;
  /// The last page may exceed the file.
  uint64_t needed_bytes = 0;
};

std::vector<JoinedRead> join_reads(std::span<const FileRead> reads) {
  constexpr uint64_t kMaxGapBytes = 4 * kPageBytes;
  std::vector<JoinedRead> joined;
  while (!reads.empty()) {
    const uint64_t start = reads.front().offset / kPageBytes * kPageBytes;
    uint64_t end = reads.front().offset;
    size_t count = 0;
    for (; count < reads.size() && reads[count].offset <= end + kMaxGapBytes; ++count) {
      end = std::max(end, reads[count].offset + reads[count].destination.size());
    }
    joined.push_back(
        {reads.first(count), start, (end - start + kPageBytes - 1) / kPageBytes * kPageBytes, end - start});
    reads = reads.subspan(count);
  }
  return joined;
}

/// Returns false at any failure, such as a file system without O_DIRECT. An ordinary read then names a real error.
bool try_direct_read(const FileDescriptor& file, const JoinedRead& joined) {
  struct alignas(kPageBytes) Page {
    std::array<uint8_t, kPageBytes> bytes;
  };
  if (joined.size > kMaxDirectReadBytes || fcntl(file.get(), F_SETFL, O_DIRECT) != 0) {
    return false;
  }
  const auto pages = std::make_unique_for_overwrite<Page[]>(joined.size / kPageBytes);  // NOLINT(*-avoid-c-arrays)
  const ssize_t size = pread(file.get(), pages.get(), joined.size, static_cast<off_t>(joined.offset));
  if (fcntl(file.get(), F_SETFL, 0) != 0 || std::cmp_less(size, joined.needed_bytes)) {
    return false;
  }
  for (const auto& [offset, destination] : joined.reads) {
    std::copy_n(reinterpret_cast<const uint8_t*>(pages.get()) + (offset - joined.offset), destination.size(),
                destination.data());
  }
  return true;
}

void advise_ranges(const FileDescriptor& file, const std::vector<JoinedRead>& reads, int advice) {
  for (const JoinedRead& joined : reads) {
    posix_fadvise(file.get(), static_cast<off_t>(joined.offset), static_cast<off_t>(std::max(joined.size, kPageBytes)),
                  advice);
  }
}

class ArchiveDirectory final : public ArchiveFiles {
 public:
  explicit ArchiveDirectory(std::filesystem::path directory) : directory_(std::move(directory)) {
    create_durable_directory((directory_ / kArchivePrefix).parent_path());
  }

  std::vector<ArchiveFileStatus> list_files() override {
    std::vector<ArchiveFileStatus> files;
    std::error_code error;
    for (std::filesystem::directory_iterator item(directory_ / kArchivePrefix, error), end; item != end;
         item.increment(error)) {
      files.push_back(get_status(std::string(kArchivePrefix) + item->path().filename().string()));
    }
    errno = error.value();
    check_file_operation(!error, "list", directory_ / kArchivePrefix);
    return files;
  }

  ArchiveFileStatus get_status(const std::string& name) override {
    struct stat status {};
    check(stat((directory_ / name).c_str(), &status) == 0, "examine", name);
    return {name, static_cast<uint64_t>(status.st_size), status.st_mtime};
  }

  uint64_t get_free_bytes() override {
    struct statvfs status {};
    check(statvfs(directory_.c_str(), &status) == 0, "examine", "");
    return status.f_bavail * status.f_frsize;
  }

  void read(const std::string& name, std::span<const FileRead> reads) override {
    const FileDescriptor file(open((directory_ / name).c_str(), O_RDONLY | O_CLOEXEC));
    check(file.is_valid(), "open", name);
    std::vector<JoinedRead> cached_reads;
    for (const JoinedRead& joined : join_reads(reads)) {
      if (joined.size < kMinDirectReadBytes || !try_direct_read(file, joined)) {
        cached_reads.push_back(joined);
      }
    }
    // The ranges are known, so the kernel need not guess. A direct write to cached pages would wait for their removal.
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
    advise_ranges(file, cached_reads, POSIX_FADV_WILLNEED);
    for (const JoinedRead& joined : cached_reads) {
      for (const auto& [offset, destination] : joined.reads) {
        errno = ENODATA;
        check(std::cmp_equal(pread(file.get(), destination.data(), destination.size(), static_cast<off_t>(offset)),
                             destination.size()),
              "read", name);
      }
    }
    advise_ranges(file, cached_reads, POSIX_FADV_DONTNEED);
  }

  void write(const std::string& name, uint64_t offset, ByteView bytes) override {
    const FileDescriptor file(open((directory_ / name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    check(file.is_valid(), "open", name);
    const bool is_new = lseek(file.get(), 0, SEEK_END) == 0;
    errno = ENOSPC;
    check(std::cmp_equal(pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)), bytes.size()) &&
              fdatasync(file.get()) == 0,
          "write", name);
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    if (is_new) {
      synchronize_parent(name);
    }
  }

  void zero_ranges(const std::string& name, std::span<const FileRange> ranges) override {
    constexpr uint64_t kMaxWriteBytes = 1U << 20;
    const FileDescriptor file(open((directory_ / name).c_str(), O_RDWR | O_CLOEXEC));
    struct stat status {};
    check(file.is_valid() && fstat(file.get(), &status) == 0, "open", name);
    const Bytes zeros(kMaxWriteBytes);
    Bytes bytes(kMaxWriteBytes);
    for (const FileRange& range : ranges) {
      for (uint64_t offset = range.offset; offset < range.offset + range.size; offset += kMaxWriteBytes) {
        const size_t size = std::min(kMaxWriteBytes, range.offset + range.size - offset);
        // Most ranges are zero already if the file has been erased before.
        const bool is_zero = std::cmp_equal(pread(file.get(), bytes.data(), size, static_cast<off_t>(offset)), size) &&
                             std::memcmp(bytes.data(), zeros.data(), size) == 0;
        errno = ENOSPC;
        check(is_zero || std::cmp_equal(pwrite(file.get(), zeros.data(), size, static_cast<off_t>(offset)), size),
              "write", name);
      }
    }
    const std::array<timespec, 2> times = {status.st_atim, status.st_mtim};
    check(futimens(file.get(), times.data()) == 0 && fsync(file.get()) == 0, "write", name);
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

  void rename(const std::string& old_name, const std::string& new_name) override {
    check(::rename((directory_ / old_name).c_str(), (directory_ / new_name).c_str()) == 0, "rename", old_name);
    synchronize_parent(new_name);
    synchronize_parent(old_name);
  }

  void remove(const std::string& name) override {
    check(unlink((directory_ / name).c_str()) == 0 || errno == ENOENT, "remove", name);
    synchronize_parent(name);
  }

 private:
  void check(bool is_successful, std::string_view action, const std::string& name) const {
    if (!is_successful) {
      check_file_operation(false, action, directory_ / name);
    }
  }

  void synchronize_parent(const std::string& name) const { synchronize_directory((directory_ / name).parent_path()); }

  const std::filesystem::path directory_;
};

class ThreadedJobQueue final : public JobQueue {
 public:
  ThreadedJobQueue(EventLoop& loop, const char* name, size_t thread_count, int nice_value) : loop_(loop) {
    while (threads_.size() < thread_count) {
      threads_.emplace_back([this, name, nice_value](const std::stop_token& stop_token) {
        pthread_setname_np(pthread_self(), name);
        if (nice_value > 0) {
          setpriority(PRIO_PROCESS, gettid(), nice_value);
        }
        run_jobs(stop_token);
      });
    }
  }

  void submit_job(std::function<void()> job, std::function<void()> on_done) override {
    {
      const std::lock_guard lock(mutex_);
      jobs_.emplace_back(std::move(job), std::move(on_done));
    }
    condition_.notify_one();
  }

 private:
  void run_jobs(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (condition_.wait(lock, stop_token, [this] { return !jobs_.empty(); }) && !stop_token.stop_requested()) {
      auto [job, on_done] = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      std::exchange(job, nullptr)();
      loop_.post([lifetime = std::weak_ptr(lifetime_), on_done = std::move(on_done)] {
        if (!lifetime.expired()) {
          on_done();
        }
      });
      lock.lock();
    }
  }

  EventLoop& loop_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<std::pair<std::function<void()>, std::function<void()>>> jobs_;
  std::vector<std::jthread> threads_;
};

}  // namespace

ArchiveEnvironment open_archive_directory(EventLoop& loop, const std::filesystem::path& log_directory) {
  return {std::make_unique<ArchiveDirectory>(log_directory),
          std::make_unique<ThreadedJobQueue>(loop, "archive-writer", 1, 0),
          std::make_unique<ThreadedJobQueue>(loop, "archive-reader", kReaderThreadCount, kReaderNiceValue)};
}

}  // namespace eagerpipe
