// Notices any change to what a part of a loop was lowered from. It goes by identity, so it is
// quick enough to ask after every record that the driver runs, whatever code that ran.
#pragma once

#include <unordered_set>

#include "analysis/index_set.h"
#include "frontend/lower/lower.h"

namespace chunkwise {

class ChangeWatch {
 public:
  // Watches the loop's code, the Decimal context, and these variables with all that they hold,
  // unless they are `sealed`.
  ChangeWatch(const LiveLoop& loop, const analysis::IndexSet& variables,
              const analysis::IndexSet& sealed);

  struct Change {
    std::optional<Place> variable;  // None if it is to the code or the context.
  };
  std::optional<Change> find_change();

  // About how many nanoseconds that takes.
  uint64_t cost() const { return cost_; }

 private:
  struct Contents {
    py::object object;
    uint64_t version = 0;           // Of a dict,
    std::vector<py::object> parts;  // or else what it refers to.

    bool is_unchanged() const;
  };

  struct Root {
    Place place;
    py::object value;
    bool is_variable = false;
    std::vector<Contents> contents;
  };

  void add_data(py::handle object, Root& root);
  void add_code(py::handle object, Root& root);
  void add_contents(py::handle object, Root& root);
  bool has_same_decimal_context();

  std::vector<Root> roots_;
  std::unordered_set<PyObject*> seen_;
  std::vector<std::pair<py::object, py::list>> attribute_names_;  // Of instances, by their dicts.
  std::vector<std::pair<py::object, py::object>> lineages_;       // Of instances and classes.
  Value decimal_context_;
  Bytes decimal_context_bytes_;
  uint64_t cost_ = 0;
};

}  // namespace chunkwise
