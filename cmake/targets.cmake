include(GoogleTest)

# Defines the static library eagerpipe_NAME from every source below the current directory. Further arguments are its
# dependencies.
function(eagerpipe_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(eagerpipe_${name} STATIC ${sources})
  target_include_directories(eagerpipe_${name}
    PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(eagerpipe_${name} PUBLIC ${ARGN})
endfunction()

# Defines the GoogleTest program NAME_test from every source below the current directory. Further arguments are its
# dependencies. With EAGERPIPE_SEPARATE_TEST_CASES, CTest runs its cases in parallel.
function(eagerpipe_add_test name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_compile_definitions(${name}_test PRIVATE EAGERPIPE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  if(DEFINED EAGERPIPE_SEPARATE_TEST_CASES)
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}. NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
  else()
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()

# Defines the libFuzzer program NAME_fuzzer from NAME_fuzzer.cpp. It needs Clang, so other presets do not build
# it, but list it in compile_commands.json for clang-tidy.
function(eagerpipe_add_fuzzer name)
  if(EAGERPIPE_FUZZ)
    add_executable(${name}_fuzzer ${name}_fuzzer.cpp)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name}_fuzzer OBJECT EXCLUDE_FROM_ALL ${name}_fuzzer.cpp)
  endif()
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
endfunction()
