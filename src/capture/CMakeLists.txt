eagerpipe_add_library(capture eagerpipe_base eagerpipe_packet_parsing fmt::fmt PkgConfig::isal PkgConfig::pcap PkgConfig::zstd ZLIB::ZLIB)
