file(GLOB sources CONFIGURE_DEPENDS check/*.cpp hosts/*.cpp load/*.cpp run/*.cpp scenario/*.cpp)
add_library(eagerpipe_bench STATIC ${sources})
target_link_libraries(eagerpipe_bench PUBLIC
  eagerpipe_access eagerpipe_client eagerpipe_cluster eagerpipe_pipeline eagerpipe_runtime eagerpipe_traffic)

add_executable(eagerpipe-bench main.cpp)
target_compile_definitions(eagerpipe_bench PUBLIC EAGERPIPE_VERSION="${PROJECT_VERSION}")
target_link_libraries(eagerpipe-bench PRIVATE CLI11::CLI11 eagerpipe_bench)
eagerpipe_optimize_program(eagerpipe-bench)
# The runner starts the program that is next to it.
add_dependencies(eagerpipe-bench eagerpipe)
