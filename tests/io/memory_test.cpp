#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "io/memory_budget.h"
#include "io/real/machine_memory.h"

namespace chunkwise {
namespace {

namespace fs = std::filesystem;

TEST(MemoryBudget, ReservationsShareAQuarterAndALargerOneGoesAlone) {
  MemoryBudget budget;
  budget.set_limit(4000);
  auto first = budget.try_reserve(700);
  EXPECT_TRUE(first);
  EXPECT_FALSE(budget.try_reserve(400));
  EXPECT_TRUE(budget.try_reserve(300));
  EXPECT_FALSE(budget.try_reserve(1500));
  first.reset();
  EXPECT_TRUE(budget.try_reserve(1500));
  EXPECT_FALSE(budget.try_reserve(2001));
  EXPECT_EQ(budget.reserved(), 0);
}

TEST(MachineMemory, IsTheLeastLimitOfTheCgroupAndThoseAboveIt) {
  const fs::path root = fs::temp_directory_path() / fmt::format("chunkwise-cgroup-{}", getpid());
  const auto write = [&](const fs::path& name, std::string_view text) {
    fs::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text;
  };
  EXPECT_GT(usable_memory(root), 1 << 28);
  write("proc/self/cgroup", "0::/a/b\n");
  write("sys/fs/cgroup/a/b/memory.max", "max\n");
  write("sys/fs/cgroup/a/memory.max", "5000\n");
  EXPECT_EQ(usable_memory(root), 5000);
  // Version 1, in a container that sees its own group at the top.
  write("proc/self/cgroup", "5:cpu:/a\n4:memory:/docker/x\n0::/\n");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "7000\n");
  EXPECT_EQ(usable_memory(root), 7000);
  fs::remove_all(root);
}

}  // namespace
}  // namespace chunkwise
