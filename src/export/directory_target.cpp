// A batch is written to a hidden file. Replacing the state file, which has the cursors and that file's name and size,
// commits it. A complete batch is then renamed into view. After a crash, the next process completes the open ones.
#include <cerrno>
#include <cstdio>
#include <map>
#include <mutex>
#include <optional>

#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "access/credentials.h"
#include "base/error.h"
#include "base/files.h"
#include "base/hash.h"
#include "eagerpipe/serialization.h"
#include "export/export_target.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kFormatVersion = 2;
constexpr std::string_view kBatchExtension = ".batch";

struct State {
  uint32_t format_version = kFormatVersion;
  uint64_t cluster_id = 0;
  /// The number of the last complete batch, and its hidden file.
  uint64_t file_number = 0;
  std::string batch_name;
  std::map<PartitionId, uint64_t> cursors;
  // Format version 1 ends here.
  std::map<PartitionId, std::vector<StreamPosition>> stream_positions;
  /// The committed size of each open batch's hidden file.
  std::map<std::string, uint64_t> open_batches;
  std::optional<ExportSource> source;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(format_version, cluster_id, file_number, batch_name, cursors);
    serialize_appended(archive, stream_positions, open_batches, source);
  }
};

/// A new file that is written and then synchronized.
class OutputFile {
 public:
  explicit OutputFile(fs::path path) : path_(std::move(path)), file_(std::fopen(path_.c_str(), "wbe"), std::fclose) {
    check_file_operation(file_ != nullptr, "create", path_);
  }

  const fs::path& get_path() const { return path_; }
  uint64_t get_size() const { return size_; }
  void write(ByteView bytes) {
    size_ += bytes.size();
    check_file_operation(std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) == bytes.size(), "write", path_);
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
        state_path_(directory / (".eagerpipe-" + key.consumer_name)),
        consumer_name_(key.consumer_name),
        file_limits_(file_limits),
        state_{.cluster_id = key.cluster_id} {
    create_durable_directory(state_path_);
    lock_ = lock_directory(state_path_, LockMode::kFailIfLocked);
    if (!lock_.is_valid()) {
      check_file_operation(errno == EWOULDBLOCK, "use the directory", state_path_);
      throw Error(ExitCode::kFailure,
                  fmt::format("another process exports consumer {} to {}", consumer_name_, directory.string()));
    }
    if (fs::exists(state_path_ / "state")) {
      load_state();
    }
    if (state_.cluster_id != key.cluster_id) {
      throw Error(ExitCode::kUsage, fmt::format("{} has the results of another cluster's consumer {}",
                                                directory.string(), consumer_name_));
    }
    recover_batches();
    initial_state_.source = state_.source;
    for (const auto& [partition, index] : state_.cursors) {
      initial_state_.partitions[partition] = {index, state_.stream_positions[partition]};
    }
  }

  void store_source(const ExportSource& source) override {
    state_.source = source;
    store_state();
  }

  const ExportState& get_initial_state() const override { return initial_state_; }
  BatchLimits get_batch_limits() const override { return file_limits_; }
  std::unique_ptr<BatchWriter> create_writer() override { return std::make_unique<Writer>(*this); }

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
      }
      target_.commit_batch(file_, changes, end);
      if (end == BatchEnd::kComplete) {
        file_.reset();
      }
    }

   private:
    DirectoryTarget& target_;
    std::optional<OutputFile> file_;
  };

  /// The file is the state's encoding and that encoding's CRC-32C.
  void load_state() {
    const fs::path path = state_path_ / "state";
    const std::string content = read_file(path);
    const ByteView body = to_bytes(content).first(content.size() - std::min<size_t>(content.size(), 4));
    if (body.size() < 4 || decode<uint32_t>(to_bytes(content).last(4)) != compute_crc32c(body) ||
        decode<uint32_t>(body) > kFormatVersion) {
      throw Error(ExitCode::kBadInput, fmt::format("{} is corrupt or has an unknown version", path.string()));
    }
    state_ = decode<State>(body);
    state_.format_version = kFormatVersion;
  }

  /// Publishes what an earlier process has committed, and deletes the rest.
  void recover_batches() {
    if (!state_.batch_name.empty() && fs::exists(state_path_ / state_.batch_name)) {
      publish_batch();
    }
    // Open batches have different partitions, so their order does not matter.
    for (const auto& [name, byte_count] : std::map(state_.open_batches)) {
      const fs::path path = state_path_ / name;
      const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
      check_file_operation(file.is_valid(), "open the committed results in", path);
      if (fs::file_size(path) < byte_count) {
        throw Error(ExitCode::kBadInput, fmt::format("{} has lost committed results", path.string()));
      }
      fs::resize_file(path, byte_count);
      check_file_operation(::fsync(file.get()) == 0, "truncate", path);
      complete_batch(name);
    }
    for (const fs::directory_entry& entry : fs::directory_iterator(state_path_)) {
      if (entry.path().extension() == kBatchExtension) {
        fs::remove(entry.path());
      }
    }
  }

  /// `file` is nothing if the batch has no results.
  void commit_batch(const std::optional<OutputFile>& file, const ProgressMap& changes, BatchEnd end) {
    const std::scoped_lock lock(mutex_);
    // After a failure, the stored state may name a batch that is not yet published, so it must not be replaced.
    if (std::exchange(has_failed_, true)) {
      throw Error(ExitCode::kFailure, "an earlier batch has failed");
    }
    for (const auto& [partition, progress] : changes) {
      state_.cursors[partition] = progress.index;
      state_.stream_positions[partition] = progress.streams;
    }
    if (file) {
      state_.open_batches[file->get_path().filename()] = file->get_size();
    }
    file&& end == BatchEnd::kComplete ? complete_batch(file->get_path().filename()) : store_state();
    has_failed_ = false;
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
    fs::rename(file.get_path(), state_path_ / "state");
    synchronize_directory(state_path_);
  }

  void publish_batch() {
    const fs::path path = output_path_ / fmt::format("{}-{:012}.jsonl", consumer_name_, state_.file_number);
    if (fs::exists(path)) {
      throw Error(ExitCode::kFailure,
                  fmt::format("{} exists and is not from this export; move it away", path.string()));
    }
    fs::rename(state_path_ / state_.batch_name, path);
    synchronize_directory(output_path_);
  }

  fs::path output_path_;
  fs::path state_path_;
  std::string consumer_name_;
  BatchLimits file_limits_;
  FileDescriptor lock_;
  ExportState initial_state_;
  std::mutex mutex_;
  State state_;
  bool has_failed_ = false;
};

}  // namespace

std::unique_ptr<ExportTarget> open_directory_target(const fs::path& directory, const ExportKey& key,
                                                    BatchLimits file_limits) {
  return std::make_unique<DirectoryTarget>(directory, key, file_limits);
}

}  // namespace eagerpipe
