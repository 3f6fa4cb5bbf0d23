// The calls from a LogClient to a LogMember. A member that is not the leader answers Propose and
// Read with kStale.
#pragma once

#include "base/protocol.h"
#include "io/rpc.h"
#include "log/client.h"
#include "log/hosts.h"
#include "log/testimony.h"

namespace chunkwise::raft {

struct Answer {
  LogReply reply;
  std::vector<Address> members;      // The voters as of the reply, or none.
  std::optional<Stamp> missing;      // A stamp of the request that the log lacks.
  std::optional<ErrorCode> refusal;  // The state machine's; the reply holds its message.
  std::vector<LogReply> earlier;     // To all but the last command of a proposal.
  Hosts hosts;                       // As the leader knows them, if a read finds a stamp missing.
  CW_FIELDS(reply, members, missing, refusal, earlier, hosts)
};

struct Propose {
  static constexpr std::string_view kMethod = "log.propose";
  using Reply = Answer;

  Stamp seen;
  std::vector<Bytes> commands;  // At least one.
  CW_FIELDS(seen, commands)
};

struct Read {
  static constexpr std::string_view kMethod = "log.read";
  using Reply = Answer;

  Stamp seen;
  std::optional<Bytes> question;
  Epoch copied;  // The answer waits until a second member has synced this one.
  CW_FIELDS(seen, question, copied)
};

// Any node answers: as soon as it knows of a leader in a term after `after`, or else after `wait`.
// A survey does not wait, and is also referred to every node that may have a newer log.
struct Locate {
  static constexpr std::string_view kMethod = "log.locate";
  struct Reply {
    LogStatus status;
    std::vector<Address> referrals;
    CW_FIELDS(status, referrals)
  };

  uint64_t after = 0;
  Duration::rep wait = 0;
  CW_FIELDS(after, wait)
};

struct TrustDisk {
  static constexpr std::string_view kMethod = "log.trust_disk";
  using Reply = LogStatus;

  uint64_t take_over_in_term = 0;  // See Raft::take_over; 0 for a member that need not.
  Position best;                   // The member votes for no log that is behind this.

  template <class Archive>
  void serialize(Archive& archive) {
    archive(take_over_in_term);
    if (archive.format() >= format_of_protocol(kProtocolOf07)) archive(best);
  }
};

// Any node answers.
struct Testify : Empty {
  static constexpr std::string_view kMethod = "log.testify";
  using Reply = Testimony;
};

// To a leader whose log lacks the sender's landmark. One-way.
struct Disown {
  static constexpr std::string_view kMethod = "log.disown";
  using Reply = Empty;

  Stamp landmark;
  CW_FIELDS(landmark)
};

}  // namespace chunkwise::raft
