#pragma once

#include <future>
#include <map>

#include "archive/chunk_label.h"
#include "stages/events/digest.h"
#include "stages/packet_parsing/capture_parser.h"

namespace eagerpipe {

/// Throws Error (kFailure), which names the file as `name`.
void write_all_bytes(int descriptor, ByteView bytes, const std::string& name);

/// Writes packets as pcapng, with nanosecond times and one interface for each stream and link type. Another thread
/// hashes and writes one buffer while the next fills.
class PcapngWriter {
 public:
  /// `name` is for error messages. Hashing takes about a core per 1.5 GB/s, so it is optional.
  PcapngWriter(int descriptor, std::string name, bool is_hashed);

  /// The packets that follow are of `stream`.
  void begin_stream(const StreamKey& stream);
  /// These two throw Error if a write has failed.
  void write_packet(const CapturedPacket& packet);
  void finish();

  uint64_t get_packet_count() const { return packet_count_; }
  /// These two follow `finish`.
  uint64_t get_byte_count() const { return byte_count_; }
  std::string finish_sha256();

 private:
  void append_block(uint32_t type, Bytes body);
  void append_section();
  uint32_t append_interface(uint16_t link_type, uint32_t snapshot_length = 0);
  /// Writes a packet without a time.
  void write_simple_packet(const CapturedPacket& packet);
  /// Returns `size` bytes of the buffer.
  uint8_t* allocate(size_t size);
  void submit_buffer();
  void write_bytes(ByteView bytes);

  const int descriptor_;
  const std::string name_;
  OpensslPointer<EVP_MD_CTX, EVP_MD_CTX_free> hash_;
  StreamKey stream_;
  /// Those of `stream_`, by link type.
  std::map<uint16_t, uint32_t> interface_ids_;
  uint32_t interface_count_ = 0;
  /// The link type and snapshot length of interface 0, if it is for the simple packets of `stream_`.
  std::optional<std::pair<uint16_t, uint32_t>> simple_interface_;
  uint64_t packet_count_ = 0;
  uint64_t byte_count_ = 0;
  Bytes buffer_;
  size_t used_bytes_ = 0;
  Bytes submitted_buffer_;
  /// Its destructor waits for the write.
  std::future<void> write_;
};

}  // namespace eagerpipe
