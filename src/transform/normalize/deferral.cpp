// A list whose newest item is still being changed gets that item only when the next one begins. The
// item is then carried, and the list is only appended to.
#include <algorithm>
#include <set>

#include "program/operations.h"
#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {
namespace {

void flush(const Deferral& deferral, Builder& out) {
  out.branch(out.load(deferral.pending), [&] {
    const Register list = out.load(deferral.list);
    out.effect(
        {.op = Op::kCallMethod, .arguments = {list, out.load(deferral.item)}, .name = "append"});
  });
}

Deferral add_deferral(Loop& loop, VariableIndex list, VariableIndex item) {
  const VariableIndex pending =
      loop.add_variable(loop.name_of(list) + " lacks its last item", Value::boolean(false));
  loop.facts[item].used_after |= loop.facts[list].used_after;
  loop.facts[item].layout_seen |= loop.facts[list].layout_seen;
  return loop.deferrals.emplace_back(Deferral{list, item, pending});
}

// The list is read only for its last item, and for whether it has one.
bool defer_last_item(Loop& loop, VariableIndex list, const std::vector<Use>& uses) {
  const auto definitions = sole_definitions(loop.body());
  const auto is_last = [&](const Use& use) {
    if (!use.is(Op::kGetItem) && !use.is(Op::kSetItem)) return false;
    const Instruction* index = definitions[use.key()];

    return index != nullptr && index->constant == Value::integer(-1);
  };
  const auto is_truth = [](const Use& use) {
    return use.is(Op::kIf) || (use.is(Op::kUnary) && (use.instruction->name.has(kTestsTruth)));
  };
  if (!loop.facts[list].value.items().empty() || std::ranges::none_of(uses, is_last) ||
      !std::ranges::all_of(uses, [&](const Use& use) {
        return use.calls({Operation::kAppend}) || is_last(use) || is_truth(use) ||
               use.takes_length();
      })) {
    return false;
  }
  const Deferral deferral =
      add_deferral(loop, list, loop.add_variable(loop.name_of(list) + "[-1]", {}));
  const VariableIndex length =
      loop.add_variable("len(" + loop.name_of(list) + ")", Value::integer(0));
  const bool is_counted = std::ranges::any_of(uses, &Use::takes_length);
  replace_uses(loop, uses, [&](const Use& use, Builder& out) {
    Instruction old = *use.instruction;
    if (is_truth(use)) {
      old.arguments[0] = out.load(deferral.pending);
      return out.keep(std::move(old));
    }
    if (use.takes_length()) return out.move(old.result, out.load(length));
    if (use.calls({Operation::kAppend})) {
      flush(deferral, out);
      out.store(deferral.pending, out.constant(Value::boolean(true)));
      out.move(old.result, out.constant(Value::none()));
      const Register one = out.constant(Value::integer(1));
      if (is_counted) out.store(length, out.binary(out.load(length), "+", one));
    } else {
      out.branch(out.load(deferral.pending), {}, [&] { out.stop(); });
    }
    use.is(Op::kGetItem) ? out.move(old.result, out.load(deferral.item))
                         : out.store(deferral.item, old.arguments.back());
  });
  return true;
}

// The store, next to `append` in its block, of the object that it appends.
const Instruction* store_beside(const Block& block, const Instruction& append) {
  for (const Instruction& statement : block) {
    for (const Block& inner : statement.blocks) {
      if (const Instruction* store = store_beside(inner, append)) return store;
    }
  }
  const auto at = std::ranges::find_if(block, [&](const Instruction& i) { return &i == &append; });
  if (at == block.end()) return nullptr;
  const auto is_idle = [](const Instruction& i) {
    return i.op == Op::kLoad || i.op == Op::kConstant || i.op == Op::kField;
  };
  const auto next = std::find_if_not(at + 1, block.end(), is_idle);
  if (next != block.end() && next->op == Op::kStore &&
      next->arguments == std::vector{append.arguments[1]})
    return &*next;
  // Or it appends what it loads, after the store.
  for (auto before = at; before != block.begin() && (--before)->blocks.empty();) {
    if (before->op == Op::kStore)
      return before->arguments == std::vector{append.arguments[1]} ? &*before : nullptr;
    if (before->result == append.arguments[1]) return before->op == Op::kLoad ? &*before : nullptr;
  }
  return nullptr;
}

// Where each new value of the variable begins to take its place: at the store, or at the copies
// into registers that lead up to it.
void find_takeovers(const Block& block, VariableIndex variable,
                    std::set<const Instruction*>& found) {
  for (size_t i = 0; i < block.size(); ++i) {
    for (const Block& inner : block[i].blocks) {
      find_takeovers(inner, variable, found);
    }
    if (block[i].op != Op::kStore || block[i].index != variable) continue;
    size_t first = i;
    while (first > 0 && block[first - 1].op == Op::kMove) {
      --first;
    }
    found.insert(&block[first]);
  }
}

// The list's only use is to be given the object that a variable goes on changing.
bool defer_shared_item(Loop& loop, const Inference& inference, VariableIndex list,
                       const std::vector<Use>& uses) {
  if (uses.size() != 1 || !uses[0].calls({Operation::kAppend})) return false;
  const Instruction* append = uses[0].instruction;
  const Instruction* beside = store_beside(loop.body().body, *append);
  if (beside == nullptr || inference.captured.contains(beside->index) ||
      !inference.heap.reach(inference.of(*append).arguments[1]).intersects(inference.mutated)) {
    return false;
  }
  const Deferral deferral = add_deferral(loop, list, beside->index);
  const bool stores_later = beside > append;
  std::set<const Instruction*> takeovers;
  find_takeovers(loop.body().body, deferral.item, takeovers);
  rewrite(loop.body(), loop.body().body, [&](Instruction& instruction, Builder& out) {
    if (takeovers.contains(&instruction)) flush(deferral, out);
    if (instruction.op == Op::kStore && instruction.index == deferral.item) {
      out.store(deferral.pending,
                out.constant(Value::boolean(stores_later && &instruction == beside)));
    }
    if (&instruction != append) return false;
    out.move(instruction.result, out.constant(Value::none()));
    if (stores_later) return true;
    out.branch(out.load(deferral.pending), [&] { out.stop(); });
    out.store(deferral.pending, out.constant(Value::boolean(true)));
    return true;
  });
  return true;
}

}  // namespace

bool defer_appends(Loop& loop, const Inference& inference, VariableIndex list) {
  const auto uses = uses_of(loop, inference, list);
  const bool is_deferred = std::ranges::count(loop.deferrals, list, &Deferral::list) != 0;
  return loop.facts[list].value.kind() == Kind::kList && uses && !is_deferred &&
         (defer_last_item(loop, list, *uses) || defer_shared_item(loop, inference, list, *uses));
}

void finish_deferrals(const Loop& loop, Builder& out) {
  for (const Deferral& deferral : loop.deferrals) {
    flush(deferral, out);
  }
}

}  // namespace chunkwise::analysis
