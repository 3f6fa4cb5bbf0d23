// What members send each other. A Message is one-way, and may be lost, late or repeated.
#pragma once

#include <string_view>
#include <variant>

#include "io/rpc.h"
#include "log/entry.h"
#include "log/status.h"

namespace chunkwise::raft {

// Drawn at random for each term and start. A member that forgot a term may stand in it again, with
// another log, and the votes of its first try must not count.
using Candidacy = Id<struct CandidacyTag>;

struct VoteRequest {
  // A trial (pre-vote) asks about the term after the sender's, and changes nothing.
  bool trial = false;
  Candidacy candidacy;
  Position last;
  Epoch membership;
  CW_FIELDS(trial, candidacy, last, membership)
};

enum class Verdict : uint8_t {
  kGranted,
  kRefused,      // It has a leader, has voted, or is a learner that is ahead.
  kLogIsAhead,   // It is a voter, and would make a better leader.
  kMarkIsAhead,  // It once held, or knows of, entries that the candidate lacks too.
};

struct VoteReply {
  bool trial = false;
  Candidacy candidacy;
  Verdict verdict = Verdict::kRefused;
  Standing standing = Standing::kBlank;
  Epoch removed_at;  // A committed membership, newer than the candidate's, that leaves it out.
  CW_FIELDS(trial, candidacy, verdict, standing, removed_at)
};

// A leader's word on itself.
struct Complaint {
  bool is_slow = false;
  uint8_t doublings = 0;  // Of its patience with itself.
  CW_FIELDS(is_slow, doublings)
};

struct Append {
  Stamp previous;
  std::vector<Entry> entries;
  Epoch committed;
  uint64_t round = 0;        // Counts the leader's heartbeats.
  bool wants_reply = false;  // At once, and not only after the next sync.
  Complaint complaint;
  CW_FIELDS(previous, entries, committed, round, wants_reply, complaint)
};

struct SnapshotPart {
  Stamp stamp;
  uint64_t offset = 0;
  uint64_t total = 0;
  Bytes bytes;
  CW_FIELDS(stamp, offset, total, bytes)
};

struct Mismatch {
  Epoch at;         // The `previous` that the follower lacks.
  Epoch try_after;  // Its guess of where the two logs agree.
  CW_FIELDS(at, try_after)
};

// All that a leader needs to know of a follower, so that any one report can be lost.
struct Report {
  Incarnation incarnation;
  Standing standing = Standing::kBlank;
  uint64_t round = 0;
  Epoch matched;  // Its log is the leader's through here,
  Epoch synced;   // and is on disk through here.
  std::optional<Mismatch> mismatch;
  Stamp snapshot;  // The one that it is receiving.
  uint64_t snapshot_bytes = 0;
  std::optional<double> slowness;  // While the leader is slow. See Gauge.
  CW_FIELDS(incarnation, standing, round, matched, synced, mismatch, snapshot, snapshot_bytes,
            slowness)
};

// From a leader to its heir: stand now, with no trial.
struct TakeOver : Empty {};

// Between the followers of a slow leader, and back.
struct Probe {
  uint64_t round = 0;
  bool is_echo = false;
  CW_FIELDS(round, is_echo)
};

using Body = std::variant<VoteRequest, VoteReply, Append, SnapshotPart, Report, TakeOver, Probe>;

struct Message {
  static constexpr std::string_view kMethod = "log.message";
  using Reply = Empty;

  Term term;
  Body body;
  std::string machine;  // The sender's.
  CW_FIELDS(term, body, machine)
};

// To the leader, from a node whose log no leader keeps up.
struct FetchSnapshot {
  static constexpr std::string_view kMethod = "log.fetch_snapshot";
  static constexpr bool kCarriesData = true;
  using Reply = std::optional<Message>;  // None for a member.

  Epoch at_least;  // If the log is that long.
  CW_FIELDS(at_least)
};

struct Envelope {
  Address to;
  Message message;
};

}  // namespace chunkwise::raft
