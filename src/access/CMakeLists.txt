eagerpipe_add_library(access eagerpipe_config nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::httplib)
