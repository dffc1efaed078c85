eagerpipe_add_library(packet_parsing fmt::fmt ZLIB::ZLIB)
