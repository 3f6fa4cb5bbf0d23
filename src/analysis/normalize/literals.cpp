// A small container that is written out only to be merged into another becomes those changes.
#include <algorithm>
#include <map>

#include "analysis/normalize/normalize.h"
#include "base/optimisation.h"
#include "program/operations.h"

namespace chunkwise::analysis {
namespace {

// A set that is given another makes room for all of it first, which shows in its order.
bool hides_order(const Loop& loop, const Inference& inference, const IndexSet& sets) {
  for (VariableIndex variable = 0; variable < inference.reach.size(); ++variable) {
    if (loop.facts[variable].layout_seen && inference.reach[variable].intersects(sets))
      return false;
  }
  return !inference.walks_sets;
}

// Of equal keys only the last would count, and an empty Counter takes a value as it is.
bool has_plain_counts(const Instruction& dict, const Inference& inference,
                      const std::vector<const Instruction*>& definitions) {
  std::vector<Value> names;
  for (size_t i = 0; i < dict.arguments.size(); i += 2) {
    const Value& name = definitions[dict.arguments[i]]->constant;
    const bool is_distinct = name.kind() == Kind::kStr && std::ranges::count(names, name) == 0;
    if (!inference.of(dict).arguments[i + 1].only(kInts) ||
        (dict.arguments.size() > 2 && !is_distinct)) {
      return false;
    }
    names.push_back(name);
  }
  return true;
}

void write_merge(const Instruction& merge, const Instruction& literal, Builder& out) {
  const Register container = merge.arguments[0];
  const std::vector<Register>& items = literal.arguments;
  for (size_t i = 0; i < items.size(); ++i) {
    if (literal.op == Op::kMakeSet) {
      out.call_method("add", {container, items[i]});
    } else if (i % 2 == 0) {
      const Register count = out.get_item(container, items[i]);
      out.set_item(container, items[i], out.binary(count, "+", items[i + 1]));
    }
  }
  out.move(merge.result, merge.op == Op::kInPlace ? container : out.constant(Value::none()));
}

}  // namespace

bool spell_out_literals(Loop& loop, const Inference& inference) {
  const auto definitions = sole_definitions(loop.body());
  std::map<const Instruction*, Instruction> literals;
  for_each_instruction(loop.body().body, [&](const Instruction& merge) {
    const bool updates = Use{&merge}.calls({Operation::kUpdate});
    if (!updates && (merge.op != Op::kInPlace || merge.name != Operation::kBitOr)) return;
    const Instruction* const literal = definitions[merge.arguments[1]];
    const std::vector<Abstract>& types = inference.of(merge).arguments;
    if (literal == nullptr || (literal->op != Op::kMakeSet && literal->op != Op::kMakeDict) ||
        types[0].kinds != 0 || inference.mutated.intersects(types[1].objects) ||
        std::ranges::any_of(literal->arguments, [&](Register r) { return !definitions[r]; })) {
      return;
    }
    const Kinds receiver = inference.heap.object_kinds(types[0].objects);
    const bool fits =
        literal->op == Op::kMakeSet
            ? receiver == kinds_of(Kind::kSet) && hides_order(loop, inference, types[0].objects)
            : updates && receiver == kinds_of(Kind::kCounter) &&
                  has_plain_counts(*literal, inference, definitions) &&
                  inference.heap.item(types[0], nullptr).only(kWhole);
    if (fits) literals[&merge] = *literal;
  });
  if (literals.empty() || !CW_OPTIMISE("merged_literals")) return false;
  rewrite(loop.body(), loop.body().body, [&](const Instruction& merge, Builder& out) {
    const auto literal = literals.extract(&merge);
    if (!literal.empty()) write_merge(merge, literal.mapped(), out);
    return !literal.empty();
  });
  return true;
}

}  // namespace chunkwise::analysis
