// What more an instruction may do where a kBuilt may be a package's value (program/packages.h).
#include <fmt/format.h>

#include "analysis/infer/inferrer.h"
#include "program/packages.h"

namespace chunkwise::analysis {
namespace {

bool may_be_of_package(const Abstract& value) {
  return (value.kinds & kBuilt) != 0;
}

// As a dtype or a zone is.
bool is_only_a_name(const Object& object) {
  return object.kind == Kind::kLibrary &&
         (is_package_name(object.name) || object.name.starts_with("datetime.") ||
          is_among(object.name, "builtins.bool builtins.float builtins.int builtins.str"));
}

}  // namespace

void Inferrer::pass_to_package(const Call& call) {
  for (const auto& [keyword, value] : call.keywords) {
    if (is_among(keyword, "copy inplace out overwrite_input")) {
      refuse(fmt::format("it passes `{}` to a package, which may then change something", keyword));
    }
  }
  const Abstract everything = heap_.everything_in(call.all());
  const auto is_data = [&](uint32_t id) {
    return heap_[id].is(kSequences | kinds_of(Kind::kDict, kRange)) || is_only_a_name(heap_[id]);
  };
  if ((everything.kinds & (kRecord | kForeign)) != 0 ||
      !std::ranges::all_of(everything.objects, is_data)) {
    refuse("it gives a package something other than numbers, text, lists, tuples and dicts");
  }
}

Abstract Inferrer::use_member_of_package(const Instruction& instruction, const Call& call) {
  pass_to_package(call.without_first());
  Abstract result = gives_list(instruction.name.text()) ? holding(Kind::kList, {kScalars}, 7)
                                                        : Abstract{kScalars};
  Call others = call;
  Abstract& receiver = others.positional.front();
  if (!yield_of(instruction.op, instruction.name)) receiver.kinds &= kRecord | kForeign;
  if (!receiver.empty()) result.merge(evaluate(instruction, others));
  now_->may_raise = true;
  return result;
}

Abstract Inferrer::evaluate_with_packages(const Instruction& instruction, const Call& call) {
  const Op op = instruction.op;
  const std::string& name = instruction.name.text();
  if (op == Op::kCallLibrary && is_package_name(name))
    return pass_to_package(call), Abstract{kScalars};
  if (may_be_of_package(call.at(0)) && ((op == Op::kCallMethod && is_package_method(name)) ||
                                        (op == Op::kGetAttribute && is_package_attribute(name)))) {
    return use_member_of_package(instruction, call);
  }
  Abstract result = evaluate(instruction, call);
  if (!may_be_of_package(heap_.everything_in(call.all()))) return result;

  const bool is_direct = may_be_of_package(call.all());
  if ((op == Op::kSetItem || op == Op::kDeleteItem || op == Op::kSetAttribute) &&
      may_be_of_package(call.at(0)) && call.at(0).objects.empty()) {
    refuse("it changes an array or a frame; make a new one instead");
  }
  if (op == Op::kCompare && instruction.name.has(kOrders | kEquates)) result.kinds |= kBuilt;
  if ((op == Op::kBinary || op == Op::kInPlace) && is_direct) result.kinds |= kBuilt;
  // An array has no truth and no hash.
  const bool is_keyed =
      (op == Op::kGetItem || op == Op::kSetItem || instruction.name.has(kFinds)) &&
      may_be_of_package(heap_.everything_in(call.at(1)));
  now_->may_raise |= op == Op::kCompare || op == Op::kCallLibrary || op == Op::kMakeSet ||
                     op == Op::kMakeDict || is_keyed ||
                     ((op == Op::kIf || op == Op::kUnary) && is_direct);
  return result;
}

}  // namespace chunkwise::analysis
