eagerpipe_add_library(capture eagerpipe_base eagerpipe_reassembly fmt::fmt PkgConfig::isal PkgConfig::pcap PkgConfig::zstd ZLIB::ZLIB)
