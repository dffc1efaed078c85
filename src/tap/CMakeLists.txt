eagerpipe_add_library(tap eagerpipe_capture eagerpipe_client eagerpipe_lanes)
# The readers of the earlier releases' spools build on the tap's types, and the client library needs them too.
file(GLOB migration_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/migration/tap/*.cpp)
target_sources(eagerpipe_tap PRIVATE ${migration_sources})
