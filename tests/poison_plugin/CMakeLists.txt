add_library(poison_plugin MODULE poison_plugin.cpp)
target_link_libraries(poison_plugin PRIVATE eagerpipe::stage_api)
set_target_properties(poison_plugin PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
