#include "collections/held/kinship.h"

#include <algorithm>

#include "base/size_cap.h"
#include "frontend/lower/sharing.h"
#include "frontend/remote/stand_in.h"

namespace chunkwise {

struct Kinship::Family {
  Value value_of(py::handle object, std::vector<const void*>* mutables = nullptr) {
    definitions.add_class = [this](py::handle type) {
      definitions.classes.push_back(py::reinterpret_borrow<py::object>(type));
      return static_cast<uint32_t>(definitions.classes.size() - 1);
    };
    return to_value(object, definitions, mutables);
  }

  bool is_unchanged() {
    try {
      return !unwatched && std::ranges::all_of(loans, [&](const auto& loan) {
        return value_of(loan.first) == loan.second;
      });
    } catch (const NotPlainData&) {
      return false;
    }
  }

  std::string name;
  Definitions definitions;
  bool outdated = false;
  bool unwatched = false;  // Some copies are not among the loans.
  Outlet outlet = 0;
  std::vector<std::pair<py::object, Value>> loans;
};

Kinship::Kinship(std::string name, const RecordClass& records)
    : families_{std::make_shared<Family>(std::move(name), Definitions{.records = &records})} {}

Kinship::Outlet Kinship::new_outlet() {
  static Outlet last = 0;
  return ++last;
}

bool Kinship::is_shared() const {
  return std::ranges::any_of(families_, [](const auto& family) { return family.use_count() > 1; });
}

bool Kinship::overlaps(const Kinship& other) const {
  return std::ranges::find_first_of(families_, other.families_) != families_.end();
}

void Kinship::require_no_repeats() const {
  if (repeats_) give_up();
}

void Kinship::add(const Kinship& other) {
  repeats_ = repeats_ || other.repeats_ || overlaps(other);
  for (const auto& family : other.families_) {
    if (std::ranges::count(families_, family) == 0) families_.push_back(family);
  }
}

void Kinship::lend(Outlet outlet, py::object copy) {
  for (const auto& family : families_) {
    open(*family, outlet);
    try {
      if (!family->unwatched) family->loans.emplace_back(copy, family->value_of(copy));
    } catch (const NotPlainData&) {
      family->unwatched = true;
    }
  }
}

void Kinship::lend_in_passing(Outlet outlet, py::object copy) {
  constexpr SizeCap kMaxLoans{50'000};
  for (const auto& family : families_) {
    family->unwatched |= family->loans.size() >= kMaxLoans;
  }
  lend(outlet, std::move(copy));
}

void Kinship::lend_unwatched(Outlet outlet) {
  for (const auto& family : families_) {
    open(*family, outlet);
    family->unwatched = true;
  }
}

void Kinship::open(Family& family, Outlet outlet) const {
  require_no_repeats();
  if (family.outdated || (family.outlet != 0 && family.outlet != outlet)) give_up();
  family.outlet = outlet;
}

bool Kinship::has_loans() const {
  return std::ranges::any_of(families_, [](const auto& family) { return family->outlet != 0; });
}

bool Kinship::has_lent(std::span<const void* const> objects) const {
  std::vector<const void*> lent;
  for (const auto& family : families_) {
    if (family->unwatched) return true;
    for (const auto& [copy, value] : family->loans) {
      family->value_of(copy, &lent);
    }
  }
  std::ranges::sort(lent);
  return std::ranges::any_of(
      objects, [&](const void* each) { return std::ranges::binary_search(lent, each); });
}

bool Kinship::lends_only_through(Outlet outlet) const {
  return std::ranges::all_of(families_, [&](const auto& family) {
    return family->outlet == 0 || family->outlet == outlet;
  });
}

bool Kinship::is_intact(Outlet outlet) const {
  return std::ranges::all_of(families_, [&](const auto& family) {
    if (!family->outdated && family->is_unchanged()) return true;
    if (family->outdated || family->outlet != outlet) give_up();
    return false;
  });
}

bool Kinship::take_back(Outlet outlet) {
  if (!has_loans() || !lends_only_through(outlet)) return false;
  for (const auto& family : families_) {
    if (family->unwatched) return false;
    for (const auto& [copy, value] : family->loans) {
      std::vector<const void*> mutables;
      family->value_of(copy, &mutables);
      if (has_other_holders(copy.ptr(), 1 + std::ssize(families_), mutables)) return false;
    }
  }
  for (const auto& family : families_) {
    family->loans.clear();
    family->outlet = 0;
  }
  return true;
}

void Kinship::outdate() {
  for (const auto& family : families_) {
    family->outdated = true;
  }
}

void Kinship::give_up() const {
  give_up_holding(families_.front()->name,
                  "the lists, sets or objects in it are also reached in another way");
}

}  // namespace chunkwise
