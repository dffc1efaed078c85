#include "sim/runtime/simulated_archive.h"

#include <deque>

#include "base/error.h"
#include "runtime/random_delay.h"

namespace eagerpipe {
namespace {

class SimulatedArchiveFiles final : public ArchiveFiles {
 public:
  SimulatedArchiveFiles(EventLoop& loop, DiskImage& image) : loop_(loop), image_(image) {}

  std::vector<ArchiveFileStatus> list_files() override {
    std::vector<ArchiveFileStatus> files;
    files.reserve(image_.archive_files.size());
    for (const auto& [name, file] : image_.archive_files) {
      files.push_back(get_status(name));
    }
    return files;
  }

  ArchiveFileStatus get_status(const std::string& name) override {
    const size_t size = get_bytes(name).size();
    return {name, size, parse_log_file(name) ? loop_.get_wall_time_s() : image_.archive_files.at(name).time_s};
  }

  uint64_t get_free_bytes() override { return image_.free_bytes; }

  void read(const std::string& name, std::span<const FileRead> reads) override {
    const Bytes& bytes = get_bytes(name);
    for (const auto& [offset, destination] : reads) {
      require(offset + destination.size() <= bytes.size(), "read", name);
      std::copy_n(bytes.data() + offset, destination.size(), destination.data());
    }
  }

  void write(const std::string& name, uint64_t offset, ByteView bytes) override {
    begin_change(name);
    DiskImage::ArchiveFile& file = image_.archive_files[name];
    file.bytes.resize(std::max(file.bytes.size(), offset + bytes.size()));
    std::ranges::copy(bytes, file.bytes.data() + offset);
    file.time_s = loop_.get_wall_time_s();
  }

  void zero_ranges(const std::string& name, std::span<const FileRange> ranges) override {
    begin_change(name);
    Bytes& bytes = get_bytes(name);
    for (const auto& [offset, size] : ranges) {
      require(offset + size <= bytes.size(), "write", name);
      std::fill_n(bytes.data() + offset, size, 0);
    }
  }

  void rename(const std::string& old_name, const std::string& new_name) override {
    image_.has_lost_segment |= image_.are_syncs_failing && parse_log_file(old_name).has_value();
    begin_change(old_name);
    const int64_t time_s = get_status(old_name).time_s;
    Bytes bytes = std::move(get_bytes(old_name));
    erase_file(old_name);
    if (const std::optional<FileId> file = parse_log_file(new_name)) {
      image_.files[*file] = std::move(bytes);
    } else {
      image_.archive_files[new_name] = {std::move(bytes), time_s};
    }
  }

  void remove(const std::string& name) override {
    begin_change(name);
    erase_file(name);
  }

 private:
  static void require(bool is_successful, const std::string& action, const std::string& name) {
    if (!is_successful) {
      throw Error(ExitCode::kFailure, "cannot " + action + " " + name);
    }
  }

  static std::optional<FileId> parse_log_file(const std::string& name) {
    return name.starts_with(kArchivePrefix) ? std::nullopt
                                            : std::optional<FileId>(std::stoul(name.substr(name.find('-') + 1)));
  }

  void begin_change(const std::string& name) const {
    if (image_.before_archive_change) {
      image_.before_archive_change();
    }
    require(!image_.are_syncs_failing, "change", name);
  }

  Bytes& get_bytes(const std::string& name) {
    const std::optional<FileId> file = parse_log_file(name);
    require(file ? image_.files.contains(*file) : image_.archive_files.contains(name), "open", name);
    return file ? image_.files.at(*file) : image_.archive_files.at(name).bytes;
  }

  void erase_file(const std::string& name) {
    const std::optional<FileId> file = parse_log_file(name);
    file ? image_.remove_file(*file) : void(image_.archive_files.erase(name));
  }

  EventLoop& loop_;
  DiskImage& image_;
};

class SimulatedJobQueue final : public JobQueue {
 public:
  SimulatedJobQueue(EventLoop& loop, Duration latency)
      : loop_(loop), latency_(latency), timer_(loop, [this] { run_job(); }) {}

  void submit_job(std::function<void()> job, std::function<void()> on_done) override {
    jobs_.emplace_back(std::move(job), std::move(on_done));
    start_timer();
  }

 private:
  void start_timer() {
    if (!jobs_.empty() && !timer_.is_active()) {
      timer_.start_after(draw_delay(loop_, latency_ / 2, latency_ * 2));
    }
  }

  void run_job() {
    const auto [job, on_done] = std::move(jobs_.front());
    jobs_.pop_front();
    start_timer();
    job();
    on_done();
  }

  EventLoop& loop_;
  const Duration latency_;
  std::deque<std::pair<std::function<void()>, std::function<void()>>> jobs_;
  Timer timer_;
};

}  // namespace

ArchiveEnvironment open_simulated_archive(EventLoop& loop, DiskImage& image, Duration latency) {
  return {std::make_unique<SimulatedArchiveFiles>(loop, image), std::make_unique<SimulatedJobQueue>(loop, latency),
          std::make_unique<SimulatedJobQueue>(loop, latency)};
}

}  // namespace eagerpipe
