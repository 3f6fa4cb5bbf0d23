chunkwise_library(cpython cw_runtime embedded_python absl::flat_hash_map absl::inlined_vector)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS listed_calls.py)
file(READ listed_calls.py text)
file(CONFIGURE OUTPUT listed_calls.inc CONTENT "R\"python(@text@)python\"\n" @ONLY)
set_property(SOURCE package_calls.cpp PROPERTY INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR})
