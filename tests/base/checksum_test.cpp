#include "base/checksum.h"

#include <gtest/gtest.h>

#include <string>

#if defined(__x86_64__)
#include <cpuid.h>
#include <immintrin.h>

namespace chunkwise {
namespace {

bool can_tell_state_in_use() {
  constexpr unsigned kStateLeaf = 13;
  constexpr unsigned kHasInUseBits = 4;
  unsigned a = 0, b = 0, c = 0, d = 0;  // NOLINT(readability-isolate-declaration)
  return __builtin_cpu_supports("avx") && __get_cpuid_count(kStateLeaf, 1, &a, &b, &c, &d) != 0 &&
         (a & kHasInUseBits) != 0;
}

[[gnu::target("xsave"), gnu::noinline]] bool are_upper_halves_in_use() {
  constexpr uint64_t kUpperHalves = 0x44;  // Of the 256-bit and of the 512-bit registers.
  return (_xgetbv(1) & kUpperHalves) != 0;
}

TEST(Checksum, LeavesTheVectorRegistersClear) {
  if (!can_tell_state_in_use()) GTEST_SKIP() << "this processor cannot tell";
  const std::string bytes(32768, 'x');
  // An interrupt can mark them as in use on some processors, but not after every call.
  int clear = 0;
  for (int i = 0; i < 100; ++i) {
    checksum(bytes, i);
    clear += are_upper_halves_in_use() ? 0 : 1;
  }
  EXPECT_GT(clear, 0);
}

}  // namespace
}  // namespace chunkwise
#endif
