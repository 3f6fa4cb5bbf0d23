#include "codegen/emit/periods.h"

#include <llvm/ADT/SmallPtrSet.h>
#include <llvm/IR/IntrinsicInst.h>

#include "machine/helpers.h"
#include "machine/period_tables.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kMostSteps = 400;

bool is_arithmetic(Wire wire) {
  return llvm::isa<llvm::BinaryOperator, llvm::CastInst, llvm::CmpInst, llvm::SelectInst,
                   llvm::ExtractValueInst, llvm::WithOverflowInst>(wire);
}

// The shortest period of one clock that settles all these words.
std::optional<PeriodRead> period_behind(const Flow& f, llvm::SmallVector<Wire> pending) {
  std::optional<PeriodRead> shortest;
  llvm::SmallPtrSet<Wire, 32> seen;
  while (!pending.empty()) {
    const Wire wire = pending.pop_back_val();
    if (llvm::isa<llvm::Constant>(wire) || !seen.insert(wire).second) continue;
    if (const auto found = f.periods.find(wire); found != f.periods.end()) {
      if (shortest && shortest->clock != found->second.clock) return std::nullopt;
      if (!shortest || found->second.period == Period::kHour) shortest = found->second;
    } else if (is_arithmetic(wire) && seen.size() < kMostSteps) {
      llvm::append_range(pending, llvm::cast<llvm::User>(wire)->operand_values());
    } else {
      return std::nullopt;
    }
  }
  return shortest;
}

}  // namespace

Wire note_period(Flow& f, Wire count, Wire wall, Period period) {
  // Each read of a field is a load of its own.
  const auto column = f.reads.columns.find(wall);
  if (!llvm::isa<llvm::Constant>(count))
    f.periods[count] = {count, column != f.reads.columns.end() ? column->second : wall, period};
  return count;
}

Wire note_date(Flow& f, Wire day) {
  return period_behind(f, {day}) ? day : note_period(f, day, day, Period::kDay);
}

Ref emit_per_period(Flow& f, size_t operation, const Refs& arguments, StaticType result) {
  if (!result.tags.within(kImmediates | kAtoms)) return nullptr;
  llvm::SmallVector<Wire> wires;
  for (const Ref argument : arguments) {
    if (argument->invariant) continue;
    if (argument->is(Tag::kDate)) note_date(f, argument->payload);
    wires.append({argument->tag, argument->payload});
  }
  const std::optional<PeriodRead> read = period_behind(f, wires);
  if (!read) return nullptr;

  const int64_t slots = read->period == Period::kDay ? kDaySlots : kHourSlots;
  const Wire table = f.hoist([&] {
    return f.at(f.call("period_table", {f.frame(), f.getInt64(operation), f.word(slots)}), 0);
  });
  const Wire slot = f.CreateAnd(read->count, slots - 1);
  const auto load = [&](size_t offset) {
    const Wire position =
        f.CreateAdd(f.CreateMul(slot, f.word(sizeof(PeriodEntry) / sizeof(int64_t))),
                    f.getInt64(offset / sizeof(int64_t)));
    return f.gather(f.getInt64Ty(), table, position, /*is_small=*/false);
  };
  // No key is zero, as an empty entry's is.
  const Wire key = f.CreateOr(f.CreateShl(read->count, 1), 1);
  const auto remembered = [&] {
    const Wire tag = load(offsetof(PeriodEntry, result));
    return f.make(result, tag, load(offsetof(PeriodEntry, result) + offsetof(Cell, word)));
  };
  const auto compute = [&] {
    const Wire cell = f.call("apply_for_period",
                             {f.frame(), f.getInt64(operation), key, f.getInt64(result.tags.bits()),
                              f.spill(arguments), f.getInt64(arguments.size())});
    return f.from_helper(f.CreateExtractValue(cell, 0), f.CreateExtractValue(cell, 1), result);
  };
  const Ref value = f.choose(f.CreateICmpEQ(load(offsetof(PeriodEntry, key)), key), remembered,
                             compute, Odds::kLikely);
  for (const Wire wire : {value->tag, value->payload}) {
    if (!llvm::isa<llvm::Constant>(wire)) f.periods[wire] = *read;
  }
  return value;
}

}  // namespace chunkwise::codegen
