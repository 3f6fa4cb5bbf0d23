// A loop over the table as the front end hands it over, with what is known of its variables.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "program/leaders.h"
#include "program/packing.h"
#include "program/program.h"

namespace chunkwise {

// Of the pairs appended to a list, only the `limit` with the best first parts matter, in their
// order.
struct BestOnly {
  VariableIndex limit = 0;
  bool greatest = true;
  bool sorts_all = false;   // So it raises if any two of them cannot be compared.
  bool later_wins = false;  // Of two equal ones.

  bool operator==(const BestOnly&) const = default;
};

// When every piece should get a copy of a held collection that the loop does not change.
enum class Sending : uint8_t {
  kNever,
  kIfNeeded,     // No join can serve the loop.
  kOverGathers,  // Also if a join would need a prefetch, or would move or decode containers.
  kOverJoins,    // Unless it is looked into at the leading key alone.
};

// A collection that is held in the cluster, as one program sees it.
struct HeldShape {
  Value empty;  // A container of its kind, with its factory and no entries.
  Type key;
  Type value;
  RowFormat format;
  std::vector<uint32_t> classes;  // The program's number for each class of the encoded objects.
  uint64_t size = 0;
  Sending sending = Sending::kNever;

  bool operator==(const HeldShape&) const = default;
};

// A constant whose value the driver is to read from the rows of a held variable.
struct HeldCopy {
  VariableIndex original = 0;
  HeldShape shape;
  bool in_order = false;  // The loop may see the order of its entries.

  bool operator==(const HeldCopy&) const = default;
};

// What is known of a variable at loop entry. The defaults of the uses are the safe ones.
struct VariableFacts {
  Value value;  // Unbound too where the value is not plain data; `opaque` then says what it is.
  std::string opaque;
  // The variables that reach a mutable object which this one reaches. It lists itself if it
  // reaches one object along two paths.
  std::vector<VariableIndex> shares_with;

  bool used_after = true;  // Its value, or an object that it reaches, may be read after the loop.
  // Later code may see more of a heap or a set in it than which items that holds. That code may
  // have been fused into the loop, so this does not follow `used_after`.
  bool layout_seen = true;
  // Its object at entry, or one inside that, may be reached from elsewhere.
  bool elements_escape = true;

  // For a list that the loop only appends to.
  std::optional<BestOnly> best_only;
  // Lists in it that the loop only appends numbers or times to may get summaries in their place.
  bool is_summarised = false;
  // Later code only takes the lengths of this dict's values, so ranges may stand for them. Set only
  // if the pass may be given up where it stops.
  bool values_measured = false;
  Leaders leaders;  // For an empty dict of which later code sees only the greatest values.

  // It is held in the cluster. Its `value` is then unbound, and it is not `opaque`.
  std::optional<HeldShape> held;
  std::optional<HeldCopy> sent;  // Likewise, but it is a constant.
  bool may_hold = false;  // The pass may leave it held, and nothing in it has another holder.
  // It may stay in the driver while the values that up to this many keys lead to are left held.
  size_t held_depth = 0;
  bool is_large = false;  // It is held afterwards, whatever its size.
  // Of a defaultdict: later code may notice the entries that this loop's lookups insert.
  bool keys_seen = true;
  // Of an empty dict or set: each key that the loop uses comes with only one leading key.
  bool keys_are_local = false;

  // For a variable of a rewrite's own, which holds nothing that the job will see.
  static VariableFacts unseen(Value value) {
    return {.value = std::move(value),
            .used_after = false,
            .layout_seen = false,
            .elements_escape = false};
  }
  // For a variable of a derived loop that holds a copy of this one, or of a part of it. Whoever
  // reads it sees what a reader of this one would, even if nothing does `afterwards`.
  VariableFacts derived(Value copy, bool afterwards) const {
    return {.value = std::move(copy),
            .used_after = afterwards,
            .layout_seen = layout_seen,
            .elements_escape = false};
  }

  // Of a held variable, without its entries.
  const Value& container() const { return held ? held->empty : sent ? sent->shape.empty : value; }

  bool operator==(const VariableFacts&) const = default;
};

// The variables of the model of groupby: the open group's items, and its label.
struct Grouper {
  VariableIndex items = 0;
  VariableIndex label = 0;

  bool operator==(const Grouper&) const = default;
};

// Of two loops that were made one (transform/lazy/fusion.h). The body begins with a branch on
// `mark`, which goes through the entries of the first of the `dicts`. It stands for code that runs
// after the loop.
struct Fusion {
  VariableIndex mark = 0;
  std::vector<VariableIndex> dicts;
  bool at_leading_key = false;
  bool has_tuple_keys = false;

  bool operator==(const Fusion&) const = default;
};

// The analyst's loop, meaning exactly what its source means. It has no sinks, and every role is
// kDriver.
struct LoweredLoop {
  Program program;
  std::vector<VariableFacts> facts;  // By variable.
  SourceLine line;

  // Set for a loop over a held collection. The program's schema is still that of
  // the job's table, but kField 0 reads an entry's key and kField 1 its value, or a list's item.
  // Each read makes a fresh copy, and there is no kRecord.
  std::optional<HeldShape> source;
  bool is_out_of_order = false;  // The source's rows are not in the order of their positions.
  // The source is a frontier that the driver has sent, and it runs the rest if the pass stops.
  bool is_of_drivers_items = false;
  // A dict or set with more entries than this is better not sent to every piece.
  uint64_t most_sent = UINT64_MAX;
  // If set, the facts hold only for a pass that runs to the end and closes every group, the last
  // one too. So a plan without a Program::closing is of no use.
  std::optional<Grouper> grouper;
  std::optional<Fusion> fusion;  // Likewise, a pass that stops is of no use.
};

// A line of `explain`.
struct Remark {
  SourceLine line;
  std::string text;
};

// The source is joined with these columns of a held variable, at its leading key.
struct SideUse {
  VariableIndex variable = 0;
  std::vector<ColumnIndex> columns;
};

}  // namespace chunkwise
