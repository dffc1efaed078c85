eagerpipe_add_library(access
  eagerpipe_config eagerpipe_routing eagerpipe_runtime eagerpipe_transport nlohmann_json::nlohmann_json OpenSSL::SSL
  PkgConfig::httplib)
