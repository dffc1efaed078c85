add_subdirectory(runtime)
add_subdirectory(cluster)
add_subdirectory(scenario)

add_executable(eagerpipe-sim main.cpp)
# One heap holds every node, and glibc's allocator then takes a quarter of the time or more.
target_link_libraries(eagerpipe-sim PRIVATE CLI11::CLI11 eagerpipe_scenario_sim mimalloc)
