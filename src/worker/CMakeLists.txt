chunkwise_library(worker cw_jobs cw_driver cw_codegen seccomp)
target_compile_definitions(cw_worker PUBLIC CHUNKWISE_PYTHON_STDLIB="${Python3_STDLIB}"
                           CHUNKWISE_PYTHON_VERSION="${Python3_VERSION}"
                           CHUNKWISE_SYSTEM_LIBRARIES="/usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}")
if(NOT CHUNKWISE_SANITIZE)
  target_link_libraries(cw_worker PUBLIC mimalloc) # It replaces malloc; see heap.h.
endif()
