# The runner for long campaigns shares everything but its main with the test.
file(GLOB sources CONFIGURE_DEPENDS world/*.cpp)
add_library(simulated_world STATIC ${sources})
target_include_directories(simulated_world PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulated_world PUBLIC cw_balance cw_jobs cw_sim)
if(NOT CHUNKWISE_SANITIZE)
  target_link_libraries(simulated_world PUBLIC mimalloc)
endif()

add_executable(simulate runner/main.cpp)
target_link_libraries(simulate PRIVATE simulated_world)

add_executable(simulate_scale scale/ballast.cpp scale/main.cpp scale/meter.cpp
               scale/slow_phases.cpp scale/traffic.cpp scale/trial.cpp)
target_link_libraries(simulate_scale PRIVATE simulated_world)

chunkwise_test(simulation simulated_world)
add_test(NAME simulate_scale COMMAND simulate_scale 80 load rest jobs writes kill-relay kill-leader grow
                                     --ranges-per-node 4 --range-bytes 2000000 --longest-wait 2)
if(NOT CHUNKWISE_SANITIZE)
  add_test(NAME simulate_slow_links COMMAND simulate_scale 80 writes slow-follower-link slow-relay-link slow-leader-link
                                            --direct-nodes 2 --batches 100 --longest-wait 3)
  # So many replicas on a node that its heartbeats have only their changes.
  add_test(NAME simulate_election COMMAND simulate_scale 40 both kill-leader --ranges-per-node 15 --batches 50 --jobs 2
                                          --patience 2 --share-layouts --longest-wait 1.2)
  add_test(NAME simulate_mass_start COMMAND simulate_scale 1000 load --ranges-per-node 1 --longest-phase 20)
endif()
