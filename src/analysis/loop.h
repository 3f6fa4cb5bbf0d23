// A loop as the analysis rewrites it: the program, and what is known of each variable. A plain
// value, copied whenever a way to split it is tried.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "analysis/index_set.h"
#include "analysis/lowered_loop.h"

namespace chunkwise::analysis {

// Where the driver keeps a variable that stands for a part of another: `parent`[`key`], or the
// attribute named `key`.
struct Home {
  VariableIndex parent = 0;
  Value key;
  bool attribute = false;
};

// While `pending` is true, `item` has yet to be appended to `list`.
struct Deferral {
  VariableIndex list = 0;
  VariableIndex item = 0;
  VariableIndex pending = 0;
};

// The current key's part of a keyed container: see keyed.h.
struct Cell {
  VariableIndex container = 0;
  // Set where keys are tuples: the leading key's position. The cell is then a container like the
  // original, with the current key's entries. Otherwise it is the entry, unbound while absent.
  std::optional<size_t> position;
  // The leading key is that of the container's values. The cell is like the original here too.
  bool is_nested = false;
  bool deletes = false;

  VariableIndex value = 0;
  // Whether the entry has been deleted since the key began, which moves it to the dict's end.
  std::optional<VariableIndex> deleted;
  std::optional<SinkIndex> sink;  // None if nothing reads the container after the loop.
};

// For a container at local keys of which a few are shared (route/local_keys.h). Each is a dict from
// some leading keys to containers like it.
struct SharedEntries {
  Value inherited;  // What earlier leading keys have left at the keys that this one uses.
  Value completed;  // The entries that this one makes, with the values that they end the loop with.
};

// The group of records that the body has open: see groups/closing.h.
struct OpenGroup {
  VariableIndex label = 0;
  VariableIndex mark = 0;  // Always true. A branch on it has the code that closes the group.
  IndexSet state;          // Unbound while none is open; the label among them.
  std::optional<VariableIndex> items;  // Of the state: the list of groupby's items.
  bool ends_with_key = false;          // The label holds the leading key,
  bool is_one_key = false;             // or is that key.
};

// Code that is to run for each entry of the first of the `dicts`, in the stage that completes them.
struct EntryReading {
  Function code;
  std::vector<VariableIndex> dicts;
  VariableIndex key = 0;  // The entry's.
};

struct Loop {
  explicit Loop(const LoweredLoop& lowered);

  Function& body() { return program.functions[program.body]; }
  const Function& body() const { return program.functions[program.body]; }
  const std::string& name_of(VariableIndex variable) const {
    return program.variables[variable].name;
  }
  // "`a`", "`a` and `b`", "`a`, `b` and `c`".
  std::string names_of(const IndexSet& variables) const;

  // A variable that only the analysis's code uses, so nothing reads it after the loop.
  VariableIndex add_variable(std::string name, Value value);
  // Likewise, but what it holds belongs to `whole`.
  VariableIndex add_part_of(VariableIndex whole, std::string name, Value value = {});
  FunctionIndex add_function(Function function);
  uint32_t new_label() { return labels++; }

  Program program;
  std::vector<VariableFacts> facts;
  std::vector<std::optional<Home>> homes;
  std::vector<Deferral> deferrals;
  // Cells that are ordinary variables, each with the variable that holds its key.
  std::vector<std::pair<Cell, VariableIndex>> plain_cells;
  IndexSet cell_sinks;
  IndexSet wanted_cells;  // These containers get cells even if they have folds.
  std::map<VariableIndex, SharedEntries> shared_entries;
  std::optional<OpenGroup> group;
  std::optional<EntryReading> reader;
  std::optional<RowFormat> unordered_rows;  // Those of a source that is_out_of_order.
  IndexSet counted;                         // As in a Plan.
  std::vector<SideUse> sides;
  std::vector<bool> logs_loose_sets;  // By sink, once it is settled.
  std::vector<Remark> remarks;
  // How many functions the front end made, and how many variables the driver has.
  size_t given_functions = 0;
  size_t given_variables = 0;
  int depth = 0;                    // How many stages come before this one.
  bool is_solo = false;             // It runs only what CPython would, so its loops need no bound.
  bool opens_groups_early = false;  // At each leading key's first record, whatever the filters.
  SourceLine line;
  uint32_t labels = 0;  // Above every label in use.
};

}  // namespace chunkwise::analysis
