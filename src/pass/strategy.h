// How a loop is tried, and what a failed try teaches. Each failure gives up one thing, so a loop is
// tried only a few times before it runs in the driver, which is always right.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/key.h"
#include "plan/carrying.h"
#include "program/ir.h"

namespace chunkwise {

// How much of the effect log a pass may compress.
enum class Caution : uint8_t { kNone, kOrderAddends, kListAddends, kSequential };

struct PassFailed {
  enum class Remedy : uint8_t {
    kMoreCaution,      // At least `next`.
    kFill,             // Plan it again, with the held variables in `fill` brought to the driver.
    kNoRegrouping,     // Let all logs come to the driver.
    kLeaveGroupsOpen,  // A piece could not close one of its groups.
    kWithdrawn,        // As its Holding asks. Whoever set that up has another way.
    kTrace,            // A later stage has stopped, at a record that only a traced plan can name.
    kStopAt,           // That record is `stop`, so all stages must end before it.
    kCarry,            // Plan it again, with this `carrying`.
  };

  Remedy remedy = Remedy::kMoreCaution;
  Caution next = Caution::kSequential;
  // The replay had begun to change the job's objects. So the job must run again from the top, which
  // is right because it is deterministic and reads one snapshot.
  bool spoiled = false;
  std::string reason;
  std::vector<VariableIndex> fill;
  Key stop;
  Carrying carrying = Carrying::kBounded;
};

struct Strategy {
  // These hold for all the loop's later passes too, even in another run of the job.
  struct Lasting {
    Caution caution = Caution::kNone;
    std::string reason;  // For that.

    CW_FIELDS(caution, reason)
  };

  void learn(const PassFailed& failure);
  bool is_sequential() const { return lasting.caution == Caution::kSequential; }

  Lasting lasting;
  bool closes_groups = true;
  bool may_replan = false;           // Whoever runs the pass heeds the next.
  std::optional<Carrying> carrying;  // None until a pass has asked for one.
  bool regroups = true;
  bool traces = false;
  std::optional<Key> stop;
};

}  // namespace chunkwise
