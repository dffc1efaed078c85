eagerpipe_add_library(capture eagerpipe_base eagerpipe_reassembly fmt::fmt PkgConfig::isal PkgConfig::zstd ZLIB::ZLIB)
