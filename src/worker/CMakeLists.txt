# Only the zygote and its children have Python, and each runner has its own build of those files.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
file(GLOB with_python zygote.cpp driver_process.cpp worker_process.cpp rehearsal.cpp)
list(REMOVE_ITEM sources ${with_python} ${CMAKE_CURRENT_SOURCE_DIR}/runner_main.cpp)

file(GLOB_RECURSE stamped CONFIGURE_DEPENDS ../*.cpp ../*.h ../*.py)
add_custom_command(OUTPUT build_stamp.cpp DEPENDS ${stamped}
                   COMMAND ${CMAKE_COMMAND} -DSOURCES=${PROJECT_SOURCE_DIR}/src
                   -DVERSION=${PROJECT_VERSION} -DOUTPUT=build_stamp.cpp
                   -P ${PROJECT_SOURCE_DIR}/cmake/build_stamp.cmake)

add_library(cw_worker STATIC ${sources} build_stamp.cpp)
target_link_libraries(cw_worker PUBLIC cw_jobs cw_codegen absl::strings absl::time seccomp)
target_compile_definitions(cw_worker PUBLIC CHUNKWISE_PYTHON_STDLIB="${Python3_STDLIB}"
                           CHUNKWISE_PYTHON_VERSION="${Python3_VERSION}"
                           CHUNKWISE_SYSTEM_LIBRARIES="/usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}")
if(NOT CHUNKWISE_SANITIZE)
  target_link_libraries(cw_worker PUBLIC mimalloc) # It replaces malloc; see heap.h.
endif()

add_library(cw_zygote STATIC ${with_python})
target_link_libraries(cw_zygote PUBLIC cw_worker cw_driver)
chunkwise_test(worker cw_zygote)
