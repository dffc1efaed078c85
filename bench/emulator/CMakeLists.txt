add_executable(eagerpipe-link-bench link_bench.cpp)
target_link_libraries(eagerpipe-link-bench PRIVATE CLI11::CLI11 eagerpipe_runtime)
