eagerpipe_add_library(client eagerpipe_access eagerpipe_routing eagerpipe_runtime eagerpipe_transport ZLIB::ZLIB)
set_source_files_properties(tap_status.cpp PROPERTIES COMPILE_DEFINITIONS EAGERPIPE_VERSION="${PROJECT_VERSION}")
