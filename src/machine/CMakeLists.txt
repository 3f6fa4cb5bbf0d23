chunkwise_library(machine cw_runtime pcre2-8 xxhash absl::flat_hash_map absl::strings OpenSSL::Crypto z)
