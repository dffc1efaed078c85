#include "stages/decode/smb_messages.h"

#include <fmt/format.h>

#include "stages/decode/field_formats.h"
#include "stages/decode/kerberos_analyzer.h"

namespace eagerpipe {
namespace {

using namespace std::string_view_literals;
using enum FieldId;

constexpr auto kStatusNames = std::to_array<CodeName32>({{0, "SUCCESS"},
                                                         {0x10b, "NOTIFY_CLEANUP"},
                                                         {0x10c, "NOTIFY_ENUM_DIR"},
                                                         {0x80000005, "BUFFER_OVERFLOW"},
                                                         {0x80000006, "NO_MORE_FILES"},
                                                         {0x8000002d, "STOPPED_ON_SYMLINK"},
                                                         {0xc0000001, "UNSUCCESSFUL"},
                                                         {0xc0000002, "NOT_IMPLEMENTED"},
                                                         {0xc0000008, "INVALID_HANDLE"},
                                                         {0xc000000d, "INVALID_PARAMETER"},
                                                         {0xc000000f, "NO_SUCH_FILE"},
                                                         {0xc0000010, "INVALID_DEVICE_REQUEST"},
                                                         {0xc0000011, "END_OF_FILE"},
                                                         {0xc0000016, "MORE_PROCESSING_REQUIRED"},
                                                         {0xc0000022, "ACCESS_DENIED"},
                                                         {0xc0000023, "BUFFER_TOO_SMALL"},
                                                         {0xc0000033, "OBJECT_NAME_INVALID"},
                                                         {0xc0000034, "OBJECT_NAME_NOT_FOUND"},
                                                         {0xc0000035, "OBJECT_NAME_COLLISION"},
                                                         {0xc000003a, "OBJECT_PATH_NOT_FOUND"},
                                                         {0xc0000043, "SHARING_VIOLATION"},
                                                         {0xc0000054, "FILE_LOCK_CONFLICT"},
                                                         {0xc0000055, "LOCK_NOT_GRANTED"},
                                                         {0xc0000056, "DELETE_PENDING"},
                                                         {0xc000005e, "NO_LOGON_SERVERS"},
                                                         {0xc0000061, "PRIVILEGE_NOT_HELD"},
                                                         {0xc0000064, "NO_SUCH_USER"},
                                                         {0xc000006a, "WRONG_PASSWORD"},
                                                         {0xc000006d, "LOGON_FAILURE"},
                                                         {0xc000006e, "ACCOUNT_RESTRICTION"},
                                                         {0xc000006f, "INVALID_LOGON_HOURS"},
                                                         {0xc0000070, "INVALID_WORKSTATION"},
                                                         {0xc0000071, "PASSWORD_EXPIRED"},
                                                         {0xc0000072, "ACCOUNT_DISABLED"},
                                                         {0xc000007f, "DISK_FULL"},
                                                         {0xc00000ac, "PIPE_NOT_AVAILABLE"},
                                                         {0xc00000b0, "PIPE_DISCONNECTED"},
                                                         {0xc00000ba, "FILE_IS_A_DIRECTORY"},
                                                         {0xc00000bb, "NOT_SUPPORTED"},
                                                         {0xc00000c9, "NETWORK_NAME_DELETED"},
                                                         {0xc00000cc, "BAD_NETWORK_NAME"},
                                                         {0xc0000101, "DIRECTORY_NOT_EMPTY"},
                                                         {0xc0000103, "NOT_A_DIRECTORY"},
                                                         {0xc0000120, "CANCELLED"},
                                                         {0xc0000121, "CANNOT_DELETE"},
                                                         {0xc0000128, "FILE_CLOSED"},
                                                         {0xc000014b, "PIPE_BROKEN"},
                                                         {0xc000015b, "LOGON_TYPE_NOT_GRANTED"},
                                                         {0xc0000193, "ACCOUNT_EXPIRED"},
                                                         {0xc000019c, "FS_DRIVER_REQUIRED"},
                                                         {0xc0000203, "USER_SESSION_DELETED"},
                                                         {0xc0000224, "PASSWORD_MUST_CHANGE"},
                                                         {0xc0000225, "NOT_FOUND"},
                                                         {0xc0000234, "ACCOUNT_LOCKED_OUT"},
                                                         {0xc0000257, "PATH_NOT_COVERED"},
                                                         {0xc0000275, "NOT_A_REPARSE_POINT"},
                                                         {0xc000035c, "NETWORK_SESSION_EXPIRED"}});

constexpr auto kFunctionNames = std::to_array<CodeName32>({{0x00060194, "FSCTL_DFS_GET_REFERRALS"},
                                                           {0x000601b0, "FSCTL_DFS_GET_REFERRALS_EX"},
                                                           {0x000900a4, "FSCTL_SET_REPARSE_POINT"},
                                                           {0x000900a8, "FSCTL_GET_REPARSE_POINT"},
                                                           {0x000900c0, "FSCTL_CREATE_OR_GET_OBJECT_ID"},
                                                           {0x00110018, "FSCTL_PIPE_WAIT"},
                                                           {0x0011400c, "FSCTL_PIPE_PEEK"},
                                                           {0x0011c017, "FSCTL_PIPE_TRANSCEIVE"},
                                                           {0x00140078, "FSCTL_SRV_REQUEST_RESUME_KEY"},
                                                           {0x001401d4, "FSCTL_LMR_REQUEST_RESILIENCY"},
                                                           {0x001401fc, "FSCTL_QUERY_NETWORK_INTERFACE_INFO"},
                                                           {0x00140204, "FSCTL_VALIDATE_NEGOTIATE_INFO"},
                                                           {0x00144064, "FSCTL_SRV_ENUMERATE_SNAPSHOTS"},
                                                           {0x001440f2, "FSCTL_SRV_COPYCHUNK"}});

constexpr auto kDispositionNames = std::to_array<CodeName32>({{0, "FILE_SUPERSEDE"},
                                                              {1, "FILE_OPEN"},
                                                              {2, "FILE_CREATE"},
                                                              {3, "FILE_OPEN_IF"},
                                                              {4, "FILE_OVERWRITE"},
                                                              {5, "FILE_OVERWRITE_IF"}});

enum DcerpcType : uint8_t { kRpcRequest = 0, kRpcResponse = 2, kRpcBind = 11, kRpcBindAck = 12 };

constexpr auto kDcerpcTypeNames = std::to_array<CodeName32>({{kRpcRequest, "REQUEST"},
                                                             {kRpcResponse, "RESPONSE"},
                                                             {3, "FAULT"},
                                                             {kRpcBind, "BIND"},
                                                             {kRpcBindAck, "BINDACK"},
                                                             {13, "BINDNAK"},
                                                             {14, "ALTER_CONTEXT"},
                                                             {15, "ALTER_CONTEXT_RESP"},
                                                             {16, "AUTH3"}});

std::string format_uuid(ByteView bytes, const std::array<uint8_t, 16>& byte_order) {
  std::string text;
  for (size_t index = 0; index < byte_order.size(); ++index) {
    text += index >= 4 && index <= 10 && index % 2 == 0 ? "-" : "";
    text += format_hex_text(get_range(bytes, byte_order[index], 1));
  }
  return text;
}

/// Of an AUTHENTICATE message of NTLM (MS-NLMP, 2.2.1.3). The proofs of the password are not reported.
void append_ntlm_fields(ByteView token, Bytes& fields) {
  constexpr uint32_t kUnicodeFlag = 1;
  constexpr uint32_t kVersionFlag = 1U << 25;
  const ByteView message = get_range(token, to_text(token).find("NTLMSSP\0\3\0\0\0"sv));
  if (message.size() < 64) {
    return;
  }
  const uint64_t flags = get_little_endian(message, 60, 4);
  for (const auto& [id, offset] : {std::pair(kSmbNtlmDomain, 28), {kSmbNtlmUser, 36}, {kSmbNtlmHost, 44}}) {
    const ByteView text =
        get_range(message, get_little_endian(message, offset + 4, 4), get_little_endian(message, offset, 2));
    append_field(fields, id, (flags & kUnicodeFlag) != 0 ? convert_utf16(text) : std::string(to_text(text)));
  }
  if ((flags & kVersionFlag) != 0 && message.size() >= 72) {
    append_field(
        fields, kSmbNtlmVersion,
        fmt::format("{}.{} build {} rev {}", message[64], message[65], get_little_endian(message, 66, 2), message[71]));
  }
}

void append_create_fields(const SmbMessage& request, Bytes& fields) {
  constexpr uint32_t kDirectoryOption = 1;
  constexpr uint32_t kDeleteOnCloseOption = 0x1000;
  const uint64_t options = request.get_integer(40, 4);
  const std::string name = request.get_text(44);
  append_field(fields, (options & kDirectoryOption) != 0 && !name.empty() ? kSmbDirectory : kSmbFilename,
               name.empty() ? "<share_root>" : name);
  append_field(fields, kSmbDisposition, format_code32(kDispositionNames, request.get_integer(36, 4)));
  append_field(fields, kSmbAccess, (options & kDeleteOnCloseOption) != 0 ? "delete on close" : "normal");
}

/// Windows counts 100 ns from 1601. An earlier time than 1970 gives 0.
uint64_t to_unix_seconds(uint64_t file_time) {
  constexpr uint64_t kUnixEpochS = 11'644'473'600;
  return std::max(file_time / 10'000'000, kUnixEpochS) - kUnixEpochS;
}

void append_interfaces(ByteView bind, ByteView acknowledgment, Bytes& fields) {
  constexpr size_t kSyntaxBytes = 20;
  // The results follow the secondary address, its padding and their count.
  WireReader results(get_range(acknowledgment, (26 + get_little_endian(acknowledgment, 24, 2) + 3) / 4 * 4 + 4));
  WireReader contexts(get_range(bind, 28));
  JsonWriter json;
  json.begin_array();
  for (uint64_t count = get_little_endian(bind, 24, 1); count > 0; --count) {
    const uint64_t transfer_syntax_count = get_little_endian(contexts.read_bytes(4), 2, 1);
    const ByteView syntax = contexts.read_bytes(kSyntaxBytes);
    contexts.read_bytes(transfer_syntax_count * kSyntaxBytes);
    if (syntax.empty()) {
      break;
    }
    json.begin_object();
    json.write_key("uuid").write_name(format_uuid(syntax, {3, 2, 1, 0, 5, 4, 7, 6, 8, 9, 10, 11, 12, 13, 14, 15}));
    json.write_key("version").write_name(
        fmt::format("{}.{}", get_little_endian(syntax, 16, 2), get_little_endian(syntax, 18, 2)));
    if (const ByteView result = results.read_bytes(4 + kSyntaxBytes); !result.empty()) {
      json.write_key("ack_result").write_integer(get_little_endian(result, 0, 2));
      json.write_key("ack_reason").write_integer(get_little_endian(result, 2, 2));
    }
    json.end_object();
  }
  json.end_array();
  append_field(fields, kSmbDcerpcInterfaces, json.get_value());
}

/// Only the first fragment is read, so a message with several has no sizes.
void append_stub_size(ByteView message, FieldId count_id, FieldId size_id, Bytes& fields) {
  constexpr uint8_t kLastFragmentFlag = 2;
  constexpr uint64_t kCallHeaderBytes = 24;
  if ((message[3] & kLastFragmentFlag) != 0) {
    append_field(fields, count_id, 1);
    append_field(fields, size_id, std::max(get_little_endian(message, 8, 2), kCallHeaderBytes) - kCallHeaderBytes);
  }
}

}  // namespace

SmbFileId SmbMessage::get_file_id(size_t offset) const {
  SmbFileId id{};
  std::ranges::copy(get_bytes(offset, id.size()), id.begin());
  return id;
}

std::string SmbMessage::get_text(size_t offset) const {
  return convert_utf16(get_buffer(get_integer(offset, 2), get_integer(offset + 2, 2)));
}

std::string_view get_smb_command_name(uint16_t command) {
  constexpr auto kNames = std::to_array<std::string_view>({"SMB2_COMMAND_NEGOTIATE_PROTOCOL",
                                                           "SMB2_COMMAND_SESSION_SETUP",
                                                           "SMB2_COMMAND_SESSION_LOGOFF",
                                                           "SMB2_COMMAND_TREE_CONNECT",
                                                           "SMB2_COMMAND_TREE_DISCONNECT",
                                                           "SMB2_COMMAND_CREATE",
                                                           "SMB2_COMMAND_CLOSE",
                                                           "SMB2_COMMAND_FLUSH",
                                                           "SMB2_COMMAND_READ",
                                                           "SMB2_COMMAND_WRITE",
                                                           "SMB2_COMMAND_LOCK",
                                                           "SMB2_COMMAND_IOCTL",
                                                           "SMB2_COMMAND_CANCEL",
                                                           "SMB2_COMMAND_KEEPALIVE",
                                                           "SMB2_COMMAND_FIND",
                                                           "SMB2_COMMAND_CHANGE_NOTIFY",
                                                           "SMB2_COMMAND_GET_INFO",
                                                           "SMB2_COMMAND_SET_INFO",
                                                           "SMB2_COMMAND_OPLOCK_BREAK",
                                                           "SMB1_COMMAND_NEGOTIATE_PROTOCOL"});
  return get_enumerator_name(kNames, command);
}

std::string format_smb_dialect(uint16_t dialect) {
  return dialect == 0       ? "unknown"
         : dialect == 0x2ff ? "2.??"
                            : fmt::format("{:x}.{:02x}", dialect >> 8, dialect & 0xff);
}

std::string format_smb_guid(ByteView guid) {
  return format_uuid(guid, {3, 2, 1, 0, 5, 4, 7, 6, 9, 8, 11, 10, 15, 14, 13, 12});
}

void append_smb_status(Bytes& fields, uint32_t status) {
  const bool has_name = std::ranges::count(kStatusNames, status, &CodeName32::code) > 0;
  append_field(fields, kSmbStatus, (has_name ? "STATUS_" : "") + format_code32(kStatusNames, status));
  append_field(fields, kSmbStatusCode, fmt::format("{:#x}", status));
}

bool append_smb1_dialects(ByteView message, Bytes& fields) {
  constexpr size_t kDialectsOffset = 35;
  std::string_view dialects = to_text(get_range(message, kDialectsOffset));
  if (!to_text(message).starts_with("\xffSMBr") || dialects.find("\2SMB 2.") == std::string_view::npos) {
    return false;
  }
  TextList names;
  for (size_t end = 0; dialects.starts_with('\2') && (end = dialects.find('\0')) != std::string_view::npos;) {
    names.add(dialects.substr(1, end - 1));
    dialects.remove_prefix(end + 1);
  }
  names.append_to(fields, kSmbClientDialects);
  return true;
}

void append_smb_request_fields(const SmbMessage& request, Bytes& fields) {
  if (const uint16_t command = request.get_command(); command == kSmbNegotiate) {
    TextList dialects;
    for (WireReader reader(request.get_bytes(36, 2 * request.get_integer(2, 2))); reader.has_remaining();) {
      dialects.add(format_smb_dialect(reader.read_little_endian(2)));
    }
    dialects.append_to(fields, kSmbClientDialects);
    append_field(fields, kSmbClientGuid, format_smb_guid(request.get_bytes(12, 16)));
  } else if (command == kSmbSessionSetup) {
    const ByteView token = request.get_buffer(request.get_integer(12, 2), request.get_integer(14, 2));
    append_ntlm_fields(token, fields);
    append_smb_ticket_fields(token, fields);
  } else if (command == kSmbCreate) {
    append_create_fields(request, fields);
  } else if (command == kSmbIoctl) {
    append_field(fields, kSmbFunction, format_code32(kFunctionNames, request.get_integer(4, 4)));
  }
}

void append_smb_response_fields(const SmbMessage& response, Bytes& fields) {
  if (const uint16_t command = response.get_command(); command == kSmbNegotiate) {
    append_field(fields, kSmbServerGuid, format_smb_guid(response.get_bytes(8, 16)));
    append_field(fields, kSmbMaxReadSize, response.get_integer(32, 4));
    append_field(fields, kSmbMaxWriteSize, response.get_integer(36, 4));
  } else if (command == kSmbTreeConnect) {
    constexpr auto kTypeNames = std::to_array<std::string_view>({"UNKNOWN", "FILE", "PIPE", "PRINT"});
    append_field(fields, kSmbShareType, get_enumerator_name(kTypeNames, response.get_integer(2, 1)));
  } else if (command == kSmbCreate) {
    for (const auto& [id, offset] :
         {std::pair(kSmbCreated, 8), {kSmbAccessed, 16}, {kSmbModified, 24}, {kSmbChanged, 32}}) {
      append_integer64_field(fields, id, to_unix_seconds(response.get_integer(offset, 8)));
    }
    append_integer64_field(fields, kSmbSize, response.get_integer(48, 8));
    append_field(fields, kSmbFileId, format_smb_guid(response.get_file_id(64)));
  }
}

bool starts_dcerpc_message(ByteView data) {
  constexpr uint8_t kLittleEndianAscii = 0x10;
  return data.size() >= 16 && data[0] == 5 && data[1] <= 1 && (data[3] & 1) != 0 && data[4] == kLittleEndianAscii;
}

void append_dcerpc_fields(ByteView request, ByteView response, Bytes& fields) {
  if (!starts_dcerpc_message(request)) {
    return;
  }
  const bool has_response = starts_dcerpc_message(response);
  append_field(fields, kSmbDcerpcRequest, format_code32(kDcerpcTypeNames, request[2]));
  append_field(fields, kSmbDcerpcResponse, has_response ? format_code32(kDcerpcTypeNames, response[2]) : "UNREPLIED");
  if (request[2] == kRpcBind) {
    append_interfaces(request, has_response && response[2] == kRpcBindAck ? response : ByteView(), fields);
  } else if (request[2] == kRpcRequest) {
    append_field(fields, kSmbDcerpcOperation, get_little_endian(request, 22, 2));
    append_stub_size(request, kSmbDcerpcRequestFragmentCount, kSmbDcerpcRequestBytes, fields);
    if (has_response && response[2] == kRpcResponse) {
      append_stub_size(response, kSmbDcerpcResponseFragmentCount, kSmbDcerpcResponseBytes, fields);
    }
  }
  append_field(fields, kSmbDcerpcCallId, get_little_endian(request, 12, 4));
}

}  // namespace eagerpipe
