#include "machine/order.h"

#include <algorithm>
#include <cmath>

#include "machine/decimals.h"
#include "machine/table.h"

namespace chunkwise::codegen {
namespace {

// What compares by rules that are not written here.
constexpr Tags kForeign = Tag::kBigInt | Tag::kDecimal | Tag::kBuilt | Tag::kRecord |
                          Tag::kFunction | Tag::kRange | Tag::kSlice | Tag::kView | Tag::kIterator |
                          Tag::kMethod | Tag::kHasher | Tag::kMatch | Tag::kException |
                          Tag::kUnbound;

bool is_nan(Cell cell) {
  return cell.tag == Tag::kFloat && std::isnan(cell.as_float());
}

bool same_items(const Machine& machine, std::span<const Cell> left, std::span<const Cell> right,
                int depth) {
  return std::ranges::equal(left, right,
                            [&](Cell a, Cell b) { return same_item(machine, a, b, depth + 1); });
}

bool is_subset(const Machine& machine, Cell left, Cell right) {
  bool all = table_of(left).size <= table_of(right).size;
  for_each_entry(table_of(left), [&](Cell key, Cell) {
    all = all && find(machine, table_of(right), key) != nullptr;
  });
  return all;
}

bool equal_dicts(const Machine& machine, Cell left, Cell right, int depth) {
  // These two have rules of their own, for order and for missing keys.
  if (left.tag == right.tag && is(left, Tag::kOrderedDict | Tag::kCounter)) give_up();
  bool all = table_of(left).size == table_of(right).size;
  for_each_entry(table_of(left), [&](Cell key, Cell value) {
    const Cell* other = all ? find(machine, table_of(right), key) : nullptr;
    all = other != nullptr && same_item(machine, value, *other, depth + 1);
  });
  return all;
}

// Within one table the key decides, and between two the fields of each name.
bool equal_records(const Machine& machine, Cell left, Cell right, int depth) {
  const Class& ours = machine.class_of(left);
  const Class& theirs = machine.class_of(right);
  const auto are_same = [&](size_t one, size_t other) {
    return same_item(machine, sequence_of(left).items[one], sequence_of(right).items[other],
                     depth + 1);
  };
  if (&ours == &theirs) {
    return std::ranges::all_of(ours.table->key, [&](size_t i) { return are_same(i, i); });
  }
  if (ours.fields.size() != theirs.fields.size()) return false;
  for (size_t i = 0; i < ours.fields.size(); ++i) {
    const std::optional<ColumnIndex> other = theirs.table->find(ours.fields[i]);
    if (!other || !are_same(i, *other)) return false;
  }
  return true;
}

bool same_dataclass(const Machine& machine, Cell left, Cell right) {
  return left.tag == Tag::kObject && right.tag == Tag::kObject &&
         object_of(left).number == object_of(right).number &&
         machine.class_of(left).kind == ClassKind::kDataclass;
}

bool same_family(Cell left, Cell right) {
  if (is(left, kTuples)) return is(right, kTuples);
  return is(left, kIndexables) && left.tag == right.tag;
}

std::partial_ordering order_items(const Machine& machine, std::span<const Cell> left,
                                  std::span<const Cell> right, int depth) {
  for (size_t i = 0; i < std::min(left.size(), right.size()); ++i) {
    const std::partial_ordering plain = plain_order(left[i], right[i]);
    if (plain == 0) continue;
    if (plain != std::partial_ordering::unordered) return plain;
    if (!same_item(machine, left[i], right[i], depth + 1)) {
      return order(machine, left[i], right[i], depth + 1);
    }
  }
  return left.size() <=> right.size();
}

}  // namespace

std::partial_ordering compare_numbers(Cell left, Cell right) noexcept {
  const bool left_float = left.tag == Tag::kFloat;
  const bool right_float = right.tag == Tag::kFloat;
  if (left_float && right_float) return left.as_float() <=> right.as_float();
  if (!left_float && !right_float) return left.word <=> right.word;
  // A long double holds both an int64 and a double exactly.
  const auto widen = [](Cell cell) {
    return cell.tag == Tag::kFloat ? static_cast<long double>(cell.as_float())
                                   : static_cast<long double>(cell.word);
  };
  return widen(left) <=> widen(right);
}

MemberEquality equality_of_members(const Class& type) {
  const auto all_among = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::all_of(
        type.bases, [&](const Value& base) { return std::ranges::count(names, base.text()) > 0; });
  };
  if (all_among({"enum.Enum", "enum.Flag"})) return MemberEquality::kIdentity;
  return all_among({"enum.Enum", "enum.IntEnum", "enum.IntFlag", "enum.StrEnum", "builtins.int",
                    "builtins.str"})
             ? MemberEquality::kValue
             : MemberEquality::kUnknown;
}

Cell compared_form_of_member(const Machine& machine, Cell cell) {
  const MemberEquality equality = equality_of_members(machine.class_of(cell));
  if (equality == MemberEquality::kIdentity) return cell;
  if (equality == MemberEquality::kUnknown) give_up();
  Cell value;
  for_each_entry(table_of(cell), [&](Cell name, Cell attribute) {
    if (atom_of(name).text == "value") value = attribute;
  });
  return value;
}

absl::InlinedVector<Cell, 8> compared_fields(const Machine& machine, Cell object) {
  const std::span<const Cell> names = machine.field_names(object);
  const Table& table = table_of(object);
  absl::InlinedVector<Cell, 8> fields(names.size());
  size_t found = 0;
  for (size_t place = table.first; place < table.used && found < names.size(); ++place) {
    const Cell* const row = table.row(place);
    if (row->bound() && row->word == names[found].word) copy_cell(row[1], fields[found++]);
  }
  if (found != names.size()) give_up();
  return fields;
}

bool truth(const Machine& machine, Cell cell) {
  cell = compared_form(machine, cell);
  if (cell.tag == Tag::kNone) return false;
  if (cell.tag == Tag::kFloat) return cell.as_float() != 0;
  if (is(cell, kIntegers | Tag::kTimedelta)) return cell.word != 0;
  if (const auto decimal = small_decimal(cell)) return decimal->coefficient != 0;
  if (is(cell, kSized)) return object_of(cell).size != 0;
  if (cell.tag == Tag::kView) return object_of(sequence_of(cell).items[0]).size != 0;
  if (is(cell, Tag::kDecimal | Tag::kBuilt | Tag::kRange)) give_up();
  return true;
}

bool equal(const Machine& machine, Cell left, Cell right, int depth) {
  left = compared_form(machine, left);
  right = compared_form(machine, right);
  if (is(left, kNumbers) && is(right, kNumbers)) return compare_numbers(left, right) == 0;
  if (left.tag == Tag::kNone || right.tag == Tag::kNone) return left.tag == right.tag;
  if (left.tag == Tag::kDecimal || right.tag == Tag::kDecimal) {
    if (const auto ordering = compare_decimals(left, right)) return *ordering == 0;
  }
  if (machine.is_live_function(left) && machine.is_live_function(right)) {
    return object_of(left).number == object_of(right).number;
  }
  if (is(left, kForeign) || is(right, kForeign) || depth > kMaxNesting) give_up();
  if (same_family(left, right)) {
    return same_items(machine, sequence_of(left).cells(), sequence_of(right).cells(), depth);
  }
  if (is(left, kSets) && is(right, kSets)) {
    return table_of(left).size == table_of(right).size && is_subset(machine, left, right);
  }
  if (is(left, kDicts) && is(right, kDicts)) return equal_dicts(machine, left, right, depth);
  if (is(left, kDicts | Tag::kSecondRecord) && is(right, kDicts | Tag::kSecondRecord)) {
    if (left.tag != right.tag) give_up();
    return equal_records(machine, left, right, depth);
  }
  if (same_dataclass(machine, left, right) && machine.class_of(left).equality) {
    return same_items(machine, compared_fields(machine, left), compared_fields(machine, right),
                      depth);
  }
  return left == right;
}

bool same_item_in_general(const Machine& machine, Cell left, Cell right, int depth) {
  if (is_nan(left) && is_nan(right)) give_up();
  if (left == right && is(left, kExactWords | kMutables)) return true;
  return equal(machine, left, right, depth);
}

std::partial_ordering order(const Machine& machine, Cell left, Cell right, int depth) {
  left = compared_form(machine, left);
  right = compared_form(machine, right);
  if (is(left, kNumbers) && is(right, kNumbers)) return compare_numbers(left, right);
  if (depth > kMaxNesting) give_up();
  if (left.tag == right.tag && is(left, kTimes | Tag::kStr | Tag::kBytes))
    return plain_order(left, right);
  if (same_family(left, right)) {
    return order_items(machine, sequence_of(left).cells(), sequence_of(right).cells(), depth);
  }
  if (same_dataclass(machine, left, right) && machine.class_of(left).order) {
    return order_items(machine, compared_fields(machine, left), compared_fields(machine, right),
                       depth);
  }
  if (const auto ordering = compare_decimals(left, right)) return *ordering;
  constexpr Tags kKnown = kImmediates | Tag::kStr | Tag::kBytes | kIndexables;
  raise(is(left, kKnown) && is(right, kKnown) ? Failure::kTypeError : Failure::kGiveUp);
}

bool holds(const Machine& machine, Cell left, Relation relation, Cell right) {
  const bool strict = relation == Relation::kLess || relation == Relation::kGreater;
  if (relation == Relation::kGreater || relation == Relation::kGreaterEqual) std::swap(left, right);
  if (is(left, kSets) && is(right, kSets)) {
    return is_subset(machine, left, right) &&
           !(strict && table_of(left).size == table_of(right).size);
  }
  const std::partial_ordering ordering = order(machine, left, right);
  return strict ? ordering < 0 : ordering <= 0;
}

}  // namespace chunkwise::codegen
