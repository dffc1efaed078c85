// The transport's interface to the roles.
//
// A Link joins two shards, or a client and a shard, over several TCP connections. It carries small control messages,
// and channels: one-way, ordered, flow-controlled sequences of data bytes and small messages.
//
// Handlers are called from the event loop, never from inside a method of these classes, and may destroy any link or
// channel. A handler that throws FormatError closes its link, and the peer is told why. A channel may outlive its link;
// it then gets on_closed, and its methods do nothing.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/buffer_pool.h"
#include "base/identifiers.h"
#include "base/prefetch.h"
#include "base/time.h"
#include "base/traffic_share.h"
#include "eagerpipe/serialization.h"

namespace eagerpipe {

/// Message types are scoped to a service. Type 0 is data.
using MessageType = uint8_t;
inline constexpr MessageType kDataType = 0;
inline constexpr size_t kMaxChannelMessageBytes = 4U << 10;
inline constexpr size_t kMaxControlMessageBytes = 60U << 10;

/// The transport loads this much of a handler before it calls a `prefetch` method at each of these depths.
inline constexpr size_t kHandlerPrefetchBytes = 512;
inline constexpr size_t kHandlerPrefetchDepthCount = 3;
/// At least the size of either end of a channel.
inline constexpr size_t kChannelBytes = 192;

/// Encodes `message` into a buffer that is valid until this thread's next call.
template <class Message>
ByteView encode_temporary(const Message& message) {
  thread_local Bytes bytes;
  thread_local ByteWriter writer(bytes);
  bytes.clear();
  writer(message);
  return bytes;
}

class SenderHandler {
 public:
  virtual ~SenderHandler() = default;
  /// Loads the state that on_reply needs; see base/prefetch.h.
  virtual void prefetch_for_reply(size_t /*depth*/) const {}
  /// Once after get_writable_bytes returned 0.
  virtual void on_writable() = 0;
  virtual void on_reply(MessageType type, ByteView body) = 0;
  /// The receiver was destroyed, after its replies were delivered, or the link was lost. No call follows.
  virtual void on_sender_closed(bool is_link_lost) = 0;
};

/// The sending end of a channel. Destroying it discards what the receiver has not consumed.
class ChannelSender {
 public:
  virtual ~ChannelSender() = default;

  /// Data bytes that the stream's credit and the output reserve admit now. If it is positive, the caller may send that
  /// many, in a bounded number of calls, and a few messages. An excess of one received item, or of 64 KiB, is queued
  /// until it has credit.
  virtual size_t get_writable_bytes() = 0;
  /// Keeps `bytes` of what get_writable_bytes has admitted for data that is sent in a later iteration of the loop. They
  /// count as sent until the caller lowers the value. Without that, every channel would count on the same free memory.
  virtual void set_reserved_bytes(size_t /*bytes*/) {}
  /// Sends without a copy. The receiver may get the bytes split or merged differently. The bytes must not change while
  /// any slice refers to them. If `data` carries a checksum, the receiver verifies that one (I17).
  virtual void send_data(const Slice& data) = 0;
  virtual void send_message(MessageType type, ByteView body) = 0;
  /// Sends `header` and `payload` as one message, whose checksum continues that of `payload`.
  virtual void send_with_payload(MessageType type, ByteView header, const Slice& payload) {
    Bytes body(header.begin(), header.end());
    body.insert(body.end(), payload.data(), payload.data() + payload.size());
    send_message(type, body);
  }
  /// The link's queued output does not wait for its batch.
  virtual void expedite_output() {}
  /// Takes effect at the channel's next turn.
  virtual void set_share(TrafficShare share) = 0;
  /// Some item that has stream credit is not yet acknowledged, so a reply to it is not due. The link times out by
  /// itself.
  virtual bool is_in_transit() const { return false; }

  template <class Message>
  void send(const Message& message) {
    send_message(Message::kType, encode_temporary(message));
  }
  template <class Message>
  void send(const Message& message, const Slice& payload) {
    send_with_payload(Message::kType, encode_temporary(message), payload);
  }
};

class ReceiverHandler {
 public:
  virtual ~ReceiverHandler() = default;
  /// Loads the state that on_readable needs; see base/prefetch.h.
  virtual void prefetch_for_input(size_t /*depth*/) const {}
  /// New items have arrived. It is not repeated for items that stay queued.
  virtual void on_readable() = 0;
  /// The sender was destroyed or the link was lost; queued items are gone. No call follows.
  virtual void on_receiver_closed(bool is_link_lost) = 0;
};

/// A whole message, or some data bytes. A received item carries its verified checksum.
struct ChannelItem {
  MessageType type = kDataType;
  Slice bytes;
  /// When the item became readable.
  TimePoint arrival_time;
};

/// The receiving end of a channel. Items stay charged to the input reserve and the stream's window until consumed. If
/// that reserve is exhausted, a channel that has consumed nothing for two link timeouts is closed at both ends (I3).
class ChannelReceiver {
 public:
  virtual ~ChannelReceiver() = default;

  virtual void set_handler(ReceiverHandler& handler) = 0;
  /// The oldest item, or null. It is valid until the next consume or return to the event loop.
  virtual const ChannelItem* peek() = 0;
  /// For prefetching: the item after `count` older ones. It may be null even if that exists.
  virtual const ChannelItem* peek_ahead(size_t /*count*/) const { return nullptr; }
  /// Removes the first `size` bytes of the oldest item, and the item when none remain. A message is consumed whole.
  virtual void consume(size_t size) = 0;
  virtual size_t get_queued_bytes() const = 0;
  /// The address from which an accepted link has come; empty if that is unknown.
  virtual std::string get_peer_name() const { return {}; }
  /// Sends a control message to this channel's sender.
  virtual void send_reply(MessageType type, ByteView body) = 0;
  /// The link's queued replies do not wait for its batch.
  virtual void expedite_replies() {}

  /// A client's channel counts towards its tenant's limit of pending channels until the role has admitted it.
  virtual void mark_admitted() {}
  /// Precedes the handling of a client's request that no admission limits. If it returns false, the tenant has used its
  /// turn of the loop: the item must stay queued, and on_readable is repeated.
  virtual bool begin_request() { return true; }

  /// Like consume, but returns the bytes. They and the rest of the item keep their checksums.
  virtual Slice take(size_t size) {
    Slice bytes = Slice(peek()->bytes).take_prefix(size);
    consume(size);
    return bytes;
  }

  template <class Message>
  void reply(const Message& message) {
    send_reply(Message::kType, encode_temporary(message));
  }
};

inline void prefetch_channel(const ChannelSender* channel) {
  prefetch_bytes(channel, kChannelBytes);
}

inline void prefetch_channel(const ChannelReceiver* channel) {
  prefetch_bytes(channel, kChannelBytes);
}

/// What a link is for. The connecting side names it in the handshake.
enum class Service : uint8_t {
  kMap = 1,
  kTap = 2,
  kConsumer = 3,
  kRoute = 4,
  kFeedback = 5,
  kReplication = 6,
  kControl = 7,
  kLocator = 9,
  kArchive = 10,
  /// Its small output waits for up to a tick, unless a channel expedites it.
  kSnapshot = 11,
};

inline bool is_client_service(Service service) {
  return service == Service::kMap || service == Service::kTap || service == Service::kConsumer ||
         service == Service::kLocator || service == Service::kArchive;
}

enum class CredentialKind : uint8_t { kTap, kConsumer, kAdmin, kNode, kAnalyst };

/// Who connected, according to the credential in the handshake.
struct PeerIdentity {
  CredentialKind kind = CredentialKind::kNode;
  std::string credential_id;
  /// Empty for an administrator or a node.
  std::string tenant;

  bool operator==(const PeerIdentity&) const = default;
};

struct LinkError {
  /// The peer refused the credential or the protocol version, so a retry is futile.
  bool is_refused = false;
  std::string message;
};

class LinkHandler {
 public:
  virtual ~LinkHandler() = default;
  /// On the connecting side, when the peer has accepted the handshake.
  virtual void on_connected() {}
  virtual void on_message(MessageType /*type*/, ByteView /*body*/) { throw FormatError("unexpected control message"); }
  /// The peer opened a channel. The callee sets its handler, which gets on_readable afterwards.
  virtual void on_channel(std::unique_ptr<ChannelReceiver> /*channel*/) { throw FormatError("unexpected channel"); }
  /// Repeated while an answer is overdue by a quarter of the link's timeout, until it arrives or the link closes.
  virtual void on_peer_silent() {}
  /// Called before the channels' handlers. No call follows.
  virtual void on_link_closed(const LinkError& error) = 0;
};

/// Delivers reliably until it closes: when the peer ends it, or stays silent for its timeout. Destroying it closes it.
/// It may be used before it has connected. Either side may open channels.
class Link {
 public:
  virtual ~Link() = default;

  virtual void set_handler(LinkHandler& handler) = 0;
  /// Control messages need no credit and overtake data. They are ordered among themselves and with replies.
  virtual void send_message(MessageType type, ByteView body) = 0;
  /// `key` identifies the stream for port selection.
  virtual std::unique_ptr<ChannelSender> open_channel(uint64_t key, SenderHandler& handler) = 0;
  /// For an accepted link.
  virtual const PeerIdentity& get_peer() const = 0;
  /// How long data has recently waited in this link, from being queued until acknowledged; at least the age of the
  /// oldest unacknowledged frame, less the time for which the peer may delay its acknowledgment.
  virtual Duration get_queue_delay() const = 0;
  /// How long recent frames have waited in the network: their round trip beyond the link's shortest, less the time for
  /// which either thread delayed the acknowledgment.
  virtual Duration get_network_delay() const = 0;
  /// The link's shortest round trip.
  virtual Duration get_base_round_trip() const = 0;
  /// The time since the oldest unacknowledged frame was sent. Unlike a queue delay, it includes no wait for credit.
  virtual Duration get_path_delay() const = 0;
  /// The bytes per second of recent frames over their round trips, times the ports that can send in parallel. A link
  /// with little load shows its capacity this way.
  virtual double get_burst_rate() const = 0;
  /// Returns and clears the count of data bytes that the peer has acknowledged.
  virtual uint64_t take_acknowledged_bytes() = 0;
  /// Returns and clears whether the peer has reported that more of an incomplete frame has arrived.
  virtual bool take_partial_delivery() = 0;
  /// The channels that this side has opened and not closed.
  virtual size_t get_sender_count() const = 0;
  /// On the connecting side: lets the timeouts follow the network's delays, as those of a tap's or consumer's link do.
  virtual void adapt_timeouts() = 0;
  /// The longest recent wait for the peer that ended with an answer, or 0 if the timeouts do not adapt.
  virtual Duration get_answer_delay() const = 0;
  /// When any part of a message or an item last arrived.
  virtual TimePoint get_input_time() const = 0;
  virtual bool has_unacknowledged_messages() const = 0;

  template <class Message>
  void send(const Message& message) {
    send_message(Message::kType, encode_temporary(message));
  }
};

}  // namespace eagerpipe
