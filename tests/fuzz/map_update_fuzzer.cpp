// Applies the input as a cluster map update: as it is, and compressed, so that mutations reach the fields.

#include <zlib.h>

#include "base/error.h"
#include "routing/map_transfer.h"

namespace eagerpipe {
namespace {

/// Wraps `fields` as encode_map_update does.
Bytes create_update(ByteView fields) {
  uLongf size = compressBound(fields.size());
  Bytes compressed(size);
  EAGERPIPE_CHECK(compress2(compressed.data(), &size, fields.data(), fields.size(), Z_NO_COMPRESSION) == Z_OK);
  Bytes update = encode(encode_map_update({}, {}).front(), static_cast<uint32_t>(fields.size()));
  append_bytes(update, ByteView(compressed).first(size));
  return update;
}

/// An update is refused, or gives a map that survives a round trip as a snapshot and as a delta.
void check_update(ByteView update) {
  const ClusterMap base{.version = 1,
                        .nodes = {{.name = "node", .shards = {{{"host", 1}}}}},
                        .ingress_partitions = {{1, PartitionState::kActive, {{{0, 0}, 5}}}},
                        .pipelines = {make_default_pipeline()}};
  std::shared_ptr<const ClusterMap> map;
  try {
    map = apply_map_update(base, update);
  } catch (const FormatError&) {
    return;
  }
  EAGERPIPE_CHECK(*apply_map_update({}, encode_map_update({}, *map)) == *map);
  EAGERPIPE_CHECK(*apply_map_update(base, encode_map_update(base, *map)) == *map);
}

}  // namespace
}  // namespace eagerpipe

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  eagerpipe::check_update({data, size});
  eagerpipe::check_update(eagerpipe::create_update({data, size}));
  return 0;
}
