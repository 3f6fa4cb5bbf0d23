// A large constant dict or set with str keys, which is looked into where its encoding lies. Every
// worker of a cluster gets one, and most look up few of its keys. So none is interned, and a value
// is decoded when it is first found. One thread.
#pragma once

#include <deque>
#include <memory>

#include "codegen/machine/machine.h"

namespace chunkwise::codegen {

// Whether the program does nothing with the variable but test it for keys and get their values.
bool is_only_probed(const Program& program, VariableIndex variable);

class ProbedTable {
 public:
  // Null unless `bytes`, which must outlive it, encode a dict or a set whose keys are all strs.
  // `on_open` is given each value that it decodes. Throws kCorrupt.
  static std::unique_ptr<ProbedTable> of(Machine& machine, std::string_view bytes,
                                         void (*on_open)(Cell));

  // It has no entries of its own, and only find() and find_exact() see into it.
  Cell table() const { return table_; }
  // A collection must keep these.
  std::span<const Cell> opened() const { return objects_; }

  // Null if it lacks the key. The cell is a kFailed one if the value cannot be held.
  Cell* find(std::string_view key) noexcept;

 private:
  struct Slot {
    uint32_t check = 0;   // Of the key's hash.
    uint32_t offset = 0;  // Of the key. Zero in an empty slot.
    Cell* value = nullptr;
  };

  ProbedTable(Machine& machine, std::string_view bytes, void (*on_open)(Cell))
      : machine_(machine), bytes_(bytes), on_open_(on_open) {}

  Cell open(std::string_view value) noexcept;

  Machine& machine_;
  const std::string_view bytes_;
  void (*on_open_)(Cell);
  Cell table_;
  std::vector<Slot> slots_;
  std::deque<Cell> values_;  // Compiled code keeps their addresses.
  std::vector<Cell> objects_;
};

}  // namespace chunkwise::codegen
