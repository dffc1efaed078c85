file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(eagerpipe ${sources})
target_compile_definitions(eagerpipe PRIVATE EAGERPIPE_VERSION="${PROJECT_VERSION}")
target_link_libraries(eagerpipe PRIVATE
  CLI11::CLI11
  eagerpipe_base
  eagerpipe_cluster
  eagerpipe_sandbox
  eagerpipe_export
  eagerpipe_packets
  eagerpipe_tap
  eagerpipe_traffic
  eagerpipe_capture
  eagerpipe_pipeline
)
eagerpipe_optimize_program(eagerpipe)
