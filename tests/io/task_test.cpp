#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "io/error_code.h"
#include "io/sim/simulator.h"

namespace chunkwise {
namespace {

using testing::ElementsAre;

class TaskTest : public testing::Test {
 protected:
  Task<int> after(Duration delay, int value) {
    const absl::Cleanup count = [this] { ++ended; };
    co_await env.sleep(delay);
    if (value < 0) throw Error(ErrorCode::kStale, "negative");
    co_return value;
  }

  Simulator simulator{1};
  Env& env = simulator.env();
  int ended = 0;
};

TEST_F(TaskTest, TimeoutCancelsTheWork) {
  const Time start = env.now();
  EXPECT_EQ(error_code_of([&] { simulator.run(with_timeout(1s, after(1h, 1))); }),
            ErrorCode::kTimeout);
  EXPECT_EQ(ended, 1);
  EXPECT_EQ(env.now() - start, 1s);
  EXPECT_EQ(simulator.run(with_timeout(1s, after(1ms, 7))), 7);
}

TEST_F(TaskTest, WhenAllKeepsOrderAndStopsAtTheFirstFailure) {
  std::vector<Task<int>> tasks;
  tasks.push_back(after(2s, 1));
  tasks.push_back(after(1s, 2));
  EXPECT_THAT(simulator.run(when_all(std::exchange(tasks, {}))), ElementsAre(1, 2));

  tasks.push_back(after(1h, 1));
  tasks.push_back(after(1s, -1));
  EXPECT_EQ(error_code_of([&] { simulator.run(when_all(std::move(tasks))); }), ErrorCode::kStale);
  EXPECT_EQ(ended, 4);
}

TEST_F(TaskTest, CompletionsHedge) {
  simulator.run([&]() -> Task<> {
    Completions<int> attempts;
    attempts.add(after(1min, 1));
    EXPECT_FALSE(co_await attempts.next_within(1s));
    attempts.add(after(1s, 2));
    auto first = co_await attempts.next();
    EXPECT_EQ(first.index, 1);
    EXPECT_EQ(*first.result, 2);
    EXPECT_EQ(attempts.pending(), 1);
  });
  EXPECT_EQ(ended, 2);
}

TEST_F(TaskTest, WokenTaskThatIsCancelledNeverRuns) {
  Promise<int> promise;
  TaskGroup group;
  int seen = 0;
  group.spawn([&]() -> Task<> { seen = co_await promise.future(); });
  simulator.run_for(1ms);
  promise.set(5);
  group.cancel();
  simulator.run_for(1ms);
  EXPECT_EQ(seen, 0);
  EXPECT_EQ(simulator.run(promise.future()), 5);
}

TEST_F(TaskTest, TaskMayDestroyItsOwnGroup) {
  auto group = std::make_unique<TaskGroup>();
  std::vector<int> steps;
  group->spawn([&]() -> Task<> { steps.push_back(co_await after(2s, 9)); });
  group->spawn([&, one = std::make_unique<int>(1)]() -> Task<> {
    group.reset();
    steps.push_back(*one);
    steps.push_back(co_await after(1s, 2));
  });
  simulator.run_for(1min);
  EXPECT_THAT(steps, ElementsAre(1));
  EXPECT_EQ(ended, 2);
}

TEST_F(TaskTest, UrgentTaskGoesFirstWithWhatItAwaits) {
  std::vector<int> order;
  auto note = [&](int value) -> Task<> {
    order.push_back(value);
    co_return;
  };
  TaskGroup normal;
  TaskGroup urgent(Priority::kUrgent);
  normal.spawn(note(1));
  urgent.spawn(with_timeout(1s, note(2)));
  simulator.run_for(1ms);
  EXPECT_THAT(order, ElementsAre(2, 1));
}

TEST_F(TaskTest, DroppedPromiseFailsItsFutures) {
  const Future<int> future = Promise<int>().future();
  EXPECT_EQ(error_code_of([&] { simulator.run(future); }), ErrorCode::kUnreachable);
}

TEST_F(TaskTest, EscapedExceptionFailsTheRun) {
  TaskGroup group;
  group.spawn([&]() -> Task<> { co_await after(1s, -1); });
  EXPECT_EQ(error_code_of([&] { simulator.run_for(2s); }), ErrorCode::kStale);
}

TEST_F(TaskTest, SemaphoreIsFairAndSurvivesCancellation) {
  Semaphore semaphore(3);
  std::vector<size_t> order;
  auto hold = [&](size_t units) -> Task<> {
    const auto permit = co_await semaphore.acquire(units);
    order.push_back(units);
    co_await env.sleep(1s);
  };
  TaskGroup kept;
  TaskGroup dropped;
  kept.spawn(hold(2));
  dropped.spawn(hold(3));
  kept.spawn(hold(1));
  simulator.run_for(1ms);
  EXPECT_THAT(order, ElementsAre(2));
  dropped.cancel();
  simulator.run_for(1ms);
  EXPECT_THAT(order, ElementsAre(2, 1));
  simulator.run(kept.join());
  EXPECT_EQ(semaphore.available(), 3);
}

TEST_F(TaskTest, ChannelHoldsBackItsWriter) {
  Channel<int> channel(2);
  Watch<int> written;
  TaskGroup group;
  group.spawn([&]() -> Task<> {
    for (int i = 1; i <= 3; ++i) {
      co_await channel.push(i);
      written.advance(i);
    }
  });
  EXPECT_FALSE(simulator.run(within(1s, written.reach(3))));
  EXPECT_EQ(simulator.run(channel.pop()), 1);
  EXPECT_TRUE(simulator.run(within(1s, written.reach(3))));
}

TEST_F(TaskTest, SignalRemembersOneNotice) {
  Signal signal;
  signal.notify();
  signal.notify();
  EXPECT_TRUE(simulator.run(within(1s, signal.wait())));
  EXPECT_FALSE(simulator.run(within(1s, signal.wait())));
}

TEST_F(TaskTest, OffloadReturnsValuesAndErrors) {
  EXPECT_EQ(simulator.run(env.offload([owned = std::make_unique<int>(4)] { return *owned; })), 4);
  auto fail = [] { throw Error(ErrorCode::kCorrupt, "bad"); };
  EXPECT_EQ(error_code_of([&] { simulator.run(env.offload(fail)); }), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace chunkwise
