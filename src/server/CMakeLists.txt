# What both sides of the HTTP API share, and a client of it.
file(GLOB sources CONFIGURE_DEPENDS api/*.cpp)
add_library(cw_api STATIC ${sources})
target_link_libraries(cw_api PUBLIC cw_io nlohmann_json::nlohmann_json absl::strings
                      PRIVATE absl::time Boost::headers simdjson::simdjson)
chunkwise_test(api cw_api)

file(GLOB sources CONFIGURE_DEPENDS *.cpp audit/*.cpp backup/*.cpp http/*.cpp jobs/*.cpp routes/*.cpp
     streams/*.cpp)
add_library(cw_server STATIC ${sources})
target_link_libraries(cw_server PUBLIC cw_api cw_balance cw_jobs cw_worker absl::time
                      PRIVATE simdjson::simdjson prometheus-cpp-core ${CJOSE_LIBRARY} ${CURL_LIBRARY}
                              ${RDKAFKA_LIBRARY})
chunkwise_precompile(cw_server)
chunkwise_test(server cw_server)

# The web page's files are compiled into the program.
file(GLOB web_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/web web/*)
set(entries "")
foreach(name IN LISTS web_files)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS web/${name})
  file(READ web/${name} text)
  string(APPEND entries "{\"${name}\", R\"web(${text})web\"},\n")
endforeach()
file(CONFIGURE OUTPUT web_files.inc CONTENT "@entries@" @ONLY)
target_include_directories(cw_server PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
