#include "stages/decode/hpack_decoder.h"

#include <nghttp2/nghttp2.h>

#include "stages/decode/wire_reader.h"

namespace eagerpipe {
namespace {

/// The peer's SETTINGS frame sets the real limit. Browsers announce 64 KiB.
constexpr size_t kMaxTableBytes = 1U << 20;
constexpr size_t kStaticEntryCount = 61;
constexpr size_t kInflaterBytes = 2048;
/// nghttp2's limit for a string as it is encoded. A Huffman-coded one can decode to more.
constexpr size_t kMaxEncodedStringBytes = 65'536;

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

/// The inverse of append_integer.
size_t read_integer(WireReader& reader, uint8_t prefix_mask) {
  size_t value = reader.read_integer(1) & prefix_mask;
  for (size_t shift = 0, byte = value == prefix_mask ? 0x80 : 0; byte >= 0x80 && shift < 32; shift += 7) {
    byte = reader.read_integer(1);
    value += (byte & 0x7f) << shift;
  }
  return value;
}

/// nghttp2 encodes only whole fields, so this takes the value of a field with an empty name.
void append_huffman_string(Bytes& block, ByteView text) {
  constexpr size_t kBytesBeforeValue = 2;
  nghttp2_hd_deflater* deflater = nullptr;
  if (nghttp2_hd_deflate_new(&deflater, NGHTTP2_DEFAULT_HEADER_TABLE_SIZE) != 0) {
    throw std::bad_alloc();
  }
  const std::unique_ptr<nghttp2_hd_deflater, decltype(&nghttp2_hd_deflate_del)> owner(deflater, nghttp2_hd_deflate_del);
  Bytes value(text.begin(), text.end());
  const nghttp2_nv field{value.data(), value.data(), 0, value.size(), NGHTTP2_NV_FLAG_NO_INDEX};
  Bytes encoded(nghttp2_hd_deflate_bound(deflater, &field, 1));
  const ssize_t size = nghttp2_hd_deflate_hd(deflater, encoded.data(), encoded.size(), &field, 1);
  if (size < 0) {
    throw std::bad_alloc();
  }
  append_bytes(block, ByteView(encoded).first(size).subspan(kBytesBeforeValue));
}

/// Returns the block that HpackDecoder::save wrote, with each string within kMaxEncodedStringBytes. A longer string
/// arrived in the Huffman code, which is unique, so it fits again in that code.
Bytes compress_long_strings(ByteView saved_block) {
  WireReader reader(saved_block);
  Bytes block;
  append_integer(block, kTableSizeUpdate, 0x1f, read_integer(reader, 0x1f));
  while (reader.has_remaining()) {
    block.push_back(reader.read_integer(1));
    for (int string_index = 0; string_index < 2; ++string_index) {
      const ByteView text = reader.read_bytes(read_integer(reader, 0x7f));
      (text.size() > kMaxEncodedStringBytes ? append_huffman_string : append_string)(block, text);
    }
  }
  if (!reader.is_valid()) {
    throw FormatError("an HPACK table in the snapshot is truncated");
  }
  return block;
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

void HpackDecoder::forget_entries() {
  // An empty entry is the smallest, so the table evicts nothing that the sender's table of the same size still has.
  constexpr size_t kEmptyEntryBytes = 32;
  Bytes block;
  append_integer(block, kTableSizeUpdate, 0x1f, 0);
  append_integer(
      block, kTableSizeUpdate, 0x1f,
      inflater_ ? nghttp2_hd_inflate_get_max_dynamic_table_size(inflater_.get()) : NGHTTP2_DEFAULT_HEADER_TABLE_SIZE);
  for (size_t index = 0; index < NGHTTP2_DEFAULT_HEADER_TABLE_SIZE / kEmptyEntryBytes; ++index) {
    block.insert(block.end(), {kIndexedLiteralWithNewName, 0, 0});
  }
  decode_block(block, [](std::string_view, std::string_view) {});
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
  if (!block.empty() && !decode_block(compress_long_strings(block), [](std::string_view, std::string_view) {})) {
    throw FormatError("an HPACK table in the snapshot is not a valid header block");
  }
}

}  // namespace eagerpipe
