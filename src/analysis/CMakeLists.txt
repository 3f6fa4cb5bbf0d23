chunkwise_library(analysis cw_runtime absl::node_hash_map)
