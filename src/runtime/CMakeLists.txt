chunkwise_library(runtime cw_program cw_rows OpenSSL::Crypto)
