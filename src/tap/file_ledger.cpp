// A commit is its payload's size and CRC-32C, and the payload: a version, the Header, and for each changed id its
// record, with its length. An empty one is a removal.
#include "tap/file_ledger.h"

#include <cerrno>
#include <ranges>

#include <cereal/types/optional.hpp>
#include <fcntl.h>
#include <fmt/core.h>

#include "base/files.h"
#include "base/hash.h"
#include "eagerpipe/serialization.h"
#include "migration/tap/ledger_record.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFileName = "files";
constexpr uint32_t kFormatVersion = 4;
constexpr size_t kCommitHeaderBytes = 2 * sizeof(uint32_t);
constexpr uint64_t kMinCompactionBytes = 256U << 10;

/// Returns the payload of the commit at the start of `bytes`; nothing unless that is intact.
std::optional<ByteView> parse_commit(ByteView bytes) {
  uint32_t size = 0;
  uint32_t crc = 0;
  if (bytes.size() < kCommitHeaderBytes) {
    return std::nullopt;
  }
  ByteReader{bytes}(size, crc);
  bytes = bytes.subspan(kCommitHeaderBytes);
  const bool is_intact = size > 0 && size <= bytes.size() && compute_crc32c(bytes.first(size)) == crc;
  return is_intact ? std::optional(bytes.first(size)) : std::nullopt;
}

std::optional<FileRecord> read_record(ByteReader& reader) {
  Bytes bytes;
  reader(bytes);
  return bytes.empty() ? std::nullopt : std::optional(decode<FileRecord>(bytes));
}

}  // namespace

bool FileLedger::exists(const fs::path& spool_directory) {
  return fs::exists(spool_directory / kFileName);
}

FileLedger::FileLedger(const fs::path& spool_directory)
    : path_(spool_directory / kFileName), file_(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)) {
  check_spool_operation(file_.is_valid(), "open", path_);
  const std::string content = read_file(path_);
  while (const std::optional<ByteView> payload = parse_commit(to_bytes(content).subspan(file_bytes_))) {
    apply_commit(*payload);
    file_bytes_ += kCommitHeaderBytes + payload->size();
    compacted_bytes_ = compacted_bytes_ == 0 ? file_bytes_ : compacted_bytes_;
  }
  committed_header_ = encode_header(header.writer_state);
  // A crash leaves only the last commit incomplete. Spool detects damage to that one.
  for (size_t index = file_bytes_ + 1; index + kCommitHeaderBytes + sizeof kFormatVersion <= content.size(); ++index) {
    const ByteView rest = to_bytes(content).subspan(index);
    if (decode<uint32_t>(rest.subspan(kCommitHeaderBytes, sizeof kFormatVersion)) - 1 < kFormatVersion &&
        parse_commit(rest)) {
      throw_ledger_damage(spool_directory);
    }
  }
  // The last commit may be in the page cache only, and its fragments are about to be sent.
  check_file_operation(::fdatasync(file_.get()) == 0, "synchronize", path_);
}

void FileLedger::apply_commit(ByteView payload) {
  ByteReader reader(payload);
  uint32_t version = 0;
  reader(version);
  if (version == 0 || version > kFormatVersion) {
    throw Error(ExitCode::kFailure, fmt::format("{} has the unknown version {}", path_.string(), version));
  }
  reader(header.writer_state, header.input_directory, header.released_cursor);
  while (!reader.get_remaining().empty()) {
    uint64_t id = 0;
    reader(id);
    set_record(id, version == kFormatVersion ? read_record(reader) : read_earlier_ledger_record(reader, version));
    next_id_ = std::max(next_id_, id + 1);
  }
}

Bytes FileLedger::encode_header(const SpoolWriter::State& writer_state) const {
  return encode(kFormatVersion, writer_state, header.input_directory, header.released_cursor);
}

Bytes FileLedger::encode_commit(const auto& ids) const {
  Bytes payload = encode_header(header.writer_state);
  ByteWriter writer(payload);
  for (const uint64_t id : ids) {
    const auto entry = records_.find(id);
    writer(id, entry == records_.end() ? Bytes() : encode(entry->second));
  }
  Bytes commit = encode(static_cast<uint32_t>(payload.size()), compute_crc32c(payload));
  append_bytes(commit, payload);
  return commit;
}

bool FileLedger::has_changes(const SpoolWriter::State& writer_state) const {
  return !changed_ids_.empty() || encode_header(writer_state) != committed_header_;
}

void FileLedger::commit(const SpoolWriter::State& writer_state) {
  header.writer_state = writer_state;
  for (const uint64_t id : changed_ids_) {
    if (const auto entry = records_.find(id);
        entry != records_.end() && entry->second.state == FileRecord::State::kSettled) {
      settled_ids_.insert(id);
    }
  }
  while (settled_ids_.size() > kMaxSettledCount) {
    remove_record(*settled_ids_.begin());
  }
  const Bytes commit = encode_commit(changed_ids_);
  check_file_operation(::ftruncate(file_.get(), static_cast<off_t>(file_bytes_)) == 0, "truncate", path_);
  errno = ENOSPC;  // A short write sets none.
  const ssize_t written_bytes = ::pwrite(file_.get(), commit.data(), commit.size(), file_bytes_);
  check_spool_operation(written_bytes == static_cast<ssize_t>(commit.size()), "write", path_);
  check_file_operation(::fdatasync(file_.get()) == 0, "synchronize", path_);
  file_bytes_ += commit.size();
  changed_ids_.clear();
  committed_header_ = encode_header(writer_state);
  if (file_bytes_ > 2 * compacted_bytes_ + kMinCompactionBytes) {
    compact();
  }
}

void FileLedger::compact() {
  const Bytes snapshot = encode_commit(std::views::keys(records_));
  // On a full file system, a later commit tries again.
  if (fs::space(path_).available < 2 * snapshot.size()) {
    return;
  }
  write_private_file(path_, to_text(snapshot));
  file_ = FileDescriptor(::open(path_.c_str(), O_WRONLY | O_CLOEXEC));
  check_file_operation(file_.is_valid(), "open", path_);
  file_bytes_ = compacted_bytes_ = snapshot.size();
}

void FileLedger::set_record(uint64_t id, std::optional<FileRecord> record) {
  if (const auto node = records_.extract(id)) {
    ids_by_key_.erase({node.mapped().seen.get_key(), id});
    settled_ids_.erase(id);
  }
  if (record && record->seen.get_key() != 0) {
    ids_by_key_.emplace(record->seen.get_key(), id);
  }
  if (record && record->state == FileRecord::State::kSettled) {
    settled_ids_.insert(id);
  }
  if (record) {
    records_.emplace(id, std::move(*record));
  }
}

uint64_t FileLedger::add_record(FileRecord record) {
  set_record(next_id_, std::move(record));
  changed_ids_.insert(next_id_);
  return next_id_++;
}

FileRecord& FileLedger::edit_record(uint64_t id) {
  changed_ids_.insert(id);
  return records_.at(id);
}

void FileLedger::set_seen(uint64_t id, const Fingerprint& seen) {
  ids_by_key_.erase({std::exchange(edit_record(id).seen, seen).get_key(), id});
  if (seen.get_key() != 0) {
    ids_by_key_.emplace(seen.get_key(), id);
  }
}

void FileLedger::remove_record(uint64_t id) {
  set_record(id, std::nullopt);
  changed_ids_.insert(id);
}

std::vector<const FileRecord*> FileLedger::find_records(uint64_t key) const {
  std::vector<const FileRecord*> records;
  for (auto entry = ids_by_key_.lower_bound({key, 0}); entry != ids_by_key_.end() && entry->first == key; ++entry) {
    records.push_back(&records_.at(entry->second));
  }
  return records;
}

}  // namespace eagerpipe
