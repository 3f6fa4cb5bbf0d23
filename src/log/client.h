// How any node uses the commit log. It finds the leader, follows it through elections and changes
// of membership, and keeps trying until the deadline. When the log has no leader, the error says
// why. For the node's thread only.
#pragma once

#include <memory>
#include <vector>

#include "io/env.h"
#include "log/settings.h"
#include "log/state_machine.h"
#include "log/status.h"

namespace chunkwise {

namespace raft {
struct Call;
struct PassedAnswer;
struct Testimony;
class Detour;
class Landmark;
}  // namespace raft

// The state machine's reply, and the epoch at which it gave it.
struct LogReply {
  Stamp stamp;
  Bytes bytes;
  Bytes notice;  // With the reply to a command. See LogMember::give_notices.
  CW_FIELDS(stamp, bytes, notice)
};

class LogClient {
 public:
  // `seeds` are any nodes of the cluster, at least one of which knows a member.
  LogClient(Env& env, std::vector<Address> seeds, LogSettings settings = {});
  ~LogClient();

  // Commits `command`, perhaps more than once and perhaps again later, so it must be idempotent or
  // conditional; the reply may be that of a repeat. Throws kUnavailable if it was not committed and
  // never will be, kOutcomeUnknown if it may be, and kLimitExceeded past kMaxCommandBytes.
  Task<LogReply> propose(Bytes command, Time deadline);

  // A committed epoch at or after every one that was committed before the call. Concurrent calls
  // share their round trips. This and the next three throw kUnavailable at the deadline.
  Task<Stamp> read_index(Time deadline);
  // The same for those committed before `since`. A read that was sent after it will do.
  Task<Stamp> read_index_since(Time since, Time deadline);

  // Asks the state machine, in a state at or after every epoch committed before the call.
  Task<LogReply> query(Bytes question, Time deadline);

  // Throws kInternal, saying that history was lost, if the log lacks an epoch that somebody has
  // seen, or has a different one. The calls above check the newest stamp that this client has seen
  // in the same way, and halt the node if it fails.
  Task<> verify(Stamp seen, Time deadline);

  // Has the leader do LogMember::wait_for_copy. Bound it with `until`.
  Task<> wait_for_copy(Epoch epoch);

  // Call it before using anything that another node took from the log, with the stamp that it came
  // with. Afterwards seen() covers that stamp. It asks the log only if the leader has changed, and
  // throws as `verify` does if the stamp is of another history.
  Task<> follow(Stamp stamp);

  // Keeps the node's landmark up to date. Until a log that has it answers, the calls above wait.
  // `has_seat` says whether this node keeps a copy of the log, and `testify` how much.
  void steer_by(raft::Landmark& landmark, std::function<bool()> has_seat,
                std::function<raft::Testimony()> testify);
  // From now on the calls above go where `detour` says. It must live for as long as any is made.
  void take_detour(raft::Detour& detour);
  // Makes another client's call. Only with `may_detour` can it be joined with others, and pass
  // through a further node. At the
  // deadline, whatever has become of the call, it throws kOverloaded if the log is answering
  // others, and otherwise kUnavailable.
  Task<raft::PassedAnswer> pass_on(raft::Call call, bool may_detour, Time deadline);

  // The newest stamp that this client has seen.
  Stamp seen() const;
  // Tells it that the log has just been seen to commit, which saves its next command a round trip.
  void note_progress();
  // Whether the leader that wrote that one wrote `stamp` too.
  bool shares_leader(Stamp stamp) const;

  // Hints, as of the last answer from the log. The leader is empty when none is known, and the
  // members are the seeds until one has answered.
  const Address& leader() const;
  const std::vector<Address>& members() const;
  // The members, and every other node that may know of one.
  std::vector<Address> contacts() const;
  // Why the log does not answer, as far as it has heard.
  std::string trouble() const;
  // Tells it of members that the node has learnt of elsewhere.
  void suggest(const std::vector<Address>& members);

  // What each member that answers says about itself. It needs no leader.
  Task<LogSurvey> survey();
  // The operator's word that the present members' disks are the best that is left: they go on from
  // the best log among them, which can lose acknowledged writes. Returns once the log serves.
  // Throws kInvalidInput while a node that may have more is silent and not among `gone`, and
  // kUnavailable at the deadline.
  Task<TrustedLog> trust_disks(std::vector<Address> gone, Time deadline);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace chunkwise
