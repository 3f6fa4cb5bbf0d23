option(CHUNKWISE_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

# Fused multiply-add would change float results from CPython's.
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -ffp-contract=off -g1
                    -ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
# Debian's static libpython, the fast one, is not position independent.
add_link_options(-fuse-ld=lld-19 -no-pie)
# A copy of bin/ finds shared libraries in a lib/ beside it, on machines without the packages.
set(CMAKE_BUILD_RPATH "$ORIGIN/../lib")
add_link_options("LINKER:--disable-new-dtags" "LINKER:--as-needed")

if(CHUNKWISE_SANITIZE)
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all -Wno-pass-failed)
  # These cost about a fifth of the build, and AddressSanitizer reports the harm that they foresee.
  add_compile_options(-fno-sanitize=null,object-size,vptr,function)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=address,undefined)
else()
  add_compile_options(-O2)
endif()
