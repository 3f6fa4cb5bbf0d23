# A runner is the zygote of one minor version of Python (docs/guide/environments.md). It is compiled with
# that version's headers, and gets its libpython from the environment that a node starts it in.
set(CHUNKWISE_PYTHONS "" CACHE STRING "Prefixes of newer Pythons, each with headers and libpython")

set(python_targets cw_cpython cw_frontend cw_pass cw_collections cw_driver cw_zygote)
set(runner_sources "")
set(runner_includes "")
set(runner_libraries "")
foreach(target IN LISTS python_targets)
  get_target_property(sources ${target} SOURCES)
  get_target_property(libraries ${target} LINK_LIBRARIES)
  get_target_property(folder ${target} BINARY_DIR)
  list(APPEND runner_sources ${sources})
  list(APPEND runner_libraries ${libraries})
  list(APPEND runner_includes ${folder})
endforeach()
list(REMOVE_ITEM runner_libraries ${python_targets} embedded_python)

add_custom_target(runners)
add_custom_target(differential_runners)

# chunkwise_runner(VERSION LIBRARY...) links bin/chunkwise-pythonVERSION.
function(chunkwise_runner version)
  set(name chunkwise-python${version})
  add_executable(${name} EXCLUDE_FROM_ALL src/worker/runner_main.cpp)
  target_link_libraries(${name} PRIVATE ${ARGN})
  target_link_options(${name} PRIVATE "LINKER:--gc-sections")
  # An environment's own libstdc++ and OpenSSL must come first, so the node gives the path.
  set_target_properties(${name} PROPERTIES SKIP_BUILD_RPATH ON)
  add_dependencies(runners ${name})
endfunction()

# Other releases of 3.11 need nothing compiled again.
list(TRANSFORM python_targets REPLACE ".+" "$<TARGET_FILE:\\0>" OUTPUT_VARIABLE archives)
chunkwise_runner(3.11 ${archives} ${runner_libraries} python3.11)

foreach(prefix IN LISTS CHUNKWISE_PYTHONS)
  file(GLOB headers ${prefix}/include/python3.??)
  string(REGEX MATCH "3\\.[0-9]+$" version "${headers}")
  if(NOT version)
    message(WARNING "${prefix} has no headers of Python, so it gets no runner")
    continue()
  endif()
  set(library cw_python${version})
  add_library(${library} STATIC EXCLUDE_FROM_ALL ${runner_sources})
  # Or clang-tidy would check each file once for each version.
  set_target_properties(${library} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  target_precompile_headers(${library} PRIVATE <pybind11/pybind11.h> <fmt/format.h> <fmt/ranges.h>
                            <chrono> <map> <ranges> <set> <span> <variant>)
  target_include_directories(${library} PRIVATE ${runner_includes})
  target_include_directories(${library} SYSTEM PUBLIC ${headers})
  target_compile_definitions(${library} PRIVATE CHUNKWISE_PYTHON="")
  # What newer versions offer in place of these, 3.11 lacks.
  target_compile_options(${library} PUBLIC -Wno-deprecated-declarations)
  target_link_libraries(${library} PUBLIC ${runner_libraries}
                        -Wl,${prefix}/lib/libpython${version}.so)
  chunkwise_runner(${version} ${library})

  get_target_property(sources differential_runner SOURCES)
  list(TRANSFORM sources PREPEND tests/differential/)
  add_executable(differential_runner${version} EXCLUDE_FROM_ALL ${sources})
  target_link_libraries(differential_runner${version} PRIVATE ${library})
  get_target_property(options differential_runner LINK_OPTIONS)
  set_target_properties(differential_runner${version} PROPERTIES BUILD_RPATH ${prefix}/lib
                        LINK_OPTIONS "${options}"
                        EXPORT_COMPILE_COMMANDS OFF)
  add_dependencies(differential_runners differential_runner${version})
endforeach()
