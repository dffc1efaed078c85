#include "stages/packet_parsing/capture_reader.h"

#include <algorithm>

#include <fmt/core.h>

#include "stages/packet_parsing/aligned_cut.h"

namespace eagerpipe {
namespace {

using Kind = CaptureFramer::Kind;
using Record = CaptureFramer::Record;

constexpr size_t kHeaderBytes = CaptureFramer::kHeaderBytes;

}  // namespace

bool CaptureReader::read_other_item(ByteView& input, InputState state, Item& item) {
  constexpr size_t kMinCopyBytes = 2048;
  for (size_t copied_bytes = 0;;) {
    const bool is_buffered = !get_buffered().empty();
    if (!is_buffered && buffer_start_ > 0) {
      buffer_ = Bytes();
      buffer_start_ = 0;
    }
    const ByteView bytes = is_buffered ? get_buffered() : input;
    const Decision decision = decide_action(bytes, is_buffered && !input.empty() ? InputState::kOpen : state);
    if (decision.action == Action::kRewind) {
      buffer_.insert(buffer_.begin() + buffer_start_, tail_.end() - decision.size, tail_.end());
      item = {.offset = offset_, .damage = describe_damage(decision, bytes)};
      offset_ -= decision.size;
      tail_ = {};
      is_searching_ = true;
      return true;
    }
    if (decision.action != Action::kWait) [[likely]] {
      apply_decision(decision, bytes, item);
      if (!is_buffered) {
        input = input.subspan(decision.size);
      } else if (const size_t rest_bytes = bytes.size() - decision.size; rest_bytes <= copied_bytes) {
        input = {input.data() - rest_bytes, input.size() + rest_bytes};  // Parsing in place resumes.
        buffer_start_ = buffer_.size();
      } else {
        buffer_start_ += decision.size;
      }
      return true;
    }
    if (input.empty()) {
      return false;
    }
    if (buffer_start_ > bytes.size()) {
      buffer_.erase(buffer_.begin(), buffer_.begin() + std::exchange(buffer_start_, 0));
    }
    const size_t size = std::min(input.size(), std::max(bytes.size(), kMinCopyBytes));
    append_bytes(buffer_, input.first(size));
    input = input.subspan(size);
    copied_bytes += size;
  }
}

CaptureReader::Decision CaptureReader::decide_action(ByteView bytes, InputState state) {
  if (is_searching_) [[unlikely]] {
    const auto [size, is_found] = search_record(bytes, state);
    if (size > 0 || !is_found) {
      return {size > 0 ? Action::kSkip : Action::kWait, size};
    }
  }
  const CaptureFramer& framer = get_framer();
  if (bytes.size() < framer.get_prefix_bytes()) {
    return {state == InputState::kEnded && !bytes.empty() ? Action::kSkipCut : Action::kWait, bytes.size()};
  }
  if (bytes.size() >= kHeaderBytes && !framer.is_likely_successor(bytes.data(), last_seconds_)) [[unlikely]] {
    if (const size_t size = find_record_in_tail(bytes); size > 0) {
      if (const Answer answer = check_continuation(bytes, last_seconds_, state); answer != Answer::kYes) {
        return {answer == Answer::kNo ? Action::kRewind : Action::kWait, size};
      }
    }
  }
  const Record record = framer.measure(bytes.data());
  return record.kind == Kind::kInvalid ? Decision{Action::kSkip, 1} : judge_record(bytes, record, state);
}

CaptureReader::Decision CaptureReader::judge_record(ByteView bytes, Record record, InputState state) {
  const CaptureFramer& framer = get_framer();
  const uint32_t seconds = framer.load<uint32_t>(bytes.data());
  // A header that is itself cut or damaged can claim megabytes, for which a live input must not wait.
  const bool is_suspect = bytes.size() >= kHeaderBytes && !framer.is_plausible(bytes.data());
  if (is_suspect) [[unlikely]] {
    // A record that may yet be skipped by one byte is not searched to its end, which would take quadratic time.
    const bool is_searched_whole = record.kind == Kind::kPcapHeader ||
                                   (record.kind == Kind::kPcapPacket &&
                                    record.size > CaptureFramer::kMaxPlausibleBytes && state != InputState::kEnded);
    const Record head{record.kind, std::min<uint32_t>(record.size, 2 * kHeaderBytes)};
    if (find_inner_record(bytes, is_searched_whole ? record : head, state) == Answer::kYes &&
        (is_searched_whole || scanned_bytes_ < kHeaderBytes)) {
      return {Action::kSkipCut, scanned_bytes_, record};
    }
  }
  if (record.size > bytes.size()) {
    return {state == InputState::kEnded ? Action::kSkipCut : Action::kWait, 1, record};
  }
  if (!CaptureFramer::has_matching_lengths(record, bytes.data())) {
    return {Action::kSkip, 1, record};
  }
  const ByteView next = bytes.subspan(record.size);
  if (is_suspect || next.size() < kHeaderBytes || !framer.is_likely_successor(next.data(), seconds)) [[unlikely]] {
    const Answer has_inner_record = find_inner_record(bytes, record, state);
    if (has_inner_record != Answer::kYes) {
      return {has_inner_record == Answer::kNo ? Action::kRead : Action::kWait, record.size, record};
    }
    // A wrong length can end at a record by chance.
    const auto is_unconfirmed = [&] {
      return is_searching_ || (std::memcmp(&bytes[8], &bytes[12], 4) != 0 &&
                               !has_ip_header(parser_.parse_pcap_packet(bytes.first(record.size))));
    };
    const bool is_guess =
        record.kind == Kind::kPcapPacket &&
        (is_suspect || (!framer.is_likely_successor(bytes.data(), last_seconds_) && is_unconfirmed()));
    if (const Answer answer = is_guess ? Answer::kNo : check_continuation(next, seconds, state);
        answer != Answer::kYes) {
      return {answer == Answer::kNo ? Action::kSkipCut : Action::kWait, scanned_bytes_, record};
    }
  }
  return judge_aligned_record(bytes, record, state);
}

CaptureReader::Decision CaptureReader::judge_aligned_record(ByteView bytes, Record record, InputState state) const {
  if (record.kind == Kind::kPcapPacket && bytes.size() >= record.size + kHeaderBytes) {
    const std::optional<AlignedCut> cut = find_aligned_cut(parser_, bytes, record);
    if (!cut && state != InputState::kEnded) {
      return {};
    }
    if (cut && cut->index < record.size) {
      return {cut->index < get_framer().get_pcap_record_header_bytes() ? Action::kSkipCut : Action::kReadCut,
              cut->index, record};
    }
    return {Action::kRead, record.size, record, cut && cut->is_ambiguous};
  }
  return {Action::kRead, record.size, record};
}

std::pair<size_t, bool> CaptureReader::search_record(ByteView bytes, InputState state) const {
  std::optional<size_t> first_unknown_index;
  for (size_t index = 0; index < bytes.size(); ++index) {
    const Answer answer = check_record_start(bytes.subspan(index), state);
    if (answer == Answer::kYes || (answer == Answer::kUnknown && state == InputState::kOpen)) {
      return {index, answer == Answer::kYes};
    }
    if (answer == Answer::kUnknown && state == InputState::kPaused && !first_unknown_index) {
      first_unknown_index = index;
    }
  }
  return {first_unknown_index.value_or(bytes.size()), false};
}

CaptureReader::Answer CaptureReader::check_record_start(ByteView bytes, InputState state) const {
  const CaptureFramer& framer = get_framer();
  if (bytes.size() < kHeaderBytes) {
    return Answer::kUnknown;
  }
  if (framer.is_recognizable(bytes.data(), last_seconds_)) {
    return Answer::kYes;
  }
  if (!framer.is_plausible(bytes.data())) {
    return Answer::kNo;
  }
  const Record record = framer.measure(bytes.data());
  if (!framer.is_pcap()) {
    if (record.size > bytes.size()) {
      return Answer::kUnknown;
    }
    return CaptureFramer::has_matching_lengths(record, bytes.data()) ? Answer::kYes : Answer::kNo;
  }
  // A packet's header is often plausible when it is read a byte too early.
  for (size_t index = 1; index < kHeaderBytes && index + kHeaderBytes <= bytes.size(); ++index) {
    if (framer.is_recognizable(&bytes[index], last_seconds_)) {
      return Answer::kNo;
    }
  }
  if (record.size <= bytes.size()) {
    const CapturedPacket packet = parser_.parse_pcap_packet(bytes.first(record.size));
    const bool has_usual_lengths = packet.bytes.size() == packet.wire_bytes && packet.wire_bytes % 256 != 0;
    if (!has_usual_lengths && !has_ip_header(packet)) {
      return Answer::kNo;
    }
  }
  if (bytes.size() < record.size + kHeaderBytes) {
    return bytes.size() == record.size && state != InputState::kOpen ? Answer::kYes : Answer::kUnknown;
  }
  const uint8_t* const next = &bytes[record.size];
  return framer.is_plausible(next) || CaptureFramer::is_file_header(next) ? Answer::kYes : Answer::kNo;
}

CaptureReader::Answer CaptureReader::check_continuation(ByteView bytes, uint32_t seconds, InputState state) const {
  const CaptureFramer& framer = get_framer();
  if (bytes.empty() && state != InputState::kOpen) {
    return Answer::kYes;
  }
  Answer answer = Answer::kUnknown;
  if (bytes.size() >= kHeaderBytes) {
    const Record record = framer.measure(bytes.data());
    if (record.kind == Kind::kPcapngBlock && record.size <= CaptureFramer::kMaxPlausibleBytes) {  // Of any type.
      if (record.size <= bytes.size()) {
        answer = CaptureFramer::has_matching_lengths(record, bytes.data()) ? Answer::kYes : Answer::kNo;
      }
    } else if (record.kind == Kind::kPcapPacket && framer.has_recognizable_time(bytes.data(), seconds)) {
      answer = Answer::kYes;
    } else {
      answer = check_record_start(bytes, state);
    }
  }
  return answer == Answer::kUnknown && state == InputState::kEnded ? Answer::kNo : answer;
}

CaptureReader::Answer CaptureReader::find_inner_record(ByteView bytes, Record record, InputState state) {
  constexpr size_t kMagicBytes = 4;
  const CaptureFramer& framer = get_framer();
  const bool is_final = state == InputState::kEnded || (state == InputState::kPaused && bytes.size() == record.size);
  for (scanned_bytes_ = std::max(scanned_bytes_, 1U); scanned_bytes_ + kMagicBytes <= record.size; ++scanned_bytes_) {
    while (scanned_bytes_ + 16 + kHeaderBytes <= std::min<size_t>(bytes.size(), record.size) &&
           !framer.may_have_recognizable_header(&bytes[scanned_bytes_], last_seconds_)) {
      scanned_bytes_ += 16;
    }
    const uint8_t* const header = bytes.data() + scanned_bytes_;
    const size_t header_end = scanned_bytes_ + kHeaderBytes;
    if (header_end > bytes.size()) {
      if (record.size > bytes.size() || (!is_final && CaptureFramer::has_magic_number(header))) {
        return Answer::kUnknown;
      }
    } else if (header_end <= record.size && record.kind == Kind::kPcapPacket
                   ? framer.is_recognizable(header, last_seconds_)
                   : CaptureFramer::is_file_header(header)) {
      return Answer::kYes;
    }
  }
  return Answer::kNo;
}

size_t CaptureReader::find_record_in_tail(ByteView bytes) const {
  std::array<uint8_t, 2 * kHeaderBytes> joined{};
  std::copy_n(bytes.begin(), kHeaderBytes, std::ranges::copy(tail_, joined.begin()).out);
  for (size_t index = 0; index < tail_.size(); ++index) {
    // A cleared tail must not complete a header.
    if (get_framer().is_recognizable(&joined[index], last_seconds_) && tail_ != decltype(tail_){}) {
      return tail_.size() - index;
    }
  }
  return 0;
}

void CaptureReader::apply_decision(Decision decision, ByteView bytes, Item& item) {
  item.bytes = bytes.first(decision.size);
  item.offset = offset_;
  item.record = decision.record;
  item.may_be_cut = decision.may_be_cut;
  item.outcome.reset();
  item.damage.clear();
  if (decision.action != Action::kRead && (!is_searching_ || decision.action == Action::kReadCut)) [[unlikely]] {
    item.damage = describe_damage(decision, bytes);
  }
  is_searching_ = decision.action != Action::kRead && decision.action != Action::kReadCut;
  if (!is_searching_) [[likely]] {
    const Record record{decision.record.kind, static_cast<uint32_t>(decision.size)};
    item.outcome = parser_.parse(record, bytes.data(), item.packet);
    if (record.kind == Kind::kPcapPacket) {
      // Each record after a shifted one would be valid and shifted too, unless find_record_in_tail recognizes its time.
      const ByteView seconds = get_framer().is_shifted(bytes.data()) ? item.bytes.last(4) : item.bytes.first(4);
      last_seconds_ = get_framer().load<uint32_t>(seconds.data());
    } else if (item.outcome == CaptureParser::Outcome::kCorruptContents) {
      item.damage = fmt::format("corrupt pcapng block at offset {}: its contents exceed its length", offset_);
    } else if (item.outcome == CaptureParser::Outcome::kTooManyInterfaces) {
      item.damage = fmt::format(
          "pcapng section has more than {} interfaces (offset {}); input is skipped until the next file header",
          CaptureParser::kMaxInterfaceCount, offset_);
      is_searching_ = true;
    }
  }
  if (!is_searching_ && item.bytes.size() >= tail_.size()) {
    std::ranges::copy(item.bytes.last(tail_.size()), tail_.begin());
  } else {
    tail_ = {};
  }
  offset_ += decision.size;
  scanned_bytes_ = 0;
}

std::string CaptureReader::describe_damage(Decision decision, ByteView bytes) const {
  if (decision.action == Action::kRewind) {
    return fmt::format("truncated capture: the record before offset {} lacks its last {} bytes",
                       offset_ - decision.size, decision.size);
  }
  if (decision.action != Action::kSkip) {
    return offset_ == 0 && bytes.size() < CaptureFramer::kPrefixBytes
               ? fmt::format("not a pcap or pcapng capture: it has only {} bytes", bytes.size())
               : fmt::format("truncated capture: it ends inside the record at offset {}", offset_);
  }
  return fmt::format("{} (offset {})",
                     decision.record.kind == Kind::kInvalid
                         ? get_framer().describe_invalid_record(bytes.data())
                         : "corrupt pcapng block: its leading and trailing lengths differ",
                     offset_);
}

std::string CaptureReader::describe_unreadable_rest() const {
  const uint64_t size = get_input_bytes();
  return size == 0 ? std::string(kEmptyCaptureMessage)
                   : fmt::format("truncated capture: it cannot be read or decompressed after offset {}", size);
}

void CaptureReader::skip_to(uint64_t offset) {
  buffer_start_ = buffer_.size();
  offset_ = offset;
  scanned_bytes_ = 0;
  tail_ = {};
}

void CaptureReader::skip_packets(ByteView packets, size_t last_record_bytes) {
  offset_ += packets.size();
  last_seconds_ = get_framer().load<uint32_t>(packets.last(last_record_bytes).data());
  std::ranges::copy(packets.last(tail_.size()), tail_.begin());
}

void CaptureReader::save(ByteWriter& writer) const {
  writer(offset_, is_searching_, Bytes(buffer_.begin() + buffer_start_, buffer_.end()), parser_);
}

void CaptureReader::load(ByteReader& reader) {
  reader(offset_, is_searching_, buffer_, parser_);
}

void CaptureReader::save_extension(ByteWriter& writer) const {
  writer(last_seconds_);
  writer.write(tail_.data(), tail_.size());
  if (!get_framer().is_pcap()) {
    parser_.save_drop_counters(writer);
  }
  parser_.save_fcs_sizes(writer);
}

void CaptureReader::load_extension(ByteReader& reader, uint8_t version) {
  if (version >= 4) {
    reader(last_seconds_);
    reader.read(tail_.data(), tail_.size());
  }
  if (version >= 4 ? !get_framer().is_pcap() : version >= 2) {
    parser_.load_drop_counters(reader);
  }
  if (version >= 5) {
    parser_.load_fcs_sizes(reader);
  }
}

}  // namespace eagerpipe
