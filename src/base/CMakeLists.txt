eagerpipe_add_library(base
  absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::node_hash_map absl::strings
  fmt::fmt spdlog::spdlog PkgConfig::isal PkgConfig::xxhash Threads::Threads)
