#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "eagerpipe/serialization.h"

struct nghttp2_hd_inflater;

namespace eagerpipe {

/// Decompresses the header blocks of one HTTP/2 direction (RFC 7541). Between blocks, nghttp2's state is just the
/// dynamic table, which a snapshot stores as a block that rebuilds it.
class HpackDecoder {
 public:
  using FieldHandler = std::function<void(std::string_view name, std::string_view value)>;

  /// Calls `handle_field` for each field of the whole `block`. After a result of false, the table is unusable.
  bool decode_block(ByteView block, const FieldHandler& handle_field);

  /// After lost blocks, which may have added any entries. Indexes count from the newest entry, so those of later
  /// entries stay right. Earlier ones decode as fields with an empty name.
  void forget_entries();

  size_t get_buffered_bytes() const;

  void save(ByteWriter& writer) const;
  void load(ByteReader& reader);

 private:
  struct DeleteInflater {
    void operator()(nghttp2_hd_inflater* inflater) const;
  };

  /// Null before the first block.
  std::unique_ptr<nghttp2_hd_inflater, DeleteInflater> inflater_;
};

}  // namespace eagerpipe
