# Three builds of one plugin, named after what they declare.
foreach(need Undeclared All None)
  string(TOLOWER payload_plugin_${need} name)
  add_library(${name} MODULE payload_plugin.cpp)
  target_compile_definitions(${name} PRIVATE BUILD_NAME="${need}" $<$<NOT:$<STREQUAL:${need},Undeclared>>:NEED=k${need}>)
  target_link_libraries(${name} PRIVATE eagerpipe::stage_api)
  set_target_properties(${name} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()
