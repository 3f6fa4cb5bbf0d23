// Writes the code that stands for a keyed container in a piece: see keyed.h.
#pragma once

#include "transform/containers.h"

namespace chunkwise::analysis {

// Whether the entries can be parted by the item at `position` in those keys that are tuples.
bool can_regroup(const Value& container, size_t position, std::span<const Class> classes);
class CellWriter {
 public:
  // Adds the cell's variables, and its sink if the container is used after the loop.
  CellWriter(Loop& loop, Cell& cell);

  // Does to the cell what `use` does to the container.
  void replace(const Use& use, Builder& out) const;
  // Emits the state of `key`, whose records have ended.
  void log(Builder& out, Register key) const;
  // Sets the state of `key`, whose records begin.
  void load(Builder& out, Register key) const;
  // Sets it to that in `cells`, one of SharedEntries, if `key` is there.
  void load_from(const Value& cells, Builder& out, Register key) const;

 private:
  void add_sink(const std::string& name);
  Register make_empty(Builder& out) const;

  Loop& loop_;
  Cell& cell_;
  Value entry_;
  std::optional<VariableIndex> factory_;
  std::optional<VariableIndex> at_entry_;
};

}  // namespace chunkwise::analysis
