#include "base/optimisation.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/error.h"
#include "base/probe.h"

namespace chunkwise {
namespace {

TEST(Optimisation, IsOnAndCounted) {
  const uint64_t before = probe_counts().at("optimisation.example");
  EXPECT_TRUE(CW_OPTIMISE("example"));
  EXPECT_TRUE(CW_OPTIMISE("example"));
  EXPECT_EQ(probe_counts().at("optimisation.example"), before + 2);
}

TEST(Optimisation, IsSwitchedOffByItsWholeName) {
  setenv(kWithoutVariable, "first,second_too", 1);
  const Optimisation first("first");
  const Optimisation second("second");
  unsetenv(kWithoutVariable);
  EXPECT_FALSE(first.apply());
  EXPECT_TRUE(second.apply());
  EXPECT_EQ(probe_counts().at("optimisation.first"), 0);
}

TEST(Optimisation, AnUnknownNameIsRefused) {
  check_optimisation_names("");
  check_optimisation_names("example");
  EXPECT_THROW(check_optimisation_names("example,exampel"), Error);
}

}  // namespace
}  // namespace chunkwise
