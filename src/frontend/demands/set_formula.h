// Sets that have not been made: the groups of a family, and what operators would make of those or
// of held sets. Their sizes all follow from a *census*, which counts members by the sets that they
// are in. Any other use makes the set. For the driver's thread only.
#pragma once

#include "frontend/remote/held_entries.h"

namespace chunkwise {

Census census_of_held(std::span<const HeldEntries::Ptr> held);

// A few large sets whose members lie together in one table. The driver implements it.
class SetFamily {
 public:
  virtual ~SetFamily() = default;

  virtual size_t sets() const = 0;  // At most 64.
  virtual HeldShape shape(Definitions& definitions) const = 0;
  virtual HeldEntries::Ptr extract(size_t index) const = 0;

  // Each of `unions` has a bit for each of the sets in it. It may count ahead.
  Census census_of(std::span<const uint64_t> unions);
  // Gives a set from elsewhere, a *guest*, a number after the family's own. None if it cannot.
  std::optional<size_t> admit(const HeldEntries::Ptr& set);
  std::span<const HeldEntries::Ptr> guests() const { return guests_; }

 private:
  virtual bool can_join(HeldEntries& set) const = 0;
  virtual Census count(std::span<const uint64_t> unions) const = 0;

  std::vector<std::pair<std::vector<uint64_t>, Census>> counted_;
  std::vector<HeldEntries::Ptr> guests_;
};

std::shared_ptr<Remote> set_in_family(std::shared_ptr<SetFamily> family, size_t index);

// Whether the object is the stand-in of such a set.
bool is_set_formula(py::handle object);

// The entries of `left` `operation` `right`, or null if no census can count them. The operands are
// empty sets, or stand-ins of sets or of dicts' keys, and nothing else holds them. `evaluate` gives
// the result as a set or a stand-in.
std::shared_ptr<Remote> set_formula(std::string_view operation, py::handle left, py::handle right,
                                    std::function<py::object()> evaluate);

}  // namespace chunkwise
