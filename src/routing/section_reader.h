#pragma once

#include "protocol/route_messages.h"
#include "transport/link.h"

namespace eagerpipe {

/// Reads a route's channel, and presents each WholeChunk as its begin message, its data and SectionEnd. The
/// channel's item stays queued until that end is consumed. Every call must pass the same channel.
class SectionReader {
 public:
  /// Like ChannelReceiver::peek. Throws FormatError.
  const ChannelItem* peek(ChannelReceiver& channel) {
    if (has_part_) {
      return &part_;
    }
    const ChannelItem* item = channel.peek();
    if (item == nullptr || item->type != WholeChunk::kType) {
      return item;
    }
    if (item->bytes.size() < WholeChunk::kHeaderBytes) {
      throw FormatError("a WholeChunk of " + std::to_string(item->bytes.size()) + " bytes lacks its header");
    }
    has_part_ = true;
    part_ = *item;
    part_.type = ChunkBegin::kType;
    part_.bytes.truncate(WholeChunk::kHeaderBytes);
    return &part_;
  }

  /// Like ChannelReceiver::consume.
  void consume(ChannelReceiver& channel, size_t size) {
    if (!has_part_) {
      channel.consume(size);
    } else if (part_.type == SectionEnd::kType) {
      consume_whole_section(channel);
    } else {
      if (part_.type == kDataType) {
        part_.bytes.remove_prefix(size);
      } else {
        part_.bytes = get_whole_data(channel);
      }
      part_.type = part_.bytes.empty() ? SectionEnd::kType : kDataType;
    }
  }

  /// Whether the last `peek` returned the begin message of a WholeChunk.
  bool is_at_whole_chunk() const { return has_part_ && part_.type == ChunkBegin::kType; }

  /// At the begin message of a WholeChunk, returns its data with the carried checksum.
  Slice get_whole_data(ChannelReceiver& channel) const {
    const Slice& body = channel.peek()->bytes;
    return body.get_checked_subslice(part_.bytes.size(), body.size() - part_.bytes.size());
  }

  void consume_whole_section(ChannelReceiver& channel) {
    has_part_ = false;
    part_.bytes = {};
    channel.consume(channel.peek()->bytes.size());
  }

 private:
  ChannelItem part_;
  bool has_part_ = false;
};

}  // namespace eagerpipe
