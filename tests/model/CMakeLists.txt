add_test(NAME model COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh)
