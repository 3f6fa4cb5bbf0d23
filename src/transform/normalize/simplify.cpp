#include "transform/normalize/simplify.h"

#include <algorithm>
#include <map>

#include "analysis/edit.h"
#include "analysis/taint.h"
#include "program/operations.h"
#include "transform/normalize/package_numbers.h"

namespace chunkwise::analysis {
namespace {

// An instruction whose result is still in its register. A copy is a kMove.
struct Known {
  const Instruction* operation = nullptr;
  std::vector<Register> arguments;
  Register holder = kNoRegister;
  // Of a kStore's value.
  VariableIndex variable = UINT32_MAX;
  IndexSet objects;  // That it has looked into.
};

std::optional<bool> truth_of(const Value& value) {
  switch (value.kind()) {
    case Kind::kNone:
      return false;
    case Kind::kBool:
    case Kind::kInt:
      return value.number() != 0;
    default:
      return std::nullopt;
  }
}

// Whether a handler uses what it has caught for more than its class.
bool reads_errors(const Program& program) {
  bool reads = false;
  for (const Function& function : program.functions) {
    IndexSet errors;
    for_each_instruction(function.body, [&](const Instruction& step) {
      if (step.op == Op::kTry && step.result != kNoRegister) errors.insert(step.result);
      if (std::ranges::none_of(step.arguments, [&](Register r) { return errors.contains(r); }))
        return;
      if (step.op == Op::kMove) return void(errors.insert(step.result));
      reads |= step.op != Op::kRaise && step.name != Operation::kIsInstance &&
               step.name != Operation::kType;
    });
  }
  return reads;
}

// None unless both are constant ints, and the result is one that fits.
std::optional<int64_t> arithmetic(const Name& symbol, const Value* left, const Value* right) {
  if (left == nullptr || right == nullptr || left->kind() != Kind::kInt ||
      right->kind() != Kind::kInt)
    return std::nullopt;
  const int64_t a = left->number();
  const int64_t b = right->number();
  int64_t result = 1;
  bool overflows = true;
  if (symbol == Operation::kPlus) overflows = __builtin_add_overflow(a, b, &result);
  if (symbol == Operation::kMinus) overflows = __builtin_sub_overflow(a, b, &result);
  if (symbol == Operation::kTimes) overflows = __builtin_mul_overflow(a, b, &result);
  if (symbol == Operation::kPower && b >= 0 && b < 64) {
    overflows = false;
    for (int64_t i = 0; i < b; ++i) {
      overflows |= __builtin_mul_overflow(result, a, &result);
    }
  }
  return overflows ? std::nullopt : std::optional(result);
}

// Changes instructions in place, so the inference stays good for all that it has yet to visit.
class Propagator {
 public:
  Propagator(Loop& loop, const Inference& inference,
             const std::optional<IndexSet>& driver_variables)
      : loop_(loop), inference_(inference), driver_variables_(driver_variables) {
    if (driver_variables) driver_registers_ = Taint(loop, inference, *driver_variables).registers();
  }

  bool run() {
    visit(loop_.body().body);
    return changed_;
  }

 private:
  void visit(Block& block) {
    for (Instruction& instruction : block) {
      const Behaviour& behaviour = inference_.of(instruction);
      if (!behaviour.reached) return;
      for (Register& argument : instruction.arguments) {
        const Known* copy = source_of(argument);
        if (copy != nullptr && copy->operation->op == Op::kMove) argument = copy->arguments[0];
      }
      if (!behaviour.unsafe.empty()) {
        return become(instruction, {.op = Op::kStop, .name = behaviour.unsafe});
      }
      if (instruction.blocks.empty()) {
        fold(instruction, behaviour);
        record(instruction, behaviour);
      } else {
        visit_compound(instruction);
      }
    }
  }

  void visit_compound(Instruction& statement) {
    if (statement.op == Op::kIf) {
      const Known* condition = source_of(statement.arguments[0]);
      if (condition != nullptr && condition->operation->op == Op::kConstant) {
        if (const auto truth = truth_of(condition->operation->constant)) {
          Block taken = std::move(statement.blocks[*truth ? 0 : 1]);
          become(statement, {.op = Op::kBlock, .index = loop_.new_label()});
          statement.blocks.push_back(std::move(taken));
        }
      }
    }
    std::vector<Known> before = known_;
    const IndexSet assigned = assigned_in(statement);
    IndexSet stored;
    IndexSet changed;
    for_each_within(statement, [&](const Instruction& inner) {
      const Behaviour& behaviour = inference_.of(inner);
      stored.merge(behaviour.stores);
      changed.merge(behaviour.mutated | behaviour.filled);
    });
    forget(assigned, stored, changed);
    const std::vector<Known> after = known_;
    for (size_t i = 0; i < statement.blocks.size(); ++i) {
      const bool reentered = is_loop(statement) || (statement.op == Op::kTry && i == 1);
      known_ = reentered ? after : before;
      visit(statement.blocks[i]);
    }
    known_ = after;
  }

  void fold(Instruction& instruction, const Behaviour& behaviour) {
    const Known* first =
        instruction.arguments.empty() ? nullptr : source_of(instruction.arguments[0]);
    const Instruction* maker = first == nullptr ? nullptr : first->operation;
    switch (instruction.op) {
      case Op::kMove:
        if (maker != nullptr && maker->op == Op::kConstant && instruction.result != kNoRegister &&
            !is_sole(instruction.result)) {
          become(instruction, {.op = Op::kConstant, .constant = maker->constant});
        }
        break;
      case Op::kGetAttribute:
        if (maker != nullptr && maker->op == Op::kRecord) {
          become(instruction, {.op = Op::kField,
                               .index = loop_.program.record_schema().index_of(instruction.name)});
        } else if (maker != nullptr && maker->op == Op::kMakeRecord) {
          const auto field = std::ranges::find(maker->keywords, instruction.name.text());
          if (field == maker->keywords.end()) break;
          become(instruction, {.op = Op::kMove,
                               .arguments = {first->arguments[field - maker->keywords.begin()]}});
        }
        break;
      case Op::kUnpack:
        if (!behaviour.may_raise && inference_.heap.object_kinds(behaviour.arguments[0].objects) ==
                                        kinds_of(Kind::kTuple)) {
          become(instruction, {.op = Op::kMove, .arguments = instruction.arguments});
        }
        break;
      case Op::kGetItem:
        if (const Value* key = constant_in(instruction.arguments[1]);
            maker != nullptr && maker->op == Op::kMakeTuple && key != nullptr &&
            key->kind() == Kind::kInt && key->number() >= 0 &&
            std::cmp_less(key->number(), first->arguments.size())) {
          become(instruction, {.op = Op::kMove, .arguments = {first->arguments[key->number()]}});
        }
        break;
      case Op::kIsBound:
        if ((inference_.variables[instruction.index].kinds & kUnbound) == 0) {
          become_constant(instruction, true);
        }
        break;
      case Op::kUnary:
        if (const Value zero = Value::integer(0); instruction.name == Operation::kMinus) {
          const auto value = arithmetic("-", &zero, constant_in(instruction.arguments[0]));
          if (value) become(instruction, {.op = Op::kConstant, .constant = Value::integer(*value)});
        }
        if (maker != nullptr && maker->op == Op::kConstant && instruction.name == Operation::kNot) {
          if (const auto truth = truth_of(maker->constant)) become_constant(instruction, !*truth);
        }
        break;
      case Op::kCompare:
        fold_none_test(instruction, behaviour);
        break;
      case Op::kCallLibrary:
        if (instruction.name == Operation::kIsInstance) fold_isinstance(instruction, behaviour);
        break;
      case Op::kInPlace:
        if ((behaviour.arguments[0].kinds & kBuilt) != 0 && meets_package_values(loop_)) break;
        // The message of a TypeError, which a handler may read, names the operator.
        if (behaviour.arguments[0].objects.empty() &&
            ((behaviour.arguments[0].only(kNumbers) && behaviour.arguments[1].only(kNumbers)) ||
             !reads_errors(loop_.program))) {
          instruction.op = Op::kBinary;
        }
        break;
      case Op::kBinary:
        if (const auto value = arithmetic(instruction.name, constant_in(instruction.arguments[0]),
                                          constant_in(instruction.arguments[1]))) {
          become(instruction, {.op = Op::kConstant, .constant = Value::integer(*value)});
        }
        break;
      default:
        break;
    }
  }

  void fold_isinstance(Instruction& test, const Behaviour& behaviour) {
    static const std::map<std::string_view, Kinds> kInstances = {
        {"builtins.bool", kBool}, {"builtins.int", kWhole},   {"builtins.float", kFloat},
        {"builtins.str", kStr},   {"builtins.bytes", kBytes}, {"decimal.Decimal", kDecimal}};
    const Known* source = test.arguments.size() == 2 ? source_of(test.arguments[1]) : nullptr;
    if (source == nullptr || !behaviour.arguments[0].only(kScalars & ~kBuilt)) return;
    std::vector<const Value*> classes = {constant_in(test.arguments[1])};
    if (source->operation->op == Op::kMakeTuple) {
      classes.clear();
      std::ranges::transform(source->arguments, std::back_inserter(classes),
                             [&](Register r) { return constant_in(r); });
    } else if (const Value* tuple = classes[0]; tuple != nullptr && tuple->kind() == Kind::kTuple) {
      classes.clear();
      std::ranges::transform(tuple->items(), std::back_inserter(classes),
                             [](const Value& item) { return &item; });
    }
    Kinds accepted = 0;
    for (const Value* type : classes) {
      if (type == nullptr || type->kind() != Kind::kLibrary || !kInstances.contains(type->text()))
        return;
      accepted |= kInstances.at(type->text());
    }
    const Abstract& tested = behaviour.arguments[0];
    if (tested.only(accepted) != tested.only(~accepted))
      become_constant(test, tested.only(accepted));
  }

  void fold_none_test(Instruction& test, const Behaviour& behaviour) {
    const Abstract& tested = behaviour.arguments[0];
    const Abstract& other = behaviour.arguments[1];
    if (tested.empty() || other.empty() || !other.only(kNone) || behaviour.runs_job_code) return;
    if (test.name == Operation::kEqual || test.name == Operation::kNotEqual)
      test.name = test.name == Operation::kEqual ? "is" : "is not";
    if (test.name != Operation::kIs && test.name != Operation::kIsNot) return;
    if ((tested.kinds & kNone) == 0 || tested.only(kNone)) {
      become_constant(test, tested.only(kNone) == (test.name == Operation::kIs));
    }
  }

  void record(Instruction& instruction, const Behaviour& behaviour) {
    if (instruction.result != kNoRegister && instruction.op != Op::kMove)
      reuse(instruction, behaviour);
    const Register result = instruction.result;
    forget(result == kNoRegister ? IndexSet{} : IndexSet{result}, behaviour.stores,
           behaviour.mutated | behaviour.filled);
    if (instruction.op == Op::kStore && is_forwarded(instruction.index) &&
        !instruction.arguments.empty()) {
      known_.push_back({&instruction, {}, instruction.arguments[0], instruction.index});
    }
    if (result == kNoRegister || std::ranges::count(instruction.arguments, result) != 0) return;
    if (instruction.op == Op::kMove || instruction.op == Op::kMakeTuple ||
        is_repeatable(instruction, behaviour)) {
      const bool loads = instruction.op == Op::kLoad || instruction.op == Op::kIsBound;
      known_.push_back(
          {&instruction, instruction.arguments, result, loads ? instruction.index : UINT32_MAX});
      for (size_t i = 0; instruction.op != Op::kMove && instruction.op != Op::kMakeTuple &&
                         i < behaviour.arguments.size();
           ++i) {
        known_.back().objects.merge(inference_.heap.reach(behaviour.arguments[i]));
      }
    }
  }

  void reuse(Instruction& instruction, const Behaviour& behaviour) {
    // A constant that is one of several values of its register says more than a copy would.
    if (!is_repeatable(instruction, behaviour)) return;
    for (const Known& known : known_) {
      const bool stored = instruction.op == Op::kLoad && known.operation->op == Op::kStore &&
                          known.variable == instruction.index;
      if (stored || (known.arguments == instruction.arguments &&
                     same_operation(*known.operation, instruction))) {
        if (instruction.op == Op::kConstant && !is_sole(known.holder)) continue;
        if (instruction.op == Op::kConstant && !is_sole(instruction.result)) return;
        return become(instruction, {.op = Op::kMove, .arguments = {known.holder}});
      }
    }
  }

  // Whether it yields the same object, or an equal immutable one, whenever it runs.
  bool is_repeatable(const Instruction& instruction, const Behaviour& behaviour) const {
    if (inference_.makes_telling_value(instruction)) return false;
    switch (instruction.op) {
      case Op::kConstant:
      case Op::kField:
      case Op::kRecord:
        return true;
      case Op::kLoad:
      case Op::kIsBound:
        return is_forwarded(instruction.index) || !inference_.rebound.contains(instruction.index);
      default:
        break;
    }
    if (behaviour.has_effect() || behaviour.runs_job_code) return false;
    const auto frozen = [&](const Abstract& value) { return inference_.is_frozen(value); };
    const auto is_of_piece = [&](Register r) {
      return driver_variables_ && !driver_registers_.contains(r);
    };
    if (!std::ranges::all_of(behaviour.arguments, frozen) || !frozen(behaviour.result)) {
      return behaviour.result.objects.empty() &&
             std::ranges::all_of(instruction.arguments, is_of_piece);
    }
    return instruction.op == Op::kGetItem || instruction.op == Op::kGetAttribute
               ? behaviour.arguments.back().objects.empty() || behaviour.result.objects.empty() ||
                     instruction.op == Op::kGetAttribute
               : inference_.heap.mutable_reach(behaviour.result).empty();
  }

  bool is_forwarded(VariableIndex variable) const {
    return driver_variables_ && !driver_variables_->contains(variable);
  }

  bool is_sole(Register r) const { return sole_[r] != nullptr; }

  const Known* source_of(Register r) const {
    const auto found = std::ranges::find_if(known_, [&](const Known& known) {
      return known.holder == r && known.operation->op != Op::kStore;
    });
    return found == known_.end() ? nullptr : &*found;
  }

  const Value* constant_in(Register r) const {
    const Known* known = source_of(r);
    return known != nullptr && known->operation->op == Op::kConstant ? &known->operation->constant
                                                                     : nullptr;
  }

  void forget(const IndexSet& registers, const IndexSet& variables, const IndexSet& objects) {
    std::erase_if(known_, [&](const Known& known) {
      return registers.contains(known.holder) || known.objects.intersects(objects) ||
             (known.variable != UINT32_MAX && variables.contains(known.variable)) ||
             std::ranges::any_of(known.arguments,
                                 [&](Register r) { return registers.contains(r); });
    });
  }

  void become(Instruction& instruction, Instruction replacement) {
    if (replacement.op != Op::kStop) replacement.result = instruction.result;
    replacement.line = instruction.line;
    instruction = std::move(replacement);
    changed_ = true;
  }

  void become_constant(Instruction& instruction, bool truth) {
    become(instruction, {.op = Op::kConstant, .constant = Value::boolean(truth)});
  }

  Loop& loop_;
  const Inference& inference_;
  const std::optional<IndexSet>& driver_variables_;
  IndexSet driver_registers_;
  const std::vector<const Instruction*> sole_ = sole_definitions(loop_.body());
  std::vector<Known> known_;
  bool changed_ = false;
};

bool must_keep(const Instruction& instruction, const Behaviour& behaviour) {
  switch (instruction.op) {
    case Op::kConstant:
    case Op::kField:
    case Op::kMove:
      return false;
    case Op::kStop:
    case Op::kEmit:
    case Op::kLoop:  // It may never end.
      return true;
    default:
      return behaviour.has_effect() || behaviour.may_raise;
  }
}

size_t size_of(const Function& function) {
  size_t count = 0;
  for_each_instruction(function.body, [&](const Instruction&) { ++count; });
  return count;
}

}  // namespace

void simplify(Loop& loop, const std::optional<IndexSet>& driver_variables) {
  constexpr int kMaxRounds = 6;
  straighten(loop.body());
  for (int round = 0; round < kMaxRounds; ++round) {
    const Inference inference(loop, AtRefusal::kPathEnds);
    const bool changed = Propagator(loop, inference, driver_variables).run();
    const size_t size = size_of(loop.body());
    drop_before_stops(loop, inference);
    slice(loop, inference, [&](const Instruction& instruction, bool /*in_try*/) {
      return must_keep(instruction, inference.of(instruction));
    });
    if (!straighten(loop.body()) && !changed && size == size_of(loop.body())) break;
  }
}

}  // namespace chunkwise::analysis
