#include "jobs/held_commit.h"

#include "base/probe.h"
#include "io/backoff.h"

namespace chunkwise::jobs {
namespace {

// A check that is this quick leaves little for the next, which writers wait for.
constexpr Duration kQuickCheck = 50ms;
constexpr Duration kCleanUpTimeout = 1min;

Task<> catch_up(Env& env, const CheckChanges& check) {
  for (Duration last = Duration::max(); true;) {
    const Time began = env.now();
    co_await check();
    const Duration took = env.now() - began;
    if (took <= kQuickCheck || took > std::exchange(last, took) / 4 * 3) co_return;
  }
}

}  // namespace

Task<> commit_under_hold(Env& env, ClusterClient& client, HoldKeys hold, CheckChanges check,
                         CheckedCommit commit, Time deadline) {
  for (Backoff backoff(20ms, 2s); true; co_await env.sleep(backoff.next(env.random()))) {
    co_await catch_up(env, check);
    co_await client.submit(hold, deadline);
    const CheckedEpochs checked = co_await check();
    Result<> committed = co_await attempt(commit(checked));
    if (committed || committed.error().code() != ErrorCode::kStale) co_return committed.take();
    CW_PROBE("jobs.hold_lost");
  }
}

Task<ChangeOutcome> recall_outcome(ClusterClient& client, ChangeAttempt made, Time deadline) {
  auto outcome = co_await attempt(client.recall(made, deadline));
  if (!outcome) throw Error(ErrorCode::kOutcomeUnknown, "{}", outcome.error().what());
  co_return outcome->value();
}

void abandon_later(Env& env, ClusterClient& client, TaskGroup& janitor, AbandonLoad load) {
  janitor.spawn(
      [&client, load = std::move(load), deadline = env.now() + kCleanUpTimeout]() -> Task<> {
        co_await attempt(client.submit(load, deadline));
      });
}

}  // namespace chunkwise::jobs
