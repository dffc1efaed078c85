#include "storage/entry.h"

#include "base/error.h"

namespace eagerpipe {
namespace {

constexpr size_t kMaxReleaseCount = 4;

}  // namespace

void Entry::set_header(PartitionId partition, EntryIndex index, uint32_t epoch, const EntryHeader& header) {
  EAGERPIPE_CHECK(header.releases.size() <= kMaxReleaseCount && header.metadata.size() <= kMaxEntryMetadataBytes);
  fields.index = index;
  fields.key = header.key;
  fields.epoch = epoch;
  fields.partition = partition;
  fields.release_count = header.releases.size();
  fields.metadata_bytes = header.metadata.size();
  const auto* releases = reinterpret_cast<const uint8_t*>(header.releases.data());
  const size_t release_bytes = header.releases.size() * sizeof(Release);
  tail.resize(release_bytes + header.metadata.size());
  std::copy_n(header.metadata.data(), header.metadata.size(), std::copy_n(releases, release_bytes, tail.data()));
}

void Entry::parse_descriptor(ByteView descriptor) {
  const auto parsed = read_object<EntryFields>(descriptor);
  const ByteView rest = descriptor.subspan(sizeof parsed);
  if (parsed.index == 0 || parsed.release_count > kMaxReleaseCount || parsed.metadata_bytes > kMaxEntryMetadataBytes ||
      rest.size() != parsed.release_count * sizeof(Release) + parsed.metadata_bytes) {
    throw FormatError("an entry descriptor has index 0, or sizes that do not match its length");
  }
  fields = parsed;
  tail.resize(rest.size());
  std::copy_n(rest.data(), rest.size(), tail.data());
}

}  // namespace eagerpipe
