// A batch is written to a hidden file. Replacing the state file, which has the cursors and that file's name and size,
// commits it. A complete batch is then renamed into view. After a crash, the next process completes the open ones.
#include <cerrno>
#include <cstdio>
#include <exception>
#include <map>
#include <mutex>
#include <optional>

#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "access/credentials.h"
#include "base/error.h"
#include "base/files.h"
#include "base/hash.h"
#include "eagerpipe/serialization.h"
#include "export/export_target.h"
#include "export/line_keys.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kFormatVersion = 3;
constexpr std::string_view kBatchExtension = ".batch";
constexpr std::string_view kStatePrefix = ".eagerpipe-";

struct State {
  uint32_t format_version = kFormatVersion;
  uint64_t cluster_id = 0;
  /// The number of the last complete batch, and its hidden file.
  uint64_t file_number = 0;
  std::string batch_name;
  std::map<PartitionId, uint64_t> cursors;
  // Format version 1 ends here.
  std::map<PartitionId, std::vector<ReadPosition>> stream_positions;
  /// The committed size of each open batch's hidden file.
  std::map<std::string, uint64_t> open_batches;
  std::optional<ExportSource> source;
  // Format version 2 ends here.
  std::map<PartitionId, UnfinishedLines> unfinished_lines;
  std::map<PartitionId, SkippedRanges> skipped_ranges;
  std::map<PartitionId, EndedOrigins> ended_origins;
  std::map<PartitionId, KeyHistory> key_histories;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(format_version, cluster_id, file_number, batch_name, cursors);
    serialize_appended(archive, stream_positions, open_batches, source);
    serialize_appended(archive, unfinished_lines);
    for (auto& [partition, positions] : stream_positions) {
      serialize_position_extensions(archive, positions);
    }
    serialize_appended(archive, skipped_ranges);
    serialize_appended(archive, ended_origins);
    serialize_appended(archive, key_histories);
  }
};

/// The file `state` is the state's encoding and that encoding's CRC-32C. Returns nothing if it does not exist.
std::optional<State> load_state(const fs::path& state_directory) {
  const fs::path path = state_directory / "state";
  if (!fs::exists(path)) {
    return std::nullopt;
  }
  const std::string content = read_file(path);
  const ByteView body = to_bytes(content).first(content.size() - std::min<size_t>(content.size(), 4));
  if (body.size() < 4 || decode<uint32_t>(to_bytes(content).last(4)) != compute_crc32c(body) ||
      decode<uint32_t>(body) > kFormatVersion) {
    throw Error(ExitCode::kBadInput, fmt::format("{} is corrupt or has an unknown version", path.string()));
  }
  return decode<State>(body);
}

/// A new file that is written and then synchronized. It is appended to, so that a truncation shows in its size.
class OutputFile {
 public:
  explicit OutputFile(fs::path path) : path_(std::move(path)), file_(std::fopen(path_.c_str(), "abe"), std::fclose) {
    check_file_operation(file_ != nullptr, "create", path_);
    fs::resize_file(path_, 0);
  }

  const fs::path& get_path() const { return path_; }
  uint64_t get_size() const { return size_; }
  void write(ByteView bytes) {
    size_ += bytes.size();
    check_file_operation(std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) == bytes.size(), "write", path_);
  }
  /// Whether the path still names this file, with all that was synchronized.
  bool is_intact() const {
    struct stat opened {};
    struct stat named {};
    return ::fstat(::fileno(file_.get()), &opened) == 0 && ::stat(path_.c_str(), &named) == 0 &&
           opened.st_ino == named.st_ino && static_cast<uint64_t>(named.st_size) == size_;
  }
  void synchronize() {
    check_file_operation(std::fflush(file_.get()) == 0 && ::fsync(::fileno(file_.get())) == 0, "write", path_);
  }

 private:
  fs::path path_;
  std::unique_ptr<FILE, int (*)(FILE*)> file_;
  uint64_t size_ = 0;
};

class DirectoryTarget final : public ExportTarget {
 public:
  DirectoryTarget(const fs::path& directory, const ExportKey& key, BatchLimits file_limits)
      : output_path_(directory),
        state_path_(directory / (std::string(kStatePrefix) + key.consumer_name)),
        consumer_name_(key.consumer_name),
        file_limits_(file_limits),
        state_{.cluster_id = key.cluster_id} {
    create_durable_directory(state_path_);
    lock_ = lock_directory(state_path_, LockMode::kFailIfLocked);
    const bool is_exclusive = lock_.is_valid();
    if (!is_exclusive && key.is_predecessor) {
      lock_ = FileDescriptor(::open(state_path_.c_str(), O_RDONLY | O_CLOEXEC));
    }
    const auto share_lock = [this] { return ::flock(lock_.get(), LOCK_SH | LOCK_NB) == 0; };
    if (!is_exclusive && !(key.is_predecessor && share_lock())) {
      check_file_operation(errno == EWOULDBLOCK, "use the directory", state_path_);
      throw Error(ExitCode::kFailure,
                  fmt::format("another process exports consumer {} to {}", consumer_name_, directory.string()));
    }
    const std::optional<State> state = load_state(state_path_);
    stored_state_ = encode(state);
    state_ = state.value_or(state_);
    state_.format_version = kFormatVersion;
    if (state_.cluster_id != key.cluster_id) {
      throw Error(ExitCode::kUsage, fmt::format("{} has the results of another cluster's consumer {}",
                                                directory.string(), consumer_name_));
    }
    if (is_exclusive) {
      recover_batches();
      check_file_operation(!key.is_predecessor || share_lock(), "lock", state_path_);
    }
    initial_state_.source = state_.source;
    for (const auto& [partition, index] : state_.cursors) {
      state_.key_histories.try_emplace(partition, make_unknown_key_history());
      initial_state_.partitions[partition] = {index,
                                              state_.stream_positions[partition],
                                              state_.unfinished_lines[partition],
                                              state_.skipped_ranges[partition],
                                              state_.ended_origins[partition],
                                              state_.key_histories[partition]};
    }
  }

  void store_source(const ExportSource& source) override {
    state_.source = source;
    store_state();
  }

  const ExportState& get_initial_state() const override { return initial_state_; }
  BatchLimits get_batch_limits() const override { return file_limits_; }
  std::unique_ptr<BatchWriter> create_writer(PartitionShare /*share*/) override {
    return std::make_unique<Writer>(*this);
  }

 private:
  class Writer final : public BatchWriter {
   public:
    explicit Writer(DirectoryTarget& target) : target_(target) {}

    void append(const ResultHeader& /*header*/, ByteView lines) override {
      if (!file_) {
        file_.emplace(target_.state_path_ / (generate_random_hex(16) += kBatchExtension));
      }
      file_->write(lines);
    }

    void commit(const ProgressMap& changes, BatchEnd end) override {
      if (file_) {
        file_->synchronize();
        if (!file_->is_intact()) {
          target_.throw_replaced_error();
        }
      }
      target_.commit_batch(file_, changes, end);
      if (end == BatchEnd::kComplete) {
        file_.reset();
      }
    }

    void verify_state() override {
      const std::scoped_lock lock(target_.mutex_);
      target_.verify_state();
    }

   private:
    DirectoryTarget& target_;
    std::optional<OutputFile> file_;
  };

  /// The caller holds the mutex.
  void verify_state() const {
    if (encode(load_state(state_path_)) != stored_state_) {
      throw_replaced_error();
    }
  }

  [[noreturn]] void throw_replaced_error() const {
    throw Error(ExitCode::kFailure, fmt::format("{} was changed or restored during the export; start the export again",
                                                state_path_.string()));
  }

  /// Deletes what an earlier process has not committed, which may fill the disk, and then publishes the rest.
  void recover_batches() {
    for (const fs::directory_entry& entry : fs::directory_iterator(state_path_)) {
      if (const std::string name = entry.path().filename();
          name.ends_with(kBatchExtension) && name != state_.batch_name && !state_.open_batches.contains(name)) {
        fs::remove(entry.path());
      }
    }
    for (const auto& [name, byte_count] : state_.open_batches) {
      const fs::path path = state_path_ / name;
      const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
      check_file_operation(file.is_valid(), "open the committed results in", path);
      if (fs::file_size(path) < byte_count) {
        throw Error(ExitCode::kBadInput, fmt::format("{} has lost committed results", path.string()));
      }
      fs::resize_file(path, byte_count);
      check_file_operation(::fsync(file.get()) == 0, "truncate", path);
    }
    if (!state_.batch_name.empty() && fs::exists(state_path_ / state_.batch_name)) {
      publish_batch();
    }
    // Open batches have different partitions, so their order does not matter.
    for (const auto& [name, byte_count] : std::map(state_.open_batches)) {
      complete_batch(name);
    }
  }

  /// `file` is nothing if the batch has no results.
  void commit_batch(const std::optional<OutputFile>& file, const ProgressMap& changes, BatchEnd end) {
    const std::scoped_lock lock(mutex_);
    // After a failure, the stored state may name a batch that is not yet published, so it must not be replaced.
    if (failure_) {
      std::rethrow_exception(failure_);
    }
    try {
      store_batch(file, changes, end);
    } catch (...) {
      failure_ = std::current_exception();
      throw;
    }
  }

  void store_batch(const std::optional<OutputFile>& file, const ProgressMap& changes, BatchEnd end) {
    for (const auto& [partition, progress] : changes) {
      state_.cursors[partition] = progress.index;
      state_.stream_positions[partition] = progress.streams;
      state_.unfinished_lines[partition] = progress.unfinished_lines;
      state_.skipped_ranges[partition] = progress.skipped_ranges;
      state_.ended_origins[partition] = progress.ended_origins;
      state_.key_histories[partition] = progress.key_history;
    }
    if (file) {
      state_.open_batches[file->get_path().filename()] = file->get_size();
    }
    file&& end == BatchEnd::kComplete ? complete_batch(file->get_path().filename()) : store_state();
  }

  void complete_batch(const std::string& name) {
    state_.open_batches.erase(name);
    ++state_.file_number;
    state_.batch_name = name;
    store_state();
    publish_batch();
  }

  void store_state() {
    const Bytes body = encode(state_);
    OutputFile file(state_path_ / "state.new");
    file.write(body);
    file.write(encode(compute_crc32c(body)));
    file.synchronize();
    // The batch's directory entry must be durable before a state that names it.
    synchronize_directory(state_path_);
    verify_state();
    fs::rename(file.get_path(), state_path_ / "state");
    stored_state_ = encode(std::optional(state_));
    synchronize_directory(state_path_);
  }

  void publish_batch() {
    const fs::path path = output_path_ / fmt::format("{}-{:012}.jsonl", consumer_name_, state_.file_number);
    const fs::path batch_path = state_path_ / state_.batch_name;
    if (!fs::exists(path)) {
      fs::rename(batch_path, path);
    } else if (fs::equivalent(batch_path, path)) {
      // Without a journal, a power loss between the synchronizations below leaves both names.
      fs::remove(batch_path);
    } else {
      throw Error(ExitCode::kFailure,
                  fmt::format("{} exists and is not from this export; move it away", path.string()));
    }
    synchronize_directory(output_path_);
    synchronize_directory(state_path_);
  }

  fs::path output_path_;
  fs::path state_path_;
  std::string consumer_name_;
  BatchLimits file_limits_;
  FileDescriptor lock_;
  ExportState initial_state_;
  std::mutex mutex_;
  State state_;
  /// The encoding of what load_state must return.
  Bytes stored_state_;
  /// Of the first commit that has failed. Any job may be the one whose exception is reported.
  std::exception_ptr failure_;
};

}  // namespace

ExportSources list_directory_sources(const fs::path& directory, uint64_t cluster_id) {
  ExportSources sources;
  for (const fs::directory_entry& entry :
       fs::is_directory(directory) ? fs::directory_iterator(directory) : fs::directory_iterator()) {
    const std::string name = entry.path().filename();
    if (const auto state = name.starts_with(kStatePrefix) ? load_state(entry.path()) : std::nullopt;
        state && state->cluster_id == cluster_id) {
      sources[name.substr(kStatePrefix.size())] = state->source;
    }
  }
  return sources;
}

std::unique_ptr<ExportTarget> open_directory_target(const fs::path& directory, const ExportKey& key,
                                                    BatchLimits file_limits) {
  return std::make_unique<DirectoryTarget>(directory, key, file_limits);
}

}  // namespace eagerpipe
