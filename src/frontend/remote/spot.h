// The variables that hold one collection, where it is safe to put a stand-in in them all.
// Reference counts show that there are no others. Valid until the job's code runs again.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "frontend/place.h"
#include "frontend/remote/remote.h"
#include "frontend/uses/uses.h"

namespace chunkwise {

class StandInSpot {
 public:
  // For the dict, Counter, defaultdict, set, list or stand-in at `place`. None if it has a holder
  // whose uses are not accounted for. The caller must have no reference to it of its own. What is
  // inside it may still have other holders.
  static std::optional<StandInSpot> find(const Place& place, const std::string& name);

  const std::string& name() const { return name_; }
  Py_ssize_t holders() const { return std::ssize(holders_); }
  const Uses& uses() const { return uses_; }
  // A guess, which only chooses how it is kept.
  bool seems_only_looked_up() const { return !uses_.guessed.seems(Use::kWhole); }
  // Likewise: it, or each of its values, is sorted and then indexed or sliced;
  bool seems_ranked() const { return seems_ranked_; }
  // or else heapq takes its best.
  bool seems_ranked_or_selected() const {
    return seems_ranked_ || uses_.guessed.seems(Use::kSelect);
  }
  // How many levels of its values may be stand-ins too.
  size_t depth() const { return depth_; }

  // Empties the collection, whose entries are `remote` from now on, and returns its stand-in.
  py::object install(std::shared_ptr<Remote> remote) const;
  // The same for a dict that stays in the driver, and has stand-ins among its values.
  py::object install_groups() const;

 private:
  void add(const Uses& uses);
  py::object put(py::object stand_in) const;

  std::vector<Place> holders_;
  std::string name_;
  Uses uses_ = {.proved = Proved(UseSet())};
  bool seems_ranked_ = false;
  size_t depth_ = SIZE_MAX;
};

}  // namespace chunkwise
