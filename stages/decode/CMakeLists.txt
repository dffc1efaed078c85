eagerpipe_add_library(decode eagerpipe_events PkgConfig::nghttp2 fmt::fmt ZLIB::ZLIB)
