chunkwise_library(runtime cw_program)
