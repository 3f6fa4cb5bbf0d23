// Cells to and from the encoding of Values. A long list then costs no allocation for each item.
#pragma once

#include "machine/machine.h"
#include "runtime/calls.h"

namespace chunkwise::codegen {

// As pushing Machine::to_value() would. It gives up where that does.
void push_box(const Machine& machine, Cell cell, EncodedValues& values);

// As Machine::to_cell() of what the bytes encode. Throws kCorrupt.
Cell from_box(Machine& machine, std::string_view bytes);

// A large dict of which a piece may look up only a few entries.
class SealedDict final : public SealedValues {
 public:
  // `bytes` must outlive it. `on_open` is given each value that it decodes.
  SealedDict(Machine& machine, std::string_view bytes, void (*on_open)(Cell));

  Cell dict() const { return dict_; }
  // A collection must keep these, even if it does not look into the dict.
  std::span<const Cell> opened() const { return opened_; }

  void open(Cell& value) noexcept override;

 private:
  Machine& machine_;
  const std::string_view bytes_;
  void (*on_open_)(Cell);
  Cell dict_;
  std::vector<Cell> opened_;
};

}  // namespace chunkwise::codegen
