#include "sink/stored_result_reader.h"

namespace eagerpipe {

StoredResultReader::Outcome StoredResultReader::read_result(uint64_t sequence,
                                                            const std::function<void(std::string_view)>& handle_line) {
  if (read_bytes_) {
    const Slice bytes = *std::exchange(read_bytes_, std::nullopt);
    if (bytes.empty()) {
      throw FormatError("the stored result " + std::to_string(sequence) + " cannot be read");
    }
    read_.reset();
    offset_ += bytes.size();
    lines_.split_text(to_text(bytes.get_bytes()), handle_line);
  }
  while (read_ == nullptr) {
    if (!piece_) {
      const std::optional<ResultRecord> next = find_next_piece(sequence);
      if (!next || next->sequence > sequence) {
        piece_count_ = 0;
        return Outcome::kDeleted;
      }
      piece_ = next;
      offset_ = 0;
      if (!next->continues_line) {
        lines_.take_unfinished_line();
      }
    }
    if (offset_ < piece_->byte_count) {
      read_ = log_.read(partition_.get_id(), piece_->index, offset_, BufferPool::kMaxBufferBytes, [this](Slice bytes) {
        read_bytes_ = std::move(bytes);
        std::function{on_readable_}();
      });
      break;
    }
    const ResultRecord piece = *std::exchange(piece_, std::nullopt);
    index_ = piece.index;
    ++piece_count_;
    if (!piece.is_partial || stream_.committed == ResultPosition{sequence, piece.piece_index + 1}) {
      return std::exchange(piece_count_, 0) == piece.piece_index + 1 ? Outcome::kComplete : Outcome::kDeleted;
    }
  }
  return Outcome::kPending;
}

std::optional<ResultRecord> StoredResultReader::find_next_piece(uint64_t sequence) {
  std::optional<ResultRecord> record;
  while ((record = partition_.find_next_result(stream_.info.tenant, index_)) &&
         (record->stream != &stream_ || record->sequence < sequence)) {
    index_ = record->index;
  }
  return record;
}

}  // namespace eagerpipe
