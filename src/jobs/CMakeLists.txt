chunkwise_library(jobs cw_catalog cw_ingest TEST_LIBRARIES cw_sim)
