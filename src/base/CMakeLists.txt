chunkwise_library(base fmt::fmt simdjson::simdjson spdlog::spdlog xxhash zstd)
