cmake_minimum_required(VERSION 3.25)
project(eagerpipe VERSION 0.4.0 LANGUAGES C CXX)

option(EAGERPIPE_FUZZ "Build the libFuzzer targets in tests/fuzz" OFF)
option(EAGERPIPE_LTO "Use link-time optimization in release builds; OFF shortens incremental builds" ON)
set(EAGERPIPE_PROFILE "" CACHE STRING "The phase of scripts/build-optimized: generate, use, or empty")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
# Fused multiply-add would make stage output depend on the processor.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off)

include(cmake/dependencies.cmake)
include(cmake/programs.cmake)
include(cmake/targets.cmake)
include(cmake/stage_package.cmake)
enable_testing()

file(GLOB components CONFIGURE_DEPENDS
  bench/emulator/CMakeLists.txt bench/transport/CMakeLists.txt
  src/*/CMakeLists.txt stages/*/CMakeLists.txt sim/CMakeLists.txt bench/CMakeLists.txt tests/*/CMakeLists.txt
  experiments/*/CMakeLists.txt)
foreach(component ${components})
  cmake_path(GET component PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()
# The shared client library contains these. Without interposition, their code is the same as in an executable.
foreach(name access base capture client config lanes packet_parsing reassembly routing runtime tap transport)
  set_target_properties(eagerpipe_${name} PROPERTIES POSITION_INDEPENDENT_CODE ON)
  target_compile_options(eagerpipe_${name} PRIVATE -fno-semantic-interposition)
endforeach()
add_subdirectory(packaging)
