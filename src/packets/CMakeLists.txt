eagerpipe_add_library(packets
  eagerpipe_archive eagerpipe_classification eagerpipe_client eagerpipe_export absl::time PkgConfig::pcap)
