// What the summary of a remote list of numbers or times tells, with no sort and no item moved.
// For the driver's thread only.
#pragma once

#include "frontend/remote/stand_in.h"
#include "runtime/selection.h"

namespace chunkwise {

// One of the lists of a selection.
struct RankedList {
  const Summary& summary() const { return selection->summary(index); }

  std::shared_ptr<Selection> selection;
  size_t index = 0;
  Selection::Scan scan;  // Empty if a model is to go through its stand-in.
};

// Whether a stand-in has one at hand, which shows that its items are ordered and that equal ones
// are the same.
bool has_summary(py::handle list);

// That of a list's stand-in, which takes a pass the first time. Null if the job has changed the
// list, or it has other items.
std::shared_ptr<RankedList> ranked_list(py::handle list);

// What sorted(list) has at these indexes, as for Selection::select. Null if that takes a sort.
py::object items_at_ranks(py::handle list, std::span<const uint64_t> ranks, bool may_ask_more);

// Whether the function with this model's name may be one for the next.
bool takes_summary(const std::string& name);

// What the library's `function`, whose model has this `name`, gives for the list. Null unless a
// summary that is at hand tells.
py::object reduce_by_summary(const std::string& name, py::handle function, py::handle list);

}  // namespace chunkwise
