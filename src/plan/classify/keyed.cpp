#include "plan/classify/keyed.h"

#include <algorithm>
#include <map>

#include "plan/classify/cell_writer.h"
#include "program/operations.h"
#include "transform/nested_cells.h"

namespace chunkwise::analysis {

std::optional<Cell> find_cell(const Loop& loop, const Inference& inference, VariableIndex variable,
                              const IndexSet& keys) {
  const VariableFacts& facts = loop.facts[variable];
  const auto uses = uses_of(loop, inference, variable);
  if ((kinds_of(facts.value.kind()) & (kDicts | kinds_of(Kind::kSet))) == 0 || !uses ||
      (keys.empty() && !facts.keys_are_local) ||
      (facts.value.kind() == Kind::kDefaultDict &&
       facts.value.items().back().kind() == Kind::kNone)) {
    return std::nullopt;
  }
  if (auto nested = find_nested_cell(loop, inference, variable, keys)) return nested;
  const auto definitions = sole_definitions(loop.body());
  const auto is_leading = [&](Register r) { return keys.contains(r); };
  Cell cell{.container = variable};
  for (const Use& use : *uses) {
    const bool deletes = is_set(facts.value)
                             ? use.calls({Operation::kDiscard, Operation::kRemove})
                             : use.is(Op::kDeleteItem) || use.calls({Operation::kPop});
    const bool looks_up = is_set(facts.value)
                              ? use.calls({Operation::kAdd})
                              : use.is(Op::kGetItem) || use.is(Op::kSetItem) ||
                                    use.calls({Operation::kGet, Operation::kSetDefault});
    if (!deletes && !looks_up && !use.tests_membership()) return std::nullopt;
    cell.deletes |= deletes;
    std::optional<size_t> position;
    if (facts.keys_are_local) {
      position = 0;  // Any will do for a container that starts empty.
    } else if (const Instruction* key = definitions[use.key()]; !is_leading(use.key())) {
      if (key == nullptr || key->op != Op::kMakeTuple) return std::nullopt;
      position = std::ranges::find_if(key->arguments, is_leading) - key->arguments.begin();
      if (position == key->arguments.size()) return std::nullopt;
    }
    if (&use != uses->data() && position != cell.position) return std::nullopt;
    cell.position = position;
  }
  // No leading key's cell says that it has deleted another's entry.
  if (cell.deletes && facts.used_after && loop.shared_entries.contains(variable))
    return std::nullopt;
  const bool starts_empty = entries_of(facts.value).empty();
  if ((cell.position && !starts_empty &&
       (cell.deletes || !can_regroup(facts.value, *cell.position, loop.program.classes))) ||
      (is_set(facts.value) && facts.layout_seen && (cell.deletes || cell.position)) ||
      (facts.elements_escape && holds_mutable(facts.value))) {
    return std::nullopt;
  }
  return cell;
}

void use_cells(Loop& loop, std::vector<Cell>& cells) {
  std::vector<CellWriter> writers;
  writers.reserve(cells.size());
  for (Cell& cell : cells) {
    writers.emplace_back(loop, cell);
  }
  std::vector<Use> uses;
  std::map<const Instruction*, size_t> owners;
  const Inference inference(loop);
  for (size_t i = 0; i < cells.size(); ++i) {
    const auto found = uses_of(loop, inference, cells[i].container);
    for (const Use& use : *found) {
      uses.push_back(use);
      owners[use.instruction] = i;
    }
  }
  replace_uses(loop, uses, [&](const Use& use, Builder& out) {
    writers[owners.at(use.instruction)].replace(use, out);
  });

  const auto log = [&](Builder& out, Register key) {
    std::ranges::for_each(writers, [&](const CellWriter& writer) { writer.log(out, key); });
  };
  const auto load = [&](Builder& out, Register key) {
    std::ranges::for_each(writers, [&](const CellWriter& writer) { writer.load(out, key); });
  };
  follow_leading_key(loop, log, load);
}

void follow_leading_key(Loop& loop, const KeyAction& leave, const KeyAction& enter) {
  const ColumnIndex leading = loop.program.schema.key[0];
  const VariableIndex current =
      loop.add_variable("the current " + loop.program.schema.columns[leading].name, Value::none());
  const auto log_all = [&](Builder& out) {
    const Register key = out.load(current);
    out.branch(out.compare(key, "is not", out.constant(Value::none())), [&] { leave(out, key); });
  };
  Function finish{.name = "finish"};
  Builder ending(finish, finish.body, loop.line);
  log_all(ending);
  loop.program.finish = loop.add_function(std::move(finish));
  loop.program.current_key = current;

  Block rest = std::exchange(loop.body().body, {});
  Builder out(loop.body(), loop.body().body, loop.line);
  const Register key = out.value({.op = Op::kField, .index = leading});
  out.branch(out.compare(key, "!=", out.load(current)), [&] {
    log_all(out);
    out.store(current, key);
    enter(out, key);
  });
  out.keep(std::move(rest));
}

bool use_plain_cell(Loop& loop, VariableIndex variable) {
  const auto cell = find_cell(loop, Inference(loop), variable, leading_key_registers(loop));
  if (!cell || loop.facts[variable].used_after || loop.shared_entries.contains(variable))
    return false;
  std::vector<Cell> cells = {*cell};
  use_cells(loop, cells);
  loop.plain_cells.emplace_back(cells[0], *std::exchange(loop.program.current_key, std::nullopt));
  loop.program.functions.pop_back();
  loop.program.finish.reset();
  return true;
}

void put_back(Loop& loop, const Cell& cell, Builder& out, Register key, Register value,
              Register present, Register deleted) {
  const bool of_set = is_set(loop.facts[cell.container].value);
  const Register container = out.load(cell.container);
  if (deleted != kNoRegister) {
    out.branch(deleted, [&] {
      of_set ? out.call_method("discard", {container, key})
             : out.call_method("pop", {container, key, out.constant(Value::none())});
    });
  }
  const auto put = [&] {
    if (!cell.position)
      return of_set ? void(out.call_method("add", {container, key}))
                    : out.set_item(container, key, value);
    if (cell.is_nested) return put_back_nested(loop, out, container, key, value);
    const Register member = out.new_register();
    out.nest(
        {.op = Op::kForEach, .result = member, .arguments = {value}, .index = loop.new_label()},
        {[&] {
          of_set ? void(out.call_method("add", {container, member}))
                 : out.set_item(container, member, out.get_item(value, member));
        }});
  };
  present == kNoRegister ? put() : out.branch(present, put);
}

}  // namespace chunkwise::analysis
