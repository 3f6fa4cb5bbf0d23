// What a pass leaves. For the driver's thread only.
#pragma once

#include <functional>
#include <variant>

#include "pass/held_collection.h"
#include "pass/strategy.h"

namespace chunkwise {

// A variable's collection in the cluster. A list may lack its last item there, if that was still
// changing when the pass ended, and this sees to it that no taker can leave that out.
class LeftHeld {
 public:
  explicit LeftHeld(HeldCollection::Ptr rows, py::object open_item = {})
      : rows_(std::move(rows)), open_item_(std::move(open_item)) {}

  // Gives it to the job. `install` puts the rows behind a stand-in, and returns that.
  void commit(const std::function<StandIn&(const HeldCollection::Ptr&)>& install) const;

  // Null if there is such an item, as there can be only with Holding::takes_open_items.
  HeldCollection::Ptr whole() const { return open_item_ ? nullptr : rows_; }

 private:
  HeldCollection::Ptr rows_;
  py::object open_item_;
};

struct PassResult {
  // A value that was left held in a dict with a VariableFacts::held_depth. The keys lead to an
  // empty container.
  struct Group {
    VariableIndex variable = 0;
    py::tuple keys;
    HeldCollection::Ptr held;
    bool is_in_family = false;  // Then `held` has the rows of all, which come in turn (census.h).
  };

  // The state is as it was just before this record, which the driver must now run itself.
  std::optional<Key> stop;
  std::vector<py::object> variables;
  // With those that were held before. Their objects in `variables` have not been changed.
  std::map<VariableIndex, LeftHeld> held;
  std::vector<Group> groups;
};

// One try at a pass. A failure says how to make the next (Strategy::learn).
template <class Result>
using Tried = std::variant<Result, PassFailed>;

}  // namespace chunkwise
