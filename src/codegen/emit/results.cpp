// The types that the machine's operations give, and what they store in the containers they are
// given. For an operation that is not listed, anything is possible.
#include <algorithm>

#include "codegen/emit/emitters.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

using Result = std::optional<StaticType>;

// The tags of a sum of such values.
Tags sum_of(Tags addends) {
  return addends.has(Tag::kBool) ? (addends | Tag::kInt) : addends;
}

class Inference {
 public:
  Inference(Flow& f, const Instruction& operation, const Refs& arguments)
      : types_(f.types),
        operation_(operation),
        name_(operation.name),
        arguments_(arguments),
        positional_(arguments.size() - operation.keywords.size()),
        site_(subsite(f.site, UINT32_MAX - 1)) {}

  Result run() {
    switch (operation_.op) {
      case Op::kFormat:
      case Op::kConcatenate:
        return StaticType{Tag::kStr};
      case Op::kDeleteItem:
        return StaticType{Tag::kNone};
      case Op::kUnpack:
        return container(Tag::kTuple, items(0));
      case Op::kMakeSet:
        return container(Tag::kSet, all_of(0, positional_));
      case Op::kMakeDict:
        return dict_literal();
      case Op::kGetItem:
        return get_item();
      case Op::kSetItem:
        store(kKeys, type(1));
        return stored(type(1).tags.has(Tag::kSlice) ? types_.join(items(2), type(2)) : type(2));
      case Op::kGetAttribute:
        if (!arguments_[0]->is(kTimes | Tag::kTuple) || name_ == "tzinfo") return {};
        return StaticType{Tag::kInt};
      case Op::kUnary:
        return arguments_[0]->is(kImmediates | Tag::kDecimal) ? Result({sum_of(type(0).tags)})
                                                              : Result();
      case Op::kBinary:
      case Op::kInPlace:
        return binary();
      case Op::kCallMethod:
        return method();
      case Op::kCallLibrary:
        return library();
      default:
        return {};
    }
  }

 private:
  StaticType type(size_t i) const {
    return i < arguments_.size() ? arguments_[i]->type : StaticType();
  }
  StaticType items(size_t i) { return types_.items(type(i)); }
  StaticType values(size_t i) { return types_.load(type(i).node, kLoose); }
  StaticType container(Tags tags, StaticType items) { return types_.container(tags, site_, items); }
  StaticType pair(StaticType first, StaticType second) {
    return types_.tuple(subsite(site_, 0), {first, second});
  }
  void store(const std::string& part, StaticType held) { types_.store(type(0).node, part, held); }

  StaticType stored(StaticType held) {
    store(kLoose, held);
    return {Tag::kNone};
  }

  StaticType all_of(size_t begin, size_t end) {
    StaticType all;
    for (size_t i = begin; i < end; ++i)
      all = types_.join(all, type(i));
    return all;
  }

  StaticType keyword(std::string_view name) const {
    const auto found = std::ranges::find(operation_.keywords, name);
    return type(positional_ + (found - operation_.keywords.begin()));
  }

  StaticType dict_literal() {
    const NodeId node = types_.node_at(site_);
    for (size_t i = 0; i + 1 < arguments_.size(); i += 2) {
      types_.store(node, kKeys, type(i));
      types_.store(node, part_for(arguments_[i]), type(i + 1));
    }
    return {Tag::kDict, node};
  }

  // As dict.update and Counter.update do.
  void update(StaticType target, StaticType source) {
    const StaticType items = types_.items(source);
    if (source.tags.has(kDicts)) {
      types_.store(target.node, kKeys, items);
      types_.store(target.node, kLoose, types_.load(source.node, kLoose));
    }
    if (target.tags.has(Tag::kCounter)) {
      types_.store(target.node, kKeys, items);
      types_.store(target.node, kLoose, {Tag::kInt});
    } else if (!source.tags.within(kDicts)) {
      types_.store(target.node, kKeys, types_.load(items.node, part_at(0)));
      types_.store(target.node, kLoose, types_.load(items.node, part_at(1)));
    }
  }

  Result get_item() {
    const Ref key = arguments_[1];
    if (arguments_[0]->is(Tag::kStr)) return type(0);
    if (arguments_[0]->is(Tag::kMatch)) return StaticType{Tag::kStr | Tag::kNone};
    if (arguments_[0]->is(Tag::kBytes))
      return StaticType{key->is(Tag::kSlice) ? Tag::kBytes : Tag::kInt};
    if (arguments_[0]->is(kIndexables) && key->is(Tag::kSlice)) {
      return container(type(0).tags.has(kTuples) ? (type(0).tags | Tag::kTuple) : type(0).tags,
                       items(0));
    }
    if (!arguments_[0]->is(kIndexables | kDicts) || key->tags().has(Tag::kSlice)) return {};
    const bool positional = arguments_[0]->is(kTuples) && literal_int(key) >= 0;
    const StaticType held =
        types_.load(type(0).node, positional ? part_at(*literal_int(key)) : part_for(key));
    return type(0).tags.has(Tag::kCounter) ? types_.join(held, {Tag::kInt}) : held;
  }

  Result binary() {
    const Tags both = type(0).tags | type(1).tags;
    if (arguments_[0]->is(Tag::kStr) ||
        (both.has(Tag::kStr) && both.within(Tag::kStr | kIntegers))) {
      return StaticType{Tag::kStr};
    }
    if (both == Tag::kBytes) return type(0);
    if (name_ == "%" && arguments_[0]->is(Tag::kBigInt) && arguments_[1]->is(Tag::kInt))
      return type(1);
    if (both.within(kIntegers | Tag::kDecimal) &&
        (arguments_[0]->is(Tag::kDecimal) || arguments_[1]->is(Tag::kDecimal))) {
      return StaticType{Tag::kDecimal};
    }
    if (both.within(kImmediates | Tag::kDecimal | Tag::kBigInt))
      return StaticType{both | Tag::kInt | Tag::kFloat |
                        (both.has(kTimes) ? Tags(Tag::kTimedelta) : Tags())};
    if (operation_.op == Op::kInPlace && arguments_[0]->is(Tag::kList | Tag::kDeque | Tag::kSet)) {
      stored(items(1));
      return type(0);
    }
    if (!both.within(kIndexables | kSets | kIntegers | Tag::kNone)) return {};
    const Tags tags = both & kCompounds;
    return container(tags.has(kTuples) ? tags | Tag::kTuple : tags,
                     types_.join(items(0), items(1)));
  }

  Result method() {
    if (arguments_[0]->is(Tag::kStr)) return text_method();
    if (arguments_[0]->is(kIndexables | kSets)) return collection_method();
    if (arguments_[0]->is(kDicts)) return dict_method();
    if (arguments_[0]->is(Tag::kBuilt | Tag::kMatch)) return pattern_method(name_);
    if (!arguments_[0]->is(kTimes)) return {};
    if (name_ == "isocalendar") return container(Tag::kTuple, {Tag::kInt});
    if (name_ == "replace")
      return StaticType{keyword("tzinfo").tags.empty() ? type(0).tags : kInstants | Tag::kBuilt};
    return {};
  }

  // Of a regular expression or a match, or a function of `re`.
  Result pattern_method(std::string_view name) {
    if (among(name, {"search", "match", "fullmatch"})) return StaticType{Tag::kMatch | Tag::kNone};
    if (name == "finditer") return container(Tag::kIterator, {Tag::kMatch});
    if (name == "start" || name == "end") return StaticType{Tag::kInt};
    if (name == "span") return container(Tag::kTuple, {Tag::kInt});
    if (name == "group" && positional_ <= 2) return StaticType{Tag::kStr | Tag::kNone};
    if (name == "groups") return container(Tag::kTuple, {Tag::kStr | Tag::kNone});
    if (name == "split") return container(Tag::kList, {Tag::kStr | Tag::kNone});
    if (name == "findall") {
      return container(Tag::kList,
                       types_.container(Tag::kStr | Tag::kTuple, subsite(site_, 0), {Tag::kStr}));
    }
    if (name == "sub" && positional_ > 2 && arguments_[2]->is(Tag::kStr | Tag::kNone))
      return StaticType{Tag::kStr};
    return name == "sub" ? Result({Tag::kStr | Tag::kBytes}) : Result();
  }

  Result text_method() {
    if (name_.starts_with("is") || name_.ends_with("with")) return StaticType{Tag::kBool};
    if (name_.ends_with("find") || name_.ends_with("index") || name_ == "count")
      return StaticType{Tag::kInt};
    if (name_.ends_with("split") || name_ == "splitlines")
      return container(Tag::kList, {Tag::kStr});
    if (name_.ends_with("partition")) return container(Tag::kTuple, {Tag::kStr});
    if (name_ == "maketrans") return {};
    return StaticType{name_ == "encode" ? Tag::kBytes : Tag::kStr};
  }

  Result collection_method() {
    if (among(name_, {"append", "appendleft", "add", "insert"}))
      return stored(type(positional_ - 1));
    if (name_ == "extend" || name_.ends_with("update")) return stored(items(1));
    if (among(name_, {"clear", "reverse", "sort", "remove", "discard", "rotate"}))
      return StaticType{Tag::kNone};
    if (name_ == "pop" || name_ == "popleft") return items(0);
    if (name_ == "index" || name_ == "count") return StaticType{Tag::kInt};
    if (name_.starts_with("is")) return StaticType{Tag::kBool};
    if (name_ == "copy") return type(0);
    if (!arguments_[0]->is(kSets)) return {};
    return container(type(0).tags, types_.join(items(0), items(1)));
  }

  Result dict_method() {
    if (name_ == "get" || name_ == "pop") {
      const StaticType otherwise =
          positional_ == 2 && name_ == "get" ? StaticType{Tag::kNone} : type(2);
      return types_.join(
          types_.load(type(0).node, positional_ > 1 ? part_for(arguments_[1]) : kLoose), otherwise);
    }
    if (name_ == "keys") return container(Tag::kView, items(0));
    if (name_ == "values") return container(Tag::kView, values(0));
    if (name_ == "items") return container(Tag::kView, pair(items(0), values(0)));
    if (name_ == "most_common") return container(Tag::kList, pair(items(0), values(0)));
    if (name_ == "popitem") return pair(items(0), values(0));
    if (name_ == "copy") return type(0);
    if (name_ == "total") return StaticType{values(0).tags | Tag::kInt};
    if (name_ == "update" || name_ == "subtract") update(type(0), type(1));
    return among(name_, {"update", "subtract", "clear", "move_to_end"}) ? Result({Tag::kNone})
                                                                        : Result();
  }

  Result make_dict(Tag tag) {
    const StaticType dict{tag, types_.node_at(site_)};
    const size_t source = tag == Tag::kDefaultDict ? 1 : 0;
    if (source == 1)
      types_.store(dict.node, kFactory, positional_ > 0 ? type(0) : StaticType{Tag::kNone});
    if (positional_ > source) update(dict, type(source));
    for (const std::string& name : operation_.keywords) {
      types_.store(dict.node, kKeys, {Tag::kStr});
      types_.store(dict.node, part_named(name), keyword(name));
    }
    return dict;
  }

  Result constructor() {
    static const std::map<std::string_view, Tag> kCollections = {
        {"builtins.list", Tag::kList},           {"builtins.sorted", Tag::kList},
        {"builtins.tuple", Tag::kTuple},         {"builtins.set", Tag::kSet},
        {"builtins.frozenset", Tag::kFrozenSet}, {"collections.deque", Tag::kDeque},
        {"builtins.iter", Tag::kIterator},       {"builtins.reversed", Tag::kIterator},
        {"builtins.dict", Tag::kDict},           {"collections.defaultdict", Tag::kDefaultDict},
        {"collections.Counter", Tag::kCounter},  {"collections.OrderedDict", Tag::kOrderedDict}};
    const auto found = kCollections.find(name_);
    if (found == kCollections.end()) return {};
    if (kDicts.has(found->second)) return make_dict(found->second);
    return container(found->second, positional_ > 0 ? items(0) : StaticType());
  }

  // Where the arguments say more than the table of operations does.
  Result scalar_function() const {
    if (name_ == "builtins.int" && arguments_.size() == 2)
      return StaticType{Tag::kInt | Tag::kBigInt};
    if (name_ == "builtins.pow") return StaticType{Tag::kInt};
    if (name_ == "math.prod") return StaticType{Tag::kInt | Tag::kFloat};
    if (name_ == "datetime.datetime.utcfromtimestamp") return StaticType{Tag::kDatetime};
    if (among(name_, {"datetime.datetime", "datetime.datetime.fromtimestamp"})) {
      const Ref last = arguments_.empty() ? nullptr : arguments_.back();
      if (last == nullptr || last->is(kNumbers)) return StaticType{Tag::kDatetime};
      if (last->is(Tag::kBuilt)) return StaticType{Tag::kBuilt};
      return StaticType{last->is(Tag::kLibrary) ? Tags(Tag::kTimestamp) : kInstants | Tag::kBuilt};
    }
    return {};
  }

  Result library() {
    if (name_.starts_with("re.")) return pattern_method(name_.substr(3));
    if (const Result made = constructor()) return made;
    if (const Result scalar = scalar_function()) return scalar;
    if (name_ == "builtins.min" || name_ == "builtins.max") {
      return types_.join(positional_ == 1 ? items(0) : all_of(0, positional_), keyword("default"));
    }
    if (name_ == "builtins.next") return types_.join(items(0), type(1));
    if (name_ == "builtins.enumerate")
      return container(Tag::kIterator, pair({Tag::kInt}, items(0)));
    if (name_ == "itertools.islice") return container(Tag::kIterator, items(0));
    if (name_.starts_with("itertools.")) {
      return container(Tag::kIterator, types_.container(Tag::kTuple, subsite(site_, 0), items(0)));
    }
    if (name_ == "builtins.zip") {
      std::vector<StaticType> positions;
      for (size_t i = 0; i < positional_; ++i)
        positions.push_back(items(i));
      return container(Tag::kIterator, types_.tuple(subsite(site_, 0), positions));
    }
    if (among(name_, {"heapq.nlargest", "heapq.nsmallest"})) return container(Tag::kList, items(1));
    if (name_ == "heapq.heappush" || name_.starts_with("bisect.insort")) return stored(type(1));
    if (name_ == "heapq.heapify") return StaticType{Tag::kNone};
    if (among(name_, {"heapq.heappop", "heapq.heapreplace", "heapq.heappushpop"})) {
      stored(type(1));
      return items(0);
    }
    return numeric_function();
  }

  Result numeric_function() {
    const bool reduces = name_ == "builtins.sum" || name_.starts_with("statistics.me") ||
                         name_.ends_with("variance");
    if (name_.ends_with("stdev")) return StaticType{Tag::kFloat | (items(0).tags & Tag::kDecimal)};
    if (!reduces && name_ != "builtins.abs" && name_ != "builtins.round") return {};
    Tags tags = reduces ? items(0).tags | type(1).tags : type(0).tags;
    if (!tags.within(kImmediates | Tag::kDecimal)) return {};
    if (name_ != "builtins.abs") tags = tags | Tag::kInt;
    return StaticType{sum_of(name_.starts_with("statistics.") ? tags | Tag::kFloat : tags) -
                      Tag::kNone};
  }

  TypeGraph& types_;
  const Instruction& operation_;
  const std::string_view name_;
  const Refs& arguments_;
  const size_t positional_;
  const Site site_;
};

// Compiled code calls an object's methods itself, but a named tuple's fields have any names.
bool may_be_the_jobs(const Instruction& member, Ref owner) {
  return member.op == Op::kGetAttribute &&
         owner->tags().has(Tag::kObject | kFixedFields | Tag::kRecord);
}

// Empty unless the table of operations says which scalars it usually gives.
Tags listed_tags(const Instruction& operation, const Refs& arguments) {
  const OperationTraits* const traits = find_operation(operation.op, operation.name);
  const bool is_member = operation.op != Op::kCallLibrary;
  if (traits == nullptr || (is_member && may_be_the_jobs(operation, arguments[0]))) return {};
  const auto may_be_bytes = [](Ref argument) { return argument->tags().has(Tag::kBytes); };
  switch (traits->yields) {
    case Yield::kBool:
      return Tag::kBool;
    case Yield::kInt:
    case Yield::kAnyInt:
      return Tag::kInt;
    case Yield::kWideInt:
      return Tag::kInt | Tag::kBigInt;
    case Yield::kFloat:
      return Tag::kFloat;
    case Yield::kStr:
      return Tag::kStr;
    case Yield::kText:
      return std::ranges::any_of(arguments, may_be_bytes) ? Tag::kStr | Tag::kBytes
                                                          : Tags(Tag::kStr);
    case Yield::kBytes:
      return Tag::kBytes;
    case Yield::kDecimal:
      return Tag::kDecimal;
    case Yield::kOwnKind:
      return arguments[0]->is(Tag::kDecimal) ? Tags(Tag::kDecimal) : Tags();
    case Yield::kDate:
      return Tag::kDate;
    case Yield::kMoment:
      return kInstants | Tag::kBuilt;
    case Yield::kTimedelta:
      return Tag::kTimedelta;
    case Yield::kZone:
      return Tag::kBuilt | Tag::kLibrary;
    case Yield::kBuilt:
      return Tag::kBuilt;
    default:
      return {};
  }
}

}  // namespace

std::string part_for(Ref key) {
  return key->constant.kind() == Kind::kStr ? part_named(key->constant.text()) : kLoose;
}

StaticType infer_result(Flow& f, const Instruction& operation, const Refs& arguments) {
  if (const Result result = Inference(f, operation, arguments).run()) return *result;
  if (const Tags tags = listed_tags(operation, arguments); !tags.empty()) return {tags};
  for (const Ref argument : arguments) {
    if (argument->tags().has(kCompounds)) f.types.escape(argument->type);
  }
  return kUnknown;
}

}  // namespace chunkwise::codegen
