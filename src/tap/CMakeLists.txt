eagerpipe_add_library(tap eagerpipe_capture eagerpipe_client PkgConfig::pcap)
