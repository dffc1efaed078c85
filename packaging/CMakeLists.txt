# The default component is the Debian package. The tarball adds the component `bundled`: etcd, and every shared library
# except the C and C++ runtimes.
set_target_properties(eagerpipe eagerpipe-bench PROPERTIES INSTALL_RPATH "$ORIGIN/../lib/eagerpipe")
foreach(program eagerpipe eagerpipe-bench)
  # Unlike RUNPATH, RPATH also applies to the libraries' own dependencies.
  target_link_options(${program} PRIVATE LINKER:--disable-new-dtags)
endforeach()

install(TARGETS eagerpipe eagerpipe-bench RUNTIME_DEPENDENCY_SET libraries)
function(install_unit unit state_directory config_name)
  configure_file(eagerpipe.service.in ${unit} @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${unit} DESTINATION lib/systemd/system)
endfunction()
install_unit(eagerpipe.service eagerpipe node)
# For further nodes of a machine, such as reassembly beside ingress.
install_unit(eagerpipe@.service eagerpipe-%i %i)
install(FILES eagerpipe-send@.service eagerpipe-export@.service DESTINATION lib/systemd/system)
install(FILES copyright ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/eagerpipe)
# Code from the headers of these packages is compiled into the programs, so even the Debian package needs their notices.
# They are optional so that `cmake --install` works on other distributions.
foreach(package libabsl-dev libboost1.81-dev libcereal-dev libcli11-dev libcpp-httplib-dev libfmt-dev libspdlog-dev
    libtomlplusplus-dev liburing-dev libxxhash-dev nlohmann-json3-dev prometheus-cpp-dev)
  install(FILES /usr/share/doc/${package}/copyright DESTINATION share/doc/eagerpipe/licenses/${package} OPTIONAL)
endforeach()
# The pages link to these directories, and to single files of the others.
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples ${PROJECT_SOURCE_DIR}/clients
  ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/journal ${PROJECT_SOURCE_DIR}/experiments
  DESTINATION share/doc/eagerpipe PATTERN __pycache__ EXCLUDE)
file(GLOB pages ${PROJECT_SOURCE_DIR}/docs/*.md)
foreach(page ${pages})
  file(READ ${page} text)
  string(REGEX MATCHALL "\\(\\.\\./(bench|src|stages)/[^)#]+" links "${text}")
  list(TRANSFORM links REPLACE "^\\(\\.\\./" "")
  foreach(path ${links})
    cmake_path(GET path PARENT_PATH directory)
    install(FILES ${PROJECT_SOURCE_DIR}/${path} DESTINATION share/doc/eagerpipe/${directory})
  endforeach()
endforeach()
install(DIRECTORY ${PROJECT_SOURCE_DIR}/bench/scenarios ${PROJECT_SOURCE_DIR}/bench/topologies DESTINATION share/eagerpipe)

find_program(etcd_program etcd REQUIRED)
install(PROGRAMS ${etcd_program} TYPE BIN COMPONENT bundled EXCLUDE_FROM_ALL)
install(RUNTIME_DEPENDENCY_SET libraries
  PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|m|dl|pthread|resolv|rt|gcc_s|stdc\\+\\+)\\.so"
  DESTINATION lib/eagerpipe COMPONENT bundled EXCLUDE_FROM_ALL)
install(SCRIPT install_licenses.cmake COMPONENT bundled EXCLUDE_FROM_ALL)

set(CPACK_PACKAGE_CONTACT "eagerpipe maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Distributed exactly-once pipeline for packet-capture streams")
set(CPACK_PACKAGE_DESCRIPTION "eagerpipe turns packet captures into classified flows and protocol events, as
JSON Lines. This package has the node and its commands, the scenario runner,
the client libraries and the headers for stage plugins.")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/cpack)
set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_SOURCE_DIR}/cpack_config.cmake)
set(CPACK_GENERATOR DEB TGZ)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# Only controllers and `up` need etcd. A recommended package would be installed and started on every node.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS etcd-server)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
include(CPack)
