file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(chunkwise ${sources})
target_link_libraries(chunkwise PRIVATE cw_server cw_zygote CLI11::CLI11 csv z zstd)
chunkwise_precompile(chunkwise)
set_source_files_properties(main.cpp PROPERTIES COMPILE_DEFINITIONS
                            CHUNKWISE_VERSION="${PROJECT_VERSION}")
