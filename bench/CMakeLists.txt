add_library(txns STATIC generator/generated_table.cpp generator/txns.cpp generator/payments.cpp
                        generator/payment_texts.cpp)
target_include_directories(txns PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(txns PUBLIC cw_base absl::strings)

add_executable(generate_txns generator/main.cpp)
target_link_libraries(generate_txns PRIVATE txns cw_api CLI11::CLI11)

add_executable(exact_answers answers/main.cpp answers/jobs.cpp answers/snapshots.cpp)
target_link_libraries(exact_answers PRIVATE txns nlohmann_json::nlohmann_json)

add_executable(storage_bench storage_bench.cpp)
target_link_libraries(storage_bench PRIVATE txns cw_storage cw_sim)

add_executable(log_bench log_bench.cpp)
target_link_libraries(log_bench PRIVATE cw_log)

add_executable(leader_bench leader_bench.cpp)
target_link_libraries(leader_bench PRIVATE cw_balance)

add_executable(planner_bench planner_bench.cpp)
target_link_libraries(planner_bench PRIVATE cw_catalog)

add_executable(native_bench native_bench.cpp generator/stored_pieces.cpp)
target_link_libraries(native_bench PRIVATE txns cw_zygote CLI11::CLI11)
