# Each build has a library of its own. Both libraries have the same name.
foreach(build_number 1 2)
  add_library(upgrade_library_${build_number} SHARED upgrade_library.cpp)
  target_compile_definitions(upgrade_library_${build_number} PRIVATE BUILD_NUMBER=${build_number})
  set_target_properties(upgrade_library_${build_number} PROPERTIES
    OUTPUT_NAME upgrade_library LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${build_number})

  add_library(upgrade_plugin_${build_number} MODULE upgrade_plugin.cpp)
  target_compile_definitions(upgrade_plugin_${build_number} PRIVATE BUILD_NUMBER=${build_number})
  target_link_libraries(upgrade_plugin_${build_number} PRIVATE eagerpipe::stage_api upgrade_library_${build_number})
  set_target_properties(upgrade_plugin_${build_number} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()
