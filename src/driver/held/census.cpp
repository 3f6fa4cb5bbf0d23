#include "driver/held/census.h"

#include "analysis/edit.h"
#include "base/probe.h"
#include "driver/held/held_remote.h"
#include "driver/held/row_pass.h"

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

class HeldFamily final : public SetFamily {
 public:
  HeldFamily(const StreamContext& context, HeldCollection::Ptr rows, size_t sets)
      : context_(context), rows_(std::move(rows)), sets_(sets) {}

  size_t sets() const override { return sets_; }
  HeldShape shape(Definitions& definitions) const override { return shape_of(*rows_, definitions); }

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
  Census count(std::span<const uint64_t> unions) const override {
    CW_PROBE("a family of sets was counted");
    const auto move = [](RowPass& pass, Register before, Register now) {
      Builder& out = pass.out;
      out.emit(0, {before, out.constant(Value::integer(-1))});
      out.emit(0, {now, out.constant(Value::integer(1))});
    };
    return census_in(follow_members(unions, move, kCounts, {}));
  }

  // Keeps a bit for each of the `unions` that the current member has been met in, and has `note`
  // call the sink whenever it gains one.
  Link follow_members(std::span<const uint64_t> unions,
                      const std::function<void(RowPass&, Register before, Register now)>& note,
                      const Sink& sink, std::vector<Output> outputs) const {
    std::vector<Value> bits;
    for (size_t set = 0; set < sets_; ++set) {
      int64_t own = 0;
      for (size_t i = 0; i < unions.size(); ++i) {
        own |= static_cast<int64_t>(unions[i] >> set & 1) << i;
      }
      bits.push_back(Value::integer(own));
    }
    RowPass pass(*rows_, sink);
    const VariableIndex member = pass.add_variable(Role::kPerKey, Value::none());
    const VariableIndex met = pass.add_variable(Role::kPerKey, Value::integer(0));
    pass.program.current_key = member;
    Builder& out = pass.out;
    const Register key = pass.field(0);
    out.branch(out.compare(key, "!=", out.load(member)), [&] {
      out.store(member, key);
      out.store(met, out.constant(Value::integer(0)));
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

Census count_among(const HeldCollection& held, std::span<const HeldCollection::Ptr> others) {
  HeldCollection joined = held;
  for (const HeldCollection::Ptr& other : others) {
    joined.table = joined.table->join(*other->table, {});
  }
  RowPass pass(joined, kCounts);
  Builder& out = pass.out;
  Register sets = out.constant(Value::integer(0));
  for (size_t i = 0; i < others.size(); ++i) {
    const Register is_there = pass.field(held.table->schema().columns.size() + i);
    sets = out.binary(sets, "+", out.binary(is_there, "*", out.constant(Value::integer(1 << i))));
  }
  out.emit(0, {sets, out.constant(Value::integer(1))});
  return census_in(pass.run());
}

std::shared_ptr<SetFamily> family_of(const StreamContext& context, HeldCollection::Ptr rows,
                                     size_t sets) {
  return std::make_shared<HeldFamily>(context, std::move(rows), sets);
}

}  // namespace chunkwise
