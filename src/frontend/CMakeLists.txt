chunkwise_library(frontend cw_analysis cw_cpython)

# The models are compiled into the program as one string.
set(models "")
foreach(part containers reductions statistics iterators inner_iterators moments held positions ranks)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS models/${part}.py)
  file(READ models/${part}.py text)
  string(REGEX REPLACE "\nfrom \\.[^\n]*" "" text "${text}")
  string(APPEND models "${text}")
endforeach()
file(CONFIGURE OUTPUT models.inc CONTENT "R\"python(@models@)python\"\n" @ONLY)
target_include_directories(cw_frontend PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
