// Truth, equality, order, identity and membership.
#include "codegen/emit/built.h"
#include "codegen/emit/compared_forms.h"
#include "codegen/emit/emitters.h"
#include "codegen/emit/fixed_lookups.h"
#include "codegen/emit/numpy_numbers.h"
#include "codegen/emit/tables.h"
#include "codegen/emit/texts.h"
#include "machine/objects.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

using Predicate = llvm::CmpInst::Predicate;

struct Relation {
  std::string_view name;
  Predicate on_words;
  Predicate on_floats;
};

constexpr Relation kRelations[] = {{"==", Predicate::ICMP_EQ, Predicate::FCMP_OEQ},
                                   {"<", Predicate::ICMP_SLT, Predicate::FCMP_OLT},
                                   {"<=", Predicate::ICMP_SLE, Predicate::FCMP_OLE},
                                   {">", Predicate::ICMP_SGT, Predicate::FCMP_OGT},
                                   {">=", Predicate::ICMP_SGE, Predicate::FCMP_OGE}};
constexpr const Relation& kEqual = kRelations[0];

Wire relate(Flow& f, const Relation& relation, Ref left, Ref right);

Wire by_machine(Flow& f, const Name& name, Ref left, Ref right) {
  return apply(f, operation(Op::kCompare, name), {left, right}, {Tag::kBool})->payload;
}

Wire relate_numbers(Flow& f, const Relation& relation, Ref left, Ref right) {
  if (left->is(kIntegers) && right->is(kIntegers)) {
    return f.CreateICmp(relation.on_words, f.as_word(left), f.as_word(right));
  }
  const Wire a = f.as_double(left);
  const Wire b = f.as_double(right);
  // Rounding an int keeps its order, so only a tie between large numbers can be false.
  for (const Ref side : {left, right}) {
    if (!side->tags().has(Tag::kInt) || f.as_exact_double(side) != nullptr) continue;
    const Wire exact = f.either(f.has_tag(side, Tag::kFloat),
                                f.in_range(f.as_word(side), -kExactInFloat, kExactInFloat));
    f.guard(f.either(exact, f.CreateFCmpUNE(a, b)));
  }
  return f.CreateFCmp(relation.on_floats, a, b);
}

bool words_decide_equality(Ref left, Ref right) {
  const Tags tags = left->tags() | right->tags();
  return tags.within(kExactWords | Tag::kNone) ||
         tags.within((kExactWords | Tag::kNone | Tag::kBool) - Tag::kInt);
}

Wire same_words(Flow& f, Ref left, Ref right) {
  if (!left->tags().has(right->tags())) return f.getFalse();
  for (const Ref side : {left, right}) {
    if (!side->invariant || !side->tags().has(Tag::kStr | Tag::kBytes)) continue;
    f.reads.texts[side->payload] = side->unchecked_tag != nullptr ? side->unchecked_tag : side->tag;
  }
  const Wire none = f.both(f.has_tag(left, Tag::kNone), f.getInt1(right->tags().has(Tag::kNone)));
  return f.both(f.CreateICmpEQ(left->tag, right->tag),
                f.either(none, f.CreateICmpEQ(f.as_word(left), f.as_word(right))));
}

// As containers compare their items. Two NaNs are equal if they are one object, which is unknown.
Wire same_item(Flow& f, Ref left, Ref right) {
  if (left->tags().has(Tag::kFloat) && right->tags().has(Tag::kFloat)) {
    const Wire bits = f.CreateBitCast(f.as_word(left), f.getDoubleTy());
    const Wire same_bits = f.CreateICmpEQ(f.as_word(left), f.as_word(right));
    f.guard(f.CreateNot(
        f.both(f.both(f.has_tag(left, Tag::kFloat), f.CreateFCmpUNO(bits, bits)), same_bits)));
  }
  return relate(f, kEqual, left, right);
}

Wire relate_items(Flow& f, const Relation& relation, const Refs& left, const Refs& right,
                  size_t from) {
  if (from == std::min(left.size(), right.size())) {
    return f.CreateICmp(relation.on_words, f.getInt64(left.size()), f.getInt64(right.size()));
  }
  const auto rest = [&] { return f.boolean(relate_items(f, relation, left, right, from + 1)); };
  const auto decide = [&] {
    return f.boolean(&relation == &kEqual ? f.getFalse()
                                          : relate(f, relation, left[from], right[from]));
  };
  return f.choose(same_item(f, left[from], right[from]), rest, decide)->payload;
}

// An interned str has its first bytes as a number, which settles most pairs.
Wire relate_texts(Flow& f, const Relation& relation, Ref left, Ref right, Flow::Path otherwise) {
  const Wire one = f.load_word(left->payload, offsetof(Object, number));
  const Wire other = f.load_word(right->payload, offsetof(Object, number));
  const Wire is_settled =
      f.either(f.CreateICmpNE(one, other), f.CreateICmpEQ(left->payload, right->payload));
  const auto by_numbers = [&] { return f.boolean(f.CreateICmp(relation.on_words, one, other)); };
  return f.choose(is_settled, by_numbers, otherwise)->payload;
}

// A tuple in registers and one in memory, which is likely to be as long. Null for other values.
Wire relate_to_stored(Flow& f, const Relation& relation, Ref left, Ref right) {
  constexpr size_t kMostItems = 4;
  const Ref spread = left->spread ? left : right;
  const Ref stored = left->spread ? right : left;
  if (!spread->is_spread(kTuples) || spread->items.size() > kMostItems || !stored->is(kTuples) ||
      stored->spread)
    return nullptr;
  std::vector<StaticType> types;
  for (const Ref item : spread->items) {
    types.push_back(f.types.load(stored->type.node, part_at(types.size())));
    if (!(types.back().tags | item->tags()).within(kImmediates | Tag::kStr)) return nullptr;
  }
  const auto by_items = [&] {
    Refs items;
    for (const StaticType type : types)
      items.push_back(f.load_cell(f.item_address(stored, f.getInt64(items.size())), type));
    return f.boolean(relate_items(f, relation, left == spread ? left->items : items,
                                  left == spread ? items : right->items, 0));
  };
  const auto otherwise = [&] { return f.boolean(by_machine(f, relation.name, left, right)); };
  return f
      .choose(f.CreateICmpEQ(f.size_of(stored), f.size_of(spread)), by_items, otherwise,
              Odds::kLikely)
      ->payload;
}

// Null unless one is a member of an enum, or both are of one dataclass.
Wire relate_instances(Flow& f, const Relation& relation, Ref left, Ref right) {
  if (!(left->tags() | right->tags()).within(kImmediates | Tag::kStr | Tag::kObject))
    return nullptr;
  if (&relation == &kEqual && (expect_unique_member(f, left) || expect_unique_member(f, right)))
    return same_words(f, left, right);
  if (const Ref value = emit_member_value(f, left))
    return relate(f, relation, f.expect(value, Tag::kInt | Tag::kStr), right);
  if (const Ref value = emit_member_value(f, right))
    return relate(f, relation, left, f.expect(value, Tag::kInt | Tag::kStr));
  const std::optional<int64_t> type = dataclass_of(f, left);
  if (!type || type != dataclass_of(f, right) ||
      (&relation != &kEqual && !f.program.classes[*type].order))
    return nullptr;
  const Ref fields = emit_compared_fields(f, left);
  return relate_items(f, relation, fields->items, emit_compared_fields(f, right)->items, 0);
}

Wire relate_narrowed(Flow& f, const Relation& relation, Ref left, Ref right) {
  if (left->is(kNumbers) && right->is(kNumbers)) return relate_numbers(f, relation, left, right);
  if (left->is_spread(kTuples) && right->is_spread(kTuples) &&
      left->items.size() <= kMaxTuplePositions) {
    return relate_items(f, relation, left->items, right->items, 0);
  }
  if (const Wire holds = relate_to_stored(f, relation, left, right)) return holds;
  if (left->is(Tag::kNone) || right->is(Tag::kNone)) {
    if (&relation != &kEqual) f.raise(Failure::kTypeError);
    return f.has_tag(left->is(Tag::kNone) ? right : left, Tag::kNone);
  }
  if (&relation == &kEqual && words_decide_equality(left, right)) return same_words(f, left, right);
  if (left->is(kTimes) && left->tags() == right->tags() && left->tags().count() == 1) {
    return f.CreateICmp(relation.on_words, left->payload, right->payload);
  }
  if (const Wire holds = relate_instances(f, relation, left, right)) return holds;
  const auto otherwise = [&] { return f.boolean(by_machine(f, relation.name, left, right)); };
  if (left->is(Tag::kStr) && right->is(Tag::kStr))
    return relate_texts(f, relation, left, right, otherwise);
  Wire order = emit_decimal_order(f, relation.on_floats, left, right, otherwise);
  if (order == nullptr) order = emit_built_order(f, relation.on_words, left, right, otherwise);
  return order != nullptr ? order : otherwise()->payload;
}

// A literal, such as a status, is likely to be in every block.
bool is_sought(const Flow& f, Ref value, Ref field) {
  const Wire word = field->payload;
  return value->invariant && !value->constant.bound() && !f.reads.leading_keys.contains(word) &&
         (f.reads.columns.contains(word) || as_text_read(word));
}

Wire relate(Flow& f, const Relation& relation, Ref left, Ref right) {
  f.reads.seeks |= &relation == &kEqual && (is_sought(f, left, right) || is_sought(f, right, left));
  if (&relation == &kEqual && words_decide_equality(left, right)) return same_words(f, left, right);
  const auto compare = [&](Ref a, Ref b) { return f.boolean(relate_narrowed(f, relation, a, b)); };
  if (const Ref result =
          try_as_numbers(f, left, right, compare, [&] { return compare(left, right); })) {
    return result->payload;
  }
  const auto split = [&](Ref value, llvm::function_ref<Ref(Ref)> path) {
    if (value->tags().count() > kMostTagsToSplit) return path(value);
    return f.split(value, {kNumbers, Tag::kNone, Tag::kTimestamp, Tag::kTimedelta, Tag::kDate},
                   path);
  };
  return split(left, [&](Ref a) { return split(right, [&](Ref b) { return compare(a, b); }); })
      ->payload;
}

Ref identical(Flow& f, Ref left, Ref right) {
  if (left->is(Tag::kNone)) return emit_tag_test(f, right, Tag::kNone);
  if (right->is(Tag::kNone)) return emit_tag_test(f, left, Tag::kNone);
  const Tags shared = left->tags() & right->tags();
  // Each of the program's classes has one atom.
  const auto is_class = [](Ref side) {
    return side->is(Tag::kBuilt) && side->constant.text() == "class";
  };
  if (is_class(left) && is_class(right))
    return f.boolean(f.getInt1(left->constant == right->constant));
  if (shared.within(Tag::kNone | Tag::kBool | Tag::kLibrary | kMutables) || is_class(left) ||
      is_class(right)) {
    return f.boolean(same_words(f, left, right));
  }
  // The analysis allows it only where one is live, and those are equal only to themselves.
  if ((left->tags() | right->tags()).within(Tag::kFunction | Tag::kLibrary | Tag::kNone)) {
    return f.boolean(relate(f, kEqual, left, right));
  }
  return f.boolean(by_machine(f, "is", left, right));
}

Ref contains(Flow& f, Ref container, Ref item) {
  if (container->is_spread(kTuples) &&
      (item->is(kImmediates | Tag::kStr | Tag::kTuple) || expect_unique_member(f, item))) {
    Wire found = f.getFalse();
    for (const Ref other : container->items)
      found = f.either(found, same_item(f, item, other));
    return f.boolean(found);
  }
  if (container->is_spread(Tag::kRange) && literal_int(container->items[2]) == 1 &&
      item->is(kIntegers)) {
    return f.boolean(f.both(f.CreateICmpSGE(f.as_word(item), container->items[0]->payload),
                            f.CreateICmpSLT(f.as_word(item), container->items[1]->payload)));
  }
  if (const Ref found = emit_fixed_membership(f, container, item)) return found;
  if (container->is(kSets | kDicts) && !item->tags().has(Tag::kSet)) {
    return f.boolean(f.CreateIsNotNull(emit_lookup(f, container, item)));
  }
  const auto otherwise = [&] { return f.boolean(by_machine(f, "in", item, container)); };
  const Ref in_network = emit_in_network(f, item, container, otherwise);
  return in_network != nullptr ? in_network : otherwise();
}

}  // namespace

Ref emit_tag_test(Flow& f, Ref value, Tags tags) {
  Operand test = *f.boolean(f.has_tag(value, tags));
  test.tested = value->tag;
  test.tested_for = tags;
  return f.keep(std::move(test));
}

Wire emit_truth(Flow& f, Ref value) {
  const Wire present = f.CreateNot(f.has_tag(value, Tag::kNone));
  if (value->is(Tag::kNone | Tag::kBool) && value->tags().has(Tag::kBool))
    return f.both(present, value->payload);
  if (value->is(Tag::kNone | kIntegers | Tag::kTimedelta)) {
    return f.both(present, f.CreateIsNotNull(f.as_word(value)));
  }
  if (value->is(Tag::kNone | Tag::kFloat))
    return f.both(present, f.CreateFCmpUNE(value->payload, f.number(0)));
  if (value->is(Tag::kNone | kInstants | Tag::kDate | Tag::kRecord | Tag::kSecondRecord |
                Tag::kFunction | Tag::kMatch))
    return present;
  if (value->is(kNumbers)) return f.CreateFCmpUNE(f.as_double(value), f.number(0));
  if (const Ref number = plain_of_numpy(f, value)) return emit_truth(f, number);
  if (value->is_spread(Tag::kBuilt)) return f.getTrue();
  if (value->spread && value->spread->tag == Tag::kBuilt)
    return f.split(value, {Tag::kBuilt}, [&](Ref one) { return f.boolean(emit_truth(f, one)); })
        ->payload;
  if (const Ref truth = emit_decimal_unary(f, operation(Op::kUnary, "bool"), value))
    return truth->payload;
  if (value->is(Tag::kStr) && as_text_read(value->payload)) return emit_field_truth(f, value);
  if (value->is(kSized) && (!value->spread || value->is_spread(kSized)))
    return f.CreateIsNotNull(f.size_of(value));
  if (value->tags().has(Tag::kNone) && value->tags().count() <= kMostTagsToSplit) {
    return f.split(value, {Tag::kNone}, [&](Ref one) { return f.boolean(emit_truth(f, one)); })
        ->payload;
  }
  return apply(f, operation(Op::kUnary, "bool"), {value}, {Tag::kBool})->payload;
}

Ref emit_compare(Flow& f, const Name& name, Ref left, Ref right) {
  if (const Ref order = emit_quotient_order(f, name, left, right)) return order;
  if (name == Operation::kNotEqual) return emit_unary(f, "not", emit_compare(f, "==", left, right));
  if (name == Operation::kIsNot) return emit_unary(f, "not", identical(f, left, right));
  if (name == Operation::kNotIn) return emit_unary(f, "not", emit_compare(f, "in", left, right));
  if (name == Operation::kIs) return identical(f, left, right);
  if (name == Operation::kIn)
    return f.split(right, {Tag::kNone},
                   [&](Ref container) { return contains(f, container, left); });
  return f.boolean(
      relate(f, *std::ranges::find(kRelations, name.text(), &Relation::name), left, right));
}

}  // namespace chunkwise::codegen
