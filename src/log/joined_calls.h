// Makes one call of the commands that other nodes pass to this one at about the same time. For the
// node's thread only.
#pragma once

#include <deque>
#include <functional>

#include "io/env.h"
#include "log/requests.h"

namespace chunkwise::raft {

class JoinedCalls {
 public:
  // Tries until the leader answers.
  using Ask = std::function<Task<Answer>(Propose)>;

  JoinedCalls(Env& env, Ask ask) : env_(env), ask_(std::move(ask)) { tasks_.spawn(send_forever()); }

  // What `ask` would give. None at the deadline.
  Task<std::optional<Answer>> ask(Propose call, Time deadline);

 private:
  struct Waiting {
    Propose call;
    Time deadline;
    Promise<std::optional<Answer>> answer;  // None if it must ask alone.
  };
  using Group = std::vector<std::shared_ptr<Waiting>>;

  Task<> send_forever();
  Group take_group();
  Task<> send(Group group, Semaphore::Permit slot);

  Env& env_;
  Ask ask_;
  std::deque<std::weak_ptr<Waiting>> waiting_;
  Signal arrived_;
  Semaphore slots_{4};
  TaskGroup tasks_{Priority::kUrgent};
};

}  // namespace chunkwise::raft
