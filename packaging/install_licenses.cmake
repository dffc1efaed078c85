# Runs after the component `bundled` is installed, and adds the copyright file of each Debian package that it comes from.
set(destination ${CMAKE_INSTALL_PREFIX}/share/doc/eagerpipe/licenses)
file(GLOB patterns RELATIVE $ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/lib/eagerpipe $ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/lib/eagerpipe/*)
list(TRANSFORM patterns PREPEND "*/")
execute_process(COMMAND dpkg-query --search ${patterns} */bin/etcd OUTPUT_VARIABLE owners COMMAND_ERROR_IS_FATAL ANY)
string(REGEX REPLACE "[:,][^\n]*\n" ";" packages "${owners}")
string(REGEX REPLACE ";$" "" packages "${packages}")
list(REMOVE_DUPLICATES packages)
foreach(package ${packages})
  file(INSTALL /usr/share/doc/${package}/copyright DESTINATION ${destination}/${package})
endforeach()
# The copyright files refer to these texts.
file(INSTALL /usr/share/common-licenses DESTINATION ${destination})
