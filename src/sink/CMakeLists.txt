eagerpipe_add_library(sink eagerpipe_routing absl::time nlohmann_json::nlohmann_json)
