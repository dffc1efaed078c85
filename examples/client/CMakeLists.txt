cmake_minimum_required(VERSION 3.25)
project(client_example LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(eagerpipe 0.1 REQUIRED)
endif()

foreach(program send_file print_results)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE eagerpipe::client)
endforeach()
