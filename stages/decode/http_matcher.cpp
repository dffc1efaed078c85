#include "stages/decode/http_matcher.h"

#include "stages/events/text.h"

namespace eagerpipe {
namespace {

/// Limits each queue.
constexpr size_t kMaxWaitingCount = 256;
/// A tentative pair stands if the connection shows no pipelining for this long. It bounds the delay of a busy
/// connection's events.
constexpr uint64_t kConfirmationNs = 10'000'000'000;

/// False if either number is unknown.
bool is_at_most(int64_t left, int64_t right) {
  return left != TcpPositionRecord::kUnknown && left <= right;
}

bool is_confirmed(int64_t pair_time_ns, int64_t time_ns) {
  return time_ns > pair_time_ns &&
         static_cast<uint64_t>(time_ns) - static_cast<uint64_t>(pair_time_ns) >= kConfirmationNs;
}

bool is_sent_before(const HttpMessage& response, const HttpMessage& request) {
  const bool is_acknowledged = response.sequence_number != TcpPositionRecord::kUnknown &&
                               response.sequence_number < request.acknowledgment_number;
  return is_acknowledged || is_at_most(response.acknowledgment_number, request.sequence_number);
}

/// Whether `response_loss` can hide the extra response that would disprove the tentative pairs. Truncated packets and
/// unparsed bodies cause a loss at every message, but a response that starts a segment is still seen.
bool can_hide_response(Loss response_loss, const AnalyzerContext& context) {
  return response_loss != Loss::kNone && (context.flow.flags & FlowDescription::kHasLostSegment) != 0;
}

HttpMatcher::RequestKind get_request_kind(const HttpMessage& request) {
  using enum HttpMatcher::RequestKind;
  const std::string_view method = find_field(request.fields.bytes, FieldId::kHttpMethod).value_or(Field{}).value;
  return equals_ignoring_case(method, "HEAD") ? kHead : equals_ignoring_case(method, "CONNECT") ? kConnect : kOther;
}

}  // namespace

void HttpMatcher::add_request(HttpMessage request, AnalyzerContext& context) {
  if (requests_.size() >= kMaxWaitingCount) {
    if (requests_.front().preceding_loss != Loss::kNone) {
      lose_alignment(context);
    }
    skipped_response_count_ += state_ == State::kUnaligned ? 0 : 1;
    complete_oldest_request({}, context);
  }
  const int64_t previous_acknowledgment =
      requests_.empty() ? last_request_acknowledgment_ : requests_.back().acknowledgment_number;
  has_pipelining_ |= is_at_most(request.acknowledgment_number, previous_acknowledgment);
  requests_.push_back(std::move(request));
  match_messages(context);
}

HttpMatcher::RequestKind HttpMatcher::add_response(HttpMessage response, AnalyzerContext& context) {
  has_pipelining_ |= is_at_most(response.acknowledgment_number, last_response_acknowledgment_);
  last_response_acknowledgment_ = response.acknowledgment_number;
  if (skipped_response_count_ > 0) {
    if (response.preceding_loss == Loss::kNone) {
      --skipped_response_count_;
      return RequestKind::kUnknown;
    }
    lose_alignment(context);
  }
  if (responses_.size() >= kMaxWaitingCount) {
    responses_.erase(responses_.begin());
    lose_alignment(context);
  }
  responses_.push_back(std::move(response));
  return match_messages(context);
}

HttpMatcher::RequestKind HttpMatcher::match_messages(AnalyzerContext& context) {
  RequestKind kind = RequestKind::kUnknown;
  while (!requests_.empty() && !responses_.empty()) {
    if (can_hide_response(responses_.front().preceding_loss, context)) {
      emit_delayed_events(delayed_events_.size(), false, context);
    }
    if (is_sent_before(responses_.front(), requests_.front())) {
      // Unless its request is lost, the response is one too many for the tentative pairs.
      has_pipelining_ |= state_ == State::kTentative && requests_.front().preceding_loss == Loss::kNone;
      has_unmatched_response_ = true;
      lose_alignment(context);
      responses_.erase(responses_.begin());
    } else if (check_oldest_pair(context)) {
      // A wrong guess about HEAD would make the parser skip the responses that disprove it.
      kind = state_ == State::kAligned ? get_request_kind(requests_.front()) : RequestKind::kUnknown;
      complete_oldest_request(std::move(responses_.front().fields.bytes), context);
      responses_.erase(responses_.begin());
    } else {
      complete_oldest_request({}, context);
    }
  }
  return kind;
}

bool HttpMatcher::check_oldest_pair(AnalyzerContext& context) {
  const HttpMessage& request = requests_.front();
  const HttpMessage& response = responses_.front();
  const bool is_adjacent = request.acknowledgment_number == response.sequence_number &&
                           request.acknowledgment_number != TcpPositionRecord::kUnknown;
  if (state_ != State::kUnaligned && request.preceding_loss == Loss::kNone && response.preceding_loss == Loss::kNone) {
    has_pipelining_ |= !is_adjacent && request.acknowledgment_number != TcpPositionRecord::kUnknown;
    if (state_ == State::kTentative && !has_pipelining_ && is_confirmed(anchor_time_ns_, request.time_ns)) {
      emit_delayed_events(delayed_events_.size(), true, context);
      state_ = State::kAligned;
    }
    return true;
  }
  // A lost request was answered before this one was sent if the client had received a response for it, captured or not.
  const bool has_received_lost_response =
      response.preceding_loss != Loss::kNone && response.loss_sequence_number < request.acknowledgment_number;
  const bool follows_unanswered_request =
      is_at_most(request.acknowledgment_number, last_request_acknowledgment_) ||
      (request.preceding_loss == Loss::kCertain && !has_unmatched_response_ && !has_received_lost_response);
  const bool is_surplus_response_lost = state_ == State::kTentative && has_received_lost_response &&
                                        response.preceding_loss == Loss::kCertain &&
                                        request.preceding_loss == Loss::kNone;
  has_pipelining_ |= follows_unanswered_request || is_surplus_response_lost;
  lose_alignment(context);
  if (!is_adjacent || follows_unanswered_request) {
    return false;
  }
  state_ = State::kTentative;
  anchor_time_ns_ = request.time_ns;
  return true;
}

void HttpMatcher::lose_alignment(AnalyzerContext& context) {
  state_ = State::kUnaligned;
  skipped_response_count_ = 0;
  if (has_pipelining_) {
    emit_delayed_events(delayed_events_.size(), false, context);
  }
}

void HttpMatcher::complete_oldest_request(Bytes response_fields, AnalyzerContext& context) {
  HttpMessage& request = requests_.front();
  const int64_t time_ns = request.time_ns;
  if (delayed_events_.empty() && state_ != State::kTentative) [[likely]] {
    append_bytes(request.fields.bytes, response_fields);
    context.emit_event(EventType::kHttp, request.fields.bytes, time_ns);
  } else {
    delayed_events_.push_back({time_ns, std::move(request.fields.bytes), std::move(response_fields)});
    while (delayed_events_.size() > kMaxWaitingCount ||
           (!has_pipelining_ && is_confirmed(delayed_events_.front().time_ns, time_ns))) {
      emit_delayed_events(1, !has_pipelining_, context);
    }
  }
  last_request_acknowledgment_ = request.acknowledgment_number;
  has_unmatched_response_ = false;
  requests_.erase(requests_.begin());
}

void HttpMatcher::emit_delayed_events(size_t count, bool keeps_responses, AnalyzerContext& context) {
  for (DelayedEvent& event : std::span(delayed_events_).first(count)) {
    append_bytes(event.request_fields, keeps_responses ? event.response_fields : ByteView());
    context.emit_event(EventType::kHttp, event.request_fields, event.time_ns);
  }
  delayed_events_.erase(delayed_events_.begin(), delayed_events_.begin() + static_cast<ptrdiff_t>(count));
}

void HttpMatcher::finish(const Ending& ending, AnalyzerContext& context) {
  Loss response_loss = ending.response_loss;
  for (const HttpMessage& response : responses_) {
    response_loss = std::max(response_loss, response.preceding_loss);
  }
  const bool is_balanced =
      ending.is_idle && ending.response_loss == Loss::kNone && requests_.empty() && responses_.empty();
  const bool has_surplus_response =
      responses_.empty() ? requests_.empty() && ending.response_loss == Loss::kCertain
                         : is_at_most(responses_.front().acknowledgment_number, ending.request_end_sequence_number);
  emit_delayed_events(
      delayed_events_.size(),
      has_pipelining_ ? is_balanced : !has_surplus_response && !can_hide_response(response_loss, context), context);
  state_ = State::kUnaligned;
  while (!requests_.empty()) {
    complete_oldest_request({}, context);
  }
}

size_t HttpMatcher::get_buffered_bytes() const {
  size_t size = 0;
  for (const HttpMessage& request : requests_) {
    size += sizeof request + std::max(request.fields.bytes.size(), HttpFields::kTypicalBytes);
  }
  for (const HttpMessage& response : responses_) {
    size += sizeof response + response.fields.bytes.size();
  }
  for (const DelayedEvent& event : delayed_events_) {
    size +=
        sizeof event + std::max(event.request_fields.size(), HttpFields::kTypicalBytes) + event.response_fields.size();
  }
  return size;
}

}  // namespace eagerpipe
