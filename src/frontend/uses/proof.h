// What the code that is still to run can see of a collection that a loop is building. The answer
// drops work, so it is proved: a use that is not understood sees everything.
//
// One walk follows the collection, its views and its values through locals, into the job's own
// functions, and out to the frames that are waiting for it. It takes names for what they stand for
// now, and has that watched from then on (premises.h). For the driver's thread only.
#pragma once

#include "frontend/source/source.h"
#include "program/leaders.h"

namespace chunkwise {

// Where a value has lists or sets.
enum class OrderHolder : uint8_t {
  kUnknown,
  kFlat,        // It may be one, and has none inside.
  kDict,        // It is a dict with none among its keys.
  kDictOfFlat,  // Likewise, and its values are kFlat.
};

struct Subject {
  py::handle object;
  OrderHolder holder = OrderHolder::kUnknown;
  // Otherwise a set's order decides which members meet in a comparison that may raise.
  bool is_sortable = false;
};

struct Seen {
  bool order = true;   // Inside a heap or a set.
  bool values = true;  // More of a dict's values than their lengths.
  Leaders leaders;     // Unless its count is zero, only the entries with the greatest values.
};

// For the local `name` of the frame that runs `loop`. Nothing else may hold its object.
Seen seen_after(const Node& loop, const std::string& name, py::handle frame, const Subject& subject,
                const JobSource& source);

// For a local of the frame's function that the comprehension or generator expression uses, which
// the frame is running to its end: whether nothing else can read it from now on.
bool is_last_reader(const Node& expression, const std::string& name, py::handle frame,
                    const JobSource& source);

// For the new object that the frame's running call will give it.
Seen seen_of_result(py::handle frame, const Subject& subject, const JobSource& source);

}  // namespace chunkwise
