#pragma once

#include <cereal/types/array.hpp>
#include <cereal/types/utility.hpp>

#include "stages/decode/random_access_hasher.h"
#include "stages/decode/smb_messages.h"

namespace eagerpipe {

/// The part of a file that a READ response or a WRITE request carries.
struct SmbFileData {
  SmbFileId file_id{};
  bool is_write = false;
  uint64_t offset = 0;
  uint64_t size = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(file_id, is_write, offset, size);
  }
};

/// Pairs the messages of an SMB 2 connection by their identifiers, and follows its shares and open files. Emits one
/// event for each request, except that all reads or all writes of a file are one event.
class SmbSession {
 public:
  void add_smb1_message(ByteView message, AnalyzerContext& context);
  /// Returns the file data that continues after the given start of the message.
  SmbFileData add_message(const SmbMessage& message, AnalyzerContext& context);
  /// Consumes the start of `data`, which `bytes` are.
  void add_file_bytes(SmbFileData& data, ByteView bytes, AnalyzerContext& context);
  /// The capture lacks `size` bytes at the start of `data`.
  void skip_file_bytes(SmbFileData& data, uint64_t size);
  /// Drops the parts of files that wait for earlier ones, and with them those files' hashes.
  void release_buffers();
  void finish(AnalyzerContext& context);
  size_t get_buffered_bytes() const;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(requests_, pipe_calls_, trees_, files_, transfers_, previous_session_id_, previous_tree_id_,
            previous_file_id_, created_file_id_, transaction_count_, dialect_);
  }

 private:
  struct Transaction {
    int64_t time_ns = 0;
    uint64_t session_id = 0;
    /// Of a read.
    uint64_t offset = 0;
    /// From 1; 0 if the request has no event of its own.
    uint32_t id = 0;
    uint32_t tree_id = 0;
    uint16_t command = 0;
    SmbFileId file_id{};
    /// Of the share or the file that the request opens.
    std::string name;
    Bytes fields;
    Bytes dcerpc_request;

    size_t get_buffered_bytes() const { return name.size() + fields.size() + dcerpc_request.size(); }

    template <class Archive>
    void serialize(Archive& archive) {
      archive(time_ns, session_id, offset, id, tree_id, command, file_id, name, fields, dcerpc_request);
    }
  };

  /// A share or an open file.
  struct Resource {
    std::string name;
    uint64_t size = UINT64_MAX;
    bool is_pipe = false;

    size_t get_buffered_bytes() const { return name.size(); }

    template <class Archive>
    void serialize(Archive& archive) {
      archive(name, size, is_pipe);
    }
  };

  struct Transfer {
    Transaction transaction;
    RandomAccessHasher content;
    /// UINT64_MAX if it is not known.
    uint64_t file_size = UINT64_MAX;
    bool has_file_event = false;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(transaction, content, file_size, has_file_event);
    }
  };

  /// The file, and whether it is written.
  using TransferKey = std::pair<SmbFileId, bool>;

  SmbFileData add_request(const SmbMessage& request, AnalyzerContext& context);
  SmbFileData add_response(const SmbMessage& response, AnalyzerContext& context);
  /// Returns whether the request has an event: it renames or deletes the file.
  bool add_set_info(const SmbMessage& request, Transaction& transaction);
  /// Records the share or the file that a successful `response` opens or closes.
  void update_resources(const SmbMessage& response, Transaction& transaction, AnalyzerContext& context);
  /// `bytes` are the start of the `size` bytes that `transaction` reads or writes.
  SmbFileData add_data(Transaction transaction, ByteView bytes, uint64_t size, uint32_t status,
                       AnalyzerContext& context);
  void begin_transfer(const TransferKey& key, Transaction transaction, AnalyzerContext& context);
  void end_transfer(TransferKey key, bool is_closed, AnalyzerContext& context);
  /// Does nothing without a transaction that has an event. Leaves the event in the scratch field list.
  void emit_transaction(const std::optional<Transaction>& transaction, std::optional<uint32_t> status,
                        ByteView dcerpc_response, AnalyzerContext& context) const;

  /// By message identifier.
  SizedMap<uint64_t, Transaction> requests_;
  /// The calls that were written to a pipe, whose responses a read returns.
  SizedMap<SmbFileId, Transaction> pipe_calls_;
  SizedMap<std::pair<uint64_t, uint32_t>, Resource> trees_;
  SizedMap<SmbFileId, Resource> files_;
  std::map<TransferKey, Transfer> transfers_;
  /// Of the last request, for a related one.
  uint64_t previous_session_id_ = 0;
  uint32_t previous_tree_id_ = 0;
  SmbFileId previous_file_id_{};
  /// Of the last CREATE response, for the responses to related requests.
  SmbFileId created_file_id_{};
  uint32_t transaction_count_ = 0;
  uint16_t dialect_ = 0;
};

}  // namespace eagerpipe
