#include "program/births.h"

#include <algorithm>

namespace chunkwise {
namespace {

// By register.
struct Counts {
  Counts(std::span<const Instruction> code, size_t registers)
      : reads(registers), writes(registers) {
    for_each_instruction(code, [&](const Instruction& step) {
      std::ranges::for_each(step.arguments, [&](Register r) { ++reads[r]; });
      if (step.result != kNoRegister) ++writes[step.result];
    });
  }

  std::vector<uint32_t> reads;
  std::vector<uint32_t> writes;
};

// Takes the access into the kMakeObject `birth`, or writes a move in its place. False if it cannot.
bool absorb(const Instruction& access, Instruction& birth, Block& before) {
  const size_t place =
      std::ranges::find(birth.keywords, access.name.text()) - birth.keywords.begin();
  const bool is_there = place < birth.keywords.size();
  if (access.op == Op::kGetAttribute) {
    if (is_there) before.push_back({Op::kMove, access.result, {birth.arguments[place]}});
    return is_there;
  }
  if (!is_there) {
    birth.keywords.push_back(access.name);
    birth.arguments.emplace_back();
  }
  birth.arguments[place] = access.arguments[1];
  return true;
}

// Moves the kMakeObject at `first` past the accesses that follow it.
void complete(const Program& program, const Function& function, Block& block,
              Block::iterator first) {
  const Counts everywhere(function.body, function.registers);
  const Counts later({first, block.end()}, function.registers);
  // So no path that misses the birth can come to a use.
  const auto is_local = [&](Register r) {
    return r != kNoRegister && r >= function.captures + function.parameters &&
           everywhere.writes[r] == 1 && later.reads[r] == everywhere.reads[r];
  };
  if (!is_local(first->result)) return;
  Block birth = {*first};  // And then the moves that copy it.
  const auto is_object = [&](Register r) {
    return std::ranges::count(birth, r, &Instruction::result) > 0;
  };
  Block before;
  bool has_absorbed = false;
  auto next = first + 1;
  for (; next != block.end(); ++next) {
    const Counts own({next, 1}, function.registers);
    if (std::ranges::any_of(birth[0].arguments, [&](Register r) { return own.writes[r] > 0; }))
      break;
    const bool is_access = next->op == Op::kGetAttribute ||
                           (next->op == Op::kSetAttribute && next->result == kNoRegister &&
                            !is_object(next->arguments[1]));
    if (std::ranges::none_of(birth, [&](auto& each) { return own.reads[each.result] > 0; })) {
      before.push_back(*next);
    } else if (next->op == Op::kMove && is_local(next->result)) {
      birth.push_back(*next);
    } else if (is_access && is_plain_attribute(program, next->name) &&
               absorb(*next, birth[0], before)) {
      has_absorbed = true;
    } else {
      break;
    }
  }
  if (!has_absorbed) return;
  before.insert(before.end(), birth.begin(), birth.end());
  block.insert(block.erase(first, next), before.begin(), before.end());
}

// The last birth goes first, so that none is moved to where it would be met again.
void complete_in(const Program& program, const Function& function, Block& block) {
  for (ptrdiff_t i = std::ssize(block); i-- > 0;) {
    for (Block& inner : block[i].blocks)
      complete_in(program, function, inner);
    if (block[i].op != Op::kMakeObject) continue;
    const Class& type = program.classes[block[i].index];
    if (!type.frozen && (type.kind == ClassKind::kPlain || type.kind == ClassKind::kDataclass))
      complete(program, function, block, block.begin() + i);
  }
}

}  // namespace

bool is_plain_attribute(const Program& program, const std::string& name) {
  return std::ranges::none_of(program.classes, [&](const Class& type) {
    return type.properties.contains(name) || type.methods.contains("__setattr__") ||
           type.methods.contains("__getattribute__");
  });
}

void complete_births(const Program& program, Function& function) {
  complete_in(program, function, function.body);
}

}  // namespace chunkwise
