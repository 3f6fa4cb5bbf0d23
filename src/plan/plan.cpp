#include "plan/plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "analysis/infer/effort.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "base/slips.h"
#include "plan/classify/carry.h"
#include "plan/classify/classify.h"
#include "plan/classify/resets.h"
#include "plan/groups/batches.h"
#include "plan/groups/closing.h"
#include "plan/groups/entries.h"
#include "plan/groups/growth.h"
#include "plan/groups/members.h"
#include "plan/groups/streaming.h"
#include "plan/route/local_keys.h"
#include "plan/route/prefetch.h"
#include "plan/route/routes.h"
#include "plan/route/stages.h"
#include "plan/write/assemble.h"
#include "plan/write/lengths.h"
#include "plan/write/narrow.h"
#include "plan/write/numpy_addends.h"
#include "plan/write/zero_addends.h"
#include "transform/normalize/normalize.h"
#include "transform/normalize/package_numbers.h"
#include "transform/normalize/settled.h"
#include "transform/normalize/simplify.h"
#include "transform/sides.h"
#include "transform/specialise/settings.h"
#include "transform/specialise/specialise.h"

namespace chunkwise {
namespace analysis {
namespace {

std::string at(SourceLine line, std::string_view text) {
  return fmt::format("line {}: {}", line.line, text);
}

Plan sequential(std::string reason) {
  return {.mode = Mode::kSequential, .reason = std::move(reason)};
}

// The analysis sees one object under two names as two objects, so none such may change.
std::string find_aliasing(const Loop& loop) {
  if (std::ranges::all_of(loop.facts, [](auto& facts) { return facts.shares_with.empty(); }))
    return "";
  const Inference inference(loop);
  for (const VariableIndex variable : inference.written) {
    const std::vector<VariableIndex>& others = loop.facts[variable].shares_with;
    if (others.empty() || !inference.reach[variable].intersects(inference.mutated)) continue;
    return at(
        loop.line,
        others[0] == variable
            ? fmt::format("`{}` holds one object in several places, and the loop changes it; "
                          "make a new one for each place",
                          loop.name_of(variable))
            : fmt::format("`{}` and `{}` share an object that the loop changes; give each a copy",
                          loop.name_of(variable), loop.name_of(others[0])));
  }
  return "";
}

// The analysis takes a lookup in a defaultdict to do the same whenever it is replayed.
std::string find_stateful_factory(const Loop& loop) {
  if (loop.program.functions.size() == 1) return "";
  const Inference inference(loop);
  IndexSet used;
  for (const auto& [instruction, behaviour] : inference.behaviours) {
    if (behaviour.filled.empty()) continue;
    used.merge(behaviour.stores);
    for (const VariableIndex variable : behaviour.loads & inference.written) {
      if (!inference.reach[variable].intersects(behaviour.filled)) used.insert(variable);
    }
  }
  if (used.empty()) return "";
  return at(loop.line, fmt::format("a defaultdict's factory uses {}, which the loop changes; make "
                                   "new entries in the loop itself",
                                   loop.names_of(used)));
}

// The driver replays a log on copies of the variables. But there a live function that is called as
// a value, or as a special method, is the job's own, and uses the real ones. These would differ.
IndexSet rebound_under_live_calls(const Loop& loop, const Inference& inference) {
  IndexSet in_live_functions;
  IndexSet in_indirect_calls;
  for (const Function& function : loop.program.functions) {
    for_each_instruction(function.body, [&](const Instruction& step) {
      const auto found = inference.behaviours.find(&step);
      if (found == inference.behaviours.end()) return;
      const IndexSet used = found->second.loads | found->second.stores;
      if (function.is_live) in_live_functions.merge(used);
      if (found->second.runs_job_code && step.op != Op::kCallFunction)
        in_indirect_calls.merge(used);
    });
  }
  return in_live_functions & in_indirect_calls & inference.rebound;
}

const Instruction* find_certain_stop(const Loop& loop) {
  for (const Instruction& statement : loop.body().body) {
    if (statement.op == Op::kStop && !statement.name.empty()) return &statement;
    if (!exits_of(statement).empty()) break;
  }
  return nullptr;
}

std::string why_state_is_tangled(const Classification& classes) {
  const Loop& loop = classes.split.loop;
  if (classes.split.logged.empty()) {
    return at(loop.line,
              fmt::format("each value of {} depends on all the records before it, so the "
                          "pieces run one after another",
                          loop.names_of(classes.serial)));
  }
  for (const auto& [variable, refusal] : classes.refusals) {
    if (!classes.split.logged.contains(variable)) continue;
    return at(classes.split.logged_line, fmt::format("`{}` {}", loop.name_of(variable), refusal));
  }
  return at(classes.split.logged_line,
            fmt::format("the updates of {} depend on their order, and are made in one place",
                        loop.names_of(classes.split.logged)));
}

// Code that pieces cannot run comes first: without it, state may seem to grow that does not.
std::string why_partly(const Classification& classes, const Loop& whole) {
  std::string stop;
  for_each_instruction(whole.body().body, [&](const Instruction& instruction) {
    if (instruction.op != Op::kStop || instruction.name.empty() || !stop.empty()) return;
    const std::string& text = instruction.name;
    stop = (text.starts_with("line ") ? text : at(instruction.line, text)) + ". Also, ";
  });
  return stop + why_state_is_tangled(classes);
}

void remark_on_carry(Classification& classes) {
  Loop& loop = classes.split.loop;
  const Schema& schema = loop.program.schema;
  for (const Cell& cell : classes.cells) {
    loop.remarks.push_back(
        {loop.line, fmt::format("`{}` is kept for one `{}` at a time", loop.name_of(cell.container),
                                schema.columns[schema.key[0]].name)});
  }
  for (const VariableIndex variable :
       classes.carried - (loop.group ? loop.group->state : IndexSet{})) {
    loop.remarks.push_back(
        {loop.line,
         fmt::format(
             classes.is_relayed ? fmt::runtime("`{}` is handed from each piece to the next")
             : classes.prefix.contains(variable)
                 ? fmt::runtime("`{}` is a running total: a first round finds it at each cut")
                 : fmt::runtime("`{}` is carried: guessed at each cut, then checked"),
             loop.name_of(variable))});
  }
}

void remark_on_logged(Split& split) {
  Loop& loop = split.loop;
  for (const VariableIndex variable : split.logged) {
    loop.remarks.push_back(
        {split.logged_line,
         fmt::format("`{}` is updated in one place, in record order", loop.name_of(variable))});
  }
}

Arguments plan_pieces(Classification& classes, Plan& plan) {
  Loop& loop = classes.split.loop;
  IndexSet per_key;
  for (const Cell& cell : classes.cells) {
    per_key.merge({cell.value, cell.deleted.value_or(cell.value), *loop.program.current_key});
  }
  remark_on_carry(classes);
  Arguments arguments = settle(loop, classes.carried | per_key, per_key);
  if (!loop.program.carry().empty() || !loop.deferrals.empty())
    plan.restore = add_restore(loop, classes.rebound, classes.cells);
  plan.restore_at_end =
      !loop.deferrals.empty() || std::ranges::any_of(classes.carried, [&](VariableIndex variable) {
        return loop.facts[variable].used_after;
      });
  if (!classes.totals) return arguments;
  Loop& totals = *classes.totals;
  settle(totals, {}, per_key);
  for (size_t i = totals.facts.size(); i < loop.facts.size(); ++i) {
    totals.add_variable(loop.name_of(i), {});
  }
  // The totals make the carry that the main program starts from.
  totals.program.record_columns = loop.program.record_columns;
  plan.totals = std::move(totals.program);
  return arguments;
}

Classification classify_as_wished(const Loop& loop, const Preferences& preferences) {
  if (loop.depth > 0 || preferences.carrying == Carrying::kBounded ||
      preferences.carrying == Carrying::kScalars)
    return classify(loop, preferences);
  Classification relayed = classify(loop, {Carrying::kAll});
  if (!relayed.split.logged.empty() || relayed.carried.empty()) return classify(loop);
  relayed.serial = relayed.carried;
  relayed.is_relayed = true;
  return relayed;
}

bool may_unfold(const Loop& loop, const Program& split, const Preferences& preferences) {
  return loop.depth == 0 && !loop.group && preferences.carrying == Carrying::kBounded &&
         preferences.unfolded.empty() &&
         std::ranges::count_if(split.sinks, [](const Sink& sink) { return sink.keys > 0; }) > 1 &&
         std::ranges::none_of(loop.facts, [](auto& facts) { return facts.held.has_value(); });
}

Plan needs_filled(const Loop& loop, const IndexSet& variables) {
  Plan plan = sequential(
      at(loop.line, fmt::format("it needs all of {} in one place", loop.names_of(variables))));
  plan.fill.assign(variables.begin(), variables.end());
  return plan;
}

Plan plan_with_prefetch(Loop loop, const IndexSet& held) {
  for (const VariableIndex variable : held) {
    if (variable >= loop.given_variables) continue;
    if (Loop sent = loop; send_copy(sent, variable, Sending::kOverGathers)) break;
    std::optional<Prefetch> earlier = prefetch(loop, variable);
    if (!earlier) continue;
    Plan plan = plan_normalised(loop, {});
    if (plan.mode == Mode::kSequential) break;
    plan.prefetches.push_back(std::move(*earlier));
    return plan;
  }
  IndexSet given;
  for (const VariableIndex variable : held) {
    if (variable < loop.given_variables) given.insert(variable);
  }
  return needs_filled(loop, given);
}

void prefer_copies(Loop& loop, Plan& plan) {
  std::optional<Loop> sent;
  bool sends = false;
  for (const VariableIndex variable : joined_with_containers(plan)) {
    if (variable >= loop.facts.size() || !loop.facts[variable].held) continue;
    if (!sent) sent = loop;
    sends |= send_copy(*sent, variable, Sending::kIfNeeded);
  }
  if (!sends) return;
  normalize(*sent);
  Plan other = plan_normalised(*sent, {});
  if (other.mode != Mode::kParallel) return;
  loop = std::move(*sent);
  plan = std::move(other);
}

// Lets the driver plan it again, should its keys prove local.
void offer_in_place(const Loop& loop, Plan& plan, InPlacePlanner in_place) {
  const auto is_remote = [](const VariableFacts& facts) { return facts.held || facts.sent; };
  if (loop.group || loop.program.job_schema || !has_plain_leading_key(loop) ||
      std::ranges::any_of(loop.facts, is_remote)) {
    return;
  }
  plan.regrouped = std::make_shared<Regrouped>(Regrouped{loop, std::move(in_place)});
}

Plan plan_at_local_keys(Loop loop, const IndexSet& local, const SharedByVariable& shared) {
  loop.shared_entries = shared;
  for (const VariableIndex variable : local) {
    loop.facts[variable].keys_are_local = true;
  }
  Plan plan = plan_normalised(loop, {});
  if (plan.mode == Mode::kSequential) return plan;
  mark_reset_carry(plan);
  mark_growing_keys(plan);
  return plan;
}

// Without a package's work on each batch, moving its items would cost more than it saves.
std::optional<Plan> plan_batches(const Loop& loop) {
  if (!meets_package_values(loop)) return std::nullopt;
  Loop numbered = loop;
  const std::optional<Batches> batches = number_batches(numbered);
  if (!batches) return std::nullopt;
  normalize(numbered);
  Plan plan = plan_normalised(numbered, {Carrying::kScalars});
  if (plan.mode != Mode::kParallel || !plan.restore) return std::nullopt;
  restore_buffers(*batches, plan);
  return plan;
}

Plan plan_checked(Loop loop, const LoweredLoop& lowered, Carrying carrying = Carrying::kBounded) {
  normalize(loop);
  if (lowered.is_of_drivers_items && read_settled_entries(loop)) normalize(loop);
  if (take_lengths(loop)) normalize(loop);
  if (send_copies(loop)) normalize(loop);
  if (std::optional<Plan> batched = plan_batches(loop)) return std::move(*batched);
  Plan plan = plan_normalised(loop, {carrying});
  const auto send = [&](VariableIndex held) { return send_copy(loop, held, Sending::kIfNeeded); };
  while (std::ranges::any_of(plan.fill, send)) {
    normalize(loop);
    plan = plan_normalised(loop, {});
  }
  if (plan.mode == Mode::kSequential) return plan;
  prefer_copies(loop, plan);
  mark_reset_carry(plan);
  mark_growing_keys(plan);
  if (carrying != Carrying::kBounded) return plan;
  if (!loop.reader && !std::ranges::all_of(plan.logs, &Log::is_folded)) {
    offer_in_place(loop, plan, std::bind_front(plan_at_local_keys, loop));
  }
  if (std::vector<Prefetch> uploads = upload_constants(loop, lowered.most_sent); !uploads.empty()) {
    Plan joined = plan_normalised(loop, {});
    std::ranges::move(uploads, std::inserter(joined.prefetches, joined.prefetches.begin()));
    if (joined.mode == plan.mode) plan.with_uploads = std::make_shared<Plan>(std::move(joined));
  }
  return plan;
}

Plan plan_closed(Loop loop, const LoweredLoop& lowered, std::string remark) {
  loop.remarks.push_back({loop.line, std::move(remark)});
  simplify(loop);
  return add_closing(loop) ? plan_checked(std::move(loop), lowered) : Plan();
}

Plan plan_groups(Loop loop, const LoweredLoop& lowered) {
  normalize(loop);
  if (Loop streamed = loop; stream_groups(streamed) && CW_OPTIMISE("streamed_groups")) {
    const std::string remark = "each group's items are used as they come";
    if (Loop sifted = streamed; stream_sifted_lists(sifted) && CW_OPTIMISE("streamed_lists")) {
      Plan plan = plan_closed(std::move(sifted), lowered, remark);
      if (plan.mode == Mode::kParallel) return plan;
    }
    Plan plan = plan_closed(std::move(streamed), lowered, remark);
    if (plan.mode == Mode::kParallel) return plan;
  }
  return plan_closed(std::move(loop), lowered, "each group's items are gathered in a list");
}

Plan plan_fused(Loop loop, const LoweredLoop& lowered) {
  const Fusion& fusion = *lowered.fusion;
  std::string remark =
      fmt::format("each entry of `{}` is taken as the loop that builds it completes it",
                  loop.name_of(fusion.dicts[0]));
  normalize(loop);
  if (fusion.at_leading_key) {
    const auto attempt = [&](Loop own) {
      return read_entries_at_keys(own, fusion) ? plan_closed(std::move(own), lowered, remark)
                                               : Plan();
    };
    Plan plan = attempt(loop);
    if (plan.mode == Mode::kParallel || !fusion.has_tuple_keys || !give_reader_copies(loop, fusion))
      return plan;
    return attempt(std::move(loop));
  }
  const auto in_place = [loop, fusion](const IndexSet& local, const SharedByVariable& shared) {
    const VariableIndex dict = fusion.dicts[0];
    if (fusion.dicts.size() > 1 || !local.contains(dict)) return Plan();
    Loop own = loop;
    if (shared.contains(dict)) own.shared_entries[dict] = shared.at(dict);
    return plan_fused(std::move(own), {.fusion = Fusion{fusion.mark, fusion.dicts, true, true}});
  };
  for (const VariableIndex whole : held_as_wholes(loop, Inference(loop))) {
    if (!send_copy(loop, whole, Sending::kIfNeeded)) return {};
  }
  if (!set_reader_aside(loop, fusion)) return {};
  loop.remarks.push_back({loop.line, std::move(remark)});
  Plan plan = plan_checked(loop, lowered);
  offer_in_place(loop, plan, in_place);
  const bool reads = std::ranges::any_of(plan.logs, [&](const Log& log) {
    return log.must_stay && std::ranges::count(log.variables, fusion.dicts[0]) != 0;
  });
  return reads ? plan : Plan();
}

Plan plan_without_groups(Loop loop, const LoweredLoop& lowered) {
  if (std::ranges::any_of(loop.facts, &VariableFacts::values_measured)) {
    normalize(loop);
    if (Loop counting = loop; count_members(counting)) {
      std::string remark = fmt::format("{} needs only the number of members in each set",
                                       counting.names_of(counting.counted));
      Plan plan = plan_closed(std::move(counting), lowered, std::move(remark));
      if (plan.mode == Mode::kParallel) return plan;
    }
  }
  return plan_checked(std::move(loop), lowered);
}

}  // namespace

Plan plan_normalised(const Loop& loop, const Preferences& preferences) {
  if (const Instruction* stop = find_certain_stop(loop))
    return sequential(at(stop->line, stop->name.text()));
  const Inference inference(loop);
  if (const IndexSet whole = held_as_wholes(loop, inference); !whole.empty()) {
    return needs_filled(loop, whole);
  }
  if (loop.unordered_rows) {
    const bool needs_order = loop.group || !rebound_under_live_calls(loop, inference).empty();
    return needs_order ? Plan() : plan_out_of_order(loop).value_or(Plan());
  }
  Classification classes = classify_as_wished(loop, preferences);
  if (const IndexSet shared = rebound_under_live_calls(loop, inference) & classes.split.logged;
      !shared.empty()) {
    return sequential(
        at(loop.line, fmt::format("a function that is used as a value reads or assigns {}, which "
                                  "the loop changes; call it by its name",
                                  loop.names_of(shared))));
  }
  separate_zero_addends(classes.split.loop);
  separate_numpy_addends(classes.split.loop);
  if (loop.group && !((loop.group->state & inference.written) - classes.carried).empty()) {
    return sequential(at(loop.line, "its groups depend on one another"));
  }
  std::vector<Bound> bounds = find_bounds(loop, inference);
  std::erase_if(bounds, [&](const Bound& bound) { return is_of_side(loop, bound.column); });
  Plan plan{.mode = Mode::kParallel};
  const bool logs_stop = classes.split.logs_stop;
  const std::string reason = logs_stop ? why_partly(classes, loop) : "";
  Basis basis{
      .arguments = plan_pieces(classes, plan), .state = classes.state, .changed = classes.changed};
  basis.unfolded = preferences.unfolded;
  if (may_unfold(loop, classes.split.loop.program, preferences)) {
    basis.plan_unfolded = [loop](const IndexSet& variables) {
      return plan_normalised(loop, {.unfolded = variables});
    };
  }
  const IndexSet stranded = add_logs(classes.split, std::move(basis), plan);
  if (const IndexSet held = held_among(loop, stranded); !held.empty()) {
    const bool may_prefetch =
        preferences.may_prefetch && loop.depth == 0 && !loop.group && !loop.reader;
    return may_prefetch ? plan_with_prefetch(loop, held) : needs_filled(loop, held);
  }
  if (!classes.split.logged.empty() || !classes.serial.empty()) {
    plan.mode = Mode::kPartly;
    plan.reason = why_partly(classes, loop);
  }
  remark_on_logged(classes.split);
  assemble(std::move(classes.split.loop), bounds, plan);
  if (!logs_stop) return plan;
  // The driver cannot replay an exit. It can run the loop on picked records, which is quicker than
  // one piece that takes them all.
  const bool needs_cluster = loop.group || loop.reader || loop.depth > 0 ||
                             !held_among(loop, inference.written).empty() ||
                             loop.program.job_schema.has_value() || !plan.copies.empty();
  const bool is_of_use = stranded.empty() && (needs_cluster || plan.mode == Mode::kParallel);
  return is_of_use ? plan : sequential(reason);
}

namespace {

// A hot key goes along a lane up to where its group opens, and must not have grown by then.
Plan plan_opening_in_time(Plan (*planner)(Loop, const LoweredLoop&), Loop loop,
                          const LoweredLoop& lowered) {
  Plan plan = planner(loop, lowered);
  const auto grows_beside = [](const Variable& each) { return each.grows && !each.is_of_group; };
  if (!plan.program.closing || !plan.program.keys_grow ||
      std::ranges::none_of(plan.program.variables, grows_beside)) {
    return plan;
  }
  loop.opens_groups_early = true;
  Plan early = planner(std::move(loop), lowered);
  return early.mode == plan.mode && early.program.closing && CW_OPTIMISE("early_groups") ? early
                                                                                         : plan;
}

Plan plan_as_it_is(Loop loop, const LoweredLoop& lowered, Carrying carrying) {
  spell_out_field_names(loop);
  fix_set_orders(loop);
  compare_with_plain_numbers(loop);
  if (lowered.source ||
      std::ranges::any_of(loop.facts, [](auto& facts) { return facts.held.has_value(); })) {
    stop_at_twin_sets(loop);
  }
  for (const auto find : {find_aliasing, find_changed_package_value, find_stateful_factory}) {
    if (std::string reason = find(loop); !reason.empty()) return sequential(std::move(reason));
  }
  Plan plan = lowered.fusion ? plan_opening_in_time(plan_fused, std::move(loop), lowered)
              : loop.group   ? plan_groups(std::move(loop), lowered)
              : carrying == Carrying::kBounded
                  ? plan_opening_in_time(plan_without_groups, std::move(loop), lowered)
                  : plan_checked(std::move(loop), lowered, carrying);
  return nests_too_deeply(plan.program) ? sequential(at(lowered.line, kTooDeep)) : plan;
}

// Its mode, and whether some log has a row for each call.
using Cost = std::pair<Mode, bool>;
constexpr Cost kLeastCost(Mode::kParallel, false);

Cost cost_of(const Plan& plan) {
  return {plan.mode, !std::ranges::all_of(plan.logs, &Log::is_folded)};
}

Plan plan_specialised(const Loop& loop, const LoweredLoop& lowered, Carrying carrying) {
  std::optional<Specialised> specialised = specialise(loop);
  if (!specialised) return plan_as_it_is(loop, lowered, carrying);
  Plan plan = plan_as_it_is(std::move(specialised->loop), lowered, carrying);
  plan.fixed.assign(specialised->fixed.begin(), specialised->fixed.end());
  if (cost_of(plan) == kLeastCost) return plan;
  // Copies of the code that updates a variable may agree less well than one loop does.
  Plan plain = plan_as_it_is(loop, lowered, carrying);
  return cost_of(plain) < cost_of(plan) ? plain : plan;
}

Plan plan_best(const LoweredLoop& lowered, Carrying carrying) {
  if (nests_too_deeply(lowered.program)) return sequential(at(lowered.line, kTooDeep));
  Loop loop(lowered);
  if (lowered.source) read_source(loop, *lowered.source);
  if (lowered.is_out_of_order) loop.unordered_rows = lowered.source->format;
  if (lowered.grouper && !gather_groups(loop, *lowered.grouper)) return {};
  Plan plan = plan_specialised(loop, lowered, carrying);
  const auto cost = [](const Plan& each) {
    const auto is_shared = [](const Variable& variable) {
      return variable.role == Role::kCarried && !variable.is_of_group;
    };
    return std::pair(cost_of(each), std::ranges::any_of(each.program.variables, is_shared));
  };
  if (plan.mode == Mode::kSequential || cost(plan) == std::pair(kLeastCost, false)) return plan;
  std::optional<Loop> apart = with_settings_apart(loop);
  if (!apart) return plan;
  Plan folded = plan_specialised(*apart, lowered, carrying);
  return cost(folded) < cost(plan) ? folded : plan;
}

}  // namespace
}  // namespace analysis

bool has_serial_carry(const Plan& plan) {
  return plan.mode == Mode::kPartly && !plan.program.carry().empty() &&
         (!plan.basis || plan.basis->tangled.empty()) &&
         std::ranges::all_of(plan.logs, &Log::is_folded);
}

Plan plan_loop(const LoweredLoop& lowered) {
  return plan_loop(lowered, Carrying::kBounded);
}

Plan plan_loop(const LoweredLoop& lowered, Carrying carrying) {
  using namespace analysis;
  try {
    const Effort effort;
    const ChecksThrow checks;
    return plan_best(lowered, carrying);
  } catch (const TooIntricate&) {
    return sequential(at(lowered.line, kTooIntricate));
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& mistake) {
    CW_PROBE("slip.planner");
    return sequential(
        at(lowered.line, fmt::format("the planner made a mistake ({})", mistake.what())));
  }
}

}  // namespace chunkwise
