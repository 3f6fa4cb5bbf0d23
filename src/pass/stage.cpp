#include "pass/stage.h"

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "base/probe.h"
#include "pass/copies.h"
#include "pass/hot_pass.h"
#include "pass/relay.h"
#include "pass/replay.h"
#include "plan/route/groups.h"

namespace chunkwise {
namespace {

// Below this many records, work in one place is too little to call a pass partly parallel.
constexpr uint64_t kNoticeableRecords = 100'000;

// The collection's table, in the order of `source`.
const ScratchLink& side_for(const HeldCollection& held, const Schema& source) {
  ScratchLink& table = *held.table;
  if (table.schema().is_hashed() == source.is_hashed()) return table;
  if (!table.reordered) {
    CW_PROBE("a side was put in its source's order");
    Schema schema = table.schema();
    schema.columns[schema.key.front()].is_hashed = source.is_hashed();
    table.reordered = ScratchLink::gather(*held.job, copy_of_rows(held, schema, KeySet::all()));
  }
  return *table.reordered;
}

// Null if the plan has no sides.
ScratchLink::Ptr join_sides(const Plan& plan, TableLink& table, const Holding& holding) {
  if (plan.sides.empty()) return nullptr;
  const auto* const scratch = dynamic_cast<ScratchLink*>(&table);
  ScratchLink::Ptr joined =
      scratch != nullptr ? std::make_shared<ScratchLink>(*scratch) : ScratchLink::of(table);
  for (const auto& [variable, columns] : plan.sides) {
    CW_PROBE("a held collection was joined");
    joined = joined->join(side_for(*holding.variables.at(variable), joined->schema()), columns);
  }
  return joined;
}

Plan with_copies(Plan plan, PassContext& context) {
  for (const auto& [variable, copy] : plan.copies) {
    if (plan.program.variables[variable].role == Role::kDriver) continue;
    Value& value = context.copies[copy.original];
    if (!value.bound()) {
      value = Value::of_text(Kind::kBytes,
                             read_copy(context.holding.variables.at(copy.original), copy));
    }
    plan.values[variable] = value;
  }
  return plan;
}

Key key_of(const Schema& schema, std::span<const Value> values) {
  std::vector<Field> fields;
  std::ranges::transform(values, std::back_inserter(fields), &Value::as_field);
  return make_key(schema, fields);
}

// Leaves each call with what its handler takes, and in the loop's order.
void prepare_replay(const Plan& plan, std::span<CallTable> calls) {
  for (SinkIndex index = 0; index < calls.size(); ++index) {
    const Sink& sink = plan.program.sinks[index];
    CallTable& table = calls[index];
    if (table.size() == 0) continue;
    const size_t operands = plan.program.functions[sink.handler].parameters - sink.keys;
    if (plan.stride != 0 && is_total(sink.fold)) {
      std::ranges::fill(table.ticks, INT64_MAX);
    } else if (plan.stride != 0) {
      table = sorted_by(table, table.operands.at(operands));
    }
    table.operands.resize(operands);
  }
}

}  // namespace

PassStage::PassStage(Plan plan, TableLink& table, const GatheredLog* source,
                     std::vector<py::object> variables, PassContext& context)
    : plan_(with_copies(context.traces ? trace(plan) : std::move(plan), context)),
      context_(context),
      joined_(join_sides(plan_, table, context.holding)),
      table_(joined_ ? *joined_ : table),
      source_(source),
      is_first_(source == nullptr),
      in_key_order_(!is_first_ && source->in_key_order),
      variables_(std::move(variables)),
      interpreter_(plan_.program, context.definitions, variables_) {}

// Interpreters must end in the reverse of the order in which they began.
PassStage::~PassStage() {
  while (!next_.empty())
    next_.pop_back();
}

std::optional<Replacement> PassStage::prepare(const KeySet& keys, bool may_be_replaced) {
  for (size_t i = variables_.size(); i < plan_.program.variables.size(); ++i) {
    variables_.push_back(plan_.copies.contains(i)
                             ? py::object()
                             : to_python(plan_.values.at(i), context_.definitions));
  }
  if (plan_.traced && plan_.program.closing) throw PassFailed{PassFailed::Remedy::kLeaveGroupsOpen};
  refuse_given_nans(plan_);
  narrowing_ = narrow(plan_, keys, interpreter_);
  // The driver may have run the loop's first records itself.
  const bool reads_rest =
      narrowing_.keys == keys && keys.intervals().size() == 1 && !keys.intervals().front().end;
  Outlets outlets(plan_, table_, source_, reads_rest, context_);
  while (true) {
    if (std::optional<Replacement> other = review(outlets, may_be_replaced)) return other;
    auto ran = run_rounds(outlets);
    auto* const logs = std::get_if<std::vector<GatheredLog>>(&ran);
    const std::optional<Misfit> misfit =
        logs != nullptr ? follow_all(std::move(*logs)) : std::get<Misfit>(std::move(ran));
    if (!misfit) break;
    while (!next_.empty())
      next_.pop_back();
    made_.clear();
    groups_.clear();
    outlets.adapt(*misfit);
  }
  joined_.reset();
  return std::nullopt;
}

// Large logs had best not be built at all, so the pass's owner is asked first.
std::optional<Replacement> PassStage::review(const Outlets& outlets, bool may_be_replaced) const {
  const std::vector<LargeLog> logs = is_first_ ? outlets.large_logs() : std::vector<LargeLog>();
  if (logs.empty()) return std::nullopt;
  const Holding& holding = context_.holding;
  for (const LargeLog& large : logs) {
    for (const CallSighting& seen : large.seen) {
      if (may_be_replaced) holding.known->sinks[plan_.program.sinks[seen.sink].name] = seen;
    }
  }
  if (holding.review && !holding.review(logs)) throw PassFailed{PassFailed::Remedy::kWithdrawn};
  if (!may_be_replaced) return std::nullopt;
  return choose_replacement(plan_, logs, outlets.situation(), holding.known->sinks);
}

// Gives what a streamed log has turned out to hold, if its columns must be chosen again.
std::optional<Misfit> PassStage::follow_all(std::vector<GatheredLog> logs) {
  refuse_logged_copies(plan_, link_);
  for (GatheredLog& gathered : logs) {
    if (gathered.route.groups) groups_.insert(gathered.route.groups);
    try {
      gathered.route.format.key || gathered.route.format.value ? hold(gathered) : follow(gathered);
    } catch (StreamMisfit& found) {
      if (found.outputs != gathered.route.outputs.data()) throw;
      return std::move(found.misfit);
    }
    gathered.table.reset();
  }
  return std::nullopt;
}

std::variant<std::vector<GatheredLog>, Misfit> PassStage::run_rounds(Outlets& outlets) {
  const bool is_relayed =
      (context_.carrying == Carrying::kAll || context_.carrying == Carrying::kAllIfSerial) &&
      is_first_ && has_serial_carry(plan_) && !plan_.totals;
  if (plan_.totals && !seeds_) seeds_ = prefix_seeds();
  while (true) {
    Rounds rounds(outlets.program(), plan_.values, context_.caution, narrowing_, table_,
                  interpreter_, context_.definitions, context_.receipt);
    outlets.configure(rounds.arguments());
    verdict_ = {};
    const HotPass hot{plan_, rounds, table_, context_, verdict_.why_partly};
    rounds.split_key = [&, split = context_.holding.split_hot_key](const HotKey& key) {
      return split != nullptr ? split(hot, key) : SplitKey();
    };
    rounds.arguments().is_relayed = is_relayed;
    if (outlets.may_carry_otherwise() || is_relayed) rounds.leg = first_leg();
    try {
      const bool is_on_trial = is_relayed && context_.carrying != Carrying::kAll;
      if (is_on_trial && !needs_relay(rounds, *context_.holding.known))
        throw PassFailed{PassFailed::Remedy::kCarry};
      if (auto misfit = is_relayed ? std::nullopt : outlets.foresee(rounds)) return *misfit;
      outlets.allow_more(rounds.arguments());
      link_ = rounds.run_fused(seeds_.value_or(std::map<Key, Seed>()));
      if (link_.end == LinkEnd::kStop && plan_.program.closing)
        throw PassFailed{PassFailed::Remedy::kLeaveGroupsOpen};
      if (link_.end == LinkEnd::kStop && !is_first_) throw_first_stop();
      if (!outlets.keep_leaders(link_)) continue;
      std::vector<GatheredLog> logs = outlets.gather(link_);
      report_lanes(hot);
      judge(rounds.serial_records());
      return logs;
    } catch (const Misfit& misfit) {
      for (const CallSighting& sighting : misfit.sightings) {
        if (std::ranges::count(plan_.limited, sighting.sink) != 0) throw;
      }
      return misfit;
    } catch (const CarryGrew&) {
      CW_PROBE("a carry grew too large to hand on");
      throw PassFailed{.remedy = PassFailed::Remedy::kCarry,
                       .carrying = is_relayed ? Carrying::kBounded : Carrying::kScalars};
    }
  }
}

// Runs the totals, and scans them on a copy of the state to get each piece's true carry.
std::map<Key, Seed> PassStage::prefix_seeds() {
  const Program& totals = *plan_.totals;
  const std::vector<VariableIndex> carried = plan_.program.carry();
  const std::vector<VariableIndex> carried_by_totals = totals.carry();
  std::vector<py::object> state = variables_;
  state.resize(totals.variables.size());
  for (const VariableIndex index : carried) {
    state[index] = to_python(plan_.values[index], context_.definitions);
  }
  Interpreter interpreter(totals, context_.definitions, state);
  Rounds rounds(totals, plan_.values, context_.caution, narrowing_, table_, interpreter,
                context_.definitions, context_.receipt);

  std::map<Key, Seed> seeds;
  for (const Link& link : rounds.run_apart()) {
    Seed& seed = seeds[seeds.empty() ? Key() : link.interval.begin];
    for (const VariableIndex index : carried) {
      const auto slot = std::ranges::find(carried_by_totals, index);
      seed.carry.push_back(slot != carried_by_totals.end()
                               ? link.carry_in[slot - carried_by_totals.begin()]
                               : to_value(state[index], context_.definitions));
    }
    seed.guessed = seeds.size() > 1 && carries_more_than_totals();
    replay(totals, link.calls, interpreter, context_.definitions);
  }
  return seeds;
}

// Whether the carry has a part that the totals neither carry nor advance.
bool PassStage::carries_more_than_totals() const {
  std::vector<bool> known(plan_.totals->variables.size());
  for (const Function& function : plan_.totals->functions) {
    for_each_instruction(function.body, [&](const Instruction& instruction) {
      if (instruction.op == Op::kLoad) known[instruction.index] = true;
    });
  }
  return std::ranges::any_of(plan_.program.carry(), [&](VariableIndex index) {
    return !known[index] || plan_.program.variables[index].role == Role::kPerKey;
  });
}

void PassStage::throw_first_stop() {
  if (!context_.traces) throw NeedsTrace();
  if (plan_.stride == 0) throw StopAt{link_.stop};
  CW_PROBE("a regrouped loop stopped");
  const Plan finder = find_first_stop(plan_);
  const Narrowing all{KeySet::all()};
  const Link link = Rounds(finder.program, finder.values, context_.caution, all, table_,
                           interpreter_, context_.definitions, context_.receipt)
                        .run_fused({});
  if (link.end == LinkEnd::kStop || link.calls.at(0).size() == 0) {
    throw CannotRegroup{"a record needs too much work"};
  }
  const Schema& schema = plan_.program.schema;
  const std::array fields = {link.calls[0].operands[1].at(0), link.calls[0].operands[0].at(0)};
  throw StopAt{key_of(schema, std::span(fields).last(schema.key.size()))};
}

void PassStage::follow(const GatheredLog& gathered) {
  CW_PROBE("a log was replayed in the cluster");
  const bool keeps_all = context_.stopping || link_.end == LinkEnd::kStop;
  std::optional<Plan> plan = plan_stage(plan_, *gathered.log, gathered.route, keeps_all);
  if (!plan) throw CannotRegroup{"its state holds values that cannot be regrouped"};
  context_.stopping = keeps_all;
  PassStage& stage = run_next(std::move(*plan), gathered);
  verdict_.is_native &= stage.verdict_.is_native;
  if (gathered.route.way == LogRoute::Way::kOneOwner) {
    stage.verdict_.why_partly = "its updates depend on one another, so one piece made them all";
  }
  if (verdict_.why_partly.empty()) verdict_.why_partly = stage.verdict_.why_partly;
}

std::unique_ptr<Consumer> PassStage::consumer_of(const GatheredLog& gathered) {
  const LogRoute& route = gathered.route;
  TableLink& job = *context_.holding.job;
  if (route.way != LogRoute::Way::kOneOwner) return nullptr;
  if (gathered.table)
    return std::make_unique<Consumer>(job, route.format.schema, rows_of(*gathered.table));
  Narrowing passed = narrowing_;
  if (link_.end == LinkEnd::kStop) passed.keys = passed.keys.intersect(KeyInterval{{}, link_.stop});
  const Rounds rounds(with_calls(plan_.program, gathered.log->sinks, false), plan_.values,
                      context_.caution, passed, table_, interpreter_, context_.definitions,
                      context_.receipt);
  OrderedStream stream(rounds, [this]() -> PassReceipt& { return context_.receipt; });
  return std::make_unique<Consumer>(
      job, route.format.schema, rows_of(std::move(stream), route.outputs, route.format.position));
}

PassStage& PassStage::run_next(Plan plan, const GatheredLog& gathered) {
  const std::shared_ptr<const Plan> fallback = plan.fallback;
  Knowledge& known = *context_.holding.known;
  const Bytes program = fallback ? encode(plan.program) : Bytes();
  if (fallback && known.outgrown_folds.contains(program)) return run_next(*fallback, gathered);
  std::vector<py::object> variables = variables_;
  if (const auto& groups = gathered.route.groups) {
    const VariableIndex dict = gathered.log->variables[0];
    variables[dict] = to_python(groups->basis.split->facts[dict].value, context_.definitions);
  }
  const std::unique_ptr<Consumer> consumer = consumer_of(gathered);
  TableLink& rows = consumer ? static_cast<TableLink&>(*consumer) : *gathered.table;
  if (consumer && (plan.program.carry().empty() || !plan.sides.empty()))
    throw CannotRegroup{"its state cannot be kept in one place"};
  next_.push_back({gathered.log,
                   std::make_unique<PassStage>(std::move(plan), rows, &gathered,
                                               std::move(variables), context_),
                   gathered.group});
  try {
    next_.back().stage->prepare(KeySet::all());
    return *next_.back().stage;
  } catch (const StopAt& stop) {
    throw StopAt{origin_of(gathered, stop.key)};
  } catch (const Misfit&) {
    CW_PROBE("folds out of order had too many groups");
    next_.pop_back();
    known.outgrown_folds.insert(program);
    return run_next(*fallback, gathered);
  }
}

// The key of this stage's row that made the call in the log's `row`.
Key PassStage::origin_of(const GatheredLog& gathered, const Key& row) const {
  const Schema& schema = gathered.route.format.schema;
  Page page{.resume = row};
  while (page.records.size == 0 && page.resume) {
    page = gathered.table->read_page({KeySet(KeyInterval{*page.resume}), schema.all_columns(), 1});
  }
  CW_CHECK(page.records.size > 0);
  const ColumnBatch batch = page.records.view(schema);
  for (const Output& output : gathered.route.outputs) {
    const bool is_other =
        output.tag_column && unpack({output.tag_column}, schema, batch, 0).number() != output.tag;
    if (is_other || plan_.program.sinks[output.sink].fold != Fold::kAll) continue;
    std::vector<Value> fields;
    for (const auto& packing : std::span(output.arguments).last(plan_.program.schema.key.size())) {
      fields.push_back(unpack(*packing, schema, batch, 0));
    }
    return key_of(plan_.program.schema, fields);
  }
  throw CannotRegroup{"merging it raised an exception"};
}

void PassStage::hold(const GatheredLog& gathered) {
  const Log& log = *gathered.log;
  auto held = std::make_shared<HeldCollection>(
      HeldCollection{.job = context_.holding.job,
                     .table = gathered.table,
                     .format = gathered.route.format,
                     .in_order = log.has_entries ? in_key_order_ : !sorts_rows(gathered.route),
                     .position_bound = gathered.position_bound,
                     .classes = context_.definitions.classes,
                     .records = context_.definitions.records});
  if (log.has_lengths)
    held->format.value = {.items = {*held->format.value}, .whole = Whole::range()};
  if (!is_plain_data(held->format)) throw CannotRegroup{"its state holds a function or a class"};
  if (held->format.key &&
      may_change(type_of(*held->format.key, held->format.schema), held->classes))
    throw CannotRegroup{"its keys hold something that can change"};
  if (log.may_hold || gathered.group.bound())
    held->specimen = to_python(gathered.route.empty, context_.definitions);
  // The plan may have taken it for a plain dict. It is still empty.
  if (log.has_lengths) held->specimen = variables_[log.variables[0]].attr("copy")();
  for (const Value& group : gathered.family) {
    held->in_order = false;
    made_.push_back({&log, held, group, true});
  }
  if (gathered.family.empty()) made_.push_back({&log, std::move(held), gathered.group});
}

void PassStage::hand_over(const Made& made) {
  const Log& log = *made.log;
  const VariableIndex variable = log.variables[0];
  auto& held = context_.holding.variables;
  if (made.is_in_family) {
    hand_over_group(variable, made.group, py::set(), made.collection);
    context_.groups.back().is_in_family = true;
    return;
  }
  if (made.group.bound()) {
    py::list items;
    const bool is_long = made.collection->size() > Holding::threshold / kFewGroups;
    if (!is_long) fill(*made.collection, items);
    return hand_over_group(variable, made.group, items, {is_long ? made.collection : nullptr});
  }
  // It is there already, and can be filled at any time. Few entries may hold many items.
  const bool is_large = made.collection->table->table().bytes > Holding::threshold;
  if (held.contains(variable) || log.is_large || (log.may_hold && is_large)) {
    CW_PROBE("a collection was held");
    held[variable] = made.collection;
    return;
  }
  fill(*made.collection, log.has_entries
                             ? interpreter_.call(plan_.program.sinks[log.sinks[0]].handler)
                             : variables_[variable]);
}

// The calls that stayed in the link are each group's first. They give the dicts their order.
void PassStage::make_groups() {
  for (const auto& groups : groups_) {
    std::vector<CallTable> calls(link_.calls.size());
    for (const auto& [sink, path] : groups->paths) {
      calls[sink] = std::exchange(link_.calls[sink], {});
    }
    Interpreter makers(groups->makers, context_.definitions, variables_);
    replay(groups->makers, calls, makers, context_.definitions);
  }
}

// `value` is empty if it is `held`.
void PassStage::hand_over_group(VariableIndex variable, const Value& group, const py::object& value,
                                HeldCollection::Ptr held) {
  const py::tuple keys = to_python(group, context_.definitions);
  py::object dict = variables_[variable];
  for (size_t level = 0; level + 1 < keys.size(); ++level) {
    dict = dict[keys[level]];
  }
  dict[keys[keys.size() - 1]] = value;
  if (!held) return;
  CW_PROBE("a value in a dict was held");
  context_.groups.push_back({variable, keys, std::move(held)});
}

void PassStage::commit_next(Next& next) {
  next.stage->commit();
  for (const VariableIndex variable : next.stage->plan_.results) {
    if (variable < variables_.size()) variables_[variable] = next.stage->variables_[variable];
  }
  for (const VariableIndex variable : next.log->variables) {
    const py::object& value = next.stage->variables_[variable];
    if (next.group.bound()) {
      auto held = context_.holding.variables.extract(variable);
      hand_over_group(variable, next.group, value, {held ? std::move(held.mapped()) : nullptr});
    } else {
      variables_[variable] = value;
    }
  }
}

// Most copies are read by pieces alone, and never become objects.
void PassStage::make_copies_for_handlers() {
  const Program& program = plan_.program;
  for (SinkIndex sink = 0; !plan_.copies.empty() && sink < link_.calls.size(); ++sink) {
    if (link_.calls[sink].size() == 0) continue;
    const auto is_made = [](const Instruction& step) { return step.op == Op::kMakeFunction; };
    bool calls_out = false;
    std::set<VariableIndex> loaded;
    for_each_instruction(program.functions[program.sinks[sink].handler].body, [&](auto& step) {
      if (step.op == Op::kLoad) loaded.insert(step.index);
      calls_out |= is_made(step) || step.op == Op::kCallFunction || step.op == Op::kCall;
    });
    for (const auto& [variable, copy] : plan_.copies) {
      if (variables_[variable] || !(calls_out || loaded.contains(variable))) continue;
      variables_[variable] =
          to_python(decode<Value>(read_copy(context_.holding.variables.at(copy.original), copy)),
                    context_.definitions);
    }
  }
}

// That also appends each list's open item to the driver's list, even if the others are held.
void PassStage::restore_carry() {
  Holding& holding = context_.holding;
  std::map<VariableIndex, size_t> lengths;
  for (const auto& [variable, held] : holding.variables) {
    PyObject* const list = variable < variables_.size() ? variables_[variable].ptr() : nullptr;
    if (list != nullptr && PyList_CheckExact(list)) lengths[variable] = py::len(list);
  }
  std::vector<py::object> carry;
  for (const Value& value : link_.carry_out) {
    carry.push_back(to_python(value, context_.definitions));
  }
  interpreter_.call(*plan_.restore, carry);
  for (const auto& [variable, length] : lengths) {
    const py::object& list = variables_[variable];
    if (py::len(list) == length) continue;
    CW_CHECK(is_first_ && py::len(list) == length + 1);
    if (!holding.takes_open_items) throw PassFailed{PassFailed::Remedy::kWithdrawn};
    context_.open_items[variable] = list.attr("pop")();
  }
}

void PassStage::commit() {
  prepare_replay(plan_, link_.calls);
  make_groups();
  for (; !next_.empty(); next_.pop_back()) {
    commit_next(next_.back());
  }
  if (link_.records == 0) return;
  make_copies_for_handlers();
  replay(plan_.program, link_.calls, interpreter_, context_.definitions);
  std::ranges::for_each(made_, [&](const Made& made) { hand_over(made); });
  if (plan_.restore && (plan_.restore_at_end || context_.stopping || link_.end == LinkEnd::kStop)) {
    restore_carry();
  }
  if (interpreter_.has_escaped_closures()) {
    throw PassFailed{.reason = "it keeps a function that it made inside the loop"};
  }
}

void PassStage::judge(uint64_t serial_records) {
  // Whatever the weights, listing an addend for most records is work for each in one place.
  const bool lists_most = std::ranges::any_of(link_.calls, [&](const CallTable& table) {
    return table.addend_rows.size() >= records() / 2;
  });
  const bool is_logged = std::ranges::any_of(plan_.logs, [&](const Log& log) {
    return !log.is_folded && !link_.calls.empty() && link_.calls[log.sinks[0]].size() > 0;
  });
  const uint64_t work = replay_work(link_.calls);
  if (serial_records > link_.records / 2) {
    verdict_.why_partly = "its carried state never forgets, so the pieces ran one after another";
  } else if (work >= kNoticeableRecords && (lists_most || is_logged || work >= records() / 2)) {
    verdict_.why_partly = "it keeps something for most records, which the driver puts together";
  }
  verdict_.is_native = link_.native_records * 2 >= link_.records;
}

}  // namespace chunkwise
