// A batch is written to a hidden file. Replacing the state file, which has the cursors and names that file, commits it.
// The file is then renamed into view, by this process or after a crash by the next.
#include <cerrno>
#include <cstdio>
#include <map>
#include <mutex>
#include <optional>

#include <cereal/types/map.hpp>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include "access/credentials.h"
#include "base/error.h"
#include "base/files.h"
#include "base/hash.h"
#include "eagerpipe/serialization.h"
#include "export/export_target.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kFormatVersion = 1;
constexpr std::string_view kBatchExtension = ".batch";

struct State {
  uint32_t format_version = kFormatVersion;
  uint64_t cluster_id = 0;
  /// The number of the last committed batch, and its hidden file.
  uint64_t file_number = 0;
  std::string batch_name;
  std::map<PartitionId, uint64_t> cursors;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(format_version, cluster_id, file_number, batch_name, cursors);
  }
};

/// A new file that is written and then synchronized.
class OutputFile {
 public:
  explicit OutputFile(fs::path path) : path_(std::move(path)), file_(std::fopen(path_.c_str(), "wbe"), std::fclose) {
    check_file_operation(file_ != nullptr, "create", path_);
  }

  const fs::path& get_path() const { return path_; }
  void write(ByteView bytes) {
    check_file_operation(std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) == bytes.size(), "write", path_);
  }
  void synchronize() {
    check_file_operation(std::fflush(file_.get()) == 0 && ::fsync(::fileno(file_.get())) == 0, "write", path_);
  }

 private:
  fs::path path_;
  std::unique_ptr<FILE, int (*)(FILE*)> file_;
};

FileDescriptor open_directory(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path, error);
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  errno = error ? error.value() : errno;
  check_file_operation(directory.is_valid(), "use the directory", path);
  return directory;
}

class DirectoryTarget final : public ExportTarget {
 public:
  DirectoryTarget(const fs::path& directory, const ExportKey& key, BatchLimits file_limits)
      : output_path_(directory),
        state_path_(directory / (".eagerpipe-" + key.consumer_name)),
        consumer_name_(key.consumer_name),
        file_limits_(file_limits),
        output_directory_(open_directory(output_path_)),
        state_directory_(open_directory(state_path_)),
        state_{.cluster_id = key.cluster_id} {
    if (::flock(state_directory_.get(), LOCK_EX | LOCK_NB) != 0) {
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
    for (const fs::directory_entry& entry : fs::directory_iterator(state_path_)) {
      if (entry.path().filename() == state_.batch_name) {
        publish_batch();
      } else if (entry.path().extension() == kBatchExtension) {
        fs::remove(entry.path());
      }
    }
  }

  std::vector<PartitionCursor> get_cursors() const override {
    std::vector<PartitionCursor> cursors;
    cursors.reserve(state_.cursors.size());
    for (const auto& [partition, index] : state_.cursors) {
      cursors.push_back({partition, index});
    }
    return cursors;
  }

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

    void commit(const std::vector<PartitionCursor>& cursors) override {
      file_->synchronize();
      target_.commit_batch(file_->get_path().filename(), cursors);
      file_.reset();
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
        decode<uint32_t>(body) != kFormatVersion) {
      throw Error(ExitCode::kBadInput, fmt::format("{} is corrupt or has an unknown version", path.string()));
    }
    state_ = decode<State>(body);
  }

  void commit_batch(const std::string& batch_name, const std::vector<PartitionCursor>& cursors) {
    const std::scoped_lock lock(mutex_);
    // After a failure, the stored state may name a batch that is not yet published, so it must not be replaced.
    if (std::exchange(has_failed_, true)) {
      throw Error(ExitCode::kFailure, "an earlier batch has failed");
    }
    ++state_.file_number;
    state_.batch_name = batch_name;
    for (const PartitionCursor& cursor : cursors) {
      state_.cursors[cursor.partition] = cursor.index;
    }
    const Bytes body = encode(state_);
    OutputFile file(state_path_ / "state.new");
    file.write(body);
    file.write(encode(compute_crc32c(body)));
    file.synchronize();
    // The batch's directory entry must be durable before a state that names it.
    check_file_operation(::fsync(state_directory_.get()) == 0, "synchronize", state_path_);
    fs::rename(file.get_path(), state_path_ / "state");
    check_file_operation(::fsync(state_directory_.get()) == 0, "synchronize", state_path_);
    publish_batch();
    has_failed_ = false;
  }

  void publish_batch() {
    const fs::path path = output_path_ / fmt::format("{}-{:012}.jsonl", consumer_name_, state_.file_number);
    if (fs::exists(path)) {
      throw Error(ExitCode::kFailure,
                  fmt::format("{} exists and is not from this export; move it away", path.string()));
    }
    fs::rename(state_path_ / state_.batch_name, path);
    check_file_operation(::fsync(output_directory_.get()) == 0, "synchronize", output_path_);
  }

  fs::path output_path_;
  fs::path state_path_;
  std::string consumer_name_;
  BatchLimits file_limits_;
  FileDescriptor output_directory_;
  FileDescriptor state_directory_;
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
