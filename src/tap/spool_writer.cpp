#include "tap/spool_writer.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "base/stream_checksum.h"
#include "tap/fingerprint.h"
#include "tap/reporter.h"

namespace eagerpipe {
namespace {

using Clock = std::chrono::steady_clock;

/// Bounds the time until the input notices a request to stop.
constexpr Duration kMaxWait = 100ms;
constexpr uint64_t kMaxReadBytes = 256U << 10;

}  // namespace

SpoolWriter::SpoolWriter(Spool& spool, State state, Duration flush_interval)
    : spool_(spool),
      state_(std::move(state)),
      flush_interval_(flush_interval),
      publication_bytes_(get_chunk_bytes()),
      published_(state_.end.position),
      publication_time_(Clock::now()) {}

void SpoolWriter::set_commit(std::function<void(const State&)> commit, uint64_t publication_bytes) {
  commit_ = std::move(commit);
  publication_bytes_ = std::max(publication_bytes_, publication_bytes);
}

size_t SpoolWriter::write_records(CaptureScanner& scanner, ByteView bytes, bool keeps_damage,
                                  std::optional<CaptureRange> capture) {
  Bytes preamble = scanner.encode_preamble();
  const uint64_t prior_packet_count = scanner.get_packet_count();
  const size_t valid_bytes = scanner.scan(bytes);
  bytes = keeps_damage ? bytes : bytes.first(valid_bytes);
  if (bytes.empty()) {
    return 0;
  }
  if (!preamble.empty() && preamble != state_.preamble) {
    // The sender adds the preamble of a generation's first chunk, which keeps it out of the checksum.
    if (!state_.preamble.empty()) {
      append({}, preamble);
    }
    state_.preamble = std::move(preamble);
  }
  if (capture) {
    capture->end_checksum = extend_capture_checksum(capture->start_checksum, bytes);
  }
  append({.flags = capture ? FragmentHeader::kCaptureFlag : uint8_t{0}}, bytes,
         scanner.get_packet_count() - prior_packet_count, capture);
  state_.preamble = scanner.encode_preamble();
  return valid_bytes;
}

void SpoolWriter::add_dropped_packets(uint64_t count) {
  if (count == 0) {
    return;
  }
  // A generation without a file header would be reported as no capture.
  if (state_.preamble.empty()) {
    CaptureScanner scanner;
    write_records(scanner, kEmptyCapture);
  }
  append({.dropped_packet_count = count});
  dropped_packet_count_ += count;
}

void SpoolWriter::advance_time(int64_t time_ns) {
  if (const TimePoint now = Clock::now(); now >= next_quiet_time_) {
    next_quiet_time_ = now + get_quiet_interval();
    append({.time_ns = time_ns});
    publish();
  }
}

void SpoolWriter::finish(bool is_required) {
  if (is_required || !state_.end.has_ended) {
    append({.is_last = 1, .flags = is_input_damaged_ ? FragmentHeader::kDamagedInputFlag : uint8_t{0}});
    state_.preamble.clear();
  }
  publish();
}

void SpoolWriter::retry_write(const auto& write, const auto& prepare_wait) {
  while (true) {
    try {
      return write();
    } catch (const NoSpaceError& error) {
      prepare_wait();
      if (!std::exchange(has_reported_full_file_system_, true)) {
        Reporter::print_notice(fmt::format("{}; the input is read only as space becomes free", error.what()));
      }
      spool_.wait_for_release(kMaxWait, true);
    }
  }
}

void SpoolWriter::append(FragmentHeader header, ByteView bytes, uint64_t packet_count,
                         const std::optional<CaptureRange>& capture) {
  const InputPosition start = state_.end.position;
  if (!bytes.empty() && start.offset > published_.offset &&
      start.offset - published_.offset + bytes.size() > publication_bytes_) {
    publish();
  }
  header.start = start;
  header.end = {.index = start.index + 1,
                .offset = start.offset + bytes.size(),
                .checksum = header.dropped_packet_count > 0
                                ? add_drop_to_checksum(start.checksum)
                                : extend_stream_checksum(start.checksum, start.offset, bytes),
                .packet_count = start.packet_count + packet_count + header.dropped_packet_count};
  Bytes preamble = capture ? encode(*capture) : Bytes();
  append_bytes(preamble, state_.preamble);
  retry_write([&] { spool_.append(header, preamble, bytes); }, [this] { publish(); });
  state_.end.position = header.end;
  state_.end.has_ended = header.is_last != 0;
}

void SpoolWriter::publish() {
  retry_write([this] { commit_(state_); }, [] {});
  spool_.publish();
  published_ = state_.end.position;
  publication_time_ = Clock::now();
}

int SpoolWriter::run_timers() {
  const TimePoint now = Clock::now();
  if (state_.end.position.index > published_.index && now >= publication_time_ + flush_interval_) {
    publish();
  }
  const Duration until_flush = publication_time_ + flush_interval_ - now;
  return static_cast<int>(
      std::chrono::ceil<std::chrono::milliseconds>(until_flush > 0s ? std::min(until_flush, kMaxWait) : kMaxWait)
          .count());
}

size_t SpoolWriter::get_read_bytes() const {
  return std::min(kMaxReadBytes, spool_.get_settings().limit_bytes / 8);
}

bool SpoolWriter::has_space(uint64_t reserved_bytes) const {
  const bool is_file_system_full = reserved_bytes > 0 && std::filesystem::space(spool_.get_directory()).available <
                                                             get_read_bytes() + reserved_bytes;
  return spool_.has_space(is_file_system_full ? spool_.get_settings().limit_bytes + 1 : get_read_bytes());
}

void SpoolWriter::wait_for_release() {
  if (!spool_.get_state().has_published_fragments && !has_space()) {
    publish();
  }
  spool_.wait_for_release(kMaxWait);
}

}  // namespace eagerpipe
