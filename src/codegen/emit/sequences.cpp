// Lists and tuples that are made from others: slices, sums, and sorts of a few items.
#include <algorithm>

#include "codegen/emit/emitters.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kMostSorted = 5;

bool is_list_or_tuple(Ref value) {
  return value->is(Tag::kList) || value->is(Tag::kTuple);
}

// Cells in a row.
struct Items {
  Wire first;
  Wire count;
};

Items items_of(Flow& f, Ref sequence) {
  return {f.item_address(sequence, f.word(0)), f.size_of(sequence)};
}

Ref join_items(Flow& f, StaticType type, Items these, Items those) {
  return f.make(type, f.call_checked("join_items", {f.frame(), these.first, these.count,
                                                    those.first, those.count}));
}

// The tags that all the items must have to be compared without fail, or none.
Tags comparable_tags(const Refs& items) {
  Tags all;
  for (const Ref item : items)
    all = all | (item->tags() - Tag::kNone);
  const bool suits = all.within(kNumbers) || (all.count() == 1 && all.within(kTimes | Tag::kStr));
  return suits ? all : Tags();
}

}  // namespace

Ref emit_slice(Flow& f, Ref sequence, Ref slice) {
  const auto is_plain = [](Ref end) { return end->is(Tag::kNone) || end->is(Tag::kInt); };
  if (!is_list_or_tuple(sequence) || !slice->is_spread(Tag::kSlice) ||
      !slice->items[2]->is(Tag::kNone) || !std::ranges::all_of(slice->items, is_plain)) {
    return nullptr;
  }
  const Wire size = f.size_of(sequence);
  const auto place = [&](Ref end, Wire least, Wire otherwise) -> Wire {
    if (end->is(Tag::kNone)) return otherwise;
    const Wire given =
        f.CreateSelect(f.CreateIsNeg(end->payload), f.CreateAdd(end->payload, size), end->payload);
    return f.CreateBinaryIntrinsic(llvm::Intrinsic::smin, size,
                                   f.CreateBinaryIntrinsic(llvm::Intrinsic::smax, given, least));
  };
  const Wire start = place(slice->items[0], f.word(0), f.word(0));
  const Wire stop = place(slice->items[1], start, size);
  const StaticType type = f.types.container(sequence->tags(), subsite(f.site, UINT32_MAX - 1),
                                            f.types.items(sequence->type));
  const Wire first = f.item_address(sequence, start);
  return join_items(f, type, {first, f.CreateSub(stop, start)}, {first, f.word(0)});
}

Ref emit_concatenation(Flow& f, Ref left, Ref right) {
  const bool is_unmade = right->spread == Spread{Tag::kTuple, kUnmadeList};
  if (is_unmade && !left->is(Tag::kList))
    return emit_binary(f, "+", left, emit_list(f, right->items));
  if (!is_list_or_tuple(left) || (!is_unmade && right->tags() != left->tags())) return nullptr;
  if (left->spread && right->spread &&
      left->items.size() + right->items.size() <= kMaxTuplePositions) {
    Refs items = left->items;
    items.insert(items.end(), right->items.begin(), right->items.end());
    return f.aggregate({}, std::move(items));
  }
  const Site site = f.site;
  const auto boxed = [&](Ref value, size_t number) {
    f.site = subsite(site, number);
    return f.boxed(value);
  };
  left = boxed(left, 0);
  StaticType held = f.types.items(left->type);
  Items more{};
  if (right->spread) {
    Refs cells;
    for (const Ref item : right->items)
      held = f.types.join(held, cells.emplace_back(boxed(item, 2 + cells.size()))->type);
    more = {f.spill(cells), f.getInt64(cells.size())};
  } else {
    held = f.types.join(held, f.types.items(right->type));
    more = items_of(f, right);
  }
  f.site = site;
  return join_items(f, f.types.container(left->tags(), subsite(site, UINT32_MAX - 1), held),
                    items_of(f, left), more);
}

// Only neighbours change places, and only if they must, so equal items keep their order.
Ref emit_sorted_items(Flow& f, const Instruction& call, const Refs& arguments) {
  if (call.op != Op::kCallLibrary || call.name != Operation::kSorted || arguments.size() != 1 ||
      !call.keywords.empty() || !arguments[0]->is_spread(kTuples) || !f.handlers.empty()) {
    return nullptr;
  }
  Refs items = arguments[0]->items;
  const Tags tags = comparable_tags(items);
  if (items.size() < 2 || items.size() > kMostSorted || tags.empty()) return nullptr;
  for (Ref& item : items) {
    item = f.expect(item, tags);
    if (item->tags().has(Tag::kFloat)) f.guard(f.CreateFCmpORD(f.as_double(item), f.number(0)));
  }
  for (size_t last = 1; last < items.size(); ++last) {
    for (size_t i = last; i > 0; --i) {
      const Wire swaps = emit_truth(f, emit_compare(f, "<", items[i], items[i - 1]));
      const Ref lesser = f.select(swaps, items[i], items[i - 1]);
      items[i] = f.select(swaps, items[i - 1], items[i]);
      items[i - 1] = lesser;
    }
  }
  return f.aggregate({}, std::move(items));
}

}  // namespace chunkwise::codegen
