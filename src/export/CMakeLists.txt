eagerpipe_add_library(export eagerpipe_client absl::strings absl::time PkgConfig::pq)
