cmake_minimum_required(VERSION 3.25)
project(chunkwise VERSION 0.7.0 LANGUAGES C CXX)

include(cmake/options.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
enable_testing()

# Each folder includes only from folders before it.
set(CHUNKWISE_FOLDERS
    base rows io log storage catalog cluster ingest balance
    program runtime cpython machine codegen analysis transform plan frontend pass collections driver
    exchange jobs worker server cli)
foreach(folder IN LISTS CHUNKWISE_FOLDERS)
  add_subdirectory(src/${folder})
endforeach()

file(GLOB extra_lists CONFIGURE_DEPENDS tests/*/CMakeLists.txt bench/CMakeLists.txt)
foreach(list IN LISTS extra_lists)
  cmake_path(GET list PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

include(cmake/runners.cmake)

add_library(tidy_own_code MODULE EXCLUDE_FROM_ALL tools/tidy_own_code.cpp)
target_include_directories(tidy_own_code SYSTEM PRIVATE ${LLVM_INCLUDE_DIRS})
set_target_properties(tidy_own_code PROPERTIES LINK_OPTIONS "")
