// A set's layout follows from the order in which its members came. So a piece keeps a set that only
// grows as a dict, and the driver makes the set from that.
#include <algorithm>

#include "analysis/inferrer.h"
#include "analysis/keyed.h"

namespace chunkwise::analysis {
namespace {

bool makes_empty_set(const Instruction& instruction) {
  return instruction.arguments.empty() &&
         (instruction.op == Op::kMakeSet ||
          (instruction.op == Op::kCallLibrary && instruction.name == "builtins.set"));
}

bool adds(const Instruction& instruction) {
  return instruction.op == Op::kCallMethod && instruction.name == "add" &&
         instruction.arguments.size() == 2;
}

// Whether the instruction does the same to a dict as to a set with its keys, at this argument.
bool is_alike(const Instruction& instruction, size_t position) {
  switch (instruction.op) {
    case Op::kMove:
    case Op::kStore:
    case Op::kIf:
    case Op::kReturn:
    case Op::kMakeDict:
    case Op::kMakeList:
    case Op::kMakeObject:
    case Op::kGetItem:
    case Op::kSetItem:
    case Op::kGetAttribute:
    case Op::kSetAttribute:
      return true;
    case Op::kUnary:
      return is_among(instruction.name, "not bool");
    case Op::kCompare:
      return instruction.name.starts_with("is") ||
             (instruction.name.ends_with("in") && position == 1);
    case Op::kCallLibrary:
      return is_among(instruction.name, "builtins.len builtins.sorted") && position == 0;
    case Op::kCallMethod:
      return is_among(instruction.name, "add get setdefault");
    default:
      return false;
  }
}

class SetKeeper {
 public:
  SetKeeper(Loop& loop, const Cell& cell)
      : loop_(loop), cell_(cell), inference_(loop), heap_(inference_.heap) {
    for (const uint32_t id : inference_.reach[cell.value]) {
      if (heap_[id].is(kSets)) sets_.insert(id);
    }
  }

  void run() {
    if (sets_.empty() || !can_rebuild(inference_.variables[cell_.value], 0) || !are_only_added_to())
      return;
    Function& handler = loop_.program.functions[loop_.program.sinks[*cell_.sink].handler];
    Block rest = std::exchange(handler.body, {});
    Builder out(handler, handler.body, loop_.line);
    const Register logged_value = 1;
    out.move(logged_value, rebuild(inference_.variables[cell_.value], logged_value, out));
    out.keep(std::move(rest));
    for (Function& function : loop_.program.functions) {
      if (&function == &handler) continue;
      rewrite(function, function.body, [&](const Instruction& instruction, Builder& at) {
        return replace(instruction, at);
      });
    }
  }

 private:
  bool holds_sets(const Abstract& value) const { return heap_.reach(value).intersects(sets_); }

  bool are_only_added_to() const {
    IndexSet made;
    for (const auto& [instruction, behaviour] : inference_.behaviours) {
      if (makes_empty_set(*instruction)) made.merge(behaviour.result.objects);
      const bool is_log = instruction->op == Op::kEmit && instruction->index == cell_.sink;
      for (size_t i = 0; i < behaviour.arguments.size() && !is_log; ++i) {
        const Abstract& argument = behaviour.arguments[i];
        if (holds_sets(argument) && !is_alike(*instruction, i)) return false;
        if (adds(*instruction) && argument.objects.intersects(sets_) &&
            !(argument.objects - sets_).empty())
          return false;
      }
    }
    for (VariableIndex other = 0; other < inference_.reach.size(); ++other) {
      if (other != cell_.value && inference_.reach[other].intersects(sets_)) return false;
    }
    return (sets_ - made).empty();
  }

  // Whether each set is at a fixed place in the value, where nothing else but None can be.
  bool can_rebuild(const Abstract& value, int depth) const {
    constexpr int kMaxDepth = 4;
    if (!holds_sets(value)) return true;
    if ((value.kinds & ~(kNone | kUnbound)) != 0 || depth > kMaxDepth) return false;
    if ((value.objects - sets_).empty()) return !holds_sets(heap_.iterated(value));
    const Object& object = heap_[*value.objects.begin()];
    return value.objects.size() == 1 && object.is_mutable && !object.shifts &&
           !holds_sets(object.rest) && !holds_sets(object.keys) &&
           std::ranges::all_of(object.parts, [&](const Object::Part& part) {
             const bool is_there =
                 (part.from_birth && !object.loses_items) || object.kind == Kind::kObject;
             return !holds_sets(part.value) ||
                    (is_there && object.rest.empty() && can_rebuild(part.value, depth + 1));
           });
  }

  Register rebuild(const Abstract& type, Register value, Builder& out) {
    const Register result = out.new_register();
    out.move(result, value);
    out.branch(out.compare(value, "is not", out.constant(Value::none())), [&] {
      if (type.objects.intersects(sets_)) {
        // From a list, a set takes its members one by one.
        return out.move(result, out.call("builtins.set", {out.call("builtins.list", {value})}));
      }
      const Object& object = heap_[*type.objects.begin()];
      for (const Object::Part& part : object.parts) {
        if (!holds_sets(part.value)) continue;
        if (object.kind != Kind::kObject) {
          const Register key = out.constant(part.key);
          out.set_item(value, key, rebuild(part.value, out.get_item(value, key), out));
          continue;
        }
        const std::string name(part.key.text());
        const Register old =
            out.value({.op = Op::kGetAttribute, .arguments = {value}, .name = name});
        out.effect({.op = Op::kSetAttribute,
                    .arguments = {value, rebuild(part.value, old, out)},
                    .name = name});
      }
    });
    return result;
  }

  bool replace(const Instruction& instruction, Builder& out) const {
    const auto found = inference_.behaviours.find(&instruction);
    if (found == inference_.behaviours.end() || !found->second.reached) return false;
    if (makes_empty_set(instruction) && found->second.result.objects.intersects(sets_)) {
      return out.effect({.op = Op::kMakeDict, .result = instruction.result}), true;
    }
    if (!adds(instruction) || !found->second.arguments[0].objects.intersects(sets_)) return false;
    const Register none = out.constant(Value::none());
    out.set_item(instruction.arguments[0], instruction.arguments[1], none);
    return out.move(instruction.result, none), true;
  }

  Loop& loop_;
  const Cell& cell_;
  const Inference inference_;
  const Heap& heap_;
  IndexSet sets_;
};

}  // namespace

void keep_set_order(Loop& loop, const Cell& cell) {
  if (cell.sink && loop.facts[cell.container].layout_seen) SetKeeper(loop, cell).run();
}

}  // namespace chunkwise::analysis
