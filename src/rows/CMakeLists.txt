chunkwise_library(rows cw_base)
