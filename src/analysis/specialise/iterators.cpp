// Iterators over containers whose items are known, and the built-in functions that use them up.
#include <algorithm>

#include "analysis/specialise/specialiser.h"
#include "base/optimisation.h"
#include "base/text.h"

namespace chunkwise::analysis {
namespace {

constexpr int64_t kMostCounted = 4096;

}  // namespace

// A new iterator, with a copy of what the iterable has left.
std::optional<Specialiser::Local> Specialiser::walk_of(Fact iterable, std::string_view view) {
  Local walk{.kind = kIterator};
  if (const std::optional<Facts> items = folder_.items_of(iterable, view)) {
    for (const Fact item : *items) {
      walk.entries.push_back({.value = item});
    }
    return walk;
  }
  const Local* const local = local_of(iterable);
  if (local == nullptr) return std::nullopt;
  if (local->kind == Kind::kObject) return std::nullopt;
  walk.sources = local->sources;
  if (local->kind != kIterator) walk.sources.push_back(iterable->index);
  for (const auto& [key, value, present] : local->entries) {
    const Fact item = local->kind != Kind::kDict || view == "values" ? value
                      : view == "keys"                               ? key
                                                                     : folder_.tuple({key, value});
    walk.entries.push_back({.value = item, .present = present});
  }
  return walk;
}

Fact Specialiser::make_iterator(const Instruction& call, const Facts& arguments) {
  const std::string& name = call.name;
  if (&call != frames_.back().current || subject_.kept.contains(&call) || arguments.empty() ||
      !call.keywords.empty()) {
    return nullptr;
  }
  const auto is_iterator = [&](Fact value) {
    return local_of(value) != nullptr && local_of(value)->kind == kIterator;
  };
  Local made{.maker = &call, .kind = kRange};
  if (call.op == Op::kCallMethod) {
    const Local* const local = local_of(arguments[0]);
    const bool is_dict =
        arguments[0]->is_fixed(kDicts) || (local != nullptr && local->kind == Kind::kDict);
    if (!is_dict || arguments.size() != 1 || !among(name, {"keys", "values", "items"})) {
      return nullptr;
    }
    std::optional<Local> walk = walk_of(arguments[0], name);
    if (!walk) return nullptr;
    return add_local({&call, kRange, std::move(walk->entries), kNoRegister, walk->sources});
  }
  if (call.op != Op::kCallLibrary) return nullptr;
  if (name == "builtins.range" && arguments.size() <= 2) {
    const auto is_known = [](Fact end) {
      return end->is_fixed(kInt) && end->origin <= Known::Origin::kShape &&
             end->value.number() >= 0 && end->value.number() <= kMostCounted;
    };
    if (!std::ranges::all_of(arguments, is_known)) return nullptr;
    for (int64_t i = arguments.size() == 2 ? arguments[0]->value.number() : 0;
         i < arguments.back()->value.number(); ++i) {
      made.entries.push_back({.value = folder_.literal(Value::integer(i))});
    }
    return add_local(std::move(made));
  }
  if (name == "builtins.iter" && arguments.size() == 1 && is_iterator(arguments[0])) {
    return arguments[0];
  }
  const bool counts = name == "builtins.enumerate";
  const bool zips = name == "builtins.zip";
  const std::optional<int64_t> start =
      counts && arguments.size() == 2 && arguments[1]->origin == Known::Origin::kLiteral
          ? folder_.as_int(arguments[1])
          : std::nullopt;
  const bool has_start = start && *start >= 0 && *start <= kMostCounted;
  if (!zips && !((counts || name == "builtins.iter") && (arguments.size() == 1 || has_start))) {
    return nullptr;
  }
  made.kind = kIterator;
  std::vector<Local> walks;
  for (const Fact iterable : std::span(arguments).first(zips ? arguments.size() : 1)) {
    std::optional<Local> walk = walk_of(iterable);
    if (!walk || ((zips || counts) && !walk->is_certain()) ||
        (is_iterator(iterable) && std::ranges::count_if(arguments, is_iterator) > 1)) {
      return nullptr;
    }
    std::ranges::copy(walk->sources, std::back_inserter(made.sources));
    walks.push_back(std::move(*walk));
  }
  for (const Fact iterable : arguments) {
    if (!is_iterator(iterable)) continue;
    read_makers_.insert(local_of(iterable)->maker);
    change(iterable).is_taken = true;
  }
  made.entries =
      std::ranges::min_element(walks, {}, [](auto& walk) { return walk.entries.size(); })->entries;
  for (size_t i = 0; (zips || counts) && i < made.entries.size(); ++i) {
    Facts items;
    if (counts) {
      items.push_back(folder_.literal(Value::integer(start.value_or(0) + static_cast<int64_t>(i))));
    }
    for (const Local& walk : walks) {
      items.push_back(walk.entries[i].value);
    }
    made.entries[i].value = folder_.tuple(std::move(items));
  }
  // A generator expression makes one only to see that it can.
  if (!live_after(call).contains(call.result)) read_makers_.insert(&call);
  return add_local(std::move(made));
}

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
    Fact wins = apply(Op::kCompare, call.name == "builtins.max" ? ">" : "<", {other, rank});
    wins = apply(Op::kUnary, "bool", {wins});
    if (!state_) break;
    best = choose(wins, [&] { return item; }, [&] { return best; });
    rank = choose(wins, [&] { return other; }, [&] { return rank; });
  }
  return best;
}

Fact Specialiser::reduce(const Instruction& call, const Facts& arguments, const Local& walk) {
  const std::string& name = call.name;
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
  const bool is_list = local_of(arguments[call.op == Op::kCompare ? 1 : 0])->kind == Kind::kList;

  if (call.op == Op::kUnary && is_list && among(name, {"bool", "not"})) {
    return first_that(entries, constantly(true), constantly(name == "bool"),
                      constantly(name != "bool"));
  }
  if (call.op == Op::kCompare && is_list) {
    if (walk.is_certain()) return emit(call, {arguments[0], folder_.tuple(items)});
    if (!may_search || !arguments[0]->is_fixed(kStr)) return nullptr;
    const auto equals = [&](Fact item) { return apply(Op::kCompare, "==", {item, arguments[0]}); };
    return first_that(entries, equals, constantly(name == "in"), constantly(name != "in"));
  }
  if (call.op == Op::kCallMethod) {
    if (!is_list || name != "index" || arguments.size() != 2 || !walk.is_certain() || !may_search) {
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
  if (among(name, {"builtins.min", "builtins.max"}) && walk.is_certain() && items.size() >= 2) {
    if (arguments.size() == 1) return emit(call, items);
    const bool has_key = arguments.size() == 2 && call.keywords == std::vector<std::string>{"key"};
    return has_key && arguments[1]->is(Form::kFunction) ? best_of(call, items, arguments[1])
                                                        : nullptr;
  }
  if (arguments.size() != 1 || !call.keywords.empty()) return nullptr;
  if (name == "builtins.tuple" && walk.is_certain()) return folder_.tuple(items);
  if (name == "builtins.len" && is_list) {
    return add_up([&](const Local::Entry& entry, Fact total) {
      const Fact one = entry.present != nullptr ? entry.present : folder_.count(1);
      return apply(Op::kBinary, "+", {total, one});
    });
  }
  if (name == "builtins.sum") {
    return add_up([&](const Local::Entry& entry, Fact total) {
      const Path more = [&] { return apply(Op::kBinary, "+", {total, entry.value}); };
      return entry.present == nullptr ? more() : choose(entry.present, more, [&] { return total; });
    });
  }
  if (!among(name, {"builtins.any", "builtins.all"})) return nullptr;
  const bool wanted = name == "builtins.any";
  return first_that(
      entries, [&](Fact item) { return apply(Op::kUnary, wanted ? "bool" : "not", {item}); },
      constantly(wanted), constantly(!wanted));
}

// An operation that reads all of a list or a view.
Fact Specialiser::consume(const Instruction& call, const Facts& arguments) {
  constexpr size_t kMostItems = 64;
  const bool searches = call.op == Op::kCompare && call.name.ends_with("in");
  if (arguments.empty() || (call.op == Op::kCompare && !searches)) return nullptr;
  const Fact container = arguments[searches ? 1 : 0];
  const Local* const local = local_of(container);
  if (local == nullptr || local->kind == kIterator || local->entries.size() > kMostItems) {
    return nullptr;
  }
  const std::optional<Local> walk = walk_of(container);
  if (!walk) return nullptr;
  // A key function could change the container meanwhile.
  Local watcher{.maker = local->maker, .kind = kIterator, .sources = walk->sources};
  const size_t slot = state_->registers.size();
  const State before = *state_;
  state_->registers.push_back(add_local(std::move(watcher)));
  const Fact value = reduce(call, arguments, *walk);
  if (value == nullptr) state_ = before;
  if (state_) state_->registers.resize(slot);
  if (value != nullptr && state_) note_read(container);
  return value;
}

}  // namespace chunkwise::analysis
