chunkwise_library(cpython cw_runtime embedded_python absl::inlined_vector)
