#pragma once

#include <optional>

#include "stages/packet_parsing/capture_parser.h"

namespace eagerpipe {

/// Evidence that `captured` was read at the right position and with the right link type.
bool has_ip_header(const CapturedPacket& captured);

struct AlignedCut {
  /// Where the next file starts, or the record's size if the packet is taken as intact.
  size_t index = 0;
  /// The packet is taken as intact only because a file is more often sent than cut at a payload's start.
  bool is_ambiguous = false;
};

/// If a pcap file lacks exactly as many bytes as the next file's header and first records have, the framing stays
/// valid: the cut packet looks like one that carries a capture. Its contents and the timestamps tell the two apart.
///
/// `bytes` start with the packet `record` and the next record's header. Returns nothing if the answer needs
/// all of the next record.
std::optional<AlignedCut> find_aligned_cut(const CaptureParser& parser, ByteView bytes, CaptureFramer::Record record);

/// The quick test that precedes find_aligned_cut: `record` has a file header, and a writer had the time to restart.
bool may_have_aligned_cut(const CaptureFramer& framer, ByteView bytes, CaptureFramer::Record record);

}  // namespace eagerpipe
