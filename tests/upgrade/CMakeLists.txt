# chunkwise-next stands for the release after this one. It costs one small file and a second link.
if(CHUNKWISE_SANITIZE)
  return()
endif()
add_executable(chunkwise-next next_release.cpp $<TARGET_OBJECTS:chunkwise>)
get_target_property(libraries chunkwise LINK_LIBRARIES)
target_link_libraries(chunkwise-next PRIVATE ${libraries})
add_dependencies(chunkwise-next chunkwise)
target_link_options(chunkwise-next PRIVATE LINKER:--strip-debug)
foreach(type 8Software 4jobs9SentOrder)
  target_link_options(chunkwise-next PRIVATE LINKER:--wrap=_ZNK9chunkwise${type}4saveERNS_7EncoderE
                      LINKER:--wrap=_ZN9chunkwise${type}4loadERNS_7DecoderE)
endforeach()
