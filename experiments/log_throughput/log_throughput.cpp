// Measures the replicated log alone: shards on threads, loopback TCP and real files, under a closed-loop load. With
// --raw, each thread instead writes and syncs 1 MiB blocks of a recycled file, which is the limit of the disk.
#include <algorithm>
#include <barrier>
#include <deque>
#include <thread>

#include <CLI/CLI.hpp>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include "base/error.h"
#include "replication/log_shard.h"
#include "runtime/tcp_network.h"

namespace eagerpipe {
namespace {

constexpr Duration kWarmUp = 1s;
constexpr size_t kSourceBytes = 256U << 10;
/// Each key's entries are released by every so many of them, as a checkpoint does.
constexpr uint64_t kReleaseInterval = 8;

struct Options {
  std::filesystem::path directory;
  size_t shard_count = 4;
  size_t partition_count = 256;
  size_t entry_bytes = 64U << 10;
  size_t window_bytes = 8U << 20;
  size_t pool_bytes = 64U << 20;
  uint64_t limit_bytes = 512U << 20;
  uint16_t first_tcp_port = 23000;
  double duration_s = 3;
  bool is_read_back = false;
  bool is_raw = false;
};

struct Result {
  uint64_t entry_count = 0;
  uint64_t written_bytes = 0;
  std::vector<Duration> latencies;
};

class LoadGenerator final : private LogHandler {
 public:
  LoadGenerator(const Options& options, EventLoop& loop, BufferPool& pool, ReplicatedLog& log, Result& result)
      : options_(options),
        loop_(loop),
        pool_(pool),
        log_(log),
        result_(result),
        start_times_(options.partition_count),
        measure_time_(loop.refresh_time() + kWarmUp),
        task_(loop, [this] { write_entries(); }),
        retry_timer_(loop, [this] { write_entries(); }) {
    log.set_handler(*this);
    retry_timer_.start_periodic(10ms);
  }

 private:
  void on_partition_acquired(PartitionId partition) override { partitions_.push_back(partition); }
  void on_partition_lost(PartitionId /*partition*/) override {}
  void on_log_writable() override { task_.schedule(); }

  void on_committed(PartitionId partition, const EntryView& entry) override {
    if (loop_.get_time() >= measure_time_) {
      ++result_.entry_count;
      result_.written_bytes += 2 * entry.payload_bytes;
      result_.latencies.push_back(loop_.get_time() - start_times_[partition].front());
    }
    start_times_[partition].pop_front();
    in_flight_bytes_ -= entry.payload_bytes;
    if (options_.is_read_back) {
      reads_.push_back(log_.read(partition, entry.index, 0, SIZE_MAX, [this](const Slice&) { reads_.pop_front(); }));
    }
    task_.schedule();
  }

  void write_entries() {
    while (!partitions_.empty() && (writer_ || in_flight_bytes_ < options_.window_bytes)) {
      const PartitionId partition = partitions_[entry_count_ % partitions_.size()];
      if (!log_.is_writable(partition) || (!writer_ && !begin_entry(partition))) {
        return;
      }
      const size_t size = std::min(unwritten_bytes_, kSourceBytes);
      if (source_.size() < size) {
        source_ = pool_.allocate(Reserve::kForward, kSourceBytes);
      }
      writer_->append(source_.get_subslice(0, size));
      source_.remove_prefix(size);
      unwritten_bytes_ -= size;
      if (unwritten_bytes_ == 0) {
        finish_entry(partition);
      }
    }
  }

  bool begin_entry(PartitionId partition) {
    writer_ = log_.begin_entry(partition, options_.entry_bytes, SpaceClass::kRelease);
    if (writer_) {
      start_times_[partition].push_back(loop_.get_time());
      unwritten_bytes_ = options_.entry_bytes;
      in_flight_bytes_ += options_.entry_bytes;
    }
    return writer_ != nullptr;
  }

  void finish_entry(PartitionId partition) {
    static constexpr std::array<uint8_t, 48> kMetadata{};
    EntryHeader header{.metadata = kMetadata};
    if (const EntryIndex index = log_.get_next_index(partition); index % kReleaseInterval == 0) {
      header.releases.push_back({0, index - kReleaseInterval / 2});
    }
    std::exchange(writer_, nullptr)->finish(header);
    ++entry_count_;
  }

  const Options& options_;
  EventLoop& loop_;
  BufferPool& pool_;
  ReplicatedLog& log_;
  Result& result_;
  std::vector<PartitionId> partitions_;
  std::vector<std::deque<TimePoint>> start_times_;
  const TimePoint measure_time_;
  Slice source_;
  std::unique_ptr<EntryWriter> writer_;
  std::deque<std::unique_ptr<PendingRead>> reads_;
  size_t unwritten_bytes_ = 0;
  size_t in_flight_bytes_ = 0;
  uint64_t entry_count_ = 0;
  Task task_;
  Timer retry_timer_;
};

std::shared_ptr<const ClusterMap> make_map(const Options& options) {
  ClusterMap map{.version = 1};
  const size_t count = options.shard_count;
  for (size_t node = 0; node < count; ++node) {
    const Address address{"127.0.0.1", static_cast<uint16_t>(options.first_tcp_port + node)};
    map.nodes.push_back({.incarnation = 1, .state = NodeState::kUp, .shards = {{address}}});
  }
  for (size_t partition = 0; partition < options.partition_count; ++partition) {
    const auto primary = static_cast<NodeId>(partition % count);
    const auto backup = static_cast<NodeId>((primary + 1 + partition / count % (count - 1)) % count);
    map.ingress_partitions.push_back({1, PartitionState::kActive, {{{primary, 0}, 1}, {{backup, 0}, 1}}});
  }
  return std::make_shared<ClusterMap>(std::move(map));
}

void run_shard(const Options& options, NodeId node, std::barrier<>& barrier, Result& result) {
  EpollLoop loop;
  TcpNetwork network(loop);
  BufferPool pool(options.pool_bytes, true);
  Transport transport(loop, network, pool, {}, "");
  MapView map;
  map.update(make_map(options));
  transport.listen(map.get().nodes[node].shards[0], [](Service, const std::string&) { return PeerIdentity{}; });
  const auto disk = open_file_disk(loop, options.directory / std::to_string(node));
  const auto log = open_log_shard(loop, pool, *disk, {options.limit_bytes, true}, 1);
  barrier.arrive_and_wait();
  loop.refresh_time();
  log->start({loop, pool, transport, map, {node, 0}, 1}, &ClusterMap::ingress_partitions, {});
  const LoadGenerator generator(options, loop, pool, *log, result);
  Timer stop_timer(loop, [&] { loop.stop(); });
  stop_timer.start_after(kWarmUp + from_seconds(options.duration_s));
  loop.run();
  barrier.arrive_and_wait();
}

void run_raw_writer(const Options& options, NodeId node, std::barrier<>& barrier, Result& result) {
  const Bytes block(1U << 20, 1);
  const FileDescriptor file(open((options.directory / std::to_string(node)).c_str(), O_WRONLY | O_CREAT, 0600));
  uint64_t offset = 0;
  const auto write_block = [&] {
    EAGERPIPE_CHECK(pwrite(file.get(), block.data(), block.size(), offset % options.limit_bytes) > 0);
    offset += block.size();
  };
  while (offset < options.limit_bytes) {
    write_block();
  }
  EAGERPIPE_CHECK(fdatasync(file.get()) == 0);
  barrier.arrive_and_wait();
  const TimePoint measure_time = std::chrono::steady_clock::now() + kWarmUp;
  for (TimePoint time = measure_time - kWarmUp; time < measure_time + from_seconds(options.duration_s);) {
    write_block();
    EAGERPIPE_CHECK(fdatasync(file.get()) == 0);
    const TimePoint start_time = std::exchange(time, std::chrono::steady_clock::now());
    if (time >= measure_time) {
      result.written_bytes += block.size();
      result.latencies.push_back(time - start_time);
    }
  }
  barrier.arrive_and_wait();
}

double get_cpu_time_s() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

void run_benchmark(const Options& options) {
  std::vector<Result> results(options.shard_count);
  std::barrier<> barrier(static_cast<ptrdiff_t>(options.shard_count) + 1);
  std::vector<std::jthread> threads;
  threads.reserve(options.shard_count);
  for (size_t node = 0; node < options.shard_count; ++node) {
    threads.emplace_back(options.is_raw ? run_raw_writer : run_shard, options, node, std::ref(barrier),
                         std::ref(results[node]));
  }
  barrier.arrive_and_wait();
  std::this_thread::sleep_for(kWarmUp);
  const double start_cpu_s = get_cpu_time_s();
  barrier.arrive_and_wait();
  const double cpu_s = get_cpu_time_s() - start_cpu_s;

  Result total;
  for (const Result& result : results) {
    total.entry_count += result.entry_count;
    total.written_bytes += result.written_bytes;
    total.latencies.insert(total.latencies.end(), result.latencies.begin(), result.latencies.end());
  }
  EAGERPIPE_CHECK(!total.latencies.empty());
  std::ranges::sort(total.latencies);
  const auto get_percentile_ms = [&](size_t percent) {
    return to_seconds(total.latencies[total.latencies.size() * percent / 100]) * 1e3;
  };
  const double written_gb = static_cast<double>(total.written_bytes) / 1e9;
  fmt::print("{:.2f} GB/s written, {:.0f} entries/s, {:.1f} cores, {:.3f} core-s/GB, p50 {:.2f} ms, p99 {:.2f} ms\n",
             written_gb / options.duration_s, static_cast<double>(total.entry_count) / options.duration_s,
             cpu_s / options.duration_s, cpu_s / written_gb, get_percentile_ms(50), get_percentile_ms(99));
}

}  // namespace
}  // namespace eagerpipe

int main(int argc, char** argv) {
  eagerpipe::Options options;
  CLI::App app("Measures the replicated log. Both copies count as written.");
  app.add_option("directory", options.directory, "Created, used and removed")->required()->check(CLI::NonexistentPath);
  app.add_option("--shards", options.shard_count)->check(CLI::Range(2, 256));
  app.add_option("--partitions", options.partition_count)->check(CLI::Range(1, 65535));
  app.add_option("--entry-bytes", options.entry_bytes)->check(CLI::PositiveNumber);
  app.add_option("--window-bytes", options.window_bytes, "Uncommitted bytes per shard");
  app.add_option("--pool-bytes", options.pool_bytes, "Per shard");
  app.add_option("--limit-bytes", options.limit_bytes, "Per shard");
  app.add_option("--first-tcp-port", options.first_tcp_port);
  app.add_option("--duration-s", options.duration_s);
  app.add_flag("--read-back", options.is_read_back, "Read each entry's first fragment once, as a sink does");
  app.add_flag("--raw", options.is_raw, "Measure raw synced writes");
  CLI11_PARSE(app, argc, argv);
  std::filesystem::create_directories(options.directory);
  eagerpipe::run_benchmark(options);
  std::filesystem::remove_all(options.directory);
}
