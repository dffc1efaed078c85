#include "sim/cluster/simulated_clients.h"

#include <spdlog/spdlog.h>

namespace eagerpipe::sim {
namespace {

constexpr Duration kCommitInterval = 150ms;

}  // namespace

class SimulatedTap::Stream final : private TapStreamHandler {
 public:
  Stream(SimulatedTap& tap, History& history, const StreamPlan& plan, size_t index)
      : tap_(tap),
        history_(history),
        plan_(plan),
        index_(index),
        is_suspended_(plan.is_suspended),
        timer_(tap.get_process(), [this] { wake(); }) {
    timer_.start_at(history.get_due_time(index, 0));
  }

  void resume(bool ends_suspension) {
    is_suspended_ &= !ends_suspension;
    timer_.start_at(history_.get_due_time(index_, 0));
  }

 private:
  void wake() {
    if (!stream_.has_value()) {
      stream_.emplace(tap_.tap_client_, plan_.tenant, plan_.name, static_cast<TapStreamHandler&>(*this));
    }
    stream_->wake();
  }

  void on_opening() override { has_attempt_ = false; }
  void on_opened(const StreamOpened& opened) override {
    history_.record_opened(index_, opened.position);
    start_next_file(opened.position.next_sequence);
  }

  std::optional<TapChunk> start_chunk(uint64_t sequence) override {
    if (const TimePoint due_time = history_.get_due_time(index_, sequence); tap_.get_process().get_time() < due_time) {
      timer_.start_at(due_time);
      return std::nullopt;
    }
    history_.record_attempt(index_, sequence);
    has_attempt_ = true;
    sequence_ = sequence;
    offset_ = 0;
    return TapChunk{history_.get_chunk_header(index_, sequence)};
  }

  size_t read_chunk(MutableByteView destination) override {
    const size_t end_offset = plan_.chunks[sequence_].byte_count / (is_suspended_ ? 2 : 1);
    const size_t size = std::min(destination.size(), end_offset - offset_);
    history_.fill_chunk(index_, sequence_, offset_, destination.first(size));
    offset_ += size;
    return size;
  }

  void on_accepted(uint64_t next_sequence) override {
    history_.record_accepted(index_, next_sequence);
    start_next_file(next_sequence);
  }

  void start_next_file(uint64_t accepted_count) {
    if (plan_.is_queued_file && accepted_count == plan_.chunks.size()) {
      tap_.start_queued_file();
    }
  }

  void on_busy(const Busy& busy) override {
    spdlog::debug("{} is busy: {}", plan_.name, busy.reason);
    if (has_attempt_) {
      history_.record_busy(index_, busy.sequence);
    }
  }

  void on_refused(const StreamRefused& refusal) override { history_.record_refusal(index_, refusal); }

  SimulatedTap& tap_;
  History& history_;
  const StreamPlan& plan_;
  size_t index_;
  bool is_suspended_;
  /// False while a busy reply refers to the opening.
  bool has_attempt_ = false;
  uint64_t sequence_ = 0;
  size_t offset_ = 0;
  std::optional<TapStream> stream_;
  Timer timer_;
};

SimulatedTap::SimulatedTap(std::unique_ptr<ClientProcess> client, const Schedule& schedule, History& history,
                           size_t tap_index)
    : schedule_(schedule),
      history_(history),
      client_(std::move(client)),
      tap_client_(client_->process, client_->pool, client_->transport, client_->map) {
  for (size_t index = 0; index < schedule.streams.size(); ++index) {
    const StreamPlan& plan = schedule.streams[index];
    if (plan.tap_index == tap_index && !plan.is_queued_file) {
      streams_.emplace_back(*this, history, plan, index);
    } else if (plan.tap_index == tap_index && !history.is_accepted(index)) {
      queued_files_.push_back(index);
    }
  }
  for (size_t count = 0; count < schedule.max_open_file_count; ++count) {
    start_queued_file();
  }
}

void SimulatedTap::start_queued_file() {
  if (!queued_files_.empty()) {
    streams_.emplace_back(*this, history_, schedule_.streams[queued_files_.front()], queued_files_.front());
    queued_files_.pop_front();
  }
}

SimulatedTap::~SimulatedTap() = default;

void SimulatedTap::resume_streams(bool ends_suspension) {
  for (Stream& stream : streams_) {
    stream.resume(ends_suspension);
  }
}

SimulatedConsumer::SimulatedConsumer(std::unique_ptr<ClientProcess> client, History& history,
                                     const Subscribe& subscription, std::vector<PartitionCursor>& cursors)
    : client_(std::move(client)),
      history_(history),
      cursors_(cursors),
      consumer_client_(client_->process, client_->transport, client_->map,
                       {.subscription = subscription, .start_cursors = cursors}, *this),
      commit_timer_(client_->process,
                    [this] { consumer_client_.commit_cursors(consumer_client_.take_advanced_cursors()); }) {
  commit_timer_.start_periodic(kCommitInterval);
}

void SimulatedConsumer::on_result(const ResultHeader& header, ByteView lines) {
  store_cursor(header.cursor);
  history_.record_result(header, lines);
}

void SimulatedConsumer::on_results_missing(const ResultsMissing& missing) {
  if (missing.advances_cursor()) {
    store_cursor(missing.cursor);
  }
  history_.record_missing_results(missing);
}

void SimulatedConsumer::store_cursor(const PartitionCursor& cursor) {
  std::erase_if(cursors_, [&](const PartitionCursor& stored) { return stored.partition == cursor.partition; });
  cursors_.push_back(cursor);
}

void SimulatedConsumer::on_refused(const std::string& message) {
  history_.report_violation("P2", "the consumer is refused: " + message);
}

}  // namespace eagerpipe::sim
