// The built-in functions that read all of a container whose items are known.
#include <fmt/ranges.h>

#include <algorithm>

#include "base/text.h"
#include "program/compare.h"
#include "program/numbered.h"
#include "program/operations.h"
#include "transform/specialise/specialiser.h"

namespace chunkwise::analysis {

Fact Specialiser::first_that(std::span<const Local::Entry> entries,
                             const std::function<Fact(Fact)>& test,
                             const std::function<Fact(size_t)>& found, const Path& otherwise) {
  const auto from = [&](const auto& self, size_t i) -> Fact {
    if (i == entries.size()) return otherwise();
    const Path holds = [&] { return test(entries[i].value); };
    const Fact is_it = entries[i].present == nullptr
                           ? holds()
                           : choose(entries[i].present, holds, [&] { return truth_value(false); });
    return choose(is_it, [&] { return found(i); }, [&] { return self(self, i + 1); });
  };
  return from(from, 0);
}

// Each key is taken before it is compared, and the first of equals is kept.
Fact Specialiser::best_of(const Instruction& call, const Facts& items, Fact key) {
  Fact best = items[0];
  Fact rank = apply(Op::kCall, "", {key, best});
  for (const Fact item : std::span(items).subspan(1)) {
    const Fact other = apply(Op::kCall, "", {key, item});
    Fact wins = apply(Op::kCompare, call.name == Operation::kMax ? ">" : "<", {other, rank});
    wins = apply(Op::kUnary, "bool", {wins});
    if (!state_) break;
    best = choose(wins, [&] { return item; }, [&] { return best; });
    rank = choose(wins, [&] { return other; }, [&] { return rank; });
  }
  return best;
}

Fact Specialiser::reduce(const Instruction& call, const Facts& arguments, const Local& walk) {
  const Name& name = call.name;
  const std::vector<Local::Entry>& entries = walk.entries;
  const auto constantly = [&](bool truth) {
    return [=, this](auto...) { return truth_value(truth); };
  };
  const auto add_up = [&](const std::function<Fact(const Local::Entry&, Fact)>& added) {
    Fact total = folder_.literal(Value::integer(0));
    for (const Local::Entry& entry : entries) {
      total = added(entry, total);
    }
    return total;
  };
  Facts items;
  std::ranges::transform(entries, std::back_inserter(items), &Local::Entry::value);
  const auto has_own_equality = [](const Class& type) { return type.methods.contains("__eq__"); };
  const bool may_search = std::ranges::none_of(program_.classes, has_own_equality);
  const Kind kind = local_of(arguments[call.op == Op::kCompare ? 1 : 0])->kind;
  const bool is_list = kind == Kind::kList;

  if (call.op == Op::kUnary && kind != kIterator && name.has(kTestsTruth)) {
    return first_that(entries, constantly(true), constantly(name == Operation::kTruth),
                      constantly(name != Operation::kTruth));
  }
  if (call.op == Op::kCompare && is_list) {
    if (walk.is_certain()) return emit(call, {arguments[0], folder_.tuple(items)});
    const bool is_simple =
        arguments[0]->is_fixed(kStr) ||
        (arguments[0]->is(Form::kFixed) && is_numbered(arguments[0]->value, program_));
    if (!may_search || !is_simple) return nullptr;
    const auto equals = [&](Fact item) { return apply(Op::kCompare, "==", {item, arguments[0]}); };
    return first_that(entries, equals, constantly(name == Operation::kIn),
                      constantly(name != Operation::kIn));
  }
  if (call.op == Op::kCallMethod) {
    if (!is_list || name != Operation::kIndex || arguments.size() != 2 || !walk.is_certain() ||
        !may_search) {
      return nullptr;
    }
    // A NaN is found by its identity, which only the driver knows.
    return first_that(
        entries, [&](Fact item) { return apply(Op::kCompare, "==", {item, arguments[1]}); },
        [&](size_t i) { return folder_.literal(Value::integer(static_cast<int64_t>(i))); },
        [&] { return stop(), arguments[1]; });
  }
  if (call.op == Op::kUnpack) {
    return walk.is_certain() && items.size() == call.index ? folder_.tuple(items) : nullptr;
  }
  if (call.op != Op::kCallLibrary) return nullptr;
  if (among(name, {Operation::kMin, Operation::kMax}) && walk.is_certain() && items.size() >= 2) {
    if (arguments.size() == 1) return emit(call, items);
    const bool has_key = arguments.size() == 2 && call.keywords == std::vector<std::string>{"key"};
    return has_key && arguments[1]->is(Form::kFunction) ? best_of(call, items, arguments[1])
                                                        : nullptr;
  }
  if (arguments.size() != 1 || !call.keywords.empty()) return nullptr;
  // A view would need its dict.
  if (kind == kRange && !walk.sources.empty() && walk.is_certain() &&
      among(name,
            {Operation::kSorted, Operation::kSet, Operation::kCounter, Operation::kMathFsum})) {
    return emit(call, {folder_.tuple(items)});
  }
  if (name == Operation::kTuple && walk.is_certain()) return folder_.tuple(items);
  if (name == Operation::kLen && kind != kIterator) {
    return add_up([&](const Local::Entry& entry, Fact total) {
      const Fact one = entry.present != nullptr ? entry.present : folder_.count(1);
      return apply(Op::kBinary, "+", {total, one});
    });
  }
  if (name == Operation::kSum) {
    return add_up([&](const Local::Entry& entry, Fact total) {
      const Path more = [&] { return apply(Op::kBinary, "+", {total, entry.value}); };
      return entry.present == nullptr ? more() : choose(entry.present, more, [&] { return total; });
    });
  }
  if (!among(name, {Operation::kAny, Operation::kAll})) return nullptr;
  const bool wanted = name == Operation::kAny;
  return first_that(
      entries, [&](Fact item) { return apply(Op::kUnary, wanted ? "bool" : "not", {item}); },
      constantly(wanted), constantly(!wanted));
}

// An operation that reads all of a list or a view.
Fact Specialiser::consume(const Instruction& call, const Facts& arguments) {
  constexpr size_t kMostItems = 64;
  const bool searches = call.op == Op::kCompare && call.name.has(kSearches);
  if (arguments.empty() || (call.op == Op::kCompare && !searches)) return nullptr;
  const Fact container = arguments[searches ? 1 : 0];
  const Local* const local = local_of(container);
  if (local == nullptr || local->entries.size() > kMostItems) return nullptr;
  // These use up all of an iterator.
  const bool is_iterator = local->kind == kIterator;
  if (is_iterator &&
      !among(call.name, {Operation::kMin, Operation::kMax, Operation::kSum, Operation::kTuple})) {
    return nullptr;
  }
  const std::optional<Local> walk = walk_of(container);
  if (!walk) return nullptr;
  // A key function could change the container meanwhile.
  Local watcher{.maker = local->maker, .kind = kIterator, .sources = walk->sources};
  const size_t slot = state_->registers.size();
  const State before = *state_;
  state_->registers.push_back(add_local(std::move(watcher)));
  if (is_iterator) change(container).entries.clear();
  const Fact value = reduce(call, arguments, *walk);
  if (value == nullptr) state_ = before;
  if (state_) state_->registers.resize(slot);
  if (value != nullptr && state_) note_read(container);
  return value;
}

// Of a list whose items are fixed, but which may lack any of them: a lookup among all the results.
Fact Specialiser::join_texts(const Instruction& call, const Facts& arguments) {
  constexpr size_t kMostOptional = 8;
  if (call.op != Op::kCallMethod || call.name != Operation::kJoin || arguments.size() != 2 ||
      !call.keywords.empty() || !arguments[0]->is_fixed(kStr)) {
    return nullptr;
  }
  const Local* const list = local_of(arguments[1]);
  if (list == nullptr || list->kind != Kind::kList || list->entries.size() > kMostOptional ||
      !std::ranges::all_of(list->entries,
                           [](auto& entry) { return entry.value->is_fixed(kStr); })) {
    return nullptr;
  }
  note_read(arguments[1]);
  const std::vector<Local::Entry> entries = list->entries;
  std::vector<Value> results;
  for (size_t chosen = 0; chosen < size_t{1} << entries.size(); ++chosen) {
    std::vector<std::string_view> texts;
    for (size_t i = 0; i < entries.size(); ++i) {
      if ((chosen >> i & 1) != 0) texts.push_back(entries[i].value->value.text());
    }
    results.push_back(Value::str(fmt::to_string(fmt::join(texts, arguments[0]->value.text()))));
  }
  const auto number = [&](int64_t value) { return folder_.literal(Value::integer(value)); };
  Fact chosen = number(0);
  for (size_t i = 0; i < entries.size(); ++i) {
    const Fact present = entries[i].present != nullptr ? entries[i].present : truth_value(true);
    const Fact bit =
        choose(present, [&] { return number(int64_t{1} << i); }, [&] { return number(0); });
    chosen = apply(Op::kBinary, "|", {chosen, bit});
  }
  const Register table =
      parameter("the joined texts", Value::of_items(Kind::kList, std::move(results)));
  return emit({.op = Op::kGetItem}, {unknown(table), chosen});
}

// In a short list that is in order, comparing with every item needs no branch that could be missed.
Fact Specialiser::bisect(const Instruction& call, const Facts& arguments) {
  constexpr size_t kMostCompared = 32;
  if (call.op != Op::kCallLibrary || arguments.size() != 2 || !call.keywords.empty() ||
      !among(call.name, {Operation::kBisectBisect, Operation::kBisectBisectRight,
                         Operation::kBisectBisectLeft}) ||
      !arguments[0]->is_fixed(kinds_of(Kind::kList, Kind::kTuple)) || try_depth_ > 0) {
    return nullptr;
  }
  const Fact item = arguments[1];
  const std::optional<Facts> edges = folder_.items_of(arguments[0]);
  const auto is_out_of_order = [](Fact a, Fact b) { return !(compare(a->value, b->value) <= 0); };
  const auto is_scalar = [](Fact edge) {
    return edge->is_fixed(kNumbers | kDecimal | kMoments | kTimedelta);
  };
  if (!edges || edges->empty() || !item->is(Form::kUnknown) ||
      (item->kinds & ~(kScalars - kBuilt)) != 0 || !std::ranges::all_of(*edges, is_scalar) ||
      subject_.kept.contains(&call)) {
    return nullptr;
  }
  const bool after_equals = call.name != Operation::kBisectBisectLeft;
  if (edges->size() > kMostCompared) return search_as_tree(item, *edges, after_equals);
  if (std::ranges::adjacent_find(*edges, is_out_of_order) != edges->end()) {
    return nullptr;
  }
  note_gain();
  Fact place = folder_.literal(Value::integer(0));
  for (size_t i = 0; i < edges->size(); ++i) {
    const Path further = [&] {
      return folder_.literal(Value::integer(static_cast<int64_t>(i + 1)));
    };
    const Path same = [&] { return place; };
    const Fact edge = (*edges)[i];
    place = after_equals ? choose(apply(Op::kCompare, "<", {item, edge}), same, further)
                         : choose(apply(Op::kCompare, "<", {edge, item}), further, same);
  }
  return place;
}

// CPython takes the norm of the differences as math.hypot does.
Fact Specialiser::distance(const Instruction& call, const Facts& arguments) {
  if (call.op != Op::kCallLibrary || call.name != Operation::kMathDist || arguments.size() != 2 ||
      !call.keywords.empty()) {
    return nullptr;
  }
  std::vector<Facts> points;
  for (const Fact point : arguments) {
    const Local* const local = local_of(point);
    const std::optional<Local> walk = walk_of(point);
    if (!walk || !walk->is_certain() || (local != nullptr && local->kind != Kind::kList))
      return nullptr;
    std::ranges::transform(walk->entries, std::back_inserter(points.emplace_back()),
                           &Local::Entry::value);
    if (std::ranges::any_of(points.back(), [](Fact x) { return (x->kinds & ~kNumbers) != 0; }))
      return nullptr;
  }
  if (points[0].size() != points[1].size() || try_depth_ > 0) return nullptr;
  note_gain();
  for (const Fact point : arguments)
    note_read(point);
  const auto as_float = [&](Fact x) {
    return emit({.op = Op::kBinary, .name = "+"}, {x, folder_.literal(Value::real(0))});
  };
  Facts differences;
  for (size_t i = 0; i < points[0].size(); ++i) {
    differences.push_back(
        emit({.op = Op::kBinary, .name = "-"}, {as_float(points[0][i]), points[1][i]}));
  }
  return emit({.op = Op::kCallLibrary, .name = "math.hypot"}, differences);
}

}  // namespace chunkwise::analysis
