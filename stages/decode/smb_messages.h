// The stateless parts of SMB 2 and 3 (MS-SMB2): the header, and the event fields that a message gives.
#pragma once

#include <array>
#include <string>

#include "stages/decode/wire_reader.h"

namespace eagerpipe {

inline constexpr size_t kSmbHeaderBytes = 64;
inline constexpr std::string_view kSmb2Magic = "\xfeSMB";

// clang-format off
enum SmbCommand : uint16_t {
  kSmbNegotiate, kSmbSessionSetup, kSmbLogoff, kSmbTreeConnect, kSmbTreeDisconnect, kSmbCreate, kSmbClose, kSmbFlush,
  kSmbRead, kSmbWrite, kSmbLock, kSmbIoctl, kSmbCancel, kSmbEcho, kSmbQueryDirectory, kSmbChangeNotify, kSmbQueryInfo,
  kSmbSetInfo, kSmbOplockBreak,
  /// The SMB 1 request with which a client can start an SMB 2 connection.
  kSmb1Negotiate,
};
// clang-format on

using SmbFileId = std::array<uint8_t, 16>;

/// The start of one message, with at least its header. A read past its end gives 0 or no bytes.
class SmbMessage {
 public:
  explicit SmbMessage(ByteView bytes) : bytes_(bytes) {}

  uint32_t get_status() const { return get_little_endian(bytes_, 8, 4); }
  uint16_t get_command() const { return get_little_endian(bytes_, 12, 2); }
  bool is_response() const { return (bytes_[16] & 1) != 0; }
  bool is_asynchronous() const { return (bytes_[16] & 2) != 0; }
  /// It continues with the session, tree and file of the previous message.
  bool is_related() const { return (bytes_[16] & 4) != 0; }
  uint64_t get_message_id() const { return get_little_endian(bytes_, 24, 8); }
  uint32_t get_tree_id() const { return get_little_endian(bytes_, 36, 4); }
  uint64_t get_session_id() const { return get_little_endian(bytes_, 40, 8); }

  /// These offsets are within the body, as in the specification's structures.
  uint64_t get_integer(size_t offset, size_t size) const {
    return get_little_endian(bytes_, kSmbHeaderBytes + offset, size);
  }
  ByteView get_bytes(size_t offset, size_t size) const { return get_range(bytes_, kSmbHeaderBytes + offset, size); }
  SmbFileId get_file_id(size_t offset) const;

  /// The offsets that a message itself holds count from its header.
  ByteView get_buffer(uint64_t offset, uint64_t size) const { return get_range(bytes_, offset, size); }
  /// The UTF-16 text whose 16-bit offset and size are at `offset` of the body.
  std::string get_text(size_t offset) const;

 private:
  ByteView bytes_;
};

std::string_view get_smb_command_name(uint16_t command);
std::string format_smb_dialect(uint16_t dialect);
/// With EVE's byte order, which is not that of a UUID.
std::string format_smb_guid(ByteView guid);
void append_smb_status(Bytes& fields, uint32_t status);

/// Returns false unless `message` is an SMB 1 negotiation request that offers SMB 2.
bool append_smb1_dialects(ByteView message, Bytes& fields);
/// Both append the fields that need no state. `response` has no error status.
void append_smb_request_fields(const SmbMessage& request, Bytes& fields);
void append_smb_response_fields(const SmbMessage& response, Bytes& fields);

/// Whether `data` starts the first fragment of a DCE/RPC message.
bool starts_dcerpc_message(ByteView data);
/// Both are the starts of DCE/RPC messages; `response` is empty if there was none.
void append_dcerpc_fields(ByteView request, ByteView response, Bytes& fields);

}  // namespace eagerpipe
