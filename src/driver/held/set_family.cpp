#include "driver/held/set_family.h"

#include <algorithm>

#include "analysis/route/routes.h"
#include "base/probe.h"
#include "cpython/objects.h"
#include "driver/held/arrange.h"
#include "driver/held/own_program.h"

namespace chunkwise {
namespace {

using analysis::Builder;

constexpr size_t kMostSets = 62;
// Each copies the family's rows, so a set that changes at every turn is better joined by itself.
constexpr size_t kMostJoins = 2;
// For each entry of Holding::threshold.
constexpr uint64_t kRegionsPerEntry = 32;
constexpr uint64_t kRowsInDriverPerEntry = 128;
constexpr uint64_t kFewRegions = 16;
constexpr ColumnIndex kPosition = 1;
constexpr int64_t kOwnPosition = (int64_t{1} << kSetPositionBits) - 1;

// Goes through each member's rows. Its closing finds the member, and the sets that have it.
class MemberProgram : public OwnProgram {
 public:
  using Action = std::function<void(Builder&, Register)>;

  using OwnProgram::OwnProgram;

  // `joins` is given a set's bit, at the member's first row in that set.
  void write(const Action& joins, const std::function<void(Builder&)>& close) {
    const auto write_closing = [&](Builder& out) {
      close(out);
      std::ranges::for_each(state, [&](VariableIndex variable) { out.unbind(variable); });
    };
    Builder ending = closing();
    ending.branch(ending.is_bound(member), [&] { write_closing(ending); });

    Builder out = body();
    const auto number = [&](int64_t value) { return out.constant(Value::integer(value)); };
    const Register key = out.value({.op = Op::kField, .index = 0});
    out.branch(out.is_bound(member), [&] {
      out.branch(out.compare(out.load(member), "!=", key), [&] { write_closing(out); });
    });
    out.branch(out.is_bound(member), {}, [&] {
      out.store(member, key);
      out.store(sets, number(0));
    });
    const Register position = out.value({.op = Op::kField, .index = kPosition});
    const Register bit =
        out.binary(number(1), "<<", out.binary(position, ">>", number(kSetPositionBits)));
    out.branch(out.binary(out.load(sets), "&", bit), {}, [&] {
      out.store(sets, out.binary(out.load(sets), "|", bit));
      joins(out, bit);
    });
  }

  const VariableIndex member = add_group_state();
  const VariableIndex sets = add_group_state();
  const std::array<VariableIndex, 2> state{member, sets};
};

std::vector<Region> regions_in(const CallTable& calls) {
  std::vector<Region> regions(calls.size());
  for (size_t row = 0; row < regions.size(); ++row) {
    regions[row] = {static_cast<uint64_t>(calls.keys[0].at(row).number()),
                    static_cast<uint64_t>(calls.operands[0].at(row).number())};
  }
  std::ranges::sort(regions);
  return regions;
}

// Counts the members by all their sets together, or else by each set.
std::vector<Region> count_by(const HeldCollection& rows, bool together) {
  MemberProgram program(rows);
  const SinkIndex sink = program.add_sink(Fold::kSum, 1, 1);
  const auto count = [&](Builder& out, Register sets) {
    out.emit(sink, {sets, out.constant(Value::integer(1))});
  };
  program.write([&](Builder& out, Register bit) { together ? void() : count(out, bit); },
                [&](Builder& out) { together ? count(out, out.load(program.sets)) : void(); });
  const uint64_t most = kFewRegions + kRegionsPerEntry * Holding::threshold;
  return regions_in(program.run(KeySet::all(), {}, together ? most : UINT64_MAX).calls[0]);
}

}  // namespace

uint64_t FamilySet::size() const {
  if (index) return family->count_members(), family->sizes_[*index];
  uint64_t members = 0;
  for (const Region& region : regions) {
    members += region.members;
  }
  return members;
}

HeldCollection::Ptr FamilySet::make_rows() const {
  CW_PROBE("a set was taken out of its family");
  auto set = std::make_shared<HeldCollection>(family->specimen());
  Output output{.schema = set->format.schema, .arguments = {Packing{0}}};
  MemberProgram program(family->rows_);
  const SinkIndex sink = program.add_sink(Fold::kAll, 0, index ? 2 : 1);
  if (index) {
    const VariableIndex own = program.add_constant(Value::integer(int64_t{1} << *index));
    const auto copy = [&](Builder& out, Register bit) {
      out.branch(out.compare(bit, "==", out.load(own)), [&] {
        const Register position = out.value({.op = Op::kField, .index = kPosition});
        out.emit(sink, {out.load(program.member),
                        out.binary(position, "&", out.constant(Value::integer(kOwnPosition)))});
      });
    };
    program.write(copy, [](Builder&) {});
    output.arguments.emplace_back(Packing{kPosition});
  } else {
    std::vector<Value> chosen;
    for (const Region& region : regions) {
      chosen.push_back(Value::integer(static_cast<int64_t>(region.sets)));
    }
    const VariableIndex wanted = program.add_constant(Value::of_items(Kind::kSet, chosen));
    program.write([](Builder&, Register) {},
                  [&](Builder& out) {
                    out.branch(out.compare(out.load(program.sets), "in", out.load(wanted)),
                               [&] { out.emit(sink, {out.load(program.member)}); });
                  });
    output.ticks = kPosition;
  }
  GatherRequest request{.schema = output.schema, .beside = family->rows_.table->table().id};
  if (!index) request.position = kPosition;
  for (const WrittenRun& written : program.run(KeySet::all(), {output}).runs) {
    request.runs.push_back(written.run);
    set->position_bound =
        std::max<int64_t>(set->position_bound, written.run.first_position + written.ticks);
  }
  set->table = ScratchLink::gather(*set->job, request);
  return set;
}

bool FamilySet::fill(py::handle set) const {
  const HeldCollection& held = family->rows_;
  if (!index || held.size() > kRowsInDriverPerEntry * Holding::threshold) return false;
  const Schema& schema = held.format.schema;
  if (!family->in_driver_) family->in_driver_ = read_columns(held, schema.all_columns());
  const ColumnBatch rows = family->in_driver_->view(schema);
  const auto* const positions = static_cast<const int64_t*>(rows.columns[kPosition].values);
  std::vector<std::pair<int64_t, size_t>> own;
  for (size_t row = 0; row < rows.size; ++row) {
    if (std::cmp_equal(positions[row] >> kSetPositionBits, *index))
      own.emplace_back(positions[row], row);
  }
  std::ranges::sort(own);
  Definitions definitions{.records = held.records};
  for (const auto& [position, row] : own) {
    checked(PySet_Add(set.ptr(), to_python(unpack({0}, schema, rows, row), definitions).ptr()));
  }
  return true;
}

HeldCollection SetFamily::specimen() const {
  HeldCollection set = rows_;
  set.table = nullptr;
  set.in_order = false;
  set.format.schema.key = {0};
  return set;
}

void SetFamily::count_members() {
  if (!sizes_.empty()) return;
  try {
    regions_ = count_by(rows_, true);
  } catch (const Misfit&) {
    CW_PROBE("a family of sets had too many regions");
  }
  std::vector<uint64_t> sizes(count_);
  for (const Region& region : regions_ ? *regions_ : count_by(rows_, false)) {
    for (uint64_t bits = region.sets; bits != 0; bits &= bits - 1) {
      sizes.at(std::countr_zero(bits)) += region.members;
    }
  }
  sizes_ = std::move(sizes);
}

std::shared_ptr<SetFamily> SetFamily::family_of(const HeldCollection::Ptr& set) {
  const auto known = std::ranges::find(singles_, set->table,
                                       [](const auto& single) { return single->rows_.table; });
  if (known != singles_.end()) return *known;
  if (singles_.size() == kMostJoins || !set->has_order || set->position_bound > kOwnPosition ||
      set->format.value || set->format.schema.columns.size() != 2 ||
      set->format.position != kPosition) {
    return nullptr;
  }
  return singles_.emplace_back(std::make_shared<SetFamily>(*set, 1));
}

std::optional<size_t> SetFamily::first_index_of(const SetFamily& part) const {
  if (&part == this) return 0;
  for (const auto& [family, first] : parts_) {
    if (family.lock().get() == &part) return first;
  }
  return std::nullopt;
}

std::shared_ptr<SetFamily> SetFamily::joined_with(const std::shared_ptr<SetFamily>& other) {
  if (first_index_of(*other)) return shared_from_this();
  if (other->first_index_of(*this)) return other;
  for (const auto& [one, two] : {std::pair(this, other.get()), std::pair(other.get(), this)}) {
    for (const std::shared_ptr<SetFamily>& joined : one->joined_) {
      if (joined->first_index_of(*two)) return joined;
    }
  }
  if (joined_.size() == kMostJoins || count_ + other->count_ > kMostSets ||
      rows_.format.grouping != other->rows_.format.grouping) {
    return nullptr;
  }
  CW_PROBE("two families of sets were joined");
  HeldCollection rows = rows_;
  rows.format.schema.key = {0, kPosition};
  GatherRequest request{.schema = rows.format.schema,
                        .position = kPosition,
                        .beside = rows_.table->table().id,
                        .whole_keys = true};
  std::vector<std::pair<std::weak_ptr<SetFamily>, size_t>> parts;
  for (const auto& [part, first] :
       {std::pair(shared_from_this(), size_t{0}), std::pair(other, count_)}) {
    for (RowRun& run : copy_of_rows(part->rows_, request.schema, KeySet::all()).runs) {
      run.first_position = static_cast<int64_t>(first) << kSetPositionBits;
      request.runs.push_back(std::move(run));
    }
    parts.emplace_back(part, first);
    for (const auto& [inner, inner_first] : part->parts_) {
      parts.emplace_back(inner, first + inner_first);
    }
  }
  rows.table = ScratchLink::gather(*rows.job, request);
  rows.position_bound = std::max(rows.position_bound, other->rows_.position_bound);
  joined_.push_back(std::make_shared<SetFamily>(std::move(rows), count_ + other->count_));
  joined_.back()->parts_ = std::move(parts);
  return joined_.back();
}

std::optional<std::vector<Region>> SetFamily::regions_of(const FamilySet& set) {
  count_members();
  if (!regions_) return std::nullopt;
  if (set.family.get() == this && !set.index) return set.regions;
  const size_t first = *first_index_of(*set.family);
  std::vector<Region> own;
  std::ranges::copy_if(*regions_, std::back_inserter(own), [&](const Region& region) {
    const uint64_t sets = (region.sets >> first) & ((uint64_t{1} << set.family->count_) - 1);
    return set.index ? (sets >> *set.index & 1) != 0
                     : std::ranges::binary_search(set.regions, sets, {}, &Region::sets);
  });
  return own;
}

std::optional<FamilySet> combine(std::string_view operation, const FamilySet& left,
                                 const FamilySet& right) {
  FamilySet made{left.family->joined_with(right.family)};
  const auto one = made.family ? made.family->regions_of(left) : std::nullopt;
  if (!one) return std::nullopt;
  CW_PROBE("sets were combined by their regions");
  const std::vector<Region> other = *made.family->regions_of(right);
  const auto out = std::back_inserter(made.regions);
  if (operation == "BitAnd") std::ranges::set_intersection(*one, other, out);
  if (operation == "BitOr") std::ranges::set_union(*one, other, out);
  if (operation == "BitXor") std::ranges::set_symmetric_difference(*one, other, out);
  if (operation == "Sub") std::ranges::set_difference(*one, other, out);
  return made;
}

}  // namespace chunkwise
