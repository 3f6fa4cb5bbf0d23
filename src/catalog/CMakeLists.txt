chunkwise_library(catalog cw_base)

add_executable(planner_bench EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/bench/planner/planner_bench.cpp)
target_link_libraries(planner_bench PRIVATE cw_catalog)
