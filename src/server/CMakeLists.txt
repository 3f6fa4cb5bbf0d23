find_package(nlohmann_json REQUIRED)
find_package(simdjson REQUIRED)

# What both sides of the HTTP API share, and a client of it.
file(GLOB sources CONFIGURE_DEPENDS api/*.cpp)
add_library(cw_api STATIC ${sources})
target_link_libraries(cw_api PUBLIC cw_io nlohmann_json::nlohmann_json absl::strings
                      PRIVATE absl::time Boost::headers simdjson::simdjson)
chunkwise_test(api cw_api)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(cw_server STATIC ${sources})
target_link_libraries(cw_server PUBLIC cw_api cw_balance cw_jobs cw_worker)
