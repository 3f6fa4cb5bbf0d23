// A container whose items are known is merged into another: `update`, `extend`, `subtract`, `|=`
// and `+=` become one change for each item.
#include <algorithm>

#include "base/probe.h"
#include "base/text.h"
#include "program/operations.h"
#include "transform/specialise/specialiser.h"

namespace chunkwise::analysis {
namespace {

constexpr size_t kMostMerged = 64;
constexpr Kinds kCounter = kinds_of(Kind::kCounter);
constexpr Kinds kSet = kinds_of(Kind::kSet);
constexpr Kinds kLists = kinds_of(Kind::kList, Kind::kDeque);
constexpr Kinds kOtherDicts = kDicts & ~kCounter;

// The classes of receiver for which the instruction is a merge.
Kinds merges_into(const Instruction& call) {
  if (call.op == Op::kInPlace) {
    return call.name == Operation::kBitOr  ? kOtherDicts | kSet
           : call.name == Operation::kPlus ? kLists
                                           : 0;
  }
  if (call.op != Op::kCallMethod) return 0;
  return call.name == Operation::kUpdate     ? kDicts | kSet
         : call.name == Operation::kExtend   ? kLists
         : call.name == Operation::kSubtract ? kCounter
                                             : 0;
}

Kinds classes_of(const Inference& inference, const Abstract& value) {
  return value.kinds | inference.heap.object_kinds(value.objects);
}

// A set that is given another makes room for all of it first, which shows in its order.
bool hides_order(const Loop& loop, const Inference& inference, const Abstract& set) {
  for (VariableIndex variable = 0; variable < inference.reach.size(); ++variable) {
    if (loop.facts[variable].layout_seen && inference.reach[variable].intersects(set.objects))
      return false;
  }
  return !inference.walks_sets;
}

bool is_number(const Loop& /*loop*/, const Inference& /*inference*/, const Abstract& value) {
  return value.only(kInts | kFloat);
}

bool holds_numbers(const Loop& /*loop*/, const Inference& inference, const Abstract& counter) {
  return inference.heap.item(counter, nullptr).only(kNumbers);
}

}  // namespace

void Specialiser::assume(Fact value, Assumption::Test holds) {
  out_.effect({.op = Op::kMove,
               .arguments = {reg(value)},
               .index = static_cast<uint32_t>(assumptions.size()),
               .name = Assumption::kMark});
  assumptions.push_back({frames_.back().current, std::move(holds)});
}

// An empty Counter takes a count as it is, which differs from its sum with 0 only for -0.0.
void Specialiser::require_plain_count(Fact count) {
  assume(count, is_number);
  if (count->is_fixed(kInt)) return;
  if ((count->kinds & kFloat) == 0) {
    return assume(count, [](auto&, auto&, const Abstract& value) { return value.only(kInts); });
  }
  const Fact zero = folder_.literal(Value::integer(0));
  const auto stop_if_signed = [&] {
    const Fact sign =
        apply(Op::kCallLibrary, "math.copysign", {folder_.literal(Value::real(1)), count});
    branch(apply(Op::kCompare, "<", {sign, zero}), [&] { stop(); }, [] {}, nullptr);
  };
  branch(apply(Op::kCompare, "==", {count, zero}), stop_if_signed, [] {}, nullptr);
}

// What the arguments after the receiver bring, as a dict, a set or a list.
std::optional<Specialiser::Local> Specialiser::merged_items(const Instruction& call,
                                                            const Facts& arguments) {
  const size_t positional = arguments.size() - call.keywords.size();
  Local items{.kind = Kind::kDict};
  if (positional > 2) return std::nullopt;
  if (const Fact source = arguments[positional - 1]; positional == 2) {
    const Local* const local =
        source->is(Form::kLocal) ? &state_->locals.at(source->index) : nullptr;
    if (local != nullptr && local->reg == kNoRegister &&
        (local->kind == Kind::kDict || local->kind == Kind::kSet)) {
      items = *local;
    } else if (std::optional<Local> walk = walk_of(source, "items")) {
      items = {.kind = source->is_fixed(kDicts) ? Kind::kDict : Kind::kList,
               .entries = std::move(walk->entries)};
      if (items.kind == Kind::kDict) take_as_pairs(items);
    } else {
      return std::nullopt;
    }
  }
  if (items.kind != Kind::kDict && !call.keywords.empty()) return std::nullopt;
  for (size_t i = 0; i < call.keywords.size(); ++i) {
    items.entries.push_back(
        {folder_.literal(Value::str(call.keywords[i])), arguments[positional + i]});
  }
  return items;
}

bool Specialiser::take_as_pairs(Local& items) {
  for (Local::Entry& entry : items.entries) {
    const std::optional<Facts> pair = folder_.items_of(entry.value);
    if (!pair || pair->size() != 2) return false;
    entry = {pair->front(), pair->back(), entry.present};
  }
  items.kind = Kind::kDict;
  return true;
}

Fact Specialiser::merge_into(const Instruction& call, const Facts& arguments) {
  if (merges_into(call) == 0 || &call != frames_.back().current || subject_.kept.contains(&call))
    return nullptr;
  const Fact receiver = arguments[0];
  const bool is_local = local_of(receiver) != nullptr;
  const auto behaviour = subject_.inference.behaviours.find(&call);
  const Kinds guess = is_local ? kinds_of(local_of(receiver)->kind)
                      : behaviour != subject_.inference.behaviours.end()
                          ? classes_of(subject_.inference, behaviour->second.arguments[0])
                          : 0;
  Kinds family = 0;
  for (const Kinds each : {kCounter, kSet, kLists, kOtherDicts}) {
    if (guess != 0 && (guess & ~(each & merges_into(call))) == 0) family = each;
  }
  std::optional<Local> items = family != 0 ? merged_items(call, arguments) : std::nullopt;
  if (!items || items->entries.size() > kMostMerged) return nullptr;
  const bool has_counts = family == kCounter && items->kind == Kind::kDict;
  const bool fits = items->kind == Kind::kSet    ? family == kSet
                    : items->kind == Kind::kList ? family != kOtherDicts || take_as_pairs(*items)
                    : has_counts ? !items->has_open_keys || items->entries.size() == 1
                                 : family == kOtherDicts;
  // A set's operator takes only another set.
  if (family == kSet && call.op == Op::kInPlace && items->kind != Kind::kSet) return nullptr;
  if (!fits) return nullptr;
  CW_PROBE("specialise.merged_items");

  const bool subtracts = call.name == Operation::kSubtract;
  if (!is_local) {
    assume(receiver, [family](auto&, const Inference& inference, const Abstract& value) {
      return (classes_of(inference, value) & ~family) == 0;
    });
  }
  if (items->kind == Kind::kSet) assume(receiver, hides_order);
  if (has_counts && !subtracts) assume(receiver, holds_numbers);
  const auto put = [&](const Local::Entry& entry) {
    if (family == kOtherDicts)
      return void(apply(Op::kSetItem, "", {receiver, entry.key, entry.value}));
    if (family != kCounter)
      return void(
          apply(Op::kCallMethod, family == kSet ? "add" : "append", {receiver, entry.value}));
    const Fact key = unknown(reg(has_counts ? entry.key : entry.value));
    const Fact count = has_counts ? entry.value : folder_.literal(Value::integer(1));
    if (has_counts && !subtracts) require_plain_count(count);
    const Fact before = apply(Op::kGetItem, "", {receiver, key});
    apply(Op::kSetItem, "",
          {receiver, key, apply(Op::kBinary, subtracts ? "-" : "+", {before, count})});
  };
  expand(call, [&] {
    for (const Local::Entry& entry : items->entries) {
      branch(
          entry.present != nullptr ? entry.present : truth_value(true), [&] { put(entry); }, [] {},
          nullptr);
    }
  });
  if (state_ && arguments.size() - call.keywords.size() == 2) use_up(arguments[1]);
  return call.op == Op::kInPlace ? receiver : folder_.literal(Value::none());
}

}  // namespace chunkwise::analysis
