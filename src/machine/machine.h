// What compiled code runs on: a heap, and the operations that it does not do inline. An operation
// is tried as a builtin written here, and then given to CPython if it is pure. One thread.
#pragma once

#include <map>
#include <memory>
#include <new>
#include <span>
#include <vector>

#include "machine/abi.h"
#include "machine/decimal_context.h"
#include "machine/heap.h"
#include "machine/text/characters.h"
#include "machine/text/patterns.h"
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
  TextUse use = TextUse::kKept;  // Of the result.

  // The positional arguments.
  size_t size() const { return arguments.size() - operation.keywords.size(); }
  Cell operator[](size_t position) const { return arguments[position]; }
  // Whether it has `least` to `most` positional arguments, and no keywords.
  bool takes(size_t least, size_t most) const {
    return operation.keywords.empty() && size() >= least && size() <= most;
  }
  bool takes(size_t count) const { return takes(count, count); }
  // Unbound if it was not passed.
  [[gnu::always_inline]] Cell keyword(std::string_view name) const {
    for (size_t i = 0; i < operation.keywords.size(); ++i) {
      if (operation.keywords[i] == name) return arguments[size() + i];
    }
    return {};
  }
  [[gnu::always_inline]] bool only_keywords(std::initializer_list<std::string_view> names) const {
    size_t listed = 0;
    for (const std::string_view name : names)
      listed += keyword(name).bound() ? 1 : 0;
    return listed == operation.keywords.size();
  }
};

// Returns kDeclined, having changed nothing, for arguments that it does not handle. Its result may
// be a loose str.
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
  // Of its class, as strs.
  std::span<const Cell> field_names(Cell object) const {
    return field_names_[object_of(object).number];
  }
  Heap& heap() { return heap_; }

  // A failed allocation may leave anything half changed, so nothing here may be used again. Where
  // its exception cannot pass, as through compiled code, spoil() stands for it, and ends the
  // kernel.
  void spoil() noexcept {
    is_spoiled_ = true;
    alarm_ = 0;
  }
  void require_sound() const {
    if (is_spoiled_) throw std::bad_alloc();
  }

  // Runs one of the manifest's operations. May return a kFailed cell in place of raising.
  Cell apply(uint32_t operation, std::span<const Cell> arguments);
  // The same for one that reads_text(). Its arguments may be loose, and so may its result, unless
  // the code keeps that.
  Cell apply_to_text(uint32_t index, std::span<Cell> arguments) {
    const Operation& operation = operations_[index];
    const Call call{*this, *operation.instruction, arguments, operation.use};
    for (const Builtin builtin : operation.text_builtins) {
      const Cell result =
          heap_.with_scratch(call.use == TextUse::kKept, [&] { return builtin(call); });
      if (result.bound()) return result;
    }
    for (Cell& argument : arguments)
      argument = heap_.kept(argument);
    return apply(index, arguments);
  }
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

  // Marks what the machine itself holds and remembers, but forgets what is large.
  void prepare_sweep();

  const DecimalContext& decimal_context() {
    if (!decimal_context_) decimal_context_ = DecimalContext::read(library_.decimal_context());
    return *decimal_context_;
  }
  Characters characters{*this};
  Patterns patterns{*this};

 private:
  struct Operation {
    const Instruction* instruction = nullptr;
    std::vector<Builtin> builtins;
    std::vector<Builtin> text_builtins;
    TextUse use = TextUse::kKept;
  };
  struct Memo {
    static constexpr size_t kMaxArguments = 4;
    const Instruction* operation = nullptr;
    std::array<Cell, kMaxArguments> arguments;
    Cell result;
  };

  static Operation resolve(const Instruction& instruction);
  Cell run(const Operation& operation, std::span<const Cell> arguments);
  Cell ask_library(const Call& call);
  Cell object_to_cell(const Value& value);

  const Program& program_;
  Library& library_;
  int64_t& alarm_;
  bool is_spoiled_ = false;
  Heap heap_;
  std::optional<DecimalContext> decimal_context_;
  std::vector<Operation> operations_;
  std::vector<std::vector<Cell>> field_names_;  // By class. They are kept for good.
  std::map<std::string, std::pair<Instruction, Operation>, std::less<>> library_calls_;
  std::vector<Memo> memos_;  // Direct-mapped.
  std::vector<Memo*> filled_memos_;
  std::vector<std::pair<Cell, Cell>> opened_;  // By box: the last bytes, and their value.
  std::map<std::pair<int64_t, std::string>, Cell> enum_members_;
};

}  // namespace chunkwise::codegen
