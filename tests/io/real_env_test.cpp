#include "io/real/real_env.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <thread>

#include "io/echo.h"
#include "io/error_code.h"
#include "io/make_env.h"

namespace chunkwise {
namespace {

namespace fs = std::filesystem;

// An EchoServer on a thread of its own.
class Peer {
 public:
  Peer(const fs::path& folder, const fs::path& credentials) : env_(make_env(folder, credentials)) {
    thread_ = std::jthread([this] {
      env_->run(as_task([this]() -> Task<> {
        const EchoServer server(*env_);
        co_await stop_.wait();
      }));
    });
  }
  ~Peer() {
    env_->reactor().post([this] { stop_.notify(); });
  }

  Address address() const { return env_->address(); }

 private:
  std::unique_ptr<RealEnv> env_;
  Signal stop_;
  std::jthread thread_;
};

class RealEnvTest : public testing::Test {
 protected:
  RealEnvTest() {
    Credentials::create(root / "keys");
    env = make_env(root / "a", root / "keys");
  }
  ~RealEnvTest() override {
    fs::remove_all(RealMarks::folder_of(env->cluster_id()));
    fs::remove_all(root);
  }

  template <class Work>
  ValueOf<Work> run(Work work) {
    std::optional<Result<ValueOf<Work>>> result;
    env->run(as_task([&]() -> Task<> { result.emplace(co_await attempt(std::move(work))); }));
    return result->take();
  }
  Task<std::string> echo(const Address& to, std::string text) {
    return env->rpc().call(to, Echo{std::move(text)}, 60s);
  }
  void use_tls() {
    Credentials::certify(root / "keys", {"node0", "10.0.0.1"});
    env.reset();
    env = make_env(root / "a", root / "keys");
  }

  fs::path root = fs::temp_directory_path() / fmt::format("chunkwise-{}", secure_random_number());
  std::unique_ptr<RealEnv> env;
};

TEST_F(RealEnvTest, SmallMessageOvertakesALargeOne) {
  const Peer peer(root / "b", root / "keys");
  const std::string large(20 << 20, 'x');
  run([&]() -> Task<> {
    Completions<std::string> calls;
    calls.add(echo(peer.address(), large));
    calls.add(echo(peer.address(), "small"));
    EXPECT_EQ((co_await calls.next()).index, 1);
    EXPECT_TRUE(*(co_await calls.next()).result == large);
  });
}

TEST_F(RealEnvTest, StoppedPeerIsUnreachable) {
  std::optional<Peer> peer(std::in_place, root / "b", root / "keys");
  const Address address = peer->address();
  EXPECT_EQ(error_code_of([&] { run(echo(address, "fail")); }), ErrorCode::kDenied);
  peer.reset();
  EXPECT_EQ(error_code_of([&] { run(echo(address, "a")); }), ErrorCode::kUnreachable);
}

TEST_F(RealEnvTest, IdleConnectionClosesAndLosesNoCall) {
  env.reset();
  env = make_env(root / "a", root / "keys", {.peer_idle_time = 1ms});
  const Peer peer(root / "b", root / "keys");
  run([&]() -> Task<> {
    // Replies are sent before, while and after their connection closes.
    for (Duration delay = 0us; delay < 5ms; delay += 25us) {
      EXPECT_EQ(co_await env->rpc().call(peer.address(), Echo{"late", delay.count()}, 60s), "late");
    }
    const Time deadline = env->now() + 60s;
    while (env->peer_connections() > 0 && env->now() < deadline) {
      co_await env->sleep(1ms);
    }
    EXPECT_EQ(env->peer_connections(), 0);
  });
}

TEST_F(RealEnvTest, NodeOfAnotherClusterIsTurnedAway) {
  Credentials::create(root / "other");
  const Peer peer(root / "b", root / "other");
  EXPECT_EQ(error_code_of([&] { run(echo(peer.address(), "a")); }), ErrorCode::kUnreachable);
}

TEST_F(RealEnvTest, TlsNeedsTheClustersAuthority) {
  fs::copy(root / "keys", root / "other");
  Credentials::certify(root / "other", {});
  use_tls();
  const Peer peer(root / "b", root / "keys");
  const Peer stranger(root / "c", root / "other");
  const std::string text(1 << 20, 'x');
  EXPECT_TRUE(run(echo(peer.address(), text)) == text);
  EXPECT_EQ(error_code_of([&] { run(echo(stranger.address(), "a")); }), ErrorCode::kUnreachable);
}

TEST_F(RealEnvTest, OperationsOnOneFileKeepTheirOrder) {
  Disk& disk = env->disk();
  Bytes expected;
  for (int i = 0; i < 200; ++i) {
    expected += std::to_string(i);
    (void)disk.append("deep/down/f", std::to_string(i));
  }
  (void)disk.sync("deep/down/f");
  (void)disk.rename("deep/down/f", "g");
  EXPECT_EQ(run(disk.read("g")), expected);
  EXPECT_EQ(run(disk.read("g", 10, 4)), "1011");
  EXPECT_EQ(run(disk.read("deep/down/f")), std::nullopt);
  EXPECT_THAT(run(disk.list("")), testing::ElementsAre(testing::Field(&FileInfo::name, "g")));
  EXPECT_THAT(run(disk.list("absent")), testing::IsEmpty());
  EXPECT_EQ(error_code_of([&] { run(disk.map("absent")); }), ErrorCode::kDiskFailure);
}

TEST_F(RealEnvTest, AListingStaysOutOfAVolumesLostAndFound) {
  Disk& disk = env->disk();
  run(disk.append("segments/lost+found/#12", "x"));
  run(disk.append("segments/1", "x"));
  EXPECT_THAT(run(disk.list("segments")),
              testing::ElementsAre(testing::Field(&FileInfo::name, "segments/1")));
}

size_t descriptors_of(const fs::path& path) {
  return std::ranges::count_if(fs::directory_iterator("/proc/self/fd"), [&](const auto& entry) {
    std::error_code closed_meanwhile;
    return fs::equivalent(entry.path(), path, closed_meanwhile);
  });
}

// Linux reports a failed write-back only to the descriptors that were open at the time.
TEST_F(RealEnvTest, FileStaysOpenFromItsWriteToItsSync) {
  run(env->disk().append("f", "a"));
  run(env->disk().truncate("f", 0));
  EXPECT_EQ(descriptors_of(root / "a/f"), 1);
  run(env->disk().sync("f"));
  EXPECT_EQ(descriptors_of(root / "a/f"), 0);

  run(env->disk().append("f", "a"));
  run(env->disk().replace("f", "b"));
  run(env->disk().append("f", "c"));
  EXPECT_EQ(run(env->disk().read("f")), "bc");
  fs::remove(root / "a/f");
  EXPECT_EQ(error_code_of([&] { run(env->disk().sync("f")); }), ErrorCode::kDiskFailure);

  run(env->disk().append("scratch/f", "a"));
  EXPECT_EQ(descriptors_of(root / "a/scratch/f"), 0);
}

TEST_F(RealEnvTest, NameOfAMachineThatResolvesToLoopbackListensEverywhere) {
  const auto is_loopback = [&](const Address& address) {
    return Listener(env->reactor(), listen_on(address, Reach::kAnywhere)).is_loopback();
  };
  // To all but the resolver, which makes it 127.0.1.1, this is a name.
  const Address named = "127.0.257:0";
  EXPECT_FALSE(is_loopback(named));
  EXPECT_EQ(error_code_of([&] { listen_on(named, Reach::kLoopback); }), ErrorCode::kInvalidInput);
  EXPECT_TRUE(is_loopback("127.0.1.1:0"));
  EXPECT_TRUE(is_loopback("localhost:0"));
}

TEST_F(RealEnvTest, ImageOutlivesItsFile) {
  run(env->disk().replace("f", "old"));
  const ImagePtr image = run(env->disk().map("f"));
  run(env->disk().replace("f", "new"));
  EXPECT_EQ(image->bytes(), "old");
  EXPECT_EQ(map_image(image->open_descriptor())->bytes(), "old");
  EXPECT_EQ(run(env->disk().map("f"))->bytes(), "new");
}

TEST_F(RealEnvTest, ImageInMemoryCannotBeWritten) {
  const Descriptor descriptor = make_image("sealed")->open_descriptor();
  EXPECT_EQ(pwrite(descriptor.get(), "x", 1, 0), -1);
  EXPECT_EQ(map_image(descriptor.duplicate())->bytes(), "sealed");
}

TEST_F(RealEnvTest, FolderHasOneNode) {
  EXPECT_EQ(error_code_of([&] { make_env(root / "a", root / "keys"); }), ErrorCode::kInvalidInput);
}

TEST_F(RealEnvTest, MarksAreOutsideTheFolder) {
  env->marks().set("term", "3");
  fs::remove_all(root / "a");
  EXPECT_EQ(RealMarks(env->cluster_id(), env->address()).get("term"), "3");
  EXPECT_EQ(env->marks().get("vote"), std::nullopt);
}

TEST_F(RealEnvTest, WaitsForADescriptor) {
  int ends[2];
  ASSERT_EQ(pipe2(ends, O_NONBLOCK), 0);
  const Descriptor reader(ends[0]);
  const Descriptor writer(ends[1]);
  EXPECT_FALSE(run([&] { return within(1ms, env->readable(reader.get())); }));
  EXPECT_EQ(run(env->offload([&] { return write(writer.get(), "x", 1); })), 1);
  EXPECT_TRUE(run([&] { return within(60s, env->readable(reader.get())); }));
}

TEST(Frames, OnASlowLinkASmallMessageWaitsForLittleOfALargeOne) {
  const ClusterId cluster{7};
  const Bytes large(1 << 20, 'x');
  FrameWriter writer(cluster);
  ASSERT_TRUE(writer.add(large) && writer.has_large());
  Bytes wire = writer.take(8000);
  ASSERT_TRUE(writer.add("heartbeat"));
  while (writer.has_large()) {
    wire += writer.take(8000);
  }
  FrameReader reader(cluster);
  std::string_view rest = wire;
  EXPECT_EQ(reader.read(rest), "heartbeat");
  EXPECT_LT(wire.size() - rest.size(), 8100U);
  EXPECT_EQ(reader.read(rest), large);
}

TEST(Frames, WithdrawnMessagesAndReceiptsLeaveTheOthersWhole) {
  const ClusterId cluster{7};
  const Bytes kept(100'000, 'k');
  const Bytes huge(3 << 20, 'h');
  FrameWriter writer(cluster);
  ASSERT_TRUE(writer.add(Bytes(200'000, 'w')) && writer.add(kept) &&
              writer.add(Bytes(300'000, 'w')) && writer.add(huge));
  Bytes wire = writer.take(8000);
  writer.withdraw("ww");
  writer.add_receipt();
  while (writer.has_large()) {
    wire += writer.take(8000);
  }
  EXPECT_LT(wire.size(), kept.size() + huge.size() + 20'000);
  FrameReader reader(cluster);
  std::string_view rest = wire;
  EXPECT_TRUE(reader.read(rest) == kept);
  EXPECT_TRUE(reader.take_receipt());
  EXPECT_TRUE(reader.read(rest) == huge);
  EXPECT_FALSE(reader.take_receipt() || reader.has_large());
}

TEST(Frames, SignalsMayComeBetweenAnyFramesOfAnyLane) {
  const ClusterId cluster{7};
  for (const size_t frame_bytes : {1, 8 << 10}) {
    const std::vector<Bytes> messages = {Bytes(30'000, 's'), Bytes(100'000, 'l')};
    FrameWriter writer(cluster);
    ASSERT_TRUE(writer.add(messages[0]) && writer.add(messages[1]) &&
                writer.add(Bytes(3 << 20, 'w')));
    FrameReader reader(cluster);
    std::vector<Bytes> received;
    while (writer.has_large()) {
      writer.add_receipt();
      const Bytes wire = writer.take(frame_bytes);
      writer.withdraw("ww");
      std::string_view rest = wire;
      while (auto message = reader.read(rest)) {
        received.push_back(*message);
      }
      ASSERT_TRUE(reader.take_receipt());
    }
    EXPECT_TRUE(received == messages);
  }
}

TEST(Frames, AnyCutGivesTheSameMessagesAndAnyFlipIsCaught) {
  const ClusterId cluster{7};
  FrameWriter writer(cluster);
  ASSERT_TRUE(writer.add("first") && writer.add("second"));
  const Bytes wire = writer.take();
  const auto read_all = [&](std::string_view bytes, size_t step) {
    FrameReader reader(cluster);
    std::vector<Bytes> messages;
    for (size_t start = 0; start < bytes.size(); start += step) {
      std::string_view part = bytes.substr(start, step);
      while (auto message = reader.read(part)) {
        messages.push_back(*message);
      }
    }
    return messages;
  };
  for (size_t i = 0; i < wire.size(); ++i) {
    EXPECT_THAT(read_all(wire, i + 1), testing::ElementsAre("first", "second"));
    Bytes damaged = wire;
    damaged[i] ^= 1;
    auto result = capture([&] { return read_all(damaged, wire.size()); });
    EXPECT_TRUE(!result || result->size() < 2) << i;
  }
}

}  // namespace
}  // namespace chunkwise
