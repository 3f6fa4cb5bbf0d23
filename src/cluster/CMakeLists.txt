chunkwise_library(cluster cw_log cw_storage TEST_LIBRARIES cw_sim absl::strings)
