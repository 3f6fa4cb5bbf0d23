// Has a plan's logs leave the pieces as the planner says, and gathers their rows into scratch
// tables.
//
// A log goes to the driver unless a pilot foresees that it is too large, or it proves so. Its
// columns are guessed, and widened when a call does not fit. Either way the pieces report a Misfit,
// and the planner is asked again.
#pragma once

#include "pass/rounds.h"
#include "plan/planner.h"

namespace chunkwise {

// What all the stages of one pass share.
struct PassContext {
  Caution caution = Caution::kNone;
  Definitions& definitions;
  Holding& holding;
  PassReceipt& receipt;
  bool may_regroup = false;
  bool has_regrouped = false;
  bool traces = false;      // Every plan is traced, to find the record behind a stop.
  bool stopping = false;    // The driver will go on with the loop.
  bool may_replan = false;  // These two are the Strategy's.
  std::optional<Carrying> carrying;
  // Calls that are to follow all the rows of the first stage (heavy_hitters.h).
  std::map<SinkIndex, CallTable> totals;
  std::vector<std::shared_ptr<const Log>> joint_logs;  // That its stages refer to.
  std::map<VariableIndex, Value> copies;  // The encodings of held variables, once one is needed.
  // For its PassResult, as is what the stages put in Holding::variables.
  std::map<VariableIndex, py::object> open_items;
  std::vector<PassResult::Group> groups;
};

// A log as a scratch table.
struct GatheredLog {
  const Log* log = nullptr;
  LogRoute route;
  ScratchLink::Ptr table;  // Null if the log is still to be made, as a stream.
  int64_t position_bound = 0;
  Value group;                // With LogRoute::groups: the tuple of the keys that lead to this one.
  std::vector<Value> family;  // With LogRoute::is_family: those of each share of the positions.
  bool in_key_order = false;  // Positions rise with the table's key.
};

// The same program with the calls of these sinks alone, or of all others.
Program with_calls(Program program, std::span<const SinkIndex> sinks, bool of_others);

class Outlets {
 public:
  // `gathered` is null unless the source is an earlier stage's log. This and adapt() throw
  // CannotRegroup, or a PassFailed that asks for another Carrying.
  Outlets(const Plan& plan, TableLink& source, const GatheredLog* gathered, bool reads_all,
          PassContext& context);

  // The plan's, with folds that keep enough for any later stage.
  Program program() const;
  bool may_carry_otherwise() const;  // If the pass asks for another Carrying.
  void configure(RoundArguments& arguments) const;
  // The Misfit that the rounds would meet, if a pilot is sure of it.
  std::optional<Misfit> foresee(const Rounds& rounds);
  // For rounds that are sure to be run: a log that is a little too large is worth finishing.
  void allow_more(RoundArguments& arguments) const;
  void adapt(const Misfit& misfit);
  std::vector<LargeLog> large_logs() const;
  const Situation& situation() const { return situation_; }

  // Drops the groups that the job will not see. False if the rounds must be run again, as they have
  // dropped some that it may.
  bool keep_leaders(Link& link);

  // Takes the logs that have left out of the pass's link. Throws Misfit and CannotRegroup.
  std::vector<GatheredLog> gather(Link& link);

 private:
  void choose();
  void upload_rest(const Outlet& outlet, Link& link) const;
  void add_totals(Link& link) const;
  std::vector<std::vector<WrittenRun>> runs_by_table(const Outlet& outlet, const Link& link) const;
  GatheredLog gather(const Outlet& outlet, std::vector<WrittenRun> runs);
  GatheredLog gather_family(const Outlet& outlet, std::vector<std::vector<WrittenRun>> sets);
  std::vector<WrittenRun> write_base(const LogRoute::Base& base, int64_t& bound);
  std::optional<ScratchId> neighbour_of(const LogRoute& route) const;

  const Plan& plan_;
  TableLink& source_;
  const int64_t position_bound_;
  const bool has_whole_keys_;
  PassContext& context_;
  Situation situation_;
  Tactics tactics_;
  int adaptations_ = 0;
  bool is_foreseen_ = false;
};

// Runs a program with no carry and one output over a table. Throws as Rounds does.
std::vector<WrittenRun> copy_rows(const Program& program, const Output& output, TableLink& table,
                                  Definitions& definitions, PassReceipt& receipt,
                                  const KeySet& keys = KeySet::all());

}  // namespace chunkwise
