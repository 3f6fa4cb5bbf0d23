file(GLOB sources CONFIGURE_DEPENDS *.cpp real/*.cpp)
add_library(cw_io STATIC ${sources})
target_link_libraries(cw_io PUBLIC cw_base absl::cleanup Threads::Threads
                      PRIVATE absl::strings Boost::headers OpenSSL::SSL)

# Only tests link the simulator.
file(GLOB sources CONFIGURE_DEPENDS sim/*.cpp)
add_library(cw_sim STATIC ${sources})
target_link_libraries(cw_sim PUBLIC cw_io PRIVATE absl::flat_hash_map)

chunkwise_test(io cw_sim)
