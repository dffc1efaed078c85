eagerpipe_add_library(routing eagerpipe_base eagerpipe_tracing nlohmann_json::nlohmann_json ZLIB::ZLIB)
