#include "tests/tap/in_place_model.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <random>
#include <set>

#include <fmt/core.h>

#include "base/files.h"
#include "tap/file_ledger.h"
#include "tap/live_input.h"
#include "tests/base/temporary_directory.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;
using HeaderChange = InPlaceScenario::HeaderChange;
using PacketEnd = InPlaceScenario::PacketEnd;
using TimeOrder = InPlaceScenario::TimeOrder;

constexpr uint32_t kCycleCount = 4;
constexpr size_t kPreallocatedBytes = 64U << 10;

template <class... Values>
std::string encode_text(const Values&... values) {
  return std::string(to_text(encode(values...)));
}

/// Computes the file's content at each pause.
class InPlaceWriter {
 public:
  explicit InPlaceWriter(const InPlaceScenario& scenario)
      : scenario_(scenario), random_(scenario.seed), content_(scenario.is_preallocated ? kPreallocatedBytes : 0, 0) {
    for (uint32_t cycle = 0; cycle < kCycleCount; ++cycle) {
      write_cycle(cycle);
    }
  }

  struct Pause {
    std::string content;
    bool restarts_tap = false;
    bool is_within_cycle = false;
  };

  const std::vector<Pause>& get_pauses() const { return pauses_; }
  const std::set<std::string>& get_packet_records() const { return packet_records_; }

 private:
  std::string build_header(uint32_t cycle) const {
    const uint32_t snapshot_bytes = 65'535 - (scenario_.header_change == HeaderChange::kNone ? 0 : cycle);
    if (!scenario_.is_pcapng) {
      return encode_text(0xa1b2c3d4U, 0x40002U, 0U, 0U, snapshot_bytes, 1U);
    }
    const uint32_t comment_bytes = scenario_.header_change == HeaderChange::kLength ? 4 + cycle % 2 * 8 : 4;
    const uint32_t size = 36 + comment_bytes;
    return encode_text(0x0a0d0d0aU, size, 0x1a2b3c4dU, 1U, int64_t{-1}, comment_bytes << 16 | 1) +
           std::string(comment_bytes, 'c') + encode_text(0U, size, 1U, 20U, 1U, snapshot_bytes, 20U);
  }

  std::string build_packet_record(uint64_t time_us) {
    const auto size = static_cast<uint32_t>(scenario_.has_one_packet_size ? 100 : 60 + random_() % 40 * 4);
    std::string packet(size, 0);
    std::ranges::generate(packet, [&] { return static_cast<char>(1 + random_() % 255); });
    if (scenario_.packet_end != PacketEnd::kRandom) {
      packet.replace(size - 6, 6,
                     scenario_.packet_end == PacketEnd::kEqual ? std::string("equal!") : std::string("e\0\0\0\0\0", 6));
    }
    if (!scenario_.is_pcapng) {
      return encode_text(static_cast<uint32_t>(time_us / 1'000'000), static_cast<uint32_t>(time_us % 1'000'000), size,
                         size) +
             packet;
    }
    return encode_text(6U, size + 32, 0U, static_cast<uint32_t>(time_us >> 32), static_cast<uint32_t>(time_us), size,
                       size) +
           packet + encode_text(size + 32);
  }

  /// Most are near the file's start or an end of a capture.
  std::set<size_t> choose_pause_offsets(const std::vector<size_t>& record_ends) {
    std::set<size_t> offsets;
    for (const size_t anchor : {record_ends[1], previous_cycle_bytes_, record_ends.back(),
                                random_() % record_ends.back(), random_() % record_ends.back()}) {
      const size_t offset = anchor - std::min<size_t>(anchor, random_() % 250);
      if (random_() % 3 > 0 && offset < record_ends.back()) {
        offsets.insert(scenario_.pauses_within_records ? offset : *std::ranges::lower_bound(record_ends, offset));
      }
    }
    if (scenario_.pauses_in_each_cycle) {
      offsets.insert(record_ends[record_ends.size() / 2]);
    }
    offsets.erase(0);
    return offsets;
  }

  void write_cycle(uint32_t cycle) {
    std::string capture = build_header(cycle);
    std::vector<size_t> record_ends{capture.size()};
    const size_t packet_count = (scenario_.is_large ? 150 : 10) + random_() % 3;
    if (scenario_.time_order == TimeOrder::kStepsBack && random_() % 2 == 0) {
      time_us_ -= random_() % (packet_count * 1'000'000);
    }
    for (size_t index = 0; index < packet_count; ++index) {
      time_us_ += 1 + random_() % 400'000;
      const bool is_late = scenario_.time_order == TimeOrder::kReordered && random_() % 3 == 0;
      capture += *packet_records_.insert(build_packet_record(time_us_ - (is_late ? 500'000 : 0))).first;
      record_ends.push_back(capture.size());
    }
    if (scenario_.is_pcapng && scenario_.has_statistics) {
      capture += encode_text(5U, 24U, 0U, 1U, cycle, 24U);
      record_ends.push_back(capture.size());
    }
    const bool is_observed = cycle > 0 || !scenario_.starts_within_cycle;
    for (const size_t offset : choose_pause_offsets(record_ends)) {
      content_.replace(0, offset, capture, 0, offset);
      add_pause(is_observed, true);
    }
    content_.replace(0, capture.size(), capture);
    const bool is_last = cycle + 1 == kCycleCount;
    if (scenario_.truncates || is_last) {
      content_.resize(capture.size());
      content_.resize(scenario_.is_preallocated && !is_last ? kPreallocatedBytes : capture.size());
    }
    add_pause((is_observed && scenario_.pauses_after_cycles) || is_last, false);
    previous_cycle_bytes_ = capture.size();
  }

  void add_pause(bool is_observed, bool is_within_cycle) {
    if (const bool restarts_tap = random_() % 5 == 0; is_observed) {
      pauses_.push_back({content_, restarts_tap, is_within_cycle});
    }
  }

  InPlaceScenario scenario_;
  std::mt19937_64 random_;
  std::string content_;
  uint64_t time_us_ = 1'700'000'000'000'000;
  size_t previous_cycle_bytes_ = 0;
  std::vector<Pause> pauses_;
  std::set<std::string> packet_records_;
};

class InPlaceModel {
 public:
  explicit InPlaceModel(const InPlaceScenario& scenario) : is_followed_(scenario.is_followed), writer_(scenario) {}

  InPlaceOutcome run() {
    std::ofstream(path_).close();
    while (pause_index_ < writer_.get_pauses().size()) {
      write_next_pause();
      run_tap(is_followed_);
    }
    // The tap counts what it withholds of a file only when that is gone.
    fs::remove(path_);
    pause_index_ = SIZE_MAX;
    run_tap(true);
    for (const std::string& record : writer_.get_packet_records()) {
      if (const auto node = delivery_counts_.extract(record)) {
        outcome_.repeated_count += node.mapped() - 1;
      } else {
        const auto has_record = [&](const auto& pause) { return pause.content.find(record) != std::string::npos; };
        ++(std::ranges::any_of(writer_.get_pauses(), has_record) ? outcome_.missing_count : outcome_.unobserved_count);
      }
    }
    for (const auto& [record, count] : delivery_counts_) {
      outcome_.torn_count += count;
    }
    return outcome_;
  }

 private:
  void write_next_pause() {
    const InPlaceWriter::Pause& pause = writer_.get_pauses()[pause_index_++];
    file_ = std::fstream(path_, std::ios::in | std::ios::out);
    file_ << pause.content << std::flush;
    if (!pause.is_within_cycle) {
      file_.close();
    }
    fs::resize_file(path_, pause.content.size());
    fs::last_write_time(path_, modification_time_ += 1s);
  }

  bool has_read_file(const FileLedger& ledger) const {
    const std::vector<ListedFile> listing = list_files(input_directory_.get_path());
    return listing.empty() || std::ranges::any_of(ledger.get_records(), [&](const auto& entry) {
             const FileRecord& record = entry.second;
             const bool is_waiting = record.tail.is_being_overwritten;
             return record.state == FileRecord::State::kPresent && (record.is_sent || is_waiting) &&
                    record.status.modification_time_ns == listing.front().status.modification_time_ns;
           });
  }

  void run_tap(bool is_followed) {
    FileLedger ledger(spool_directory_.get_path());
    Spool spool(spool_directory_.get_path(), {1U << 30, 4000}, ledger.header.writer_state.end);
    spool.start_writing([] {});
    SpoolWriter writer(spool, ledger.header.writer_state, 1ms);
    SpoolWriter::State writer_state;
    std::atomic<bool> is_stopping = false;
    // An idle tap commits periodically, which lets the file change on its thread.
    writer.set_commit(
        [&](const SpoolWriter::State& state) {
          writer_state = state;
          if (is_followed && !is_stopping && has_read_file(ledger)) {
            is_stopping =
                pause_index_ >= writer_.get_pauses().size() || writer_.get_pauses()[pause_index_].restarts_tap;
            if (!is_stopping) {
              write_next_pause();
            }
          }
        },
        1U << 30);
    Reporter reporter;
    open_directory_input(input_directory_.get_path(), is_followed).read({writer, &ledger, is_stopping, reporter});
    is_stopping = true;
    writer.publish();
    ledger.commit(writer_state);
    read_spool(spool);
  }

  void read_spool(Spool& spool) {
    while (const std::optional<InputChunk> chunk = spool.read_chunk()) {
      outcome_.dropped_count += chunk->dropped_packet_count;
      ByteView input = chunk->bytes;
      for (CaptureReader::Item item; reader_.read_item(input, CaptureReader::InputState::kPaused, item);) {
        if (item.outcome == CaptureParser::Outcome::kPacket) {
          ++delivery_counts_[std::string(to_text(item.bytes))];
        }
      }
      spool.release(chunk->end);
    }
  }

  bool is_followed_;
  InPlaceWriter writer_;
  TemporaryDirectory input_directory_;
  TemporaryDirectory spool_directory_;
  fs::path path_ = input_directory_.get_path() / "ring0";
  std::fstream file_;
  fs::file_time_type modification_time_ = fs::file_time_type::clock::now() - 10min;
  size_t pause_index_ = 0;
  CaptureReader reader_;
  std::map<std::string, uint64_t> delivery_counts_;
  InPlaceOutcome outcome_;
};

}  // namespace

InPlaceScenario InPlaceScenario::generate(uint64_t seed) {
  std::mt19937_64 random(~seed);
  const auto choose = [&](uint64_t percentage) { return random() % 100 < percentage; };
  return {.seed = seed,
          .is_pcapng = choose(50),
          .has_statistics = choose(50),
          .is_preallocated = choose(40),
          .truncates = choose(50),
          .has_one_packet_size = choose(40),
          .is_large = choose(50),
          .packet_end = static_cast<PacketEnd>(random() % 3),
          .header_change = choose(30) ? static_cast<HeaderChange>(1 + random() % 2) : HeaderChange::kNone,
          .pauses_within_records = choose(60),
          .pauses_after_cycles = choose(75),
          .starts_within_cycle = choose(25),
          .is_followed = choose(30),
          .time_order = choose(30) ? static_cast<TimeOrder>(1 + random() % 2) : TimeOrder::kMonotonic};
}

std::string InPlaceScenario::describe() const {
  return fmt::format(
      "seed={} is_pcapng={:d} has_statistics={:d} is_preallocated={:d} truncates={:d} has_one_packet_size={:d} "
      "is_large={:d} packet_end={} header_change={} pauses_within_records={:d} pauses_after_cycles={:d} "
      "starts_within_cycle={:d} is_followed={:d} time_order={}",
      seed, is_pcapng, has_statistics, is_preallocated, truncates, has_one_packet_size, is_large,
      static_cast<int>(packet_end), static_cast<int>(header_change), pauses_within_records, pauses_after_cycles,
      starts_within_cycle, is_followed, static_cast<int>(time_order));
}

InPlaceOutcome run_in_place_scenario(const InPlaceScenario& scenario) {
  return InPlaceModel(scenario).run();
}

}  // namespace eagerpipe
