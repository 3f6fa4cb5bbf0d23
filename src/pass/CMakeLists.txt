chunkwise_library(pass cw_frontend cw_codegen)
