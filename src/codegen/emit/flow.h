// Control flow in SSA form. Every variable and register is a slot that holds an Operand; where
// paths meet, slots that differ are merged. A loop's head takes the layouts that earlier emissions
// found, and says so if its end needs wider ones.
#pragma once

#include <llvm/ADT/BitVector.h>
#include <llvm/ADT/STLFunctionalExtras.h>
#include <llvm/IR/ValueHandle.h>

#include <map>
#include <set>
#include <vector>

#include "codegen/emit/liveness.h"
#include "codegen/emit/operands.h"

namespace chunkwise::codegen {

// The layouts of the slots that a loop changes.
using LoopLayouts = std::map<size_t, Layout>;

// What is kept from one emission of a program to the next.
struct Knowledge {
  explicit Knowledge(const Program& program) : types(program), addends(program.sinks.size()) {}

  TypeGraph types;
  std::map<Site, LoopLayouts> loops;
  std::vector<Tags> addends;                     // By sink.
  std::map<SinkIndex, std::vector<Form>> forms;  // Those that suit all its calls.
  // Of the current emission's manifest, by sink and form of keys.
  std::map<std::pair<SinkIndex, std::string>, size_t> key_indexes;
  size_t name_places = 0;  // How many of the frame's the current emission has used.
  std::map<FunctionIndex, Liveness> liveness;
  uint64_t work = 0;
  SourceLine line;             // Where the compiler is.
  std::string left_to_python;  // The first operation that was, with its line.
};

// The registers of the innermost function that are still wanted.
struct Wanted {
  const llvm::BitVector* registers = nullptr;  // Null for all.
  size_t first_slot = 0;
};

class Flow;

// A point where paths meet, each with an optional result.
class Join {
 public:
  explicit Join(Flow& flow, Wanted wanted = {});

  // Ends the current path here.
  void arrive(Ref result = nullptr);
  // Emits `path`, and arrives with its result unless it comes to a dead end.
  void take(llvm::function_ref<Ref()> path);
  bool reached() const { return !arrivals_.empty(); }
  // Goes on from here, or throws DeadEnd.
  Ref finish();

 private:
  struct Arrival {
    llvm::BasicBlock* block;
    Refs slots;  // The result is the last.
  };

  Flow& flow_;
  Wanted wanted_;
  size_t slots_;
  Site site_;
  std::vector<Arrival> arrivals_;
};

// Reads that the filter may make for several rows at once.
struct RowReads {
  Wire row = nullptr;
  // The arrays that are read, by column and member of ColumnView.
  std::map<std::pair<ColumnIndex, size_t>, Wire> arrays;
  std::map<Wire, Wire> columns;  // A load of the row's element, and its array.
  bool seeks = false;            // It looks for a parameter's value in a field.
  std::set<Wire> leading_keys;   // Those of the first key column.
  // A load by a dictionary code: the array, and the index.
  std::map<Wire, std::pair<Wire, Wire>> gathers;
  // A load from a table of bytes by a text field's code: the table, and the column.
  std::map<Wire, std::pair<Wire, ColumnIndex>> entry_bytes;
  // The arrays that the machine makes of a column for the current vector loop.
  std::vector<std::pair<ColumnIndex, Wire>> prepared;
  // The word of an invariant that a text field is compared with, and its tag in the prologue.
  std::map<Wire, Wire> texts;
  // A load from the frame for which an old value only passes more rows, and its offset.
  std::map<Wire, size_t> thresholds;
  // The same, of one that no vector loop changes.
  std::map<Wire, size_t> steady;
};

enum class Period : uint8_t { kDay, kHour };

// The number of a day or an hour, and what it was read from.
struct PeriodRead {
  Wire count = nullptr;
  Wire clock = nullptr;
  Period period = Period::kDay;
};

// A call of a sum or a set. Its code is all that lies between two blocks.
struct TallySite {
  llvm::BasicBlock* entry = nullptr;
  llvm::BasicBlock* exit = nullptr;
  SinkIndex sink = 0;
  uint32_t key_index = 0;
  std::vector<Wire> key_words;
  Wire addend = nullptr;
};

// What has been seen of the entry run (entry_runs.h) that is being emitted.
struct EntryRunState {
  ColumnIndex column = 0;
  bool is_pure = true;
  bool only_looks_up = true;
};

class Flow : public Operands {
 public:
  using Path = llvm::function_ref<Ref()>;

  Flow(llvm::Module& module, const char* name, const Program& program, Knowledge& knowledge,
       Manifest& manifest);

  Knowledge& knowledge;
  // The variables, each sink's addend count, and then the registers of each function being
  // inlined. Null if unset.
  Refs slots;
  RowReads reads;
  std::map<Wire, PeriodRead> periods;  // Words that one settles (periods.h).
  std::optional<EntryRunState> entry_run;
  std::vector<TallySite> tally_sites;
  // The word of each result that could be a loose str, by its operation.
  std::map<uint32_t, llvm::WeakVH> text_results;
  std::vector<FunctionIndex> inlining;
  std::vector<const Block*> blocks;  // Those being emitted, in all of them.

  struct Handler {
    uint32_t failures = 0;  // A bit for each Failure.
    Join* join = nullptr;
  };
  std::vector<Handler> handlers;

  Ref choose(Wire condition, Path then, Path otherwise, Odds odds = Odds::kEven,
             Wanted wanted = {});
  void when(Wire condition, llvm::function_ref<void()> then, Odds odds = Odds::kEven);
  // Emits `path` once for each of `groups` that the value may be in, and once for the other tags.
  Ref split(Ref value, std::initializer_list<Tags> groups, llvm::function_ref<Ref(Ref)> path);
  // Narrows every slot that has the tag which `test` tested.
  void assume(Ref test, bool outcome);
  // `turn` ends by arriving at its argument, to go round again, or elsewhere. So no path goes on
  // from here. Returns the block that jumps back, if any.
  llvm::BasicBlock* loop(Site loop_site, Wanted wanted, llvm::function_ref<void(Join& again)> turn);

  // An element of an array from the prologue, which the vector loops may read too. An array that
  // `is_small` has room for kSmallTableSize elements, and seldom has more.
  Wire gather(llvm::Type* type, Wire array, Wire position, bool is_small);

  [[noreturn]] void raise(Failure failure);
  [[noreturn]] void raise(Wire failure);
  void require(Wire condition, Failure failure);
  // The value that a helper returned, or its exception.
  Ref from_helper(Wire tag, Wire word, StaticType type);

  // Gives up every record that takes this path.
  [[noreturn]] void leave_to_python(const std::string& reason);

  void spend(uint64_t work);
};

}  // namespace chunkwise::codegen
