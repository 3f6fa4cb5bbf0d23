#include "collections/hot/workspace.h"

#include <algorithm>

#include "base/codec.h"
#include "frontend/remote/stand_in.h"
#include "pass/pass.h"
#include "plan/route/logs.h"
#include "program/sort_key.h"
#include "program/value_head.h"

namespace chunkwise {
namespace {

constexpr int kMostTries = 5;

bool is_empty_collection(py::handle object) {
  PyObject* const raw = object.ptr();
  return (PyList_CheckExact(raw) || PySet_CheckExact(raw) || PyDict_Check(raw)) &&
         py::len(object) == 0;
}

bool holds_unordered(const Value& value) {
  const bool is_set = value.kind() == Kind::kSet || value.kind() == Kind::kFrozenSet;
  return (is_set && value.items().size() > 1) ||
         std::ranges::any_of(value.items(), holds_unordered);
}

bool uses_heaps(const Program& program) {
  bool uses = false;
  for (const Function& function : program.functions) {
    for_each_instruction(function.body, [&](const Instruction& step) {
      uses |= step.op == Op::kCallLibrary && step.name.text().starts_with("heapq.heap");
    });
  }
  return uses;
}

VariableFacts facts_of_calls() {
  return {.value = Value::of_items(Kind::kList, {}), .elements_escape = false, .may_hold = true};
}

}  // namespace

// The job's table, for passes that must not free the runs of the pass around them.
class Workspace::KeepingLink final : public TableLink, ScratchSpace {
 public:
  explicit KeepingLink(TableLink& job) : job_(job) {}

  const Schema& schema() const override { return job_.schema(); }
  RoundResult run_round(const RoundRequest& request) override { return job_.run_round(request); }
  Page read_page(const PageRequest& request) override { return job_.read_page(request); }
  uint64_t rough_size() const override { return job_.rough_size(); }
  Bytes machine_code(const Bytes& program) override { return job_.machine_code(program); }
  ScratchSpace* scratch() override { return this; }

 private:
  RowRun write_run(RunRows rows) override { return job_.scratch()->write_run(std::move(rows)); }
  ScratchTable gather(const GatherRequest& asked) override { return job_.scratch()->gather(asked); }
  void drop(ScratchId table) override { job_.scratch()->drop(table); }
  void drop_runs() override {}

  TableLink& job_;
};

// A stand-in refers to these. It may outlive the workspace, as in the frames of a traceback.
struct Workspace::Surroundings {
  Surroundings(const Schema& schema, TableLink& table, const StreamContext& outer)
      : records(schema, {}),
        job(table),
        stream{job, outer.source, records, outer.setbacks, receipts} {}

  // The job's own class would fetch, record by record, the columns that this program does not read.
  const RecordClass records;
  KeepingLink job;
  std::vector<PassReceipt> receipts;
  const StreamContext stream;
};

Workspace::Workspace(const HotPass& pass, const Excerpts& excerpts, std::span<const Value> carry)
    : pass_(pass),
      excerpts_(excerpts),
      values_(pass.rounds.arguments().inputs.values),
      own_(std::make_shared<Surroundings>(program().record_schema(), *pass.context.holding.job,
                                          *pass.context.holding.stream)),
      uses_own_records_(definitions().records, &own_->records) {
  pass.context.holding.stream->retained.push_back(own_);
  const std::vector<VariableIndex> carried = program().carry();
  for (size_t i = 0; i < carried.size(); ++i) {
    values_[carried[i]] = carry[i];
  }
  for (VariableIndex index = 0; index < values_.size(); ++index) {
    Value& value = values_[index];
    const Variable& variable = program().variables[index];
    if (variable.role == Role::kConstant && is_encoded(variable, value)) {
      value = decode<Value>(value.text());
    }
    variables.push_back(to_python(value, definitions()));
  }
  end_link();
}

Workspace::~Workspace() {
  variables.clear();
  for (const PassReceipt& receipt : own_->receipts) {
    pass_.context.receipt.rounds += receipt.rounds;
  }
}

LoweredLoop Workspace::loop_within(const Value& key, const analysis::IndexSet& wanted) const {
  LoweredLoop loop{excerpts_.within_key(key, values_)};
  for (VariableIndex index = 0; index < values_.size(); ++index) {
    const Variable& variable = program().variables[index];
    const bool is_carried = variable.role >= Role::kCarried;
    const Kind kind = values_[index].kind();
    const bool is_collection = variable.grows && is_mutable_container(kind) &&
                               kind != Kind::kDeque && kind != Kind::kOrderedDict;
    const bool is_wanted = is_carried && wanted.contains(index);
    loop.facts.push_back(
        {.value = values_[index],
         .used_after = is_wanted,
         .layout_seen = is_wanted && shows_layout(loop.program, values_[index]),
         .elements_escape = !is_carried,
         .may_hold = is_collection,
         // Only its rows say in which order a set's members came.
         .is_large = is_collection && is_wanted && kind == Kind::kSet && orders_sets()});
  }
  loop.facts.resize(excerpts_.variable_count(), facts_of_calls());
  return loop;
}

bool Workspace::only_folds(const Value& key, const analysis::IndexSet& wanted) const {
  const Plan plan = plan_loop(loop_within(key, wanted));
  return plan.mode == Mode::kParallel && (plan.program.carry().empty() || plan.totals) &&
         std::ranges::count(plan.program.sinks, Fold::kAll, &Sink::fold) == 0;
}

std::optional<Key> Workspace::run_key(const Value& key, const KeyInterval& keys,
                                      const analysis::IndexSet& wanted) {
  const LoweredLoop loop = loop_within(key, wanted);
  Holding holding;
  PassReceipt receipt;
  const KeySet own = pass_.rounds.keys().intersect(keys);
  std::optional<Key> stop = run(loop, pass_.table, own, holding, variables, receipt);
  records_ = receipt.records;
  return stop;
}

// The pass's plan does not say who sees a heap's layout, so it is always kept.
bool Workspace::shows_layout(const Program& excerpt, const Value& value) const {
  return orders_sets() || (value.kind() != Kind::kSet && uses_heaps(excerpt));
}

VariableFacts Workspace::facts_of(py::handle object, Holding& holding, VariableIndex index,
                                  std::map<const void*, VariableIndex>& owners) {
  VariableFacts facts;
  std::vector<const void*> mutables = {object.ptr()};
  if (object && is_stand_in(object)) {
    const HeldRemote::Ptr remote = StandIn::of(object) ? HeldRemote::of(object) : nullptr;
    if (!remote || holds_mutables(remote->value_type())) throw CannotSplit();
    facts.held = remote->shape(definitions());
    holding.variables[index] = remote->whole();
  } else {
    mutables.clear();
    facts.value = to_value(object, definitions(), &mutables);
    if (orders_sets() && holds_unordered(facts.value)) throw CannotSplit();
  }
  for (const void* const address : mutables) {
    if (!owners.emplace(address, index).second) throw CannotSplit();
  }
  return facts;
}

std::optional<Key> Workspace::run_loop(const Function& function, const Instruction& loop,
                                       const HeldRows& rows, EntryPart part,
                                       std::vector<py::object>& registers) {
  const bool takes_key = rows.held->format.key && part == EntryPart::kKeys;
  const std::vector<uint32_t> fields = takes_key                   ? std::vector{0U}
                                       : part == EntryPart::kItems ? std::vector{0U, 1U}
                                                                   : std::vector{1U};
  Excerpts::Turn turn = excerpts_.turn_of(function, loop, fields);
  const analysis::IndexSet used = analysis::variables_in(turn.program.functions[turn.program.body]);
  LoweredLoop lowered{std::move(turn.program)};
  lowered.source = shape_of(*rows.held, definitions());

  std::vector<py::object> state = variables;
  state.resize(excerpts_.variable_count());
  for (const Register each : turn.registers) {
    state.push_back(registers[each]);
  }
  const auto is_alone = [&](const py::object& object) {
    const auto holds = [&](const py::object& other) { return other.is(object); };
    return object.ref_count() == std::ranges::count_if(state, holds) +
                                     std::ranges::count_if(variables, holds) +
                                     std::ranges::count_if(registers, holds);
  };
  // Held ones that something else refers to: a view, or this very loop. They must not change.
  std::map<VariableIndex, HeldCollection::Ptr> watched;
  Holding holding;
  std::map<const void*, VariableIndex> owners;
  for (VariableIndex index = 0; index < state.size(); ++index) {
    const bool is_own = index < values_.size();
    if (!is_own && index < excerpts_.variable_count()) {
      lowered.facts.push_back(facts_of_calls());
    } else if (is_own &&
               (program().variables[index].role < Role::kCarried || !used.contains(index))) {
      const bool is_constant = program().variables[index].role == Role::kConstant;
      lowered.facts.push_back(VariableFacts::unseen(is_constant ? values_[index] : Value()));
    } else {
      const py::object& object = state[index];
      VariableFacts& facts = lowered.facts.emplace_back(facts_of(object, holding, index, owners));
      facts.layout_seen = shows_layout(lowered.program, facts.container());
      facts.may_hold = object && !facts.held && is_empty_collection(object) && is_alone(object);
      facts.elements_escape = !facts.may_hold && !facts.held;
      if (facts.held && !is_alone(object)) watched[index] = holding.variables.at(index);
    }
  }

  const std::vector<py::object> before = state;
  PassReceipt receipt;
  std::optional<Key> stop = run(lowered, *rows.held->table, rows.keys, holding, state, receipt);
  for (const auto& [index, held] : watched) {
    if (holding.variables.at(index) != held) throw CannotSplit();
    state[index] = before[index];
  }
  for (const auto& [index, held] : holding.variables) {
    for (std::vector<py::object>* holders : {&variables, &registers}) {
      for (py::object& holder : *holders) {
        if (before[index] && holder.is(before[index])) holder = state[index];
      }
    }
  }
  for (const VariableIndex index : used) {
    if (index < variables.size()) variables[index] = state[index];
  }
  for (size_t i = 0; i < turn.registers.size(); ++i) {
    registers[turn.registers[i]] = state[excerpts_.variable_count() + i];
  }
  return stop;
}

std::optional<Key> Workspace::run(const LoweredLoop& loop, TableLink& table, const KeySet& keys,
                                  Holding& holding, std::vector<py::object>& state,
                                  PassReceipt& receipt) {
  if (!excerpts_.arguments_are_final(loop)) throw CannotSplit();
  Plan plan = plan_loop(loop);
  if (plan.mode == Mode::kSequential || plan.program.keys_grow) throw CannotSplit();
  // It takes a side's columns for the table's own.
  if (!pass_.plan.sides.empty() && !loop.source) plan.conditions.clear();
  holding.job = &own_->job;
  holding.takes_open_items = true;
  holding.known = &own_->stream.known;
  holding.stream = &own_->stream;
  holding.split_hot_key = split_hot_key;
  holding.hot_keys_around = pass_.context.holding.hot_keys_around + 1;
  const size_t size = state.size();
  state.resize(loop.facts.size());
  for (VariableIndex list = excerpts_.first_list(); list < excerpts_.variable_count(); ++list) {
    state[list] = py::list();
  }

  Tried<PassResult> tried;
  Strategy strategy;
  for (int tries = 1;; ++tries) {
    tried = run_pass(plan, strategy, keys, table, definitions(), state, holding, receipt);
    const auto* const failure = std::get_if<PassFailed>(&tried);
    if (failure == nullptr) break;
    strategy.learn(*failure);
    if (failure->spoiled || strategy.is_sequential() || !strategy.regroups ||
        failure->remedy == PassFailed::Remedy::kFill || tries == kMostTries) {
      throw CannotSplit();
    }
  }
  auto& result = std::get<PassResult>(tried);
  state = std::move(result.variables);
  own_->receipts.push_back(receipt);
  is_parallel_ &= receipt.mode == "parallel";
  is_native_ &= receipt.engine == "native";
  if (result.stop && !loop.source) return result.stop;

  for (VariableIndex list = excerpts_.first_list(); list < excerpts_.variable_count(); ++list) {
    const auto left = result.held.extract(list);
    if (left && !left.mapped().whole()) throw CannotSplit();
    take_calls(list, left ? left.mapped().whole() : nullptr, state[list]);
  }
  for (const auto& [index, left] : result.held) {
    if (index >= size) continue;
    left.commit([&](const HeldCollection::Ptr& held) -> StandIn& {
      holding.variables[index] = held;
      state[index] = stand_in_for(held, loop.program.variables[index].name);
      return *StandIn::of(state[index]);
    });
  }
  state.resize(size);
  return result.stop;
}

py::object Workspace::stand_in_for(const HeldCollection::Ptr& held, const std::string& name) const {
  if (!held->specimen) throw CannotSplit();
  return StandIn::make(held->specimen.attr("copy")(), HeldRemote::make(own_->stream, held, name),
                       name);
}

void Workspace::take_calls(VariableIndex list, const HeldCollection::Ptr& held, py::handle items) {
  if (held) {
    end_link();
    const Program replay = excerpts_.replay_of(list, shape_of(*held, definitions()));
    links_.emplace_back([&rounds = pass_.rounds, replay, held](const SumSoFar& before) {
      return rounds.run_sinks(replay, *held->table, before);
    });
    return;
  }
  for (const py::handle item : items) {
    const auto call = py::reinterpret_borrow<py::tuple>(item);
    const auto index = call[0].cast<SinkIndex>();
    std::vector<py::object> arguments;
    for (size_t i = 0; i < program().sinks[index].keys + program().sinks[index].operands; ++i) {
      arguments.push_back(call[excerpts_.first_argument(index) + i]);
    }
    emit(index, arguments);
  }
}

void Workspace::emit(SinkIndex sink, std::span<const py::object> arguments) {
  std::vector<Value> values;
  for (const py::object& argument : arguments) {
    if (!values.emplace_back(to_plain(argument)).bound()) throw CannotSplit();
  }
  collectors_[sink].emit(tick_++, values);
}

Value Workspace::to_plain(py::handle object) {
  if (object && is_stand_in(object)) {
    const HeldRemote::Ptr remote = StandIn::of(object) ? HeldRemote::of(object) : nullptr;
    if (!remote) return to_plain(real_object(object, "the end of its group"));
    const HeldCopy copy{.shape = remote->shape(definitions()), .in_order = true};
    return decode<Value>(read_copy(remote->whole(), copy));
  }
  try {
    std::vector<const void*> mutables;
    Value value = to_value(object, definitions(), &mutables);
    std::ranges::sort(mutables);
    const bool is_tree = std::ranges::adjacent_find(mutables) == mutables.end();
    if (!is_tree || (orders_sets() && holds_unordered(value))) throw CannotSplit();
    return value;
  } catch (const NotPlainData&) {
    throw CannotSplit();
  }
}

void Workspace::end_link() {
  const RoundArguments& arguments = pass_.rounds.arguments();
  if (!collectors_.empty() || program().sinks.empty()) {
    Link link;
    for (Collector& collector : std::exchange(collectors_, {})) {
      link.calls.push_back(collector.take());
    }
    link.runs = write_outputs(program(), arguments.outputs, link.calls, *own_->job.scratch());
    links_.push_back(calls_of(std::move(link)));
  }
  for (SinkIndex sink = 0; sink < program().sinks.size(); ++sink) {
    collectors_.emplace_back(program().sinks[sink], sink, arguments.inputs.sinks[sink],
                             program().classes);
  }
  tick_ = 0;
}

std::vector<Calls> Workspace::take_links() {
  end_link();
  return std::exchange(links_, {});
}

Workspace::Saved Workspace::save() {
  end_link();
  Saved saved{.links = links_.size()};
  for (VariableIndex index = 0; index < variables.size(); ++index) {
    const py::object& object = variables[index];
    const HeldRemote::Ptr remote = StandIn::of(object) ? HeldRemote::of(object) : nullptr;
    const bool may_change = object && program().variables[index].role >= Role::kCarried;
    saved.variables.push_back(remote ? stand_in_for(remote->whole(), StandIn::of(object)->name())
                              : may_change
                                  ? to_python(to_value(object, definitions()), definitions())
                                  : object);
  }
  return saved;
}

void Workspace::restore(const Saved& saved) {
  end_link();
  links_.resize(saved.links);
  variables = saved.variables;
}

}  // namespace chunkwise
