// Only the driver has the table of a set from before the loop, and so its order. Where the loop
// shows that order, it goes through a list of the members instead.
#include "analysis/edit.h"
#include "analysis/infer/inferrer.h"
#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {
namespace {

bool is_set(const Value& value) {
  return (kinds_of(value.kind()) & kSets) != 0;
}

bool holds_set(const Value& value) {
  return is_set(value) || std::ranges::any_of(value.items(), holds_set);
}

// Keys stay as they are.
Value with_lists(const Value& value) {
  std::vector<Value> items(value.items().begin(), value.items().end());
  if (is_set(value)) return Value::of_items(Kind::kList, std::move(items));
  const bool has_keys = value.kind() == Kind::kDict || value.kind() == Kind::kObject;
  if (!has_keys && value.kind() != Kind::kList && value.kind() != Kind::kTuple) return value;
  for (size_t i = has_keys ? 1 : 0; i < items.size(); i += has_keys ? 2 : 1) {
    items[i] = with_lists(items[i]);
  }
  return Value::of_items(value.kind(), std::move(items), value.number());
}

class SetOrders {
 public:
  explicit SetOrders(Loop& loop) : loop_(loop), before_(loop), inference_(before_) {}

  void fix() {
    const auto shows_order = [](const auto& entry) {
      return entry.second.unsafe == kUnknownSetOrder;
    };
    if (std::ranges::none_of(inference_.behaviours, shows_order)) return;
    std::vector<const Instruction*> originals;
    for_each_instruction(before_.body().body, [&](auto& step) { originals.push_back(&step); });
    std::map<const Instruction*, const Instruction*> original_of;
    for_each_instruction(loop_.body().body, [&](const Instruction& step) {
      original_of.emplace(&step, originals[original_of.size()]);
    });
    rewrite(loop_.body(), loop_.body().body, [&](Instruction& step, Builder& out) {
      const Behaviour& behaviour = inference_.of(*original_of.at(&step));
      if (!behaviour.reached || step.arguments.empty() || !step.keywords.empty()) return false;
      if (intersects(step, behaviour)) return intersect(step, behaviour, out);
      if (behaviour.unsafe == kUnknownSetOrder && walks_last_argument(step, behaviour) &&
          is_fixed(step.arguments.back())) {
        step.arguments.back() = listed(step.arguments.back(), out);
      }
      return false;
    });
  }

 private:
  bool is_only(const Abstract& value, Kinds kinds) const {
    return value.kinds == 0 && !value.objects.empty() &&
           (inference_.heap.object_kinds(value.objects) & ~kinds) == 0;
  }

  bool walks_last_argument(const Instruction& step, const Behaviour& behaviour) const {
    if (step.op == Op::kCallLibrary) {
      return step.arguments.size() == 1 &&
             among(step.name, {Operation::kList, Operation::kTuple, Operation::kEnumerate});
    }
    return step.op == Op::kForEach ||
           (step.op == Op::kCallMethod && step.arguments.size() == 2 &&
            (among(step.name, {Operation::kExtend, Operation::kJoin}) ||
             (step.name == Operation::kUpdate &&
              is_only(behaviour.arguments[0], kinds_of(Kind::kCounter)))));
  }

  static bool looks_up(const Instruction& step) {
    return step.op == Op::kGetItem || step.op == Op::kGetAttribute || step.op == Op::kMove ||
           (step.op == Op::kCallMethod && step.name == Operation::kGet && step.keywords.empty());
  }

  // Whether it comes by lookups from a variable that never changes, and is no container of sets.
  bool is_fixed(Register reg) const {
    const Heap& heap = inference_.heap;
    for (const uint32_t id : inference_.registers[reg].objects) {
      const bool is_flat = (heap.object_kinds(heap.reach({0, {id}})) & kSets) == 0;
      if (!heap[id].is(kSets) && !(heap[id].is(kSequences) && is_flat)) return false;
    }
    const auto is_known = [&](Register r) { return definitions_[r] != nullptr; };
    const Instruction* step = definitions_[reg];
    while (step != nullptr && looks_up(*step) && std::ranges::all_of(step->arguments, is_known)) {
      step = definitions_[step->arguments[0]];
    }
    return step != nullptr && step->op == Op::kLoad && !inference_.written.contains(step->index) &&
           holds_set(before_.facts[step->index].value);
  }

  Register listed(Register reg, Builder& out) {
    Instruction step = *definitions_[reg];
    if (step.op != Op::kLoad) {
      step.arguments[0] = listed(step.arguments[0], out);
      return out.value(std::move(step));
    }
    const auto [list, is_new] = lists_.try_emplace(step.index);
    if (is_new) {
      list->second = loop_.add_variable(loop_.name_of(step.index) + " in order",
                                        with_lists(before_.facts[step.index].value));
    }
    return out.load(list->second);
  }

  // The dict, if the register is its `keys()`.
  std::optional<Register> dict_of(Register view) const {
    const Instruction* const step = definitions_[view];
    if (step == nullptr || step->op != Op::kCallMethod || step->name != Operation::kKeys ||
        definitions_[step->arguments[0]] == nullptr ||
        !is_only(inference_.of(*step).arguments[0], kinds_of(Kind::kDict))) {
      return std::nullopt;
    }
    return step->arguments[0];
  }

  bool intersects(const Instruction& step, const Behaviour& behaviour) const {
    const bool is_and = (step.op == Op::kBinary && step.name == Operation::kBitAnd) ||
                        (step.op == Op::kCallMethod && step.name == "intersection");
    return is_and && step.arguments.size() == 2 && step.result != kNoRegister &&
           std::ranges::any_of(behaviour.result.objects,
                               [&](uint32_t id) { return inference_.heap[id].layout_lost; });
  }

  // CPython goes through one side, and adds to a new set what the other has.
  bool intersect(const Instruction& step, const Behaviour& behaviour, Builder& out) {
    const std::vector<Abstract>& types = behaviour.arguments;
    const Register left = step.arguments[0];
    const Register right = step.arguments[1];
    const char* maker = "builtins.set";
    const auto select = [&](Register source, Register other) {
      const Register found = out.value({.op = Op::kMakeList});
      const Register member = out.new_register();
      out.nest({.op = Op::kForEach,
                .result = member,
                .arguments = {is_fixed(source) && is_only(inference_.registers[source], kSets)
                                  ? listed(source, out)
                                  : source},
                .index = loop_.new_label()},
               {[&] {
                 out.branch(out.compare(member, "in", other),
                            [&] { out.call_method("append", {found, member}); });
               }});
      out.move(step.result, out.call(maker, {found}));
    };
    // Through `first` unless it is the longer.
    const auto select_in_shorter = [&](Register first, Register second) {
      out.branch(
          out.compare(out.call("builtins.len", {first}), "<=", out.call("builtins.len", {second})),
          [&] { select(first, second); }, [&] { select(second, first); });
    };
    for (size_t side = 0; side < 2 && step.op == Op::kBinary; ++side) {
      const std::optional<Register> dict = dict_of(step.arguments[side]);
      const Register other = step.arguments[1 - side];
      if (dict && is_only(types[1 - side], kinds_of(Kind::kSet)))
        return select_in_shorter(*dict, other), true;
      if (dict && is_only(types[1 - side], kSequences)) return select(other, *dict), true;
    }
    if (is_only(types[0], kinds_of(Kind::kFrozenSet))) {
      maker = "builtins.frozenset";
    } else if (!is_only(types[0], kinds_of(Kind::kSet))) {
      return false;
    }
    // One set on both sides is copied instead.
    if (!is_only(types[1], kSets) || is_fixed(left) == is_fixed(right) ||
        types[0].objects.intersects(types[1].objects)) {
      return false;
    }
    out.branch(
        out.call_method("isdisjoint", {left, right}),
        [&] { out.move(step.result, out.call(maker, {out.value({.op = Op::kMakeList})})); },
        [&] { select_in_shorter(right, left); });
    return true;
  }

  Loop& loop_;
  const Loop before_;
  const Inference inference_;
  const std::vector<const Instruction*> definitions_ = sole_definitions(before_.body());
  std::map<VariableIndex, VariableIndex> lists_;
};

}  // namespace

void fix_set_orders(Loop& loop) {
  bool may_matter = std::ranges::any_of(loop.facts, holds_set, &VariableFacts::value);
  for_each_instruction(loop.body().body, [&](const Instruction& step) {
    may_matter |= step.op == Op::kBinary && step.name == Operation::kBitAnd;
  });
  if (may_matter) SetOrders(loop).fix();
}

}  // namespace chunkwise::analysis
