eagerpipe_add_library(export eagerpipe_classification eagerpipe_client eagerpipe_events absl::strings absl::time nlohmann_json::nlohmann_json PkgConfig::pq)
