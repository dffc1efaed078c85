# The shared library behind include/eagerpipe/client.h. It exports nothing of the static libraries that it contains.
add_library(eagerpipe_client_api SHARED background_loop.cpp consumer.cpp tap.cpp)
add_library(eagerpipe::client ALIAS eagerpipe_client_api)
set_target_properties(eagerpipe_client_api PROPERTIES
  EXPORT_NAME client OUTPUT_NAME eagerpipe_client SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
  INSTALL_RPATH "$ORIGIN/eagerpipe")
target_link_libraries(eagerpipe_client_api PUBLIC eagerpipe::stage_api PRIVATE eagerpipe_tap)
target_link_options(eagerpipe_client_api PRIVATE LINKER:--exclude-libs,ALL LINKER:--no-undefined LINKER:--disable-new-dtags)
install(TARGETS eagerpipe_client_api EXPORT eagerpipe-config LIBRARY DESTINATION lib COMPONENT development)
