#pragma once

#include <list>
#include <vector>

#include <cereal/types/list.hpp>

#include "stages/decode/http_syntax.h"

namespace eagerpipe {

/// Where a request starts, which tells after a loss whether it can be text in a body. Snapshots store these values.
enum class RequestStart : uint8_t {
  /// At the start of a segment whose sender has received more since its previous one.
  kAfterReply,
  /// At the first byte of a direction that began before the capture.
  kFirstSegment,
  kElsewhere,
};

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
  /// Of a request: how long the connection was idle before it, and whether text that is not HTTP follows it.
  uint16_t idle_ms = 0;
  RequestStart start = RequestStart::kAfterReply;
  bool is_refuted = false;
  /// The only cause of preceding_loss is that the previous head announced a body, which may be this message. The other
  /// direction can still show that no body followed.
  bool follows_omitted_body = false;
  /// Of a response with a Content-Length: where it ends unless it answers HEAD.
  int64_t body_end_sequence_number = TcpPositionRecord::kUnknown;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(time_ns, sequence_number, acknowledgment_number, preceding_loss, loss_sequence_number, fields);
  }

  template <class Archive>
  void serialize_version3(Archive& archive) {
    archive(idle_ms, start, is_refuted);
  }
};

/// Pairs the requests and responses of an HTTP/1 connection, and emits one event for each request. The result depends
/// on TCP positions, not on how the capture interleaves the directions. journal/http-pairing.md has the reasons.
///
/// While no message is missing, the n-th response answers the n-th request. After a loss, pairing resumes at an anchor:
/// a request whose segment acknowledges exactly the bytes before a response. A client that pipelines can produce the
/// same numbers with the response to an earlier request, so the pairs from an anchor on are tentative. Their events
/// wait, and keep their response fields only if a pause or the close shows that no response is outstanding.
///
/// After a loss, a request line may also be text in a body. It counts if it starts where a response's acknowledgment
/// ends, or where no response can tell. Otherwise it is doubtful, and counts only if the responses outnumber the
/// requests, which shows that the lost request was another one.
///
/// No such rule is a proof: the lost bytes can hold a head whose body is all that follows, and any number of earlier
/// requests. So every event that depends on a message after a loss has the field `inferred_boundary`.
class HttpMatcher {
 public:
  enum class RequestKind : uint8_t { kUnknown, kHead, kConnect, kOther };

  /// What the parser knows when the connection's last bytes have been read.
  struct Ending {
    /// No response is still to come.
    bool is_complete = false;
    /// Otherwise, how long the connection has been idle. That may be a stall within a pipeline, so it is 0 unless the
    /// connection was also idle before its first captured request, and has lost nothing since.
    int64_t idle_ns = 0;
    /// Whether responses are missing after the last one.
    Loss response_loss = Loss::kNone;
    /// Where the last request ends, if that is known.
    int64_t request_end_sequence_number = TcpPositionRecord::kUnknown;
  };

  /// `response_end_sequence_number` follows the server's last captured payload.
  void add_request(HttpMessage request, int64_t response_end_sequence_number, AnalyzerContext& context);
  /// If the response's request is known at once, appends its fields to `request_fields` unless that is null.
  void add_response(HttpMessage response, Bytes* request_fields, AnalyzerContext& context);
  /// Parsing has resumed at `sequence_number` after a loss. The requests from there on are unverified until the client
  /// receives more or a gap comes. Text that is not HTTP before then refutes them, because a body has such text.
  void begin_unverified_requests(int64_t sequence_number) {
    unverified_sequence_number_ = has_unverified_requests() ? unverified_sequence_number_ : sequence_number;
  }
  void end_unverified_requests(AnalyzerContext& context);
  void refute_unverified_requests(AnalyzerContext& context);
  bool has_unverified_requests() const { return unverified_sequence_number_ != TcpPositionRecord::kUnknown; }

  /// Ends the wait of the messages beyond kMaxWaitingCount.
  void trim_queues(AnalyzerContext& context);
  void finish(const Ending& ending, AnalyzerContext& context);

  bool has_waiting_request() const { return !requests_.empty(); }
  bool has_waiting_response() const { return !responses_.empty(); }
  /// The kind of the request that the last added response answers, if that is known yet.
  RequestKind get_answered_request_kind() const { return answered_request_kind_; }
  int64_t get_last_response_acknowledgment() const { return last_response_acknowledgment_; }
  size_t get_buffered_bytes() const;

  /// Takes over the state of a version 1 snapshot.
  void restore_requests(std::list<HttpMessage> requests, uint32_t skipped_response_count) {
    requests_ = std::move(requests);
    count_message_bytes();
    skipped_response_count_ = skipped_response_count;
  }

  template <class Archive>
  void serialize(Archive& archive, uint8_t version) {
    archive(requests_, responses_, delayed_events_, last_request_acknowledgment_, last_response_acknowledgment_,
            response_delay_ns_, skipped_response_count_, state_, has_pipelining_, has_unmatched_response_);
    count_message_bytes();
    if (version < 3) {
      response_delay_ns_ = 0;  // Version 2 had a time here.
      return;
    }
    archive(unverified_sequence_number_, answered_sequence_number_, surplus_response_count_, has_doubtful_event_);
    for (HttpMessage& request : requests_) {
      request.serialize_version3(archive);
    }
    for (DelayedEvent& event : delayed_events_) {
      archive(event.sequence_number, event.is_doubtful);
    }
    if (version >= 4) {
      archive(has_request_loss_, has_anchor_, answered_request_kind_);
    }
    if (version >= 5) {
      archive(is_head_answered_, body_end_sequence_number_, has_skipped_body_text_, skipped_request_count_);
      const auto serialize_message = [&](HttpMessage& message) {
        archive(message.follows_omitted_body, message.body_end_sequence_number);
      };
      std::ranges::for_each(requests_, serialize_message);
      std::ranges::for_each(responses_, serialize_message);
    }
  }

 private:
  enum class State : uint8_t {
    /// The oldest waiting response answers the oldest waiting request, unless a loss precedes one of them.
    kAligned,
    /// The same, if the last anchor was right.
    kTentative,
    kUnaligned,
  };

  /// Whether a request is one, or text in a body.
  enum class Evidence : uint8_t { kProven, kPlausible, kDoubtful, kRefuted };

  /// A tentative or doubtful event, or one that keeps its order behind such an event.
  struct DelayedEvent {
    int64_t time_ns = 0;
    Bytes request_fields;
    Bytes response_fields;
    /// Unknown if the request is proven.
    int64_t sequence_number = TcpPositionRecord::kUnknown;
    bool is_doubtful = false;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(time_ns, request_fields, response_fields);
    }
  };

  void count_message_bytes();
  /// Each ends the wait of the oldest message, whose other half may still come.
  void release_oldest_request(AnalyzerContext& context);
  void release_oldest_response(AnalyzerContext& context);
  HttpMessage take_oldest_response();
  /// Withdraws the loss before each oldest message if the last pair shows that the announced body was not sent.
  void confirm_omitted_bodies();
  /// Removes the oldest responses if they are text in the body of the last pair, whose request came too late to tell
  /// the parser.
  void skip_body_text();
  /// Decides on waiting messages until either kind runs out. `last_request_fields` is that of add_response.
  void match_messages(AnalyzerContext& context, Bytes* last_request_fields = nullptr);
  bool is_unverified(int64_t sequence_number) const {
    return has_unverified_requests() && sequence_number >= unverified_sequence_number_;
  }
  void discard_oldest_response(AnalyzerContext& context);
  /// Judges the oldest request. The oldest response, if any, was not sent before it.
  Evidence judge_oldest_request(const FlowDescription& flow) const;
  /// Updates state_, and returns whether the oldest response answers the oldest request.
  bool check_oldest_pair(AnalyzerContext& context);
  /// Whether a server that has been silent for `idle_ns` owes no response.
  bool is_conclusive_pause(int64_t idle_ns) const;
  void lose_alignment(AnalyzerContext& context);
  /// `response_fields` is empty if the response is unknown.
  void complete_oldest_request(Evidence evidence, Bytes response_fields, AnalyzerContext& context);
  /// Keeps the doubtful events if the responses outnumber them, and otherwise removes them.
  void resolve_doubtful_events(AnalyzerContext& context);
  void revoke_tentative_pairs(AnalyzerContext& context);
  /// Emits the leading events that wait for nothing.
  void emit_settled_events(AnalyzerContext& context);
  /// Emits the first `count` events, except doubtful ones.
  void emit_delayed_events(size_t count, bool keeps_responses, AnalyzerContext& context);

  /// Oldest first. Between calls, one of the first two is empty.
  std::list<HttpMessage> requests_;
  std::list<HttpMessage> responses_;
  std::vector<DelayedEvent> delayed_events_;
  /// The memory of requests_ and of responses_.
  size_t request_bytes_ = 0;
  size_t response_bytes_ = 0;
  /// Of the last request that was completed, and of the last response that was added.
  int64_t last_request_acknowledgment_ = TcpPositionRecord::kUnknown;
  int64_t last_response_acknowledgment_ = TcpPositionRecord::kUnknown;
  int64_t unverified_sequence_number_ = TcpPositionRecord::kUnknown;
  /// The longest time from a request to its response, of the last aligned pair and the tentative ones since.
  int64_t response_delay_ns_ = 0;
  /// What the last response that left responses_ acknowledges. Unknown if a request has gone unanswered since.
  int64_t answered_sequence_number_ = TcpPositionRecord::kUnknown;
  /// Where the body of the last pair ends, until the next response is known.
  int64_t body_end_sequence_number_ = TcpPositionRecord::kUnknown;
  /// The unmatched responses less the unanswered requests since the last pair.
  int64_t surplus_response_count_ = 0;
  /// Responses still to come for requests that were completed early because requests_ was full.
  uint32_t skipped_response_count_ = 0;
  /// Requests still to come for responses that were dropped because responses_ was full.
  uint32_t skipped_request_count_ = 0;
  State state_ = State::kAligned;
  RequestKind answered_request_kind_ = RequestKind::kUnknown;
  /// The client has sent a request while another was unanswered.
  bool has_pipelining_ = false;
  /// A response to a lost request has come since the last completed request.
  bool has_unmatched_response_ = false;
  bool has_doubtful_event_ = false;
  bool has_skipped_body_text_ = false;
  /// The last completed request was HEAD, and had a response.
  bool is_head_answered_ = false;
  /// A loss preceded some completed request, and some pair was an anchor. Neither is ever reset.
  bool has_request_loss_ = false;
  bool has_anchor_ = false;
};

}  // namespace eagerpipe
