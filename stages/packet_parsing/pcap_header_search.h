#pragma once

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Returns the index of the first whole pcap file header after the timestamp of the packet `record`, or record.size().
/// It reads most bytes of a capture, so it uses the widest vectors that the processor has.
size_t find_pcap_header(ByteView record);

}  // namespace eagerpipe
