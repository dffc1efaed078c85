add_subdirectory(runtime)
add_subdirectory(cluster)
add_subdirectory(scenario)

add_executable(eagerpipe-sim main.cpp)
target_link_libraries(eagerpipe-sim PRIVATE CLI11::CLI11 eagerpipe_scenario_sim)
