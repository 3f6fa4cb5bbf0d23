#include <gtest/gtest.h>
#include <pybind11/pybind11.h>

#include "cpython/embed.h"
#include "worker/messages.h"

namespace chunkwise::worker {
namespace {

TEST(AllocationDeathTest, AnObjectThatDoesNotFitEndsTheProcessForLackOfMemory) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT((start_python(), pybind11::tuple(PY_SSIZE_T_MAX / 2)),
              testing::ExitedWithCode(kExitNoMemory), "");
}

}  // namespace
}  // namespace chunkwise::worker
