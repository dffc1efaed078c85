#pragma once

#include <map>
#include <string>
#include <tuple>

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
    const std::tuple key(header.stream.tenant, header.stream.name, header.stream.generation);
    Bytes& lines = lines_[key];
    append_bytes(lines, piece);
    if (!header.is_partial) {
      handle_result(ResultHeader{header.cursor, header.stream, header.sequence, header.is_last, lines.size()},
                    ByteView(lines));
      lines_.erase(key);
    }
  }

 private:
  /// By tenant, stream name and generation.
  std::map<std::tuple<std::string, std::string, uint32_t>, Bytes> lines_;
};

}  // namespace eagerpipe
