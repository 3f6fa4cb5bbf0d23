chunkwise_library(log cw_io TEST_LIBRARIES cw_sim)
