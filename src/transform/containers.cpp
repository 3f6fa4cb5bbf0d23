#include "transform/containers.h"

#include <algorithm>

namespace chunkwise::analysis {

bool has_plain_leading_key(const Loop& loop) {
  const ColumnType type = loop.program.schema.columns[loop.program.schema.key[0]].type;
  return type != ColumnType::kFloat && type != ColumnType::kDecimal;
}

IndexSet leading_key_registers(const Loop& loop) {
  const ColumnIndex leading = loop.program.schema.key[0];
  IndexSet registers;
  if (!has_plain_leading_key(loop)) return registers;
  for (const Instruction* definition : sole_definitions(loop.body())) {
    if (definition != nullptr && definition->op == Op::kField && definition->index == leading) {
      registers.insert(definition->result);
    }
  }
  return registers;
}

bool is_set(const Value& container) {
  return container.kind() == Kind::kSet;
}

std::span<const Value> entries_of(const Value& container) {
  const auto items = container.items();
  return container.kind() == Kind::kDefaultDict ? items.first(items.size() - 1) : items;
}

Value emptied(const Value& container) {
  const auto factory = container.items().subspan(entries_of(container).size());
  return Value::of_items(container.kind(), {factory.begin(), factory.end()});
}

bool holds_mutable(const Value& value) {
  const Kinds mutables = kDicts | kinds_of(Kind::kList, Kind::kSet, Kind::kDeque, Kind::kObject);
  return std::ranges::any_of(value.items(), [&](const Value& item) {
    return (kinds_of(item.kind()) & mutables) != 0 || holds_mutable(item);
  });
}

Register make_default(const Value& factory, VariableIndex holder, Builder& out) {
  if (factory.kind() == Kind::kLibrary) return out.call(std::string(factory.text()), {});
  if (factory.kind() == Kind::kFunction && factory.items().empty()) {
    return out.value({.op = Op::kCallFunction, .index = static_cast<uint32_t>(factory.number())});
  }
  return out.value({.op = Op::kCall, .arguments = {out.load(holder)}});
}

void raise_key_error(Register key, Builder& out) {
  out.effect({.op = Op::kRaise, .arguments = {out.call("builtins.KeyError", {key})}});
}

}  // namespace chunkwise::analysis
