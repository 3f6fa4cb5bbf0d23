#include <gtest/gtest.h>

#include "worker/zygote.h"

// A job at its memory limit must see an allocation fail, where the sanitizer would end the process.
extern "C" const char* __asan_default_options() {  // NOLINT(bugprone-reserved-identifier)
  return "allocator_may_return_null=1";
}

int main(int argc, char** argv) {
  chunkwise::run_zygote_if_asked(argc, argv);
  testing::InitGoogleTest(&argc, argv);
  return RUN_ALL_TESTS();
}
