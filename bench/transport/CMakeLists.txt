add_executable(eagerpipe-transport-bench transport_bench.cpp)
target_link_libraries(eagerpipe-transport-bench PRIVATE CLI11::CLI11 eagerpipe_config eagerpipe_transport)
add_executable(eagerpipe-mesh-simulation mesh_simulation.cpp)
target_link_libraries(eagerpipe-mesh-simulation PRIVATE CLI11::CLI11 eagerpipe_config eagerpipe_sim eagerpipe_transport)
