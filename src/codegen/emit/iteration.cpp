// `for` loops. Ranges, sequences, dicts and strs are walked inline, and all else by one of the
// machine's iterators.
#include "base/optimisation.h"
#include "codegen/emit/emitters.h"
#include "codegen/emit/text_operations.h"
#include "machine/iterate.h"

namespace chunkwise::codegen {
namespace {

using Turn = llvm::function_ref<void(Ref, Join&)>;

void leave_unless(Flow& f, Wire more, Join& done) {
  f.when(f.CreateNot(more), [&] {
    done.arrive();
    throw DeadEnd();
  });
}

// A loop with a counter, which is a slot of its own.
void count_from(Flow& f, Wire start, Wanted at_head,
                llvm::function_ref<void(Ref& counter, Join&)> turn) {
  const size_t slot = f.slots.size();
  f.slots.push_back(f.integer(start));
  f.loop(subsite(f.site, slot), at_head, [&](Join& again) { turn(f.slots[slot], again); });
}

void walk_range(Flow& f, const Refs& range, Wanted at_head, Join& done, Turn turn) {
  const Wire stop = range[1]->payload;
  const Wire step = range[2]->payload;
  const auto real = [&](Wire word) { return f.CreateSIToFP(word, f.getDoubleTy()); };
  const Wire turns = f.CreateFDiv(f.CreateFSub(real(stop), real(range[0]->payload)), real(step));
  f.guard(f.CreateFCmpOLE(turns, f.number(kMaxWorkPerRecord)));
  count_from(f, range[0]->payload, at_head, [&](Ref& counter, Join& again) {
    const Ref value = counter;
    const Wire next = f.CreateBinaryIntrinsic(llvm::Intrinsic::sadd_sat, value->payload, step);
    counter = f.integer(literal_int(range[2]) == 1 ? f.CreateAdd(value->payload, step) : next);
    leave_unless(
        f,
        f.CreateSelect(f.CreateICmpSGT(step, f.word(0)), f.CreateICmpSLT(value->payload, stop),
                       f.CreateICmpSGT(value->payload, stop)),
        done);
    turn(value, again);
  });
}

void walk_sequence(Flow& f, Ref sequence, Wanted at_head, Join& done, Turn turn) {
  const auto version = [&] { return f.load_word(sequence->payload, offsetof(Object, version)); };
  const Wire first_version = sequence->is(Tag::kDeque) ? version() : nullptr;
  count_from(f, f.word(0), at_head, [&](Ref& counter, Join& again) {
    const Wire position = counter->payload;
    counter = f.integer(f.CreateAdd(position, f.word(1)));
    if (first_version != nullptr) f.guard(f.CreateICmpEQ(version(), first_version));
    leave_unless(f, f.CreateICmpSLT(position, f.size_of(sequence)), done);
    turn(f.load_cell(f.item_address(sequence, position), f.types.items(sequence->type)), again);
  });
}

void walk_dict(Flow& f, Ref dict, View view, Wanted at_head, Join& done, Turn turn) {
  const auto version = [&] { return f.load_word(dict->payload, offsetof(Object, version)); };
  const auto place = [&](size_t offset) {
    return f.CreateZExt(f.CreateLoad(f.getInt32Ty(), f.at(dict->payload, offset)), f.getInt64Ty());
  };
  const Wire first_version = version();
  count_from(f, place(offsetof(Table, first)), at_head, [&](Ref& counter, Join& again) {
    const Wire position = counter->payload;
    counter = f.integer(f.CreateAdd(position, f.word(1)));
    f.guard(f.CreateICmpEQ(version(), first_version));
    leave_unless(f, f.CreateICmpULT(position, place(offsetof(Table, used))), done);
    const Wire row =
        f.element(f.load_pointer(dict->payload, offsetof(Table, rows)), position, 2 * sizeof(Cell));
    const auto skip = [&] {
      again.arrive();
      throw DeadEnd();
    };
    f.when(f.CreateICmpEQ(f.load_word(row), f.word(Tag::kUnbound)), skip, Odds::kUnlikely);
    Refs parts;
    if (view != View::kValues) parts.push_back(f.load_cell(row, f.types.items(dict->type)));
    if (view != View::kKeys)
      parts.push_back(f.load_cell(f.at(row, sizeof(Cell)), f.types.load(dict->type.node, kLoose)));
    turn(view == View::kItems ? f.aggregate({}, parts) : parts[0], again);
  });
}

void walk_text(Flow& f, Ref text, Wanted at_head, Join& done, Turn turn) {
  const auto [start, count] = emit_extent(f, text);
  const Wire end = f.CreateAdd(start, count);
  const Wire characters =
      f.hoist([&] { return f.load_pointer(f.frame(), offsetof(Frame, characters)); });
  count_from(f, start, at_head, [&](Ref& counter, Join& again) {
    const Wire place = counter->payload;
    leave_unless(f, f.CreateICmpULT(place, end), done);
    const Wire byte = f.CreateLoad(f.getInt8Ty(), f.at(place, 0));
    const auto step = [&](Wire bytes, Wire word) {
      return f.aggregate({}, {f.integer(f.CreateAdd(place, bytes)), f.make({Tag::kStr}, word)});
    };
    const auto ascii = [&] {
      const Wire code = f.CreateZExt(byte, f.getInt64Ty());
      return step(f.word(1), f.load_word(f.element(characters, code, sizeof(int64_t))));
    };
    const auto other = [&] {
      const Wire ones =
          f.CreateBinaryIntrinsic(llvm::Intrinsic::ctlz, f.CreateNot(byte), f.getFalse());
      const Wire bytes = f.CreateZExt(ones, f.getInt64Ty());
      return step(bytes, f.call_checked("intern_bytes", {f.frame(), place, bytes}));
    };
    const Ref next = f.choose(f.CreateIsNotNeg(byte), ascii, other, Odds::kLikely);
    f.slots.back() = next->items[0];
    turn(next->items[1], again);
  });
}

void walk_iterator(Flow& f, Ref iterable, Wanted at_head, Join& done, Turn turn) {
  if (iterable->is(kSets | kDicts)) leave_unless(f, f.CreateIsNotNull(f.size_of(iterable)), done);
  const Ref iterator =
      apply(f, operation(Op::kCallLibrary, "builtins.iter"), {iterable}, {Tag::kIterator});
  f.loop(f.site, at_head, [&](Join& again) {
    const Wire cell = f.call("advance", {f.frame(), iterator->payload});
    const Wire tag = f.CreateExtractValue(cell, 0);
    leave_unless(f, f.CreateICmpNE(tag, f.word(Tag::kUnbound)), done);
    turn(f.from_helper(tag, f.CreateExtractValue(cell, 1), f.types.items(iterable->type)), again);
  });
}

}  // namespace

void emit_for_each(Flow& f, Ref iterable, Wanted at_head, Join& done, Turn turn) {
  f.require(f.CreateNot(f.has_tag(iterable, Tag::kNone)), Failure::kTypeError);
  iterable = f.narrow(iterable, kAnyValue - Tag::kNone);
  if (iterable->is_spread(Tag::kRange)) return walk_range(f, iterable->items, at_head, done, turn);
  if (iterable->is(Tag::kStr)) return walk_text(f, iterable, at_head, done, turn);
  if (iterable->is_spread(Tag::kView)) {
    const auto view = static_cast<View>(iterable->spread->number);
    return walk_dict(f, iterable->items[0], view, at_head, done, turn);
  }
  if (iterable->is(kDicts) && CW_OPTIMISE("dicts_walked"))
    return walk_dict(f, iterable, View::kKeys, at_head, done, turn);
  iterable = f.boxed(iterable);
  if (iterable->is(kIndexables - Tag::kDeque) || iterable->is(Tag::kDeque)) {
    return walk_sequence(f, iterable, at_head, done, turn);
  }
  walk_iterator(f, iterable, at_head, done, turn);
}

}  // namespace chunkwise::codegen
