// What a node learns from its kernel.
#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>

#include "io/make_env.h"
#include "io/real/machine_id.h"

namespace chunkwise {
namespace {

namespace fs = std::filesystem;

TEST(MachineId, IsTheSameInAContainerWithItsOwnNetwork) {
  if (!boot_id()) GTEST_SKIP() << "this container hides its kernel";
  const std::string outside = machine_id("192.0.2.1:7400");
  EXPECT_NE(machine_id("127.0.0.2:7400"), outside);
  EXPECT_EXIT(
      {
        if (unshare(CLONE_NEWNET) != 0) std::ignore = unshare(CLONE_NEWUSER | CLONE_NEWNET);
        std::_Exit(machine_id("192.0.2.2:7400") == outside ? 0 : 1);
      },
      testing::ExitedWithCode(0), "");
}

class ArrivingFiles : public testing::Test {
 protected:
  ArrivingFiles() {
    Credentials::create(root / "keys");
    env = make_env(root / "node", root / "keys");
    has_risen();
  }
  ~ArrivingFiles() override { remove_all(root); }

  bool has_risen() {
    const uint64_t now = env->disk().arrivals("segments");
    return std::exchange(count, now) != now;
  }

  void work() {
    env->run(as_task([&]() -> Task<> {
      co_await env->disk().replace("segments/a", "a");
      co_await env->disk().append("segments/b", "b");
      co_await env->disk().sync("segments/b");
      co_await env->disk().rename("segments/b", "segments/c");
      co_await env->disk().remove("segments/a");
    }));
  }

  const fs::path root = fs::temp_directory_path() / fmt::to_string(secure_random_number());
  const fs::path segments = root / "node" / "segments";
  std::unique_ptr<RealEnv> env;
  uint64_t count = 0;
};

TEST_F(ArrivingFiles, AreCountedAtOnceUnlessTheyAreTheNodesOwn) {
  work();
  work();
  EXPECT_FALSE(has_risen());
  std::ofstream(segments / "copied") << "x";
  EXPECT_TRUE(has_risen());
  std::ofstream(root / "moved") << "x";
  fs::rename(root / "moved", segments / "moved");
  work();
  EXPECT_TRUE(has_risen());
  EXPECT_FALSE(has_risen());
}

TEST_F(ArrivingFiles, MayComeWithTheirFolder) {
  create_directory(root / "volume");
  create_directory_symlink(root / "volume", segments);
  work();
  EXPECT_TRUE(has_risen());
  fs::rename(root / "volume", root / "earlier");
  create_directory(root / "volume");
  EXPECT_TRUE(has_risen());
  std::ofstream(segments / "copied") << "x";
  EXPECT_TRUE(has_risen());
}

}  // namespace
}  // namespace chunkwise
