eagerpipe_add_library(pipeline
  eagerpipe_base
  eagerpipe_reassembly
  eagerpipe_synthetic
  fmt::fmt
  nlohmann_json::nlohmann_json
  tomlplusplus::tomlplusplus
)
