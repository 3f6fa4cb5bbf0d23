// Plans a stage whose rows come by key, and so out of the loop's order. Its cells and sides see
// each key's rows in order, which is all that they need. Whatever else it does is logged with
// positions.
#include <fmt/format.h>

#include <algorithm>

#include "base/optimisation.h"
#include "plan/classify/carry.h"
#include "plan/classify/cell_writer.h"
#include "plan/groups/closing.h"
#include "plan/groups/entries.h"
#include "plan/groups/growth.h"
#include "plan/route/stages.h"
#include "plan/route/unordered_folds.h"
#include "plan/route/unread_columns.h"
#include "plan/write/assemble.h"
#include "transform/normalize/simplify.h"
#include "transform/sides.h"

namespace chunkwise::analysis {
namespace {

// The calls that one row may make from inside loops. One that makes more is the driver's.
// Each stage multiplies the positions by as much, so only the first has room for a graph's hubs.
constexpr int64_t kMaxCallsPerRow = 1 << 20;
constexpr int64_t kMaxCallsPerLaterRow = 1 << 16;

size_t count_emits(const Block& block, SinkIndex first, bool in_loop = false) {
  size_t count = 0;
  for (const Instruction& instruction : block) {
    if (instruction.op == Op::kEmit && instruction.index >= first) {
      count += in_loop ? kMaxCallsPerRow : 1;
    }
    for (const Block& inner : instruction.blocks) {
      count += count_emits(inner, first, in_loop || is_loop(instruction));
    }
  }
  return count;
}

// Gives the calls of the sinks from `first` on their positions, and returns the stride. `own`
// reads the position of the row, or of the entry that makes them.
int64_t add_positions(Loop& loop, SinkIndex first, const Instruction& own) {
  Function& body = loop.body();
  const int64_t most = loop.depth > 1 ? kMaxCallsPerLaterRow : kMaxCallsPerRow;
  const auto stride =
      std::clamp<int64_t>(static_cast<int64_t>(count_emits(body.body, first)), 1, most);
  const Register made = body.new_register();
  rewrite(body, body.body, [&](Instruction& emit, Builder& out) {
    if (emit.op != Op::kEmit || emit.index < first) return false;
    Register position = out.value(own);
    if (stride > 1) {
      const Register width = out.constant(Value::integer(stride));
      if (stride == most) out.branch(out.compare(made, ">=", width), [&] { out.stop(); });
      position = out.binary(out.binary(position, "*", width), "+", made);
      out.move(made, out.binary(made, "+", out.constant(Value::integer(1))));
    }
    emit.arguments.push_back(position);
    return false;
  });
  const Instruction reset{.op = Op::kConstant, .result = made, .constant = Value::integer(0)};
  // A reader's code makes all the calls.
  const Instruction* const closing = find_marked(loop);
  Block* calling = &body.body;
  for_each_instruction(body.body, [&](Instruction& statement) {
    if (&statement == closing) calling = statement.blocks.data();
  });
  calling->insert(calling->begin(), reset);
  for (Sink& sink : std::span(loop.program.sinks).subspan(first)) {
    ++sink.operands;
  }
  return stride;
}

class KeyedStage {
 public:
  KeyedStage(Loop loop, const LogRoute& route, VariableIndex key, bool wants_folds)
      : loop_(std::move(loop)), route_(route), key_(key), wants_folds_(wants_folds) {}

  Staged run() {
    std::ranges::for_each(route_.cells, [&](VariableIndex variable) { empty(variable); });
    simplify(loop_);
    join_sides();
    if (loop_.reader) add_reader();
    if (const IndexSet refused = make_cells(); !refused.empty()) return {.refused = refused};
    if (route_.way == LogRoute::Way::kByKey && entries_.empty() && loop_.sides.empty()) return {};
    promote_key();
    if (loop_.group) {
      simplify(loop_);
      if (!add_closing(loop_)) return {};
    }
    return plan_calls();
  }

  Staged plan_calls() {
    const Inference before(loop_);
    const IndexSet state = before.written - own_;
    simplify(loop_, state);
    const Inference inference(loop_);
    Staged staged = plan(inference, state, split_logging(loop_, inference, state, state));
    // Without a reader, a stop would need the records that the cells have.
    if (loop_.reader) staged.unread = unread_columns(loop_, inference, own_);
    if (!staged.plan || !wants_folds_ || route_.way != LogRoute::Way::kByKey) return staged;
    Staged folded = plan(inference, state, split_unordered(loop_, inference, state));
    if (!folded.plan || folded.plan->limited.empty()) return staged;
    folded.plan->fallback = std::make_shared<Plan>(std::move(*staged.plan));
    return folded;
  }

 private:
  // A cell, and what its container must know of it to be made afterwards.
  struct Entry {
    Cell cell;
    VariableFacts facts;  // The container's.
    std::optional<VariableIndex> position;
    std::optional<VariableIndex> key;
    SinkIndex sink = 0;
    bool gives_length = false;
  };

  Staged plan(const Inference& inference, IndexSet state, Split split) const {
    const IndexSet refused = check_cells(inference, split);
    if (!refused.empty() || !split.entangled.empty()) return {.refused = refused};
    Plan plan{.mode = Mode::kParallel, .logs = logs_};
    plan.whole_keys = std::ranges::any_of(entries_, [&](const Entry& entry) {
      return !is_bounded_cell(loop_, inference, entry.cell.value);
    });
    const SinkIndex first = loop_.program.sinks.size();
    plan.stride = add_positions(split.loop, first, position_);
    if (loop_.group) plan.results.assign(state.begin(), state.end());
    plan.limited = reorder(split.loop, first);
    const Program& program = split.loop.program;
    for (const SinkIndex sink : plan.limited) {
      state = state - variables_in(program.functions[program.sinks[sink].handler]);
    }
    split.loop.reader.reset();
    Basis basis{.arguments = settle(split.loop, own_, loop_.group ? IndexSet{} : own_),
                .state = state,
                .changed = changed_variables(inference),
                .in_order = false,
                .was_folded = route_.way == LogRoute::Way::kThrough,
                .grouping = route_.format.grouping};
    if (!add_logs(split, std::move(basis), plan).empty()) return {};
    if (!split.logged.empty()) plan.mode = Mode::kPartly;
    assemble(std::move(split.loop), {}, plan);
    mark_growing_keys(plan);
    return plan.mode == Mode::kSequential ? Staged() : Staged{std::move(plan)};
  }

  // Each key is a group, which the reader's code closes.
  void add_reader() {
    add_group(loop_);
    Block rest = std::exchange(loop_.body().body, {});
    Builder out(loop_.body(), loop_.body().body, loop_.line);
    // A key may be in the other dicts alone.
    const auto read = [&] {
      out.branch(out.is_bound(loop_.reader->key),
                 [&] { reader_keys_ = write_reader(*loop_.reader, loop_.body(), out); });
    };
    write_item(loop_, out, out.value({.op = Op::kField, .index = 0}), read, [] {});
    out.keep(std::move(rest));
  }

  // What it held comes first among the rows.
  void empty(VariableIndex variable) {
    VariableFacts& facts = loop_.facts[variable];
    entries_.push_back({{.container = variable}, facts});
    facts.value = emptied(facts.container());
    facts.held.reset();
    facts.used_after = false;
  }

  IndexSet key_registers() const {
    IndexSet keys = reader_keys_;
    for (const Instruction* definition : sole_definitions(loop_.body())) {
      if (definition != nullptr && definition->op == Op::kLoad && definition->index == key_) {
        keys.insert(definition->result);
      }
    }
    return keys;
  }

  void remark(VariableIndex variable, std::string_view how) {
    loop_.remarks.push_back({loop_.line, fmt::format("`{}` is {} one `{}` at a time, on records "
                                                     "that are regrouped by it",
                                                     loop_.name_of(variable), how,
                                                     loop_.program.schema.columns[0].name)});
  }

  void join_sides() {
    if (route_.way != LogRoute::Way::kByKey) return;
    for (const VariableIndex variable : held_among(loop_, Inference(loop_).written)) {
      if (loop_.facts[variable].held->format.grouping == route_.format.grouping &&
          use_side(loop_, Inference(loop_), variable, key_registers(), route_.has_strays)) {
        remark(variable, "read for");
      }
    }
  }

  // Returns the variables that are not keyed after all.
  IndexSet make_cells() {
    if (entries_.empty()) return {};
    const Inference inference(loop_);
    IndexSet refused;
    std::vector<Use> uses;
    std::map<const Instruction*, size_t> owners;
    for (size_t i = 0; i < entries_.size(); ++i) {
      const VariableIndex container = entries_[i].cell.container;
      const auto cell = find_cell(loop_, inference, container, key_registers());
      if (!cell || cell->position) {
        refused.insert(container);
        continue;
      }
      entries_[i].cell = *cell;
      const Abstract values = inference.heap.item(inference.variables[container], nullptr);
      entries_[i].gives_length =
          entries_[i].facts.values_measured && values.kinds == 0 &&
          (inference.heap.object_kinds(values.objects) & ~(kSets | kDicts | kSequences)) == 0 &&
          CW_OPTIMISE("lengths_for_values");
      const auto found = uses_of(loop_, inference, container);
      for (const Use& use : *found) {
        uses.push_back(use);
        owners[use.instruction] = i;
      }
    }
    if (refused.empty()) use_cells(uses, owners);
    return refused;
  }

  void use_cells(const std::vector<Use>& uses, const std::map<const Instruction*, size_t>& owners) {
    std::vector<CellWriter> writers;
    writers.reserve(entries_.size());
    for (Entry& entry : entries_) {
      writers.emplace_back(loop_, entry.cell);
      own_.merge({entry.cell.value, entry.cell.deleted.value_or(entry.cell.value)});
      if (loop_.reader) {
        read_in_place(entry);
      } else if (entry.facts.used_after) {
        add_sink(entry);
      }
      remark(entry.cell.container, "kept for");
    }
    replace_uses(loop_, uses, [&](const Use& use, Builder& out) {
      const size_t owner = owners.at(use.instruction);
      const Register was_there = out.is_bound(entries_[owner].cell.value);
      writers[owner].replace(use, out);
      if (reader_keys_.contains(use.key())) return;
      out.branch(was_there, {}, [&] { note_creation(entries_[owner], use.key(), out); });
    });
    const auto leave = [&](Builder& out, Register group) {
      std::ranges::for_each(entries_, [&](const Entry& entry) { log(entry, group, out); });
    };
    const auto enter = [&](Builder& out, Register group) {
      for (size_t i = 0; i < entries_.size(); ++i) {
        writers[i].load(out, group);
        if (entries_[i].position) out.unbind(*entries_[i].position);
        if (entries_[i].key) out.unbind(*entries_[i].key);
      }
    };
    if (!loop_.group) {
      follow_leading_key(loop_, leave, enter);
      own_.insert(*loop_.program.current_key);
      return;
    }
    after_opening(loop_, enter);
    own_ = loop_.group->state = own_ | loop_.group->state;
  }

  void read_in_place(Entry& entry) {
    entry.facts.used_after = false;
    if (entry.cell.container != loop_.reader->dicts[0]) return;
    entry.position =
        loop_.add_variable("the position in " + loop_.name_of(entry.cell.container), {});
    entry.key = loop_.reader->key;
    own_.merge({*entry.position, *entry.key});
    position_ = {.op = Op::kLoad, .index = *entry.position};
  }

  // Its arguments are as Layouts::as_entries says. Its handler gives the driver's container.
  void add_sink(Entry& entry) {
    const VariableIndex container = entry.cell.container;
    const std::string name = loop_.name_of(container);
    own_.insert(*(entry.position = loop_.add_variable("the position in " + name, {})));
    if (route_.format.grouping.by_identity) {
      own_.insert(*(entry.key = loop_.add_variable("the key in " + name, {})));
    }
    Function finder{.name = name};
    Builder out(finder, finder.body, loop_.line);
    out.effect({.op = Op::kReturn, .arguments = {out.load(container)}});
    entry.sink = loop_.program.sinks.size();
    loop_.program.sinks.push_back({.name = name,
                                   .fold = Fold::kLast,
                                   .keys = 1,
                                   .operands = 1U + (entry.key ? 1 : 0) +
                                               (is_set(loop_.facts[container].value) ? 0 : 1) +
                                               (entry.cell.deletes ? 1 : 0),
                                   .handler = loop_.add_function(std::move(finder))});
    logs_.push_back({.sinks = {entry.sink},
                     .variables = {container},
                     .is_folded = true,
                     .must_stay = true,
                     .has_entries = true,
                     .has_lengths = entry.gives_length || loop_.counted.contains(container),
                     .may_hold = entry.facts.may_hold || entry.facts.held,
                     .is_large = entry.facts.is_large});
  }

  // The last use that found no entry is the one that made it, if there is one now.
  void note_creation(const Entry& entry, Register key, Builder& out) const {
    if (!entry.position) return;
    out.store(*entry.position, out.value({.op = Op::kField, .index = route_.format.position}));
    if (entry.key) out.store(*entry.key, key);
  }

  void log(const Entry& entry, Register group, Builder& out) const {
    if (!entry.position) return;
    const auto emit = [&](bool present) {
      const auto part = [&](VariableIndex variable) {
        return present ? out.load(variable) : out.constant(Value::integer(0));
      };
      std::vector<Register> arguments = {group, part(*entry.position)};
      if (entry.key) arguments.push_back(part(*entry.key));
      if (!is_set(loop_.facts[entry.cell.container].value)) {
        Register value = part(entry.cell.value);
        if (present && entry.gives_length) value = out.call("builtins.len", {value});
        arguments.push_back(value);
      }
      if (entry.cell.deletes) arguments.push_back(out.constant(Value::integer(present ? 1 : 0)));
      out.emit(entry.sink, std::move(arguments));
    };
    // An earlier stretch may have logged the entry before it was deleted.
    const auto absent = [&] {
      if (entry.cell.deleted) out.branch(out.load(*entry.cell.deleted), [&] { emit(false); });
    };
    out.branch(out.is_bound(entry.cell.value), [&] { emit(true); }, absent);
  }

  void promote_key() {
    const Register key = loop_.body().new_register();
    rewrite(loop_.body(), loop_.body().body, [&](const Instruction& access, Builder& out) {
      if ((access.op != Op::kLoad && access.op != Op::kStore) || access.index != key_) return false;
      access.op == Op::kLoad ? out.move(access.result, key) : out.move(key, access.arguments[0]);
      return true;
    });
  }

  IndexSet check_cells(const Inference& inference, const Split& split) const {
    IndexSet refused;
    for (const Entry& entry : entries_) {
      const VariableIndex value = entry.cell.value;
      for (const VariableIndex part :
           IndexSet{value, entry.key.value_or(value), entry.position.value_or(value)}) {
        if (split.entangled.contains(part) ||
            !why_not_carried(loop_, inference, own_, part, entry.facts).empty()) {
          refused.insert(entry.cell.container);
        }
      }
    }
    return refused;
  }

  Loop loop_;
  const LogRoute& route_;
  const VariableIndex key_;
  const bool wants_folds_;
  std::vector<Entry> entries_;
  std::vector<Log> logs_;
  IndexSet own_;  // The variables that pieces keep for the current key.
  IndexSet reader_keys_;
  Instruction position_{.op = Op::kField, .index = route_.format.position};
};

enum class OwnKeys : uint8_t { kNone, kSome, kAll };

// No fold shrinks the calls at a source's own keys, so they had better be regrouped at once.
OwnKeys mark_dicts_at_own_keys(Loop& loop) {
  const Inference inference(loop);
  OwnKeys own = OwnKeys::kNone;
  for (const VariableIndex dict : changed_variables(inference)) {
    VariableFacts& facts = loop.facts[dict];
    if (!facts.may_hold || facts.held ||
        !find_cell(loop, inference, dict, leading_key_registers(loop))) {
      continue;
    }
    facts.is_large = true;
    own = std::max(own, OwnKeys::kSome);
    for (const Instruction& statement : loop.body().body) {
      if (!exits_of(statement).empty()) break;
      if (statement.blocks.empty() && inference.writes_of(statement).contains(dict))
        own = OwnKeys::kAll;
    }
  }
  return own;
}

}  // namespace

Staged plan_by_key(Loop loop, const LogRoute& route, VariableIndex key, bool wants_folds) {
  return KeyedStage(std::move(loop), route, key, wants_folds).run();
}

std::optional<Plan> plan_out_of_order(Loop loop) {
  const LogRoute route{.way = LogRoute::Way::kByKey, .format = *loop.unordered_rows};
  const auto plan_for = [&](const Loop& each) {
    return KeyedStage(each, route, 0, true).plan_calls().plan;
  };
  Loop large = loop;
  const OwnKeys own = mark_dicts_at_own_keys(large);
  std::optional<Plan> plan = plan_for(own == OwnKeys::kAll ? large : loop);
  if (plan && plan->fallback && own == OwnKeys::kSome) {
    if (std::optional<Plan> regrouping = plan_for(large)) {
      plan->fallback =
          regrouping->fallback ? regrouping->fallback : std::make_shared<Plan>(*regrouping);
    }
  }
  // The calls of an inner loop would be more to sort than the rows are.
  const auto sorts_more = [](const Plan* each) {
    return each != nullptr && each->stride == kMaxCallsPerRow && !each->logs.empty();
  };
  const auto has_keys = [&](SinkIndex sink) { return plan->program.sinks[sink].keys > 0; };
  if (!plan || sorts_more(&*plan) ||
      (sorts_more(plan->fallback.get()) && std::ranges::any_of(plan->limited, has_keys))) {
    return std::nullopt;
  }
  return plan;
}

}  // namespace chunkwise::analysis
