eagerpipe_add_library(events absl::btree absl::strings nlohmann_json::nlohmann_json OpenSSL::Crypto PkgConfig::xxhash)
