// Measures the start of one shard's log: its duration with a cold page cache, and the heap that its entries take.
#include <chrono>

#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include "base/heap.h"
#include "runtime/epoll_loop.h"
#include "storage/log_store.h"

namespace eagerpipe {
namespace {

struct Options {
  std::filesystem::path directory;
  uint64_t added_bytes = 0;
  uint64_t limit_bytes = 128ULL << 30;
  uint64_t verified_bytes = 256U << 20;
  size_t entry_bytes = 6000;
  size_t metadata_bytes = 100;
  size_t partition_count = 256;
  double scrub_s = 0;
};

/// Adds committed entries that stay live, as unread results do.
void fill_log(const Options& options, EpollLoop& loop, BufferPool& pool, LogStore& store) {
  store.ensure_partition_count(options.partition_count);
  const Slice payload = pool.copy(Reserve::kInput, Bytes(options.entry_bytes, 1));
  const Bytes metadata(options.metadata_bytes, 2);
  store.set_progress_handler([&] { loop.stop(); });
  constexpr uint64_t kBatchBytes = 2U << 20;
  uint64_t batch_end_bytes = store.get_segments().get_written_bytes() + kBatchBytes;
  for (uint64_t i = 0; i < options.added_bytes / options.entry_bytes; ++i) {
    // A role returns to the event loop after a bounded amount of work.
    while (!store.is_writable() || store.get_segments().get_written_bytes() >= batch_end_bytes) {
      batch_end_bytes = store.get_segments().get_written_bytes() + kBatchBytes;
      loop.run();
    }
    const auto partition = static_cast<PartitionId>(i % options.partition_count);
    const EntryIndex index = store.get_partition(partition).header.last_index + 1;
    PayloadWriter writer(store);
    writer.reserve_space(payload.size());
    writer.append(payload, true);
    writer.close_payload().set_header(partition, index, 1, {.key = 1, .metadata = metadata});
    writer.finish();
    store.commit(partition, index, [](const Entry& /*entry*/) {});
  }
  while (store.get_segments().get_durable_position() < store.get_segments().get_end_position()) {
    loop.run();
  }
}

void measure_start(const Options& options) {
  EpollLoop loop;
  BufferPool pool(64U << 20, true);
  const auto disk = open_file_disk(loop, options.directory);
  const LogOwner owner{.identity = {.role = "sink"}};
  const size_t initial_heap_bytes = get_allocated_heap_bytes().value_or(0);
  const Duration initial_cpu_time = loop.get_cpu_time();
  const TimePoint start_time = loop.refresh_time();
  LogStore store(loop, pool, *disk, options.limit_bytes, 0, owner, options.verified_bytes);
  const Duration duration = loop.refresh_time() - start_time;
  store.set_identity(owner.identity);
  size_t entry_count = 0;
  for (size_t partition = 0; partition < store.get_partition_count(); ++partition) {
    entry_count += store.get_partition(partition).get_entry_count();
  }
  fmt::print("{:.2f} GB in {} entries: start {:.2f} s, {:.2f} s of CPU time, {} heap bytes per entry\n",
             static_cast<double>(store.get_used_bytes()) / 1e9, entry_count, to_seconds(duration),
             to_seconds(loop.get_cpu_time() - initial_cpu_time),
             (get_allocated_heap_bytes().value_or(0) - initial_heap_bytes) / std::max<size_t>(entry_count, 1));
  if (options.scrub_s > 0) {
    Timer end_timer(loop, [&] { loop.stop(); });
    end_timer.start_after(from_seconds(options.scrub_s));
    loop.run();
    fmt::print("the scrubber reads {:.1f} MB/s\n",
               static_cast<double>(store.get_scrubbed_bytes()) / options.scrub_s / 1e6);
  }
  fill_log(options, loop, pool, store);
}

}  // namespace
}  // namespace eagerpipe

int main(int argc, char** argv) {
  eagerpipe::Options options;
  CLI::App app("Starts the log in a directory, reports the cost, and then adds entries to it.");
  app.add_option("directory", options.directory, "Created if need be, and kept")->required();
  app.add_option("--added-bytes", options.added_bytes);
  app.add_option("--limit-bytes", options.limit_bytes);
  app.add_option("--verified-bytes", options.verified_bytes, "As log.start_verification_bytes");
  app.add_option("--entry-bytes", options.entry_bytes)->check(CLI::Range(1, 256 << 10));
  app.add_option("--metadata-bytes", options.metadata_bytes)->check(CLI::Range(0, 2048));
  app.add_option("--partitions", options.partition_count)->check(CLI::Range(1, 65535));
  app.add_option("--scrub-s", options.scrub_s, "Measures the scrubber's first pass for this long");
  CLI11_PARSE(app, argc, argv);
  eagerpipe::measure_start(options);
}
