// Decimal arithmetic under `with localcontext()`, or by a Context's own methods. Each operation is
// given its context, so the analysis and the engines never see the job's one change.
#include <algorithm>
#include <map>

#include "cpython/objects.h"
#include "cpython/own_functions.h"
#include "frontend/lower/lowerer.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"
#include "program/operations.h"
#include "program/own_functions.h"

namespace chunkwise {
namespace {

// Those of a Decimal that take a context, and give a Decimal.
bool takes_context(const Name& method) {
  return among(method, {Operation::kQuantize, Operation::kToIntegral, Operation::kToIntegralValue,
                        Operation::kSqrt, Operation::kExp, Operation::kLn, Operation::kLog10,
                        Operation::kNormalize, Operation::kScaleb});
}

bool ignores_context(Op op, const Name& name) {
  if (op == Op::kCallMethod) {
    const OperationTraits* const traits = find_operation(op, name);
    return traits != nullptr && traits->has(kFollowed) && !traits->has(kRanks | kStoresAll) &&
           traits->yields != Yield::kTotal && traits->yields != Yield::kPairList;
  }
  if (op == Op::kCallLibrary) {
    return among(name, {Operation::kDecimal, Operation::kIsInstance, Operation::kLen,
                        Operation::kInt, Operation::kFloat, Operation::kBool, Operation::kRange,
                        Operation::kIter, Operation::kMin, Operation::kMax, Operation::kZip,
                        Operation::kEnumerate, Operation::kStr, Operation::kType});
  }
  return op != Op::kFormat && op != Op::kCall;
}

// What must be as in the job's context, since comparisons and conversions are left as they are.
std::string other_settings(py::handle context) {
  const std::string text = describe_context(context);
  return text.substr(text.find(' ', text.find(' ') + 1));
}

}  // namespace

// The block may begin by setting the context's precision and rounding to values that are known.
void Lowerer::with_context(const Node& statement, const Arguments& arguments) {
  const auto refuse = [] { return Unsupported{"this use of localcontext"}; };
  const py::object usual = library_object("decimal.getcontext")();
  const bool is_given = !arguments.positional.empty();
  if (context_ || arguments.positional.size() > 1 ||
      (is_given && (arguments.positional[0].form != Form::kLive ||
                    !Place::is_context(arguments.positional[0].object)))) {
    throw refuse();
  }
  if (is_given) settled_.insert(Place::context(arguments.positional[0].object));
  const py::object context = (is_given ? arguments.positional[0].object : usual).attr("copy")();
  const auto set = [&](const std::string& name, const Operand& operand) {
    const std::optional<py::object> value = settled_value(operand);
    if (!value || (name != "prec" && name != "rounding")) throw refuse();
    if (PyObject_SetAttrString(context.ptr(), name.c_str(), value->ptr()) == 0) return;
    PyErr_Clear();
    throw refuse();
  };
  for (size_t i = 0; i < arguments.names.size(); ++i) {
    set(arguments.names[i], arguments.values[i]);
  }
  Nodes body = statement.list("body");
  if (const Node* target = statement.at("items").child("optional_vars")) {
    if (target->kind != Syntax::kName) throw refuse();
    const std::string& name = target->word("id");
    size_t uses = 1;
    for (; !body.empty(); body = body.subspan(1), ++uses) {
      const Node& first = *body.front();
      const Node* setting = first.kind == Syntax::kAssign && first.list("targets").size() == 1
                                ? first.child("targets")
                                : nullptr;
      if (setting == nullptr || setting->kind != Syntax::kAttribute ||
          !setting->at("value").is_name(name))
        break;
      set(setting->word("attr"), expression(first.at("value")));
    }
    const Node& function = statement.enclosing_scope();
    walk(function, [&](const Node& node) { return uses -= node.is_name(name) ? 1 : 0, true; });
    if (uses != 0 || owner_of(name, function) != &function || function.scope->introspects)
      throw refuse();
  }
  if (other_settings(context) != other_settings(usual)) throw refuse();
  changes_context_ = true;
  const Scoped inner(context_,
                     std::optional(Operand::constant(py::str(describe_context(context)))));
  statements(body);
}

Operand Lowerer::call_context(const py::object& context, const std::string& method,
                              const Arguments& arguments) {
  static const std::map<std::string, std::pair<const char*, size_t>> kMethods = {
      {"add", {"+", 2}},
      {"subtract", {"-", 2}},
      {"multiply", {"*", 2}},
      {"divide", {"/", 2}},
      {"divide_int", {"//", 2}},
      {"remainder", {"%", 2}},
      {"power", {"**", 2}},
      {"plus", {"+", 1}},
      {"minus", {"-", 1}},
      {"abs", {"builtins.abs", 1}},
      {"quantize", {"quantize", 2}},
      {"sqrt", {"sqrt", 1}},
      {"ln", {"ln", 1}},
      {"exp", {"exp", 1}},
      {"log10", {"log10", 1}},
      {"normalize", {"normalize", 1}},
      {"to_integral_value", {"to_integral_value", 1}}};
  const auto found = kMethods.find(method);
  if (found == kMethods.end() || found->second.second != arguments.positional.size() ||
      !arguments.names.empty()) {
    throw Unsupported{"a Decimal context's " + method};
  }
  Arguments operands;
  for (const Operand& each : arguments.positional) {
    operands.positional.push_back(call_helper("context_operand", {each}));
  }
  return call_in_context(read_place(Place::context(context), "a Decimal context"),
                         found->second.first, std::move(operands));
}

Operand Lowerer::call_in_context(const Operand& context, const Name& name, Arguments arguments) {
  const Scoped none(context_, std::optional<Operand>());
  arguments.prepend(Operand::constant(py::str(name.text())));
  arguments.prepend(context);
  Operand result;
  stop_on("builtins.TypeError",
          [&] { result = emit_call(Op::kCallLibrary, std::string(kInContext), arguments); });
  return result;
}

// None if the plain instruction will do.
std::optional<Operand> Lowerer::emit_in_context(Op op, const Name& name,
                                                const Arguments& arguments) {
  const auto keyword = std::ranges::find(arguments.names, "context");
  if (op == Op::kCallMethod && takes_context(name) && keyword != arguments.names.end()) {
    const ptrdiff_t place = keyword - arguments.names.begin();
    const Operand& context = arguments.values[place];
    if (context.form == Form::kLive && Place::is_context(context.object)) {
      Arguments rest = arguments;
      rest.names.erase(rest.names.begin() + place);
      rest.values.erase(rest.values.begin() + place);
      return call_in_context(read_place(Place::context(context.object), "a Decimal context"), name,
                             rest);
    }
  }
  if (!context_) return std::nullopt;
  const Operand context = *context_;
  if (op == Op::kCallMethod && takes_context(name))
    return call_in_context(context, name, arguments);
  const std::vector<Operand>& given = arguments.positional;
  const bool computes =
      ((op == Op::kBinary || op == Op::kInPlace || op == Op::kUnary) &&
       (name.has(kAdditive | kDivides) || among(name, {Operation::kTimes, Operation::kPower}))) ||
      (op == Op::kCallLibrary && arguments.names.empty() &&
       ((name == Operation::kAbs && given.size() == 1) ||
        (name == Operation::kRound && given.size() == 2)));
  if (!computes && !(ignores_context(op, name) && arguments.names.empty()))
    throw Unsupported{"this operation under localcontext"};
  if (!computes) return std::nullopt;
  const Scoped none(context_, std::optional<Operand>());
  if (op == Op::kCallLibrary && given.size() == 2)
    when(compare("is", given[1], Operand::none()), [&] { out_->stop(""); });
  if (name == Operation::kModulo)
    when(emit(Op::kCallLibrary, {given[0], Operand::live(library_object("builtins.str"))},
              "builtins.isinstance"),
         [&] { out_->stop(""); });
  return choose(
      call_helper("any_decimal", {given.front(), given.back()}),
      [&] { return call_in_context(context, name, arguments); },
      [&] { return emit(op, given, name); });
}

// Code that is not inlined, such as an operator of the job's, would run under the job's context.
void Lowerer::check_contexts() {
  const auto reads_ahead = [](const Activation& frame) {
    return frame.function != nullptr && Models::get().holds(*frame.function) &&
           frame.function->word("name") == "grouped";
  };
  if (changes_context_ && std::ranges::any_of(activations_, reads_ahead))
    unusable_ = "groupby may take its next item under localcontext";
  for (size_t index = 1; changes_context_ && index < program_.functions.size(); ++index) {
    for_each_instruction(program_.functions[index].body, [&](const Instruction& step) {
      if ((step.op >= Op::kUnary && step.op <= Op::kInPlace) ||
          !ignores_context(step.op, step.name))
        unusable_ = "a function that is not inlined may be called under localcontext";
    });
  }
}

}  // namespace chunkwise
