// From a nest of live loops to the IR: the front end's main entry.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "cpython/convert.h"
#include "frontend/hooks/hooks.h"
#include "frontend/lower/births.h"
#include "frontend/lower/containers.h"
#include "frontend/lower/outputs.h"
#include "frontend/place.h"
#include "frontend/remote/held_entries.h"
#include "frontend/remote/spot.h"
#include "plan/plan.h"

namespace chunkwise {

// The name under which passes that keep only one end of a sort are banned, with their model.
inline constexpr const char* kSortedHead = "<sorted head>";

// How much of an expression's value the program's variables cover.
enum class Covered : uint8_t { kWhole, kWhatItRan, kNamedParts };

// A lowered loop, with the live things behind it.
struct LiveLoop {
  LoweredLoop lowered;
  Definitions definitions;
  std::vector<Place> places;          // By variable.
  std::vector<const void*> mutables;  // For a RestOfLoop: the objects that they reach.
  std::vector<Place> settled;  // Others, whose functions and classes are built into the program.
  // The nest's variables that a living function or generator holds. Scope::escaping goes by the
  // names of the functions that those are given to, and so may miss some.
  std::set<Place> closed_over;
  // The objects that another lowering could give numbers, whether that seems better, and whether
  // this one has (numbering.cpp).
  std::vector<PyObject*> numberable;
  bool wants_numbers = false;
  bool has_numbers = false;
  Writes writes;
  Births births;
  std::vector<CopiedContainer> copies;
  // A level of the nest that is out of step, where the loops around it could tell.
  std::optional<size_t> must_keep_step;
  // The levels that are out of step, where later code could tell if the loops around them are left.
  std::set<size_t> must_finish;
  // The expressions and assigned names that the program has, by their level of the nest. Dead code
  // is not among them, nor is what a stop leaves to the driver.
  std::map<std::pair<size_t, const Node*>, Covered> covered;

  std::map<VariableIndex, StandInSpot> spots;     // Of the collections that a stand-in may replace.
  std::map<VariableIndex, py::object> stand_ins;  // The variables that hold one, or a view of one.

  // For a loop over a held collection: the body's register for the entry's value, if it has one;
  // whether the loop assigns that entry; and the variable for EntrySource::write_back.
  Register entry_value = kNoRegister;
  bool sets_entries = false;
  std::optional<VariableIndex> new_entries;

  // The defaultdicts for which VariableFacts::keys_seen is false only by a guess.
  std::set<VariableIndex> may_lack_keys;

  // For when the loop has been run, and its variables are set.
  void finish();
  // Its lookups in this variable's stand-in may have left no keys there.
  void note_lookups(VariableIndex index) const;
  bool may_remove_keys() const;
  // Why the variable's container may not be emptied and filled again, if it may not.
  std::string why_not_refilled(VariableIndex index) const;
};

// The turns that remain of a nest's first loop, which is at its head.
struct RestOfLoop {
  py::object items;  // All that a for statement goes through. Null for a while statement.
  EntryPart part = EntryPart::kKeys;
  bool drains = false;  // They are taken from the left of that deque.
};

// Why the loop must run in the driver.
struct NotLowered {
  std::string reason;
};

struct SourcePosition {
  std::string filename;
  uint32_t line = 0;
};

// Whether the nest feeds sorted(...)[:k], whose model takes each key before the next item is made.
bool takes_sort_keys_early(const Nest& nest);

// Whether it loses its models unless it is lowered, which it is not if the driver has its items.
bool needs_a_pass(const Nest& nest);

// The analyst's line for a nest, which may be empty: its outermost loop, or else the running call.
SourcePosition position_of(const Nest& nest, const JobSource& source);

// What becomes of the group that groupby has open: see LoweredLoop::grouper.
enum class LastGroup : uint8_t { kLeftOpen, kClosed };

struct Assumptions;

// What one lowering of a loop tells the next.
struct Lessons {
  // To be told of each lowering's plan. True if the loop is to be lowered again, the other way.
  bool reconsider(Mode mode, bool stops);
  void take_numbers();

  // With its objects as copies, or numbered.
  struct Way {
    std::optional<std::pair<Mode, bool>> cost;
    // Where the attempts ended, if they were many. Each is checked again, or only gives something
    // up.
    std::shared_ptr<const Assumptions> assumptions;
  };
  std::array<Way, 2> ways;
  bool numbers = false;               // Which of them is next.
  std::vector<py::object> to_number;  // Once they have been tried.
  std::vector<PyObject*> numberable;  // Until then, and until the job goes on.
};

// Runs none of the job's code and changes none of its objects.
std::variant<LiveLoop, NotLowered> lower_nest(const Nest& nest, const JobSource& source,
                                              const RecordClass& records,
                                              const std::optional<EntrySource>& entries = {},
                                              LastGroup last_group = LastGroup::kLeftOpen,
                                              Lessons* lessons = nullptr);

// The same, for a picking pass. The last loop may yield to anything, and stops where it does.
std::variant<LiveLoop, NotLowered> lower_guards(const Nest& nest, const JobSource& source,
                                                const RecordClass& records);

// The same as lower_nest, with a body that runs all those turns and reads no record.
std::variant<LiveLoop, NotLowered> lower_rest(const Nest& nest, const JobSource& source,
                                              const RecordClass& records, const RestOfLoop& rest);

}  // namespace chunkwise
