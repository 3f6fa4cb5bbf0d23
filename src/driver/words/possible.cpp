#include "driver/words/possible.h"

#include <algorithm>

#include "base/text.h"
#include "frontend/text_of.h"

namespace chunkwise::words {
namespace {

constexpr int kMostNesting = 3;  // Of the collections that are compared part by part.

Kinds kind_of(std::string_view constant) {
  if (constant.front() == '\'') return kText;
  if (constant == "None") return 0;
  return constant.find_first_of(".en") == std::string_view::npos ? kInt : kFloat;
}

// Whether it came by a way that is not followed.
bool is_lost(const Possible& value) {
  return value.kinds == 0 && value.constants.empty() &&
         std::ranges::none_of(value.boxes, [](const Box* box) { return box->library.empty(); });
}

bool is_zero(const std::string& constant) {
  return constant == "#0" || constant == "#0.0";
}

// A sum starts at zero, which says nothing of what is added to it.
Kinds kinds_but_zero(Possible value) {
  std::erase_if(value.constants, is_zero);
  const Kinds kinds = value.all_kinds();
  return value.has(kUnsure) && (kinds & kNumber) == 0 ? kinds | kInt : kinds;
}

Kinds result_of(std::string_view op, Kinds a, Kinds b) {
  constexpr Kinds kWhole = kInt | kBool;
  const auto pairs = [&](Kinds one, Kinds other) {
    return ((a & one) != 0 && (b & other) != 0) || ((b & one) != 0 && (a & other) != 0);
  };
  Kinds result = (a | b) & (kUnsure | kSpelling);
  if (pairs(kDecimal, kDecimal | kWhole | kWord)) result |= kDecimal;
  if (pairs(kFloat, kFloat | kWhole | kWord)) result |= kFloat;
  if (pairs(kWhole, kWhole)) result |= op == "Div" ? kFloat : kInt;
  if (pairs(kWord, kWhole | kWord)) result |= kWord;
  if (pairs(kText, op == "Add" ? kText | kWord : op == "Mult" ? kWhole | kWord : 0))
    result |= kText;
  if (pairs(kTime, kOther)) result |= kTime;
  if (pairs(kTime, kTime | kWord) || pairs(kOther, kNumber | kWord)) result |= kOther;
  if (pairs(kOther, kOther)) result |= op.ends_with("Div") ? kFloat : kOther;
  return result;
}

}  // namespace

Possible Possible::literal(py::handle value) {
  PyObject* const raw = value.ptr();
  if (value.is_none()) return {.constants = {"None"}};
  if (PyBool_Check(raw)) return {kBool};
  if (PyUnicode_Check(raw)) return text(text_of(value));
  if (PyLong_Check(raw) || PyFloat_Check(raw)) return {.constants = {"#" + text_of(value)}};
  return {PyBytes_Check(raw) ? kOther : 0};
}

Kinds Possible::all_kinds() const {
  Kinds all = kinds;
  for (const std::string& constant : constants) {
    all |= kind_of(constant);
  }
  return all;
}

bool Possible::add(const Possible& other) {
  if (this == &other) return false;
  const auto before = std::tuple(kinds, constants.size(), boxes.size());
  kinds |= other.kinds;
  constants.insert(other.constants.begin(), other.constants.end());
  boxes.insert(other.boxes.begin(), other.boxes.end());
  return before != std::tuple(kinds, constants.size(), boxes.size());
}

Possible operator|(Possible left, const Possible& right) {
  left.add(right);
  return left;
}

bool is_class(const Box& box) {
  return box.definition != nullptr && box.definition->kind == Syntax::kClassDef;
}

bool is_function(const Box& box) {
  return box.definition != nullptr && !is_class(box);
}

Box& Heap::dict(const Node& maker, const std::string& role) {
  Box& made = box(maker, "dict " + role);
  made.is_dict = true;
  return made;
}

Possible Heap::list(const Node& maker, const std::string& role, const Possible& items) {
  Box& made = box(maker, "list " + role);
  grow(made.items, items);
  return Possible::of(made);
}

Possible Heap::set(const Node& maker, const std::string& role, const Possible& members) {
  Box& made = box(maker, "set " + role);
  made.is_set = true;
  grow(made.items, members);
  return Possible::of(made);
}

Possible Heap::tuple(const Node& maker, const std::string& role,
                     const std::vector<Possible>& parts) {
  const Possible made = Possible::of(box(maker, "tuple " + role));
  for (size_t i = 0; i < parts.size(); ++i) {
    store(made, Possible::place(i), parts[i]);
  }
  return made;
}

Possible Heap::items(const Possible& iterable) {
  hints.is_searched |= iterable.has(kWord) && !iterable.has(kUnsure);
  Possible all{iterable.all_kinds() | (iterable.has(kOther) ? kInt : 0)};
  if (iterable.has(kUnsure)) all.boxes = iterable.boxes;
  for (Box* box : iterable.boxes) {
    all.add(box->is_dict ? box->keys : values(Possible::of(*box)));
  }
  return all;
}

Possible Heap::values(const Possible& collection) {
  Possible all;
  if (collection.has(kUnsure)) all = collection;
  for (const Box* box : collection.boxes) {
    all.add(box->items);
    for (const auto& [key, value] : box->entries) {
      all.add(value);
    }
  }
  return all;
}

Possible Heap::entry(const Possible& collection, const Possible& key) {
  if (key.empty()) return {};
  if (key.kinds != 0 || !key.boxes.empty())
    return values(collection) | Possible{collection.all_kinds()};
  Possible named;
  Possible others;
  for (const Box* box : collection.boxes) {
    others.add(box->items);
    for (const std::string& constant : key.constants) {
      if (const auto found = box->entries.find(constant); found != box->entries.end())
        named.add(found->second);
    }
  }
  if (!collection.has(kUnsure)) return named | others | Possible{collection.all_kinds()};
  // A name finds its column even in a record that went through unknown code.
  return key.all_kinds() == kText && !named.empty() ? named : collection | named;
}

Possible Heap::subscript(const Possible& collection, const Possible& key) {
  if (collection.has(kUnsure)) {
    compare(key, collection, true);
    return entry(collection, key);
  }
  hints.is_searched |= collection.has(kWord);
  Possible keys{collection.all_kinds() == 0 ? 0 : kInt};
  for (Box* box : collection.boxes) {
    if (box->has_factory) grow(box->keys, key);
    keys.add(box->is_dict ? box->keys
                          : Possible{is_class(*box) ? kUnsure | box->items.kinds : kInt});
  }
  compare(key, keys, true);
  return entry(collection, key) | Possible{collection.has(kOther) ? kInt : 0};  // Of bytes.
}

void Heap::store(const Possible& collection, const Possible& key, const Possible& value) {
  for (Box* box : collection.boxes) {
    if (box->is_dict) grow(box->keys, key);
    if (key.kinds != 0 || !key.boxes.empty()) grow(box->items, value);
    for (const std::string& constant : key.constants) {
      grow(box->entries[constant], value);
    }
  }
}

void Heap::append(const Possible& collection, const Possible& value) {
  for (Box* box : collection.boxes) {
    grow(box->items, value);
  }
}

void Heap::update(Box& dict, const Possible& dicts_or_pairs) {
  const Possible target = Possible::of(dict);
  if (dicts_or_pairs.has(kUnsure)) store(target, dicts_or_pairs, dicts_or_pairs);
  for (Box* box : dicts_or_pairs.boxes) {
    if (!box->is_dict) {
      const Possible pair = values(Possible::of(*box));
      store(target, entry(pair, Possible::place(0)), entry(pair, Possible::place(1)));
      continue;
    }
    grow(dict.keys, box->keys);
    grow(dict.items, box->items);
    for (const auto& [key, value] : box->entries) {
      grow(dict.entries[key], value);
    }
  }
}

Possible Heap::anything_in(const Possible& value) {
  if (value.empty()) return {};
  Possible all{kUnsure};
  std::vector<const Possible*> waiting{&value};
  while (!waiting.empty()) {
    const Possible& next = *waiting.back();
    waiting.pop_back();
    all.kinds |= next.all_kinds();
    for (Box* box : next.boxes) {
      if (!box->library.empty() || is_function(*box) || !all.boxes.insert(box).second) continue;
      waiting.insert(waiting.end(), {&box->items, &box->keys});
      for (const auto& [key, part] : box->entries) {
        waiting.push_back(&part);
      }
    }
  }
  return all;
}

Possible Heap::compute(const Node& maker, std::string_view op, const Possible& a,
                       const Possible& b) {
  const Kinds left = kinds_but_zero(a);
  const Kinds right = kinds_but_zero(b);
  if (op == "Mod" && (left & (kText | kNumber | kWord)) == kText)
    return {anything_in(b).has(kWord) ? kText | kSpelling : kText};
  for (const auto& [word, other] : {std::pair(&a, right), std::pair(&b, left)}) {
    const Kinds alike = kNumber | (op == "Add" ? kText : op == "Sub" ? kTime : 0);
    if ((other & alike) != 0) use_as(other & (alike | kUnsure), *word);
  }
  Possible result = combine(maker, op, a, b);
  result.kinds |= result_of(op, left, right);
  const bool is_sum = op == "Add" || op == "Sub";
  for (const auto& [side, other] : {std::pair(&a, right), std::pair(&b, left)}) {
    if (std::ranges::none_of(side->constants, is_zero)) continue;
    if (is_sum) result.kinds |= other & (kNumber | kWord);
    if (side == &a) result.constants.insert("#0");
  }
  return result;
}

// The operators of collections.
Possible Heap::combine(const Node& maker, std::string_view op, const Possible& a,
                       const Possible& b) {
  const Possible left{.boxes = a.boxes};
  const Possible right{.boxes = b.boxes};
  if (a.has(kUnsure) || b.has(kUnsure)) return left | right;
  if (!left.empty() && !right.empty() && among(op, {"BitAnd", "BitOr", "BitXor", "Sub"}))
    compare(items(left), items(right), true);
  Possible result;
  for (Box* box : (left | right).boxes) {
    const Possible one = Possible::of(*box);
    result.add(box->is_dict || box->definition != nullptr ? one : list(maker, "op", items(one)));
  }
  return result;
}

void Heap::compare(const Possible& a, const Possible& b, bool is_equality, int depth) {
  for (const auto& [one, other] : {std::pair(&a, &b), std::pair(&b, &a)}) {
    Possible met = depth == 0 && is_lost(*other) ? Possible{kUnsure | columns} : *other;
    // The places of a sequence are not always kept apart.
    if (depth > 0 && one->has(kText) && met.has(kText)) met.kinds |= kUnsure;
    meet(*one, met, is_equality);
  }
  if (depth == kMostNesting || (a.has(kUnsure) && b.has(kUnsure))) return;
  for (const auto& [one, other] : {std::pair(&a, &b), std::pair(&b, &a)}) {
    if (one->has(kUnsure) || other->boxes.empty()) continue;
    for (const Box* box : one->boxes) {
      const Possible others{other->kinds & kUnsure, {}, other->boxes};
      const Possible unknown = other->has(kUnsure) ? Possible{other->kinds} : Possible{};
      compare(box->items, values(others) | unknown, is_equality, depth + 1);
      for (const auto& [key, part] : box->entries) {
        compare(part, entry(others, {.constants = {key}}) | unknown, is_equality, depth + 1);
      }
    }
  }
}

void Heap::search(const Possible& collection, const Possible& wanted) {
  compare(items(collection), wanted, true);
}

void Heap::match_members() {
  for (const auto& [maker, box] : boxes_) {
    const Possible& members = box.is_set ? box.items : box.keys;
    if (!members.has(kUnsure)) compare(members, members, true);
  }
}

void Heap::use_as(Kinds kinds, const Possible& value) {
  // Where it may be something else of that kind, the use may be meant for that.
  if (value.has(kText) && (kinds & kText) != 0) kinds |= kUnsure;
  meet(value, {kinds}, false);
}

void Heap::meet(const Possible& word, const Possible& other, bool is_equality) {
  hints.is_spelt |=
      is_equality && word.has(kSpelling) && (other.all_kinds() & (kText | kSpelling)) == kText;
  if (!word.has(kWord)) return;
  Kinds kinds = other.kinds & ~(kWord | kSpelling);
  for (const Box* box : other.boxes) {
    if (is_class(*box)) kinds |= box->items.kinds & ~(kWord | kSpelling);
  }
  for (const std::string& constant : other.constants) {
    // A constant such as "all" equals the word in no reading, and any number is on one side of it.
    if (spellings_.constants.contains(constant)) {
      kinds |= kind_of(constant);
    } else if (!is_equality && other.kinds == 0 && constant != "None") {
      kinds |= kind_of(constant) == kText ? kText : kInt;
    }
  }
  if (kinds == 0) return;
  hints.meetings.push_back({kinds | (word.kinds & kUnsure), is_equality, word.kinds != kWord});
}

}  // namespace chunkwise::words
