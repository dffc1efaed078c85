#include "stages/decode/smb_session.h"

#include "stages/decode/field_formats.h"

namespace eagerpipe {
namespace {

using enum FieldId;

/// Windows grants at most 8,192 credits, and its clients use 512.
constexpr size_t kMaxRequestCount = 8192;
constexpr size_t kMaxResourceCount = 4096;
constexpr size_t kMaxTransferCount = 64;
constexpr size_t kMaxDcerpcBytes = 1024;

constexpr uint32_t kStatusSuccess = 0;
constexpr uint32_t kStatusPending = 0x103;
constexpr uint32_t kStatusBufferOverflow = 0x80000005;

/// A related request names the file of a CREATE that has no response yet in this way.
constexpr SmbFileId kCreatedFileId{255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255};

/// Returns the offset of the file identifier in the body of a request, or 0 if it has none.
size_t get_file_id_offset(uint16_t command) {
  switch (command) {
    case kSmbRead:
    case kSmbWrite:
    case kSmbSetInfo:
      return 16;
    case kSmbQueryInfo:
      return 24;
    default:
      return command >= kSmbClose && command != kSmbCancel && command != kSmbEcho ? 8 : 0;
  }
}

Bytes copy_dcerpc_start(ByteView data) {
  data = get_range(data, 0, starts_dcerpc_message(data) ? kMaxDcerpcBytes : 0);
  return {data.begin(), data.end()};
}

}  // namespace

void SmbSession::add_smb1_message(ByteView message, AnalyzerContext& context) {
  if (Bytes fields; append_smb1_dialects(message, fields)) {
    Transaction transaction{
        .time_ns = context.time_ns, .id = ++transaction_count_, .command = kSmb1Negotiate, .fields = std::move(fields)};
    emit_transaction(requests_.insert(0, std::move(transaction), kMaxRequestCount), std::nullopt, {}, context);
  }
}

SmbFileData SmbSession::add_message(const SmbMessage& message, AnalyzerContext& context) {
  if (message.get_command() > kSmbOplockBreak || message.get_command() == kSmbCancel) {
    return {};
  }
  return message.is_response() ? add_response(message, context) : add_request(message, context);
}

SmbFileData SmbSession::add_request(const SmbMessage& request, AnalyzerContext& context) {
  const uint16_t command = request.get_command();
  if (!request.is_related()) {
    previous_session_id_ = request.get_session_id();
    previous_tree_id_ = request.get_tree_id();
  }
  if (const size_t offset = get_file_id_offset(command);
      offset != 0 && (!request.is_related() || request.get_file_id(offset) != kCreatedFileId)) {
    previous_file_id_ = request.get_file_id(offset);
  }
  Transaction transaction{.time_ns = context.time_ns,
                          .session_id = previous_session_id_,
                          .offset = request.get_integer(8, 8),
                          .tree_id = previous_tree_id_,
                          .command = command,
                          .file_id = previous_file_id_};
  if (command == kSmbWrite) {
    const uint64_t size = request.get_integer(4, 4);
    return add_data(std::move(transaction), request.get_buffer(request.get_integer(2, 2), size), size, kStatusSuccess,
                    context);
  }
  if (command == kSmbQueryInfo || (command == kSmbSetInfo && !add_set_info(request, transaction))) {
    return {};
  }
  append_smb_request_fields(request, transaction.fields);
  if (command == kSmbTreeConnect) {
    transaction.name = request.get_text(4).substr(0, kMaxRepeatedTextBytes);
  } else if (command == kSmbCreate) {
    transaction.name = request.get_text(44).substr(0, kMaxRepeatedTextBytes);
    previous_file_id_ = kCreatedFileId;
    files_.insert(kCreatedFileId, {.name = transaction.name}, kMaxResourceCount);
  } else if (command == kSmbIoctl) {
    transaction.dcerpc_request =
        copy_dcerpc_start(request.get_buffer(request.get_integer(24, 4), request.get_integer(28, 4)));
  }
  transaction.id = command == kSmbRead ? 0 : ++transaction_count_;
  emit_transaction(requests_.insert(request.get_message_id(), std::move(transaction), kMaxRequestCount), std::nullopt,
                   {}, context);
  return {};
}

bool SmbSession::add_set_info(const SmbMessage& request, Transaction& transaction) {
  enum InformationClass : uint16_t { kRename = 0x0a01, kDisposition = 0x0d01, kEndOfFile = 0x1401 };
  const ByteView value = request.get_buffer(request.get_integer(8, 2), request.get_integer(4, 4));
  const Resource* const known_file = files_.find(transaction.file_id);
  Resource file = known_file != nullptr ? *known_file : Resource();
  switch (request.get_integer(2, 2)) {
    case kRename:
      append_field(transaction.fields, kSmbFileId, format_smb_guid(transaction.file_id));
      append_field(transaction.fields, kSmbRenameFrom, file.name);
      append_field(transaction.fields, kSmbRenameTo,
                   convert_utf16(get_range(value, 20, get_little_endian(value, 16, 4))));
      return true;
    case kDisposition:
      append_field(transaction.fields, kSmbFilename, file.name);
      append_field(transaction.fields, kSmbAccess, get_little_endian(value, 0, 1) != 0 ? "delete on close" : "normal");
      append_field(transaction.fields, kSmbFileId, format_smb_guid(transaction.file_id));
      return true;
    case kEndOfFile:
      file.size = get_little_endian(value, 0, 8);
      if (const auto transfer = transfers_.find({transaction.file_id, true}); transfer != transfers_.end()) {
        transfer->second.file_size = file.size;
      }
      files_.insert(transaction.file_id, std::move(file), kMaxResourceCount);
      return false;
    default:
      return false;
  }
}

SmbFileData SmbSession::add_response(const SmbMessage& response, AnalyzerContext& context) {
  const uint32_t status = response.get_status();
  const uint16_t command = response.get_command();
  const Transaction* const request = requests_.find(response.get_message_id());
  if (status == kStatusPending || request == nullptr ||
      (request->command == kSmb1Negotiate ? kSmbNegotiate : SmbCommand{request->command}) != command) {
    return {};
  }
  Transaction transaction = requests_.take(response.get_message_id()).value_or(Transaction());
  transaction.file_id = transaction.file_id == kCreatedFileId ? created_file_id_ : transaction.file_id;
  const bool has_result = status == kStatusSuccess || status == kStatusBufferOverflow;
  if (command == kSmbRead) {
    const uint64_t size = has_result ? response.get_integer(4, 4) : 0;
    return add_data(std::move(transaction), response.get_buffer(response.get_integer(2, 1), size), size, status,
                    context);
  }
  if (command == kSmbSessionSetup) {
    transaction.session_id = response.get_session_id();
  } else if (command == kSmbTreeConnect) {
    append_field(transaction.fields, has_result && response.get_integer(2, 1) == 2 ? kSmbNamedPipe : kSmbShare,
                 transaction.name);
  } else if (command == kSmbCreate && !has_result) {
    created_file_id_ = kCreatedFileId;
    transfers_.erase({kCreatedFileId, true});
  }
  if (has_result) {
    append_smb_response_fields(response, transaction.fields);
    update_resources(response, transaction, context);
  }
  const bool has_output = command == kSmbIoctl && has_result;
  emit_transaction(transaction, status,
                   response.get_buffer(response.get_integer(32, 4), has_output ? response.get_integer(36, 4) : 0),
                   context);
  return {};
}

void SmbSession::update_resources(const SmbMessage& response, Transaction& transaction, AnalyzerContext& context) {
  switch (response.get_command()) {
    case kSmbNegotiate:
      dialect_ = response.get_integer(4, 2);
      break;
    case kSmbTreeConnect:
      transaction.tree_id = response.is_asynchronous() ? 0 : response.get_tree_id();
      trees_.insert({transaction.session_id, transaction.tree_id},
                    {.name = transaction.name, .is_pipe = find_field(transaction.fields, kSmbNamedPipe).has_value()},
                    kMaxResourceCount);
      break;
    case kSmbTreeDisconnect:
      trees_.take({transaction.session_id, transaction.tree_id});
      break;
    case kSmbCreate:
      created_file_id_ = response.get_file_id(64);
      files_.insert(created_file_id_, {transaction.name, response.get_integer(48, 8)}, kMaxResourceCount);
      if (auto node = transfers_.extract({kCreatedFileId, true})) {
        node.key().first = node.mapped().transaction.file_id = created_file_id_;
        node.mapped().file_size = response.get_integer(48, 8);
        transfers_.insert(std::move(node));
      }
      break;
    case kSmbClose:
      end_transfer({transaction.file_id, false}, true, context);
      end_transfer({transaction.file_id, true}, true, context);
      emit_transaction(pipe_calls_.take(transaction.file_id), std::nullopt, {}, context);
      files_.take(transaction.file_id);
      break;
    default:
      break;
  }
}

SmbFileData SmbSession::add_data(Transaction transaction, ByteView bytes, uint64_t size, uint32_t status,
                                 AnalyzerContext& context) {
  SmbFileData data{transaction.file_id, transaction.command == kSmbWrite, transaction.offset, size};
  const Resource* const tree = trees_.find({transaction.session_id, transaction.tree_id});
  const TransferKey key{data.file_id, data.is_write};
  if (tree != nullptr ? tree->is_pipe : !transfers_.contains(key) && starts_dcerpc_message(bytes)) {
    if (!data.is_write) {
      emit_transaction(pipe_calls_.take(data.file_id), status, bytes, context);
    } else if (starts_dcerpc_message(bytes)) {
      transaction.id = ++transaction_count_;
      transaction.dcerpc_request = copy_dcerpc_start(bytes);
      emit_transaction(pipe_calls_.insert(data.file_id, std::move(transaction), kMaxResourceCount), std::nullopt, {},
                       context);
    }
    return {};
  }
  if (size > 0 && !transfers_.contains(key)) {
    begin_transfer(key, std::move(transaction), context);
  }
  add_file_bytes(data, bytes, context);
  return data;
}

void SmbSession::begin_transfer(const TransferKey& key, Transaction transaction, AnalyzerContext& context) {
  if (transfers_.size() >= kMaxTransferCount) {
    const auto get_time_ns = [](const auto& entry) { return entry.second.transaction.time_ns; };
    end_transfer(std::ranges::min_element(transfers_, {}, get_time_ns)->first, false, context);
  }
  const Resource* const file = files_.find(key.first);
  transaction.id = ++transaction_count_;
  if (file != nullptr) {
    append_field(transaction.fields, kSmbFilename, file->name);
  }
  if (const Resource* const tree = trees_.find({transaction.session_id, transaction.tree_id})) {
    append_field(transaction.fields, kSmbShare, tree->name);
  }
  Transfer& transfer = transfers_[key] = {
      std::move(transaction), RandomAccessHasher({file != nullptr ? file->name : "", context.file_settings}),
      file != nullptr ? file->size : UINT64_MAX, context.file_settings.hashes_smb};
  if (!transfer.has_file_event) {
    transfer.content.abandon_hashes();
  }
}

void SmbSession::add_file_bytes(SmbFileData& data, ByteView bytes, AnalyzerContext& context) {
  bytes = get_range(bytes, 0, data.size);
  if (const auto entry = transfers_.find({data.file_id, data.is_write}); entry != transfers_.end() && !bytes.empty()) {
    Transfer& transfer = entry->second;
    transfer.transaction.time_ns = context.time_ns;
    transfer.content.add_part(data.offset, bytes, data.is_write);
    if (!data.is_write && bytes.size() == data.size && transfer.content.has_reached(transfer.file_size)) {
      end_transfer(entry->first, false, context);
    }
  }
  data.offset += bytes.size();
  data.size -= bytes.size();
}

void SmbSession::skip_file_bytes(SmbFileData& data, uint64_t size) {
  size = std::min(size, data.size);
  data.offset += size;
  data.size -= size;
  if (const auto entry = transfers_.find({data.file_id, data.is_write}); entry != transfers_.end() && size > 0) {
    entry->second.content.abandon_hashes();
    entry->second.content.add_part(data.offset, {}, false);
  }
}

void SmbSession::end_transfer(TransferKey key, bool is_closed, AnalyzerContext& context) {
  auto node = transfers_.extract(key);
  if (!node) {
    return;
  }
  Transfer& transfer = node.mapped();
  Transaction& transaction = transfer.transaction;
  const bool is_write = key.second;
  append_field(transaction.fields, kSmbFileId, format_smb_guid(key.first));
  emit_transaction(transaction, kStatusSuccess, {}, context);
  if (transfer.has_file_event) {
    const bool has_end = transfer.content.has_reached(transfer.file_size) && (is_closed || !is_write);
    transfer.content.finish().append_fields(context.scratch.fields, has_end, is_write ? kToServer : kToClient,
                                            transaction.id - 1);
    context.emit_transaction(EventType::kFileInfo, context.scratch.fields, transaction.time_ns, transaction.id);
  }
}

void SmbSession::emit_transaction(const std::optional<Transaction>& transaction, std::optional<uint32_t> status,
                                  ByteView dcerpc_response, AnalyzerContext& context) const {
  if (!transaction || transaction->id == 0) {
    return;
  }
  Bytes& fields = context.begin_fields();
  append_field(fields, kSmbId, transaction->id);
  append_field(fields, kSmbDialect, format_smb_dialect(dialect_));
  append_field(fields, FieldId::kSmbCommand, get_smb_command_name(transaction->command));
  if (status) {
    append_smb_status(fields, *status);
  }
  append_integer64_field(fields, kSmbSessionId, transaction->session_id);
  append_field(fields, kSmbTreeId, transaction->tree_id);
  append_bytes(fields, transaction->fields);
  append_dcerpc_fields(transaction->dcerpc_request, dcerpc_response, fields);
  context.emit_transaction(EventType::kSmb, fields, transaction->time_ns, transaction->id);
}

void SmbSession::release_buffers() {
  for (auto& [key, transfer] : transfers_) {
    if (transfer.content.has_waiting_parts()) {
      transfer.content.abandon_hashes();
    }
  }
}

void SmbSession::finish(AnalyzerContext& context) {
  while (!transfers_.empty()) {
    end_transfer(transfers_.begin()->first, false, context);
  }
  while (pipe_calls_.get_count() > 0) {
    emit_transaction(pipe_calls_.take(pipe_calls_.get_first_key()), std::nullopt, {}, context);
  }
  while (requests_.get_count() > 0) {
    emit_transaction(requests_.take(requests_.get_first_key()), std::nullopt, {}, context);
  }
}

size_t SmbSession::get_buffered_bytes() const {
  size_t size = requests_.get_buffered_bytes() + pipe_calls_.get_buffered_bytes() + trees_.get_buffered_bytes() +
                files_.get_buffered_bytes();
  for (const auto& [key, transfer] : transfers_) {
    size += sizeof transfer + transfer.transaction.get_buffered_bytes() + transfer.content.get_buffered_bytes();
  }
  return size;
}

}  // namespace eagerpipe
