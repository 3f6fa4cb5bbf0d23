#include "collections/loop_runner.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include "base/probe.h"
#include "collections/held/held_loop.h"
#include "collections/held/solo.h"
#include "collections/lazy/any_order.h"
#include "collections/lazy/lazy_pass.h"
#include "collections/lazy/semi_join.h"
#include "collections/lazy/sweep.h"
#include "collections/plan_cache.h"
#include "frontend/demands/set_algebra.h"
#include "frontend/hooks/nest_review.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/memory_alarm.h"
#include "frontend/remote/stand_in.h"
#include "frontend/scoped.h"
#include "frontend/source/rare_features.h"
#include "pass/pass_clock.h"
#include "plan/route/routes.h"

namespace chunkwise {
namespace {

constexpr uint64_t kFewRecords = 100;
// Later passes are added to the last receipt.
constexpr size_t kMaxReceipts = 1000;

// The reason given for some stop in the loop.
std::string why_it_stops(const Program& program) {
  std::string reason;
  for (const Function& function : program.functions) {
    for_each_instruction(function.body, [&](const Instruction& instruction) {
      if (instruction.op == Op::kStop && reason.empty()) reason = instruction.name;
    });
  }
  return reason;
}

std::shared_ptr<const Plan> plan_for(const LiveLoop& loop, std::string obstacle,
                                     Carrying carrying) {
  std::shared_ptr<const Plan> plan;
  if (obstacle.empty()) {
    plan = carrying == Carrying::kBounded
               ? cached_plan(loop.lowered)
               : std::make_shared<const Plan>(plan_loop(loop.lowered, carrying));
  }
  const bool removes = loop.may_remove_keys();
  for (VariableIndex i = 0; obstacle.empty() && i < plan->program.variables.size(); ++i) {
    const auto may_be_filled = [&](const Log& log) {
      return std::ranges::count(log.variables, i) > 0;
    };
    // A fold leaves out removals, and so gives a dict other gaps.
    const Role role = plan->program.variables[i].role;
    // One part of the driver's variable may be carried.
    const auto has_open_part = [&] {
      return i < loop.places.size() && loop.lowered.facts[i].elements_escape &&
             !loop.lowered.facts[i].value.items().empty() &&
             holds_iterated_queue(loop.places[i].get());
    };
    if (role == Role::kCarried || (role == Role::kDriver && (removes || has_open_part())) ||
        std::ranges::any_of(plan->logs, may_be_filled)) {
      obstacle = loop.why_not_refilled(i);
    }
  }
  return obstacle.empty() ? plan
                          : std::make_shared<const Plan>(Plan{.reason = std::move(obstacle)});
}

// Whether all that it does is to leave records to the driver, which one picking pass does for all.
bool only_stops(const Plan& plan) {
  return plan.program.sinks.empty() && plan.program.carry().empty() &&
         !why_it_stops(plan.program).empty();
}

}  // namespace

std::string what_it_keeps(const Program& program, uint32_t line) {
  constexpr size_t kMostNames = 5;
  std::set<std::string> names;
  for (const Sink& sink : program.sinks) {
    if (names.size() < kMostNames) names.insert(fmt::format("`{}`", sink.name));
  }
  return fmt::format("the loop at line {} keeps {}", line,
                     names.empty() ? "its state" : fmt::to_string(fmt::join(names, ", ")));
}

bool LoopRunner::reads_records() const {
  return source_ == nullptr && (sweep_ == nullptr || sweep_->is_plain());
}

bool LoopRunner::take_asker(const Asker& asker) {
  const uint64_t identity = asker.identity();
  if (identity == asker_) return false;
  if (!out_of_step_.empty()) throw ModelUnfaithful{out_of_step_};
  asker_ = identity;
  lessons_ = {};
  return true;
}

// If the loop loses its model, the next run sees no nest, and should still say why.
void LoopRunner::explain_next_run(std::string reason) {
  context_.setbacks[{0, receipt().line}] = {.caution = Caution::kSequential,
                                            .reason = std::move(reason)};
}

LoopRunner::Result LoopRunner::unlowered(const Nest& nest, const std::string& reason) {
  if (order_ != SourceOrder::kSorted) return Unsuited();
  explain_next_run(reason);
  review_nest(nest, nullptr, nullptr);
  return reason;
}

void LoopRunner::go_without_pass(const Asker& asker) {
  if (!receipt_) review_nest(asker.nest(context_.source), nullptr, nullptr);
}

LoopRunner::Result LoopRunner::run(const Asker& asker, const KeySet& keys,
                                   const std::optional<Key>& until) {
  const Nest nest = asker.nest(context_.source);
  for (const auto& level : nest) {
    if (level.out_of_step != nullptr) out_of_step_ = level.out_of_step->model;
  }
  const SourcePosition position = position_of(nest, context_.source);
  if (!receipt_) {
    if (context_.receipts.size() < kMaxReceipts) context_.receipts.emplace_back();
    receipt_ = context_.receipts.size() - 1;
  }
  receipt().filename = position.filename;
  receipt().line = position.line;
  if (source_ != nullptr) receipt().source = StandIn::of(source_->owner)->name();
  Strategy::Lasting& lasting =
      context_.setbacks[{nest.empty() ? 0 : nest.front().loop->id, position.line}];
  if (sweep_ != nullptr && (passes_ == kMaxPasses || lasting.caution == Caution::kSequential))
    return Unsuited();
  if (++passes_ > kMaxPasses) return unlowered(nest, too_many_stops_);
  const double start = PassClock::now();
  Strategy strategy{.lasting = lasting, .closes_groups = closes_groups_ && !until, .stop = until};
  std::optional<Result> result;
  while (!result) {
    Attempt tried = attempt(nest, keys, strategy);
    if (auto* const ended = std::get_if<Result>(&tried)) result = std::move(*ended);
    const auto* const failure = std::get_if<PassFailed>(&tried);
    if (failure == nullptr) continue;
    strategy.learn(*failure);
    const bool is_hopeless = strategy.is_sequential() ||
                             (!strategy.closes_groups && !reads_records()) || !strategy.regroups ||
                             strategy.traces || failure->remedy == PassFailed::Remedy::kWithdrawn;
    if (sweep_ != nullptr && is_hopeless && failure->spoiled) sweep_->recipe()->give_up();
    if (is_hopeless && !failure->spoiled && (sweep_ != nullptr || order_ != SourceOrder::kSorted))
      return Unsuited();
    lasting = strategy.lasting;
    closes_groups_ = strategy.closes_groups;
    if (failure->spoiled) throw StartOver{};
  }
  receipt().seconds += PassClock::charge(start);
  const auto* const outcome = std::get_if<PassOutcome>(&*result);
  if (until && outcome != nullptr && outcome->stop == until) --passes_;
  return *result;
}

bool LoopRunner::run_unsorted(const Asker& asker, SourceOrder order) {
  const Scoped unsorted(order_, order);
  source_->is_whole = true;
  const Scoped rows(source_->rows, source_->remote->in_any_order());
  const Scoped uncounted(passes_, 0);
  return !std::holds_alternative<Unsuited>(run(asker, source_->rows.keys));
}

std::optional<std::variant<LiveLoop, NotLowered>> LoopRunner::lower(const Nest& nest,
                                                                    const Strategy& strategy) {
  const LastGroup last_group = strategy.closes_groups && (sweep_ == nullptr || reads_records())
                                   ? LastGroup::kClosed
                                   : LastGroup::kLeftOpen;
  if (sweep_ == nullptr) {
    return lower_nest(nest, context_.source, context_.records,
                      source_ != nullptr ? std::optional(source_->for_lowering()) : std::nullopt,
                      last_group, &lessons_);
  }
  auto lowered =
      lower_nest(nest, context_.source, context_.records, sweep_->for_lowering(), last_group);
  auto* const loop = std::get_if<LiveLoop>(&lowered);
  if (loop == nullptr || !why_it_stops(loop->lowered.program).empty() || !sweep_->fuse_into(*loop))
    return std::nullopt;
  return lowered;
}

bool LoopRunner::suits(const Plan& plan) const {
  if (sweep_ != nullptr) return plan.mode <= (reads_records() ? Mode::kPartly : Mode::kParallel);
  return order_ == SourceOrder::kSorted || (plan.mode == Mode::kParallel && !source_->write_back);
}

LoopRunner::Attempt LoopRunner::attempt(const Nest& nest, const KeySet& keys,
                                        const Strategy& strategy) {
  if (strategy.is_sequential()) return unlowered(nest, strategy.lasting.reason);
  if (source_ != nullptr && StandIn::of(source_->owner) == nullptr) {
    return unlowered(nest, "it uses all of what it loops over");
  }
  auto lowered = lower(nest, strategy);
  // It fills one that it finds inside a value.
  if (source_ != nullptr && StandIn::of(source_->owner) == nullptr) return LowerAgain();
  if ((!lowered || lowered->index() != 0) && lessons_.reconsider(Mode::kSequential, true))
    return LowerAgain();
  if (!lowered) return Unsuited();
  if (const auto* failure = std::get_if<NotLowered>(&*lowered)) {
    return unlowered(nest, failure->reason);
  }
  auto& loop = std::get<LiveLoop>(*lowered);
  if (source_ == nullptr && sweep_ == nullptr) {
    if (auto reason = excerpt_lazy_variables(context_, loop, keys, *receipt_)) {
      review_nest(nest, nullptr, nullptr);
      return *reason;
    }
  }
  if (build_lazy_variables(loop)) return LowerAgain();
  std::optional<AnyOrder> any_order;
  if (order_ == SourceOrder::kUnknown && !any_order.emplace(context_, loop).prepare(*source_))
    return Unsuited();
  loop.lowered.is_out_of_order = order_ == SourceOrder::kByPositions;
  HeldLoop held(context_, nest, loop, source_);
  if (held.prepare()) return LowerAgain();
  loop.lowered.most_sent = Holding::threshold;
  const auto planned =
      plan_for(loop, held.obstacle(), strategy.carrying.value_or(Carrying::kBounded));
  const Plan& plan = *planned;
  if (lessons_.reconsider(plan.mode, !why_it_stops(plan.program).empty())) return LowerAgain();
  if (!suits(plan)) return Unsuited();
  if (loop.lowered.grouper && (plan.mode != Mode::kParallel || !plan.program.closing)) {
    return PassFailed{PassFailed::Remedy::kLeaveGroupsOpen};
  }
  if (loop.lowered.is_of_drivers_items) {
    if (plan.mode != Mode::kParallel) throw LeftToDriver{plan.reason};
    if (logs_containers_to_driver(plan)) throw LeftToDriver{"it merges whole lists, sets or dicts"};
  }
  if (plan.mode != Mode::kParallel && runs_alone(nest, plan)) return PassOutcome();
  if (plan.mode == Mode::kSequential && held.fill_variables("a pass (" + plan.reason + ")")) {
    return LowerAgain();
  }
  // A statement that pieces cannot run may cost the loop its model too.
  for (const std::string& reason :
       {why_it_stops(plan.program), plan.reason, why_it_stops(loop.lowered.program)}) {
    if (!reason.empty()) explain_next_run(reason);
  }
  review_nest(nest, &loop, &plan);
  if (context_.explanation != nullptr) context_.explanation->add(loop.lowered, plan);
  if (plan.mode == Mode::kSequential) return plan.reason;
  const bool is_plain = source_ == nullptr && sweep_ == nullptr && loop.stand_ins.empty();
  if (is_plain && only_stops(plan) && context_.is_large()) return why_it_stops(plan.program);
  if (std::string reason = why_it_stops(plan.program); !reason.empty()) {
    too_many_stops_ = std::move(reason);
  }
  Attempt tried = carry_out(nest, plan, strategy, keys, loop, held);
  if (any_order && std::holds_alternative<Result>(tried)) any_order->commit();
  return tried;
}

LoopRunner::Attempt LoopRunner::carry_out(const Nest& nest, const Plan& plan,
                                          const Strategy& strategy, const KeySet& keys,
                                          LiveLoop& loop, HeldLoop& held) {
  Holding holding = held.holding();
  holding.must_finish =
      order_ != SourceOrder::kSorted || (sweep_ != nullptr && !sweep_->may_stop());
  if (source_ != nullptr) holding.position_bound = source_->rows.held->position_bound;
  const auto run = [&](const Plan& chosen, Holding own) {
    return run_plan(chosen, strategy, keys, loop, std::move(own), held);
  };
  const Tried<PassOutcome> tried =
      source_ != nullptr
          ? run(plan, holding)
          : run_lazily({context_, nest, loop, plan, keys, *receipt_, sweep_, holding, run});
  if (const auto* const outcome = std::get_if<PassOutcome>(&tried)) return *outcome;
  const auto& failure = std::get<PassFailed>(tried);
  if (failure.remedy == PassFailed::Remedy::kCarry && context_.explanation != nullptr)
    context_.explanation->withdraw(loop.lowered, plan);
  const bool has_filled = held.fill(failure.fill, "a pass (" + failure.reason + ")");
  if (failure.remedy != PassFailed::Remedy::kFill || has_filled) return failure;
  return PassFailed{.reason = failure.reason};
}

// A partly parallel pass is better where its pieces take the driver's work, but they leave it the
// inner loops that depend on one another.
bool LoopRunner::runs_alone(const Nest& nest, const Plan& plan) {
  if (source_ == nullptr || is_any_set(source_->owner)) return false;
  bool walks = plan.mode == Mode::kSequential;
  for (const Sink& sink : plan.program.sinks) {
    for_each_instruction(plan.program.functions[sink.handler].body, [&](const Instruction& step) {
      walks |= step.op == Op::kLoop || step.op == Op::kForEach;
    });
  }
  return walks && source_->is_whole &&
         run_solo(context_, nest, {source_->owner, source_->part}, UINT64_MAX);
}

Tried<PassOutcome> LoopRunner::run_plan(const Plan& plan, const Strategy& strategy,
                                        const KeySet& keys, LiveLoop& loop, Holding holding,
                                        HeldLoop& held) {
  std::vector<py::object> variables;
  for (const Place& place : loop.places) {
    variables.push_back(place.get());
  }
  PassReceipt updated = receipt();
  const MemoryUse use(what_it_keeps(plan.program, updated.line));
  const Scoped threshold(Holding::threshold, current_run().holds_any_size ? 0 : Holding::threshold);
  // A try that fails has had its rounds too.
  const absl::Cleanup count_rounds = [&] {
    receipt().rounds = updated.rounds;
    receipt().statistics = updated.statistics;
  };
  Strategy own = strategy;
  own.may_replan = reads_records() && loop.stand_ins.empty() && !loop.lowered.grouper &&
                   !plan.program.closing && !plan.with_uploads;
  Tried<PassResult> tried =
      run_pass(plan, own, keys, source_ != nullptr ? *source_->rows.held->table : context_.table,
               loop.definitions, std::move(variables), std::move(holding), updated);
  if (auto* const failure = std::get_if<PassFailed>(&tried)) return std::move(*failure);
  auto& result = std::get<PassResult>(tried);
  // A few records taken by hand beforehand do not make it sequential.
  if (read_in_order_ > kFewRecords) {
    updated.mode = "partly";
    updated.reason = receipt().reason;
  }
  receipt() = updated;
  for (size_t i = 0; i < loop.places.size(); ++i) {
    if (!loop.places[i].is_fixed()) loop.places[i].set(result.variables[i]);
  }
  held.commit(result);
  loop.finish();
  // A dead variable would keep a held list's last item, so that no pass could read that again.
  const auto is_open = [](const auto& left) { return !left.second.whole(); };
  if (!result.stop && std::ranges::any_of(result.held, is_open)) {
    for (size_t i = 0; i < loop.places.size(); ++i) {
      if (!loop.lowered.facts[i].used_after && loop.places[i].is_slot())
        loop.places[i].set(py::none());
    }
  }
  // Items that come later might not be ordered with those that were dropped.
  const auto is_sorted = [](auto& facts) { return facts.best_only && facts.best_only->sorts_all; };
  if (result.stop && std::ranges::any_of(loop.lowered.facts, is_sorted)) give_up_model(kSortedHead);
  return PassOutcome{result.stop};
}

void LoopRunner::report_sequential(const std::string& reason) {
  receipt().mode = "sequential";
  receipt().engine = "python";
  receipt().reason = reason;
}

void LoopRunner::count_read_in_order() {
  ++receipt().records;
  ++read_in_order_;
}

}  // namespace chunkwise
