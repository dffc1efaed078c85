# The CMake package: find_package(eagerpipe) defines the header-only target eagerpipe::stage_api for plugins, and
# eagerpipe::client from src/client_api.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

add_library(eagerpipe_stage_api INTERFACE)
add_library(eagerpipe::stage_api ALIAS eagerpipe_stage_api)
set_target_properties(eagerpipe_stage_api PROPERTIES EXPORT_NAME stage_api)
target_compile_features(eagerpipe_stage_api INTERFACE cxx_std_20)
target_compile_options(eagerpipe_stage_api INTERFACE -ffp-contract=off)
target_include_directories(eagerpipe_stage_api
  INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)

set(package_directory ${CMAKE_INSTALL_DATADIR}/cmake/eagerpipe)
write_basic_package_version_file(eagerpipe-config-version.cmake COMPATIBILITY SameMajorVersion)
install(TARGETS eagerpipe_stage_api EXPORT eagerpipe-config COMPONENT development)
install(EXPORT eagerpipe-config NAMESPACE eagerpipe:: DESTINATION ${package_directory} COMPONENT development)
install(FILES ${PROJECT_BINARY_DIR}/eagerpipe-config-version.cmake DESTINATION ${package_directory} COMPONENT development)
install(DIRECTORY include/eagerpipe TYPE INCLUDE COMPONENT development)

# Built here too, so that they are linted.
add_subdirectory(examples/client EXCLUDE_FROM_ALL)
add_subdirectory(examples/stage_plugin EXCLUDE_FROM_ALL)
