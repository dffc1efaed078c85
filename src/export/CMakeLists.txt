eagerpipe_add_library(export eagerpipe_client absl::time PkgConfig::pq)
