chunkwise_library(base absl::hash Boost::headers fmt::fmt simdjson::simdjson spdlog::spdlog xxhash zstd)

# The module that this release's client sends with each job, joined as `support_text` joins it.
set(support "")
foreach(part members rows hashes tracebacks recipes describing rebuilding messages modules originals
             local_definitions job_changes crossing returning checking)
  set(path ${PROJECT_SOURCE_DIR}/python/chunkwise/packing/support/${part}.py)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  file(READ ${path} text)
  string(REGEX REPLACE "\nfrom \\.[a-z_]+ import (\\([^)]*\\)|[^\n]*)" "\n" text "${text}")
  string(APPEND support "${text}")
endforeach()
string(SHA256 digest "${support}")
file(CONFIGURE OUTPUT support_text.inc CONTENT "R\"python(@support@)python\"\n" @ONLY)
file(CONFIGURE OUTPUT support_digest.inc CONTENT "\"@digest@\"\n" @ONLY)
target_include_directories(cw_base PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
