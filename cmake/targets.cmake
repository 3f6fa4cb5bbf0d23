# chunkwise_precompile(TARGET [HEADER...]) parses the usual headers once for a sanitized target.
# The ordinary build does without, so that it finds a missing #include.
function(chunkwise_precompile target)
  get_target_property(sources ${target} SOURCES)
  list(LENGTH sources count)
  if(NOT CHUNKWISE_SANITIZE OR count LESS 5)
    return()
  endif()
  if(target MATCHES "^cw_(cpython|frontend|pass|collections|driver)$")
    target_precompile_headers(${target} PRIVATE <pybind11/pybind11.h>)
  endif()
  target_precompile_headers(${target} PRIVATE ${ARGN} <fmt/format.h> <algorithm> <chrono> <cmath>
                            <coroutine> <deque> <functional> <map> <memory> <optional> <ranges> <set>
                            <span> <variant> <vector>)
  # Or the compiler cache's copy would be refused in a new clone.
  target_compile_options(${target} PRIVATE "SHELL:-Xclang -fno-pch-timestamp")
endfunction()

# chunkwise_library(NAME DEPENDENCY...) builds the current folder as cw_NAME, and the C++ files in
# tests/NAME as the test program NAME_test. TEST_LIBRARIES are linked to the tests alone.
function(chunkwise_library name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" TEST_LIBRARIES)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(cw_${name} STATIC ${sources})
  target_include_directories(cw_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(cw_${name} PUBLIC ${arg_UNPARSED_ARGUMENTS})
  chunkwise_precompile(cw_${name})
  chunkwise_test(${name} cw_${name} ${arg_TEST_LIBRARIES})
endfunction()

# chunkwise_test(NAME DEPENDENCY...) builds the C++ files in tests/NAME as NAME_test.
function(chunkwise_test name)
  file(GLOB sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cpp)
  if(NOT sources)
    return()
  endif()
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_test PRIVATE CHUNKWISE_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main rapidcheck)
  chunkwise_precompile(${name}_test <gmock/gmock.h>)
  # The slowest programs would otherwise keep one core busy long after the rest are done.
  set(shards 4)
  if(name MATCHES "^(jobs|log)$")
    set(shards 64)
  elseif(name MATCHES "^(balance|codegen|ingest|simulation|storage)$")
    set(shards 16)
  endif()
  math(EXPR last "${shards} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${name}.${shard} COMMAND ${name}_test --gtest_brief=1)
    set_tests_properties(${name}.${shard} PROPERTIES
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${shards};GTEST_SHARD_INDEX=${shard}")
    # These have the longest single tests, so they start first.
    if(name MATCHES "^(jobs|simulation)$")
      set_tests_properties(${name}.${shard} PROPERTIES COST 100)
    endif()
  endforeach()
endfunction()

# chunkwise_embed_python(FOLDER PART...) joins the files FOLDER/PART.py, without their imports of
# each other, into the C++ string FOLDER.inc.
function(chunkwise_embed_python folder)
  set(joined "")
  foreach(part IN LISTS ARGN)
    cmake_path(ABSOLUTE_PATH part BASE_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/${folder})
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${part}.py)
    file(READ ${part}.py text)
    string(REGEX REPLACE "\nfrom \\.[a-z_]* import (\\([^)]*\\)|[^\n]*)" "" text "${text}")
    string(APPEND joined "${text}")
  endforeach()
  file(CONFIGURE OUTPUT ${folder}.inc CONTENT "R\"python(@joined@)python\"\n" @ONLY)
endfunction()
