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
        if (!arguments_[0]->is(kTimes | Tag::kTuple) || name_ == Operation::kTzinfo) return {};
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
    if (name_ == Operation::kModulo && arguments_[0]->is(Tag::kBigInt) &&
        arguments_[1]->is(Tag::kInt))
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
    if (name_ == Operation::kIsocalendar) return container(Tag::kTuple, {Tag::kInt});
    if (name_ == Operation::kReplace)
      return StaticType{keyword("tzinfo").tags.empty() ? type(0).tags : kInstants | Tag::kBuilt};
    return {};
  }

  // Of a regular expression or a match, or a function of `re`.
  Result pattern_method(const Name& name) {
    if (among(name, {Operation::kSearch, Operation::kMatch, Operation::kFullmatch}))
      return StaticType{Tag::kMatch | Tag::kNone};
    if (name == Operation::kFinditer) return container(Tag::kIterator, {Tag::kMatch});
    if (name == Operation::kStart || name == Operation::kEnd) return StaticType{Tag::kInt};
    if (name == Operation::kSpan) return container(Tag::kTuple, {Tag::kInt});
    if (name == Operation::kGroup && positional_ <= 2) return StaticType{Tag::kStr | Tag::kNone};
    if (name == Operation::kGroups) return container(Tag::kTuple, {Tag::kStr | Tag::kNone});
    if (name == Operation::kSplit) return container(Tag::kList, {Tag::kStr | Tag::kNone});
    if (name == Operation::kFindall) {
      return container(Tag::kList,
                       types_.container(Tag::kStr | Tag::kTuple, subsite(site_, 0), {Tag::kStr}));
    }
    if (name == Operation::kSub && positional_ > 2 && arguments_[2]->is(Tag::kStr | Tag::kNone))
      return StaticType{Tag::kStr};
    return name == Operation::kSub ? Result({Tag::kStr | Tag::kBytes}) : Result();
  }

  Yield yields() const {
    const OperationTraits* const traits = find_operation(operation_.op, name_);
    return traits != nullptr ? traits->yields : Yield::kUnknown;
  }

  Result text_method() {
    if (yields() == Yield::kStrings) return container(Tag::kList, {Tag::kStr});
    if (yields() == Yield::kScalars) return container(Tag::kTuple, {Tag::kStr});
    if (yields() == Yield::kOwnKind || name_ == Operation::kGetItem) return StaticType{Tag::kStr};
    return {};
  }

  // Also a function on a heap, or on a list that is in order.
  Result collection_method() {
    if (name_.has(kStoresOne))
      stored(type(std::min<size_t>(name_ == Operation::kInsert ? 2 : 1, positional_ - 1)));
    for (size_t i = 1; name_.has(kStoresAll) && i < positional_; ++i)
      stored(items(i));
    switch (yields()) {
      case Yield::kNothing:
        return StaticType{Tag::kNone};
      case Yield::kItem:
        return items(0);
      case Yield::kCopy:
        return type(0);
      case Yield::kCombined:
        return container(type(0).tags, types_.join(items(0), items(1)));
      default:
        return {};
    }
  }

  Result dict_method() {
    if (name_.has(kFinds) && !name_.has(kStoresOne)) {
      const StaticType otherwise =
          positional_ == 2 && !name_.has(kRemoves) ? StaticType{Tag::kNone} : type(2);
      return types_.join(
          types_.load(type(0).node, positional_ > 1 ? part_for(arguments_[1]) : kLoose), otherwise);
    }
    if (name_.has(kStoresAll) && positional_ > 1) update(type(0), type(1));
    switch (name_ == Operation::kElements ? Yield::kUnknown : yields()) {
      case Yield::kKeys:
        return container(Tag::kView, items(0));
      case Yield::kValues:
        return container(Tag::kView, values(0));
      case Yield::kPairs:
        return container(Tag::kView, pair(items(0), values(0)));
      case Yield::kPairList:
        return container(Tag::kList, pair(items(0), values(0)));
      case Yield::kPair:
        return pair(items(0), values(0));
      case Yield::kCopy:
        return type(0);
      case Yield::kTotal:
        return StaticType{values(0).tags | Tag::kInt};
      case Yield::kNothing:
        return StaticType{Tag::kNone};
      default:
        return {};
    }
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
    static const std::map<Kind, Tag> kTags = {{Kind::kList, Tag::kList},
                                              {Kind::kTuple, Tag::kTuple},
                                              {Kind::kSet, Tag::kSet},
                                              {Kind::kFrozenSet, Tag::kFrozenSet},
                                              {Kind::kDeque, Tag::kDeque},
                                              {Kind::kDict, Tag::kDict},
                                              {Kind::kCounter, Tag::kCounter},
                                              {Kind::kOrderedDict, Tag::kOrderedDict},
                                              {Kind::kDefaultDict, Tag::kDefaultDict}};
    const StaticType given = positional_ > 0 ? items(0) : StaticType();
    if (name_ == Operation::kSorted) return container(Tag::kList, given);
    if (among(name_, {Operation::kIter, Operation::kReversed}))
      return container(Tag::kIterator, given);
    const Tag tag = kTags.at(*container_made_by(name_));
    return kDicts.has(tag) ? make_dict(tag) : container(tag, given);
  }

  // Where the arguments say more than the table of operations does.
  Result scalar_function() const {
    if (name_ == Operation::kInt && arguments_.size() == 2)
      return StaticType{Tag::kInt | Tag::kBigInt};
    if (name_ == Operation::kPow) return StaticType{Tag::kInt};
    if (name_ == Operation::kMathProd) return StaticType{Tag::kInt | Tag::kFloat};
    if (name_ == Operation::kDatetimeUtcfromtimestamp) return StaticType{Tag::kDatetime};
    if (among(name_, {Operation::kDatetime, Operation::kDatetimeFromtimestamp})) {
      const Ref last = arguments_.empty() ? nullptr : arguments_.back();
      if (last == nullptr || last->is(kNumbers)) return StaticType{Tag::kDatetime};
      if (last->is(Tag::kBuilt)) return StaticType{Tag::kBuilt};
      return StaticType{last->is(Tag::kLibrary) ? Tags(Tag::kTimestamp) : kInstants | Tag::kBuilt};
    }
    return {};
  }

  Result library() {
    if (name_.text().starts_with("re.")) return pattern_method(name_.text().substr(3));
    if (yields() == Yield::kNew ||
        among(name_, {Operation::kSorted, Operation::kIter, Operation::kReversed}))
      return constructor();
    if (const Result scalar = scalar_function()) return scalar;
    if (name_ == Operation::kMin || name_ == Operation::kMax) {
      return types_.join(positional_ == 1 ? items(0) : all_of(0, positional_), keyword("default"));
    }
    if (name_ == Operation::kNext) return types_.join(items(0), type(1));
    if (name_ == Operation::kEnumerate)
      return container(Tag::kIterator, pair({Tag::kInt}, items(0)));
    if (name_ == Operation::kItertoolsIslice) return container(Tag::kIterator, items(0));
    if (name_.text().starts_with("itertools.")) {
      return container(Tag::kIterator, types_.container(Tag::kTuple, subsite(site_, 0), items(0)));
    }
    if (name_ == Operation::kZip) {
      std::vector<StaticType> positions;
      for (size_t i = 0; i < positional_; ++i)
        positions.push_back(items(i));
      return container(Tag::kIterator, types_.tuple(subsite(site_, 0), positions));
    }
    if (among(name_, {Operation::kHeapqNlargest, Operation::kHeapqNsmallest}))
      return container(Tag::kList, items(1));
    if (name_.has(kChanges) && positional_ > 0) return collection_method();
    return numeric_function();
  }

  Result numeric_function() {
    const bool averages =
        among(name_, {Operation::kStatisticsMean, Operation::kStatisticsMedian,
                      Operation::kStatisticsMedianLow, Operation::kStatisticsMedianHigh,
                      Operation::kStatisticsMedianGrouped, Operation::kStatisticsVariance,
                      Operation::kStatisticsPvariance});
    const bool reduces = averages || name_ == Operation::kSum;
    if (among(name_, {Operation::kStatisticsStdev, Operation::kStatisticsPstdev}))
      return StaticType{Tag::kFloat | (items(0).tags & Tag::kDecimal)};
    if (!reduces && name_ != Operation::kAbs && name_ != Operation::kRound) return {};
    Tags tags = reduces ? items(0).tags | type(1).tags : type(0).tags;
    if (!tags.within(kImmediates | Tag::kDecimal)) return {};
    if (name_ != Operation::kAbs) tags = tags | Tag::kInt;
    return StaticType{sum_of(averages ? tags | Tag::kFloat : tags) - Tag::kNone};
  }

  TypeGraph& types_;
  const Instruction& operation_;
  const Name& name_;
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
