// What compiled code runs on: a heap, and the operations that it does not do inline. An operation
// is tried as a builtin written here, and then given to CPython if it is pure. One thread.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "codegen/abi.h"
#include "codegen/machine/heap.h"
#include "codegen/machine/operations/patterns.h"
#include "runtime/engine.h"

namespace chunkwise::codegen {

class Machine;

// How deep values may nest. It also ends the walk of a cycle.
inline constexpr int kMaxNesting = 64;

// One use of an operation. The receiver of a method is its first argument.
struct Call {
  Machine& machine;
  const Instruction& operation;
  std::span<const Cell> arguments;

  // The positional arguments.
  size_t size() const { return arguments.size() - operation.keywords.size(); }
  Cell operator[](size_t position) const { return arguments[position]; }
  // Whether it has `least` to `most` positional arguments, and no keywords.
  bool takes(size_t least, size_t most) const {
    return operation.keywords.empty() && size() >= least && size() <= most;
  }
  bool takes(size_t count) const { return takes(count, count); }
  // Unbound if it was not passed.
  Cell keyword(std::string_view name) const;
  bool only_keywords(std::initializer_list<std::string_view> names) const;
};

// Returns kDeclined, having changed nothing, for arguments that it does not handle.
using Builtin = Cell (*)(const Call& call);
inline constexpr Cell kDeclined;

class Machine {
 public:
  Machine(const Program& program, const Manifest& manifest, Library& library, int64_t& alarm);

  const Program& program() const { return program_; }
  bool is_live_function(Cell cell) const {
    return cell.tag == Tag::kFunction && program_.functions[object_of(cell).number].is_live;
  }
  const Class& class_of(Cell object) const { return program_.classes[object_of(object).number]; }
  Heap& heap() { return heap_; }

  // Runs one of the manifest's operations. May return a kFailed cell in place of raising.
  Cell apply(uint32_t operation, std::span<const Cell> arguments);
  // The same by builtins alone, with no memo. kDeclined if there is none for it.
  Cell apply_builtin(uint32_t operation, std::span<const Cell> arguments);
  // Calls a function of the standard library with positional arguments.
  Cell call_library(Cell function, std::span<const Cell> arguments);
  // Asks CPython, unless it has been asked before.
  Cell evaluate(const Call& call);

  // Mutable parts are copied both ways. These give up on what the other side cannot hold.
  Cell to_cell(const Value& value);
  Value to_value(Cell cell, int depth = 0) const;
  // Gives up if they reach one mutable object twice, which Values could not show. They must have
  // passed to_value(), which rules out cycles.
  void require_trees(std::span<const Cell> roots) const;
  Value to_tree(Cell cell) const;  // Both of the above.
  // What a kUnbox of the program's box `index` gives.
  Cell open(uint32_t index, Cell bytes);
  // A cell that later changes to `cell` leave as it is.
  Cell snapshot(Cell cell, bool must_be_tree = false);

  // Marks what the machine itself holds and remembers, but forgets what is large or not worth its
  // room.
  void prepare_sweep();

  // What CPython has answered about the job's decimal context.
  struct DecimalContext {
    std::optional<bool> is_roomy;
    std::optional<bool> is_usual;
  };
  DecimalContext decimal_context;
  Patterns patterns;

 private:
  struct Operation {
    const Instruction* instruction = nullptr;
    std::vector<Builtin> builtins;
    bool on_text = false;  // Worth remembering even when a builtin does it, if arguments repeat.
    uint32_t calls = 0;    // Since its memo was last judged.
    uint32_t misses = 0;
    uint32_t calls_without_memo = 0;  // Still to come.
  };
  struct Memo {
    static constexpr size_t kMaxArguments = 4;
    const Instruction* operation = nullptr;
    std::array<Cell, kMaxArguments> arguments;
    Cell result;
    bool dear = false;  // CPython was asked.
    bool used = false;  // Again, since the last sweep.
  };

  static Operation resolve(const Instruction& instruction);
  Cell run(const Operation& operation, std::span<const Cell> arguments);
  Cell run_on_text(Operation& operation, std::span<const Cell> arguments);
  Cell ask_library(const Call& call);
  template <class Compute>
  Cell memoised(const Call& call, Compute compute);
  Cell object_to_cell(const Value& value);

  const Program& program_;
  Library& library_;
  Heap heap_;
  std::vector<Operation> operations_;
  std::map<std::string, std::pair<Instruction, Operation>, std::less<>> library_calls_;
  std::vector<Memo> memos_;  // Direct-mapped.
  std::vector<Memo*> filled_memos_;
  std::vector<std::pair<Cell, Cell>> opened_;  // By box: the last bytes, and their value.
  uint64_t library_calls_made_ = 0;
  std::map<std::pair<int64_t, std::string>, Cell> enum_members_;
};

}  // namespace chunkwise::codegen
