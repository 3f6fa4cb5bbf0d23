#include "machine/sinks/passing_keys.h"

#include <algorithm>

#include "base/key.h"

namespace chunkwise::codegen {
namespace {

// Whether the register only ever holds the leading key, the one before it, or a tuple with one.
bool holds_leading_key(const Program& program, const Function& function, Register source) {
  std::vector<const Instruction*> definitions;
  for_each_instruction(function.body, [&](const Instruction& step) {
    if (step.result == source) definitions.push_back(&step);
  });
  if (definitions.size() != 1 || source < function.captures + function.parameters) return false;
  const Instruction& step = *definitions.front();
  if (step.op == Op::kField) return step.index == program.schema.key[0];
  if (step.op == Op::kLoad) return step.index == program.current_key;
  return step.op == Op::kMakeTuple && std::ranges::any_of(step.arguments, [&](Register item) {
           return item < source && holds_leading_key(program, function, item);
         });
}

// With several calls, the leading key could be in a different part of each one's keys.
bool has_passing_keys(const Program& program, SinkIndex sink) {
  const uint32_t keys = program.sinks[sink].keys;
  size_t calls = 0;
  bool passes = true;
  for (const Function& function : program.functions) {
    const bool is_last = program.finish && &function == &program.functions[*program.finish];
    const bool is_body = &function == &program.functions[program.body];
    for_each_instruction(function.body, [&](const Instruction& emit) {
      if (emit.op != Op::kEmit || emit.index != sink) return;
      passes = passes && (is_last || (is_body && ++calls == 1)) &&
               std::ranges::any_of(std::span(emit.arguments).first(keys), [&](Register key) {
                 return holds_leading_key(program, function, key);
               });
    });
  }
  return passes;
}

}  // namespace

PassingKeys::PassingKeys(const Program& program, const Manifest& manifest)
    : schema_(program.schema) {
  const std::vector<ColumnIndex> columns = program.columns();
  if (!std::ranges::binary_search(columns, schema_.key[0])) return;
  for (size_t i = 0; i < manifest.indexes.size(); ++i) {
    const SinkIndex sink = manifest.indexes[i].sink;
    if (has_passing_keys(program, sink)) watched_.push_back({i, sink});
  }
}

void PassingKeys::clear() {
  last_key_.clear();
  for (Watched& each : watched_)
    each.groups = 0;
}

void PassingKeys::advance(const ColumnBatch& batch, size_t end, const Frame& frame,
                          std::deque<KeyIndex>& indexes) {
  if (watched_.empty()) return;
  const Column& leading = schema_.columns[schema_.key[0]];
  Bytes key;
  append_key_field(key, leading, batch.columns[schema_.key[0]].field(leading.type, end - 1));
  for (Watched& each : watched_) {
    if (key != last_key_) indexes[each.index].forget_below(each.groups);
    each.groups = static_cast<uint32_t>(frame.sinks[each.sink].groups);
  }
  last_key_ = std::move(key);
}

}  // namespace chunkwise::codegen
