// The instructions of a loop over the table: structured, three-address, with Python's semantics.
//
// A register holds a reference to a Python value and may be assigned more than once. Reading one
// that is unset raises UnboundLocalError. State that outlives a record is only in variables.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/fields.h"
#include "program/name.h"
#include "program/value.h"

namespace chunkwise {

using Register = uint32_t;
using VariableIndex = uint32_t;
using FunctionIndex = uint32_t;
using SinkIndex = uint32_t;

inline constexpr Register kNoRegister = UINT32_MAX;

// Below, a0, a1, ... are an instruction's arguments.
enum class Op : uint8_t {
  kConstant,  // `constant`, which is immutable.
  kMove,      // a0.
  kField,     // Column `index` of the current record.
  kRecord,    // The current record, with the program's record_columns.
  kLoad,      // Variable `index`. Raises if it is unbound.
  kStore,     // Variable `index` = a0. Without an argument, unbinds it.
  kIsBound,   // Whether variable `index` has a value.

  kUnary,    // `name` is "-", "+", "~", "not", or "bool" for the truth of a0.
  kBinary,   // a0 `name` a1: + - * / // % ** << >> & | ^
  kInPlace,  // As kBinary, for `+=` and the like: it may change a0, and yields the new value.
  kCompare,  // a0 `name` a1: == != < <= > >= is "is not" in "not in"

  kGetItem,       // a0[a1]. On a defaultdict this may insert.
  kSetItem,       // a0[a1] = a2.
  kDeleteItem,    // del a0[a1].
  kGetAttribute,  // a0.`name`.
  kSetAttribute,  // a0.`name` = a1.
  kUnpack,        // A tuple of exactly `index` items from iterable a0, or ValueError.

  kMakeTuple,
  kMakeList,
  kMakeSet,
  kMakeDict,      // key, value, key, value, ...
  kMakeSlice,     // a0:a1:a2.
  kMakeObject,    // An instance of class `index`, with attributes `keywords` set to the arguments.
  kMakeFunction,  // Function `index`, with the arguments as its captures.
  kFormat,        // format(a0, a1), after the conversion in `name`: "", "r", "s" or "a".
  kConcatenate,   // Of strs.
  kUnbox,         // A fresh copy of the value that the bytes a0 encode, as box `index` describes.
  kMakeRecord,    // A record of the job's table, whose columns `keywords` are the arguments.
  // The current record's column that the str a0 names; or that of the record a1, whose columns are
  // the tuple `constant`. Any other name stops. The analysis leaves none.
  kFieldByName,
  // The float a1 plus a leaf of each tree in the table a0 (program/forest.h), given the features
  // a2, a3, ... Raises unless each is None, or a number that a float holds exactly.
  kDecide,

  // The last keywords.size() arguments of a call are passed by keyword.
  kCallLibrary,   // `name`, such as "builtins.max" or "datetime.datetime.fromtimestamp".
  kCallMethod,    // a0.`name`(a1, ...).
  kCallFunction,  // Function `index`, on its captures and then its parameters.
  kCall,          // a0(a1, ...).

  // A label (`index`) is unique among the constructs that enclose it.
  kIf,        // blocks[0] if a0 is true, else blocks[1].
  kBlock,     // blocks[0], labelled.
  kLoop,      // blocks[0] for ever, labelled.
  kForEach,   // blocks[0] with `result` set to each item of a0, labelled.
  kLeave,     // Goes on after the construct with label `index`.
  kContinue,  // Goes on with the next turn of the loop with label `index`.
  kReturn,    // From this function, with a0 or None. In the body, goes on to the next record.
  kTry,       // blocks[0]; on an instance of any argument, blocks[1] with `result` set to it.
  kRaise,     // a0.

  // The driver must run this record itself: it breaks or returns from the loop, or does something
  // that pieces do not. An exception that leaves the body means the same. No kTry catches it.
  kStop,

  // Logs a call of sink `index`: its keys, then its operands, as they are at this moment.
  kEmit,
  // In the handler of a kSum sink, whose first operand stands for one addend or many: a0 plus each
  // of a1 in turn. With one argument, their sum starting from the first of them.
  kAddAll,
};

struct SourceLine {
  uint32_t file = 0;  // Into the program's files.
  uint32_t line = 0;

  auto operator<=>(const SourceLine&) const = default;
  CW_FIELDS(file, line)
};

struct Instruction;
using Block = std::vector<Instruction>;

struct Instruction {
  Op op = Op::kMove;
  Register result = kNoRegister;  // May be left out where the value is not wanted.
  std::vector<Register> arguments;
  uint32_t index = 0;
  Name name;
  std::vector<std::string> keywords;
  Value constant;
  std::vector<Block> blocks;
  SourceLine line;

  void save(Encoder& encoder) const;
  void load(Decoder& decoder);
};

// Its first registers hold its captures, then its parameters.
struct Function {
  std::string name;
  uint32_t captures = 0;
  uint32_t parameters = 0;
  uint32_t registers = 0;
  Block body;
  // It stands for one callable that the job held at loop entry, so its index is its identity. Any
  // other is a new object each time that it is made.
  bool is_live = false;

  Register new_register() { return registers++; }

  CW_FIELDS(name, captures, parameters, registers, body, is_live)
};

// Calls `visit` on every instruction, a parent before its blocks.
template <class BlockType, class Visitor>
void for_each_instruction(BlockType& block, Visitor&& visit) {
  for (auto& instruction : block) {
    visit(instruction);
    for (auto& inner : instruction.blocks) {
      for_each_instruction(inner, visit);
    }
  }
}

}  // namespace chunkwise
