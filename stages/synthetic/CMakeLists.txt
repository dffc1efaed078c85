eagerpipe_add_library(synthetic fmt::fmt nlohmann_json::nlohmann_json PkgConfig::isal PkgConfig::xxhash)
