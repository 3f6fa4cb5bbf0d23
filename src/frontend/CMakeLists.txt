chunkwise_library(frontend cw_cpython)

# The models are compiled into the program as one string.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS models.py)
file(READ models.py models)
file(CONFIGURE OUTPUT models.inc CONTENT "R\"python(@models@)python\"\n" @ONLY)
target_include_directories(cw_frontend PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
