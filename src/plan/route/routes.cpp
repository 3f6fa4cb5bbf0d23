#include <fmt/format.h>

#include <algorithm>

#include "base/optimisation.h"
#include "plan/classify/cell_writer.h"
#include "plan/route/groups.h"
#include "plan/route/layouts.h"
#include "plan/route/stages.h"
#include "plan/write/leaders.h"
#include "program/compare.h"
#include "program/operations.h"
#include "program/sort_key.h"

namespace chunkwise {
namespace analysis {
namespace {

constexpr int kMaxStages = 6;
// A group of any other value than a list takes a stage of its own.
constexpr size_t kFewRegroupedGroups = 12;

struct Choice {
  LogRoute route;
  std::optional<Plan> stage;

  bool is_parallel() const {
    return route.way != LogRoute::Way::kOneOwner && (!stage || stage->mode == Mode::kParallel);
  }
};

class Router {
 public:
  Router(const Basis& basis, const Log& log, const Misfit& seen)
      : basis_(basis), loop_(*basis.split), log_(log), seen_(seen), layouts_(basis, log, seen) {}

  std::optional<Choice> choose() const {
    if (!layouts_.is_possible()) return std::nullopt;
    if (log_.has_entries) return Choice{layouts_.as_entries()};
    if (auto list = as_list()) return list;
    if (loop_.depth >= kMaxStages) return std::nullopt;
    if (log_.is_folded) return for_folds();
    if (auto keyed = log_.is_large || basis_.was_folded ? by_key() : std::nullopt) return keyed;

    // Folds need the calls in order, and shrink a hot key's before they meet.
    const std::optional<Choice> in_order =
        basis_.in_order ? std::nullopt : attempt(layouts_.by_position(LogRoute::Way::kInOrder));
    const auto is_only_folded = [](const Log& log) { return log.is_folded && !log.must_stay; };
    if (in_order && in_order->is_parallel() && !assigns_for_each_entry(*in_order->stage) &&
        std::ranges::all_of(in_order->stage->logs, is_only_folded)) {
      return in_order;
    }
    if (auto keyed = by_key()) return keyed;
    if (in_order && in_order->is_parallel()) return in_order;
    std::optional<Choice> alone = attempt(layouts_.by_position(LogRoute::Way::kOneOwner));
    const bool carries_all =
        alone && alone->stage->mode == Mode::kParallel && !alone->stage->program.carry().empty();
    return carries_all ? alone : in_order;
  }

  std::optional<Choice> choose_jointly() const {
    LogRoute wish = keyed_by(log_.variables[0], log_.variables);
    const auto is_cell = [&](VariableIndex variable) { return may_be_cell(variable, wish); };
    if (!layouts_.is_possible() || !std::ranges::all_of(log_.variables, is_cell))
      return std::nullopt;
    wish.cells = IndexSet(log_.variables);
    std::optional<Choice> choice = attempt(layouts_.by_key(wish, std::nullopt));
    return choice && choice->is_parallel() ? choice : std::nullopt;
  }

 private:
  // As a dict comprehension over another collection does. Its keys seldom repeat, so no fold pays.
  bool assigns_for_each_entry(const Plan& stage) const {
    const auto assigns = [](const Sink& sink) {
      return sink.fold == Fold::kLast && sink.keys == 1;
    };
    return (loop_.unordered_rows || loop_.group) && !stage.logs.empty() &&
           std::ranges::all_of(stage.program.sinks, assigns);
  }

  std::optional<Choice> for_folds() const {
    for (const size_t depth : {2, 1}) {
      if (auto groups = as_few_groups(depth)) return groups;
    }
    if (auto entries = as_own_entries()) return entries;
    const auto may_hold = [&](VariableIndex variable) {
      return loop_.facts[variable].may_hold || !loop_.facts[variable].used_after;
    };
    // Otherwise it would all come to the driver in the end.
    if (!log_.must_stay && !std::ranges::all_of(log_.variables, may_hold)) return std::nullopt;
    if (auto keyed = by_key()) return keyed;
    return through();
  }

  // As in `{key: f(value) for key, value in held.items()}`, where no two calls have one key.
  std::optional<Choice> as_own_entries() const {
    const VariableFacts& facts = loop_.facts[log_.variables[0]];
    const Sink& sink = loop_.program.sinks[log_.sinks[0]];
    if (log_.sinks.size() > 1 || log_.variables.size() > 1 || sink.fold != Fold::kLast ||
        sink.keys != 1 || sink.operands != 1 || !facts.may_hold || facts.held ||
        facts.value.kind() != Kind::kDict || !entries_of(facts.value).empty() ||
        !only_assigns(handler_of(log_.sinks[0]), log_.variables[0])) {
      return std::nullopt;
    }
    std::optional<LogRoute> route = layouts_.as_own_entries();
    return route ? std::optional(Choice{std::move(*route)}) : std::nullopt;
  }

  std::optional<Choice> as_few_groups(size_t depth) const {
    std::optional<Groups> found = find_groups(basis_, log_, depth);
    if (!found) return std::nullopt;
    const auto groups = std::make_shared<const Groups>(std::move(*found));
    const Router inner(groups->basis, groups->log, seen_);
    const bool of_lists = inner.container_of(log_.variables[0]).kind() == Kind::kList;
    size_t count = 0;
    for (const auto& [sink, path] : groups->paths) {
      count = std::max<size_t>(count, layouts_.count_values(sink, path));
    }
    if (count > kFewGroups) return std::nullopt;
    std::optional<Choice> choice = of_lists ? inner.as_list() : inner.by_key();
    if (!choice) return std::nullopt;
    choice->route.is_family = inner.only_adds_members(choice->route) && CW_OPTIMISE("set_families");
    if (!of_lists && !choice->route.is_family && count > kFewRegroupedGroups) return std::nullopt;
    choice->route.groups = groups;
    for (Output& output : choice->route.outputs) {
      output.split_by = groups->paths.at(output.sink);
    }
    return choice;
  }

  bool only_adds_members(const LogRoute& route) const {
    const VariableIndex set = log_.variables[0];
    if (!is_set(container_of(set))) return false;
    for (size_t i = 0; i < log_.sinks.size(); ++i) {
      if (!only_calls(handler_of(log_.sinks[i]), Operation::kAdd) || !route.keys[i] ||
          route.outputs[i].arguments[*route.keys[i]] !=
              route.outputs[0].arguments[*route.keys[0]]) {
        return false;
      }
    }
    return true;
  }

  const Function& handler_of(SinkIndex sink) const {
    return loop_.program.functions[loop_.program.sinks[sink].handler];
  }

  const Value& container_of(VariableIndex variable) const {
    return loop_.facts[variable].container();
  }

  // Its entries at loop entry will be copies afterwards.
  bool can_be_remade(VariableIndex variable) const {
    const VariableFacts& facts = loop_.facts[variable];
    const auto shows_set = [&](const Type& type) {
      return facts.layout_seen && has_shape(type, [](const Shape& shape) {
               return (kinds_of(shape.kind) & kSets) != 0;
             });
    };
    if (facts.held) {
      return facts.held->format.orders_sets ||
             !(shows_set(facts.held->key) || shows_set(facts.held->value));
    }
    const bool is_shared = facts.elements_escape && !facts.may_hold && holds_mutable(facts.value);
    return entries_of(facts.value).empty() ||
           !(holds_nan(facts.value) || is_shared || shows_set(type_of(facts.value)));
  }

  bool is_list() const {
    const VariableFacts& facts = loop_.facts[log_.variables[0]];
    return log_.variables.size() == 1 && container_of(log_.variables[0]).kind() == Kind::kList &&
           (facts.may_hold || facts.held || is_new_list(loop_, log_.variables[0])) &&
           can_be_remade(log_.variables[0]) && std::ranges::all_of(log_.sinks, [&](SinkIndex sink) {
             return loop_.program.sinks[sink].fold == Fold::kAll;
           });
  }

  std::optional<Choice> as_list() const {
    if (!is_list()) return std::nullopt;
    std::vector<uint32_t> items;
    for (const SinkIndex sink : log_.sinks) {
      const auto item = only_appends(handler_of(sink), log_.variables[0]);
      if (!item) return std::nullopt;
      items.push_back(*item);
    }
    return Choice{layouts_.as_list(items)};
  }

  std::optional<Choice> through() const {
    std::optional<Choice> choice = attempt(layouts_.by_position(LogRoute::Way::kThrough));
    if (!choice || choice->stage->logs.size() != 1) return std::nullopt;
    const Plan& stage = *choice->stage;
    const Router next(*stage.basis, stage.logs[0], {});
    return next.as_list() || next.by_key() ? choice : std::nullopt;
  }

  std::optional<Choice> attempt(LogRoute route) const {
    Staged staged = try_stage(basis_, log_, route, Purpose::kTrial);
    if (!staged.plan) return std::nullopt;
    return Choice{std::move(route), std::move(staged.plan)};
  }

  // A variable that changes goes first, since a side at the same key can come along with it.
  std::optional<Choice> by_key() const {
    for (const VariableIndex variable : log_.variables) {
      if (auto choice = by_key_of(variable)) return choice;
    }
    for (const VariableIndex variable : log_.variables) {
      if (auto choice = joined_with(variable)) return choice;
    }
    return std::nullopt;
  }

  // A sink that does not use `variable` takes its key from one of the `others`.
  LogRoute keyed_by(VariableIndex variable, std::span<const VariableIndex> others) const {
    LogRoute route{LogRoute::Way::kByKey};
    for (const SinkIndex sink : log_.sinks) {
      Access access = access_of(handler_of(sink), variable);
      for (size_t i = 0; access.keys.empty() && i < others.size(); ++i) {
        access = access_of(handler_of(sink), others[i]);
      }
      route.keys.push_back(access.keys.empty() ? std::nullopt : std::optional(access.keys[0]));
    }
    return route;
  }

  LogRoute keyed_by(VariableIndex variable) const {
    return keyed_by(variable, loop_.reader ? loop_.reader->dicts : std::vector<VariableIndex>());
  }

  bool may_be_cell(VariableIndex variable, const LogRoute& route) const {
    if ((kinds_of(container_of(variable).kind()) & (kDicts | kinds_of(Kind::kSet))) == 0 ||
        !can_be_remade(variable)) {
      return false;
    }
    for (size_t i = 0; i < log_.sinks.size(); ++i) {
      const Access access = access_of(handler_of(log_.sinks[i]), variable);
      if (access.has_others || !access.items.empty() || access.keys.size() > 1 ||
          (access.keys.size() == 1 && access.keys[0] != route.keys[i])) {
        return false;
      }
    }
    return basis_.changed.contains(variable);
  }

  std::optional<Choice> by_key_of(VariableIndex variable) const {
    LogRoute wish = keyed_by(variable);
    for (const VariableIndex other : log_.variables) {
      if (may_be_cell(other, wish)) wish.cells.insert(other);
    }
    while (wish.cells.contains(variable)) {
      LogRoute route = layouts_.by_key(wish, std::nullopt);
      Staged staged = try_stage(basis_, log_, route, Purpose::kTrial);
      if (!staged.unread.empty()) route = layouts_.by_key(wish, std::nullopt, staged.unread);
      if (staged.plan) return Choice{std::move(route), std::move(staged.plan)};
      if (!staged.refused.intersects(wish.cells)) break;
      wish.cells = wish.cells - staged.refused;
    }
    return std::nullopt;
  }

  std::optional<Choice> joined_with(VariableIndex variable) const {
    const std::optional<HeldShape>& held = loop_.facts[variable].held;
    if (!held || basis_.changed.contains(variable)) return std::nullopt;
    return attempt(layouts_.by_key(keyed_by(variable), held->format.grouping));
  }

  const Basis& basis_;
  const Loop& loop_;
  const Log& log_;
  const Misfit seen_;
  const Layouts layouts_;
};

void remark_on(const Choice& choice, const Log& log, Split& split) {
  std::vector<Remark>& remarks = split.loop.remarks;
  const IndexSet variables(log.variables);
  const bool has_cells = choice.route.way == LogRoute::Way::kByKey;
  if (!choice.is_parallel() && !has_cells) return;
  split.logged = split.logged - variables;
  if (!choice.is_parallel()) split.logged.merge(choice.stage->basis->tangled);
  if (choice.stage) {
    std::ranges::copy(choice.stage->remarks, std::back_inserter(remarks));
  } else {
    remarks.push_back({split.logged_line, fmt::format("{} is appended to in record order",
                                                      split.loop.names_of(variables))});
  }
}

}  // namespace

IndexSet add_logs(Split& split, Basis basis, Plan& plan) {
  const Loop& loop = split.loop;
  IndexSet restored =
      plan.restore ? variables_in(loop.program.functions[*plan.restore]) : IndexSet{};
  // Such a list only gets one more item, which its stand-in can take.
  for (const Deferral& deferral : loop.deferrals) {
    if (loop.depth == 0) restored = restored - IndexSet{deferral.list};
  }
  std::vector<Log> logs = find_logs(split, basis.state, restored);
  if (logs.empty() && plan.logs.empty()) return {};
  mark_leaders(loop, basis.arguments, logs);
  basis.split = loop;
  const auto shared = std::make_shared<Basis>(std::move(basis));
  plan.basis = shared;
  IndexSet stranded;
  for (Log& log : logs) {
    // Most folded logs are small, so their routes wait until one is not.
    if (!log.is_folded || log.must_stay) {
      const std::optional<Choice> choice = Router(*plan.basis, log, {}).choose();
      if (!choice && log.must_stay) stranded.merge(IndexSet(log.variables));
      if (!choice) continue;
      if (!log.is_folded) remark_on(*choice, log, split);
    }
    foresee_size(log, loop.program, shared->arguments);
    plan.logs.push_back(std::move(log));
  }
  shared->tangled = split.logged;
  return stranded;
}

}  // namespace analysis

namespace {

std::optional<LogRoute> route_of(std::optional<analysis::Choice> choice, const Plan& plan,
                                 const Log& log) {
  if (!choice) return std::nullopt;
  LogRoute& route = choice->route;
  if (route.way != LogRoute::Way::kByKey) return std::move(route);
  // Folds have shrunk a hot key's calls already, and adding floats is quicker than guessing a sum.
  route.whole_keys =
      choice->stage->whole_keys || log.is_folded || plan.basis->unfolded.contains(log.variables[0]);
  if (!choice->stage->sides.empty()) route.beside = choice->stage->sides[0].variable;
  analysis::take_order_of_side(route, *plan.basis);
  return std::move(route);
}

}  // namespace

std::optional<LogRoute> choose_route(const Plan& plan, const Log& log, const Misfit& seen) {
  return route_of(analysis::Router(*plan.basis, log, seen).choose(), plan, log);
}

std::optional<LogRoute> choose_joint_route(const Plan& plan, const Log& log, const Misfit& seen) {
  return route_of(analysis::Router(*plan.basis, log, seen).choose_jointly(), plan, log);
}

bool logs_containers_to_driver(const Plan& plan) {
  return std::ranges::any_of(plan.logs, [&](const Log& log) {
    const bool has_containers = std::ranges::any_of(log.sinks, [&](SinkIndex sink) {
      return !log.has_entries && plan.program.sinks[sink].fold == Fold::kAll &&
             std::ranges::any_of(plan.basis->arguments[sink], holds_mutables,
                                 &analysis::Argument::type);
    });
    return has_containers && !choose_route(plan, log, {});
  });
}

std::vector<VariableIndex> joined_with_containers(const Plan& plan) {
  analysis::IndexSet sinks;
  for_each_instruction(plan.program.functions[plan.program.body].body,
                       [&](const Instruction& each) {
                         if (!analysis::is_loop(each)) return;
                         analysis::for_each_within(each, [&](const Instruction& step) {
                           if (step.op == Op::kEmit) sinks.insert(step.index);
                         });
                       });
  const auto moves_containers = [&](SinkIndex sink) {
    return sinks.contains(sink) && std::ranges::any_of(plan.basis->arguments[sink], holds_mutables,
                                                       &analysis::Argument::type);
  };
  std::vector<VariableIndex> variables;
  for (const Log& log : plan.logs) {
    if (!log.must_stay || std::ranges::none_of(log.sinks, moves_containers)) continue;
    std::ranges::copy_if(log.variables, std::back_inserter(variables),
                         [&](VariableIndex each) { return !plan.basis->changed.contains(each); });
  }
  return variables;
}

bool is_plain_data(const RowFormat& format) {
  return std::ranges::none_of(std::array{format.key, format.value}, [&](const auto& packing) {
    return packing && analysis::holds_code(type_of(*packing, format.schema));
  });
}

void note_boxes(LogRoute& route, std::span<const WrittenRun> runs) {
  std::map<ColumnIndex, Type> boxes;
  for (const WrittenRun& run : runs) {
    for (const auto& [column, type] : run.boxes) {
      widen(boxes[column], type);
    }
  }
  const auto note = [&](std::optional<Packing>& packing) {
    if (!packing) return;
    for_each_leaf(*packing, [&](Packing& leaf) {
      if (leaf.boxed && boxes.contains(*leaf.column)) leaf.boxed = boxes[*leaf.column];
    });
    for_each_union(*packing, [&](Packing& each) {
      narrow_union(each, route.format.schema, boxes[*each.items[0].column]);
    });
  };
  note(route.format.key);
  note(route.format.value);
  for (Output& output : route.outputs) {
    std::ranges::for_each(output.arguments, note);
  }
  for (LogRoute::Base& base : route.bases) {
    std::ranges::for_each(base.output.arguments, note);
  }
}

std::optional<Plan> plan_stage(const Plan& plan, const Log& log, const LogRoute& route,
                               bool keeps_all) {
  using analysis::Purpose;
  const Purpose purpose = keeps_all ? Purpose::kKeepingAll : Purpose::kRun;
  return route.groups ? try_stage(route.groups->basis, route.groups->log, route, purpose).plan
                      : try_stage(*plan.basis, log, route, purpose).plan;
}

}  // namespace chunkwise
