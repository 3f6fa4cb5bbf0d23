#include "io/sim/simulator.h"

#include <gtest/gtest.h>

#include <set>

#include "io/combine.h"
#include "io/echo.h"
#include "io/error_code.h"

namespace chunkwise {
namespace {

struct Fixture {
  explicit Fixture(uint64_t seed = 1) : simulator(seed) {}

  Task<std::string> call(std::string text, Duration delay = 0s) {
    return simulator.env().rpc().call("server", Echo{std::move(text), delay.count()}, 5s);
  }
  std::optional<ErrorCode> failure_of(const std::string& text, Duration delay = 0s) {
    return error_code_of([&] { simulator.run(call(text, delay)); });
  }
  Disk& disk() { return node.env().disk(); }

  Simulator simulator;
  SimNode& node =
      simulator.add_node("server", [](Env& env) { return std::make_shared<EchoServer>(env); });
};

class SimulatorTest : public testing::Test, public Fixture {};

TEST_F(SimulatorTest, RepliesAndErrorsCrossTheNetwork) {
  EXPECT_EQ(simulator.run(call("hello")), "hello");
  EXPECT_EQ(failure_of("fail"), ErrorCode::kDenied);
}

TEST_F(SimulatorTest, CallToOneselfSkipsTheNetwork) {
  EXPECT_EQ(simulator.run_on(node, node.env().rpc().call("server", Echo{"me"}, 1s)), "me");
  EXPECT_EQ(node.env().rpc().statistics().messages_sent, 0);
}

TEST_F(SimulatorTest, TimeoutCancelsTheHandler) {
  EXPECT_EQ(failure_of("slow", 1h), ErrorCode::kTimeout);
  EXPECT_EQ(node.program<EchoServer>().running, 1);
  simulator.run_for(10ms);
  EXPECT_EQ(node.program<EchoServer>().running, 0);
}

// One end of a wire that loses nothing.
struct Wire final : Network {
  explicit Wire(Address own) : name(std::move(own)) {}

  const Address& address() const override { return name; }
  void set_receiver(Receiver* to) override { receiver = to; }
  bool send(const Address& /*to*/, Bytes message) override {
    sent.push_back(std::move(message));
    return true;
  }
  void deliver_to(const Wire& other) {
    for (Bytes& message : std::exchange(sent, {})) {
      other.receiver->on_message(name, std::move(message));
    }
  }

  Address name;
  Receiver* receiver = nullptr;
  std::vector<Bytes> sent;
};

TEST_F(SimulatorTest, ACallerLearnsThatAnOldConnectionsEndHasStoppedItsCall) {
  const auto call_across_a_loss = [&]() -> Task<std::string> {
    Env& env = simulator.env();
    Wire near("near");
    Wire far("far");
    Rpc caller(env, near, 1);
    Rpc callee(env, far, 1);
    Service service(callee);
    service.serve<Echo>([&](Echo request) -> Task<std::string> {
      co_await env.sleep(1min);
      co_return request.text;
    });
    Completions<std::string> reply;
    reply.add(caller.call("far", Echo{"slow"}, 1h));
    co_await env.sleep(1s);
    near.deliver_to(far);
    far.receiver->on_disconnect("near", "an earlier connection was reset");
    far.deliver_to(near);
    co_return (co_await reply.next()).result.take();
  };
  EXPECT_EQ(error_code_of([&] { simulator.run(call_across_a_loss()); }), ErrorCode::kUnreachable);
}

TEST_F(SimulatorTest, DeadNodesRefuseAndCutNodesAreSilent) {
  node.kill();
  EXPECT_EQ(failure_of("a"), ErrorCode::kUnreachable);
  node.start();
  simulator.cut("server", "test");
  EXPECT_EQ(failure_of("a"), ErrorCode::kTimeout);
  simulator.heal();
  EXPECT_EQ(failure_of("a"), std::nullopt);
}

TEST_F(SimulatorTest, PausedNodeAnswersWhenResumed) {
  node.pause();
  EXPECT_EQ(failure_of("a"), ErrorCode::kTimeout);
  simulator.spawn_on(simulator.node("test"), [&]() -> Task<> {
    co_await simulator.env().sleep(1s);
    node.resume();
  });
  EXPECT_EQ(simulator.run(call("b")), "b");
}

TEST_F(SimulatorTest, ClockJumpFiresTimers) {
  simulator.spawn_on(simulator.node("test"), [&]() -> Task<> {
    co_await simulator.env().sleep(1s);
    node.jump_clock(1h);
  });
  EXPECT_EQ(simulator.run(call("a", 1h)), "a");
}

TEST_F(SimulatorTest, HaltStopsOnlyThatNode) {
  EXPECT_EQ(failure_of("halt"), ErrorCode::kUnreachable);
  EXPECT_FALSE(node.running());
  EXPECT_EQ(node.halt_reason(), "asked to halt");
}

TEST_F(SimulatorTest, MarksSurviveACrashButNotAReboot) {
  node.env().marks().set("term", "3");
  node.crash();
  node.start();
  EXPECT_EQ(node.env().marks().get("term"), "3");
  node.reboot();
  node.start();
  EXPECT_EQ(node.env().marks().get("term"), std::nullopt);
}

TEST_F(SimulatorTest, FullDiskFailsWrites) {
  node.disk_faults().capacity_bytes = 4;
  EXPECT_EQ(error_code_of([&] { simulator.run(disk().append("f", "123456")); }),
            ErrorCode::kDiskFailure);
  EXPECT_EQ(node.copy_disk().at("f"), "1234");
}

TEST_F(SimulatorTest, LaterSyncDoesNotSaveWhatAFailedSyncLost) {
  simulator.run(disk().append("f", "abc"));
  node.disk_faults().failed_sync = 1;
  EXPECT_EQ(error_code_of([&] { simulator.run(disk().sync("f")); }), ErrorCode::kDiskFailure);
  node.disk_faults().failed_sync = 0;
  simulator.run(disk().sync("f"));
  node.crash();
  EXPECT_EQ(node.copy_disk().at("f"), Bytes(3, '\0'));
}

TEST(Simulator, CrashKeepsSyncedBytesAndTearsTheRest) {
  std::set<Bytes> outcomes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Fixture fixture(seed);
    fixture.simulator.run(fixture.disk().append("f", "safe"));
    fixture.simulator.run(fixture.disk().sync("f"));
    fixture.simulator.run(fixture.disk().append("f", Bytes(2000, 'x')));
    fixture.node.crash();
    const Bytes left = fixture.node.copy_disk().at("f");
    EXPECT_TRUE(left.starts_with("safe"));
    outcomes.insert(left);
  }
  EXPECT_TRUE(outcomes.contains("safe"));
  EXPECT_GT(outcomes.size(), 10);
}

uint64_t fingerprint_of_faulty_run(uint64_t seed) {
  Fixture fixture(seed);
  fixture.simulator.network_faults() = {.drop = 0.1, .duplicate = 0.2, .straggle = 0.1};
  for (int i = 0; i < 200; ++i) {
    auto reply = fixture.simulator.run(attempt(fixture.call(std::to_string(i))));
    if (reply) EXPECT_EQ(*reply, std::to_string(i));
    if (fixture.simulator.random().chance(0.1)) fixture.node.crash();
    fixture.node.start();
  }
  return fixture.simulator.fingerprint();
}

TEST(Simulator, SameSeedSameRun) {
  EXPECT_EQ(fingerprint_of_faulty_run(7), fingerprint_of_faulty_run(7));
  EXPECT_NE(fingerprint_of_faulty_run(7), fingerprint_of_faulty_run(8));
}

}  // namespace
}  // namespace chunkwise
