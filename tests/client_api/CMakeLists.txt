add_executable(promise_client promise_client.cpp)
target_link_libraries(promise_client PRIVATE eagerpipe::client)
set_target_properties(promise_client PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

add_executable(reread_client reread_client.cpp)
target_link_libraries(reread_client PRIVATE eagerpipe::client)
set_target_properties(reread_client PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

add_executable(polling_client polling_client.cpp)
target_link_libraries(polling_client PRIVATE eagerpipe::client)
set_target_properties(polling_client PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

add_executable(tap_client tap_client.cpp)
target_link_libraries(tap_client PRIVATE eagerpipe::client)
set_target_properties(tap_client PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

add_executable(cursor_client cursor_client.cpp)
target_link_libraries(cursor_client PRIVATE eagerpipe::client)
set_target_properties(cursor_client PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
