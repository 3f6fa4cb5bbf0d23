// Runs one program over the table, round after round, until its links chain.
#pragma once

#include <map>

#include "pass/narrowing.h"
#include "pass/pass.h"
#include "runtime/chain.h"

namespace chunkwise {

// Adds the round to `receipt`. Throws FoldFailed and Misfit.
std::vector<Link> links_of_round(const Program& program, const RoundRequest& request,
                                 TableLink& table, PassReceipt& receipt);

class Rounds {
 public:
  // `interpreter` runs `program` on the state at loop entry. All must outlive this.
  Rounds(const Program& program, const std::vector<Value>& values, Caution caution,
         const Narrowing& narrowing, TableLink& table, Interpreter& interpreter,
         Definitions& definitions, PassReceipt& receipt);
  Rounds(const Rounds&) = delete;

  // The carry at loop entry.
  const std::vector<Value>& entry() const { return entry_; }

  // To be changed only before a run. With outputs or limits on rows, a run may throw Misfit.
  RoundArguments& arguments() { return arguments_; }
  const RoundArguments& arguments() const { return arguments_; }
  TableLink& table() const { return table_; }
  const std::vector<ColumnBounds>& bounds() const { return narrowing_.bounds; }

  // A link for each piece, in a chain; none if there are no records. Throws PassFailed.
  std::vector<Link> run_apart();
  // One link for the whole pass, with pieces starting from `seeds`. Throws PassFailed.
  Link run_fused(const std::map<Key, Seed>& seeds);

  // Records that were run one piece after another, because their carry could not be guessed.
  uint64_t serial_records() const { return serial_records_; }
  uint64_t longest_key_lane() const { return longest_key_lane_; }

  std::optional<Leg> leg;  // As for a Chain.

  // If set, it is offered each of Chain::take_hot_keys, and may give links for it.
  std::function<SplitKey(const HotKey&)> split_key;

  // The rest is for that function.
  const Program& program() const { return program_; }
  const KeySet& keys() const { return narrowing_.keys; }
  // At each of the `cuts` another lane starts, from the same seed. They skip what is not in
  // `parts`.
  std::vector<Link> run_lane(const KeyInterval& keys, Seed seed, std::span<const Key> cuts = {},
                             const KeySet& parts = KeySet::all());
  // Closes the carry's open group, which has no records past `keys`.
  Link close_group(const KeyInterval& keys, const std::vector<Value>& carry);
  // One link for all of a table, from a program that has the same sinks and no carry.
  Link run_sinks(const Program& program, TableLink& table, SumSoFar before);

 private:
  template <class Attempt>
  auto until_folds_hold(Attempt attempt);
  std::vector<Link> run_chain(const std::map<Key, Seed>& seeds, bool merge);
  void add_seed(RoundRequest& request, const Key& from, const Seed& seed) const;
  std::vector<Link> run_round(RoundRequest request);
  bool keep_displaced_where_needed(const Link& link);
  uint64_t limit_of(const Sink& sink);
  double peek(SinkIndex sink, std::span<const Value> keys);

  Program program_;  // A fold may be made more careful.
  const Narrowing& narrowing_;
  TableLink& table_;
  Interpreter& interpreter_;
  Definitions& definitions_;
  PassReceipt& receipt_;
  PieceCode code_;
  RoundArguments arguments_;
  std::vector<Value> entry_;
  SumSoFar at_entry_ = std::bind_front(&Rounds::peek, this);
  uint64_t serial_records_ = 0;
  uint64_t longest_key_lane_ = 0;
};

// One link for a program whose calls the caller reads itself. Throws as Rounds does.
Link run_without_replay(const Program& program, const std::vector<Value>& values,
                        const Narrowing& narrowing, std::vector<Output> outputs, TableLink& table,
                        Definitions& definitions, PassReceipt& receipt);

}  // namespace chunkwise
