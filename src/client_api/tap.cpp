#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "base/stream_checksum.h"
#include "capture/capture_scanner.h"
#include "client/stall_monitor.h"
#include "client/tap_stream.h"
#include "client_api/background_loop.h"
#include "client_api/clamp_duration.h"
#include "eagerpipe/client.h"
#include "tap/send_job.h"

namespace eagerpipe {

class Tap::Implementation final : private TapStreamHandler {
 public:
  Implementation(const ClientConfig& config, Duration timeout, std::string name)
      : name_(std::move(name)),
        connection_(config, CredentialKind::kTap, timeout),
        client_(connection_.get_loop(), connection_.get_pool(), connection_.get_transport(), connection_.get_map()),
        stream_(client_, config.tenant, name_, *this),
        stall_monitor_(connection_, timeout),
        progress_timer_(connection_.get_loop(), [this] { check_progress(); }) {
    stream_.set_exclusive();
    stream_.report_status();
    progress_timer_.start_periodic(250ms);
    wait_for_reply();
    background_loop_.emplace(
        connection_, [this] { connection_.check_no_failure(); }, [this] { stream_.skip_sessions(); });
  }

  void send_chunk(ByteView bytes, bool is_last) {
    const auto lock = background_loop_->lock_connection();
    connection_.check_no_failure();
    const StreamPosition& position = opened_.position;
    if (position.is_closed) {
      throw std::invalid_argument(fmt::format("generation {} of stream {:?} is closed", opened_.generation, name_));
    }
    if (bytes.size() > opened_.max_chunk_bytes) {
      throw std::invalid_argument(
          fmt::format("a chunk has {} bytes; the limit is {}", bytes.size(), opened_.max_chunk_bytes));
    }
    const ChunkInfo info{.sequence = position.next_sequence,
                         .offset = position.byte_count,
                         .byte_count = static_cast<uint32_t>(bytes.size()),
                         .is_last = is_last};
    header_ = {info, extend_stream_checksum(position.stream_checksum, info.offset, bytes)};
    bytes_ = bytes;
    mapping_ = extend_head(bytes);
    stream_.wake();
    wait_for_reply();
  }

  void start_next_generation() {
    const auto lock = background_loop_->lock_connection();
    connection_.check_no_failure();
    // Another tap may have created and filled the requested generation.
    do {
      stream_.open_next_generation();
      wait_for_reply();
    } while (opened_.position.next_sequence > 0);
  }

  const StreamOpened& get_opened() const { return opened_; }

 private:
  /// A chunk is in flight only here, and the loop never runs after a failure, so the caller's bytes are valid whenever
  /// they are read.
  void wait_for_reply() {
    connection_.get_loop().refresh_time();
    stall_monitor_.update("", true);
    for (has_reply_ = false; !has_reply_;) {
      connection_.run();
    }
  }

  /// Returns a mapping if the next chunk, `bytes`, completes a first packet within the generation's head. Without one,
  /// no tap could tell a copy that is shorter than the head from new input.
  std::optional<InputMapping> extend_head(ByteView bytes) {
    const uint64_t offset = opened_.position.byte_count;
    if (offset >= kStreamHeadBytes || head_.size() < offset) {
      return std::nullopt;
    }
    head_.resize(offset);
    append_bytes(head_, bytes.first(std::min<uint64_t>(bytes.size(), kStreamHeadBytes - offset)));
    CaptureScanner scanner;
    scanner.scan(head_);
    const auto end = static_cast<uint32_t>(scanner.get_first_packet_end());
    if (end <= offset) {
      return std::nullopt;
    }
    const auto checksum = static_cast<uint32_t>(extend_stream_checksum(0, 0, ByteView(head_).first(end)));
    return InputMapping{.first_packet_end = end, .first_packet_checksum = checksum, .has_only_first_packet = true};
  }

  void end_wait() {
    has_reply_ = true;
    connection_.stop();
  }

  void check_progress() {
    const std::string& reason = stream_.get_wait_reason();
    stall_monitor_.update(
        client_.take_transfer_progress() || has_reply_
            ? ""
            : fmt::format("stream {:?}: {}", name_, reason.empty() ? "ingress has not replied yet" : reason),
        !std::exchange(has_busy_reply_, false));
  }

  void on_opened(const StreamOpened& opened) override {
    opened_ = opened;
    head_.clear();
    end_wait();
  }

  bool is_own_position(const StreamPosition& position) const override {
    const bool has_chunk = header_ && position.next_sequence > header_->chunk.sequence;
    return position.stream_checksum == (has_chunk ? header_->stream_checksum : opened_.position.stream_checksum);
  }

  std::optional<TapChunk> start_chunk(uint64_t sequence) override {
    if (!header_ || header_->chunk.sequence != sequence) {
      return std::nullopt;
    }
    unread_ = bytes_;
    return TapChunk{.header = *header_, .input_mapping = mapping_ ? &*mapping_ : nullptr};
  }

  size_t read_chunk(MutableByteView destination) override {
    std::copy_n(unread_.data(), destination.size(), destination.data());
    unread_ = unread_.subspan(destination.size());
    return destination.size();
  }

  void on_accepted(uint64_t next_sequence) override {
    const ChunkHeader header = std::exchange(header_, std::nullopt).value();
    opened_.position = {.next_sequence = next_sequence,
                        .byte_count = header.chunk.offset + header.chunk.byte_count,
                        .stream_checksum = header.stream_checksum,
                        .is_closed = header.chunk.is_last};
    end_wait();
  }

  void on_busy(const Busy& /*busy*/) override { has_busy_reply_ = true; }

  void on_refused(const StreamRefused& refusal) override {
    connection_.fail(ExitCode::kFailure, fmt::format("stream {:?}: {}", name_, refusal.message));
  }

  std::string name_;
  /// Its position follows the accepted chunks.
  StreamOpened opened_;
  /// What this object has sent of the generation's first kStreamHeadBytes.
  Bytes head_;
  /// The chunk in flight.
  std::optional<ChunkHeader> header_;
  std::optional<InputMapping> mapping_;
  ByteView bytes_;
  ByteView unread_;
  bool has_reply_ = false;
  bool has_busy_reply_ = false;

  ClusterConnection connection_;
  TapClient client_;
  TapStream stream_;
  StallMonitor stall_monitor_;
  Timer progress_timer_;
  /// Ingress gives the name to another tap if this one's link times out.
  std::optional<BackgroundLoop> background_loop_;
};

Tap::Tap(const ClientOptions& options, std::string stream_name)
    : implementation_(std::make_unique<Implementation>(load_client_config(options.cluster),
                                                       clamp_duration(options.timeout), std::move(stream_name))) {}

Tap::~Tap() = default;

void send_file(const ClientOptions& options, std::string stream_name, const std::filesystem::path& path) {
  static const std::atomic<bool> kIsStopping = false;
  SendJob job(options.cluster, load_client_config(options.cluster), {.timeout = clamp_duration(options.timeout)},
              {{.stream_name = std::move(stream_name), .path = path, .has_default_name = false}}, kIsStopping);
  if (const std::optional<Error> failure = job.run()) {
    throw Error(*failure);
  }
}

bool Tap::skip_accepted_input(std::istream& input) const {
  const StreamPosition& position = implementation_->get_opened().position;
  std::string buffer;
  uint64_t checksum = 0;
  for (uint64_t offset = 0; offset < position.byte_count; offset += buffer.size()) {
    buffer.resize(std::min<uint64_t>(1U << 20, position.byte_count - offset));
    if (!input.read(buffer.data(), std::ssize(buffer))) {
      return false;
    }
    checksum = extend_stream_checksum(checksum, offset, to_bytes(buffer));
  }
  return position.stream_checksum == checksum || position.stream_checksum == add_drop_to_checksum(checksum);
}

void Tap::send_chunk(ByteView bytes, bool is_last) {
  implementation_->send_chunk(bytes, is_last);
}

void Tap::start_next_generation() {
  implementation_->start_next_generation();
}

uint32_t Tap::get_generation() const {
  return implementation_->get_opened().generation;
}

uint64_t Tap::get_accepted_bytes() const {
  return implementation_->get_opened().position.byte_count;
}

bool Tap::is_closed() const {
  return implementation_->get_opened().position.is_closed;
}

}  // namespace eagerpipe
