eagerpipe_add_library(routing eagerpipe_base nlohmann_json::nlohmann_json ZLIB::ZLIB)
