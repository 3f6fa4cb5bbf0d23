chunkwise_library(program cw_base Boost::headers)
