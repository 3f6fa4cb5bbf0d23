chunkwise_library(catalog cw_base)
