eagerpipe_add_library(export eagerpipe_client absl::strings absl::time nlohmann_json::nlohmann_json PkgConfig::pq)
