eagerpipe_add_library(reassembly
  eagerpipe_packet_parsing fmt::fmt nlohmann_json::nlohmann_json OpenSSL::Crypto PkgConfig::xxhash absl::flat_hash_map
  absl::flat_hash_set ZLIB::ZLIB)
