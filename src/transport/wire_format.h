// The bytes on a connection. docs/transport.md specifies them.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/object_bytes.h"
#include "transport/link.h"

namespace eagerpipe::transport {

inline constexpr std::array<uint8_t, 4> kMagic{'E', 'G', 'P', 'P'};
inline constexpr uint16_t kProtocolVersion = 1;
inline constexpr size_t kMaxHandshakeBytes = 2048;
inline constexpr size_t kMaxPortCount = 8;
inline constexpr size_t kMaxPathCount = 16;
inline constexpr size_t kMaxDataFrameBytes = (256U << 10) - 64;
inline constexpr size_t kMaxControlFrameBytes = 64U << 10;
/// The charge of the control frames that a sender may have unacknowledged.
inline constexpr size_t kControlWindowBytes = 512U << 10;
/// Credit that a record and a frame cost beyond their bytes: the receiver's memory for keeping them.
inline constexpr size_t kRecordChargeBytes = 128;
inline constexpr size_t kFrameChargeBytes = 256;
/// Link credit that admits a frame with any one channel message.
inline constexpr size_t kMinGrantBytes = 8U << 10;
inline constexpr size_t kMinStreamWindowBytes = 16U << 10;
/// The value of FrameHeader::port_loads for a port at the mean of its shard's ports.
inline constexpr uint8_t kMeanPortLoad = 64;

/// Precedes Hello and Welcome. Its layout is the same in every protocol version.
struct Preamble {
  std::array<uint8_t, 4> magic = kMagic;
  uint16_t version = kProtocolVersion;
  uint16_t body_bytes = 0;
};

struct Hello {
  /// Random. All connections of a link have the same.
  uint64_t link_id = 0;
  /// Welcome::link_token, or 0 if no Welcome has arrived yet.
  uint64_t link_token = 0;
  /// Increases with each connection of the link, so a delayed Hello cannot replace a newer connection.
  uint32_t connection_number = 0;
  Service service = Service::kMap;
  bool has_checksums = true;
  uint8_t path_index = 0;
  uint8_t path_count = 1;
  /// The connecting side's port.
  uint8_t port_index = 0;
  std::string credential;
  /// The shard that the connecting side expects at the address. An incarnation of 0 accepts any.
  uint64_t incarnation = 0;
  uint16_t shard_index = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(link_id, link_token, connection_number, service, has_checksums, path_index, path_count, port_index,
            credential);
    // A Hello of release 0.2.0 ends here, or has trailing bytes without a meaning.
    if constexpr (std::is_same_v<Archive, ByteReader>) {
      if (!to_text(archive.get_remaining()).starts_with(to_text(kMagic))) {
        return;
      }
    }
    auto marker = read_object<uint32_t>(kMagic);
    archive(marker, incarnation, shard_index);
  }
};

struct Welcome {
  enum class Status : uint8_t { kAccepted, kRefused, kUnavailable };

  Status status = Status::kAccepted;
  /// Random and not 0. It distinguishes the link from one that a delayed Hello creates again.
  uint64_t link_token = 0;
  std::string message;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(status, link_token, message);
  }
};

enum class FrameKind : uint8_t { kStatus, kControl, kData };

enum FrameFlag : uint8_t {
  kAcknowledgeNow = 1,
  /// On a status frame: asks for kPong on the same connection.
  kPing = 2,
  kPong = 4,
  /// The sender has a backlog and its paths are unequal: asks the connecting side to open cross pairs.
  kRequestCrossPaths = 8,
  /// On a status frame: more bytes of an incomplete frame have arrived on this connection.
  kIsReceiving = 16,
};

constexpr size_t compute_frame_charge(size_t body_bytes, size_t record_count = 0) {
  return kFrameChargeBytes + body_bytes + record_count * kRecordChargeBytes;
}

using PortLoads = std::array<uint8_t, kMaxPortCount>;

struct FrameHeader {
  /// CRC-32C of the body followed by the rest of the header.
  uint32_t checksum = 0;
  uint32_t body_bytes = 0;
  FrameKind kind = FrameKind::kStatus;
  uint8_t flags = 0;
  uint16_t record_count = 0;
  /// Time since the arrival of the first unanswered data frame with kAcknowledgeNow, or else of the latest data frame.
  uint32_t acknowledgment_delay_us = 0;
  /// Control frames and data frames are numbered separately, from 0.
  uint64_t sequence = 0;
  /// A data frame is delivered after this many control frames.
  uint64_t control_dependency = 0;
  uint64_t acknowledged_control_count = 0;
  uint64_t acknowledged_data_count = 0;
  /// Bit i acknowledges data frame `acknowledged_data_count + i`.
  std::array<uint64_t, 2> selective_acknowledgments{};
  /// The total charge of the data frames that the recipient may send.
  uint64_t credit_limit = 0;
  /// The credit limit with which the sender could send its backlog.
  uint64_t credit_request = 0;
  /// The base window of the recipient's channels.
  uint64_t stream_window_bytes = 0;
  /// The bytes that each of the sender's ports has recently received.
  PortLoads port_loads{};

  size_t get_charge() const { return compute_frame_charge(body_bytes, record_count); }
};
static_assert(sizeof(FrameHeader) == 96);

enum class RecordKind : uint8_t {
  /// The only kind in a data frame.
  kItem,
  kMessage,
  kOpenChannel,
  kCloseSender,
  kReply,
  kCloseReceiver,
  kStreamCredit,
  kReclaimCredit,
  kReturnCredit,
  kCloseLink,
  kRenewCredential,
};

struct RecordHeader {
  uint32_t body_bytes = 0;
  uint32_t channel_id = 0;
  RecordKind kind = RecordKind::kItem;
  MessageType type = 0;
  /// On an item, 1 if its channel has less than a quarter of its window left.
  uint16_t is_window_low = 0;
};

/// The body of kStreamCredit.
struct StreamCredit {
  uint64_t consumed_charge = 0;
  uint64_t window_factor = 1;
};
inline constexpr uint64_t kMaxWindowFactor = 32;

struct Record {
  RecordHeader header;
  ByteView body;
};

/// Continues `checksum` over a record whose body has `body_checksum`.
inline uint32_t append_record_checksum(uint32_t checksum, const RecordHeader& header, uint32_t body_checksum) {
  return combine_crc32c(compute_crc32c(view_object(header), checksum), body_checksum, header.body_bytes);
}

/// Removes the first record from `bytes`. Throws FormatError.
inline Record take_record(ByteView& bytes) {
  const auto header = read_object<RecordHeader>(bytes);
  bytes = bytes.subspan(sizeof header);
  if (header.body_bytes > bytes.size()) {
    throw FormatError("a record of " + std::to_string(header.body_bytes) + " bytes exceeds its frame");
  }
  const ByteView body = bytes.first(header.body_bytes);
  bytes = bytes.subspan(body.size());
  return {header, body};
}

}  // namespace eagerpipe::transport
