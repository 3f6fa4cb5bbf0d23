// The few large sets of one dict, as one table with a row for each member of each.
//
// One round finds the *regions* of their Venn diagram: which combinations of the sets have members,
// and how many. Whatever `&`, `|`, `-` and `^` make of them is a choice of regions, so its size
// takes no round, and its rows are made only if the job needs them. For the driver's thread only.
#pragma once

#include "driver/held/held_collection.h"

namespace chunkwise {

class SetFamily;

struct Region {
  uint64_t sets = 0;  // A bit for each.
  uint64_t members = 0;

  auto operator<=>(const Region&) const = default;
};

// One of a family's sets, or one that is made of them.
struct FamilySet {
  uint64_t size() const;
  HeldCollection::Ptr make_rows() const;
  // Adds its members to an empty set in their order, if it is one of the family's own and they are
  // few enough. Says whether it did.
  bool fill(py::handle set) const;

  std::shared_ptr<SetFamily> family;
  std::optional<size_t> index;  // Among the family's own.
  std::vector<Region> regions;  // Sorted; for any other.
};

// `operation` is "BitAnd", "BitOr", "BitXor" or "Sub". None unless the family can tell.
std::optional<FamilySet> combine(std::string_view operation, const FamilySet& left,
                                 const FamilySet& right);

class SetFamily : public std::enable_shared_from_this<SetFamily> {
 public:
  // The rows' key is a member, in a typed column, and a position. That has the set's index above
  // its kSetPositionBits.
  SetFamily(HeldCollection rows, size_t count) : rows_(std::move(rows)), count_(count) {}

  // A set with the members' type, and no table.
  HeldCollection specimen() const;

  // A held set as a family of one. Null unless it can be combined with this one.
  std::shared_ptr<SetFamily> family_of(const HeldCollection::Ptr& set);

 private:
  friend struct FamilySet;
  friend std::optional<FamilySet> combine(std::string_view, const FamilySet&, const FamilySet&);

  void count_members();
  // Its sets and then the other's. Null if there would be too many.
  std::shared_ptr<SetFamily> joined_with(const std::shared_ptr<SetFamily>& other);
  // Those of a set of this family, or of one that has been joined in it.
  std::optional<std::vector<Region>> regions_of(const FamilySet& set);
  std::optional<size_t> first_index_of(const SetFamily& part) const;

  const HeldCollection rows_;
  const size_t count_;
  std::vector<uint64_t> sizes_;                 // By set, once they are counted.
  std::optional<std::vector<Region>> regions_;  // Then these too, unless they are too many.
  std::optional<RecordBatch> in_driver_;

  std::vector<std::pair<std::weak_ptr<SetFamily>, size_t>> parts_;  // With their first indexes.
  std::vector<std::shared_ptr<SetFamily>> joined_;  // That this is the first part of.
  std::vector<std::shared_ptr<SetFamily>> singles_;
};

}  // namespace chunkwise
