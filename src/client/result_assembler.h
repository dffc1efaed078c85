#pragma once

#include <map>

#include "protocol/consumer_messages.h"

namespace eagerpipe {

/// Joins the pieces of large results in memory, for a reader that needs each result whole.
class ResultAssembler {
 public:
  /// Calls `handle_result(header, lines)` if `piece` completes a result. The header has the final piece's cursor.
  template <class Handler>
  void add_piece(const ResultHeader& header, ByteView piece, const Handler& handle_result) {
    if (header.piece_index == 0 && !header.is_partial) {
      handle_result(header, piece);
      return;
    }
    Bytes& lines = lines_[header.stream_id];
    append_bytes(lines, piece);
    if (!header.is_partial) {
      handle_result(ResultHeader{header.cursor, header.stream, header.sequence, header.is_last, lines.size()},
                    ByteView(lines));
      lines_.erase(header.stream_id);
    }
  }

 private:
  /// By stream identifier.
  std::map<uint64_t, Bytes> lines_;
};

}  // namespace eagerpipe
