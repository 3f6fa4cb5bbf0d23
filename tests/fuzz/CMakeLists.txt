# libFuzzer programs for the decoders that read other processes' bytes; see `./dev fuzz`.
if(NOT CHUNKWISE_SANITIZE)
  return()
endif()

foreach(library base io storage program runtime api)
  target_compile_options(cw_${library} PRIVATE -fsanitize-coverage=inline-8bit-counters,pc-table)
endforeach()

add_custom_target(fuzzers)
foreach(name wire segment value reply request)
  add_executable(fuzz_${name} EXCLUDE_FROM_ALL decoders/${name}.cpp decoders/harness.cpp)
  target_include_directories(fuzz_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  target_link_libraries(fuzz_${name} PRIVATE cw_api cw_runtime cw_storage cw_cluster)
  add_dependencies(fuzzers fuzz_${name})
endforeach()
