#pragma once

#include <vector>

#include "stages/decode/http_syntax.h"

namespace eagerpipe {

/// The head of an HTTP/1 request or final response.
struct HttpMessage {
  /// The first byte's packet. The sequence number of a response is that of its first interim response, if any.
  int64_t time_ns = 0;
  int64_t sequence_number = TcpPositionRecord::kUnknown;
  int64_t acknowledgment_number = TcpPositionRecord::kUnknown;
  /// Whether messages are missing since the direction's previous one, and where the first unparsed byte is.
  Loss preceding_loss = Loss::kNone;
  int64_t loss_sequence_number = TcpPositionRecord::kUnknown;
  HttpFields fields;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(time_ns, sequence_number, acknowledgment_number, preceding_loss, loss_sequence_number, fields);
  }
};

/// Pairs the requests and responses of an HTTP/1 connection, and emits one event for each request. The result depends
/// on TCP positions, not on how the capture interleaves the directions. journal/http-pairing.md has the reasons.
///
/// While no message is missing, the n-th response answers the n-th request. After a loss, pairing resumes at an anchor:
/// a request whose segment acknowledges exactly the bytes before a response. A client that pipelines can produce the
/// same numbers with the response to an earlier request, so the pairs from an anchor on are tentative. Their events
/// wait, and lose their response fields if the connection turns out to pipeline and its messages do not add up, or if
/// another loss hides whether they do.
class HttpMatcher {
 public:
  enum class RequestKind : uint8_t { kUnknown, kHead, kConnect, kOther };

  /// What the parser knows when the connection's last bytes have been read.
  struct Ending {
    /// No response is still to come.
    bool is_idle = false;
    /// Whether responses are missing after the last one.
    Loss response_loss = Loss::kNone;
    /// Where the last request ends, if that is known.
    int64_t request_end_sequence_number = TcpPositionRecord::kUnknown;
  };

  void add_request(HttpMessage request, AnalyzerContext& context);
  /// Returns the kind of the request that `response` answers, if that is known yet.
  RequestKind add_response(HttpMessage response, AnalyzerContext& context);
  void finish(const Ending& ending, AnalyzerContext& context);

  bool has_waiting_response() const { return !responses_.empty(); }
  size_t get_buffered_bytes() const;

  /// Takes over the state of a version 1 snapshot.
  void restore_requests(std::vector<HttpMessage> requests, uint32_t skipped_response_count) {
    requests_ = std::move(requests);
    skipped_response_count_ = skipped_response_count;
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(requests_, responses_, delayed_events_, last_request_acknowledgment_, last_response_acknowledgment_,
            anchor_time_ns_, skipped_response_count_, state_, has_pipelining_, has_unmatched_response_);
  }

 private:
  enum class State : uint8_t {
    /// The oldest waiting response answers the oldest waiting request, unless a loss precedes one of them.
    kAligned,
    /// The same, if the last anchor was right.
    kTentative,
    kUnaligned,
  };

  /// A tentative event, or one that keeps its order behind such an event.
  struct DelayedEvent {
    int64_t time_ns = 0;
    Bytes request_fields;
    Bytes response_fields;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(time_ns, request_fields, response_fields);
    }
  };

  /// Decides on waiting messages until either kind runs out. Returns the kind of the last response's request.
  RequestKind match_messages(AnalyzerContext& context);
  /// Updates state_, and returns whether the oldest response answers the oldest request.
  bool check_oldest_pair(AnalyzerContext& context);
  void lose_alignment(AnalyzerContext& context);
  /// `response_fields` is empty if the response is unknown.
  void complete_oldest_request(Bytes response_fields, AnalyzerContext& context);
  void emit_delayed_events(size_t count, bool keeps_responses, AnalyzerContext& context);

  /// Oldest first. Between calls, one of the first two is empty.
  std::vector<HttpMessage> requests_;
  std::vector<HttpMessage> responses_;
  std::vector<DelayedEvent> delayed_events_;
  /// Of the last request that was completed, and of the last response that was added.
  int64_t last_request_acknowledgment_ = TcpPositionRecord::kUnknown;
  int64_t last_response_acknowledgment_ = TcpPositionRecord::kUnknown;
  int64_t anchor_time_ns_ = 0;
  /// Responses still to come for requests that were completed early because requests_ was full.
  uint32_t skipped_response_count_ = 0;
  State state_ = State::kAligned;
  /// The client has sent a request while another was unanswered.
  bool has_pipelining_ = false;
  /// A response to a lost request has come since the last completed request.
  bool has_unmatched_response_ = false;
};

}  // namespace eagerpipe
