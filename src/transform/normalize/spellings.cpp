// The rewrites that normalize.h declares for other spellings of simple things.
#include <algorithm>
#include <map>
#include <set>

#include "program/operations.h"
#include "transform/normalize/normalize.h"
#include "transform/normalize/package_numbers.h"

namespace chunkwise::analysis {

bool skip_key_views(Loop& loop, const Inference& inference) {
  const auto definitions = sole_definitions(loop.body());
  std::set<const Instruction*> views;
  for (const Instruction* call : definitions) {
    if (call == nullptr || call->op != Op::kCallMethod || call->name != Operation::kKeys ||
        call->arguments.size() != 1 || !inference.of(*call).reached) {
      continue;
    }
    const Abstract& dict = inference.of(*call).arguments[0];
    if (dict.kinds == 0 && (inference.heap.object_kinds(dict.objects) & ~kDicts) == 0) {
      views.insert(call);
    }
  }
  for_each_instruction(loop.body().body, [&](const Instruction& instruction) {
    for (size_t i = 0; i < instruction.arguments.size(); ++i) {
      const Use use{&instruction, i};
      if (!use.tests_membership() && !use.takes_length()) {
        views.erase(definitions[instruction.arguments[i]]);
      }
    }
  });
  if (views.empty()) return false;
  rewrite(loop.body(), loop.body().body, [&](const Instruction& call, Builder& out) {
    if (views.contains(&call)) out.move(call.result, call.arguments[0]);
    return views.contains(&call);
  });
  return true;
}

bool spell_out_updates(Loop& loop, const Inference& inference) {
  const Heap& heap = inference.heap;
  std::map<const Instruction*, Kinds> receivers;
  const auto yields_pairs = [&](uint32_t id) {
    const Abstract items = heap.contents(heap[id]);
    return heap[id].kind == kIterator && items.kinds == 0 &&
           std::ranges::all_of(items.objects, [&](uint32_t item) {
             return heap[item].kind == Kind::kTuple && heap[item].length == 2;
           });
  };
  for_each_instruction(loop.body().body, [&](const Instruction& call) {
    if (call.op != Op::kCallMethod || call.name != Operation::kUpdate ||
        call.arguments.size() != 2 || !call.keywords.empty())
      return;
    const std::vector<Abstract>& types = inference.of(call).arguments;
    const Kinds receiver = heap.object_kinds(types[0].objects);
    // A set that is given another makes room for all of it first.
    const Kinds one_by_one =
        kSequences | kinds_of(kIterator) | (receiver == kinds_of(Kind::kCounter) ? kSets : 0);
    if (types[0].kinds == 0 &&
        (receiver == kinds_of(Kind::kSet) || receiver == kinds_of(Kind::kCounter)) &&
        (types[1].kinds & ~kStr) == 0 && (heap.object_kinds(types[1].objects) & ~one_by_one) == 0) {
      receivers[&call] = receiver;
    }
    // As in `scores.update(zip(ids, predicted))`.
    if (receiver == kinds_of(Kind::kDict) && (types[0].kinds | types[1].kinds) == 0 &&
        std::ranges::all_of(types[1].objects, yields_pairs) && meets_package_values(loop)) {
      receivers[&call] = receiver;
    }
  });
  if (receivers.empty()) return false;
  rewrite(loop.body(), loop.body().body, [&](const Instruction& call, Builder& out) {
    const auto found = receivers.find(&call);
    if (found == receivers.end()) return false;
    const Register container = call.arguments[0];
    const Register item = out.new_register();
    const auto add = [&] {
      if (found->second == kinds_of(Kind::kSet))
        return void(out.call_method("add", {container, item}));
      if (found->second == kinds_of(Kind::kDict)) {
        const Register key = out.get_item(item, out.constant(Value::integer(0)));
        const Register value = out.get_item(item, out.constant(Value::integer(1)));
        return void(out.set_item(container, key, value));
      }
      const Register count = out.get_item(container, item);
      out.set_item(container, item, out.binary(count, "+", out.constant(Value::integer(1))));
    };
    out.nest({.op = Op::kForEach,
              .result = item,
              .arguments = {call.arguments[1]},
              .index = loop.new_label()},
             {add});
    out.move(call.result, out.constant(Value::none()));
    return true;
  });
  return true;
}

bool test_for_none(Loop& loop, const Inference& inference) {
  std::set<const Instruction*> branches;
  for_each_instruction(loop.body().body, [&](const Instruction& branch) {
    if (branch.op != Op::kIf || branch.blocks[0].size() != 1 || branch.blocks[1].size() != 1)
      return;
    const Instruction& kept = branch.blocks[0][0];
    const Instruction& zero = branch.blocks[1][0];
    if (kept.op != Op::kMove || kept.arguments != branch.arguments || zero.result != kept.result ||
        zero.constant != Value::integer(0) ||
        !inference.of(branch).arguments[0].only(kInts | kNone)) {
      return;
    }
    branches.insert(&branch);
  });
  if (branches.empty()) return false;
  rewrite(loop.body(), loop.body().body, [&](Instruction& branch, Builder& out) {
    if (branches.contains(&branch))
      branch.arguments[0] = out.compare(branch.arguments[0], "is not", out.constant(Value::none()));
    return false;
  });
  return true;
}

void stop_at_twin_sets(Loop& loop) {
  const Inference inference(loop);
  const auto any_set = [&](const IndexSet& objects, bool Object::* flag) {
    return std::ranges::any_of(objects, [&](uint32_t id) {
      return inference.heap[id].is(kSets) && inference.heap[id].*flag;
    });
  };
  for (Function& function : loop.program.functions) {
    rewrite(function, function.body, [&](const Instruction& operation, Builder& out) {
      const auto found = inference.behaviours.find(&operation);
      const bool combines = operation.op == Op::kBinary || operation.op == Op::kInPlace ||
                            operation.op == Op::kCallMethod;
      if (!combines || found == inference.behaviours.end() || !found->second.reached) return false;
      const Behaviour& behaviour = found->second;
      if (!any_set(behaviour.result.objects | behaviour.mutated, &Object::walked) ||
          !any_set(behaviour.arguments[0].objects, &Object::is_copy)) {
        return false;
      }
      const Register set = operation.arguments[0];
      for (size_t i = 1; i < operation.arguments.size(); ++i) {
        if (!any_set(behaviour.arguments[i].objects, &Object::is_copy)) continue;
        out.branch(out.compare(set, "==", operation.arguments[i]), [&] {
          const Register size = out.call("builtins.len", {set});
          out.branch(out.compare(size, ">", out.constant(Value::integer(1))), [&] { out.stop(); });
        });
      }
      return false;
    });
  }
}

}  // namespace chunkwise::analysis
