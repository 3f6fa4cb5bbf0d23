chunkwise_library(jobs cw_catalog cw_exchange cw_ingest OpenSSL::Crypto TEST_LIBRARIES cw_sim)
