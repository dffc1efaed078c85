eagerpipe_add_library(events absl::flat_hash_map absl::strings nlohmann_json::nlohmann_json OpenSSL::Crypto PkgConfig::xxhash)
