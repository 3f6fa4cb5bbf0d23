#include "machine/machine.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/probe.h"
#include "machine/boxes.h"
#include "machine/builtins.h"
#include "machine/table.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr int kMemoBits = 13;
constexpr int64_t kMostRememberedBytes = 256;

bool is_small(Cell cell) {
  if (!is_object(cell)) return true;
  if (is(cell, kAtoms)) return atom_of(cell).length <= kMostRememberedBytes;
  return is(cell, kSequences) && sequence_of(cell).size <= kMostRememberedBytes / 16 &&
         std::ranges::all_of(sequence_of(cell).cells(), is_small);
}

// How many mutable objects lie on the longest path down from `cell`. Gives up on a set that
// CPython would see in another order.
int mutable_depth(Cell cell, int nesting = 0) {
  if (!is(cell, kCompounds)) return 0;
  if (nesting > kMaxNesting) give_up();
  int inner = 0;
  const auto visit = [&](Cell part) { inner = std::max(inner, mutable_depth(part, nesting + 1)); };
  if (is(cell, kSequences)) {
    std::ranges::for_each(sequence_of(cell).cells(), visit);
  } else {
    if (!table_of(cell).in_python_order && table_of(cell).size > 1) give_up();
    for_each_entry(table_of(cell), [&](Cell key, Cell value) {
      visit(key);
      visit(value);
    });
  }
  return inner + (is(cell, kMutables) ? 1 : 0);
}

bool is_immutable(Cell cell, int nesting = 0);

bool has_immutable_items(Cell cell, int nesting = 0) {
  return std::ranges::all_of(sequence_of(cell).cells(), [&](Cell item) {
    return !is(item, kCompounds) || is_immutable(item, nesting + 1);
  });
}

bool is_immutable(Cell cell, int nesting) {
  constexpr int kMostNesting = 4;
  return !is(cell, kCompounds) || (is(cell, kTuples | kFixedFields | Tag::kRecord) &&
                                   nesting < kMostNesting && has_immutable_items(cell, nesting));
}

// Unbound unless it is a dict of what cannot change.
Cell copy_of_flat_dict(Machine& machine, Cell cell) {
  if (cell.tag != Tag::kDict || table_of(cell).sealed != nullptr) return {};
  absl::InlinedVector<Cell, 32> items;
  for_each_entry(table_of(cell),
                 [&](Cell key, Cell value) { items.insert(items.end(), {key, value}); });
  const bool is_flat = std::ranges::all_of(items, [](Cell item) { return is_immutable(item); });
  return is_flat ? make_table(machine, Tag::kDict, 0, items) : Cell();
}

[[gnu::always_inline]] inline Cell try_builtins(std::span<const Builtin> builtins,
                                                const Call& call) {
  for (const Builtin builtin : builtins) {
    if (const Cell result = builtin(call); result.bound()) return result;
  }
  return kDeclined;
}

// CPython gets copies, so it may only be asked to read them.
bool only_reads(const Call& call) {
  const Instruction& operation = call.operation;
  if (operation.op == Op::kCallMethod) {
    return !is(call[0], kMutables) || has_flag(operation, kOnlyReads);
  }
  if (operation.op == Op::kGetItem) return call[0].tag != Tag::kDefaultDict;
  return operation.op != Op::kCallLibrary || has_flag(operation, kOnlyReads) ||
         operation.name.text().starts_with("builtins.str.");
}

}  // namespace

Machine::Machine(const Program& program, const Manifest& manifest, Library& library, int64_t& alarm)
    : program_(program), library_(library), alarm_(alarm), heap_(alarm) {
  for (const Instruction& instruction : manifest.operations) {
    operations_.push_back(resolve(instruction));
  }
  for (const auto& [index, use] : manifest.text_uses)
    operations_.at(index).use = use;
  for (const Class& type : program.classes) {
    std::vector<Cell>& names = field_names_.emplace_back();
    for (const std::string& name : type.fields)
      names.push_back(heap_.str(name));
  }
}

Machine::Operation Machine::resolve(const Instruction& instruction) {
  return {&instruction, builtins_for(instruction), text_builtins_for(instruction)};
}

Cell Machine::ask_library(const Call& call) {
  CW_PROBE("codegen.library_call");
  heap_.meter.note_python_call();
  int depth = 0;
  std::vector<Value> values;
  for (const Cell argument : call.arguments) {
    depth = std::max(depth, mutable_depth(argument));
    values.push_back(to_value(argument));
  }
  if (depth > 0 && !only_reads(call)) give_up();
  const std::optional<Value> value = library_.evaluate(call.operation, values);
  if (!value) return Cell::failed(failure_named(library_.last_raised()));
  const Cell result = to_cell(*value);
  if (is(result, kSets)) table_of(result).first_slots = Table::kUnknownLayout;
  // The true result might be, or hold, an object of the arguments' and not a copy.
  if (depth > 0 && mutable_depth(result) > 0) {
    const bool fresh =
        depth == 1 && mutable_depth(result) == 1 &&
        (call.operation.op == Op::kBinary || has_flag(call.operation, kReturnsFresh));
    if (!fresh) give_up();
  }
  return result;
}

Cell Machine::evaluate(const Call& call) {
  if (call.arguments.size() > Memo::kMaxArguments) return ask_library(call);
  std::array<Cell, Memo::kMaxArguments> arguments{};
  auto hash = stir_word(0, reinterpret_cast<uint64_t>(&call.operation));
  for (size_t i = 0; i < call.arguments.size(); ++i) {
    const Cell argument = call.arguments[i];
    if (is(argument, kCompounds)) return ask_library(call);
    arguments[i] = argument.tag == Tag::kNone ? Cell::none() : heap_.kept(argument);
    hash = stir_word(hash, arguments[i].word);
  }
  if (memos_.empty()) memos_.resize(size_t{1} << kMemoBits);
  Memo& memo = memos_[hash_of_state(hash) >> (64 - kMemoBits)];
  if (memo.operation != &call.operation || memo.arguments != arguments) {
    const Cell result = ask_library(call);
    if (mutable_depth(result) > (result.tag == Tag::kList ? 1 : 0)) return result;
    if (result.tag == Tag::kIterator) return result;
    if (memo.operation == nullptr) filled_memos_.push_back(&memo);
    memo = {&call.operation, arguments, result};
  }
  // The caller may change a list, such as split() returns.
  if (memo.result.tag != Tag::kList) return memo.result;
  return heap_.sequence(Tag::kList, sequence_of(memo.result).cells());
}

[[gnu::always_inline]] inline Cell Machine::run(const Operation& operation,
                                                std::span<const Cell> arguments) {
  const Call call{*this, *operation.instruction, arguments};
  // The machine drains an iterator first, so a handler would not find what CPython leaves in it.
  const auto before_failure = [&] {
    if (call.operation.name != "builtins.next" &&
        std::ranges::count(arguments, Tag::kIterator, &Cell::tag) > 0) {
      give_up();
    }
  };
  try {
    Cell result = heap_.with_scratch(true, [&] { return try_builtins(operation.builtins, call); });
    if (!result.bound() && !library_can_evaluate(call.operation)) give_up();
    if (!result.bound()) result = evaluate(call);
    if (result.tag == Tag::kFailed) before_failure();
    return result;
  } catch (const Raised&) {
    before_failure();
    throw;
  }
}

Cell Machine::apply(uint32_t operation_index, std::span<const Cell> arguments) {
  const Operation& operation = operations_[operation_index];
  // In the prologue, one hoisted operation may be given the failure of another.
  for (const Cell argument : arguments) {
    if (is(argument, Tag::kFailed | Tag::kUnbound)) return Cell::failed(Failure::kGiveUp);
  }
  return run(operation, arguments);
}

Cell Machine::call_library(Cell function, std::span<const Cell> arguments) {
  if (function.tag != Tag::kLibrary) give_up();
  const std::string_view name = atom_of(function).text;
  auto found = library_calls_.find(name);
  if (found == library_calls_.end()) {
    found = library_calls_.try_emplace(std::string(name)).first;
    auto& [instruction, operation] = found->second;
    instruction = {.op = Op::kCallLibrary, .name = std::string(name)};
    operation = resolve(instruction);
  }
  return run(found->second.second, arguments);
}

Cell Machine::open(uint32_t index, Cell bytes) {
  const Box& box = program_.boxes[index];
  opened_.resize(program_.boxes.size());
  if (box.is_only_read && opened_[index].first == bytes) return opened_[index].second;
  const std::string_view text = atom_of(bytes).text;
  const bool is_plain = box.classes.empty() && !box.gives_length;
  const Cell value = is_plain ? from_box(*this, text) : to_cell(box.open(text));
  if (box.is_only_read && !is_loose(bytes)) opened_[index] = {bytes, value};
  return value;
}

Cell Machine::snapshot(Cell cell, bool must_be_tree) {
  if (is_immutable(cell)) return cell;
  if (cell.tag == Tag::kList && has_immutable_items(cell)) {
    return heap_.sequence(Tag::kList, sequence_of(cell).cells());
  }
  if (const Cell copy = copy_of_flat_dict(*this, cell); copy.bound()) return copy;
  // As a sort's key and its item come.
  if (cell.tag == Tag::kTuple && sequence_of(cell).size == 2 &&
      is_immutable(sequence_of(cell).items[0])) {
    const std::array items = {sequence_of(cell).items[0],
                              copy_of_flat_dict(*this, sequence_of(cell).items[1])};
    if (items[1].bound()) return heap_.sequence(Tag::kTuple, items);
  }
  return to_cell(must_be_tree ? to_tree(cell) : to_value(cell));
}

void Machine::prepare_sweep() {
  std::erase_if(filled_memos_, [&](Memo* memo) {
    if (!std::ranges::all_of(memo->arguments, is_small) || !is_small(memo->result)) {
      *memo = Memo();
      return true;
    }
    heap_.mark(memo->arguments);
    heap_.mark({&memo->result, 1});
    return false;
  });
  for (const auto& [bytes, value] : opened_) {
    heap_.mark(std::array{bytes, value});
  }
  for (const auto& [name, member] : enum_members_)
    heap_.mark({&member, 1});
  patterns.mark();
}

}  // namespace chunkwise::codegen
