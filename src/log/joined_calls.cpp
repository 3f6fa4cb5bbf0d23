#include "log/joined_calls.h"

#include "base/probe.h"
#include "io/pacer.h"
#include "log/entry.h"

namespace chunkwise::raft {
namespace {

constexpr Duration kBetweenCalls = 8ms;
constexpr uint64_t kGroupBytes = 1 << 20;

}  // namespace

Task<std::optional<Answer>> JoinedCalls::ask(Propose call, Time deadline) {
  const auto mine = std::make_shared<Waiting>(std::move(call), deadline);
  waiting_.push_back(mine);
  arrived_.notify();
  auto shared = co_await until(deadline, mine->answer.future());
  if (!shared) co_return std::nullopt;
  if (*shared) co_return std::move(*shared);
  co_return co_await until(deadline, ask_(mine->call));
}

Task<> JoinedCalls::send_forever() {
  for (Pacer pacer; true; pacer.count(env_.now(), kBetweenCalls)) {
    while (waiting_.empty()) {
      co_await arrived_.wait();
    }
    co_await env_.sleep_until(pacer.ready());
    Semaphore::Permit slot = co_await slots_.acquire();
    if (Group group = take_group(); !group.empty()) {
      tasks_.spawn(send(std::move(group), std::move(slot)));
    }
  }
}

// The leader checks one stamp for the whole call. That vouches for the earlier ones of the leader
// that wrote it.
JoinedCalls::Group JoinedCalls::take_group() {
  Group group;
  uint64_t bytes = 0;
  for (const std::weak_ptr<Waiting>& each : std::exchange(waiting_, {})) {
    const std::shared_ptr<Waiting> waiting = each.lock();
    if (!waiting) continue;
    if (!group.empty() &&
        (bytes >= kGroupBytes || tag_of(waiting->call.seen) != tag_of(group.front()->call.seen))) {
      waiting_.push_back(each);
      continue;
    }
    for (const Bytes& command : waiting->call.commands) {
      bytes += command.size();
    }
    group.push_back(waiting);
  }
  return group;
}

Task<> JoinedCalls::send(Group group, Semaphore::Permit /*slot*/) {
  if (group.size() > 1) CW_PROBE("log.calls_joined");
  Propose all;
  Time deadline;
  for (const auto& each : group) {
    if (each->call.seen.epoch >= all.seen.epoch) all.seen = each->call.seen;
    std::ranges::copy(each->call.commands, std::back_inserter(all.commands));
    deadline = std::max(deadline, each->deadline);
  }
  std::optional<Answer> answer = co_await until(deadline, ask_(std::move(all)));
  if (!answer || answer->missing || answer->refusal) {
    for (const auto& each : group) {
      each->answer.set(group.size() == 1 ? answer : std::nullopt);
    }
    co_return;
  }
  std::vector<LogReply>& replies = answer->earlier;
  replies.push_back(answer->reply);
  auto next = replies.begin();
  for (const auto& each : group) {
    const auto last = next + std::ssize(each->call.commands) - 1;
    Answer own{*last};
    own.earlier.assign(next, last);
    // The voters are those of the last reply's epoch.
    if (last->stamp == answer->reply.stamp) own.members = answer->members;
    each->answer.set(std::move(own));
    next = last + 1;
  }
}

}  // namespace chunkwise::raft
