// What each instruction of a loop may yield, change and raise: types and aliases in one abstract
// interpretation. Registers are followed along the control flow; variables and objects are not.
//
// The result holds the instructions' addresses, so it describes the program only until that
// changes.
#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "analysis/infer/heap.h"
#include "analysis/loop.h"

namespace chunkwise::analysis {

// Of one instruction and the functions that it calls, leaving out its blocks.
struct Behaviour {
  std::vector<Abstract> arguments;
  Abstract result;
  IndexSet mutated;  // Objects.
  IndexSet filled;   // The defaultdicts in which a lookup may insert.
  IndexSet loads;    // Variables.
  IndexSet stores;
  bool reached = false;
  bool may_raise = true;
  bool runs_job_code = false;
  std::string unsafe;       // Why a piece cannot run it; empty if it can.
  bool is_unknown = false;  // It is unsafe, and may do more than was followed.

  bool has_effect() const { return !mutated.empty() || !filled.empty() || !stores.empty(); }
};

// Whether it asks which of two operands, or of their items, is the lesser.
bool orders_operands(const Instruction& instruction);

// What becomes of a path at a step that pieces cannot run.
enum class AtRefusal : uint8_t {
  // Only for a caller that puts a stop in the place of each such step.
  kPathEnds,
  // Unless the step was followed to its end, it may call, change and return all that its operands
  // reach.
  kPathGoesOn,
  // The step does only what was followed of it. For a caller that knows that it stays refused.
  kPathSkipsIt,
};

struct Inference {
  explicit Inference(const Loop& loop, AtRefusal at_refusal = AtRefusal::kPathGoesOn);

  // For tests. Each rewrite is followed by an inference, which then verifies the program first.
  static inline bool verifies = false;

  const Behaviour& of(const Instruction& instruction) const;
  // Whether some step is one that pieces cannot run, so that what it does may be unknown.
  bool has_refusals() const;
  bool has_unknown_steps() const;
  // Whether nothing in the value changes while the loop runs.
  bool is_frozen(const Abstract& value) const;
  // Whether it may make a NaN, or a library object that goes by identity, which the loop could tell
  // from the same one made again.
  bool makes_telling_value(const Instruction& instruction) const;
  // The variables that the instruction rebinds, or that reach an object which it changes.
  IndexSet writes_of(const Instruction& instruction) const;

  Heap heap;
  // Two NaNs of one record may meet in containers' comparison, which tries identity first.
  bool nans_may_meet = false;
  bool has_arrays = false;  // A kBuilt may be an array or a frame, which the job may change later.
  Kinds compared = 0;       // Of kForeign and kBuilt: what the loop may compare or hash.
  std::unordered_map<const Instruction*, Behaviour> behaviours;
  std::vector<Abstract> registers;  // Of the body: all that each may hold.
  // By function: its captures and parameters, if it is called.
  std::vector<std::vector<Abstract>> parameters;

  // By variable.
  std::vector<Abstract> variables;
  std::vector<IndexSet> reach;  // Objects.

  IndexSet mutated;  // Objects, the filled ones too.
  IndexSet rebound;  // Variables.
  // Those rebound, or that reach a mutated object; and the held ones, which no piece has a copy of.
  IndexSet written;
  IndexSet captured;                 // Those that a function other than the body uses.
  bool walks_sets = false;           // The order of some set shows.
  bool questions_change = false;     // Some `__hash__`, `__eq__` or the like has an effect.
  bool reads_whole_records = false;  // Other than by a named attribute.
};

}  // namespace chunkwise::analysis
