eagerpipe_add_library(lanes eagerpipe_capture absl::flat_hash_map)
