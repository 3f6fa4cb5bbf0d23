// What all the loops over one table share, in one run of a job. For the driver's thread only.
#pragma once

#include <map>
#include <memory>

#include "frontend/hooks/hooks.h"
#include "frontend/lower/sealed.h"
#include "pass/pass.h"

namespace chunkwise {

// The job must run again from the top, because a failed pass had changed its objects.
struct StartOver {};

// What failed passes have taught, by the id of each one's innermost loop, or 0, and the analyst's
// line. It outlasts a run of the job, and its process.
using Setbacks = std::map<std::pair<uint32_t, uint32_t>, Strategy::Lasting>;

// Hears of the plans that a job's loops are given.
class PlanListener {
 public:
  virtual ~PlanListener() = default;

  virtual void add(const LoweredLoop& loop, const Plan& plan) = 0;
  virtual void withdraw(const LoweredLoop& loop, const Plan& plan) = 0;
};

// What the streams of one run of a job share.
struct StreamContext {
  // Whether a program that only finds records for the driver is worth making.
  bool is_large() const { return table.rough_size() > Holding::threshold; }

  TableLink& table;
  const JobSource& source;
  const RecordClass& records;
  Setbacks& setbacks;
  std::vector<PassReceipt>& receipts;
  PlanListener* explanation = nullptr;
  const StreamContext* home = nullptr;  // For a second table, that of the job's own.

  mutable Knowledge known;
  // What stand-ins refer to, for a part of a pass that has ended (hot/workspace.h).
  mutable std::vector<std::shared_ptr<const void>> retained;
};

}  // namespace chunkwise
