#include "plan/groups/closing.h"

#include <algorithm>

#include "analysis/liveness.h"
#include "plan/classify/keyed.h"
#include "plan/groups/copier.h"
#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

bool accesses(const Instruction& step, Op op, VariableIndex variable) {
  return step.op == op && step.index == variable;
}

// The statements of the model's loop, in iterators.py.
class ModelCode {
 public:
  ModelCode(Function& body, const Grouper& grouper) : grouper_(grouper) {
    visit(body.body, sole_definitions(body));
  }

  bool is_whole() const { return appends == 1 && clears == 1 && first_item != nullptr; }

  int appends = 0;
  Block* turn = nullptr;  // Has the test for an empty group, and then the append.
  size_t test = 0;
  size_t append = 0;
  Block* first_item = nullptr;  // Only stores the label.
  int clears = 0;
  std::span<Instruction> consumer;

 private:
  void visit(Block& block, const std::vector<const Instruction*>& definitions) {
    for (size_t i = 0; i < block.size(); ++i) {
      for (Block& inner : block[i].blocks) {
        visit(inner, definitions);
      }
      const Instruction* receiver =
          block[i].op == Op::kCallMethod ? definitions[block[i].arguments[0]] : nullptr;
      if (receiver == nullptr || !accesses(*receiver, Op::kLoad, grouper_.items)) continue;
      if (block[i].name == Operation::kAppend) note_append(block, i);
      if (block[i].name == Operation::kClear) note_clear(block, i);
    }
  }

  void note_append(Block& block, size_t position) {
    ++appends;
    turn = &block;
    for (test = append = position; test > 0 && block[test].op != Op::kIf;) {
      --test;
    }
    for (Block& side : block[test].blocks) {
      if (!side.empty() && accesses(side.back(), Op::kStore, grouper_.label)) first_item = &side;
    }
  }

  void note_clear(Block& block, size_t position) {
    const auto first = std::ranges::find_if(
        block, [&](const Instruction& step) { return accesses(step, Op::kLoad, grouper_.label); });
    const auto end = block.begin() + static_cast<ptrdiff_t>(position);
    if (first >= end) return;
    ++clears;
    consumer = {first, end};
  }

  const Grouper& grouper_;
};

std::optional<bool> holds_leading_key(const Loop& loop, bool in_tuple) {
  const IndexSet keys = leading_key_registers(loop);
  const auto definitions = sole_definitions(loop.body());
  std::optional<bool> holds;
  for_each_instruction(loop.body().body, [&](const Instruction& store) {
    if (!accesses(store, Op::kStore, loop.group->label) || store.arguments.empty()) return;
    const Instruction* const maker = definitions[store.arguments[0]];
    const bool is_part =
        in_tuple && maker != nullptr && maker->op == Op::kMakeTuple &&
        std::ranges::any_of(maker->arguments, [&](Register part) { return keys.contains(part); });
    holds = holds.value_or(true) && (is_part || keys.contains(store.arguments[0]));
  });
  return holds;
}

IndexSet assigned_outside(const Loop& loop, const Instruction& statement) {
  std::vector<int> counts(loop.body().registers);
  const auto add = [&](const Instruction& step, int amount) {
    if (step.result != kNoRegister) counts[step.result] += amount;
  };
  for_each_instruction(loop.body().body, [&](const Instruction& step) { add(step, 1); });
  for_each_within(statement, [&](const Instruction& step) { add(step, -1); });
  IndexSet registers;
  for (Register each = 0; each < counts.size(); ++each) {
    if (counts[each] > 0) registers.insert(each);
  }
  return registers;
}

// The last place that every way to the `users` passes, outside any inner loop or try statement.
std::pair<Block*, size_t> place_before(Block& block, std::span<const Instruction* const> users) {
  const auto count_in = [&](std::span<const Instruction> statements) {
    size_t count = 0;
    for_each_instruction(
        statements, [&](const Instruction& step) { count += std::ranges::count(users, &step); });
    return count;
  };
  const auto first = std::ranges::find_if(
      block, [&](const Instruction& statement) { return count_in({&statement, 1}) > 0; });
  for (Block& inner : first->blocks) {
    if ((first->op == Op::kIf || first->op == Op::kBlock) && count_in(inner) == users.size()) {
      return place_before(inner, users);
    }
  }
  return {&block, first - block.begin()};
}

}  // namespace

void add_group(Loop& loop) {
  const VariableIndex label = loop.add_variable("the group's label", {});
  const VariableIndex mark = loop.add_variable("the end of a group", Value::boolean(true));
  loop.group = {.label = label, .mark = mark, .state = {label}};
}

VariableIndex add_group_state(Loop& loop, std::string name) {
  const VariableIndex variable = loop.add_variable(std::move(name), {});
  loop.group->state.insert(variable);
  return variable;
}

void write_item(const Loop& loop, Builder& out, Register label, const Builder::Fill& close,
                const Builder::Fill& open) {
  const OpenGroup& group = *loop.group;
  out.branch(out.is_bound(group.label), [&] {
    out.branch(out.compare(out.load(group.label), "==", label), {}, [&] {
      // CPython would go by identity, which a copy loses.
      out.branch(out.compare(label, "==", label), {}, [&] { out.stop(); });
      out.branch(out.load(group.mark), [&] {
        close();
        out.unbind(group.label);
      });
    });
  });
  out.branch(out.is_bound(group.label), {}, [&] {
    out.store(group.label, label);
    open();
  });
}

bool gather_groups(Loop& loop, const Grouper& grouper) {
  const ModelCode model(loop.body(), grouper);
  if (!model.is_whole()) return false;
  add_group(loop);
  const VariableIndex items = add_group_state(loop, "the group");
  loop.group->items = items;
  Block consumer(model.consumer.begin(), model.consumer.end());
  for_each_instruction(consumer, [&](Instruction& step) {
    if (accesses(step, Op::kLoad, grouper.items)) step.index = items;
    if (accesses(step, Op::kLoad, grouper.label)) step.index = loop.group->label;
  });
  Block labelling = *model.first_item;
  const Register label = labelling.back().arguments[0];
  labelling.pop_back();

  const Block old = std::exchange(*model.turn, {});
  Builder out(loop.body(), *model.turn, old[model.test].line);
  const auto keep = [&](size_t begin, size_t end) {
    std::ranges::for_each(std::span(old).subspan(begin, end - begin),
                          [&](const Instruction& step) { out.keep(step); });
  };
  keep(0, model.test);
  out.keep(std::move(labelling));
  keep(model.test + 1, model.append);
  write_item(
      loop, out, label, [&] { out.keep(std::move(consumer)); },
      [&] { out.store(items, out.value({.op = Op::kMakeList})); });
  const Instruction& append = old[model.append];
  out.move(append.result, out.call_method("append", {out.load(items), append.arguments[1]}));
  keep(model.append + 1, old.size());
  return true;
}

bool group_by_leading_key(Loop& loop, std::span<const Instruction* const> users,
                          const GroupAction& close, const GroupAction& open) {
  if (users.empty() || !has_plain_leading_key(loop)) return false;
  const auto [block, index] = loop.opens_groups_early ? std::pair(&loop.body().body, size_t{0})
                                                      : place_before(loop.body().body, users);
  Block code;
  Builder out(loop.body(), code, (*block)[index].line);
  write_item(
      loop, out, out.value({.op = Op::kField, .index = loop.program.schema.key[0]}),
      [&] { close(out); }, [&] { open(out); });
  block->insert(block->begin() + static_cast<ptrdiff_t>(index),
                std::make_move_iterator(code.begin()), std::make_move_iterator(code.end()));
  return true;
}

void after_opening(Loop& loop, const std::function<void(Builder&, Register label)>& action) {
  rewrite(loop.body(), loop.body().body, [&](const Instruction& store, Builder& out) {
    if (!accesses(store, Op::kStore, loop.group->label) || store.arguments.empty()) return false;
    out.keep(store);
    action(out, store.arguments[0]);
    return true;
  });
}

const Instruction* find_marked(const Loop& loop) {
  return loop.group ? find_branch_on(loop, loop.group->mark) : nullptr;
}

const Instruction* find_branch_on(const Loop& loop, VariableIndex mark) {
  const auto definitions = sole_definitions(loop.body());
  std::vector<const Instruction*> found;
  for_each_instruction(loop.body().body, [&](const Instruction& step) {
    const Instruction* const test = step.op == Op::kIf ? definitions[step.arguments[0]] : nullptr;
    if (test != nullptr && accesses(*test, Op::kLoad, mark)) found.push_back(&step);
  });
  return found.size() == 1 ? found[0] : nullptr;
}

bool add_closing(Loop& loop) {
  OpenGroup& group = *loop.group;
  const Instruction* const marked = find_marked(loop);
  if (marked == nullptr) return false;
  group.ends_with_key = holds_leading_key(loop, true).value_or(false);
  group.is_one_key = holds_leading_key(loop, false).value_or(false);
  for_each_instruction(loop.body().body, [&](Instruction& step) {
    if (&step != marked) return;
    Builder out(loop.body(), step.blocks[0], step.line);
    std::ranges::for_each(group.state, [&](VariableIndex variable) { out.unbind(variable); });
  });
  return true;
}

bool extract_closing(Loop& loop, bool at_keys) {
  const OpenGroup& group = *loop.group;
  const Instruction* marked = find_marked(loop);
  if (marked == nullptr || loop.program.variables[group.label].role != Role::kCarried ||
      !marked->blocks[1].empty() || !exits_of(*marked).empty()) {
    return false;
  }
  const Inference inference(loop);
  const Repeatable repeatable(loop, inference, *marked, group.label);
  const IndexSet from_before =
      Liveness(marked->blocks[0], {}).at_start().registers & assigned_outside(loop, *marked);
  if (std::ranges::any_of(from_before, [&](Register r) { return !repeatable.maker_of(r); })) {
    return false;
  }
  Function close{.name = "close"};
  Builder out(close, close.body, loop.line);
  out.branch(out.is_bound(group.label), [&] { Copier(repeatable, out).copy(marked->blocks[0]); });
  rewrite(loop.body(), loop.body().body, [&](Instruction& step, Builder& inner) {
    if (&step != marked) return false;
    marked = nullptr;
    return inner.keep(std::move(step.blocks[0])), true;
  });
  Program& program = loop.program;
  program.closing = {loop.add_function(std::move(close)), group.label,
                     at_keys && group.ends_with_key};
  for (const VariableIndex variable : group.state) {
    program.variables[variable].is_of_group = true;
  }
  return true;
}

}  // namespace chunkwise::analysis
