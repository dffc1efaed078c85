#include "packets/pcapng_writer.h"

#include <fmt/format.h>

#include "base/files.h"

namespace eagerpipe {
namespace {

constexpr size_t kBufferBytes = 4U << 20;
constexpr uint16_t kEthernetLinkType = 1;

void append_option(Bytes& body, uint16_t code, ByteView value) {
  ByteWriter{body}(code, static_cast<uint16_t>(value.size()));
  append_bytes(body, value);
  body.resize(round_up_to_word(body.size()));
}

}  // namespace

void write_all_bytes(int descriptor, ByteView bytes, const std::string& name) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
    check_file_operation(size >= 0, "write to", name);
    bytes = bytes.subspan(size);
  }
}

PcapngWriter::PcapngWriter(int descriptor, std::string name, bool is_hashed)
    : descriptor_(descriptor), name_(std::move(name)), hash_(is_hashed ? EVP_MD_CTX_new() : nullptr) {
  require_openssl(!is_hashed || EVP_DigestInit_ex2(hash_.get(), EVP_sha256(), nullptr) == 1, "SHA-256");
  append_section();
}

void PcapngWriter::begin_stream(const StreamKey& stream) {
  stream_ = stream;
  interface_ids_.clear();
  simple_interface_.reset();
}

void PcapngWriter::append_block(uint32_t type, Bytes body) {
  if (type != kSimplePacketBlock) {
    append_option(body, 0, {});
  }
  const auto size = static_cast<uint32_t>(body.size() + 12);
  Bytes block = encode(type, size);
  append_bytes(block, body);
  ByteWriter{block}(size);
  std::ranges::copy(block, allocate(size));
}

void PcapngWriter::append_section() {
  constexpr uint16_t kApplicationOption = 4;
  Bytes body = encode(uint32_t{0x1a2b3c4d}, uint16_t{1}, uint16_t{0}, int64_t{-1});
  append_option(body, kApplicationOption, to_bytes("eagerpipe"));
  append_block(kSectionBlock, std::move(body));
  interface_ids_.clear();
  simple_interface_.reset();
  interface_count_ = 0;
}

uint32_t PcapngWriter::append_interface(uint16_t link_type, uint32_t snapshot_length) {
  constexpr uint16_t kNameOption = 2;
  constexpr uint16_t kDescriptionOption = 3;
  constexpr uint16_t kTimeResolutionOption = 9;
  if (interface_count_ == CaptureParser::kMaxInterfaceCount) {
    append_section();
  }
  Bytes body = encode(link_type, uint16_t{0}, snapshot_length);
  if (!stream_.name.empty()) {
    append_option(body, kNameOption, to_bytes(stream_.name));
    append_option(body, kDescriptionOption,
                  to_bytes(fmt::format("tenant {}, generation {}", stream_.tenant, stream_.generation)));
  }
  append_option(body, kTimeResolutionOption, encode(uint8_t{9}));
  append_block(kInterfaceBlock, std::move(body));
  return interface_count_++;
}

void PcapngWriter::write_simple_packet(const CapturedPacket& packet) {
  // Such a block is of its section's first interface, whose snapshot length is its only captured length.
  const std::pair<uint16_t, uint32_t> interface(packet.link_type,
                                                packet.bytes.size() < packet.wire_bytes ? packet.bytes.size() : 0);
  if (simple_interface_ != interface) {
    if (interface_count_ > 0) {
      append_section();
    }
    append_interface(interface.first, interface.second);
    simple_interface_ = interface;
  }
  Bytes body = encode(packet.wire_bytes);
  append_bytes(body, packet.bytes);
  body.resize(round_up_to_word(body.size()));
  append_block(kSimplePacketBlock, std::move(body));
}

void PcapngWriter::write_packet(const CapturedPacket& packet) {
  ++packet_count_;
  if (packet.time_ns == CapturedPacket::kNoTime) [[unlikely]] {
    return write_simple_packet(packet);
  }
  auto interface = interface_ids_.find(packet.link_type);
  if (interface == interface_ids_.end()) [[unlikely]] {
    interface = interface_ids_.emplace(packet.link_type, append_interface(packet.link_type)).first;
  }
  // The option epb_flags has the size of the frame check sequence, and the end of the options follows.
  const std::array<uint32_t, 3> options{2 | 4 << 16, uint32_t{packet.fcs_bytes} << 5, 0};
  const size_t option_bytes = packet.fcs_bytes > 0 && packet.fcs_bytes < 16 ? sizeof options : 0;
  const size_t data_bytes = round_up_to_word(packet.bytes.size());
  const auto size = static_cast<uint32_t>(32 + data_bytes + option_bytes);
  const std::array<uint32_t, 7> header{kPacketBlock,
                                       size,
                                       interface->second,
                                       static_cast<uint32_t>(packet.time_ns >> 32),
                                       static_cast<uint32_t>(packet.time_ns),
                                       static_cast<uint32_t>(packet.bytes.size()),
                                       packet.wire_bytes};
  uint8_t* const block = allocate(size);
  uint8_t* const data = block + sizeof header;
  // The padding is zeroed first, because the header or the data covers the rest of that word.
  std::memset(data + data_bytes - 4, 0, 4);
  std::memcpy(block, header.data(), sizeof header);
  // GCC 12's std::ranges::copy would copy constant bytes one at a time.
  std::copy_n(packet.bytes.data(), packet.bytes.size(), data);
  std::memcpy(data + data_bytes, options.data(), option_bytes);
  std::memcpy(block + size - sizeof size, &size, sizeof size);
}

uint8_t* PcapngWriter::allocate(size_t size) {
  if (used_bytes_ + size > kBufferBytes) {
    submit_buffer();
  }
  if (used_bytes_ + size > buffer_.size()) {
    buffer_.resize(std::max(used_bytes_ + size, std::min(2 * buffer_.size(), kBufferBytes)));
  }
  return &buffer_[std::exchange(used_bytes_, used_bytes_ + size)];
}

void PcapngWriter::submit_buffer() {
  if (write_.valid()) {
    write_.get();
  }
  std::swap(buffer_, submitted_buffer_);
  byte_count_ += used_bytes_;
  write_ = std::async(std::launch::async, &PcapngWriter::write_bytes, this,
                      ByteView(submitted_buffer_).first(std::exchange(used_bytes_, 0)));
}

void PcapngWriter::write_bytes(ByteView bytes) {
  require_openssl(!hash_ || EVP_DigestUpdate(hash_.get(), bytes.data(), bytes.size()) == 1, "SHA-256");
  write_all_bytes(descriptor_, bytes, name_);
}

void PcapngWriter::finish() {
  // libpcap refuses a file without an interface.
  if (interface_count_ == 0) {
    begin_stream({});
    append_interface(kEthernetLinkType);
  }
  submit_buffer();
  write_.get();
}

std::string PcapngWriter::finish_sha256() {
  std::array<uint8_t, 32> digest{};
  require_openssl(EVP_DigestFinal_ex(hash_.get(), digest.data(), nullptr) == 1, "SHA-256");
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace eagerpipe
