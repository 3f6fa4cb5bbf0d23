chunkwise_library(cpython cw_runtime embedded_python absl::flat_hash_map absl::inlined_vector)

chunkwise_embed_python(package_support listed_calls values sums changes scoring patches twins
                       ../../../python/chunkwise/packing/package_edits)
set(shared ${PROJECT_SOURCE_DIR}/python/chunkwise/packing/support)
chunkwise_embed_python(rows ${shared}/members ${shared}/rows)
chunkwise_embed_python(package_rows ${shared}/of_packages ${shared}/package_memory
                       ${shared}/package_makers ${shared}/package_parts ${shared}/package_rows)
set_property(SOURCE package_calls.cpp rows.cpp PROPERTY INCLUDE_DIRECTORIES
                                                        ${CMAKE_CURRENT_BINARY_DIR})
