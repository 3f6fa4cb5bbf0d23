// A *recipe* is a loop whose collections have not been computed: its program, the values that its
// variables had at its entry, and the keys that it reads of the job's snapshot. It can be run at
// any time, whole or in a changed form. docs/internals/lazy-collections.md says why that is exact.
// For the driver's thread only.
#pragma once

#include <memory>

#include "frontend/assumptions.h"
#include "frontend/lower/inputs.h"
#include "pass/stream_context.h"
#include "plan/choice.h"
#include "plan/lazy/results.h"

namespace chunkwise {

class Recipe {
 public:
  using Ptr = std::shared_ptr<Recipe>;

  struct Parts {
    LoweredLoop loop;  // Later code sees only its lazy results.
    LoopResults results;
    KeySet keys;
    Estimate estimate;
    bool can_sweep = false;
    size_t receipt = 0;  // The index of the one that its work goes on.
    Ptr source;          // The recipe that was fused into it.
  };

  // The name under which a loop's recipes are banned, like a model.
  static std::string ban_of(const LoweredLoop& loop);

  Recipe(const StreamContext& context, const LiveLoop& live, Parts parts);

  const StreamContext& context() const { return context_; }
  const LoweredLoop& loop() const { return parts_.loop; }
  const LoopResults& results() const { return parts_.results; }
  const KeySet& keys() const { return parts_.keys; }
  const Estimate& estimate() const { return parts_.estimate; }
  bool can_sweep() const { return parts_.can_sweep; }
  const std::string& name_of(size_t result) const { return names_[result]; }
  Definitions& definitions() { return definitions_; }
  const PassReceipt& receipt() const { return context_.receipts[parts_.receipt]; }

  // Runs `form`, which is its loop or was made from it, with new objects, on those of its records
  // that are in `keys`. None if that is not parallel, if it stops, or if `review` withdraws it.
  std::optional<PassResult> run(const LoweredLoop& form, const KeySet& keys = KeySet::all(),
                                Holding::Review review = {});

  // Likewise for its own loop, but nothing is left in the cluster.
  std::optional<PassResult> run_in_driver(const KeySet& keys) { return run_with(loop(), keys, {}); }
  // For the receipt, at the loop's line.
  void note(const LazyResult& result, std::string text) const;
  // Likewise, but only for `explain`. `demand` says what is done in place of building it.
  void explain(const LazyResult& result, std::string_view demand, const Choice& choice) const;

  // Enters in the ledger that the loop would not have raised, unless that is known.
  static void assume_no_error(const Ptr& recipe);
  void note_checked();
  // Finds that out, and starts the job again if it would.
  void check();

  bool is_built() const { return is_built_; }
  void build();
  // For a recipe of one list, of items that cannot change: those in sorted order. Null if the list
  // has been built instead, or cannot be.
  std::shared_ptr<Remote> build_sorted(bool is_paired, bool is_reversed);
  // Otherwise its estimate has rows afterwards.
  void build_if_small();
  // Once it is built: the entries of the result with this index. It keeps no hold on them.
  std::shared_ptr<Remote> take_built(size_t index) { return std::move(built_.at(index)); }
  // The entries that the records in `keys` make, for a loop that has no other state.
  std::shared_ptr<Remote> build_part(const KeySet& keys);

  // What its demands have cost.
  double spent() const { return spent_; }
  void charge(double cost) { spent_ += cost; }

  // A reader has changed its collections, or kept a part of them that could change.
  void use_up() { is_used_up_ = true; }
  // Starts the job again if a run would not give what the loop gave in its turn.
  void require_fresh();
  // Starts the job again, and runs the loop in its turn.
  [[noreturn]] void give_up() const;

 private:
  std::optional<PassResult> run_with(const LoweredLoop& form, const KeySet& keys, Holding holding);
  Holding holding_with(Holding::Review review) const;
  void keep(PassResult outcome);
  std::shared_ptr<Remote> entries_in(PassResult& outcome, size_t index) const;
  std::vector<py::object> fresh_variables(const LoweredLoop& form);

  const StreamContext& context_;
  Parts parts_;
  std::vector<std::string> names_;  // By result.
  Definitions definitions_;
  Inputs code_;
  std::shared_ptr<const Plan> plan_;
  std::vector<py::object> constants_;
  std::vector<std::shared_ptr<Remote>> built_;
  double spent_ = 0;
  AssumptionLedger::Entry assumption_;
  bool is_checked_ = false;
  bool is_built_ = false;
  bool is_used_up_ = false;
};

// Adds the rows that these logs of its loop would write.
void learn_size(Estimate& estimate, std::span<const LargeLog> logs);

}  // namespace chunkwise
