chunkwise_library(ingest cw_cluster zstd TEST_LIBRARIES cw_sim)
