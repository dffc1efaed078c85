eagerpipe_add_library(classification eagerpipe_events absl::flat_hash_set fmt::fmt tomlplusplus::tomlplusplus)

# The default rules are compiled in as a string literal.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS default_rules.toml)
file(READ default_rules.toml default_rules)
file(CONFIGURE OUTPUT default_rules.inc CONTENT [[R"toml(@default_rules@)toml"]] @ONLY)
target_include_directories(eagerpipe_classification PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

# The installed docs link to the file by this path.
install(FILES default_rules.toml DESTINATION share/doc/eagerpipe/stages/classification)
