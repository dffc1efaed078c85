// Streams of chunks for the transport's benchmarks.
#pragma once

#include <algorithm>
#include <deque>

#include "base/error.h"
#include "config/config_reader.h"
#include "transport/transport.h"

namespace eagerpipe {

/// Follows a chunk's data.
struct ChunkEnd {
  static constexpr MessageType kType = 1;

  int64_t due_time_ns = 0;
  uint64_t byte_count = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(due_time_ns, byte_count);
  }
};

/// A stream's end at any node. Nothing is replied, and nothing closes during a run.
class Stream : public SenderHandler, public ReceiverHandler {
 public:
  void on_writable() override { advance(); }
  void on_readable() override { advance(); }
  void on_reply(MessageType /*type*/, ByteView /*body*/) override {}
  void on_sender_closed(bool /*is_link_lost*/) override {}
  void on_receiver_closed(bool /*is_link_lost*/) override {}

  virtual void advance() = 0;
};

class SourceStream final : public Stream {
 public:
  SourceStream(EventLoop& loop, BufferPool& pool, Link& link, uint64_t key)
      : loop_(loop), pool_(pool), sender_(link.open_channel(key, *this)) {}

  /// If `is_repeated`, another chunk becomes due whenever one has been sent.
  void add_chunk(TimePoint due_time, size_t size, bool is_repeated = false) {
    chunks_.push_back({due_time.time_since_epoch().count(), size});
    is_repeated_ = is_repeated;
    advance();
  }

  void advance() override {
    while (!chunks_.empty()) {
      ChunkEnd& chunk = chunks_.front();
      const size_t size = std::min({sender_->get_writable_bytes(), chunk.byte_count - offset_, kSliceBytes});
      if (size == 0) {
        return;
      }
      sender_->send_data(pool_.allocate(Reserve::kOutput, size));
      offset_ += size;
      if (offset_ == chunk.byte_count) {
        offset_ = 0;
        sender_->send(chunk);
        if (is_repeated_) {
          chunk.due_time_ns = loop_.get_time().time_since_epoch().count();
        } else {
          chunks_.pop_front();
        }
      }
    }
  }

 private:
  static constexpr size_t kSliceBytes = 256'000;

  EventLoop& loop_;
  BufferPool& pool_;
  std::unique_ptr<ChannelSender> sender_;
  std::deque<ChunkEnd> chunks_;
  size_t offset_ = 0;
  bool is_repeated_ = false;
};

class ForwardedStream final : public Stream {
 public:
  ForwardedStream(std::unique_ptr<ChannelReceiver> receiver, Link& link, uint64_t key)
      : receiver_(std::move(receiver)), sender_(link.open_channel(key, *this)) {
    receiver_->set_handler(*this);
  }

  void advance() override {
    while (const ChannelItem* item = receiver_->peek()) {
      const size_t writable_bytes = sender_->get_writable_bytes();
      if (writable_bytes == 0) {
        return;
      }
      const size_t size = item->type == kDataType ? std::min(item->bytes.size(), writable_bytes) : item->bytes.size();
      if (item->type == kDataType) {
        sender_->send_data(item->bytes.get_subslice(0, size));
      } else {
        sender_->send_message(item->type, item->bytes.get_bytes());
      }
      receiver_->consume(size);
    }
  }

 private:
  std::unique_ptr<ChannelReceiver> receiver_;
  std::unique_ptr<ChannelSender> sender_;
};

/// What the sinks got between two times.
struct Totals {
  struct Chunk {
    Duration latency;
    uint64_t byte_count;
  };

  /// Considers only the chunks with `min_bytes` to `max_bytes`. Throws Error if there is none.
  double get_latency_ms(size_t percentile, uint64_t min_bytes = 0, uint64_t max_bytes = UINT64_MAX) const {
    std::vector<Duration> latencies;
    for (const Chunk& chunk : chunks) {
      if (chunk.byte_count >= min_bytes && chunk.byte_count <= max_bytes) {
        latencies.push_back(chunk.latency);
      }
    }
    if (latencies.empty()) {
      throw Error(ExitCode::kFailure, "no chunk arrived");
    }
    std::ranges::sort(latencies);
    return to_seconds(latencies[latencies.size() * percentile / 100]) * 1e3;
  }

  TimePoint start_time;
  TimePoint end_time;
  uint64_t byte_count = 0;
  std::vector<Chunk> chunks;
};

class SinkStream final : public Stream {
 public:
  SinkStream(std::unique_ptr<ChannelReceiver> receiver, EventLoop& loop, Totals& totals)
      : receiver_(std::move(receiver)), loop_(loop), totals_(totals) {
    receiver_->set_handler(*this);
  }

  void advance() override {
    const bool is_measured = loop_.get_time() >= totals_.start_time && loop_.get_time() < totals_.end_time;
    while (const ChannelItem* item = receiver_->peek()) {
      if (is_measured && item->type == kDataType) {
        totals_.byte_count += item->bytes.size();
      } else if (is_measured) {
        const auto end = decode<ChunkEnd>(item->bytes.get_bytes());
        totals_.chunks.push_back({loop_.get_time().time_since_epoch() - Duration(end.due_time_ns), end.byte_count});
      }
      receiver_->consume(item->bytes.size());
    }
  }

 private:
  std::unique_ptr<ChannelReceiver> receiver_;
  EventLoop& loop_;
  Totals& totals_;
};

/// Applies KEY=VALUE assignments to the default settings. Throws Error.
inline TransportSettings parse_transport_settings(const std::vector<std::string>& assignments) {
  toml::table document;
  for (const std::string& assignment : assignments) {
    apply_assignment(document, assignment);
  }
  ConfigReader reader(std::move(document), "--set");
  TransportSettings settings;
  settings.visit_settings(reader);
  reader.reject_unread_keys();
  return settings;
}

}  // namespace eagerpipe
