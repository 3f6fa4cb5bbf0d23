chunkwise_library(base fmt::fmt spdlog::spdlog xxhash zstd)
