// Turns the loops that ask one iterator for items into passes: lowers, plans and runs them, and
// keeps their receipt. For the driver's thread only.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "collections/lazy/lazy_pass.h"
#include "frontend/lower/lower.h"

namespace chunkwise {

struct HeldSource;
class HeldLoop;
class Sweep;

// A clause for MemoryUse, about the pass of the loop at `line`.
std::string what_it_keeps(const Program& program, uint32_t line);

enum class SourceOrder : uint8_t {
  kSorted,
  kByPositions,  // The rows are in any order, and each call is given its row's position.
  kUnknown,      // See lazy/any_order.h.
};

class LoopRunner {
 public:
  // The loop cannot be a sweep, or cannot take its source out of order. Nothing has been changed.
  struct Unsuited {};
  // A text says why the loop must be given its items in order.
  using Result = std::variant<PassOutcome, std::string, Unsuited>;

  // The iterator is over a `source`, a lazy collection for a `sweep`, or else the job's table. All
  // must outlive this.
  explicit LoopRunner(const StreamContext& context, HeldSource* source = nullptr,
                      Sweep* sweep = nullptr)
      : context_(context), source_(source), sweep_(sweep) {}

  // To be told who is asking for each item. True if it is not the loop that asked last.
  bool take_asker(const Asker& asker);

  // Runs the asker's loops on the items in `keys`. The pass may stop at the record `until`, and so
  // read nothing past it.
  Result run(const Asker& asker, const KeySet& keys, const std::optional<Key>& until = {});
  // Runs them on all of the source, without sorting its rows. False if that cannot be.
  bool run_unsorted(const Asker& asker, SourceOrder order);
  // For an asker that gets its items from the driver's memory.
  void go_without_pass(const Asker& asker);

  // Each stop costs another scan of the rest, so a loop that keeps stopping is read in order.
  bool may_try_again() const { return passes_ <= kMaxPasses; }

  // These follow a run.
  PassReceipt& receipt() { return context_.receipts[*receipt_]; }
  void report_sequential(const std::string& reason);
  void count_read_in_order();

 private:
  static constexpr int kMaxPasses = 8;

  struct LowerAgain {};
  using Attempt = std::variant<Result, PassFailed, LowerAgain>;

  bool reads_records() const;
  void explain_next_run(std::string reason);
  Result unlowered(const Nest& nest, const std::string& reason);
  Attempt attempt(const Nest& nest, const KeySet& keys, const Strategy& strategy);
  // None if it cannot be a sweep.
  std::optional<std::variant<LiveLoop, NotLowered>> lower(const Nest& nest,
                                                          const Strategy& strategy);
  bool suits(const Plan& plan) const;
  Attempt carry_out(const Nest& nest, const Plan& plan, const Strategy& strategy,
                    const KeySet& keys, LiveLoop& loop, HeldLoop& held);
  bool runs_alone(const Nest& nest, const Plan& plan);
  Tried<PassOutcome> run_plan(const Plan& plan, const Strategy& strategy, const KeySet& keys,
                              LiveLoop& loop, Holding holding, HeldLoop& held);

  const StreamContext& context_;
  HeldSource* source_;
  Sweep* sweep_;
  uint64_t asker_ = 0;
  std::string out_of_step_;  // A model that may have read ahead, so that no other loop can follow.
  std::optional<size_t> receipt_;
  int passes_ = 0;
  bool closes_groups_ = true;
  Lessons lessons_;
  SourceOrder order_ = SourceOrder::kSorted;
  uint64_t read_in_order_ = 0;
  std::string too_many_stops_ = "the loop is left and entered again too often";
};

}  // namespace chunkwise
