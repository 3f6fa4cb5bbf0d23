// One plan on one table, with the later stages that replay its large logs
// (plan/route/routes.h). All of them run before any changes the job's objects.
#pragma once

#include <set>

#include "pass/consumer.h"
#include "pass/outlets.h"

namespace chunkwise {

// The driver must run the record behind this row of the stage's table, or this record of the job's.
struct StopAt {
  Key key;
};

// A later stage has met a stop, which only traced plans can follow back to its record.
struct NeedsTrace {};

// How well a stage and those after it were split.
struct Verdict {
  std::string why_partly;
  bool is_native = true;
};

class PassStage {
 public:
  // `variables` are those of the job or of the stage before, and are changed by commit(). `source`
  // is null for the first stage.
  PassStage(Plan plan, TableLink& table, const GatheredLog* source,
            std::vector<py::object> variables, PassContext& context);
  PassStage(const PassStage&) = delete;
  ~PassStage();

  // Throws StopAt, NeedsTrace, CannotRegroup and PassFailed. A plan that must give way to its
  // fallback throws Misfit.
  // If it `may_be_replaced` and is, it has done nothing.
  std::optional<Replacement> prepare(const KeySet& keys, bool may_be_replaced = false);
  void commit();

  const Link& link() const { return link_; }
  uint64_t records() const { return link_.records; }
  const Verdict& verdict() const { return verdict_; }
  std::vector<py::object>& variables() { return variables_; }

 private:
  struct Next {
    const Log* log = nullptr;
    std::unique_ptr<PassStage> stage;
    Value group;  // As in a GatheredLog.
  };
  struct Made {
    const Log* log = nullptr;
    HeldCollection::Ptr collection;
    Value group;
    bool is_in_family = false;
  };

  std::optional<Replacement> review(const Outlets& outlets, bool may_be_replaced) const;
  // The logs that have left, or else why the rounds must be run in another way.
  std::variant<std::vector<GatheredLog>, Misfit> run_rounds(Outlets& outlets);
  std::optional<Misfit> follow_all(std::vector<GatheredLog> logs);
  std::unique_ptr<Consumer> consumer_of(const GatheredLog& gathered);
  std::map<Key, Seed> prefix_seeds();
  bool carries_more_than_totals() const;
  [[noreturn]] void throw_first_stop();
  void follow(const GatheredLog& gathered);
  PassStage& run_next(Plan plan, const GatheredLog& gathered);
  Key origin_of(const GatheredLog& gathered, const Key& row) const;
  void hold(const GatheredLog& gathered);
  void hand_over(const Made& made);
  void make_groups();
  void hand_over_group(VariableIndex variable, const Value& group, const py::object& value,
                       HeldCollection::Ptr held);
  void commit_next(Next& next);
  void make_copies_for_handlers();
  void restore_carry();
  void judge(uint64_t serial_records);

  const Plan plan_;
  PassContext& context_;
  ScratchLink::Ptr joined_;
  TableLink& table_;
  const GatheredLog* const source_;  // Valid only while it is being prepared.
  const bool is_first_;
  const bool in_key_order_;
  std::vector<py::object> variables_;
  Interpreter interpreter_;

  Narrowing narrowing_;
  std::optional<std::map<Key, Seed>> seeds_;  // Of a plan with totals.
  Link link_;
  Verdict verdict_;
  std::vector<Next> next_;
  std::vector<Made> made_;
  std::set<std::shared_ptr<const analysis::Groups>> groups_;
};

}  // namespace chunkwise
