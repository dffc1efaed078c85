add_subdirectory(runtime)
add_subdirectory(cluster)
add_subdirectory(scenario)

add_executable(eagerpipe-sim main.cpp seed_runner.cpp)
target_link_libraries(eagerpipe-sim PRIVATE CLI11::CLI11 eagerpipe_scenario_sim)
# One heap holds every node, and glibc's allocator then takes up to half of the time.
eagerpipe_use_huge_page_heap(eagerpipe-sim)
