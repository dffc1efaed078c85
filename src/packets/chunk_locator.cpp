#include "packets/chunk_locator.h"

#include <algorithm>

namespace eagerpipe {
namespace {

constexpr uint64_t kPageSequenceCount = ListChunks::kMaxSequenceCount;
constexpr size_t kMaxPageCount = 256;
constexpr uint64_t kMaxPrefetchedPageCount = 32;

}  // namespace

ChunkLocator::ChunkLocator(ArchiveCaller& caller, StreamKey stream, const ShardListings& listings)
    : caller_(caller), request_{std::move(stream)} {
  std::vector<ChunkSpan> uncommitted_spans;
  for (const auto& [shard, listing] : listings) {
    shards_.push_back(shard);
    spans_.insert(spans_.end(), listing.spans.begin(), listing.spans.end());
    uncommitted_spans.insert(uncommitted_spans.end(), listing.uncommitted_spans.begin(),
                             listing.uncommitted_spans.end());
    expired_.extend(listing.expired);
  }
  join_spans();
  confirm_chunks(uncommitted_spans);
  end_sequence_ = std::max({expired_.end_sequence, unconfirmed_tail_.end_sequence,
                            known_ranges_.empty() ? 0 : known_ranges_.back().end_sequence});
}

void ChunkLocator::join_spans() {
  std::ranges::sort(spans_, {}, &ChunkSpan::first_sequence);
  known_ranges_.clear();
  for (const ChunkSpan& span : spans_) {
    if (known_ranges_.empty() || span.first_sequence > known_ranges_.back().end_sequence) {
      known_ranges_.emplace_back();
    }
    known_ranges_.back().extend(span);
  }
}

void ChunkLocator::confirm_chunks(const std::vector<ChunkSpan>& uncommitted_spans) {
  std::set<uint64_t, std::greater<>> sequences;
  for (const ChunkSpan& span : uncommitted_spans) {
    for (uint64_t sequence = span.first_sequence; sequence < span.end_sequence; ++sequence) {
      if (!is_known(sequence)) {
        sequences.insert(sequence);
      }
    }
  }
  const uint64_t known_end = known_ranges_.empty() ? 0 : known_ranges_.back().end_sequence;
  const ChunkPointer last = sequences.empty() || known_end == 0 ? nullptr : locate_chunk(known_end - 1).chunk;
  std::optional<ChunkDescriptor> next;
  for (const uint64_t sequence : sequences) {
    if (!next || next->identity.sequence != sequence + 1) {
      const ChunkPointer chunk = locate_chunk(sequence + 1).chunk;
      next = chunk ? std::optional(chunk->descriptor) : std::nullopt;
    }
    const auto& versions = load_page(sequence).uncommitted_chunks;
    std::optional<ChunkDescriptor> confirmed;
    for (auto version = versions.lower_bound({sequence}); version != versions.lower_bound({sequence + 1}); ++version) {
      const ChunkDescriptor& chunk = version->second;
      if (next && chunk.identity.stream_checksum == next->previous_checksum && chunk.get_end_offset() == next->offset) {
        // Equal versions have the same bytes.
        confirmed_chunks_.insert(chunk.identity);
        confirmed = chunk;
      } else if (sequence >= known_end && !(last && last->descriptor.is_last)) {
        unconfirmed_tail_.extend(ChunkSpan::from_chunk(chunk));
      }
    }
    next = confirmed;
    if (confirmed) {
      spans_.push_back(ChunkSpan::from_chunk(*confirmed));
    }
  }
  pages_.clear();
  join_spans();
}

bool ChunkLocator::is_known(uint64_t sequence) const {
  const auto range = std::ranges::upper_bound(known_ranges_, sequence, {}, &ChunkSpan::end_sequence);
  return range != known_ranges_.end() && sequence >= range->first_sequence;
}

ChunkLocation ChunkLocator::locate_chunk(uint64_t sequence) {
  if (!is_known(sequence)) {
    return describe_gap(sequence);
  }
  const Page& page = load_page(sequence);
  if (const auto found = page.chunks.find(sequence); found != page.chunks.end()) {
    const LocatedChunk& chunk = *found->second;
    return {ChunkSpan::from_chunk(chunk.descriptor), found->second, chunk.has_expired};
  }
  // Its index has expired or failed since the listing.
  ChunkSpan span;
  for (const ChunkSpan& other : spans_) {
    span = other.first_sequence <= sequence && sequence < other.end_sequence ? other : span;
  }
  return {{sequence, sequence + 1, span.first_offset, span.end_offset, span.times}};
}

ChunkLocation ChunkLocator::describe_gap(uint64_t sequence) const {
  const auto next = std::ranges::upper_bound(known_ranges_, sequence, {}, &ChunkSpan::end_sequence);
  ChunkSpan gap{0, UINT64_MAX, 0, UINT64_MAX, TimeRange::make_unbounded()};
  if (next != known_ranges_.begin()) {
    const ChunkSpan& previous = *std::prev(next);
    gap = {previous.end_sequence, UINT64_MAX, previous.end_offset, UINT64_MAX, {previous.times.max_ns, INT64_MAX}};
  }
  if (next != known_ranges_.end()) {
    gap.end_sequence = next->first_sequence;
    gap.end_offset = next->first_offset;
    gap.times.max_ns = next->times.min_ns;
  } else if (sequence < unconfirmed_tail_.end_sequence) {
    gap.end_sequence = unconfirmed_tail_.end_sequence;
    gap.end_offset = unconfirmed_tail_.end_offset;
    gap.times.max_ns = unconfirmed_tail_.times.max_ns;
  }
  if (gap.times.is_empty()) {
    gap.times = TimeRange::make_unbounded();
  }
  // The gap may continue beyond what has expired.
  const bool has_expired = sequence < expired_.end_sequence;
  if (has_expired && gap.end_sequence >= expired_.end_sequence) {
    gap.end_sequence = expired_.end_sequence;
    gap.end_offset = expired_.end_offset;
    gap.times = {expired_.first_sequence <= gap.first_sequence ? expired_.times.min_ns : INT64_MIN,
                 expired_.times.max_ns};
  } else if (!has_expired && gap.first_sequence < expired_.end_sequence) {
    gap.first_sequence = expired_.end_sequence;
    gap.first_offset = expired_.end_offset;
  }
  return {gap, nullptr, has_expired};
}

std::vector<ChunkLocation> ChunkLocator::list_gaps() const {
  std::vector<ChunkLocation> gaps;
  auto range = known_ranges_.begin();
  for (uint64_t sequence = 0; sequence < end_sequence_;) {
    if (range != known_ranges_.end() && range->first_sequence <= sequence) {
      sequence = range++->end_sequence;
    } else {
      sequence = gaps.emplace_back(describe_gap(sequence)).span.end_sequence;
    }
  }
  return gaps;
}

void ChunkLocator::prefetch_chunks(uint64_t first_sequence, uint64_t end_sequence) {
  const uint64_t first_index = first_sequence / kPageSequenceCount;
  for (uint64_t index = first_index; index * kPageSequenceCount < std::min(end_sequence, end_sequence_) &&
                                     index < first_index + kMaxPrefetchedPageCount;
       ++index) {
    request_page(index);
  }
}

ChunkLocator::Page& ChunkLocator::request_page(uint64_t page_index) {
  if (const auto page = pages_.find(page_index); page != pages_.end()) {
    return page->second;
  }
  if (pages_.size() == kMaxPageCount) {
    const uint64_t middle_index = (pages_.begin()->first + pages_.rbegin()->first) / 2;
    pages_.erase(page_index > middle_index ? pages_.begin() : std::prev(pages_.end()));
  }
  Page& page = pages_[page_index];
  request_.first_sequence = page_index * kPageSequenceCount;
  request_.end_sequence = request_.first_sequence + kPageSequenceCount;
  for (const ShardId shard : shards_) {
    page.replies.push_back(caller_.send_request(shard, request_));
  }
  return page;
}

const ChunkLocator::Page& ChunkLocator::load_page(uint64_t sequence) {
  Page& page = request_page(sequence / kPageSequenceCount);
  std::map<ChunkIdentity, LocatedChunk> versions;
  for (ArchiveCaller::PendingReply& reply : std::exchange(page.replies, {})) {
    const ShardId shard = reply.first;
    const std::optional<Bytes> bytes = caller_.wait_for_reply(std::move(reply));
    for (ListedChunk& listed : bytes ? decode<ListChunks::Reply>(*bytes) : ListChunks::Reply()) {
      LocatedChunk& chunk = versions[listed.descriptor.identity];
      if (!chunk.descriptor.is_committed) {
        chunk.descriptor = std::move(listed.descriptor);
        chunk.may_have_flow = listed.may_have_flow;
        chunk.flow_filter = std::move(listed.flow_filter);
      }
      chunk.has_expired |= listed.payload_state == PayloadState::kExpired;
      if (listed.payload_state == PayloadState::kPresent && std::ranges::count(chunk.shards, shard) == 0) {
        chunk.shards.push_back(shard);
      }
    }
  }
  for (auto& [identity, chunk] : versions) {
    const bool is_confirmed = confirmed_chunks_.contains(identity);
    if (!chunk.descriptor.is_committed && !is_confirmed) {
      page.uncommitted_chunks[identity] = std::move(chunk.descriptor);
    } else if (ChunkPointer& stored = page.chunks[identity.sequence];
               !stored || !is_confirmed || !chunk.shards.empty()) {
      // A recovery can accept a sequence again, and then at a higher index.
      chunk.descriptor.is_committed = true;
      chunk.has_expired |= identity.sequence < expired_.end_sequence;
      stored = std::make_shared<LocatedChunk>(std::move(chunk));
    }
  }
  return page;
}

}  // namespace eagerpipe
