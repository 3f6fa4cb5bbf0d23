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

// The items of its Value from one part to the next.
size_t stride_of(const PartsPlan& plan) {
  return plan.model.kind() == Kind::kList ? 1 : 2;
}

void set_parts(Session& session, VariableIndex index, const PartsPlan& plan, const Value& value) {
  const std::span<const Value> model = plan.model.items();
  const bool is_there = value.bound() && value.kind() != Kind::kNone;
  if (is_there && (value.kind() != plan.model.kind() || value.number() != plan.model.number() ||
                   value.items().size() != model.size())) {
    give_up();
  }
  session.variables[index] = is_there ? Cell::boolean(true) : session.machine.to_cell(value);
  const size_t stride = stride_of(plan);
  for (size_t i = 0; i < model.size(); i += stride) {
    if (is_there && stride > 1 && value.items()[i] != model[i]) give_up();
    session.set_variable(plan.first + i / stride,
                         is_there ? value.items()[i + stride - 1] : Value(), false);
  }
}

}  // namespace

Session::Session(const Program& program, const Manifest& manifest, const EngineInputs& inputs,
                 Library& library)
    : manifest(manifest),
      machine(program, manifest, library, frame.end),
      dictionaries(machine, manifest, frame),
      variables(manifest.variable_tags.size()) {
  for (VariableIndex i = 0; i < program.variables.size(); ++i) {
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
  const std::vector<Variable>& declared = machine.program().variables;
  if (const auto plan = manifest.parts.find(index); plan != manifest.parts.end()) {
    set_parts(*this, index, plan->second, value);
  } else if (!may_be_encoded || !is_encoded(declared[index], value)) {
    variables[index] = machine.to_cell(value);
  } else if (declared[index].is_read_by_key) {
    const bool trusts = declared[index].role == Role::kConstant && !machine.program().walks_sets;
    variables[index] =
        sealed.emplace_back(machine, value.text(), trusts ? trust_set_order : nullptr).dict();
  } else {
    variables[index] = from_box(machine, value.text());
  }
}

Value Session::value_of(VariableIndex index, std::vector<Cell>& cells) const {
  const auto found = manifest.parts.find(index);
  if (found == manifest.parts.end() || variables[index].tag != Tag::kBool)
    return machine.to_value(cells.emplace_back(variables[index]));
  const PartsPlan& plan = found->second;
  std::vector<Value> items(plan.model.items().begin(), plan.model.items().end());
  const size_t stride = stride_of(plan);
  for (size_t i = 0; i < items.size(); i += stride)
    items[i + stride - 1] = value_of(plan.first + i / stride, cells);
  return Value::of_items(plan.model.kind(), std::move(items), plan.model.number());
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
