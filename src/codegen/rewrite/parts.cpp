// State that is kept for one key or group at a time is often a small object, dict or list:
//
//     profile = profiles[t.account]
//     profile.total += t.amount_usd
//
// If it is only ever used at its attributes, or at literal keys, it is never made. Each of its
// *parts* is a variable of its own, and so stays in a register. The variable that held it, and each
// register that got it from there, holds True in its place. The engine takes the carry apart when a
// stretch starts, and puts it together when it ends.
#include <algorithm>
#include <map>
#include <set>

#include "base/codec.h"
#include "base/probe.h"
#include "codegen/rewrite/registers.h"
#include "codegen/rewrite/rewrite.h"
#include "program/births.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kMostParts = 24;
constexpr size_t kMostInAll = 64;

using Registers = std::set<Register>;

bool is_maker(const Instruction& step) {
  return step.op == Op::kMakeObject || step.op == Op::kMakeDict || step.op == Op::kMakeList;
}

// The code of a factory, if it has no jumps and returns what it makes, with that in `result`.
std::optional<Block> inlined(const Function& factory, Register result, Function& caller) {
  if (factory.captures + factory.parameters > 0 || factory.body.empty()) return std::nullopt;
  const Instruction& last = factory.body.back();
  if (last.op != Op::kReturn || last.arguments.empty()) return std::nullopt;
  const RegisterUses uses(factory);
  const Instruction* made = uses.writer(last.arguments[0]);
  while (made != nullptr && made->op == Op::kMove)
    made = uses.writer(made->arguments[0]);
  if (made == nullptr || !is_maker(*made)) return std::nullopt;
  Block code(factory.body.begin(), factory.body.end() - 1);
  bool jumps = false;
  const auto rename = [&](Register& r) {
    if (r != kNoRegister) r = r == made->result ? result : r + caller.registers;
  };
  for_each_instruction(code, [&](Instruction& step) {
    jumps |= step.op > Op::kIf && step.op <= Op::kTry;
    std::ranges::for_each(step.arguments, rename);
    rename(step.result);
  });
  if (jumps) return std::nullopt;
  caller.registers += factory.registers;
  return code;
}

void inline_factories(const Program& program, Function& function, Block& block) {
  for (auto step = block.begin(); step != block.end(); ++step) {
    for (Block& inner : step->blocks)
      inline_factories(program, function, inner);
    if (step->op != Op::kCallFunction || step->result == kNoRegister ||
        &program.functions[step->index] == &function || step + 1 == block.end() ||
        step[1].op != Op::kStore || step[1].arguments != std::vector{step->result}) {
      continue;
    }
    if (const auto code = inlined(program.functions[step->index], step->result, function)) {
      step = block.insert(block.erase(step), code->begin(), code->end()) + std::ssize(*code) - 1;
    }
  }
}

// What all of a variable's values are like.
struct Mould {
  Op maker = Op::kMakeObject;
  uint32_t type = 0;        // An object's class.
  std::vector<Value> keys;  // Names, keys or indexes.

  bool operator==(const Mould&) const = default;
};

// All that the functions say of one variable.
struct Findings {
  std::optional<Mould> mould;
  std::set<size_t> changed;  // The parts that are set after their birth.
  // By part: the code that gives it at every birth, if that is the same each time. Its last result.
  std::vector<Block> fixed;
  bool may_be_none = false;
};

// One function's uses of the variable.
class Uses {
 public:
  Uses(const Program& program, const Function& function, VariableIndex variable, Findings& found)
      : program_(program),
        function_(function),
        variable_(variable),
        found_(found),
        uses_(function) {
    for (size_t before = SIZE_MAX; std::exchange(before, holders_.size()) != holders_.size();) {
      for_each_instruction(function.body, [&](const Instruction& step) {
        const bool copies = step.op == Op::kMove && holds(step.arguments[0]);
        if (step.result != kNoRegister && (copies || is_access(step, Op::kLoad)))
          holders_.insert(step.result);
        if (!(is_access(step, Op::kStore) && !step.arguments.empty()) &&
            !(step.op == Op::kMove && holds(step.result))) {
          return;
        }
        found.may_be_none |= is_none(step.arguments[0]);
        if (!is_none(step.arguments[0])) holders_.insert(step.arguments[0]);
      });
    }
  }

  // These two say whether the variable can be taken apart. Every function's births come first.
  bool note_births() { return note_births(function_.body); }
  bool note_accesses() {
    Registers stale;
    return follow(function_.body, stale);
  }

  // The function's new body. Its parts are the variables from `first` on.
  Block rewritten(VariableIndex first, uint32_t& registers) {
    first_ = first;
    registers_ = &registers;
    return rewritten(function_.body);
  }

 private:
  struct Birth {
    const Instruction* maker = nullptr;
    Registers copies;  // That hold it when it is stored.
  };

  bool holds(Register r) const { return holders_.contains(r); }
  bool is_access(const Instruction& step, Op op) const {
    return step.op == op && step.index == variable_;
  }

  const Value* constant_in(Register r) const {
    const Instruction* const source = uses_.writer(r);
    return source != nullptr && source->op == Op::kConstant ? &source->constant : nullptr;
  }

  bool is_none(Register r) const {
    return constant_in(r) != nullptr && constant_in(r)->kind() == Kind::kNone;
  }

  static std::vector<Register> parts_given(const Instruction& birth) {
    if (birth.op != Op::kMakeDict) return birth.arguments;
    std::vector<Register> values;
    for (size_t i = 1; i < birth.arguments.size(); i += 2)
      values.push_back(birth.arguments[i]);
    return values;
  }

  std::optional<Mould> mould_of(const Instruction& birth) const {
    Mould mould{birth.op, birth.op == Op::kMakeObject ? birth.index : 0};
    if (birth.op == Op::kMakeObject) {
      const Class& type = program_.classes[birth.index];
      if (type.frozen || (type.kind != ClassKind::kPlain && type.kind != ClassKind::kDataclass))
        return std::nullopt;
    }
    for (size_t i = 0; i < parts_given(birth).size(); ++i) {
      const Value* const given =
          birth.op == Op::kMakeDict ? constant_in(birth.arguments[2 * i]) : nullptr;
      if (birth.op == Op::kMakeDict && (given == nullptr || given->kind() != Kind::kStr))
        return std::nullopt;
      const Value key = given != nullptr            ? *given
                        : birth.op == Op::kMakeList ? Value::integer(static_cast<int64_t>(i))
                                                    : Value::str(birth.keywords.at(i));
      if (std::ranges::count(mould.keys, key) > 0) return std::nullopt;
      mould.keys.push_back(key);
    }
    const bool suits = !mould.keys.empty() && mould.keys.size() <= kMostParts;
    return suits ? std::optional(std::move(mould)) : std::nullopt;
  }

  // Appends code that gives the register's value anywhere, with its places as its registers.
  bool write_fixed(Register r, Block& code) const {
    const Instruction* const source = uses_.writer(r);
    if (source == nullptr) return false;
    if (source->op == Op::kMove) return write_fixed(source->arguments[0], code);
    const bool is_fixed =
        source->op == Op::kConstant ||
        (source->op == Op::kLoad && program_.variables[source->index].role == Role::kConstant) ||
        (source->op == Op::kCallLibrary && source->name == Operation::kDatetimeTimedelta);
    Instruction copy = *source;
    for (Register& argument : copy.arguments) {
      if (!is_fixed || !write_fixed(argument, code)) return false;
      argument = code.back().result;
    }
    copy.result = code.size();
    copy.line = {};
    code.push_back(std::move(copy));
    return is_fixed;
  }

  // A birth must go straight to the variable, while its arguments still hold its parts.
  bool note_birth(std::span<const Instruction> code) {
    const Instruction& birth = code[0];
    const std::optional<Mould> mould = mould_of(birth);
    if (!mould || found_.mould.value_or(*mould) != *mould) return false;
    const std::vector<Register> parts = parts_given(birth);
    for (size_t i = 0; i < parts.size(); ++i) {
      Block fixed;
      if (!write_fixed(parts[i], fixed)) fixed.clear();
      if (!found_.mould) found_.fixed.push_back(fixed);
      if (encode(found_.fixed[i]) != encode(fixed)) found_.fixed[i].clear();
    }
    found_.mould = mould;
    Registers copies = {birth.result};
    for (const Instruction& step : code.subspan(1)) {
      if (is_access(step, Op::kStore) && !step.arguments.empty() &&
          copies.contains(step.arguments[0])) {
        births_[&step] = {&birth, std::move(copies)};
        return true;
      }
      const bool is_copy = step.op == Op::kMove && copies.contains(step.arguments[0]);
      is_copy ? void(copies.insert(step.result)) : void(copies.erase(step.result));
      if (step.op >= Op::kIf || step.result == birth.result ||
          std::ranges::count(birth.arguments, step.result) > 0) {
        break;
      }
    }
    return false;
  }

  bool note_births(std::span<const Instruction> block) {
    for (; !block.empty(); block = block.subspan(1)) {
      const Instruction& step = block[0];
      if (!std::ranges::all_of(step.blocks, [&](auto& inner) { return note_births(inner); }))
        return false;
      if (!holds(step.result) || step.op == Op::kMove || is_access(step, Op::kLoad)) continue;
      const bool gives_none = step.op == Op::kConstant && step.constant.kind() == Kind::kNone;
      found_.may_be_none |= gives_none;
      if (!gives_none && !(is_maker(step) && note_birth(block))) return false;
    }
    return true;
  }

  // The part that the instruction gets or sets.
  std::optional<size_t> part_used(const Instruction& step) const {
    const Mould& mould = *found_.mould;
    Value key;
    if (mould.maker == Op::kMakeObject) {
      if ((step.op == Op::kGetAttribute || step.op == Op::kSetAttribute) &&
          is_plain_attribute(program_, step.name)) {
        key = Value::str(step.name);
      }
    } else if (step.op == Op::kGetItem || step.op == Op::kSetItem) {
      if (const Value* const given = constant_in(step.arguments[1])) key = *given;
      if (mould.maker == Op::kMakeList && key.kind() == Kind::kInt && key.number() < 0)
        key = Value::integer(key.number() + std::ssize(mould.keys));
    }
    const size_t part = std::ranges::find(mould.keys, key) - mould.keys.begin();
    return part < mould.keys.size() ? std::optional(part) : std::nullopt;
  }

  const Value* class_constant(const Instruction& step) const {
    if (found_.mould->maker != Op::kMakeObject || step.op != Op::kGetAttribute ||
        !is_plain_attribute(program_, step.name)) {
      return nullptr;
    }
    const auto& constants = program_.classes[found_.mould->type].constants;
    const auto found = constants.find(step.name);
    return found == constants.end() ? nullptr : &found->second;
  }

  // Whether a copy will do for the first instruction's arguments: it is taken apart or logged, at
  // once, and nothing keeps it.
  bool takes_copies(std::span<const Instruction> code) const {
    const Instruction& step = code[0];
    if (step.op == Op::kEmit || (step.op == Op::kUnpack && found_.mould->maker == Op::kMakeList))
      return true;
    if ((!is_maker(step) && step.op != Op::kMakeTuple) || uses_.readers(step.result).size() != 1)
      return false;
    while (!(code = code.subspan(1)).empty()) {
      const Op op = code[0].op;
      if (&code[0] == uses_.readers(step.result)[0]) return op != Op::kUnpack && takes_copies(code);
      if (op > Op::kLoad && op != Op::kMakeTuple && !is_maker(code[0])) break;
    }
    return false;
  }

  bool only_tests_for_none(const Instruction& step) const {
    return step.op == Op::kCompare && step.name.has(kIdentifies) &&
           (is_none(step.arguments[0]) || is_none(step.arguments[1]));
  }

  bool note_use(std::span<const Instruction> code, const Registers& stale) {
    const Instruction& step = code[0];
    const auto held = std::ranges::count_if(step.arguments, [&](Register r) { return holds(r); });
    if (held == 0 || step.op == Op::kMove || only_tests_for_none(step) || births_.contains(&step))
      return true;
    const auto is_stale = [&](Register r) { return stale.contains(r); };
    if (held > 1 || std::ranges::any_of(step.arguments, is_stale)) return false;
    if (is_access(step, Op::kStore)) return true;
    if (const auto part = holds(step.arguments[0]) ? part_used(step) : std::nullopt) {
      if (step.op == Op::kSetAttribute || step.op == Op::kSetItem) found_.changed.insert(*part);
      return true;
    }
    if (step.op == Op::kIf) return found_.mould->maker != Op::kMakeObject;
    return class_constant(step) != nullptr || takes_copies(code);
  }

  // `stale` are the registers that may hold another object than the variable does.
  bool follow(std::span<const Instruction> block, Registers& stale) {
    for (; !block.empty(); block = block.subspan(1)) {
      const Instruction& step = block[0];
      if (!note_use(block, stale) || !follow_inside(step, stale)) return false;
      if (is_access(step, Op::kStore)) {
        stale = holders_;
        if (!step.arguments.empty()) stale.erase(step.arguments[0]);
        if (births_.contains(&step))
          std::erase_if(stale, [&](Register r) { return births_.at(&step).copies.contains(r); });
      } else if (holds(step.result)) {
        const bool is_other =
            is_maker(step) || (step.op == Op::kMove && stale.contains(step.arguments[0]));
        is_other ? void(stale.insert(step.result)) : void(stale.erase(step.result));
      }
      at_any_step_.insert(stale.begin(), stale.end());
      if (step.op == Op::kLeave || step.op == Op::kContinue)
        at_labels_[step.index].insert(stale.begin(), stale.end());
      if (step.op >= Op::kLeave && step.op <= Op::kStop && step.op != Op::kTry) stale.clear();
    }
    return true;
  }

  bool follow_inside(const Instruction& step, Registers& stale) {
    if (step.blocks.empty()) return true;
    if (step.op == Op::kIf || step.op == Op::kTry) {
      Registers other = stale;
      Registers outer = std::exchange(at_any_step_, stale);
      if (!follow(step.blocks[0], stale)) return false;
      if (step.op == Op::kTry) other = at_any_step_;
      at_any_step_.merge(outer);
      const bool suits = follow(step.blocks[1], other);
      stale.merge(other);
      return suits;
    }
    // The start and the end of a loop are taken for one place.
    Registers& around = at_labels_[step.index] = step.op == Op::kBlock ? Registers() : stale;
    for (size_t before = SIZE_MAX; std::exchange(before, around.size()) != around.size();) {
      if (!follow(step.blocks[0], stale)) return false;
      around.insert(stale.begin(), stale.end());
      stale = around;
      if (step.op == Op::kBlock) break;
    }
    return true;
  }

  Register add(Block& out, Instruction step) {
    step.result = (*registers_)++;
    return out.emplace_back(std::move(step)).result;
  }

  Register load_part(Block& out, size_t part) {
    return add(out, {.op = Op::kLoad, .index = static_cast<uint32_t>(first_ + part)});
  }

  void store_part(Block& out, size_t part, Register value) const {
    out.push_back({Op::kStore, kNoRegister, {value}, static_cast<uint32_t>(first_ + part)});
  }

  Register make_copy(Block& out) {
    const Mould& mould = *found_.mould;
    Instruction copy{.op = mould.maker, .index = mould.type};
    for (size_t part = 0; const Value& key : mould.keys) {
      if (mould.maker == Op::kMakeObject) copy.keywords.emplace_back(key.text());
      if (mould.maker == Op::kMakeDict)
        copy.arguments.push_back(add(out, {.op = Op::kConstant, .constant = key}));
      copy.arguments.push_back(load_part(out, part++));
    }
    return add(out, std::move(copy));
  }

  // A part that never changes is loaded once, with its variable. The code then reads as it would
  // without the object, which is how windows.cpp knows it.
  void load_lasting_parts(Block& out, Register holder) {
    if (found_.may_be_none || uses_.writer(holder) == nullptr || is_set_in_loop(holder)) return;
    std::map<size_t, Register> loaded;
    for (const Instruction* const use : uses_.readers(holder)) {
      const std::optional<size_t> part =
          use->arguments[0] == holder ? part_used(*use) : std::nullopt;
      if (!part || found_.changed.contains(*part) || !found_.fixed[*part].empty() ||
          use->result == kNoRegister || uses_.writer(use->result) != use) {
        continue;
      }
      if (!loaded.contains(*part)) loaded[*part] = load_part(out, *part);
      renamed_[use->result] = loaded[*part];
    }
  }

  // Then a part from an earlier turn may still be wanted.
  bool is_set_in_loop(Register holder) const {
    bool is_in_loop = false;
    for_each_instruction(function_.body, [&](const Instruction& outer) {
      if (outer.op != Op::kLoop && outer.op != Op::kForEach) return;
      for_each_instruction(outer.blocks[0],
                           [&](const Instruction& step) { is_in_loop |= step.result == holder; });
    });
    return is_in_loop;
  }

  void write_get(Block& out, Register result, size_t part) {
    if (found_.changed.contains(part) || found_.fixed[part].empty()) {
      load_part(out, part);
    } else {
      const Register first = *registers_;
      for (Instruction step : found_.fixed[part]) {
        std::ranges::for_each(step.arguments, [&](Register& r) { r += first; });
        add(out, std::move(step));
      }
    }
    out.back().result = result;
  }

  // False if the instruction is to stay, perhaps with other arguments.
  bool replace(const Instruction& step, Instruction& copy, Block& out) {
    if (const auto birth = births_.find(&step); birth != births_.end()) {
      for (size_t part = 0; const Register value : parts_given(*birth->second.maker))
        store_part(out, part++, renamed(value));
      return false;
    }
    if (holds(step.result) && is_maker(step)) {
      copy = {.op = Op::kConstant, .result = step.result, .constant = Value::boolean(true)};
      return false;
    }
    const auto held = std::ranges::find_if(copy.arguments, [&](Register r) { return holds(r); });
    if (held == copy.arguments.end() || step.op == Op::kMove || step.op == Op::kStore ||
        step.op == Op::kIf || step.op == Op::kCompare) {
      return false;
    }
    // The Python engine sees to a None.
    if (found_.may_be_none)
      out.push_back({.op = Op::kIf, .arguments = {*held}, .blocks = {{}, {{.op = Op::kStop}}}});
    if (const auto part = held == copy.arguments.begin() ? part_used(step) : std::nullopt) {
      if (step.op == Op::kSetAttribute || step.op == Op::kSetItem) {
        store_part(out, *part, copy.arguments.back());
      } else if (!renamed_.contains(step.result)) {
        write_get(out, step.result, *part);
      }
      return true;
    }
    if (const Value* const constant = class_constant(step)) {
      copy = {.op = Op::kConstant, .result = step.result, .constant = *constant};
      return false;
    }
    *held = make_copy(out);
    if (step.op == Op::kUnpack) out.back().op = Op::kMakeTuple;
    return false;
  }

  Register renamed(Register r) const { return renamed_.contains(r) ? renamed_.at(r) : r; }

  Block rewritten(const Block& block) {
    Block out;
    for (const Instruction& step : block) {
      Instruction copy = step;
      std::ranges::for_each(copy.arguments, [&](Register& r) { r = renamed(r); });
      if (replace(step, copy, out)) continue;
      for (size_t i = 0; i < step.blocks.size(); ++i)
        copy.blocks[i] = rewritten(step.blocks[i]);
      out.push_back(std::move(copy));
      if (is_access(step, Op::kLoad) && holds(step.result)) load_lasting_parts(out, step.result);
    }
    return out;
  }

  const Program& program_;
  const Function& function_;
  const VariableIndex variable_;
  Findings& found_;
  const RegisterUses uses_;
  Registers holders_;                           // All that may hold a value of the variable.
  std::map<const Instruction*, Birth> births_;  // By the store of each.
  std::map<uint32_t, Registers> at_labels_;
  Registers at_any_step_;
  VariableIndex first_ = 0;
  uint32_t* registers_ = nullptr;
  std::map<Register, Register> renamed_;
};

Value model_of(const Mould& mould) {
  std::vector<Value> items;
  for (const Value& key : mould.keys) {
    if (mould.maker != Op::kMakeList) items.push_back(key);
    items.push_back(Value::none());
  }
  const Kind kind = mould.maker == Op::kMakeObject ? Kind::kObject
                    : mould.maker == Op::kMakeDict ? Kind::kDict
                                                   : Kind::kList;
  return Value::of_items(kind, std::move(items), mould.type);
}

// `roots` are the functions that nothing calls.
void take_apart(RewrittenProgram& rewritten, VariableIndex variable,
                const std::set<FunctionIndex>& roots) {
  Program& program = rewritten.program;
  const Variable whole = program.variables[variable];
  Findings found;
  bool suits = whole.role == Role::kCarried || whole.role == Role::kPerKey;
  for (const Shape& shape : whole.type.shapes) {
    suits &= shape.kind == Kind::kUnbound || shape.kind == Kind::kNone;
    found.may_be_none |= shape.kind == Kind::kNone;
  }
  if (!suits) return;
  for (const FunctionIndex index : functions_of_pieces(program)) {
    for_each_instruction(program.functions[index].body, [&](const Instruction& step) {
      suits &= roots.contains(index) || (step.op != Op::kLoad && step.op != Op::kStore) ||
               step.index != variable;
    });
  }
  std::map<FunctionIndex, Uses> uses;
  for (const FunctionIndex index : roots)
    uses.try_emplace(index, program, program.functions[index], variable, found);
  if (!suits || !std::ranges::all_of(uses, [](auto& each) { return each.second.note_births(); }) ||
      !found.mould ||
      !std::ranges::all_of(uses, [](auto& each) { return each.second.note_accesses(); })) {
    return;
  }
  CW_PROBE("codegen.carry_in_parts");
  const VariableIndex first = program.variables.size();
  for (auto& [index, own] : uses) {
    Function& function = program.functions[index];
    function.body = own.rewritten(first, function.registers);
  }
  program.variables.resize(first + found.mould->keys.size(),
                           {.name = whole.name, .role = whole.role, .type = type_of(Value())});
  rewritten.parts[variable] = {first, model_of(*found.mould)};
}

}  // namespace

std::set<FunctionIndex> functions_of_pieces(const Program& program) {
  std::set<FunctionIndex> found = {program.body, program.finish.value_or(program.body)};
  if (program.closing) found.insert(program.closing->function);
  const auto note = [&](const Shape& shape) {
    if (shape.kind == Kind::kFunction &&
        static_cast<size_t>(shape.number) < program.functions.size()) {
      found.insert(shape.number);
    }
    return false;
  };
  for (const Variable& variable : program.variables)
    has_shape(variable.type, note);
  for (const Class& type : program.classes) {
    for (const auto& [name, function] : type.methods)
      found.insert(function);
    for (const auto& [name, function] : type.properties)
      found.insert(function);
    for (const auto& [name, value] : type.constants)
      has_shape(type_of(value), note);
  }
  for (const Function& function : program.functions) {
    for_each_instruction(function.body, [&](const Instruction& i) {
      if (i.op == Op::kCallFunction || i.op == Op::kMakeFunction) found.insert(i.index);
      has_shape(type_of(i.constant), note);
    });
  }
  return found;
}

void take_carry_apart(RewrittenProgram& rewritten) {
  Program& program = rewritten.program;
  if (program.carry().empty()) return;
  std::set<FunctionIndex> roots = {program.body, program.finish.value_or(program.body)};
  if (program.closing) roots.insert(program.closing->function);
  for (Function& function : program.functions)
    complete_births(program, function);
  for (const FunctionIndex index : roots)
    inline_factories(program, program.functions[index], program.functions[index].body);
  // A part may have parts.
  const size_t most = program.variables.size() + kMostInAll;
  for (VariableIndex i = 0; i < program.variables.size() && program.variables.size() < most; ++i)
    take_apart(rewritten, i, roots);
}

}  // namespace chunkwise::codegen
