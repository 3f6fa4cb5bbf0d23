chunkwise_library(driver cw_frontend cw_analysis cw_codegen cw_cpython absl::flat_hash_map)

# This build's client sends this text with each job, so the zygote compiles it beforehand.
set(support ${PROJECT_SOURCE_DIR}/python/chunkwise/packing/support.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${support})
file(READ ${support} text)
file(CONFIGURE OUTPUT support.inc CONTENT "R\"python(@text@)python\"\n" @ONLY)
set_source_files_properties(support.cpp PROPERTIES INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR})
