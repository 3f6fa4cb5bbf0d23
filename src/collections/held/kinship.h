// Keeps copies from being told apart from the objects that they stand for.
//
// In CPython a list inside a dict is one object, however many collections it has been put in. In
// the cluster each collection has a copy, and so does the driver each time it is given one. Held
// collections that share elements are *kin*. While no copy changes and the driver has at most one,
// nothing can tell. Otherwise the job starts again, and holds nothing. For the driver's thread
// only.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cpython/convert.h"

namespace chunkwise {

class Kinship {
 public:
  // For elements that are immutable: none of the rules apply.
  Kinship() = default;
  // For new elements, which `name` has.
  Kinship(std::string name, const RecordClass& records);

  bool empty() const { return families_.empty(); }
  bool is_shared() const;
  bool overlaps(const Kinship& other) const;
  // If the two overlap, one collection may now have two copies of an element.
  void add(const Kinship& other);
  bool has_repeats() const { return repeats_; }
  void allow_repeats() { repeats_ = false; }  // For elements that cannot change.
  // Before elements are changed, or leave the cluster. Starts the job again otherwise.
  void require_no_repeats() const;

  // An outlet gives the driver at most one copy of each element, and has a number of its own.
  using Outlet = uint64_t;
  static Outlet new_outlet();

  // These start the job again if the copy could be a second one, or out of date.
  void lend(Outlet outlet, py::object copy);
  // For an outlet that keeps no copies itself. Only the first ones are watched.
  void lend_in_passing(Outlet outlet, py::object copy);
  void lend_unwatched(Outlet outlet);

  bool has_loans() const;
  // Whether one of these objects may be a copy that it has lent, or a part of one.
  bool has_lent(std::span<const void* const> objects) const;
  bool lends_only_through(Outlet outlet) const;
  // False if a copy that `outlet` gave has changed. Starts the job again if another has.
  bool is_intact(Outlet outlet) const;
  // Ends the loans if all are watched and from `outlet`, which is their only holder.
  bool take_back(Outlet outlet);

  // The elements have been changed elsewhere, so none of these collections' may be read again.
  void outdate();

  [[noreturn]] void give_up() const;

 private:
  struct Family;

  void open(Family& family, Outlet outlet) const;

  std::vector<std::shared_ptr<Family>> families_;
  bool repeats_ = false;
};

}  // namespace chunkwise
