# A script that writes OUTPUT, the source of worker/build_stamp.h, from the files under SOURCES
# and the VERSION.
file(GLOB_RECURSE files ${SOURCES}/*.cpp ${SOURCES}/*.h ${SOURCES}/*.py)
foreach(file IN LISTS files)
  file(MD5 ${file} digest)
  string(MD5 stamp "${stamp}${digest}")
endforeach()
string(SUBSTRING ${stamp} 0 16 stamp)
file(WRITE ${OUTPUT} "#include \"worker/build_stamp.h\"\n"
                     "const char* const chunkwise::worker::kBuildStamp = \"${VERSION}+${stamp}\";\n")
