eagerpipe_add_library(archive
  eagerpipe_classification eagerpipe_reassembly eagerpipe_routing eagerpipe_storage nlohmann_json::nlohmann_json
  PkgConfig::pcap)
