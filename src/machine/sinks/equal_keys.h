// Numbers a sink's groups where words do not tell its keys apart, as with 1 and 1.0, two spellings
// of a Decimal, or tuples that are objects. It compares cells, as the machine's dicts do, until it
// meets a key that those give up on. From then on it compares Values.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "machine/abi.h"
#include "machine/machine.h"
#include "runtime/group_index.h"

namespace chunkwise::codegen {

class EqualKeys {
 public:
  EqualKeys(Machine& machine, std::span<const Form> forms);

  // `keys` are the cells of the forms. A new group gets the next number. Throws CannotFold and
  // Raised.
  uint32_t insert(std::span<const Cell> keys);
  void clear();
  void mark() const { machine_.heap().mark(cells_); }

 private:
  uint32_t insert_cells(std::span<const Cell> keys);
  uint32_t insert_values(std::span<const Cell> keys);
  // Uses up the front of `cells`.
  Value make_value(const Form& form, std::span<const Cell>& cells) const;

  Machine& machine_;
  const std::span<const Form> forms_;
  const bool starts_with_cells_;
  std::vector<Cell> cells_;  // Each group's, one after another.
  GroupSlots slots_;
  std::optional<GroupIndex> values_;
  std::vector<Value> scratch_;
};

}  // namespace chunkwise::codegen
