#include "frontend/demands/set_formula.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/optimisation.h"
#include "base/probe.h"
#include "cpython/set_clone.h"
#include "frontend/remote/lazy_entries.h"
#include "frontend/remote/stand_in.h"

namespace chunkwise {
namespace {

// A census has up to two to the power of this many counts.
constexpr size_t kMostAtoms = 12;
constexpr size_t kMostSets = 64;
constexpr size_t kMostGuests = 8;  // Their tables last as long as the family.
// Making a set recurses through its operands.
constexpr int kMostDepth = 70;

// A union of a family's sets, or else a held set.
struct Atom {
  uint64_t name = 0;  // The bits of those sets, or the number of its table.
  HeldEntries::Ptr held;
};

// The same counts, by whether a member is in any of the sets that each of `choices` has bits for.
Census project(const Census& census, std::span<const uint32_t> choices) {
  Census projected;
  for (const auto& [sets, count] : census) {
    uint32_t chosen = 0;
    for (size_t i = 0; i < choices.size(); ++i) {
      chosen |= uint32_t{(sets & choices[i]) != 0} << i;
    }
    projected[chosen] += count;
  }
  return projected;
}

struct Formula {
  static Formula of(Atom atom, std::shared_ptr<SetFamily> family = nullptr) {
    return {std::move(family), {std::move(atom)}, {false, true}};
  }

  // Whether it has a member that is in these `sets` of `all`, which include its own atoms.
  bool has(std::span<const Atom> all, uint32_t sets) const {
    uint32_t own = 0;
    for (size_t i = 0; i < atoms.size(); ++i) {
      own |= (sets >> (std::ranges::find(all, atoms[i].name, &Atom::name) - all.begin()) & 1) << i;
    }
    return members[own];
  }

  // One held set becomes a guest of the other's family.
  Formula beside(const Formula& other) const {
    const bool may_join = !family && other.family && atoms.size() == 1;
    const std::optional<size_t> index =
        may_join ? other.family->admit(atoms[0].held) : std::nullopt;
    return index ? Formula{other.family, {{uint64_t{1} << *index}}, members, depth} : *this;
  }

  bool is_union() const { return family && atoms.size() == 1 && members[1]; }

  uint64_t size() const {
    std::vector<uint64_t> names;
    std::ranges::transform(atoms, std::back_inserter(names), &Atom::name);
    std::vector<HeldEntries::Ptr> held;
    std::ranges::transform(atoms, std::back_inserter(held), &Atom::held);
    uint64_t size = 0;
    for (const auto& [sets, count] : family ? family->census_of(names) : census_of_held(held)) {
      if (members[sets]) size += count;
    }
    return size;
  }

  std::shared_ptr<SetFamily> family;
  std::vector<Atom> atoms;              // In the order of their names. An empty set has none.
  std::vector<bool> members = {false};  // By the atoms that one is in.
  int depth = 0;
};

bool can_be_counted_together(const Formula& left, const Formula& right) {
  return left.atoms.empty() || right.atoms.empty() ||
         (left.family == right.family &&
          (left.family || left.atoms[0].held->can_join(*right.atoms[0].held)));
}

std::optional<Formula> combine(std::string_view operation, const Formula& left,
                               const Formula& right) {
  if (!can_be_counted_together(left, right)) return std::nullopt;
  Formula both{left.family ? left.family : right.family};
  if (operation == "BitOr" && left.is_union() && right.is_union()) {
    both = Formula::of({left.atoms[0].name | right.atoms[0].name}, both.family);
  } else {
    std::ranges::set_union(left.atoms, right.atoms, std::back_inserter(both.atoms), {}, &Atom::name,
                           &Atom::name);
    if (both.atoms.size() > kMostAtoms) return std::nullopt;
    for (uint32_t sets = 1; sets < 1U << both.atoms.size(); ++sets) {
      const bool one = left.has(both.atoms, sets);
      const bool other = right.has(both.atoms, sets);
      both.members.push_back(operation == "BitOr"    ? one || other
                             : operation == "BitAnd" ? one && other
                             : operation == "BitXor" ? one != other
                                                     : one && !other);
    }
  }
  both.depth = std::max(left.depth, right.depth) + 1;
  return both.depth <= kMostDepth ? std::optional(std::move(both)) : std::nullopt;
}

class DriversSet final : public Remote {
 public:
  explicit DriversSet(py::object set) : set_(std::move(set)) {}

  bool is_in_driver() const override { return true; }
  std::optional<std::vector<py::object>> fetch(std::span<const py::object> /*keys*/) override {
    return std::nullopt;
  }
  py::object fill(py::handle /*collection*/) override { return clone_set(set_); }
  uint64_t fill_cost() const override { return 0; }
  std::optional<uint64_t> size() override { return py::len(set_); }

 private:
  py::object set_;
};

// Several stand-ins may have it, and each gets a set of its own.
class LazySet final : public LazyEntries {
 public:
  LazySet(Formula formula, std::function<py::object()> evaluate)
      : formula_(std::move(formula)), evaluate_(std::move(evaluate)) {}

  static LazySet* of(py::handle object) {
    const StandIn* const owner = StandIn::of(object);
    return owner != nullptr ? dynamic_cast<LazySet*>(owner->remote().get()) : nullptr;
  }

  const Formula& formula() const { return formula_; }

  uint64_t least_work_for_pass() const override { return 0; }
  std::optional<uint64_t> size() override {
    CW_PROBE("a set was measured by a census");
    if (!size_) size_ = formula_.size();
    return size_;
  }

  HeldShape shape(Definitions& definitions) override {
    HeldShape shape = formula_.family ? formula_.family->shape(definitions)
                                      : formula_.atoms[0].held->shape(definitions);
    for (const Atom& atom : formula_.atoms) {
      if (atom.held) widen(shape.key, atom.held->key_type());
    }
    return shape;
  }

  void build(StandIn& owner) override { owner.adopt(made(), false); }
  std::optional<std::vector<py::object>> fetch(std::span<const py::object> /*keys*/) override {
    return std::nullopt;
  }
  py::object fill(py::handle collection) override { return made()->fill(collection); }
  uint64_t fill_cost() const override { return UINT64_MAX; }
  uint64_t weight_of_entry() const override { return 1; }
  bool can_stream() const override { return true; }

  std::unique_ptr<RecordStream> open(const StandInView& view) override {
    StandIn& owner = *StandIn::of(view.owner);
    owner.build();  // That may end this.
    return owner.remote()->open(view);
  }

 private:
  std::shared_ptr<Remote> made() {
    CW_PROBE("a lazy set was made");
    if (!value_) value_ = evaluate_();
    evaluate_ = nullptr;
    if (const HeldEntries::Ptr entries = HeldEntries::of(value_)) {
      const HeldEntries::Ptr copy = entries->copy(py::set());
      copy->is_needed_result = entries->is_needed_result;
      return copy;
    }
    return std::make_shared<DriversSet>(real_object(value_, "an operator"));
  }

  const Formula formula_;
  std::function<py::object()> evaluate_;
  py::object value_;
  std::optional<uint64_t> size_;
};

std::optional<Formula> formula_of(py::handle operand) {
  if (!is_stand_in(operand)) return py::len(operand) == 0 ? std::optional(Formula()) : std::nullopt;
  if (const LazySet* const lazy = LazySet::of(operand)) return lazy->formula();
  const HeldEntries::Ptr held = HeldEntries::of(operand)->copy(py::set());
  return Formula::of({held->table_number(), held});
}

// By each of `wanted`, the bits of those `unions` that make it up. None if they do not.
std::optional<std::vector<uint32_t>> express(std::span<const uint64_t> wanted,
                                             std::span<const uint64_t> unions) {
  std::vector<uint32_t> choices;
  for (const uint64_t sets : wanted) {
    uint32_t& choice = choices.emplace_back();
    uint64_t covered = 0;
    for (size_t i = 0; i < unions.size(); ++i) {
      if ((unions[i] & ~sets) != 0) continue;
      choice |= 1U << i;
      covered |= unions[i];
    }
    if (covered != sets) return std::nullopt;
  }
  return choices;
}

}  // namespace

// Each set is joined with those before it, whose census it then divides.
Census census_of_held(std::span<const HeldEntries::Ptr> held) {
  Census census;
  for (size_t i = 0; i < held.size(); ++i) {
    for (const auto& [sets, count] : held[i]->count_among(held.first(i))) {
      census[sets] -= count;
      census[sets | 1U << i] += count;
    }
  }
  return census;
}

std::optional<size_t> SetFamily::admit(const HeldEntries::Ptr& set) {
  const size_t place =
      std::ranges::find(guests_, set->table_number(), &HeldEntries::table_number) - guests_.begin();
  if (place == kMostGuests || sets() + place >= kMostSets || !can_join(*set)) return std::nullopt;
  if (place == guests_.size()) guests_.push_back(set);
  return sets() + place;
}

// A job tends to go on to the next sets, and to compare each with the one before.
Census SetFamily::census_of(std::span<const uint64_t> unions) {
  for (const auto& [known, census] : counted_) {
    if (const auto choices = express(unions, known)) return project(census, *choices);
  }
  const uint64_t needed = std::reduce(unions.begin(), unions.end(), uint64_t{0}, std::bit_or());
  std::vector<uint64_t> asked;
  for (uint64_t rest = needed; rest != 0; rest &= rest - 1) {
    asked.push_back(rest & -rest);
  }
  if (sets() + guests_.size() > kMostAtoms && asked.size() > kMostAtoms / 2)
    asked.assign(unions.begin(), unions.end());
  const uint64_t own = needed & UINT64_MAX >> (kMostSets - sets());
  for (size_t i = 0; i < sets() && asked.size() < kMostAtoms; ++i) {
    const uint64_t next = uint64_t{1} << (std::bit_width(own) + 2 * (sets() - 1) + i) % sets();
    if (std::ranges::count(asked, next) == 0) asked.push_back(next);
  }
  counted_.emplace_back(asked, count(asked));
  return census_of(unions);
}

std::shared_ptr<Remote> set_in_family(std::shared_ptr<SetFamily> family, size_t index) {
  return std::make_shared<LazySet>(Formula::of({uint64_t{1} << index}, family), [=] {
    return StandIn::make(py::set(), family->extract(index), "one of a few sets");
  });
}

bool is_set_formula(py::handle object) {
  return LazySet::of(object) != nullptr;
}

std::shared_ptr<Remote> set_formula(std::string_view operation, py::handle left, py::handle right,
                                    std::function<py::object()> evaluate) {
  const std::optional<Formula> one = formula_of(left);
  const std::optional<Formula> other = formula_of(right);
  if (!one || !other) return nullptr;
  std::optional<Formula> both = combine(operation, one->beside(*other), other->beside(*one));
  if (!both || !CW_OPTIMISE("set_formulas")) return nullptr;
  return std::make_shared<LazySet>(std::move(*both), std::move(evaluate));
}

}  // namespace chunkwise
