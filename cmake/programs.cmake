# Link-time optimization and a heap in huge pages, for the programs whose speed matters; see journal/data-path-cost.md.
# Objects also hold machine code, so that the many test programs link quickly. Sanitizers need their own allocator.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_BUILD_TYPE STREQUAL Release
    AND NOT CMAKE_CXX_FLAGS_RELEASE MATCHES sanitize)
  set(EAGERPIPE_IS_OPTIMIZED ON)
endif()
if(EAGERPIPE_IS_OPTIMIZED AND EAGERPIPE_LTO)
  if(EAGERPIPE_PROFILE)
    add_compile_options(-flto)
    add_link_options(-flto=auto)
  else()
    add_compile_options(-flto -ffat-lto-objects)
    add_link_options($<IF:$<BOOL:$<TARGET_PROPERTY:EAGERPIPE_USES_LTO>>,-flto=auto,-fno-lto>)
  endif()
  # The linker would keep only one of the inline functions of two types with one name.
  add_link_options(-Werror=odr)
endif()
if(EAGERPIPE_PROFILE STREQUAL generate)
  set(profile_options -fprofile-generate)
elseif(EAGERPIPE_PROFILE STREQUAL use)
  # Threads race on the counters. Code that the training does not run, such as recovery, must not be optimized for size.
  # Loops over packets have most of the counts, so the default threshold would leave the code per chunk cold.
  set(profile_options -fprofile-use -fprofile-correction -fprofile-partial-training -Wno-missing-profile
    --param=hot-bb-count-ws-permille=999)
endif()
add_compile_options(${profile_options})
add_link_options(${profile_options})

function(eagerpipe_use_huge_page_heap program)
  if(EAGERPIPE_IS_OPTIMIZED)
    target_sources(${program} PRIVATE ${PROJECT_SOURCE_DIR}/cmake/allocator_options.cpp)
    target_link_libraries(${program} PRIVATE PkgConfig::jemalloc)
  endif()
endfunction()

function(eagerpipe_optimize_program program)
  set_target_properties(${program} PROPERTIES EAGERPIPE_USES_LTO ON)
  eagerpipe_use_huge_page_heap(${program})
  if(EAGERPIPE_PROFILE STREQUAL generate)
    target_sources(${program} PRIVATE ${PROJECT_SOURCE_DIR}/cmake/profile_writer.cpp)
  endif()
endfunction()
