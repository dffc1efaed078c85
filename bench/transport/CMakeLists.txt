add_executable(eagerpipe-transport-bench transport_bench.cpp)
target_link_libraries(eagerpipe-transport-bench PRIVATE CLI11::CLI11 eagerpipe_config eagerpipe_transport)
