chunkwise_library(storage cw_io absl::flat_hash_map zstd TEST_LIBRARIES cw_sim)
