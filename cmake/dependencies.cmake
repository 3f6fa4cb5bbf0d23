find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(LLVM 19.1 REQUIRED CONFIG HINTS /usr/lib/llvm-19/cmake)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(simdjson REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_library(CJOSE_LIBRARY cjose REQUIRED)
find_library(CURL_LIBRARY curl REQUIRED)
find_library(RDKAFKA_LIBRARY rdkafka REQUIRED)

# The reference for every answer is the system's CPython, whatever else is on PATH.
set(Python3_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The CPython to embed")
set(Python3_USE_STATIC_LIBS ON)
find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter Development.Embed)
if(NOT Python3_VERSION_MINOR EQUAL 11)
  message(FATAL_ERROR "Chunkwise embeds CPython 3.11, whose objects and arithmetic it follows exactly, "
                      "and ${Python3_EXECUTABLE} is ${Python3_VERSION}. Build on Debian 12, or give a 3.11 "
                      "with a static library as -DPython3_EXECUTABLE=PATH.")
endif()
add_library(embedded_python INTERFACE)
target_link_libraries(embedded_python INTERFACE Python3::Python expat z m)
# Extension modules of the standard library find the interpreter's symbols in the executable.
target_link_options(embedded_python INTERFACE "LINKER:--export-dynamic-symbol=Py*"
                    "LINKER:--export-dynamic-symbol=_Py*")
target_compile_definitions(embedded_python INTERFACE CHUNKWISE_PYTHON="${Python3_EXECUTABLE}")
