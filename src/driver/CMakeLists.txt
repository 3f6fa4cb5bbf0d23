if(TARGET cw_analysis AND TARGET cw_codegen)
  chunkwise_library(driver cw_frontend cw_analysis cw_codegen cw_cpython)
endif()
