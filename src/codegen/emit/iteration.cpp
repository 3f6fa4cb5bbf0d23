// `for` loops, and the iterators that only they go through.
//
// Such an iterator is a *walk*: a spread kIterator, whose number is its Way. It is never in memory.
// It holds what CPython's iterator notes when it is made, and the loop keeps its positions in
// slots.
#include <algorithm>

#include "codegen/emit/emitters.h"
#include "codegen/emit/text_operations.h"
#include "machine/iterate.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

// With a walk's items. The first is where it starts, unless it has no position of its own.
enum class Way : uint8_t {
  kRange,     // start, stop, step
  kForward,   // position, sequence, and a deque's version
  kBackward,  // Likewise.
  kKeys,      // place, dict, version
  kValues,    // Likewise.
  kItems,     // Likewise.
  kText,      // address, end
  kNumbered,  // number, walk
  kZipped,    // walks
  kPairwise,  // walk
  kInMemory,  // one of the machine's iterators, and what it was made from
};

Ref make_walk(Flow& f, Way way, Refs items) {
  return f.keep({.type = {Tag::kIterator},
                 .tag = f.word(Tag::kIterator),
                 .payload = f.word(0),
                 .spread = Spread{Tag::kIterator, static_cast<int64_t>(way)},
                 .items = std::move(items)});
}

Ref version_of(Flow& f, Ref container) {
  return f.integer(f.load_word(container->payload, offsetof(Object, version)));
}

Wire load_place(Flow& f, Ref dict, size_t offset) {
  return f.CreateZExt(f.CreateLoad(f.getInt32Ty(), f.at(dict->payload, offset)), f.getInt64Ty());
}

Ref walk_range(Flow& f, const Refs& range) {
  const auto real = [&](size_t i) { return f.CreateSIToFP(range[i]->payload, f.getDoubleTy()); };
  const Wire turns = f.CreateFDiv(f.CreateFSub(real(1), real(0)), real(2));
  f.guard(f.CreateFCmpOLE(turns, f.number(kMaxWorkPerRecord)));
  return make_walk(f, Way::kRange, range);
}

Ref walk_dict(Flow& f, Ref dict, View view) {
  const auto way = static_cast<Way>(static_cast<int>(Way::kKeys) + static_cast<int>(view));
  const Ref first = f.integer(load_place(f, dict, offsetof(Table, first)));
  return make_walk(f, way, {first, dict, version_of(f, dict)});
}

bool is_one_kind_of_sequence(Ref value) {
  return value->is(kIndexables - Tag::kDeque) || value->is(Tag::kDeque);
}

Ref walk_sequence(Flow& f, Ref sequence, Way way) {
  sequence = f.boxed(sequence);
  const Wire first = way == Way::kForward ? f.word(0) : f.CreateSub(f.size_of(sequence), f.word(1));
  Refs items = {f.integer(first), sequence};
  if (sequence->is(Tag::kDeque)) items.push_back(version_of(f, sequence));
  return make_walk(f, way, std::move(items));
}

Ref unless_none(Flow& f, Ref iterable) {
  f.require(f.CreateNot(f.has_tag(iterable, Tag::kNone)), Failure::kTypeError);
  return f.narrow(iterable, kAnyValue - Tag::kNone);
}

// iter(iterable).
Ref walk_of(Flow& f, Ref iterable) {
  iterable = unless_none(f, iterable);
  if (iterable->is_spread(Tag::kIterator)) return iterable;
  if (iterable->is_spread(Tag::kRange)) return walk_range(f, iterable->items);
  if (iterable->is_spread(Tag::kView))
    return walk_dict(f, iterable->items[0], static_cast<View>(iterable->spread->number));
  if (iterable->is(kDicts)) return walk_dict(f, iterable, View::kKeys);
  if (iterable->is(Tag::kStr)) {
    const auto [start, count] = emit_extent(f, iterable);
    return make_walk(f, Way::kText, {f.integer(start), f.integer(f.CreateAdd(start, count))});
  }
  if (is_one_kind_of_sequence(iterable)) return walk_sequence(f, iterable, Way::kForward);
  iterable = f.boxed(iterable);
  const Ref iterator =
      apply(f, operation(Op::kCallLibrary, "builtins.iter"), {iterable}, {Tag::kIterator});
  return make_walk(f, Way::kInMemory, {iterator, iterable});
}

// Null unless it is done inline.
Ref walk_backward(Flow& f, Ref sequence) {
  sequence = unless_none(f, sequence);
  if (is_one_kind_of_sequence(sequence)) return walk_sequence(f, sequence, Way::kBackward);
  if (!sequence->is_spread(Tag::kRange) || literal_int(sequence->items[2]) != 1) return nullptr;
  const auto before = [&](Ref end) {
    f.guard(f.CreateICmpNE(end->payload, f.word(INT64_MIN)));
    return f.integer(f.CreateSub(end->payload, f.word(1)));
  };
  return walk_range(
      f, {before(sequence->items[1]), before(sequence->items[0]), f.literal(Value::integer(-1))});
}

// A walk that a loop is going through. At its end, the path arrives at `done`.
class Cursor {
 public:
  Cursor(Flow& f, Ref walk, Join& done, Site site)
      : f_(f),
        done_(done),
        way_(static_cast<Way>(walk->spread->number)),
        items_(walk->items),
        site_(subsite(site, walk->spread->number)) {
    for (const Ref item : items_) {
      if (item->is_spread(Tag::kIterator)) site_ = inner_.emplace_back(f, item, done, site_).site_;
    }
    if (way_ == Way::kZipped || way_ == Way::kInMemory) return;
    slot_ = f.slots.size();
    f.slots.push_back(way_ == Way::kPairwise ? f.unbound() : items_[0]);
    site_ = subsite(site_, slot_);
  }

  // It differs for walks that have other slots.
  Site site() const { return site_; }

  Ref next() {
    f_.site = subsite(site_, steps_++);
    switch (way_) {
      case Way::kRange:
        return next_in_range();
      case Way::kForward:
      case Way::kBackward:
        return next_in_sequence();
      case Way::kKeys:
      case Way::kValues:
      case Way::kItems:
        return next_in_dict();
      case Way::kText:
        return next_character();
      case Way::kNumbered: {
        const Ref item = inner_[0].next();
        f_.guard(f_.CreateICmpNE(position(), f_.word(INT64_MAX)));
        return f_.aggregate({}, {f_.integer(step(1)), item});
      }
      case Way::kZipped: {
        Refs items;
        for (Cursor& each : inner_)
          items.push_back(each.next());
        return f_.aggregate({}, std::move(items));
      }
      case Way::kPairwise:
        return next_pair();
      case Way::kInMemory:
        break;
    }
    const Wire cell = f_.call("advance", {f_.frame(), items_[0]->payload});
    const Wire tag = f_.CreateExtractValue(cell, 0);
    leave_unless(f_.CreateICmpNE(tag, f_.word(Tag::kUnbound)));
    return f_.from_helper(tag, f_.CreateExtractValue(cell, 1), f_.types.items(items_[1]->type));
  }

 private:
  Wire position() const { return f_.slots[slot_]->payload; }
  // These return the position that it had.
  Wire move_to(Wire next) { return std::exchange(f_.slots[slot_], f_.integer(next))->payload; }
  Wire step(int64_t by) { return move_to(f_.CreateAdd(position(), f_.word(by))); }

  void leave_unless(Wire more) {
    f_.when(f_.CreateNot(more), [&] {
      done_.arrive();
      throw DeadEnd();
    });
  }

  void check_version() {
    f_.guard(f_.CreateICmpEQ(version_of(f_, items_[1])->payload, items_[2]->payload));
  }

  // It takes nothing before its first turn, as another walk may end first or share its source.
  Ref next_pair() {
    const Ref before = f_.split(f_.slots[slot_], {Tag::kUnbound}, [&](Ref last) {
      return last->is(Tag::kUnbound) ? inner_[0].next() : last;
    });
    const Ref item = inner_[0].next();
    f_.slots[slot_] = item;
    return f_.aggregate({}, {before, item});
  }

  Ref next_in_range() {
    const Wire stop = items_[1]->payload;
    const Wire by = items_[2]->payload;
    const Wire value = position();
    leave_unless(f_.CreateSelect(f_.CreateICmpSGT(by, f_.word(0)), f_.CreateICmpSLT(value, stop),
                                 f_.CreateICmpSGT(value, stop)));
    const bool is_unit = literal_int(items_[2]) == 1 || literal_int(items_[2]) == -1;
    return f_.integer(
        move_to(is_unit ? f_.CreateAdd(value, by)
                        : f_.CreateBinaryIntrinsic(llvm::Intrinsic::sadd_sat, value, by)));
  }

  Ref next_in_sequence() {
    const Ref sequence = items_[1];
    if (sequence->is(Tag::kDeque)) check_version();
    leave_unless(f_.CreateICmpULT(position(), f_.size_of(sequence)));
    return f_.load_cell(f_.item_address(sequence, step(way_ == Way::kForward ? 1 : -1)),
                        f_.types.items(sequence->type));
  }

  Ref next_in_dict() {
    const Ref dict = items_[1];
    check_version();
    Join found(f_);
    f_.loop(f_.site, {}, [&](Join& again) {
      leave_unless(f_.CreateICmpULT(position(), load_place(f_, dict, offsetof(Table, used))));
      const Wire row = f_.CreateAdd(f_.load_word(dict->payload, offsetof(Table, rows)),
                                    f_.CreateMul(step(1), f_.word(2 * sizeof(Cell))));
      const auto take = [&] {
        found.arrive(f_.integer(row));
        throw DeadEnd();
      };
      f_.when(f_.CreateICmpNE(f_.load_word(row), f_.word(Tag::kUnbound)), take, Odds::kLikely);
      again.arrive();
    });
    const Wire row = found.finish()->payload;
    Refs parts;
    if (way_ != Way::kValues)
      parts.push_back(f_.load_cell(f_.at(row, 0), f_.types.items(dict->type)));
    if (way_ != Way::kKeys)
      parts.push_back(
          f_.load_cell(f_.at(row, sizeof(Cell)), f_.types.load(dict->type.node, kLoose)));
    return way_ == Way::kItems ? f_.aggregate({}, parts) : parts[0];
  }

  Ref next_character() {
    const Wire characters =
        f_.hoist([&] { return f_.load_pointer(f_.frame(), offsetof(Frame, characters)); });
    const Wire place = position();
    leave_unless(f_.CreateICmpULT(place, items_[1]->payload));
    const Wire byte = f_.CreateLoad(f_.getInt8Ty(), f_.at(place, 0));
    const auto ascii = [&] {
      step(1);
      const Wire code = f_.CreateZExt(byte, f_.getInt64Ty());
      return f_.make({Tag::kStr}, f_.load_word(f_.element(characters, code, sizeof(int64_t))));
    };
    const auto other = [&] {
      const Wire ones =
          f_.CreateBinaryIntrinsic(llvm::Intrinsic::ctlz, f_.CreateNot(byte), f_.getFalse());
      const Wire bytes = f_.CreateZExt(ones, f_.getInt64Ty());
      move_to(f_.CreateAdd(place, bytes));
      return f_.make({Tag::kStr}, f_.call_checked("intern_bytes", {f_.frame(), place, bytes}));
    };
    return f_.choose(f_.CreateIsNotNeg(byte), ascii, other, Odds::kLikely);
  }

  Flow& f_;
  Join& done_;
  Way way_;
  const Refs& items_;
  Site site_;
  std::vector<Cursor> inner_;
  size_t slot_ = 0;   // Of its position; for pairwise, of the item before.
  size_t steps_ = 0;  // How many have been emitted.
};

}  // namespace

bool takes_walks(const Instruction& call) {
  if (call.op != Op::kCallLibrary || call.arguments.empty()) return false;
  const size_t positional = call.arguments.size() - call.keywords.size();
  if (call.name == Operation::kEnumerate) {
    return positional > 0 && call.arguments.size() <= 2 &&
           (call.keywords.empty() || call.keywords[0] == "start");
  }
  return call.keywords.empty() &&
         (call.name == Operation::kZip ||
          (positional == 1 && among(call.name, {Operation::kIter, Operation::kItertoolsPairwise})));
}

Ref emit_walk(Flow& f, const Instruction& call, const Refs& arguments) {
  const bool is_plain = call.keywords.empty() && arguments.size() == 1;
  if (call.op == Op::kCallMethod && is_plain && arguments[0]->is(kDicts) &&
      among(call.name, {Operation::kKeys, Operation::kValues, Operation::kItems})) {
    const View view = call.name == Operation::kItems  ? View::kItems
                      : call.name == Operation::kKeys ? View::kKeys
                                                      : View::kValues;
    return f.aggregate({Tag::kView, static_cast<int64_t>(view)}, arguments);
  }
  if (call.op == Op::kCallLibrary && is_plain && call.name == Operation::kReversed)
    return walk_backward(f, arguments[0]);
  if (!takes_walks(call)) return nullptr;
  if (call.name == Operation::kEnumerate) {
    const Ref start = is_plain ? f.literal(Value::integer(0)) : f.expect(arguments[1], Tag::kInt);
    return make_walk(f, Way::kNumbered, {start, walk_of(f, arguments[0])});
  }
  const Site site = f.site;
  Refs walks;
  for (const Ref iterable : arguments) {
    f.site = subsite(site, walks.size());
    walks.push_back(walk_of(f, iterable));
  }
  if (call.name == Operation::kIter) return walks[0];
  return make_walk(f, call.name == Operation::kZip ? Way::kZipped : Way::kPairwise,
                   std::move(walks));
}

void emit_for_each(Flow& f, Ref iterable, Wanted at_head, Join& done,
                   llvm::function_ref<void(Ref, Join&)> turn) {
  iterable = unless_none(f, iterable);
  if (iterable->is(kSets | kDicts) && iterable->tags().has(kSets)) {
    f.when(f.CreateIsNull(f.size_of(iterable)), [&] {
      done.arrive();
      throw DeadEnd();
    });
  }
  const Site site = f.site;
  Cursor cursor(f, walk_of(f, iterable), done, site);
  f.loop(cursor.site(), at_head, [&](Join& again) {
    const Ref item = cursor.next();
    f.site = site;
    turn(item, again);
  });
}

}  // namespace chunkwise::codegen
