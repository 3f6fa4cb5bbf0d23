#include "analysis/normalize/merges.h"

#include <algorithm>
#include <map>
#include <set>

#include "analysis/normalize/normalize.h"
#include "base/optimisation.h"
#include "program/operations.h"
#include "program/own_functions.h"

namespace chunkwise::analysis {
namespace {

using Definitions = std::vector<const Instruction*>;

constexpr Kinds kCounter = kinds_of(Kind::kCounter);
constexpr Kinds kInOrder = kSequences | kinds_of(kIterator, kRange);

enum class Change : uint8_t {
  kAddMember,
  kSetEntry,
  kCountItem,
  kAddCount,
  // A Counter's `+=`, which also drops every count that is not positive.
  kAddPositive,
};

struct Merge {
  Change change = Change::kAddMember;
  // The source's members, or its keys and values, if it is written out.
  std::optional<std::vector<Register>> written;
  std::vector<std::string> names;  // Or the keywords, whose values are the call's arguments.
  Kinds counts = 0;
  bool is_of_set = false;  // Whose members may be taken in any order.
};

bool holds_only_positive_counts(const Value& value) {
  const auto items = value.items();
  for (size_t i = 1; value.kind() == Kind::kCounter && i < items.size(); i += 2) {
    if (items[i].kind() != Kind::kInt || items[i].number() <= 0) return false;
  }
  return std::ranges::all_of(items, holds_only_positive_counts);
}

class MergeFinder {
 public:
  MergeFinder(const Loop& loop, const Inference& inference, bool of_sets)
      : loop_(loop), inference_(inference), heap_(inference.heap), of_sets_(of_sets) {
    visit(loop.body().body, false);
    drop_unsure_purges();
  }

  std::map<const Instruction*, Merge> found;

 private:
  void visit(const Block& block, bool in_try) {
    for (const Instruction& step : block) {
      if (may_merge(step, definitions_) && inference_.of(step).reached &&
          inference_.of(step).unsafe.empty()) {
        if (auto merge = recognise(step, in_try)) found[&step] = std::move(*merge);
      }
      for (const Block& inner : step.blocks) {
        visit(inner, in_try || step.op == Op::kTry);
      }
    }
  }

  // Whether it is surely one of these containers.
  bool is(const Abstract& value, Kinds kinds) const {
    return value.kinds == 0 && !value.objects.empty() &&
           (heap_.object_kinds(value.objects) & ~kinds) == 0;
  }

  // The display that made the register's object, if that is still as it was made.
  const Instruction* display_in(Register r) const {
    const Instruction* maker = definitions_[r];
    if (maker == nullptr || inference_.mutated.intersects(inference_.of(*maker).result.objects) ||
        std::ranges::any_of(maker->arguments, [&](Register part) { return !definitions_[part]; })) {
      return nullptr;
    }
    if (maker->op == Op::kMakeSet || maker->op == Op::kMakeDict) return maker;
    const bool copies = maker->op == Op::kCallLibrary && maker->name == Operation::kCounter &&
                        maker->arguments.size() == 1 && maker->keywords.empty();
    const Instruction* inner = copies ? display_in(maker->arguments[0]) : nullptr;
    return inner != nullptr && inner->op == Op::kMakeDict ? inner : nullptr;
  }

  // Of equal keys only the last would count.
  bool has_distinct_keys(const Instruction& dict) const {
    std::vector<Value> names;
    for (size_t i = 0; dict.arguments.size() > 2 && i < dict.arguments.size(); i += 2) {
      const Value& name = definitions_[dict.arguments[i]]->constant;
      if (name.kind() != Kind::kStr || std::ranges::count(names, name) > 0) return false;
      names.push_back(name);
    }
    return true;
  }

  bool is_state(const Abstract& value) const {
    return std::ranges::any_of(
        inference_.reach, [&](const IndexSet& held) { return held.intersects(value.objects); });
  }

  bool is_kept(const Abstract& value) const {
    return std::ranges::any_of(inference_.written - inference_.rebound,
                               [&](VariableIndex variable) {
                                 return inference_.reach[variable].intersects(value.objects);
                               });
  }

  // A set that is given another makes room for all of it first, which shows in its order.
  bool hides_order(const IndexSet& sets) const {
    for (VariableIndex variable = 0; variable < inference_.reach.size(); ++variable) {
      if (loop_.facts[variable].layout_seen && inference_.reach[variable].intersects(sets))
        return false;
    }
    return of_sets_ && std::ranges::none_of(sets, [&](uint32_t id) { return heap_[id].walked; });
  }

  std::optional<Merge> recognise(const Instruction& step, bool in_try) const {
    const std::vector<Abstract>& types = inference_.of(step).arguments;
    const Abstract& target = types[0];
    const bool is_call = step.op == Op::kCallMethod;
    const bool subtracts = step.name == Operation::kSubtract;
    if (!step.keywords.empty()) {
      Merge merge{.names = step.keywords};
      Abstract values;
      std::for_each(types.begin() + 1, types.end(), [&](auto& type) { values.merge(type); });
      return in_try ? std::nullopt : of_entries(step, target, values, std::move(merge));
    }
    const Abstract& source = types[1];
    if (source.objects.intersects(target.objects)) return std::nullopt;
    const Instruction* const display = display_in(step.arguments[1]);
    const bool is_in_order =
        (source.kinds & ~kStr) == 0 && (heap_.object_kinds(source.objects) & ~kInOrder) == 0;
    if (is(target, kinds_of(Kind::kSet)) && !subtracts && step.name != Operation::kPlus) {
      if (is_call && is_in_order) return Merge{Change::kAddMember};
      if (!is(source, kSets) || !hides_order(target.objects)) return std::nullopt;
      if (display != nullptr) return Merge{Change::kAddMember, display->arguments};
      const bool is_small = std::ranges::none_of(
          source.objects, [&](uint32_t id) { return heap_[id].at_entry || heap_[id].is_copy; });
      if (!is_small || !is_state(target) || is_kept(source)) return std::nullopt;
      return Merge{.is_of_set = true};
    }
    if (is_call && is(target, kCounter) && (is_in_order || is(source, kInOrder | kSets)))
      return Merge{Change::kCountItem};
    if (!is(source, kDicts & ~kinds_of(Kind::kOrderedDict)) || in_try) return std::nullopt;
    if (step.name == Operation::kPlus && !is(source, kCounter)) return std::nullopt;
    Merge merge;
    if (display != nullptr && (!is(target, kCounter) || has_distinct_keys(*display)))
      merge.written = display->arguments;
    if (!merge.written && !is_state(target)) return std::nullopt;
    return of_entries(step, target, heap_.item(source, nullptr), std::move(merge));
  }

  std::optional<Merge> of_entries(const Instruction& step, const Abstract& target,
                                  const Abstract& values, Merge merge) const {
    const bool adds = step.name == Operation::kPlus;
    if (is(target, kDicts & ~kCounter) && !adds && step.name != Operation::kSubtract) {
      merge.change = Change::kSetEntry;
      return merge;
    }
    if (!is(target, kCounter) || step.name == Operation::kBitOr) return std::nullopt;
    // An empty Counter is updated with the values as they are, so a bool would stay one.
    const Kinds numbers = kNumbers | kDecimal | kNone;
    const bool takes_as_is = step.name == Operation::kUpdate;
    if (!values.only(takes_as_is ? numbers & ~kBool : numbers) ||
        !heap_.item(target, nullptr).only(numbers) || (adds && (values.kinds & kDecimal) != 0)) {
      return std::nullopt;
    }
    merge.change = adds ? Change::kAddPositive : Change::kAddCount;
    merge.counts = values.kinds;
    return merge;
  }

  // `+=` finds nothing to drop only in a Counter that has had nothing but positive counts.
  void drop_unsure_purges() {
    IndexSet unsure;
    for (const auto& [step, behaviour] : inference_.behaviours) {
      const auto merge = found.find(step);
      if (merge != found.end() && merge->second.change == Change::kAddPositive) continue;
      unsure.merge(behaviour.mutated);
      const bool is_empty = step->op == Op::kCallLibrary && step->arguments.empty();
      const bool makes = step->op >= Op::kUnary && step->op <= Op::kInPlace;
      if (!is_empty && (makes || step->op == Op::kCallLibrary || step->op == Op::kUnbox ||
                        step->op == Op::kCall || step->name == Operation::kCopy)) {
        unsure.merge(heap_.reach(behaviour.result));
      }
    }
    for (VariableIndex variable = 0; variable < loop_.facts.size(); ++variable) {
      const VariableFacts& facts = loop_.facts[variable];
      if (facts.held || facts.sent || !holds_only_positive_counts(facts.value))
        unsure.merge(inference_.reach[variable]);
    }
    const auto is_unsure = [&](const auto& entry) {
      const IndexSet& target = inference_.of(*entry.first).arguments[0].objects;
      return entry.second.change == Change::kAddPositive && target.intersects(unsure) &&
             (unsure.merge(target), true);
    };
    while (std::erase_if(found, is_unsure) > 0) {
    }
  }

  const Loop& loop_;
  const Inference& inference_;
  const Heap& heap_;
  const bool of_sets_;
  const Definitions definitions_ = sole_definitions(loop_.body());
};

// Leaves the record to the driver unless `0 + count` is `count` in every respect.
void require_as_added(Register count, Kinds kinds, Builder& out) {
  const Register zero = out.constant(Value::integer(0));
  const auto stop = [&] { out.stop(); };
  if ((kinds & (kFloat | kDecimal)) == 0) return;
  out.branch(out.compare(count, "==", zero), [&] {
    const Register text = out.call("builtins.str", {count});
    out.branch(out.call_method("startswith", {text, out.constant(Value::str("-"))}), stop);
  });
  if ((kinds & kDecimal) == 0) return;
  const Register type = out.constant(Value::library("decimal.Decimal"));
  out.branch(out.call("builtins.isinstance", {count, type}), [&] {
    out.branch(out.call_method("same_quantum", {count, out.binary(zero, "+", count)}), {}, stop);
  });
}

void write_change(const Instruction& step, const Merge& merge, Register key, Register value,
                  Builder& out) {
  const Register target = step.arguments[0];
  const auto add = [&](Register count) {
    const Register before = out.get_item(target, key);
    out.set_item(target, key,
                 out.binary(before, step.name == Operation::kSubtract ? "-" : "+", count));
  };
  switch (merge.change) {
    case Change::kAddMember:
      return void(out.call_method("add", {target, key}));
    case Change::kSetEntry:
      return out.set_item(target, key, value);
    case Change::kCountItem:
      return add(out.constant(Value::integer(1)));
    case Change::kAddCount:
      if (step.name == Operation::kUpdate) require_as_added(value, merge.counts, out);
      return add(value);
    case Change::kAddPositive:
      const Register zero = out.constant(Value::integer(0));
      out.branch(
          out.compare(value, ">", zero), [&] { add(value); },
          [&] {
            if ((merge.counts & kFloat) != 0) return out.stop();
            out.branch(value, [&] { out.stop(); });
          });
  }
}

void write_merge(Loop& loop, const Instruction& step, const Merge& merge, Builder& out) {
  const bool of_pairs = merge.change != Change::kAddMember && merge.change != Change::kCountItem;
  for (size_t i = 0; i < merge.names.size(); ++i) {
    write_change(step, merge, out.constant(Value::str(merge.names[i])), step.arguments[i + 1], out);
  }
  for (size_t i = 0; merge.written && i < merge.written->size(); i += of_pairs ? 2 : 1) {
    write_change(step, merge, (*merge.written)[i], (*merge.written)[of_pairs ? i + 1 : i], out);
  }
  if (merge.names.empty() && !merge.written) {
    const Register source =
        merge.is_of_set ? out.call(std::string(kMembers), {step.arguments[1]}) : step.arguments[1];
    const Register item = out.new_register();
    const auto turn = [&] {
      if (!of_pairs) return write_change(step, merge, item, item, out);
      const Register key = out.get_item(item, out.constant(Value::integer(0)));
      write_change(step, merge, key, out.get_item(item, out.constant(Value::integer(1))), out);
    };
    out.nest({.op = Op::kForEach,
              .result = item,
              .arguments = {of_pairs ? out.call_method("items", {source}) : source},
              .index = loop.new_label()},
             {turn});
  }
  out.move(step.result, step.op == Op::kInPlace ? step.arguments[0] : out.constant(Value::none()));
}

// `d[k] |= x` ends by putting back the object that it took, which is still there unless something
// between has changed `d`.
std::set<const Instruction*> idle_stores(const Function& body, const Inference& inference,
                                         const std::map<const Instruction*, Merge>& merges) {
  const Definitions definitions = sole_definitions(body);
  std::vector<const Instruction*> steps;
  for_each_instruction(body.body, [&](const Instruction& step) { steps.push_back(&step); });
  std::set<const Instruction*> idle;
  for (size_t i = 1; i < steps.size(); ++i) {
    const Instruction& merge = *steps[i - 1];
    const Instruction& put = *steps[i];
    if (merge.op != Op::kInPlace || !merges.contains(&merge) || &put != &merge + 1) continue;
    const Instruction* const take = definitions[merge.arguments[0]];
    if (take == nullptr || inference.of(put).may_raise) continue;
    std::vector<Register> arguments = take->arguments;
    arguments.push_back(merge.result);
    const bool is_same = put.arguments == arguments && put.index == take->index &&
                         put.name == take->name &&
                         ((take->op == Op::kLoad && put.op == Op::kStore) ||
                          (take->op == Op::kGetItem && put.op == Op::kSetItem) ||
                          (take->op == Op::kGetAttribute && put.op == Op::kSetAttribute));
    const auto disturbs = [&](const Instruction* step) {
      const Behaviour& behaviour = inference.of(*step);
      return behaviour.stores.intersects(inference.of(put).stores) ||
             behaviour.mutated.intersects(inference.of(put).mutated) ||
             std::ranges::count(take->arguments, step->result) > 0;
    };
    const auto end = steps.begin() + static_cast<ptrdiff_t>(i);
    const auto first = std::find(steps.begin(), end, take);
    if (is_same && first != end && std::none_of(first + 1, end, disturbs)) idle.insert(&put);
  }
  return idle;
}

bool spell_out(Loop& loop, const Inference& inference, bool of_sets) {
  std::map<const Instruction*, Merge> merges = MergeFinder(loop, inference, of_sets).found;
  if (merges.empty() || !CW_OPTIMISE("merges_one_by_one")) return false;
  std::set<const Instruction*> idle = idle_stores(loop.body(), inference, merges);
  rewrite(loop.body(), loop.body().body, [&](const Instruction& step, Builder& out) {
    const auto merge = merges.extract(&step);
    if (!merge.empty()) write_merge(loop, step, merge.mapped(), out);
    return !merge.empty() || idle.erase(&step) > 0;
  });
  return true;
}

}  // namespace

bool may_merge(const Instruction& step, const Definitions& definitions) {
  if (step.op == Op::kCallMethod && among(step.name, {Operation::kUpdate, Operation::kSubtract}))
    return step.arguments.size() == (step.keywords.empty() ? 2 : step.keywords.size() + 1);
  if (step.op != Op::kInPlace) return false;
  const Instruction* const source = definitions[step.arguments[1]];
  return step.name == Operation::kBitOr || (step.name == Operation::kPlus && source != nullptr &&
                                            source->name == Operation::kCounter);
}

bool spell_out_ordered_merges(Loop& loop, const Inference& inference) {
  return spell_out(loop, inference, false);
}

bool spell_out_merges(Loop& loop, const Inference& inference) {
  return spell_out(loop, inference, true);
}

}  // namespace chunkwise::analysis
