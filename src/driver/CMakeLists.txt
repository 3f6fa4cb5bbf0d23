chunkwise_library(driver cw_frontend cw_analysis cw_codegen cw_cpython absl::flat_hash_map)
