// Trials, elections and votes.
#include <algorithm>

#include "base/probe.h"
#include "log/raft.h"

namespace chunkwise::raft {

void Raft::reset_election_timer(Duration least) {
  election_deadline_ = now_ + random_.between(least, least * 3 / 2);
}

bool Raft::may_stand() const {
  return log_.membership().is_voter(self()) && removed_at_ <= log_.membership().epoch &&
         log_.position() >= state_.floor && log_.last() >= known_committed();
}

// A little under the election timeout, or the first to notice a dead leader would be refused.
bool Raft::has_live_leader() const {
  return leads() || (!leader_.empty() && now_ - leader_heard_ < settings_.election_timeout * 4 / 5);
}

void Raft::open_ballot(bool trial) {
  if (ballot_) {
    last_ballot_ = ballot_->explain();
    if (!ballot_->trial()) lost_elections_ = std::min(lost_elections_ + 1, 3);
  }
  std::vector<Address> asked = log_.membership().voters();
  if (trial) {
    for (const Address& seed : seeds_) {
      if (std::ranges::count(asked, seed) == 0) asked.push_back(seed);
    }
    reset_election_timer(settings_.election_timeout / 2);
  } else {
    enter_term(state_.term.next());
    state_.vote = self();
    // Votes wait for disks. If those are slow, each attempt must allow more time.
    reset_election_timer(settings_.election_timeout * (1 << lost_elections_));
  }
  ballot_.emplace(trial, log_.membership(), hosts_, asked, now_);
  const Term term = trial ? state_.term.next() : state_.term;
  ballot_->record(self(), Verdict::kGranted, standing_as_voter(term, log_.position()));
  canvass();
  count_ballot();
}

// Repeated, since a wide quorum may need every one of the messages.
void Raft::canvass() {
  canvass_again_ = now_ + 2 * settings_.heartbeat();
  for (const Address& address : ballot_->silent()) {
    send(address,
         VoteRequest{ballot_->trial(), candidacy_, log_.position(), log_.membership().epoch});
  }
}

void Raft::count_ballot() {
  if (!ballot_ || !ballot_->won(now_ - ballot_->opened() >= settings_.election_timeout * 2 / 5)) {
    return;
  }
  if (ballot_->trial()) {
    open_ballot(false);
    return;
  }
  if (standing_ != Standing::kSound) CW_PROBE("log.recovering_member_elected");
  become_leader({});
}

Verdict Raft::judge(const VoteRequest& request, Term term) const {
  if (request.last < state_.floor) return Verdict::kMarkIsAhead;
  if (request.last < log_.position()) return may_stand() ? Verdict::kLogIsAhead : Verdict::kRefused;
  if (request.last.epoch < known_committed()) return Verdict::kMarkIsAhead;
  if (term < state_.term) return Verdict::kRefused;
  const bool may_vote = state_.vote.empty() ? leader_.empty() : voted_for_ == request.candidacy;
  const bool free = request.trial ? !has_live_leader() : may_vote;
  return free ? Verdict::kGranted : Verdict::kRefused;
}

void Raft::on(const Address& from, Term term, const VoteRequest& request) {
  // Its vote may be needed, and counts for nothing until some node that knows the log has spoken.
  const bool knows_more = request.last > log_.position() && std::ranges::count(seeds_, from) == 0;
  if (knows_more && standing_ == Standing::kDoubtful && lacks_informed_witness())
    seeds_.push_back(from);
  VoteReply reply{request.trial, request.candidacy, judge(request, term),
                  standing_as_voter(request.trial ? term.next() : term, request.last)};
  const Membership& settled = log_.membership_at(committed_);
  if (settled.epoch > request.membership && !settled.is_voter(from)) {
    reply.removed_at = settled.epoch;
  }
  if (reply.verdict == Verdict::kMarkIsAhead) CW_PROBE("log.vote_refused_by_mark");
  if (reply.verdict == Verdict::kGranted && request.trial) {
    // Of two trials at once, both would pass and then split the vote.
    const bool rival =
        ballot_ && ballot_->trial() && now_ - ballot_->opened() < settings_.heartbeat();
    if (rival && from < self()) ballot_.reset();
    election_deadline_ = std::max(election_deadline_, now_ + 2 * settings_.heartbeat());
  } else if (reply.verdict == Verdict::kGranted && state_.vote.empty()) {
    state_.vote = from;
    voted_for_ = request.candidacy;
    promise();
    ballot_.reset();
    reset_election_timer(settings_.election_timeout * (1 << lost_elections_));
  }
  send(from, reply);
}

void Raft::on(const Address& from, Term /*term*/, const VoteReply& reply) {
  removed_at_ = std::max(removed_at_, reply.removed_at);
  if (!ballot_ || reply.trial != ballot_->trial() || reply.candidacy != candidacy_) {
    return;
  }
  ballot_->record(from, reply.verdict, reply.standing);
  if (!reply.trial && reply.verdict != Verdict::kGranted) {
    // The vote may be split. If a rival has won after all, it will be heard from before this.
    const Duration pause = settings_.heartbeat() * (1 << lost_elections_);
    election_deadline_ = std::min(election_deadline_, now_ + random_.between(pause, 4 * pause));
  }
  count_ballot();
}

void Raft::on(const Address& from, Term term, const TakeOver& /*order*/) {
  if (term != state_.term || from != leader_ || !may_stand()) return;
  CW_PROBE("log.took_over");
  open_ballot(false);
}

}  // namespace chunkwise::raft
