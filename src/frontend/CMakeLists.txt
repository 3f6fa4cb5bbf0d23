chunkwise_library(frontend cw_plan cw_cpython)

chunkwise_embed_python(models containers reductions statistics iterators inner_iterators moments
                       held positions ranks scoring methods draws)
target_include_directories(cw_frontend PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
