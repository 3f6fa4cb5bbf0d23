// Each test tries a system call from inside the sandbox, on a file, listener or process that the
// test made for the purpose.
#include "worker/sandbox.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "io/posix.h"
#include "worker/pipe.h"

namespace chunkwise::worker {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLimit = size_t{64} << 20;

// Whether `action` says that it succeeded, in a sandboxed child.
bool succeeds(const std::function<bool()>& action, bool maps_data = true) {
  const Sandbox sandbox;
  const pid_t child = fork();
  if (child == 0) {
    sandbox.enter({kLimit, maps_data});
    _exit(action() ? 0 : 10);
  }
  int status = 0;
  waitpid(child, &status, 0);
  EXPECT_TRUE(WIFEXITED(status) && WEXITSTATUS(status) % 10 == 0) << status;
  return status == 0;
}

bool maps(size_t bytes, int protection, int flags, int file = -1) {
  return mmap(nullptr, bytes, protection, flags, file, 0) != MAP_FAILED;
}

class SandboxTest : public testing::Test {
 protected:
  SandboxTest() {
    fs::create_directory(folder);
    std::ofstream(file) << "private";
  }
  ~SandboxTest() override { fs::remove_all(folder); }

  fs::path folder = fs::temp_directory_path() / ("chunkwise-sandbox-" + std::to_string(getpid()));
  fs::path file = folder / "file";
};

TEST_F(SandboxTest, ReadsPythonsLibraryAndNoOtherFile) {
  EXPECT_TRUE(succeeds([] { return open(CHUNKWISE_PYTHON_STDLIB "/json", O_RDONLY) >= 0; }));
  EXPECT_FALSE(succeeds([&] { return open(file.c_str(), O_RDONLY) >= 0; }));
  EXPECT_FALSE(succeeds([&] { return open(folder.c_str(), O_RDONLY) >= 0; }));
  const std::string through_proc = "/proc/self/root" + file.string();
  EXPECT_FALSE(succeeds([&] { return open(through_proc.c_str(), O_RDONLY) >= 0; }));
}

TEST_F(SandboxTest, ChangesNoFile) {
  const fs::path other = folder / "other";
  EXPECT_FALSE(succeeds([&] { return open(file.c_str(), O_WRONLY) >= 0; }));
  EXPECT_FALSE(succeeds([&] { return open(file.c_str(), O_RDONLY | O_TRUNC) >= 0; }));
  EXPECT_FALSE(succeeds([&] { return open(other.c_str(), O_RDONLY | O_CREAT, 0600) >= 0; }));
  EXPECT_FALSE(succeeds([&] { return truncate(file.c_str(), 0) == 0; }));
  EXPECT_FALSE(succeeds([&] { return chmod(file.c_str(), 0) == 0; }));
  EXPECT_FALSE(succeeds([&] { return rename(file.c_str(), other.c_str()) == 0; }));
  EXPECT_FALSE(succeeds([&] { return unlink(file.c_str()) == 0; }));
  EXPECT_EQ(posix::read_file(file), "private");
}

TEST_F(SandboxTest, OpensNoSocketAndReachesNoListener) {
  sockaddr_un address{.sun_family = AF_UNIX};
  (folder / "socket").string().copy(address.sun_path, sizeof address.sun_path - 1);
  const auto* name = reinterpret_cast<const sockaddr*>(&address);
  const Descriptor listener(socket(AF_UNIX, SOCK_STREAM, 0));
  ASSERT_EQ(bind(listener.get(), name, sizeof address), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  const Descriptor client(socket(AF_UNIX, SOCK_STREAM, 0));

  EXPECT_FALSE(succeeds([] { return socket(AF_INET, SOCK_STREAM, 0) >= 0; }));
  EXPECT_FALSE(succeeds([] { return socket(AF_UNIX, SOCK_STREAM, 0) >= 0; }));
  EXPECT_FALSE(succeeds([&] { return connect(client.get(), name, sizeof address) == 0; }));
  EXPECT_EQ(connect(client.get(), name, sizeof address), 0);
}

TEST_F(SandboxTest, StartsAndSignalsNoProcess) {
  const pid_t test = getpid();
  EXPECT_FALSE(succeeds([] { return fork() >= 0; }));
  EXPECT_FALSE(
      succeeds([&] { return execl(file.c_str(), "file", nullptr) == 0 || errno != EPERM; }));
  EXPECT_FALSE(succeeds([&] { return kill(test, 0) == 0; }));
  const Descriptor open_file = posix::open(file, O_RDONLY);
  EXPECT_FALSE(succeeds([&] { return fcntl(open_file.get(), F_SETOWN, test) == 0; }));
}

TEST_F(SandboxTest, CannotLoosenItsOwnLimits) {
  EXPECT_FALSE(succeeds([] {
    const rlimit unlimited{RLIM_INFINITY, RLIM_INFINITY};
    return setrlimit(RLIMIT_DATA, &unlimited) == 0;
  }));
  EXPECT_FALSE(succeeds([] { return prctl(PR_SET_PDEATHSIG, 0) == 0; }));
  EXPECT_FALSE(succeeds([] { return setpriority(PRIO_PROCESS, 0, 0) == 0; }));
}

TEST_F(SandboxTest, HasRoomForTheDescriptorsOfTwoMessages) {
  EXPECT_TRUE(succeeds([] {
    for (size_t i = 0; i < kMaxDescriptorsPerMessage; ++i) {
      if (int ends[2]; pipe2(ends, 0) != 0) return false;
    }
    return true;
  }));
}

TEST_F(SandboxTest, CountsWritableMemoryButNotMappedSegments) {
  const int writable = PROT_READ | PROT_WRITE;
  EXPECT_TRUE(succeeds([] { return maps(kLimit / 2, writable, MAP_PRIVATE | MAP_ANONYMOUS); }));
  EXPECT_FALSE(succeeds([] { return maps(kLimit * 2, writable, MAP_PRIVATE | MAP_ANONYMOUS); }));
  EXPECT_FALSE(succeeds([] { return maps(kLimit * 2, writable, MAP_SHARED | MAP_ANONYMOUS); }));

  fs::resize_file(file, kLimit * 4);
  const Descriptor segment = posix::open(file, O_RDONLY);
  const auto map_segment = [&] { return maps(kLimit * 4, PROT_READ, MAP_SHARED, segment.get()); };
  EXPECT_TRUE(succeeds(map_segment));
  EXPECT_FALSE(succeeds(map_segment, /*maps_data=*/false));
}

}  // namespace
}  // namespace chunkwise::worker
