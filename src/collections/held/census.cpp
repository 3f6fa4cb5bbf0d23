#include "collections/held/census.h"

#include "analysis/edit.h"
#include "base/probe.h"
#include "collections/held/held_remote.h"
#include "pass/row_pass.h"

namespace chunkwise {
namespace {

using analysis::Builder;

const Sink kCounts{.name = "the members", .fold = Fold::kSum, .keys = 1, .operands = 1};

Census census_in(const Link& link) {
  Census census;
  for (size_t row = 0; !link.calls.empty() && row < link.calls[0].size(); ++row) {
    census[link.calls[0].keys[0].at(row).number()] = link.calls[0].operands[0].at(row).number();
  }
  return census;
}

// The bits of the `unions` that have the set.
uint32_t unions_with(std::span<const uint64_t> unions, size_t set) {
  uint32_t bits = 0;
  for (size_t i = 0; i < unions.size(); ++i) {
    bits |= (unions[i] >> set & 1) << i;
  }
  return bits;
}

HeldCollection::Ptr rows_of(HeldEntries& set) {
  return static_cast<HeldRemote&>(set).whole();
}

// The union of the `bits` of the pass's sides that have the row's key.
Register bits_of_sides(RowPass& pass, size_t own_columns, std::span<const uint32_t> bits) {
  Builder& out = pass.out;
  Register all = out.constant(Value::integer(0));
  for (size_t i = 0; i < bits.size(); ++i) {
    const Register own = pass.argument(Value::integer(bits[i]));
    all = out.binary(all, "|", out.binary(pass.field(own_columns + i), "*", own));
  }
  return all;
}

class HeldFamily final : public SetFamily {
 public:
  HeldFamily(const StreamContext& context, HeldCollection::Ptr rows, size_t sets)
      : context_(context), rows_(std::move(rows)), sets_(sets) {}

  size_t sets() const override { return sets_; }
  HeldShape shape(Definitions& definitions) const override {
    HeldShape shape = shape_of(*rows_, definitions);
    for (const HeldEntries::Ptr& guest : guests()) {
      widen(shape.key, guest->key_type());
    }
    return shape;
  }

  HeldEntries::Ptr extract(size_t index) const override {
    auto set = std::make_shared<HeldCollection>(*rows_);
    Schema& schema = set->format.schema;
    schema.key = {0};
    const auto copy = [](RowPass& pass, Register, Register) { pass.emit_row(); };
    const Link link =
        follow_members(std::array{uint64_t{1} << index}, copy,
                       {.name = "the members", .operands = uint32_t(schema.columns.size())},
                       {output_of_copies(schema)});
    GatherRequest request{.schema = schema, .beside = rows_->table->table().id};
    std::ranges::transform(link.runs, std::back_inserter(request.runs), &WrittenRun::run);
    set->table = ScratchLink::gather(*rows_->job, request);
    return HeldRemote::make(context_, std::move(set), "");
  }

 private:
  bool can_join(HeldEntries& set) const override {
    const RowFormat& format = rows_of(set)->format;
    return format.schema.key.size() == 1 && have_like_keys(format, rows_->format);
  }

  // Those that are in some of the `unions`, each with their bits.
  struct Guests {
    std::vector<HeldEntries::Ptr> sets;
    std::vector<uint32_t> bits;
  };
  Guests guests_in(std::span<const uint64_t> unions) const {
    Guests found;
    for (size_t i = 0; i < guests().size(); ++i) {
      const uint32_t bits = unions_with(unions, sets_ + i);
      if (bits == 0) continue;
      found.sets.push_back(guests()[i]);
      found.bits.push_back(bits);
    }
    return found;
  }

  // A member starts among the guests that have it, and moves with each row.
  Census count(std::span<const uint64_t> unions) const override {
    CW_PROBE("a family of sets was counted");
    const auto move = [](RowPass& pass, Register before, Register now) {
      Builder& out = pass.out;
      out.emit(0, {before, out.constant(Value::integer(-1))});
      out.emit(0, {now, out.constant(Value::integer(1))});
    };
    Census census = census_in(follow_members(unions, move, kCounts, {}));
    const Guests joined = guests_in(unions);
    for (const auto& [sets, members] : census_of_held(joined.sets)) {
      uint32_t bits = 0;
      for (size_t i = 0; i < joined.bits.size(); ++i) {
        bits |= (sets >> i & 1) * joined.bits[i];
      }
      census[bits] += members;
    }
    return census;
  }

  // Keeps a bit for each of the `unions` that the current member has been met in, and has `note`
  // call the sink whenever it gains one.
  Link follow_members(std::span<const uint64_t> unions,
                      const std::function<void(RowPass&, Register before, Register now)>& note,
                      const Sink& sink, std::vector<Output> outputs) const {
    std::vector<Value> bits;
    for (size_t set = 0; set < sets_; ++set) {
      bits.push_back(Value::integer(unions_with(unions, set)));
    }
    const Guests joined = guests_in(unions);
    HeldCollection source = *rows_;
    for (const HeldEntries::Ptr& guest : joined.sets) {
      source.table = source.table->join(*rows_of(*guest)->table, {});
    }
    RowPass pass(source, sink);
    const VariableIndex member = pass.add_variable(Role::kPerKey, Value::none());
    const VariableIndex met = pass.add_variable(Role::kPerKey, Value::integer(0));
    pass.program.current_key = member;
    Builder& out = pass.out;
    const Register key = pass.field(0);
    out.branch(out.compare(key, "!=", out.load(member)), [&] {
      out.store(member, key);
      out.store(met, bits_of_sides(pass, rows_->table->schema().columns.size(), joined.bits));
    });
    const Register share = pass.argument(Value::integer(rows_->position_bound / int64_t(sets_)));
    const Register own = out.get_item(pass.argument(Value::of_items(Kind::kList, std::move(bits))),
                                      out.binary(pass.field(rows_->format.position), "//", share));
    const Register before = out.load(met);
    const Register now = out.binary(before, "|", own);
    out.branch(out.compare(now, "!=", before), [&] {
      out.store(met, now);
      note(pass, before, now);
    });
    return pass.run(std::move(outputs));
  }

  const StreamContext& context_;
  const HeldCollection::Ptr rows_;
  const size_t sets_;
};

}  // namespace

bool have_like_keys(const RowFormat& one, const RowFormat& other) {
  const auto key_of = [](const RowFormat& format) {
    Column column = format.schema.columns[0];
    column.name.clear();
    return std::tuple(format.grouping, format.schema.key[0], column);
  };
  return key_of(one) == key_of(other);
}

Census count_among(const HeldCollection& held, std::span<const HeldCollection::Ptr> others) {
  HeldCollection joined = held;
  std::vector<uint32_t> bits;
  for (const HeldCollection::Ptr& other : others) {
    bits.push_back(1U << bits.size());
    joined.table = joined.table->join(*other->table, {});
  }
  RowPass pass(joined, kCounts);
  Builder& out = pass.out;
  out.emit(0, {bits_of_sides(pass, held.table->schema().columns.size(), bits),
               out.constant(Value::integer(1))});
  return census_in(pass.run());
}

std::shared_ptr<SetFamily> family_of(const StreamContext& context, HeldCollection::Ptr rows,
                                     size_t sets) {
  return std::make_shared<HeldFamily>(context, std::move(rows), sets);
}

}  // namespace chunkwise
