// Calls Machine::apply for what is not done inline.
#include <algorithm>

#include "codegen/emit/emitters.h"
#include "codegen/emit/periods.h"
#include "codegen/emit/text_operations.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

// Whether it is harmless and quick to do once in the prologue, even if no record asks for it.
bool can_hoist(const Instruction& operation, const Refs& arguments, StaticType result) {
  if (!std::ranges::all_of(arguments, &Operand::invariant)) return false;
  if (operation.op == Op::kGetItem) {
    return !arguments[0]->tags().has(Tag::kDefaultDict) && !arguments[1]->tags().has(Tag::kSlice);
  }
  if (operation.op == Op::kGetAttribute || operation.op == Op::kCompare) return true;
  if (operation.op == Op::kBinary)
    return result.tags == Tag::kDecimal && operation.name != Operation::kPower;
  if (operation.op == Op::kCallMethod) {
    if (operation.name == Operation::kGet) return true;
    return arguments[0]->is(kTimes) ||
           (arguments[0]->is(Tag::kStr) &&
            among(operation.name, {Operation::kLower, Operation::kUpper, Operation::kStrip}));
  }
  return has_flag(operation, kQuick) && !result.tags.has(kCompounds);
}

// Whether, given constants, it changes nothing and gives the same each time.
bool only_computes(const Instruction& operation, const Refs& arguments) {
  const auto is_mutable = [](Ref argument) { return argument->tags().has(kMutables); };
  if (operation.op == Op::kCompare || std::ranges::none_of(arguments, is_mutable)) return true;
  if (operation.op == Op::kGetItem) return !arguments[0]->tags().has(Tag::kDefaultDict);
  return operation.op == Op::kCallMethod &&
         among(operation.name, {Operation::kGet, Operation::kIndex});
}

Refs box_all(Flow& f, const Refs& arguments) {
  const Site site = f.site;
  Refs boxed;
  for (const Ref argument : arguments) {
    f.site = subsite(site, boxed.size());
    boxed.push_back(f.boxed(argument));
  }
  f.site = site;
  return boxed;
}

}  // namespace

Ref apply(Flow& f, const Instruction& operation, const Refs& arguments) {
  const Refs boxed = box_all(f, arguments);
  return apply(f, operation, boxed, infer_result(f, operation, boxed));
}

Ref apply(Flow& f, const Instruction& operation, const Refs& arguments, StaticType result) {
  if (const Ref tested = emit_text_test(f, operation, arguments)) return tested;
  const Refs boxed = box_all(f, arguments);
  const size_t index = f.manifest.operations.size();
  f.manifest.operations.push_back({.op = operation.op,
                                   .index = operation.index,
                                   .name = operation.name,
                                   .keywords = operation.keywords,
                                   .line = f.knowledge.line});
  if (only_computes(operation, boxed)) {
    if (const Ref value = emit_per_period(f, index, boxed, result)) return value;
  }
  if (reads_text(operation, boxed) && !can_hoist(operation, boxed, result)) {
    const Ref value = emit_on_text(f, index, boxed, result);
    if (result.tags.has(Tag::kStr | Tag::kMatch)) f.text_results[index] = value->payload;
    return value;
  }
  const auto call = [&] {
    const Wire cell =
        f.call("apply", {f.frame(), f.getInt64(index), f.spill(boxed), f.getInt64(boxed.size())});
    return std::pair(f.CreateExtractValue(cell, 0), f.CreateExtractValue(cell, 1));
  };
  if (!can_hoist(operation, boxed, result)) {
    const auto [tag, word] = call();
    return f.from_helper(tag, word, result);
  }
  const auto [tag, word] = f.hoist(call);
  f.from_helper(tag, word, result);
  // Later hoisted calls see the tag that it really has, and so fail as this one did.
  Operand operand = *f.hoist([&] { return f.make(result, tag, word); });
  operand.unchecked_tag = tag;
  operand.invariant = true;
  return f.keep(std::move(operand));
}

}  // namespace chunkwise::codegen
