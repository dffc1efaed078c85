eagerpipe_add_library(access eagerpipe_config eagerpipe_runtime nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::httplib)
