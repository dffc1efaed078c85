#include "stages/decode/http_matcher.h"

#include <functional>
#include <numeric>

#include "stages/events/text.h"

namespace eagerpipe {
namespace {

/// Bounds the delay of a busy connection's tentative events, which then lose their response fields.
constexpr int64_t kMaxEventDelayNs = 10'000'000'000;
/// A pause is conclusive if it lasts kMinPauseNs, and also this many times as long as the server took to respond.
constexpr int64_t kPauseFactor = 4;

/// False if either number is unknown.
bool is_at_most(int64_t left, int64_t right) {
  return left != TcpPositionRecord::kUnknown && left <= right;
}

/// Whether the client, when it sent `request`, had received bytes that were lost before `response`.
bool has_received_lost_response(const HttpMessage& request, const HttpMessage& response) {
  return response.preceding_loss != Loss::kNone && response.loss_sequence_number < request.acknowledgment_number;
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

size_t get_request_bytes(const HttpMessage& request) {
  return sizeof request + std::max(request.fields.bytes.size(), HttpFields::kTypicalBytes);
}

size_t get_response_bytes(const HttpMessage& response) {
  return sizeof response + response.fields.bytes.size();
}

}  // namespace

void HttpMatcher::add_request(HttpMessage request, int64_t response_end_sequence_number, AnalyzerContext& context) {
  // If the client has received more than the capture has, the oldest request's response may never come.
  if (requests_.size() >= kMaxWaitingCount &&
      (request_bytes_ >= kMaxPipelineBytes ||
       (!is_at_most(request.acknowledgment_number,
                    std::max(response_end_sequence_number, requests_.front().acknowledgment_number)) &&
        !may_lag(requests_.front().time_ns, context)))) {
    release_oldest_request(context);
  }
  const int64_t previous_acknowledgment =
      requests_.empty() ? last_request_acknowledgment_ : requests_.back().acknowledgment_number;
  has_pipelining_ |= is_at_most(request.acknowledgment_number, previous_acknowledgment);
  request_bytes_ += get_request_bytes(request);
  requests_.push_back(std::move(request));
  if (skipped_request_count_ > 0) [[unlikely]] {
    if (requests_.front().preceding_loss == Loss::kNone) {
      --skipped_request_count_;
      complete_oldest_request(judge_oldest_request(context.flow), {}, context);
      return;
    }
    lose_alignment(context);
  }
  match_messages(context);
}

void HttpMatcher::add_response(HttpMessage response, Bytes* request_fields, AnalyzerContext& context) {
  answered_request_kind_ = RequestKind::kUnknown;
  has_pipelining_ |= is_at_most(response.acknowledgment_number, last_response_acknowledgment_);
  last_response_acknowledgment_ = response.acknowledgment_number;
  if (skipped_response_count_ > 0) {
    if (response.preceding_loss == Loss::kNone) {
      --skipped_response_count_;
      return;
    }
    lose_alignment(context);
  }
  if (responses_.size() >= kMaxWaitingCount &&
      (response_bytes_ >= kMaxPipelineBytes || !may_lag(responses_.front().time_ns, context))) {
    release_oldest_response(context);
  }
  response_bytes_ += get_response_bytes(response);
  responses_.push_back(std::move(response));
  match_messages(context, request_fields);
}

void HttpMatcher::trim_queues(AnalyzerContext& context) {
  while (requests_.size() > kMaxWaitingCount) {
    release_oldest_request(context);
  }
  while (responses_.size() > kMaxWaitingCount) {
    release_oldest_response(context);
  }
}

void HttpMatcher::release_oldest_request(AnalyzerContext& context) {
  if (requests_.front().preceding_loss != Loss::kNone) {
    lose_alignment(context);
  }
  skipped_response_count_ += state_ == State::kUnaligned ? 0 : 1;
  complete_oldest_request(judge_oldest_request(context.flow), {}, context);
}

void HttpMatcher::release_oldest_response(AnalyzerContext& context) {
  if (take_oldest_response().preceding_loss == Loss::kNone && state_ == State::kAligned) {
    ++skipped_request_count_;
  } else {
    lose_alignment(context);
  }
}

HttpMessage HttpMatcher::take_oldest_response() {
  response_bytes_ -= get_response_bytes(responses_.front());
  HttpMessage response = std::move(responses_.front());
  responses_.pop_front();
  return response;
}

void HttpMatcher::end_unverified_requests(AnalyzerContext& context) {
  if (has_unverified_requests()) {
    unverified_sequence_number_ = TcpPositionRecord::kUnknown;
    emit_settled_events(context);
  }
}

void HttpMatcher::refute_unverified_requests(AnalyzerContext& context) {
  if (!has_unverified_requests()) {
    return;
  }
  for (auto request = requests_.rbegin(); request != requests_.rend() && is_unverified(request->sequence_number);
       ++request) {
    request->is_refuted = true;
  }
  const auto is_refuted = [&](const DelayedEvent& event) { return is_unverified(event.sequence_number); };
  if (std::erase_if(delayed_events_, is_refuted) > 0) {
    context.report_anomaly("http.ambiguous_request");
  }
  end_unverified_requests(context);
}

void HttpMatcher::count_message_bytes() {
  request_bytes_ = std::transform_reduce(requests_.begin(), requests_.end(), size_t{0}, std::plus(), get_request_bytes);
  response_bytes_ =
      std::transform_reduce(responses_.begin(), responses_.end(), size_t{0}, std::plus(), get_response_bytes);
}

void HttpMatcher::confirm_omitted_bodies() {
  const auto confirm_message = [this](HttpMessage& message) {
    if (message.follows_omitted_body && state_ == State::kAligned) {
      message.preceding_loss = Loss::kNone;
    }
  };
  if (!requests_.empty() && requests_.front().sequence_number == answered_sequence_number_) {
    confirm_message(requests_.front());
  }
  if (!responses_.empty() && is_head_answered_) {
    confirm_message(responses_.front());
  }
}

void HttpMatcher::skip_body_text() {
  while (body_end_sequence_number_ != TcpPositionRecord::kUnknown && !responses_.empty()) {
    HttpMessage& response = responses_.front();
    if (is_at_most(response.sequence_number, body_end_sequence_number_ - 1)) {
      take_oldest_response();
      has_skipped_body_text_ = true;
      continue;
    }
    if (std::exchange(has_skipped_body_text_, false)) {
      // That text can have announced a body that hides responses.
      response.preceding_loss = response.sequence_number == body_end_sequence_number_
                                    ? Loss::kNone
                                    : std::max(response.preceding_loss, Loss::kPossible);
      response.loss_sequence_number = body_end_sequence_number_;
      response.follows_omitted_body = false;
    }
    body_end_sequence_number_ = TcpPositionRecord::kUnknown;
  }
}

void HttpMatcher::match_messages(AnalyzerContext& context, Bytes* last_request_fields) {
  skip_body_text();
  confirm_omitted_bodies();
  while (!requests_.empty() && !responses_.empty()) {
    const HttpMessage& request = requests_.front();
    const HttpMessage& response = responses_.front();
    if (can_hide_response(response.preceding_loss, context)) {
      revoke_tentative_pairs(context);
    }
    if (is_sent_before(response, request)) {
      discard_oldest_response(context);
      continue;
    }
    const Evidence evidence = judge_oldest_request(context.flow);
    if (evidence == Evidence::kRefuted || !check_oldest_pair(context)) {
      complete_oldest_request(evidence, {}, context);
      continue;
    }
    const int64_t delay_ns = get_elapsed_ns(request.time_ns, response.time_ns);
    response_delay_ns_ = state_ == State::kTentative ? std::max(response_delay_ns_, delay_ns) : delay_ns;
    const int64_t idle_ns = request.idle_ms * int64_t{1'000'000};
    if (state_ == State::kTentative && !has_pipelining_ && evidence != Evidence::kDoubtful &&
        is_conclusive_pause(idle_ns)) {
      resolve_doubtful_events(context);
      emit_delayed_events(delayed_events_.size(), true, context);
      state_ = State::kAligned;
    }
    const RequestKind request_kind = get_request_kind(request);
    // A wrong guess about HEAD would make the parser skip the responses that disprove it.
    if (state_ == State::kAligned && responses_.size() == 1) {
      answered_request_kind_ = request_kind;
    }
    if (last_request_fields != nullptr && responses_.size() == 1) [[unlikely]] {
      append_bytes(*last_request_fields, request.fields.bytes);
      if (has_request_loss_ || has_anchor_ || request.preceding_loss != Loss::kNone) {
        append_inferred_boundary(*last_request_fields, "request");
      }
    }
    if (state_ == State::kAligned && request_kind == RequestKind::kOther) {
      body_end_sequence_number_ = response.body_end_sequence_number;
    }
    HttpMessage answer = take_oldest_response();
    complete_oldest_request(evidence, std::move(answer.fields.bytes), context);
    answered_sequence_number_ = answer.acknowledgment_number;
    is_head_answered_ = request_kind == RequestKind::kHead;
    skip_body_text();
    confirm_omitted_bodies();
  }
}

void HttpMatcher::discard_oldest_response(AnalyzerContext& context) {
  const HttpMessage& request = requests_.front();
  answered_sequence_number_ = responses_.front().acknowledgment_number;
  // Unless its request is lost, the response is one too many for the tentative pairs.
  has_pipelining_ |= state_ == State::kTentative && request.preceding_loss == Loss::kNone;
  has_unmatched_response_ = true;
  // The response to a request in a later gap says nothing about the doubtful ones.
  if (request.preceding_loss == Loss::kNone || !has_doubtful_event_ ||
      is_at_most(answered_sequence_number_, request.loss_sequence_number)) {
    ++surplus_response_count_;
  }
  lose_alignment(context);
  take_oldest_response();
}

HttpMatcher::Evidence HttpMatcher::judge_oldest_request(const FlowDescription& flow) const {
  const HttpMessage& request = requests_.front();
  const bool is_after_reply = request.start == RequestStart::kAfterReply;
  if (request.acknowledgment_number == TcpPositionRecord::kUnknown ||
      (is_after_reply && request.sequence_number == answered_sequence_number_)) {
    return Evidence::kProven;
  }
  if (request.is_refuted) {
    return Evidence::kRefuted;
  }
  if (request.preceding_loss == Loss::kNone) {
    return has_doubtful_event_ ? Evidence::kDoubtful : Evidence::kPlausible;
  }
  if (!flow.has_payload(flow.convert_direction(kToClient))) {
    return Evidence::kPlausible;  // The capture has only the client's direction.
  }
  // The response that would prove the request is missing.
  const bool lacks_response = responses_.empty() ? answered_sequence_number_ == TcpPositionRecord::kUnknown
                                                 : has_received_lost_response(request, responses_.front());
  return request.start == RequestStart::kFirstSegment || (is_after_reply && lacks_response) ? Evidence::kPlausible
                                                                                            : Evidence::kDoubtful;
}

bool HttpMatcher::check_oldest_pair(AnalyzerContext& context) {
  const HttpMessage& request = requests_.front();
  const HttpMessage& response = responses_.front();
  const bool is_adjacent = request.acknowledgment_number == response.sequence_number &&
                           request.acknowledgment_number != TcpPositionRecord::kUnknown;
  if (state_ != State::kUnaligned && request.preceding_loss == Loss::kNone && response.preceding_loss == Loss::kNone) {
    has_pipelining_ |= !is_adjacent && request.acknowledgment_number != TcpPositionRecord::kUnknown;
    return true;
  }
  // A lost request was answered before this one was sent if the client had received a response for it, captured or not.
  const bool has_lost_response = has_received_lost_response(request, response);
  const bool follows_unanswered_request =
      is_at_most(request.acknowledgment_number, last_request_acknowledgment_) ||
      (request.preceding_loss == Loss::kCertain && !has_unmatched_response_ && !has_lost_response);
  const bool is_surplus_response_lost = state_ == State::kTentative && has_lost_response &&
                                        response.preceding_loss == Loss::kCertain &&
                                        request.preceding_loss == Loss::kNone;
  has_pipelining_ |= follows_unanswered_request || is_surplus_response_lost;
  lose_alignment(context);
  if (!is_adjacent || follows_unanswered_request) {
    return false;
  }
  state_ = State::kTentative;
  has_anchor_ = true;
  return true;
}

bool HttpMatcher::is_conclusive_pause(int64_t idle_ns) const {
  return idle_ns >= kMinPauseNs && idle_ns / kPauseFactor >= response_delay_ns_;
}

void HttpMatcher::lose_alignment(AnalyzerContext& context) {
  state_ = State::kUnaligned;
  skipped_response_count_ = skipped_request_count_ = 0;
  if (has_pipelining_) {
    revoke_tentative_pairs(context);
  }
}

void HttpMatcher::complete_oldest_request(Evidence evidence, Bytes response_fields, AnalyzerContext& context) {
  HttpMessage& request = requests_.front();
  request_bytes_ -= get_request_bytes(request);
  is_head_answered_ = false;
  has_request_loss_ |= request.preceding_loss != Loss::kNone;
  if (evidence == Evidence::kRefuted) [[unlikely]] {
    context.report_anomaly("http.ambiguous_request");
    requests_.pop_front();
    return;
  }
  const bool is_doubtful = evidence == Evidence::kDoubtful;
  if (has_doubtful_event_ && (!is_doubtful || request.preceding_loss != Loss::kNone || surplus_response_count_ > 0))
      [[unlikely]] {
    resolve_doubtful_events(context);
  }
  if (!has_doubtful_event_) {
    // Responses to requests that were lost earlier must not vouch for a later doubtful one.
    surplus_response_count_ =
        response_fields.empty() || is_doubtful ? std::min<int64_t>(surplus_response_count_, 0) : 0;
  }
  surplus_response_count_ -= response_fields.empty() ? 1 : 0;
  has_doubtful_event_ = is_doubtful;

  if (has_request_loss_) [[unlikely]] {
    append_inferred_boundary(request.fields.bytes, "request");
  } else if (has_anchor_ && !response_fields.empty()) [[unlikely]] {
    append_inferred_boundary(response_fields, "response");
  }
  const int64_t time_ns = request.time_ns;
  const int64_t sequence_number = evidence == Evidence::kProven ? TcpPositionRecord::kUnknown : request.sequence_number;
  const bool must_wait =
      state_ == State::kTentative || is_doubtful || (state_ == State::kUnaligned && is_unverified(sequence_number));
  if (delayed_events_.empty() && !must_wait) [[likely]] {
    append_bytes(request.fields.bytes, response_fields);
    context.emit_event(EventType::kHttp, request.fields.bytes, time_ns);
  } else {
    delayed_events_.push_back(
        {time_ns, std::move(request.fields.bytes), std::move(response_fields), sequence_number, is_doubtful});
    while (delayed_events_.size() > kMaxWaitingCount ||
           (!has_pipelining_ && get_elapsed_ns(delayed_events_.front().time_ns, time_ns) >= kMaxEventDelayNs)) {
      emit_delayed_events(1, false, context);
    }
  }
  last_request_acknowledgment_ = request.acknowledgment_number;
  answered_sequence_number_ = TcpPositionRecord::kUnknown;
  has_unmatched_response_ = false;
  requests_.pop_front();
}

void HttpMatcher::resolve_doubtful_events(AnalyzerContext& context) {
  if (!std::exchange(has_doubtful_event_, false)) {
    return;
  }
  if (surplus_response_count_ > 0) {
    for (DelayedEvent& event : delayed_events_) {
      event.is_doubtful = false;
    }
  } else if (std::erase_if(delayed_events_, std::mem_fn(&DelayedEvent::is_doubtful)) > 0) {
    context.report_anomaly("http.ambiguous_request");
  }
  emit_settled_events(context);
}

void HttpMatcher::revoke_tentative_pairs(AnalyzerContext& context) {
  for (DelayedEvent& event : delayed_events_) {
    event.response_fields = Bytes();
  }
  emit_settled_events(context);
}

void HttpMatcher::emit_settled_events(AnalyzerContext& context) {
  const auto is_waiting = [this](const DelayedEvent& event) {
    return event.is_doubtful || is_unverified(event.sequence_number) || !event.response_fields.empty();
  };
  emit_delayed_events(std::ranges::find_if(delayed_events_, is_waiting) - delayed_events_.begin(), false, context);
}

void HttpMatcher::emit_delayed_events(size_t count, bool keeps_responses, AnalyzerContext& context) {
  for (DelayedEvent& event : std::span(delayed_events_).first(count)) {
    if (event.is_doubtful) {
      context.report_anomaly("http.ambiguous_request");
      continue;
    }
    append_bytes(event.request_fields, keeps_responses ? event.response_fields : ByteView());
    context.emit_event(EventType::kHttp, event.request_fields, event.time_ns);
  }
  delayed_events_.erase(delayed_events_.begin(), delayed_events_.begin() + static_cast<ptrdiff_t>(count));
}

void HttpMatcher::finish(const Ending& ending, AnalyzerContext& context) {
  Loss response_loss = ending.response_loss;
  for (const HttpMessage& response : responses_) {
    response_loss = std::max(response_loss, response.preceding_loss);
    surplus_response_count_ += is_at_most(response.acknowledgment_number, ending.request_end_sequence_number) ? 1 : 0;
  }
  const bool is_balanced = ending.is_complete && ending.response_loss == Loss::kNone && responses_.empty();
  // A leftover response may answer a request that was lost at the end, unless bytes lost after it can hold that answer.
  const bool has_surplus_response =
      responses_.empty() ? ending.response_loss == Loss::kCertain
                         : ending.response_loss != Loss::kNone ||
                               is_at_most(responses_.front().acknowledgment_number, ending.request_end_sequence_number);
  const bool is_drained = (ending.is_complete || is_conclusive_pause(ending.idle_ns)) && !has_surplus_response &&
                          !can_hide_response(response_loss, context);
  // A client that sends a request after a pause was not waiting for a response.
  const bool keeps_responses =
      requests_.empty() ? (has_pipelining_ ? is_balanced : is_drained)
                        : !has_pipelining_ && is_conclusive_pause(requests_.front().idle_ms * int64_t{1'000'000}) &&
                              !can_hide_response(response_loss, context);
  if (!keeps_responses) {
    revoke_tentative_pairs(context);
  }
  state_ = State::kUnaligned;
  while (!requests_.empty()) {
    complete_oldest_request(judge_oldest_request(context.flow), {}, context);
  }
  resolve_doubtful_events(context);
  emit_delayed_events(delayed_events_.size(), true, context);
}

size_t HttpMatcher::get_buffered_bytes() const {
  size_t size = request_bytes_ + response_bytes_;
  for (const DelayedEvent& event : delayed_events_) {
    size +=
        sizeof event + std::max(event.request_fields.size(), HttpFields::kTypicalBytes) + event.response_fields.size();
  }
  return size;
}

}  // namespace eagerpipe
