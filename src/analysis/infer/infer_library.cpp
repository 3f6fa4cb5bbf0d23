// The types and effects of the library's functions, as program/operations.h lists them.
#include <fmt/format.h>

#include "analysis/infer/inferrer.h"

namespace chunkwise::analysis {
namespace {

// What the functions give that may leave their work to an object's operators.
constexpr Yield kOfNumbers[] = {Yield::kNumber, Yield::kAnyInt, Yield::kWideInt, Yield::kScalars,
                                Yield::kScalar};

// Whether the inference of a function that works on containers allows for this keyword. It looks
// for other arguments by their positions.
bool is_followed(std::string_view function, std::string_view keyword) {
  return is_among(keyword,
                  "key reverse default start strict r repeat fillvalue n method lo hi maxlen") ||
         is_among(
             function,
             "builtins.dict collections.Counter collections.OrderedDict collections.defaultdict "
             "collections.deque heapq.nlargest heapq.nsmallest re.finditer");
}

}  // namespace

std::optional<Yield> yield_of(Op op, const Name& name) {
  const OperationTraits* const traits = find_operation(op, name);
  if (traits == nullptr || traits->has(kFollowed)) return std::nullopt;
  return traits->yields;
}

Kinds numeric_result(Kinds operands) {
  return kInts | (operands & kScalars & ~kNone);
}

Abstract Inferrer::library_result(Yield yields, const Call& call) {
  // A match or a parsed URL counts as bytes too if it was made from them, as its parts then do.
  const Kinds bytes = heap_.everything_in(call.all()).kinds & kBytes;
  switch (yields) {
    case Yield::kBool:
      return {kBool};
    case Yield::kInt:
      return {kInt};
    case Yield::kAnyInt:
    case Yield::kWideInt:
      return {kInts};
    case Yield::kFloat:
      return {kFloat};
    case Yield::kStr:
      return {kStr | (call.all().kinds & kBytes)};
    case Yield::kText:
      return {kStr | bytes};
    case Yield::kBytes:
      return {kBytes};
    case Yield::kDecimal:
      return {kDecimal};
    case Yield::kNumber:
      return {numeric_result(heap_.everything_in(call.all()).kinds) | kFloat};
    case Yield::kOwnKind:
      return {(call.at(0).kinds & ~kNone) | ((call.at(0).kinds & kBool) != 0 ? kInt : 0)};
    case Yield::kBuilt:
    case Yield::kZone:
      return {kBuilt};
    case Yield::kDate:
      return {kinds_of(Kind::kDate)};
    case Yield::kMoment:
      return {kMoments | kBuilt};
    case Yield::kTimedelta:
      return {kTimedelta};
    case Yield::kForeign:
      return {kForeign | bytes};
    case Yield::kHash:
      return {kForeign | kUnprintable};
    case Yield::kMatch:
      return {kForeign | kNone | bytes};
    case Yield::kStrings:
      return holding(Kind::kList, {kStr | bytes |
                                   (call.at(0).only(kStr | kNone) && call.positional.size() == 1 &&
                                            call.keywords.empty()
                                        ? 0
                                        : kNone)});
    case Yield::kScalars:
      return holding(Kind::kTuple, {kScalars});
    case Yield::kGroup:
    case Yield::kGroups: {
      // For a group that took no part, findall gives empty text.
      Abstract group{(yields == Yield::kGroup ? kNone : 0) | kStr | (call.all().kinds & kBytes)};
      const bool names_several = call.positional.size() > 2;
      if (yields == Yield::kGroups || names_several) group.merge(holding(Kind::kTuple, group));
      return yields == Yield::kGroup ? group : holding(Kind::kList, group);
    }
    case Yield::kJson: {
      Abstract any{kScalars};
      for (const Kind kind : {Kind::kList, Kind::kDict}) {
        any.merge(holding(kind, {}));
      }
      for (const uint32_t id : any.objects) {
        heap_.put(id, nullptr, any);
        heap_.add_key(id, {kStr | bytes});
      }
      return any;
    }
    default:
      return {kScalars};
  }
}

// A function of numbers returns whatever an object's operators do. One that `picks`, as a median
// does, may also return an item as it is.
Abstract Inferrer::passed_through(const Call& call, bool picks) {
  Abstract operands = picks ? heap_.iterated(call.at(0, "data")) : Abstract{};
  operands.merge(call.at(SIZE_MAX, "start"));
  for (const uint32_t id : call.all().objects) {
    if (heap_[id].kind == Kind::kObject) operands.objects.insert(id);
  }
  Abstract members;
  for (const uint32_t id : operands.objects) {
    const Class* type =
        heap_[id].kind == Kind::kObject ? &loop_.program.classes[heap_[id].index] : nullptr;
    if (type == nullptr || !type->methods.empty() ||
        (type->kind != ClassKind::kEnum && !call.at(0).objects.contains(id))) {
      refuse("it gives lists or objects to a function of numbers");
    } else if (type->kind == ClassKind::kEnum) {
      members.objects.insert(id);
    }
  }
  if (!picks) return {};
  members.kinds = heap_.operand_kinds(members);
  return members;
}

Abstract Inferrer::call_library(const Name& name, const Call& call) {
  for (const auto model : {&Inferrer::construct, &Inferrer::reduce, &Inferrer::transform,
                           &Inferrer::use_sorted_list}) {
    const std::optional<Abstract> result = (this->*model)(name, call);
    if (!result) continue;
    for (const auto& [keyword, value] : call.keywords) {
      if (!is_followed(name, keyword))
        refuse(fmt::format("it passes `{}` to `{}` by keyword", keyword, name.text()));
    }
    return *result;
  }
  if (const auto yields = yield_of(Op::kCallLibrary, name)) {
    // These go by identity in Python, and by what they are made of in a piece.
    if (is_among(name, "string.Template struct.Struct") && (result_.compared & kBuilt) != 0)
      refuse(
          fmt::format("it may compare a `{}` that it makes; make it before the loop", name.text()));
    const Abstract arguments = call.all();
    if (among(name, {Operation::kAbs, Operation::kRound}) && arguments.only(kNumbers | kNone) &&
        !call.positional.empty()) {
      cannot_raise(name == Operation::kAbs && call.positional.size() == 1 &&
                   arguments.only(kNumbers));
      if (name == Operation::kRound && call.positional.size() + call.keywords.size() == 1) {
        return {kInts};
      }
      const Kinds operand = call.at(0).kinds;
      const bool whole = (operand & kWhole) != 0 || (call.at(1, "ndigits").kinds & kNone) != 0;
      return {(operand & (kFloat | kHuge)) | (whole ? kInt : 0)};
    }
    Abstract result;
    for (const uint32_t id : arguments.objects) {
      if (name == Operation::kJsonDumps && heap_[id].name == "builtins.str") continue;
      if (among(name, {Operation::kHmacNew, Operation::kHmacDigest}) &&
          heap_[id].name.starts_with("hashlib."))
        continue;
      const bool is_zone =
          heap_[id].name.starts_with("datetime.") || heap_[id].name == "datetime.UTC";
      if (heap_[id].is(kinds_of(kIterator, kRange))) {
        render(in_order({0, {id}}));
      } else if (!is_zone && !heap_[id].name.starts_with("decimal.")) {
        render({0, {id}});
      }
    }
    if (*yields == Yield::kStr || *yields == Yield::kText) render({arguments.kinds});
    result = library_result(*yields, call);
    // These may return what they are given: a default, a start, or a lone item.
    if (is_among(name,
                 "unicodedata.name unicodedata.digit unicodedata.decimal unicodedata.numeric"))
      result.merge(call.at(1));
    if (name == Operation::kMathProd) result.kinds |= call.at(SIZE_MAX, "start").kinds;
    if (name == Operation::kStatisticsMedian)
      result.kinds |= heap_.iterated(call.at(0, "data")).kinds;
    if (name == "html.unescape") result.merge(call.at(0, "s"));
    // These take whatever is false for empty bytes, and may return it as it is.
    if (name.text().starts_with("urllib.parse.url") && name != "urllib.parse.urlencode") {
      const Abstract given = name == "urllib.parse.urljoin" || *yields != Yield::kText
                                 ? arguments
                                 : heap_.iterated(arguments);
      if (!given.only(kStr)) result.kinds |= kBytes;
      if (!given.only(kStr) && *yields == Yield::kText) result.merge(given);
    }
    if (name.text().starts_with("calendar.") && *yields == Yield::kInt)
      result.kinds |= heap_.everything_in(arguments).kinds & (kFloat | kDecimal | kBuilt | kHuge);
    if (std::ranges::count(kOfNumbers, *yields) > 0) {
      result.merge(passed_through(call, *yields == Yield::kNumber));
    }
    return result;
  }
  for (const std::string_view type :
       {"builtins.str.", "builtins.bytes.", "builtins.list.", "builtins.dict.", "builtins.set."}) {
    if (name.text().starts_with(type)) return call_method(name.text().substr(type.size()), call);
  }
  const std::string_view shown =
      name.text().starts_with("builtins.") ? name.text().c_str() + 9 : name.text().c_str();
  return refuse(fmt::format("it calls `{}`, which is not known to be pure", shown)), Abstract{};
}

}  // namespace chunkwise::analysis
