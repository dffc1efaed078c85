#pragma once

#include <array>
#include <optional>
#include <string>

#include "eagerpipe/serialization.h"
#include "stages/packet_parsing/aligned_cut.h"
#include "stages/packet_parsing/capture_parser.h"

namespace eagerpipe {

inline constexpr std::string_view kEmptyCaptureMessage = "not a pcap or pcapng capture: it has only 0 bytes";

/// Splits concatenated capture files into records and damage. The tap and the reassembly stage both use it, so they
/// agree. The records do not depend on how the bytes arrive.
///
/// A record that was cut short extends over what follows it, but an intact packet can carry a capture too. So a record
/// that contains the start of another one waits until the bytes after its end tell which it is.
class CaptureReader {
 public:
  enum class InputState : uint8_t {
    kOpen,
    /// More input may follow, but a whole record at the end of the input does not wait for it.
    kPaused,
    kEnded,
  };

  /// A record, or skipped bytes.
  struct Item {
    /// Valid until the next call, and no longer than the input.
    ByteView bytes;
    /// After a cut, an item can start in the last 15 bytes of the previous one.
    uint64_t offset = 0;
    /// What the header at `offset` claims; kInvalid within damage.
    CaptureFramer::Record record;
    /// Empty for skipped bytes.
    std::optional<CaptureParser::Outcome> outcome;
    /// Set if `outcome` is kPacket.
    CapturedPacket packet;
    /// Describes the damage that starts with this item, if any.
    std::string damage;
    /// The packet may instead be cut, and end in the start of the next file.
    bool may_be_cut = false;

    uint64_t get_end_offset() const { return offset + bytes.size(); }
  };

  /// Removes the next item's bytes from `input`. Returns false, with `input` empty, if there is no item yet.
  bool read_item(ByteView& input, InputState state, Item& item) {
    return read_ordinary_packet(input, item) || read_other_item(input, state, item);
  }

  /// Discards the buffered bytes. The next input is at `offset`.
  void skip_to(uint64_t offset);

  /// Passes intact pcap packets that another reader has read. No bytes may be buffered.
  void skip_packets(ByteView packets, size_t last_record_bytes);

  /// Where the next item starts, unless the last one was cut.
  uint64_t get_offset() const { return offset_; }
  /// The bytes that were taken from the input.
  uint64_t get_input_bytes() const { return offset_ + get_buffered().size(); }
  /// Where the buffered record ends, according to its header.
  uint64_t find_record_end() const {
    return offset_ +
           (get_buffered().size() < CaptureFramer::kHeaderBytes ? 0 : get_framer().measure(get_buffered().data()).size);
  }
  bool is_within_damage() const { return is_searching_; }
  /// Only a file header can end the current damage.
  bool needs_file_header() const { return is_searching_ && get_framer().get_format() == CaptureFormat::kUnknown; }
  const CaptureFramer& get_framer() const { return parser_.get_framer(); }
  /// Removes and returns the pcap packet that `input` seems to start with, without any check for damage.
  std::optional<CapturedPacket> guess_packet(ByteView& input) const {
    if (!get_framer().is_pcap() || input.size() < CaptureFramer::kHeaderBytes) {
      return std::nullopt;
    }
    const size_t size = size_t{get_framer().get_pcap_record_header_bytes()} + get_framer().load<uint32_t>(&input[8]);
    if (size > input.size()) {
      return std::nullopt;
    }
    return parser_.parse_pcap_packet(std::exchange(input, input.subspan(size)).first(size));
  }
  /// The damage of an input that is empty, or whose rest cannot be read.
  std::string describe_unreadable_rest() const;
  uint64_t take_dropped_packet_count() { return parser_.take_dropped_packet_count(); }
  Bytes encode_drop_counters() const { return parser_.encode_drop_counters(); }
  size_t get_state_bytes() const { return get_buffered().size() + parser_.get_state_bytes(); }

  /// The part that every snapshot version starts with.
  void save(ByteWriter& writer) const;
  void load(ByteReader& reader);
  /// The part that later versions added.
  void save_extension(ByteWriter& writer) const;
  void load_extension(ByteReader& reader, uint8_t version);

 private:
  enum class Action : uint8_t { kWait, kRead, kReadCut, kSkip, kSkipCut, kRewind };
  enum class Answer : uint8_t { kUnknown, kNo, kYes };

  struct Decision {
    Action action = Action::kWait;
    size_t size = 0;
    CaptureFramer::Record record;
    bool may_be_cut = false;
  };

  ByteView get_buffered() const { return ByteView(buffer_).subspan(buffer_start_); }

  /// Equals read_other_item for an intact pcap packet that a likely successor follows in `input`. For any other item it
  /// changes nothing and returns false.
  [[gnu::always_inline]] bool read_ordinary_packet(ByteView& input, Item& item) {
    constexpr size_t kHeaderBytes = CaptureFramer::kHeaderBytes;
    const CaptureFramer& framer = get_framer();
    const uint8_t* const header = input.data();
    if (is_searching_ || !buffer_.empty() || !framer.is_pcap() || input.size() < kHeaderBytes ||
        !framer.is_likely_successor(header, last_seconds_)) [[unlikely]] {
      return false;
    }
    const CaptureFramer::Record record = framer.measure(header);
    const auto seconds = framer.load<uint32_t>(header);
    if (record.kind != CaptureFramer::Kind::kPcapPacket || record.size + kHeaderBytes > input.size() ||
        !framer.is_likely_successor(header + record.size, seconds) || may_have_aligned_cut(framer, input, record))
        [[unlikely]] {
      return false;
    }
    item.bytes = input.first(record.size);
    item.offset = offset_;
    item.record = record;
    item.may_be_cut = false;
    item.damage.clear();
    item.outcome = parser_.parse(record, header, item.packet);
    last_seconds_ = seconds;
    std::memcpy(tail_.data(), header + record.size - tail_.size(), tail_.size());
    offset_ += record.size;
    scanned_bytes_ = 0;
    input = input.subspan(record.size);
    return true;
  }
  bool read_other_item(ByteView& input, InputState state, Item& item);

  /// Unless the action is kWait, more `bytes` would not change the decision.
  Decision decide_action(ByteView bytes, InputState state);
  Decision judge_record(ByteView bytes, CaptureFramer::Record record, InputState state);
  /// A record follows `record`, which is whole. It was still cut if as many bytes are missing as the next file's header
  /// and first records have.
  Decision judge_aligned_record(ByteView bytes, CaptureFramer::Record record, InputState state) const;
  /// Returns the number of bytes to skip, and whether a record starts after them.
  std::pair<size_t, bool> search_record(ByteView bytes, InputState state) const;
  /// Whether `bytes`, which are within damage, start with a record.
  Answer check_record_start(ByteView bytes, InputState state) const;
  /// Whether `bytes` continue the file after a record with the timestamp `seconds`.
  Answer check_continuation(ByteView bytes, uint32_t seconds, InputState state) const;
  /// Advances scanned_bytes_ to the first record that starts within `record`. Returns whether there is one.
  Answer find_inner_record(ByteView bytes, CaptureFramer::Record record, InputState state);
  /// Returns how many bytes before `bytes` a record starts within tail_, or 0.
  size_t find_record_in_tail(ByteView bytes) const;
  void apply_decision(Decision decision, ByteView bytes, Item& item);
  std::string describe_damage(Decision decision, ByteView bytes) const;

  CaptureParser parser_;
  /// From buffer_start_ on, the input that is in no item yet. It starts at offset_.
  Bytes buffer_;
  uint64_t offset_ = 0;
  uint32_t buffer_start_ = 0;
  /// No record starts within so many bytes of the current one. It keeps the time linear for input in small parts.
  uint32_t scanned_bytes_ = 0;
  /// The timestamp of the last pcap packet.
  uint32_t last_seconds_ = 0;
  /// The end of the previous record. A header that starts there is too short to be recognized within that record.
  std::array<uint8_t, CaptureFramer::kHeaderBytes - 1> tail_{};
  bool is_searching_ = false;
};

}  // namespace eagerpipe
