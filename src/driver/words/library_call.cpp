#include "driver/words/library_call.h"

#include <algorithm>

#include "base/text.h"
#include "cpython/convert.h"
#include "frontend/text_of.h"

namespace chunkwise::words {

LibraryCall::LibraryCall(Calls& calls, const Node& place, Box& function, const Arguments& arguments)
    : calls_(calls),
      heap_(calls.heap_),
      place_(place),
      function_(function),
      name_(function.library),
      arguments_(arguments),
      self_(function.self) {
  if (std::erase_if(self_.boxes, [](const Box* box) { return !box->library.empty(); }) > 0 &&
      self_.kinds == kUnsure) {
    self_.kinds = 0;
  }
}

LibraryCall::Result LibraryCall::result() {
  for (const auto part :
       {&LibraryCall::making_function, &LibraryCall::of_dict, &LibraryCall::of_collection,
        &LibraryCall::making_collection, &LibraryCall::making_dict, &LibraryCall::choosing,
        &LibraryCall::comparing, &LibraryCall::making_text, &LibraryCall::making_scalar}) {
    if (Result found = (this->*part)()) return found;
  }
  return {};
}

bool LibraryCall::is(std::initializer_list<std::string_view> names) const {
  return among(name_, names);
}

Possible LibraryCall::pairs(const Possible& first, const Possible& second) {
  return list(heap_.tuple(place_, name_, {first, second}));
}

Possible LibraryCall::apply(const Possible& function, std::vector<Possible> given) {
  return calls_.call(place_, function, {.given = std::move(given)});
}

// Returns the keys.
Possible LibraryCall::sort(const Possible& items) {
  const Possible keys =
      arguments_.named.contains("key") ? apply(arguments_.named_as("key"), {items}) : items;
  if (is({"sorted", "sort", "nlargest", "nsmallest", "min", "max"}) && !keys.has(kUnsure))
    heap_.compare(keys, {keys.kinds, {}, keys.boxes}, false);
  return keys;
}

Possible LibraryCall::get(const Possible& object, const Possible& names) {
  heap_.use_as(kText, names);
  Possible found = names.kinds != 0 ? Heap::anything_in(object) : Possible();
  for (const std::string& name : names.constants) {
    found.add(name.find('.') != std::string::npos
                  ? Heap::anything_in(object)
                  : calls_.attribute(place_, object, name.substr(1)));
  }
  return found;
}

void LibraryCall::add_keywords(const Possible& object) {
  for (const auto& [name, given] : arguments_.named) {
    heap_.store(object, name.empty() ? Possible{kText} : Possible::text(name), given);
  }
}

void LibraryCall::count_in(Box& counter) {
  heap_.grow(counter.keys, items(0));
  heap_.grow(counter.items, Possible::place(0) | Possible{arguments_[0].kinds != 0 ? kInt : 0});
  for (Box* source : arguments_[0].boxes) {
    heap_.grow(counter.items,
               source->is_dict ? Heap::values(Possible::of(*source)) : Possible{kInt});
  }
}

LibraryCall::Result LibraryCall::of_dict() {
  if (self_.boxes.empty() && !self_.has(kUnsure)) return {};
  if (is({"keys", "elements"})) return list(heap_.items(self_));
  if (is({"values"})) return list(Heap::values(self_));
  if (is({"total"})) return heap_.compute(place_, "Add", Possible::place(0), Heap::values(self_));
  if (is({"items", "most_common", "popitem"})) {
    heap_.use_as(kInt, arguments_[0]);
    const Possible all = pairs(heap_.items(self_), Heap::values(self_));
    return is({"popitem"}) ? heap_.items(all) : all;
  }
  if (is({"setdefault"})) heap_.store(self_, arguments_[0], arguments_[1]);
  if (is({"get", "setdefault", "__getitem__"}) || (is({"pop"}) && !arguments_.given.empty()))
    return heap_.subscript(self_, arguments_[0]) | arguments_[1];
  if (is({"_make"})) {
    Arguments fields;
    for (const Box* type : self_.boxes) {
      while (fields.given.size() < type->fields.size()) {
        fields.given.push_back(Heap::entry(arguments_[0], Possible::place(fields.given.size())));
      }
    }
    return calls_.call(place_, self_, fields);
  }
  if (is({"_replace"})) add_keywords(self_);
  if (is({"copy", "_replace", "_asdict"})) return self_;
  if (!is({"update", "subtract"})) return {};
  for (Box* box : self_.boxes) {
    if (!box->is_dict && !is_class(*box)) {
      heap_.grow(box->items, heap_.items(arguments_.from(0)));
    } else if (box->is_counter) {
      count_in(*box);
    } else {
      heap_.update(*box, arguments_[0]);
    }
  }
  add_keywords(self_);
  return Possible();
}

LibraryCall::Result LibraryCall::of_collection() {
  if (self_.empty()) return {};
  if (is({"count", "index", "remove", "discard", "__contains__"})) {
    heap_.search(self_, arguments_[0]);
    return Possible{kInt};
  }
  if (is({"union", "intersection", "difference", "symmetric_difference", "isdisjoint", "issubset",
          "issuperset", "intersection_update", "difference_update"})) {
    const Possible others = heap_.items(arguments_.from(0));
    heap_.search(self_, others);
    return name_.starts_with("is") ? Possible{kBool} : list(heap_.items(self_) | others);
  }
  if (is({"append", "appendleft", "add", "put"})) {
    heap_.append(self_, arguments_[0]);
  } else if (is({"extend", "extendleft"})) {
    heap_.append(self_, items(0));
  } else if (is({"insert", "sort", "reverse", "rotate", "pop", "popleft", "clear"})) {
    // These move the items from their places.
    heap_.append(self_, Heap::values(self_) | arguments_[1]);
    sort(heap_.items(self_));
    return heap_.items(self_);
  } else {
    return {};
  }
  return Possible();
}

LibraryCall::Result LibraryCall::making_collection() {
  if (is({"list", "tuple", "set", "frozenset", "sorted", "reversed", "iter", "deque", "islice",
          "cycle", "sample", "compress"})) {
    heap_.use_as(kInt, arguments_.from(1) | arguments_.named_as("maxlen"));
    sort(items(0));
    return is({"set", "frozenset"}) ? heap_.set(place_, name_, items(0)) : list(items(0));
  }
  if (is({"filter", "filterfalse", "takewhile", "dropwhile", "nlargest", "nsmallest"})) {
    heap_.use_as(kInt, arguments_[0]);
    apply(arguments_[0], {items(1)});
    sort(items(1));
    return list(items(1));
  }
  if (is({"heappush", "heappushpop", "heapreplace", "insort"})) {
    heap_.append(arguments_[0], arguments_[1]);
    return items(0);
  }
  if (is({"chain"})) return list(heap_.items(arguments_.from(0)));
  if (is({"from_iterable"})) return list(heap_.items(items(0)));
  if (is({"enumerate"})) return pairs({kInt}, items(0));
  if (is({"pairwise", "combinations", "permutations"}))
    return list(heap_.list(place_, "group", items(0)));
  if (is({"groupby"})) {
    const Possible keys =
        arguments_.given.size() > 1 ? apply(arguments_[1], {items(0)}) : sort(items(0));
    return pairs(keys, heap_.list(place_, "group", items(0)));
  }
  if (!is({"map", "zip", "zip_longest", "product"})) return {};
  std::vector<Possible> parts;
  for (size_t i = is({"map"}) ? 1 : 0; i < arguments_.given.size(); ++i) {
    parts.push_back(items(i) | arguments_.named_as("fillvalue"));
  }
  return list(is({"map"}) ? apply(arguments_[0], parts) : heap_.tuple(place_, name_, parts));
}

LibraryCall::Result LibraryCall::making_dict() {
  if (is({"replace"}) && !arguments_[0].boxes.empty() && self_.empty()) {
    add_keywords(arguments_[0]);
    return arguments_[0];
  }
  if (!is({"dict", "OrderedDict", "ChainMap", "SimpleNamespace", "Namespace", "defaultdict",
           "Counter", "fromkeys"})) {
    return {};
  }
  Box& box = heap_.dict(place_, name_);
  const Possible made = Possible::of(box);
  add_keywords(made);
  if (is({"fromkeys"})) {
    heap_.store(made, items(0), arguments_[1]);
  } else if (is({"Counter"})) {
    box.is_counter = true;
    count_in(box);
  } else if (is({"defaultdict"})) {
    box.has_factory = true;
    // What a factory such as `list` makes must not be one with what holds it.
    if (place_.kind == Syntax::kCall && !place_.list("args").empty())
      heap_.grow(box.items, calls_.call(*place_.list("args")[0], arguments_[0], {}));
    heap_.update(box, arguments_[1]);
  } else {
    heap_.update(box, arguments_.from(0));
  }
  return made;
}

LibraryCall::Result LibraryCall::making_function() {
  if (is({"namedtuple"})) {
    Box& type = heap_.box(place_, name_);
    if (place_.kind != Syntax::kCall || place_.list("args").size() < 2) return {};
    std::string names;
    walk(*place_.list("args")[1], [&](const Node& node) {
      if (node.kind == Syntax::kConstant) names += text_of(node.constant) + " ";
      return true;
    });
    type.fields.clear();
    for (const py::handle field : library_object("re.findall")(R"(\w+)", names)) {
      type.fields.push_back(text_of(field));
    }
    return type.fields.empty() ? Result() : Possible::of(type);
  }
  if (is({"partial", "itemgetter", "attrgetter"})) {
    const Possible made = calls_.library(place_, "made by " + name_);
    for (size_t i = 0; i < arguments_.given.size(); ++i) {
      heap_.store(made, Possible::place(i), arguments_[i]);
    }
    add_keywords(made);
    return made;
  }
  if (!name_.starts_with("made by ")) return {};
  Arguments kept{.named = arguments_.named};
  for (const auto& [key, value] : function_.entries) {
    if (key.front() == '#') kept.given.push_back(value);
    if (key.front() == '\'') kept.named[key.substr(1)].add(value);
  }
  if (kept.given.empty()) return Possible();
  if (name_.ends_with("partial")) {
    const Possible function = kept.given.front();
    kept.given.erase(kept.given.begin());
    std::ranges::copy(arguments_.given, std::back_inserter(kept.given));
    return calls_.call(place_, function, kept);
  }
  for (Possible& part : kept.given) {
    part = name_.ends_with("itemgetter") ? heap_.subscript(arguments_[0], part)
                                         : get(arguments_[0], part);
  }
  return kept.given.size() == 1 ? kept.given[0] : heap_.tuple(place_, name_, kept.given);
}

LibraryCall::Result LibraryCall::choosing() {
  if (is({"getattr"})) return get(arguments_[0], arguments_[1]) | arguments_[2];
  if (is({"setattr"})) heap_.store(arguments_[0], arguments_[1], arguments_[2]);
  if (is({"setattr", "print", "heapify"})) return Possible();
  if (is({"next", "choice", "heappop", "mode"})) return items(0) | arguments_[1];
  if (is({"cast"})) return arguments_[1];
  if (is({"locals", "globals", "vars"}) && arguments_.given.empty())
    return Possible{kWord | kUnsure};
  if (is({"abs", "copy", "deepcopy", "asdict", "vars"})) return arguments_[0];
  if (is({"round"})) {
    heap_.use_as(kInt, arguments_.from(0));
    return arguments_.given.size() + arguments_.named.size() == 1 ? Possible{kInt} : arguments_[0];
  }
  if (is({"sum"})) {
    return heap_.compute(place_, "Add", Possible::place(0), items(0)) | arguments_[1] |
           arguments_.named_as("start");
  }
  if (is({"mean", "median", "stdev", "pstdev", "variance", "pvariance", "quantiles"}))
    return heap_.compute(place_, "Div", items(0), {kInt});
  if (!is({"min", "max"})) return {};
  const Possible all = arguments_.given.size() == 1 ? items(0) : arguments_.from(0);
  const Possible keys = sort(all);
  if (keys.has(kUnsure)) heap_.compare(arguments_[0], arguments_[1], false);
  return all | arguments_.named_as("default");
}

LibraryCall::Result LibraryCall::comparing() {
  if (is({"bisect", "bisect_left", "bisect_right"})) {
    heap_.compare(sort(items(0)), arguments_[1], false);
    return Possible{kInt};
  }
  if (is({"contains", "countOf", "indexOf"})) {
    heap_.search(arguments_[0], arguments_[1]);
  } else if (is({"eq", "ne", "lt", "le", "gt", "ge"})) {
    heap_.compare(arguments_[0], arguments_[1], is({"eq", "ne"}));
  } else if (is({"__eq__", "__ne__"})) {
    heap_.compare(self_, arguments_[0], true);
  } else {
    return {};
  }
  return Possible{kBool};
}

LibraryCall::Result LibraryCall::making_text() {
  if (is({"str", "repr", "format", "dumps"})) {
    const bool spells = Heap::anything_in(arguments_.from(0)).has(kWord | kSpelling);
    return Possible{spells ? kText | kSpelling : kText};
  }
  if (is({"replace", "astimezone"}) && arguments_.given.size() < 2) {
    heap_.use_as(kTime, self_);
    return Possible{self_.kinds & (kTime | kOther | kUnsure)};
  }
  const bool takes_text = is({"startswith", "endswith", "find", "rfind", "split", "rsplit", "strip",
                              "lstrip", "rstrip", "partition", "rpartition", "replace", "join",
                              "removeprefix", "removesuffix", "findall", "sub"});
  if (takes_text || is({"search", "match", "fullmatch", "compile", "strptime", "fromisoformat"})) {
    const Possible wanted = arguments_[0] | Heap::values(arguments_[0]);
    heap_.use_as(kText, wanted);
    heap_.hints.is_spelt |= wanted.has(kSpelling) && !is({"join"});
  }
  if (!takes_text && !is({"lower", "upper", "title", "casefold", "capitalize", "zfill", "ljust",
                          "rjust", "center", "splitlines", "translate", "isdigit"})) {
    const bool is_text = is({"strftime", "isoformat", "hex", "oct", "bin", "chr", "decode",
                             "hexdigest", "group", "groups"});
    return is_text ? Result(Possible{kText}) : Result();
  }
  heap_.use_as(kText, self_);
  if (is({"startswith", "endswith", "isdigit"})) return Possible{kBool};
  return Possible{is({"find", "rfind"}) ? kInt : kText | (self_.kinds & kSpelling)};
}

LibraryCall::Result LibraryCall::making_scalar() {
  if (is({"int", "float"}) && arguments_[0].kinds == 0) {
    // These start a sum, or a search for the least.
    return arguments_.given.empty() ? Possible::place(0)
           : arguments_[0].empty()  ? Possible()
                                    : Possible{.constants = {is({"int"}) ? "#1" : "#inf"}};
  }
  if (is({"range", "randint", "randrange", "timedelta"})) heap_.use_as(kInt, arguments_.from(0));
  if (is({"Decimal", "Fraction"})) heap_.use_as(kDecimal, arguments_[0]);
  if (is({"Decimal", "Fraction", "quantize"}) || (is({"sqrt", "ln", "exp"}) && self_.has(kDecimal)))
    return Possible{kDecimal};
  if (is({"int",   "len",     "ord",   "hash",    "range",      "randint",     "randrange",
          "floor", "ceil",    "trunc", "weekday", "isoweekday", "isocalendar", "toordinal",
          "crc32", "adler32", "start", "end",     "span",       "bit_length",  "from_bytes"})) {
    return Possible{kInt};
  }
  if (is({"float",   "fsum",          "fmean",     "sqrt",   "exp",     "log",  "log2",
          "log10",   "log1p",         "hypot",     "dist",   "fabs",    "sin",  "cos",
          "radians", "total_seconds", "timestamp", "random", "uniform", "ratio"})) {
    return Possible{kFloat};
  }
  if (is({"bool", "isinstance", "any", "all", "isclose", "isnan", "isalpha", "isalnum", "isupper",
          "islower", "isspace", "isnumeric", "isdecimal", "isascii"}))
    return Possible{kBool};
  if (is({"datetime", "strptime", "fromtimestamp", "combine"})) return Possible{kTime};
  if (is({"fromisoformat"})) return Possible{kTime | kOther};
  if (is({"date", "time", "timedelta", "UUID", "ip_address", "encode", "bytes", "Random"}))
    return Possible{kOther};
  return {};
}

}  // namespace chunkwise::words
