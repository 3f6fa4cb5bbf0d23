// What an engine remembers about the entries of the current batch's text columns: their atoms, and
// the results of operations on them. All of it is filled in when first asked for.
#pragma once

#include <utility>
#include <vector>

#include "codegen/machine/machine.h"

namespace chunkwise::codegen {

class Dictionaries {
 public:
  Dictionaries(Machine& machine, const Manifest& manifest, Frame& frame);

  void begin_cursor();
  void begin_batch(const ColumnBatch& batch);
  void prepare_sweep();

  Cell read(ColumnIndex column, uint32_t code);
  // The first and last codes whose entry is `text`; if none is, a code that no row has.
  std::pair<uint32_t, uint32_t> codes_of(ColumnIndex column, Cell text);
  // Fills in the field among `arguments`, and runs the table's operation.
  Cell apply(size_t table, uint32_t code, std::span<Cell> arguments);

 private:
  struct Dictionary {
    uint64_t id = 0;
    std::vector<Atom*> atoms;
    std::vector<std::pair<Cell, std::pair<uint32_t, uint32_t>>> searches;
  };

  void reset(ColumnIndex column, size_t entries);
  Tag tag_of_column(ColumnIndex column) const;
  Cell apply_in_place(const EntryTablePlan& plan, std::string_view text, std::span<Cell> arguments);

  Machine& machine_;
  const Manifest& manifest_;
  Frame& frame_;
  std::vector<ColumnIndex> text_columns_;
  std::vector<Dictionary> dictionaries_;  // By column.
  std::vector<Atom**> atom_arrays_;       // Likewise.
  std::vector<std::vector<Cell>> tables_;
};

}  // namespace chunkwise::codegen
