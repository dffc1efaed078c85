#include "stages/decode/hpack_decoder.h"

#include <nghttp2/nghttp2.h>

namespace eagerpipe {
namespace {

/// The peer's SETTINGS frame sets the real limit. Browsers announce 64 KiB.
constexpr size_t kMaxTableBytes = 1U << 20;
constexpr size_t kStaticEntryCount = 61;
constexpr size_t kInflaterBytes = 2048;

constexpr uint8_t kTableSizeUpdate = 0x20;
constexpr uint8_t kIndexedLiteralWithNewName = 0x40;

/// RFC 7541, section 5.1. `pattern` has the bits above `prefix_mask`.
void append_integer(Bytes& block, uint8_t pattern, uint8_t prefix_mask, size_t value) {
  block.push_back(pattern | std::min<size_t>(value, prefix_mask));
  if (value >= prefix_mask) {
    for (value -= prefix_mask; value >= 0x80; value >>= 7) {
      block.push_back(0x80 | (value & 0x7f));
    }
    block.push_back(value);
  }
}

void append_string(Bytes& block, ByteView text) {
  append_integer(block, 0, 0x7f, text.size());
  append_bytes(block, text);
}

}  // namespace

void HpackDecoder::DeleteInflater::operator()(nghttp2_hd_inflater* inflater) const {
  nghttp2_hd_inflate_del(inflater);
}

bool HpackDecoder::decode_block(ByteView block, const FieldHandler& handle_field) {
  if (!inflater_) {
    nghttp2_hd_inflater* inflater = nullptr;
    if (nghttp2_hd_inflate_new(&inflater) != 0) {
      throw std::bad_alloc();
    }
    inflater_.reset(inflater);
    nghttp2_hd_inflate_change_table_size(inflater, kMaxTableBytes);
  }
  for (int flags = 0; (flags & NGHTTP2_HD_INFLATE_FINAL) == 0;) {
    nghttp2_nv field{};
    const ssize_t size = nghttp2_hd_inflate_hd2(inflater_.get(), &field, &flags, block.data(), block.size(), 1);
    if (size == NGHTTP2_ERR_NOMEM) {
      throw std::bad_alloc();
    }
    if (size < 0) {
      inflater_.reset();
      return false;
    }
    block = block.subspan(size);
    if ((flags & NGHTTP2_HD_INFLATE_EMIT) != 0) {
      handle_field(to_text({field.name, field.namelen}), to_text({field.value, field.valuelen}));
    }
  }
  nghttp2_hd_inflate_end_headers(inflater_.get());
  return true;
}

size_t HpackDecoder::get_buffered_bytes() const {
  // An entry takes more memory than the 32 bytes of overhead that HPACK counts for it.
  return inflater_ ? kInflaterBytes + 2 * nghttp2_hd_inflate_get_dynamic_table_size(inflater_.get()) : 0;
}

void HpackDecoder::save(ByteWriter& writer) const {
  Bytes block;
  if (inflater_) {
    append_integer(block, kTableSizeUpdate, 0x1f, nghttp2_hd_inflate_get_max_dynamic_table_size(inflater_.get()));
    for (size_t index = nghttp2_hd_inflate_get_num_table_entries(inflater_.get()); index > kStaticEntryCount; --index) {
      const nghttp2_nv* const entry = nghttp2_hd_inflate_get_table_entry(inflater_.get(), index);
      block.push_back(kIndexedLiteralWithNewName);
      append_string(block, {entry->name, entry->namelen});
      append_string(block, {entry->value, entry->valuelen});
    }
  }
  writer(block);
}

void HpackDecoder::load(ByteReader& reader) {
  Bytes block;
  reader(block);
  if (!block.empty() && !decode_block(block, [](std::string_view, std::string_view) {})) {
    throw FormatError("an HPACK table in the snapshot is not a valid header block");
  }
}

}  // namespace eagerpipe
