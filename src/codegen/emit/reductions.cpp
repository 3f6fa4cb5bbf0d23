// sum(), min() and max() of an iterable, as loops.
#include <algorithm>

#include "codegen/emit/emitters.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

// Goes through the items with `state` in slots, which `turn` changes, and returns what they end as.
Refs fold_items(Flow& f, Ref iterable, const Refs& state,
                llvm::function_ref<void(Ref item, size_t first_slot)> turn) {
  const size_t first = f.slots.size();
  f.slots.insert(f.slots.end(), state.begin(), state.end());
  const Site site = std::exchange(f.site, subsite(f.site, 7));
  Join done(f);
  emit_for_each(f, iterable, {}, done, [&](Ref item, Join& again) {
    f.site = subsite(site, 8);
    turn(item, first);
    again.arrive();
  });
  done.finish();
  f.site = site;
  Refs result(f.slots.begin() + static_cast<ptrdiff_t>(first), f.slots.end());
  f.slots.resize(first);
  return result;
}

// The total stays a double, and is the int 0 only if there was no item.
Ref sum_of_floats(Flow& f, Ref sequence) {
  const Ref total =
      fold_items(f, sequence, {f.literal(Value::real(0))}, [&](Ref item, size_t slot) {
        f.slots[slot] = f.real(f.CreateFAdd(f.slots[slot]->payload, item->payload));
      })[0];
  const auto zero = [&] { return f.literal(Value::integer(0)); };
  return f.choose(f.CreateIsNull(f.size_of(f.boxed(sequence))), zero, [&] { return total; });
}

Ref sum_of(Flow& f, Ref iterable) {
  if (iterable->is(kIndexables) && !iterable->spread &&
      f.types.items(iterable->type).tags == Tag::kFloat)
    return sum_of_floats(f, iterable);
  return fold_items(f, iterable, {f.literal(Value::integer(0))}, [&](Ref item, size_t slot) {
    const Ref total = emit_expression(f, operation(Op::kBinary, "+"), {f.slots[slot], item});
    f.slots[slot] = total;
  })[0];
}

// Each key is taken before it is compared, and the first of equals is kept.
Ref best_of(Flow& f, bool greatest, Ref iterable, Ref key, Ref otherwise) {
  const Refs state(key != nullptr ? 2 : 1, f.unbound());  // The best item, and last its rank.
  const Ref best = fold_items(f, iterable, state, [&](Ref item, size_t slot) {
    const Site site = f.site;
    const Refs own = key != nullptr ? Refs{item, emit_call(f, key, {item})} : Refs{item};
    const auto take = [&]() -> Ref {
      std::ranges::copy(own, f.slots.begin() + static_cast<ptrdiff_t>(slot));
      return nullptr;
    };
    const auto compare = [&]() -> Ref {
      const Ref rank = f.narrow(f.slots[slot + own.size() - 1], kAnyValue);
      const Instruction order = operation(Op::kCompare, greatest ? ">" : "<");
      const Wire wins = emit_truth(f, emit_expression(f, order, {own.back(), rank}));
      for (size_t i = 0; i < own.size(); ++i) {
        f.site = subsite(site, 1 + i);
        f.slots[slot + i] = f.select(wins, own[i], f.narrow(f.slots[slot + i], kAnyValue));
      }
      return nullptr;
    };
    f.site = subsite(site, 3);
    f.choose(f.has_tag(f.slots[slot], Tag::kUnbound), take, compare);
  })[0];
  return f.split(best, {Tag::kUnbound}, [&](Ref one) {
    if (!one->is(Tag::kUnbound)) return one;
    if (otherwise == nullptr) f.raise(Failure::kValueError);
    return otherwise;
  });
}

}  // namespace

bool is_reduction(const Instruction& call) {
  if (call.op != Op::kCallLibrary || call.arguments.size() != 1 + call.keywords.size())
    return false;
  if (call.name == Operation::kSum) return call.keywords.empty();
  return among(call.name, {Operation::kMin, Operation::kMax}) &&
         std::ranges::all_of(call.keywords, [](const std::string& word) {
           return word == "key" || word == "default";
         });
}

Ref emit_reduction(Flow& f, const Instruction& call, const Refs& arguments) {
  if (!is_reduction(call) || arguments.size() != call.arguments.size()) return nullptr;
  const auto keyword = [&](std::string_view name) -> Ref {
    const auto found = std::ranges::find(call.keywords, name);
    return found != call.keywords.end() ? arguments[1 + (found - call.keywords.begin())] : nullptr;
  };
  const Ref iterable = arguments[0];
  const Ref key =
      keyword("key") != nullptr && !keyword("key")->is(Tag::kNone) ? keyword("key") : nullptr;
  const bool is_plain = iterable->is(Tag::kList) || iterable->is(Tag::kDeque) ||
                        (iterable->is(kTuples) && !iterable->spread);
  if (key == nullptr && !iterable->is_spread(Tag::kIterator | Tag::kView) &&
      (!is_plain || iterable->invariant ||
       !f.types.items(iterable->type).tags.within(kNumbers | kTimes))) {
    return nullptr;
  }
  if (call.name == Operation::kSum) return sum_of(f, iterable);
  return best_of(f, call.name == Operation::kMax, iterable, key, keyword("default"));
}

}  // namespace chunkwise::codegen
