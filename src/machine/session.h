// All that one engine's compiled code works on. The helpers reach it through the Frame. One thread.
#pragma once

#include <deque>
#include <exception>
#include <vector>

#include "machine/boxes.h"
#include "machine/dictionaries.h"
#include "machine/lookahead.h"
#include "machine/machine.h"
#include "machine/memos.h"
#include "machine/period_tables.h"
#include "machine/searches.h"
#include "machine/selection.h"
#include "machine/sinks/key_index.h"
#include "machine/sinks/sink.h"
#include "machine/sinks/tallies.h"
#include "machine/word_indexes.h"

namespace chunkwise::codegen {

struct Session {
  // Gives up if a constant cannot be held.
  Session(const Program& program, const Manifest& manifest, const EngineInputs& inputs,
          Library& library);

  void set_variable(VariableIndex index, const Value& value, bool may_be_encoded);
  // Adds the cells that it is made from to `cells`.
  Value value_of(VariableIndex index, std::vector<Cell>& cells) const;
  // Forgets all calls.
  void clear_calls();
  // Keeps a container that is known by its address. False once there are too many, as when the
  // prologue makes one afresh each time.
  bool pin(Cell container);
  // Only between records.
  void collect_garbage();

  const Manifest& manifest;
  Frame frame;
  Machine machine;
  Dictionaries dictionaries;
  Searches searches{dictionaries, frame};
  PeriodTables periods{machine};
  WordIndexes word_indexes{machine};
  Selection selection;
  Lookahead lookahead;
  std::deque<SealedDict> sealed;
  std::vector<Cell> variables;
  std::vector<Cell> constants;
  std::vector<Cell> pinned;
  std::deque<NativeSink> sinks;
  std::deque<KeyIndex> indexes;
  std::deque<MemoTable> memos;
  std::optional<Tallies> tallies;
  // To throw once the kernel has returned: a sink's FoldFailed.
  std::exception_ptr fold_failure;
};

}  // namespace chunkwise::codegen
