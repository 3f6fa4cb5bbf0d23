// What one member of the commit log says about itself. Plain values.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "io/network.h"
#include "log/state_machine.h"

namespace chunkwise {

// How far a member can vouch for its disk. Unless it is sound, it is recovering.
enum class Standing : uint8_t {
  kBlank,     // Its disk was empty or damaged, and no mark says what it held.
  kDoubtful,  // Its disk has no mark, or is behind a mark that says what it lost.
  kTrusted,   // Blank or doubtful, but an operator has vouched for it.
  kSound,
  // Doubtful, but since it started all its seeds and voters have told it how far the log had got.
  // Never stored.
  kWitnessed,
};

// The one that counts in more quorums.
Standing better_of(Standing one, Standing other);

std::string_view name_of(Standing standing);

struct LogSeatStatus {
  Address address;
  bool voter = false;  // Otherwise it is a learner, on its way to being one.
  // Only a leader knows these.
  bool in_touch = false;
  Standing standing = Standing::kBlank;
  Epoch synced;
  CW_FIELDS(address, voter, in_touch, standing, synced)
};

struct LogStatus {
  Address address;
  Address leader;  // Empty if it knows of none.
  uint64_t term = 0;
  Standing standing = Standing::kBlank;
  Stamp applied;
  std::vector<LogSeatStatus> seats;  // Empty on a node that holds no log.
  std::string waiting;               // What holds it up, and what to do; empty if nothing does.
  CW_FIELDS(address, leader, term, standing, applied, seats, waiting)
};

// The log's present members, as the newest copy of it names them.
struct LogSurvey {
  std::vector<LogStatus> members;  // Those that answer.
  // With no leader: the nodes that do not answer, and may have more of the log.
  std::vector<Address> silent;
};

struct TrustedLog {
  LogSurvey log;
  Address source;   // Whose copy it has gone on from. Empty if it needed no help.
  Epoch kept;       // Where that ended.
  Epoch committed;  // The last epoch that any node knew of. Those after `kept` are lost.
};

}  // namespace chunkwise
