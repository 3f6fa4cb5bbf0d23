// The types and effects of the library's functions of scalars, from the table of operations.
#include <fmt/format.h>

#include "analysis/infer/inferrer.h"

namespace chunkwise::analysis {
namespace {

// What the functions give that may leave their work to an object's operators.
constexpr Yield kOfNumbers[] = {Yield::kNumber, Yield::kAnyInt, Yield::kWideInt, Yield::kScalars,
                                Yield::kScalar};

}  // namespace

Kinds numeric_result(Kinds operands) {
  return kInts | (operands & kScalars & ~kNone);
}

Abstract Inferrer::library_result(Yield yields, const Call& call) {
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
    case Yield::kText:
      return {kStr | (call.all().kinds & kBytes)};
    case Yield::kBytes:
      return {kBytes};
    case Yield::kDecimal:
      return {kDecimal};
    case Yield::kNumber:
      return {numeric_result(heap_.everything_in(call.all()).kinds) | kFloat};
    case Yield::kOwnKind:
      return {call.at(0).kinds & ~kNone};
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
      return {kForeign};
    case Yield::kHash:
      return {kForeign | kUnprintable};
    case Yield::kMatch:
      return {kForeign | kNone};
    case Yield::kStrings:
      return holding(Kind::kList,
                     {kStr | (call.all().kinds & kBytes) |
                      (call.at(0).only(kStr | kNone) && call.positional.size() < 2 ? 0 : kNone)});
    case Yield::kScalars:
      return holding(Kind::kTuple, {kScalars});
    case Yield::kGroup:
    case Yield::kGroups: {
      if (const auto* traits = find_operation(instruction_->op, instruction_->name);
          traits != nullptr && traits->makes == Kind::kDict) {
        Abstract dict = holding(Kind::kDict, {kStr | kBytes | kNone});
        for (const uint32_t id : dict.objects) {
          if (instruction_->arguments.size() > 1) heap_.put(id, nullptr, call.all());
          heap_.add_key(id, {kStr});
        }
        return dict;
      }
      // For a group that took no part, findall gives empty text.
      Abstract group{(yields == Yield::kGroup ? kNone : 0) | kStr | (call.all().kinds & kBytes)};
      if (yields == Yield::kGroup && call.positional.size() <= 2) return group;
      group.merge(holding(Kind::kTuple, group));
      return yields == Yield::kGroup ? group : holding(Kind::kList, group);
    }
    case Yield::kJson: {
      Abstract any{kScalars};
      for (const Kind kind : {Kind::kList, Kind::kDict}) {
        any.merge(holding(kind, {}));
      }
      for (const uint32_t id : any.objects) {
        heap_.put(id, nullptr, any);
        heap_.add_key(id, {kStr});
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
    if (auto result = (this->*model)(name, call)) return *result;
  }
  if (const auto yields = yield_of(Op::kCallLibrary, name)) {
    const Abstract arguments = call.all();
    if (among(name, {Operation::kAbs, Operation::kRound}) && arguments.only(kNumbers | kNone)) {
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
    if (std::ranges::count(kOfNumbers, *yields) > 0) {
      result.merge(passed_through(call, *yields == Yield::kNumber));
    }
    return result;
  }
  for (const std::string_view type :
       {"builtins.str.", "builtins.bytes.", "builtins.list.", "builtins.dict.", "builtins.set."}) {
    if (name.text().starts_with(type)) return call_method(name.text().substr(type.size()), call);
  }
  std::string_view shown = name;
  if (shown.starts_with("builtins.")) shown.remove_prefix(9);
  return refuse(fmt::format("it calls `{}`, which is not known to be pure", shown)), Abstract{};
}

}  // namespace chunkwise::analysis
