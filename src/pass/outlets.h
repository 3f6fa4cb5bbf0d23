// Decides which of a plan's logs leave the pieces as rows, and gathers those into scratch tables.
//
// A log goes to the driver unless a pilot foresees that it is too large, or it proves so. Its
// columns are guessed, and widened when a call does not fit. Either way the pieces report a Misfit,
// and the rounds are run again. Large logs with like keys share one table, and so one stage.
#pragma once

#include <list>

#include "pass/rounds.h"
#include "plan/route/routes.h"

namespace chunkwise {

// The loop must be run without keeping anything in the cluster.
struct CannotRegroup {
  std::string reason;
};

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
  std::list<Log> joint_logs;              // That its stages refer to.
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

// The most calls of a log that go to the driver.
uint64_t most_rows_of(const Log& log, const LogRoute* route = nullptr);

class Outlets {
 public:
  // `gathered` is null unless the source is an earlier stage's log.
  Outlets(const Plan& plan, TableLink& source, const GatheredLog* gathered, PassContext& context);

  // The plan's, with folds that keep enough for any later stage.
  Program program() const;
  bool may_carry_otherwise() const;  // If the pass asks for another Carrying.
  // The rounds will read about this many `records`, or else that is zero.
  void configure(RoundArguments& arguments, uint64_t records) const;
  // Throws the Misfit that the rounds would meet, if a pilot is sure of it.
  void foresee(const Rounds& rounds);
  // For rounds that are sure to be run: a log that is a little too large is worth finishing.
  void allow_more(RoundArguments& arguments) const;
  // Throws CannotRegroup.
  void adapt(const Misfit& misfit);
  std::vector<LargeLog> large_logs() const;

  // Drops the groups that the job will not see. False if the rounds must be run again, as they have
  // dropped some that it may.
  bool keep_leaders(Link& link);

  // Takes the logs that have left out of the pass's link. Throws Misfit and CannotRegroup.
  std::vector<GatheredLog> gather(Link& link);

 private:
  struct Outlet {
    const Log* log = nullptr;
    std::optional<LogRoute> route;
    bool is_forced = false;  // Or else it leaves only if some piece has many calls.
    bool is_limited = true;
    bool is_streamed = false;  // The rounds leave its calls out.
    bool is_joint = false;
    Leaders leaders;  // None once it has a route.
  };

  void find_route(Outlet& outlet);
  bool is_of_hot_key(const Log& log) const;
  void join_siblings();
  void part_siblings();
  bool can_stream(const LogRoute& route) const;
  void consider_relay(const LogRoute& route) const;
  void ask_for_relay(Carrying carrying) const;
  void upload_rest(const Outlet& outlet, Link& link) const;
  void add_totals(Link& link) const;
  void learn(const Misfit& misfit);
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
  std::vector<Outlet> outlets_;
  std::vector<Outlet> siblings_;  // Those for which an outlet that `is_joint` stands.
  Misfit seen_;
  int adaptations_ = 0;
  bool is_foreseen_ = false;
};

// Runs a program with no carry and one output over a table. Throws as Rounds does.
std::vector<WrittenRun> copy_rows(const Program& program, const Output& output, TableLink& table,
                                  Definitions& definitions, PassReceipt& receipt,
                                  const KeySet& keys = KeySet::all());

}  // namespace chunkwise
