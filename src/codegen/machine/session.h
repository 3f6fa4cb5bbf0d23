// All that one engine's compiled code works on. The helpers reach it through the Frame. One thread.
#pragma once

#include <deque>
#include <exception>
#include <vector>

#include "codegen/machine/key_index.h"
#include "codegen/machine/machine.h"
#include "codegen/machine/selection.h"
#include "codegen/machine/sink.h"

namespace chunkwise::codegen {

struct Session {
  // Gives up if a constant cannot be held.
  Session(const Program& program, const Manifest& manifest, const EngineInputs& inputs,
          Library& library);

  // Forgets all calls.
  void clear_calls();
  // Only between records.
  void collect_garbage();

  void begin_batch(const ColumnBatch& batch);
  Cell read_text(ColumnIndex column, uint32_t code);

  // A text column's entries as atoms, interned when first read.
  struct Dictionary {
    uint64_t id = 0;
    std::vector<Atom*> atoms;
  };

  const Manifest& manifest;
  Frame frame;
  Machine machine;
  Selection selection;
  uint64_t clock = 0;  // The next tick.
  std::vector<Cell> variables;
  std::vector<Cell> constants;
  std::deque<NativeSink> sinks;
  std::deque<KeyIndex> indexes;
  std::vector<ColumnIndex> text_columns;
  std::vector<Dictionary> dictionaries;  // By column.
  std::vector<Atom**> texts;             // Likewise.
  std::exception_ptr fold_failure;       // Why the code stopped, if a sink threw FoldFailed.
};

}  // namespace chunkwise::codegen
