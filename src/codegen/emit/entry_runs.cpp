#include "codegen/emit/entry_runs.h"

#include <llvm/ADT/ScopeExit.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/probe.h"
#include "codegen/emit/emitters.h"
#include "codegen/emit/fixed_lookups.h"
#include "codegen/emit/text_uses.h"
#include "codegen/emit/texts.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kMostInstructions = 2000;

// Whether it reads or changes anything but its arguments, constants and fields.
bool reaches_further(const Program& program, const Instruction& instruction) {
  switch (instruction.op) {
    case Op::kLoad:
      return program.variables[instruction.index].role != Role::kConstant;
    case Op::kRecord:
    case Op::kFieldByName:
    case Op::kStore:
    case Op::kIsBound:
    case Op::kEmit:
    case Op::kAddAll:
      return true;
    default:
      return false;
  }
}

// Whether its result is likely to be one that a table cannot hold, or that is only a step.
bool is_poor_end(const Instruction& last) {
  switch (last.op) {
    case Op::kConstant:
    case Op::kLoad:
    case Op::kField:
    case Op::kFormat:
    case Op::kUnpack:
      return true;
    case Op::kCallMethod:
    case Op::kCallLibrary:
      return last.name.text().starts_with("hashlib.") || takes_walks(last) ||
             among(last.name,
                   {Operation::kMap, Operation::kReversed, Operation::kSorted, Operation::kList}) ||
             std::ranges::any_of(std::array{"split", "partition", "findall", "finditer", "groups"},
                                 [&](const char* end) { return last.name.text().ends_with(end); });
    default:
      return last.op >= Op::kMakeTuple && last.op <= Op::kMakeFunction;
  }
}

class RunFinder {
 public:
  RunFinder(Flow& f, std::span<const Ref> registers, const Liveness& liveness)
      : f_(f), registers_(registers), liveness_(liveness) {}

  std::optional<EntryRun> find(std::span<const Instruction> code) {
    std::optional<EntryRun> longest;
    for (size_t length = 1; length <= code.size() && admit(code[length - 1]); ++length) {
      const Instruction& last = code[length - 1];
      if (last.blocks.empty()) defined_.insert(last.result);
      if (!column_ || !has_work_ || is_poor_end(last)) continue;
      EntryRun run{length, *column_};
      size_t results = 0;
      for (const Register r : written_) {
        if (reads_[r] == liveness_.reads(r)) {
          run.others.push_back(r);
        } else {
          run.result = r;
          ++results;
        }
      }
      f_.spend(written_.size());
      if (results == 1 && !poor_results_.contains(run.result)) longest = std::move(run);
    }
    return longest;
  }

 private:
  bool admit_column(ColumnIndex column) {
    const ColumnType type = f_.program.schema.columns[column].type;
    if (!column_) column_ = column;
    return column_ == column && (type == ColumnType::kStr || type == ColumnType::kBytes);
  }

  // Whether what it may hold at this point depends on nothing else.
  bool admit_register(Register r) {
    const Ref value = registers_[r];
    if (defined_.contains(r) || value == nullptr || value->invariant) return true;
    const std::optional<TextRead> read = as_text_read(value->payload);
    return read && admit_column(column_of(*read));
  }

  // Looking among constants is done by codes, which is quicker than a table.
  bool is_work(const Instruction& instruction) const {
    if (instruction.op == Op::kCompare) {
      if (!instruction.name.has(kSearches)) return instruction.name.has(kOrders);
      const Ref key = registers_[instruction.arguments[0]];
      const Ref container = registers_[instruction.arguments[1]];
      const bool is_by_code =
          container != nullptr &&
          (container->spread || (key != nullptr && is_searched_by_code(container, key)));
      return !is_by_code && !literals_.contains(instruction.arguments[1]);
    }
    return instruction.op == Op::kBinary || instruction.op == Op::kGetItem ||
           instruction.op == Op::kConcatenate || instruction.op == Op::kForEach ||
           (instruction.op >= Op::kCallLibrary && instruction.op <= Op::kCall);
  }

  bool admit(const Instruction& instruction) {
    const Op op = instruction.op;
    f_.spend(1);
    if (++instructions_ > kMostInstructions || reaches_further(f_.program, instruction) ||
        op == Op::kReturn || op == Op::kStop ||
        (op == Op::kField && !admit_column(instruction.index))) {
      return false;
    }
    if (op == Op::kLeave || op == Op::kContinue)
      return std::ranges::count(labels_, instruction.index) > 0;
    for (const Register argument : instruction.arguments) {
      if (!admit_register(argument)) return false;
      ++reads_[argument];
    }
    has_work_ |= column_ && is_work(instruction);
    if (const Register result = instruction.result; result != kNoRegister) {
      // What a branch leaves alone keeps the value that it had.
      if ((depth_ > 0 || !instruction.blocks.empty()) && !admit_register(result)) return false;
      written_.insert(result);
      if (depth_ == 0 && op != Op::kConstant && op != Op::kMakeList && is_poor_end(instruction))
        poor_results_.insert(result);
      if ((op >= Op::kMakeTuple && op <= Op::kMakeSet) ||
          instruction.constant.kind() == Kind::kTuple ||
          (op == Op::kLoad && f_.slots[instruction.index]->spread)) {
        literals_.insert(result);
      }
    }
    const bool is_labelled = op == Op::kBlock || op == Op::kLoop || op == Op::kForEach;
    if (is_labelled) labels_.push_back(instruction.index);
    ++depth_;
    for (const Block& block : instruction.blocks) {
      if (!std::ranges::all_of(block, [&](const Instruction& inner) { return admit(inner); }))
        return false;
    }
    --depth_;
    if (is_labelled) labels_.pop_back();
    return true;
  }

  Flow& f_;
  std::span<const Ref> registers_;
  const Liveness& liveness_;
  std::optional<ColumnIndex> column_;
  bool has_work_ = false;
  size_t instructions_ = 0;
  int depth_ = 0;
  std::vector<uint32_t> labels_;
  std::map<Register, uint32_t> reads_;
  std::set<Register> written_;
  std::set<Register> defined_;  // On every path.
  std::set<Register> literals_;
  std::set<Register> poor_results_;
};

// A container that is made for one record must not be seen by another. One that is looked up is a
// constant.
void store_entry(Flow& f, Ref value, Wire cell, ColumnIndex column, bool only_looks_up) {
  const Tags lasting = only_looks_up ? kAnyValue : kAnyValue - (kCompounds - Tag::kMatch);
  f.when(f.has_tag(value, lasting), [&] {
    if (!value->tags().has(Tag::kStr | Tag::kMatch)) return f.store_cell(value, cell);
    Wire kept = nullptr;
    {
      const OnlyReading reading(f);
      kept =
          f.call("keep_for_entry", {f.frame(), f.word(column), cell, value->tag, f.as_word(value)});
    }
    f.guard(f.CreateIsNull(kept));
  });
}

}  // namespace

std::optional<EntryRun> find_entry_run(Flow& f, std::span<const Instruction> code,
                                       std::span<const Ref> registers, const Liveness& liveness) {
  const Op first = code[0].op;
  // These give what a later run can start from.
  const bool is_step =
      first == Op::kConstant || first == Op::kLoad || first == Op::kField || first == Op::kMove;
  if (is_step || f.entry_run || f.reads.row == nullptr ||
      f.manifest.entry_tables.size() == kMaxEntryTables) {
    return std::nullopt;
  }
  std::optional<EntryRun> run = RunFinder(f, registers, liveness).find(code);
  if (run) CW_PROBE("codegen.entry_run");
  return run;
}

Ref emit_entry_run(Flow& f, ColumnIndex column, Flow::Path compute) {
  const size_t index = f.manifest.entry_tables.size();
  f.manifest.entry_tables.push_back(column);
  const Ref field = emit_field(f, column);
  const Wire code = as_text_read(field->payload)->code;
  const Wire is_none = f.has_tag(field, Tag::kNone);
  const Wire next = f.CreateAdd(code, f.word(1));
  const Wire entry = is_none == f.getFalse() ? next : f.CreateSelect(is_none, f.word(0), next);
  const Wire table = f.hoist([&] {
    return f.load_pointer(f.frame(), offsetof(Frame, entry_tables) + index * sizeof(Cell*));
  });
  const auto load = [&](int64_t word) {
    const Wire position = f.CreateAdd(f.CreateShl(entry, 1), f.word(word));
    return f.gather(f.getInt64Ty(), table, position, /*is_small=*/true);
  };
  const Wire tag = load(0);
  std::optional<StaticType> stored;
  const auto fill = [&] {
    f.entry_run = EntryRunState{column};
    const auto end_run = llvm::make_scope_exit([&] { f.entry_run.reset(); });
    const Ref value = compute();
    if (f.entry_run->is_pure && !value->spread) {
      stored = value->type;
      store_entry(f, value, f.element(table, entry, sizeof(Cell)), column,
                  f.entry_run->only_looks_up);
    }
    return value;
  };
  const auto recall = [&] {
    if (!stored) f.give_up();
    return f.make({stored->tags - Tag::kUnbound, stored->node}, tag, load(1));
  };
  return f.choose(f.CreateICmpEQ(tag, f.word(Tag::kUnbound)), fill, recall);
}

void watch_entry_run(Flow& f, const Instruction& instruction, const Refs& arguments) {
  if (!f.entry_run) return;
  const Op op = instruction.op;
  const bool reads_other_field = op == Op::kField && instruction.index != f.entry_run->column;
  if (reads_other_field || reaches_further(f.program, instruction)) f.entry_run->is_pure = false;
  const bool looks_up =
      (op == Op::kGetItem || (op == Op::kCallMethod && instruction.name == Operation::kGet)) &&
      arguments[0]->is(kDicts - Tag::kDefaultDict);
  const bool makes_no_container = op == Op::kConstant || op == Op::kMove || op == Op::kField ||
                                  op == Op::kLoad || op == Op::kCompare;
  f.entry_run->only_looks_up &= looks_up || makes_no_container;
}

}  // namespace chunkwise::codegen
