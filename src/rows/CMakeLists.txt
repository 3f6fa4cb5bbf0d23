chunkwise_library(rows cw_base absl::flat_hash_map)
