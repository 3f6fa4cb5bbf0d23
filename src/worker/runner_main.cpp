// chunkwise-python3.N, the zygote of environments with that version of Python.
#include <dlfcn.h>
#include <execinfo.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <span>
#include <string_view>

#include "worker/build_stamp.h"
#include "worker/messages.h"
#include "worker/zygote.h"

// It takes the place of the C library's in the packages. Arrow would crash, or wait for ever, if it
// learnt that the sandbox allows no thread.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes,
                              void* (*body)(void*), void* argument) noexcept {
  std::array<void*, 4> callers{};
  for (void* caller : std::span(callers).first(backtrace(callers.data(), callers.size()))) {
    Dl_info library{};
    if (dladdr(caller, &library) != 0 &&
        std::string_view(library.dli_fname).find("/libarrow") != std::string_view::npos) {
      _exit(chunkwise::worker::kExitArrowThread);
    }
  }
  static auto* const real =
      reinterpret_cast<decltype(pthread_create)*>(dlsym(RTLD_NEXT, "pthread_create"));
  return real(thread, attributes, body, argument);
}

int main(int argc, char** argv) {
  if (argc == 2 && std::string_view(argv[1]) == chunkwise::worker::kStampArgument) {
    std::fputs(chunkwise::worker::kBuildStamp, stdout);
    return 0;
  }
  close(chunkwise::worker::kRunnerDescriptor);
  chunkwise::run_zygote_if_asked(argc, argv);
  std::fputs("this program is started by a node; see the setting python_environments\n", stderr);
  return 2;
}
