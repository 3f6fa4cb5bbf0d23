#include "analysis/safety.h"

#include <algorithm>
#include <map>
#include <set>

#include "analysis/edit.h"
#include "analysis/infer/inferrer.h"
#include "analysis/taint.h"

namespace chunkwise::analysis {
namespace {

// A variable, or the complement of a register; then the registers of the keys below it.
using Path = std::vector<uint32_t>;

bool starts_at_variable(const Path& path) {
  return path.front() < ~path.front();
}

// What holds at one point of a function.
struct Facts {
  std::map<Register, Path> paths;  // Where each register's object is.
  std::set<Path> present;

  void keep_common(const Facts& other) {
    std::erase_if(present, [&](const Path& path) { return !other.present.contains(path); });
    std::erase_if(paths, [&](const auto& entry) {
      const auto found = other.paths.find(entry.first);
      return found == other.paths.end() || found->second != entry.second;
    });
  }

  // An object this many keys below some root may have been replaced.
  void forget_below(size_t depth) {
    // A register's object may itself be at any depth.
    const auto kept = [&](const Path& path) { return starts_at_variable(path) ? depth : 1; };
    std::erase_if(present, [&](const Path& path) { return path.size() > kept(path) + 1; });
    std::erase_if(paths, [&](const auto& each) { return each.second.size() > kept(each.second); });
  }
};

// None where control does not reach.
using State = std::optional<Facts>;

void join(State& into, const State& other) {
  if (into && other) into->keep_common(*other);
  if (!into) into = other;
}

class SafetyProof {
 public:
  SafetyProof(const Loop& loop, const Inference& inference, const Function& function,
              const Taint* only)
      : loop_(loop), inference_(inference), only_(only), definitions_(sole_definitions(function)) {}

  bool holds_for(const Block& block, State& state) {
    for (const Instruction& instruction : block) {
      const auto found = inference_.behaviours.find(&instruction);
      if (!state || found == inference_.behaviours.end() || !found->second.reached) break;
      const Behaviour& behaviour = found->second;
      const bool counts = only_ == nullptr || only_->has(instruction);
      if ((counts && instruction.op == Op::kStop) || !behaviour.unsafe.empty() ||
          (counts && behaviour.may_raise && !is_safe(instruction, behaviour, *state)) ||
          !follow(instruction, state)) {
        return false;
      }
    }
    return true;
  }

 private:
  Kinds object_kinds(const Abstract& value) const {
    return inference_.heap.object_kinds(value.objects);
  }

  bool is_only(const Abstract& value, Kind kind) const {
    return value.kinds == 0 && object_kinds(value) == kinds_of(kind);
  }

  // The functions' own bodies are proved apart.
  bool is_safe_factory(const Abstract& factory) const {
    return factory.kinds == 0 && std::ranges::all_of(factory.objects, [&](uint32_t id) {
             const Object& object = inference_.heap[id];
             if (object.kind == Kind::kFunction) {
               return loop_.program.functions[object.index].parameters == 0;
             }
             return object.kind == Kind::kLibrary &&
                    is_among(object.name,
                             "builtins.list builtins.set builtins.dict builtins.int builtins.float "
                             "builtins.str builtins.bool builtins.tuple collections.Counter "
                             "collections.deque");
           });
  }

  bool is_safe_lookup(const Abstract& dict, const Abstract& key, bool present) const {
    return dict.kinds == 0 && inference_.heap.is_hashable(key) &&
           std::ranges::all_of(dict.objects, [&](uint32_t id) {
             const Object& object = inference_.heap[id];
             if (object.kind == Kind::kDefaultDict) return is_safe_factory(object.factory);
             return object.kind == Kind::kCounter ||
                    (object.is(kDicts) && present && !object.loses_items);
           });
  }

  bool is_within_list(const Instruction& access, const Abstract& list) const {
    const Instruction* index = definitions_[access.arguments[1]];
    return is_only(list, Kind::kList) && index != nullptr && index->op == Op::kConstant &&
           std::ranges::all_of(list.objects, [&](uint32_t id) {
             return inference_.heap.always_has(inference_.heap[id], index->constant);
           });
  }

  bool is_safe_call(const Instruction& call, std::span<const Abstract> arguments) const {
    if (arguments.empty() || !call.keywords.empty()) return false;
    const Abstract& first = arguments.front();
    if (call.name == Operation::kRound && arguments.size() == 2) {
      const Instruction* digits = definitions_[call.arguments[1]];
      return first.only(kNumbers) && digits != nullptr && digits->constant.kind() == Kind::kInt &&
             digits->constant.number() >= 0;
    }
    if (arguments.size() != 1) return false;
    if (call.name == Operation::kDefaultDict) return is_safe_factory(first);
    return among(call.name, {Operation::kFloat, Operation::kStr}) &&
           first.only(kInt | kFloat | kBool);
  }

  bool is_safe(const Instruction& instruction, const Behaviour& behaviour, const Facts& facts) {
    const std::vector<Abstract>& arguments = behaviour.arguments;
    switch (instruction.op) {
      case Op::kGetItem:
        return is_safe_lookup(arguments[0], arguments[1],
                              facts.present.contains(slot_of(instruction, 0, facts)));
      case Op::kBinary:
      case Op::kInPlace: {
        const Kind kind = instruction.name == Operation::kPlus ? Kind::kList : Kind::kSet;
        return among(instruction.name, {Operation::kPlus, Operation::kBitOr}) &&
               is_only(arguments[0], kind) && is_only(arguments[1], kind) &&
               !behaviour.runs_job_code;
      }
      case Op::kSetItem:
        return is_within_list(instruction, arguments[0]);
      case Op::kFormat: {
        const Instruction* format = definitions_[instruction.arguments[1]];
        return arguments[0].only(kNone | kBool | kInt | kFloat | kStr) && format != nullptr &&
               format->constant == Value::str("");
      }
      case Op::kCallLibrary:
        return is_safe_call(instruction, arguments);
      default:
        return false;
    }
  }

  // The entry that an instruction names, whose container is its argument at `position` and whose
  // key is the other of its first two. Empty if it cannot be told.
  Path slot_of(const Instruction& instruction, size_t position, const Facts& facts) const {
    const Register container = instruction.arguments[position];
    const Register key = instruction.arguments[1 - position];
    if (definitions_[container] == nullptr || definitions_[key] == nullptr) return {};
    const auto found = facts.paths.find(container);
    Path path = found != facts.paths.end() ? found->second : Path{~container};
    path.push_back(key);
    return path;
  }

  void note_entry(const Instruction& instruction, Facts& facts) const {
    const Path slot = slot_of(instruction, 0, facts);
    const std::vector<Abstract>& arguments = inference_.of(instruction).arguments;
    if (instruction.op == Op::kSetItem && !arguments[2].objects.empty()) {
      const bool is_nested = slot.size() > 2 && starts_at_variable(slot);
      facts.forget_below(is_nested ? 2 : 1);
    }
    if (slot.empty() || (object_kinds(arguments[0]) & kinds_of(Kind::kCounter)) != 0) return;
    facts.present.insert(slot);
    if (instruction.result != kNoRegister) facts.paths[instruction.result] = slot;
  }

  bool follow_branch(const Instruction& branch, State& state) {
    State otherwise = state;
    if (const auto test = tests_.find(branch.arguments[0]); test != tests_.end()) {
      const auto& [slot, when] = test->second;
      (when ? state : otherwise)->present.insert(slot);
    }
    tests_.clear();
    const bool holds = holds_for(branch.blocks[0], state) && holds_for(branch.blocks[1], otherwise);
    join(state, otherwise);
    return holds;
  }

  bool follow(const Instruction& instruction, State& state) {
    if (instruction.op == Op::kIf) return follow_branch(instruction, state);
    tests_.clear();
    if (instruction.op == Op::kBlock) {
      const bool holds = holds_for(instruction.blocks[0], state);
      join(state, std::exchange(leaving_[instruction.index], {}));
      return holds;
    }
    if (!instruction.blocks.empty()) return follow_loop_or_try(instruction, state);
    if (instruction.op == Op::kLeave) join(leaving_[instruction.index], state);
    if (is_jump(instruction)) {
      state.reset();
    } else if (instruction.op == Op::kLoad && !inference_.rebound.contains(instruction.index)) {
      state->paths[instruction.result] = {instruction.index};
    } else if (instruction.op == Op::kGetItem || instruction.op == Op::kSetItem ||
               (instruction.op == Op::kCallMethod && instruction.name == Operation::kSetDefault)) {
      note_entry(instruction, *state);
    } else if (instruction.op == Op::kCompare && instruction.name.has(kSearches) &&
               instruction.result != kNoRegister) {
      const Path slot = slot_of(instruction, 1, *state);
      if (!slot.empty()) tests_[instruction.result] = {slot, instruction.name == Operation::kIn};
    }
    return true;
  }

  bool follow_loop_or_try(const Instruction& instruction, State& state) {
    state->forget_below(1);
    return std::ranges::all_of(instruction.blocks, [&](const Block& block) {
      State inside = state;
      const bool holds = holds_for(block, inside);
      if (is_loop(instruction)) leaving_.erase(instruction.index);
      return holds;
    });
  }

  const Loop& loop_;
  const Inference& inference_;
  const Taint* const only_;
  const std::vector<const Instruction*> definitions_;
  std::map<uint32_t, State> leaving_;  // By label.
  // The last instruction, if it asked for an entry: that, and the answer if it is there.
  std::map<Register, std::pair<Path, bool>> tests_;
};

// The inference takes a sum of ints to fit a float. One that doubles at each turn soon does not.
bool may_double(const Loop& loop, const Inference& inference) {
  const Taint taint(loop, inference, inference.written);
  const auto definitions = sole_definitions(loop.body());
  const auto visit = [&](const auto& self, const Block& block, bool in_loop) -> bool {
    return std::ranges::any_of(block, [&](const Instruction& step) {
      const auto may_grow = [&](size_t i) {
        const Instruction* source = definitions[step.arguments[i]];
        const bool is_given =
            source != nullptr && (source->op == Op::kField || source->op == Op::kConstant);
        return (inference.of(step).arguments[i].kinds & kInt) != 0 && !is_given &&
               (in_loop || taint.registers().contains(step.arguments[i]));
      };
      const bool adds =
          (step.op == Op::kBinary || step.op == Op::kInPlace) && step.name.has(kAdditive);
      return (adds && may_grow(0) && may_grow(1)) ||
             std::ranges::any_of(step.blocks, [&](const Block& inner) {
               return self(self, inner, in_loop || is_loop(step));
             });
    });
  };
  return visit(visit, loop.body().body, false);
}

// It raises when it is hashed or compared, which the inference takes to be safe.
bool holds_signalling_nan(const Value& value) {
  return (value.kind() == Kind::kDecimal && value.text().find("sNaN") != std::string_view::npos) ||
         std::ranges::any_of(value.items(), holds_signalling_nan);
}

}  // namespace

bool always_finishes(const Loop& loop, const Inference& inference, const Taint* only) {
  bool signals = std::ranges::any_of(loop.facts, holds_signalling_nan, &VariableFacts::value);
  for_each_instruction(loop.body().body, [&](const Instruction& instruction) {
    signals |= holds_signalling_nan(instruction.constant);
  });
  if (signals || may_double(loop, inference)) return false;
  return std::ranges::all_of(loop.program.functions, [&](const Function& function) {
    State state = Facts{};
    return SafetyProof(loop, inference, function, &function == &loop.body() ? only : nullptr)
        .holds_for(function.body, state);
  });
}

}  // namespace chunkwise::analysis
