// A node's part in the commit log. Every node runs one: it does nothing, and writes nothing, until
// it is bootstrapped or a leader adds it. Members know each other by address. Commands and reads
// go through a LogClient, on members too. For the node's thread only.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "io/env.h"
#include "log/hosts.h"
#include "log/settings.h"
#include "log/state_machine.h"
#include "log/status.h"

namespace chunkwise {

class LogClient;

class LogMember {
 public:
  // Starts at once, from the file and the mark named "commit-log". `machine` must be in its initial
  // state. `seeds` are a few other nodes, which may know more of the log than this node's disk.
  // After a reboot, a log of one or two voters waits to hear from them all, and from one other
  // node that knows the log. With no seeds, now and when it last could vouch for its disk, it
  // waits for nobody, so it must be given no other member.
  LogMember(Env& env, StateMachine& machine, std::vector<Address> seeds, LogSettings settings = {});
  ~LogMember();

  // Creates a log whose only member is this node, and whose epoch 1 holds `commands`. Call it on
  // one node, on an operator's word, and add the others with set_voters. Returns false and does
  // nothing if this node, a seed or a member that it has been told of knows of a log.
  Task<bool> bootstrap(std::vector<Bytes> commands);

  // Lets a node outside the log tell others, for whom it is a seed, of the members that `client`
  // knows, and keeps `client` from a log that has gone back to earlier voters. The client must
  // live for as long as this member runs, and be used no longer.
  void refer_to(LogClient& client);

  // While it leads, `screen` sees each question before the machine does, and may throw a refusal.
  void screen_questions(std::function<void(std::string_view)> screen);

  // While it leads, every reply to a command carries what `notice` then gives. It is not in the
  // log.
  void give_notices(std::function<Bytes()> notice);

  // Something other than its disk shows that it has had seeds. Call it as soon as it is made.
  void note_earlier_seeds();

  // The node holds data through this epoch of the log, which it tells those who ask.
  void note_data_held(Epoch through);

  // True from when it has applied all that earlier leaders committed. It may have been replaced
  // without knowing, so a leader's commands must still be conditional.
  bool is_leader() const;
  // The machine's state is that of this epoch.
  Stamp applied() const;
  // Waits until applied().epoch is at least `epoch`. Bound it with `until`.
  Task<> reach(Epoch epoch);
  // A lone voter commits by itself. If it has learners or awaits copies, this waits until another
  // member has synced `epoch`, which is committed. Any node may call it. Bound it with `until`.
  Task<> wait_for_copy(Epoch epoch);
  // For whoever seats members. `is_due` says whether the machine's state calls for a second one.
  void await_copies_while(std::function<bool()> is_due);
  bool awaits_copies() const;
  // The voters of the newest membership that it has; none on a node outside the log.
  std::vector<Address> voters() const;
  // On the leader: how long each other member now takes to answer it.
  std::map<Address, Duration> round_trips() const;
  raft::Hosts hosts() const;
  LogStatus status() const;
  // Writes its files again from memory, which mends any damage that a restart would meet.
  void rewrite_files();
  // Has the entries that it has applied through `epoch` leave its file. True once they have.
  bool compact_through(Epoch epoch);
  // Removes what its start found and could not use. Call it only once a leader has answered since
  // then, which shows that the log has done without. Throws kDiskFailure.
  Task<> remove_unused_files();

  // On the leader: adds, promotes and removes members until `voters` are the only
  // ones. If it is not among them itself, it hands over to one that is and throws kStale, as it
  // does whenever it is not the leader. Throws kTimeout at the deadline. Calling again is safe.
  // `learners` keep a copy of the log, and get no vote.
  Task<> set_voters(std::vector<Address> voters, Time deadline, std::vector<Address> learners = {});
  // Lets `heir` lead if it is fit to, or without one the most up-to-date other voter, as before a
  // planned stop. Returns once this member is not the leader, or after an election timeout.
  Task<> hand_over(std::optional<Address> heir = {});

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace chunkwise
