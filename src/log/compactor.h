// Replaces a member's applied entries with a saved state: when they have grown many, and when a
// purge wants them gone. For the node's thread only.
#pragma once

#include "io/env.h"
#include "log/raft.h"
#include "log/state_machine.h"

namespace chunkwise::raft {

class Compactor {
 public:
  // `work` is notified when the log has something new to write.
  Compactor(Env& env, const StateMachine& machine, const LogSettings& settings, Signal& work)
      : env_(env), machine_(machine), settings_(settings), work_(work) {}

  // A state from before `epoch` would keep some of what those entries held. It stays in force, as a
  // leader that has yet to purge may send them to a new member.
  void require_through(Epoch epoch) { required_ = std::max(required_, epoch); }
  // After entries have been applied. `raft` must outlive this object.
  void follow(Raft& raft, Epoch applied);
  // A leader's message with a whole state, of that epoch or as new as can be.
  Message whole_state(Raft& raft, Epoch applied, Epoch at_least);

 private:
  bool is_due(const EntryLog& log, Epoch applied) const;
  Task<> save(Raft& raft, Epoch epoch, std::function<Bytes()> encode_state);

  Env& env_;
  const StateMachine& machine_;
  const LogSettings& settings_;
  Signal& work_;
  Epoch required_;
  bool is_saving_ = false;
  double due_share_ = 1;  // Of the settings' limits, at which it next saves.
  TaskGroup tasks_{Priority::kUrgent};
};

}  // namespace chunkwise::raft
