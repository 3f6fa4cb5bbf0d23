#include "codegen/machine/probed_table.h"

#include <bit>
#include <set>

#include "base/checksum.h"
#include "codegen/machine/boxes.h"
#include "program/operation_ids.h"
#include "program/value_head.h"

namespace chunkwise::codegen {
namespace {

bool probes(const Instruction& step, size_t argument) {
  if (step.op == Op::kCompare) {
    return argument == 1 && (step.name == Operation::kIn || step.name == Operation::kNotIn);
  }
  return argument == 0 &&
         (step.op == Op::kGetItem || (step.op == Op::kCallMethod && step.name == Operation::kGet));
}

}  // namespace

bool is_only_probed(const Program& program, VariableIndex variable) {
  bool holds = true;
  for (const Function& function : program.functions) {
    std::set<Register> loaded;
    for_each_instruction(function.body, [&](const Instruction& step) {
      if (step.op == Op::kLoad && step.index == variable) loaded.insert(step.result);
    });
    for_each_instruction(function.body, [&](const Instruction& step) {
      for (size_t i = 0; i < step.arguments.size(); ++i) {
        holds &= !loaded.contains(step.arguments[i]) || probes(step, i);
      }
    });
  }
  return holds;
}

std::unique_ptr<ProbedTable> ProbedTable::of(Machine& machine, std::string_view bytes,
                                             void (*on_open)(Cell)) {
  constexpr size_t kPrefetchDistance = 16;
  std::string_view rest = bytes;
  const ValueHead head = ValueHead::take(rest);
  const auto tag = static_cast<Tag>(head.kind);
  // A defaultdict's lookup may insert.
  if (!(kSets | Tag::kDict | Tag::kCounter).has(tag) || bytes.size() > UINT32_MAX) return nullptr;
  const bool has_values = !kSets.has(tag);
  std::vector<std::pair<uint64_t, uint32_t>> keys;  // Their hashes and offsets.
  for (size_t left = head.items / (has_values ? 2 : 1); left > 0; --left) {
    const auto offset = static_cast<uint32_t>(bytes.size() - rest.size());
    const ValueHead key = ValueHead::take(rest);
    if (key.kind != Kind::kStr) return nullptr;
    if (keys.empty()) keys.reserve(left);
    keys.emplace_back(checksum(key.text), offset);
    if (has_values) ValueHead::skip(rest);
  }

  std::unique_ptr<ProbedTable> made(new ProbedTable(machine, bytes, on_open));
  std::vector<Slot>& slots = made->slots_;
  slots.resize(std::bit_ceil(keys.size() + keys.size() / 4 + 1));
  const size_t mask = slots.size() - 1;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (i + kPrefetchDistance < keys.size()) {
      __builtin_prefetch(&slots[keys[i + kPrefetchDistance].first & mask]);
    }
    size_t place = keys[i].first & mask;
    while (slots[place].offset != 0)
      place = (place + 1) & mask;
    slots[place] = {static_cast<uint32_t>(keys[i].first >> 32), keys[i].second};
  }
  made->table_ = machine.heap().table(tag);
  table_of(made->table_).probed = made.get();
  return made;
}

Cell* ProbedTable::find(std::string_view key) noexcept {
  const uint64_t hash = checksum(key);
  const size_t mask = slots_.size() - 1;
  for (size_t place = hash & mask; slots_[place].offset != 0; place = (place + 1) & mask) {
    Slot& slot = slots_[place];
    if (slot.check != hash >> 32) continue;
    std::string_view rest = bytes_.substr(slot.offset);
    if (ValueHead::take(rest).text != key) continue;
    if (slot.value == nullptr) slot.value = &values_.emplace_back(open(rest));
    return slot.value;
  }
  return nullptr;
}

Cell ProbedTable::open(std::string_view value) noexcept {
  if (is(table_, kSets)) return Cell::none();
  try {
    const Cell cell = from_box(machine_, value);
    if (is_object(cell)) objects_.push_back(cell);
    if (on_open_ != nullptr) on_open_(cell);
    return cell;
  } catch (...) {
    return Cell::failed(Failure::kGiveUp);
  }
}

}  // namespace chunkwise::codegen
