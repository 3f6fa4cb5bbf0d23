#include "machine/session.h"

#include <algorithm>

#include "base/probe.h"
#include "machine/table.h"
#include "program/value_head.h"

namespace chunkwise::codegen {
namespace {

// Sets that come straight from CPython list their items in its order. Those of a carry may not.
void trust_set_order(Cell cell) {
  if (is(cell, kSequences)) std::ranges::for_each(sequence_of(cell).cells(), trust_set_order);
  if (!is(cell, kTables)) return;
  table_of(cell).in_python_order = true;
  for_each_entry(table_of(cell), [](Cell, Cell value) { trust_set_order(value); });
}

}  // namespace

Session::Session(const Program& program, const Manifest& manifest, const EngineInputs& inputs,
                 Library& library)
    : manifest(manifest),
      machine(program, manifest, library, frame.end),
      dictionaries(machine, manifest, frame),
      variables(program.variables.size()) {
  for (VariableIndex i = 0; i < variables.size(); ++i) {
    if (program.variables[i].role == Role::kConstant) set_variable(i, inputs.values.at(i), true);
  }
  machine.heap().keep_for_good();
  for (const Value& constant : manifest.constants)
    constants.push_back(machine.to_cell(constant));
  // Those that such a program goes through come from a held collection, as their members came.
  if (!program.walks_sets) std::ranges::for_each(variables, trust_set_order);
  for (SinkIndex i = 0; i < program.sinks.size(); ++i) {
    sinks.emplace_back(machine, dictionaries, manifest, frame, i, inputs.sinks.at(i));
  }
  for (size_t i = 0; i < manifest.indexes.size(); ++i) {
    indexes.emplace_back(frame.indexes[i], manifest.indexes[i].words);
  }
  for (size_t i = 0; i < manifest.memos.size(); ++i)
    memos.emplace_back(frame.memos.at(i), manifest.memos[i].keys.size());
  tallies.emplace(*this);
  machine.heap().meter.watch(frame.line);
  frame.session = this;
  frame.variables = variables.data();
  frame.constants = constants.data();
}

void Session::set_variable(VariableIndex index, const Value& value, bool may_be_encoded) {
  const Variable& variable = machine.program().variables[index];
  if (!may_be_encoded || !is_encoded(variable, value)) {
    variables[index] = machine.to_cell(value);
  } else if (variable.is_read_by_key) {
    const bool trusts = variable.role == Role::kConstant && !machine.program().walks_sets;
    variables[index] =
        sealed.emplace_back(machine, value.text(), trusts ? trust_set_order : nullptr).dict();
  } else {
    variables[index] = from_box(machine, value.text());
  }
}

void Session::clear_calls() {
  for (NativeSink& sink : sinks)
    sink.clear();
  for (KeyIndex& index : indexes)
    index.clear();
  tallies->clear();
  frame.clock = 0;
  fold_failure = nullptr;
}

bool Session::pin(Cell container) {
  constexpr size_t kMostPinned = 256;
  if (std::ranges::find(pinned, container) != pinned.end()) return true;
  if (!is(container, kCompounds) || pinned.size() == kMostPinned) return false;
  pinned.push_back(container);
  return true;
}

void Session::collect_garbage() {
  CW_PROBE("codegen.collection");
  Heap& heap = machine.heap();
  heap.mark(variables);
  heap.mark(constants);
  heap.mark(pinned);
  for (const SealedDict& dict : sealed)
    heap.mark(dict.opened());
  for (NativeSink& sink : sinks)
    sink.prepare_sweep();
  for (const MemoTable& memo : memos)
    memo.mark(heap);
  periods.mark();
  dictionaries.prepare_sweep();
  machine.prepare_sweep();
  heap.sweep();
}

}  // namespace chunkwise::codegen
