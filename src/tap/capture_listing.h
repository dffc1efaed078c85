#pragma once

#include "client/tap_stream.h"
#include "tap/sender_options.h"

namespace eagerpipe {

/// Fetches a name's CaptureRecords page by page, and keeps those that its generations have accepted.
class CaptureListing final : private TapStreamHandler {
 public:
  /// `opened` lists the generations. The result goes to `options.accepted`, and then `on_end` runs in a task.
  CaptureListing(TapClient& client, EventLoop& loop, SenderOptions& options, const StreamOpened& opened,
                 std::function<void()> on_end)
      : client_(client), options_(options), opened_(opened), task_(loop, [this, on_end = std::move(on_end)] {
          stream_.reset();
          cursor_ == 0 ? on_end() : request_page();
        }) {
    request_page();
  }

  /// The generations that have a record. A tap before version 0.4.0 stored none.
  std::set<uint32_t> recorded_generations;
  /// As in CapturePage.
  bool is_incomplete = false;
  std::optional<StreamRefused> refusal;

 private:
  void request_page() {
    stream_.emplace(client_, options_.stream.tenant, options_.stream.name, static_cast<TapStreamHandler&>(*this));
    stream_->set_query(cursor_);
  }
  void on_name_in_use(const StreamOpened& reply) override {
    for (const CaptureRecord& record : reply.captures.records) {
      const auto has_record = [&record](const std::vector<GenerationState>& states) {
        const auto state = std::ranges::lower_bound(states, record.generation, {}, &GenerationState::generation);
        return state != states.end() && state->generation == record.generation &&
               state->position.byte_count >= record.byte_count;
      };
      if (const bool is_final = has_record(opened_.generations); is_final || has_record(opened_.pending_aborts)) {
        options_.accepted.captures.insert(
            {record.prefix.key, {record.prefix.offset, record.prefix.checksum, !is_final}});
      }
      recorded_generations.insert(record.generation);
    }
    is_incomplete |= reply.captures.is_incomplete;
    cursor_ = reply.captures.next_cursor;
    task_.schedule();
  }
  // A query opens nothing.
  void on_opened(const StreamOpened& /*opened*/) override {}
  std::optional<TapChunk> start_chunk(uint64_t /*sequence*/) override { return std::nullopt; }
  size_t read_chunk(MutableByteView /*destination*/) override { return 0; }
  void on_accepted(uint64_t /*next_sequence*/) override {}
  void on_refused(const StreamRefused& cause) override {
    refusal = cause;
    cursor_ = 0;
    task_.schedule();
  }

  TapClient& client_;
  SenderOptions& options_;
  const StreamOpened& opened_;
  uint64_t cursor_ = CapturePage::kFirstCursor;
  std::optional<TapStream> stream_;
  Task task_;
};

}  // namespace eagerpipe
