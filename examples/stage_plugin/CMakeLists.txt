cmake_minimum_required(VERSION 3.25)
project(first_contact LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(eagerpipe 0.1 REQUIRED)
  if(NOT CMAKE_BUILD_TYPE)
    set(CMAKE_BUILD_TYPE RelWithDebInfo)
  endif()
endif()

add_library(first_contact MODULE first_contact_stage.cpp)
target_link_libraries(first_contact PRIVATE eagerpipe::stage_api)

add_executable(first_contact_test first_contact_test.cpp first_contact_stage.cpp)
target_link_libraries(first_contact_test PRIVATE eagerpipe::stage_api)
