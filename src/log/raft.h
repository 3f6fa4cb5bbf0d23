// The commit log's protocol: Raft with pre-vote, check-quorum, learners, joint changes and
// leadership transfer, and with the quorum rule of quorum.h for disks that go back. It does no I/O
// and has no clock: its owner feeds it messages and ticks, and carries out the writes and sends
// that it asks for. Not thread-safe.
//
// Invariants:
// - Only a request for votes leaves before the term and vote are synced and marked.
// - A member becomes sound only by syncing a committed entry that names its incarnation.
// - Committed entries are never replaced. Being asked to means that history was lost.
// - It never stands with, votes for or follows a log that is known to lack its node's landmark.
#pragma once

#include <map>
#include <optional>

#include "io/random.h"
#include "log/ballot.h"
#include "log/gauge.h"
#include "log/progress.h"
#include "log/recovery.h"
#include "log/testimony.h"

namespace chunkwise::raft {

class Raft {
 public:
  Raft(Start start, std::vector<Address> seeds, LogSettings settings, uint64_t random_seed);

  const EntryLog& log() const { return log_; }
  const HardState& state() const { return state_; }
  Epoch committed() const { return committed_; }
  Epoch synced() const { return synced_; }
  const Address& leader() const { return leader_; }
  const Hosts& hosts() const { return hosts_; }
  bool has_history() const { return has_history_; }
  // All but `applied`.
  LogStatus status() const;

  // Makes a member without history the leader of a new log.
  void found(std::vector<Bytes> commands);
  // It then counts as sound, but for no log that is behind `best`. False if it has a leader, and so
  // does nothing.
  bool trust_disk(Position best = {});
  // For a learner whose voters have lost their logs: it leads this term, as the only voter.
  void take_over(Term term);
  void set_landmark(Stamp landmark) { landmark_ = landmark; }
  // Others may have joined since its disk was written. So, with one or two voters, it leads after a
  // reboot only on the word of another node that knows the log.
  void require_informed_witness() { needs_informed_witness_ = true; }
  // What it knows itself.
  Testimony testify() const;
  // Those to ask for testimony next, once all earlier calls have ended.
  std::vector<Address> next_witnesses();
  void hear(const Address& witness, const Testimony& testimony);
  void tick(Duration elapsed);
  void note_lateness(Duration lateness) { gauge_.note_lateness(lateness); }
  // Throws kInternal if the leader's log lacks an entry that is committed here.
  void receive(const Address& from, Message message);
  void compact(Epoch applied, Bytes state);
  void forget_through(Epoch epoch) { log_.forget_through(epoch); }

  // One write at a time. Store its mark after the sync and before `write_succeeded`.
  std::optional<std::pair<Write, Mark>> take_write();
  void write_succeeded();
  void write_failed();
  // Makes the next write replace the whole file, if there is one.
  void rewrite();
  std::vector<Envelope> take_messages();

  // Only a leader may do the rest.
  bool leads() const { return leadership_.has_value(); }
  // It has committed an entry of its own, and so knows all that earlier leaders committed.
  bool established() const { return leads() && committed_ >= leadership_->first; }
  bool handing_over() const { return !leadership_->heir.empty(); }
  Stamp append(std::vector<Bytes> commands);
  // Once confirmed_round has reached the result, it was still the leader after this call.
  uint64_t request_round();
  uint64_t confirmed_round() const;
  std::map<Address, Duration> round_trips() const;
  // Whether it committed `epoch` as the only voter, and this learner has yet to sync it. A
  // promotion that has only been appended makes no difference.
  bool learner_lacks(const Address& learner, Epoch epoch) const;
  // The same, if it has learners and none has.
  bool all_learners_lack(Epoch epoch) const;
  // Takes the next safe step towards these voters, if there is one now. True when they are reached.
  // `learners` get the log and no vote.
  bool steer(const std::vector<Address>& voters, const std::vector<Address>& learners);
  // Picks the most up-to-date of `candidates` that is in touch, if any.
  void hand_over(const std::vector<Address>& candidates);

 private:
  struct Leadership {
    Epoch first;
    uint32_t tag = 0;
    Duration grace_until{};
    std::map<Address, Progress> followers;
    uint64_t round = 1;
    bool round_wanted = false;
    Duration next_heartbeat{};
    Address heir;
    bool heir_told = false;
    Duration heir_deadline{};
    Duration prompt_for{};
    Duration slow_for{};  // Weighted by how slow, and less the time for which it was not.
  };

  // A follower's round trips to the other voters, while its leader is slow.
  struct Probing {
    Duration until{};
    Duration next{};
    std::map<Address, uint64_t> answered;
  };

  // What a follower knows of the leader of its term.
  struct Following {
    Epoch matched;
    Epoch reported;
    uint64_t round = 0;
    Stamp snapshot;
    Bytes snapshot_bytes;
  };

  struct Writing {
    Epoch through;
    Standing standing;
    bool holds_messages = false;
  };

  const Address& self() const { return state_.address; }

  // raft.cpp
  void enter_term(Term term);
  void promise();
  bool holds_messages() const;
  void send(const Address& to, Body body);
  void advance_commit(Epoch epoch);
  void finish_recovery();
  std::string waiting() const;

  // raft_witness.cpp
  bool is_behind_mark() const;
  std::vector<Address> silent_witnesses() const;
  std::vector<Address> awaited_witnesses() const;
  bool needs_witnesses() const;
  Standing unwitnessed_standing() const;
  std::string way_out() const;
  Epoch known_committed() const;
  bool lacks_informed_witness() const;
  bool is_witnessed() const;
  Standing standing_in_term() const;
  Standing standing_as_voter(Term term, Position candidate) const;
  bool would_lose_landmark(Epoch replaced) const;
  std::string doubts() const;

  // raft_election.cpp
  void reset_election_timer(Duration least);
  bool may_stand() const;
  bool has_live_leader() const;
  void open_ballot(bool trial);
  void canvass();
  void count_ballot();
  Verdict judge(const VoteRequest& request, Term term) const;
  void on(const Address& from, Term term, const VoteRequest& request);
  void on(const Address& from, Term term, const VoteReply& reply);
  void on(const Address& from, Term term, const TakeOver& order);

  // raft_follower.cpp
  bool accept_leader(const Address& from, Term term);
  void on(const Address& from, Term term, Append append);
  void on(const Address& from, Term term, const SnapshotPart& part);
  Mismatch find_mismatch(Epoch at) const;
  void require_uncommitted(Epoch epoch) const;
  void cut_back_to(Epoch epoch);
  void install(Snapshot snapshot);
  void report(std::optional<Mismatch> mismatch = std::nullopt);

  // raft_leader.cpp
  void become_leader(Entry first);
  void step_down();
  Stamp append_entry(Entry entry);
  void append_membership(std::vector<Seat> seats);
  LeaderView view() const;
  template <class T, class Read>
  std::optional<T> agreed(T own, Read read, uint64_t since_round) const;
  uint64_t newest_fence() const;
  void on(const Address& from, Term term, const Report& report);
  void tick_leader(Duration elapsed);
  void commit_what_is_synced();
  void name_incarnations();
  void start_round();
  void replicate();

  // raft_membership.cpp
  bool in_touch(const Address& address) const;
  bool is_fit(const Address& address) const;
  bool most_are_fit(const Membership& membership) const;
  bool set_learners(const std::vector<Address>& seated);
  bool remove_voter(const std::vector<Address>& voters, const std::vector<Address>& learners);
  bool promote_learner(const std::vector<Address>& voters);
  bool needs_one_step(const std::vector<Address>& voters) const;
  void begin_joint_change(const std::vector<Address>& voters);
  void end_joint_change();
  bool change_voters(std::vector<Seat> seats);

  // raft_slowness.cpp
  void resign_if_slow(Duration elapsed);
  std::vector<Address> quicker_than(double slowness) const;
  void inherit_complaint();
  void hear_complaint(Complaint complaint);
  void probe();
  void on(const Address& from, Term term, const Probe& probe);

  LogSettings settings_;
  std::vector<Address> seeds_;
  Random random_;
  Duration now_{};  // The time for which it has really been running.

  Gauge gauge_;
  Complaint complaint_;  // Its own as the leader, and otherwise the last leader's.
  std::optional<Probing> probing_;
  uint64_t probes_ = 0;

  HardState state_;
  Standing standing_;  // The one on disk, which is the one that it acts on.
  EntryLog log_;
  Epoch committed_;
  bool has_history_;

  Hosts hosts_;
  Stamp landmark_;
  bool needs_informed_witness_ = false;
  bool second_round_ = false;
  std::map<Address, Testimony> witnesses_;  // Those heard in this round.
  Testimony testimony_;                     // The sum of all that it has heard.

  Serial serial_;
  Epoch synced_;
  Epoch written_;  // Handed out in a write, which may not have finished.
  bool state_changed_;
  bool promise_made_;
  bool rewrite_ = true;
  std::optional<Writing> writing_;
  std::vector<Envelope> outbox_;

  Address leader_;
  Duration leader_heard_{};
  Following following_;
  std::optional<Leadership> leadership_;

  Duration election_deadline_{};
  int lost_elections_ = 0;
  std::optional<Ballot> ballot_;
  Duration canvass_again_{};
  Candidacy candidacy_;
  Candidacy voted_for_;      // The one that got state_.vote, if it was cast since the start.
  std::string last_ballot_;  // Why the last one failed.
  Epoch removed_at_;
};

}  // namespace chunkwise::raft
