eagerpipe_add_library(runtime eagerpipe_base nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::uring)
