#include "frontend/lower/asking.h"

#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/objects.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

using analysis::Abstract;
using analysis::Kinds;
using analysis::kinds_of;

constexpr std::string_view kAll;
constexpr std::string_view kTruth = "__bool__ __len__";
constexpr std::string_view kItems =
    "__iter__ __next__ __reversed__ __len__ __contains__ __getitem__ __setitem__ __delitem__";
constexpr std::string_view kComparisons = "__hash__ __eq__ __ne__ __lt__ __le__ __gt__ __ge__";
constexpr std::string_view kEquality = "__hash__ __eq__ __ne__";
constexpr std::string_view kText = "__str__ __repr__ __format__";
constexpr std::string_view kAttributes = "__class__";
constexpr std::string_view kNumber = "__int__ __float__ __trunc__ __bytes__ __buffer__";

bool uses_an_error(const Function& function) {
  analysis::IndexSet errors;
  bool uses = false;
  for_each_instruction(function.body, [&](const Instruction& step) {
    if (step.op == Op::kTry && step.result != kNoRegister) errors.insert(step.result);
    uses |= step.op != Op::kRaise && step.name != Operation::kIsInstance &&
            errors.intersects(analysis::IndexSet(step.arguments));
  });
  return uses;
}

// In its error's message, as a lookup does with a missing key.
bool may_show_operands(const Instruction& step) {
  return step.op == Op::kGetItem || step.op == Op::kDeleteItem || step.op == Op::kCallMethod;
}

class Questions {
 public:
  using Ask = std::function<void(uint32_t, std::string_view)>;

  Questions(const analysis::Survey& survey, const Ask& ask)
      : survey_(survey), heap_(survey.inference.heap), ask_(ask) {}

  void find() {
    const std::vector<Function>& functions = survey_.loop.program.functions;
    results_.resize(functions.size());
    for (size_t index = 0; index < functions.size(); ++index) {
      for_each_instruction(functions[index].body, [&](const Instruction& step) {
        const auto found = survey_.inference.behaviours.find(&step);
        if (step.op != Op::kReturn || found == survey_.inference.behaviours.end()) return;
        for (const Abstract& value : found->second.arguments) {
          results_[index].merge(value);
        }
      });
    }
    const bool shows_errors = std::ranges::any_of(functions, uses_an_error);
    for (const auto& [step, behaviour] : survey_.inference.behaviours) {
      if (behaviour.is_unknown || !is_known(*step, behaviour.arguments))
        ask_inside(behaviour.arguments, kAll);
      if (step->op == Op::kCallLibrary && step->name != Operation::kIsInstance)
        ask_of_classes(behaviour.arguments);
      if (shows_errors && behaviour.may_raise && may_show_operands(*step))
        ask_inside(behaviour.arguments, kText);
    }
    // Python may ask anything of what a special method gives it.
    for (const Class& type : survey_.loop.program.classes) {
      for (const auto& [name, method] : type.methods) {
        ask_inside({{results_[method]}}, kAll);
      }
    }
    // A copy of a container hashes its keys anew, and folds rank the best.
    for (uint32_t id = 0; id < heap_.size(); ++id) {
      ask_inside({{heap_[id].is(analysis::kSets) ? heap_[id].rest : heap_[id].keys}}, kEquality);
    }
    for (size_t index = 0; index < survey_.loop.facts.size(); ++index) {
      if (survey_.loop.facts[index].best_only)
        ask_inside({{survey_.inference.variables[index]}}, kComparisons);
    }
  }

 private:
  using Values = std::span<const Abstract>;

  void ask(Values values, std::string_view methods) const {
    for (const Abstract& value : values) {
      for (const uint32_t id : value.objects) {
        if (heap_[id].kind == Kind::kObject) ask_(heap_[id].index, methods);
      }
    }
  }

  bool is_class(uint32_t id) const {
    return heap_[id].kind == Kind::kBuilt && heap_[id].name == kClassValue;
  }

  // As issubclass and hasattr do. The inference does not say which class `type(x)` is.
  void ask_of_classes(Values values) const {
    if (std::ranges::none_of(everything_in(values).objects,
                             [&](uint32_t id) { return is_class(id); }))
      return;
    for (uint32_t type = 0; type < heap_.program().classes.size(); ++type) {
      ask_(type, kAll);
    }
  }

  // Whether isinstance goes by an object's bases alone. An abstract class looks for its methods.
  bool are_concrete(const Abstract& classes, bool may_nest = true) const {
    return classes.kinds == 0 && std::ranges::all_of(classes.objects, [&](uint32_t id) {
             const analysis::Object& object = heap_[id];
             if (object.kind == Kind::kTuple)
               return may_nest && are_concrete(heap_.contents(object), false);
             if (object.kind != Kind::kLibrary) return is_class(id);
             return object.name.starts_with("enum.") ||
                    Py_IS_TYPE(library_object(object.name).ptr(), &PyType_Type);
           });
  }

  // With all that they hold, and that the functions among those return.
  Abstract everything_in(Values values) const {
    Abstract all;
    for (const Abstract& value : values) {
      all.merge(value);
    }
    for (bool grew = !all.objects.empty(); std::exchange(grew, false);) {
      all.objects = heap_.reach(all);
      for (const uint32_t id : analysis::IndexSet(all.objects)) {
        if (heap_[id].kind == Kind::kFunction) grew |= all.merge(results_[heap_[id].index]);
      }
    }
    return all;
  }

  void ask_inside(Values values, std::string_view methods) const {
    ask({{everything_in(values)}}, methods);
  }

  bool may_be(Values values, Kinds kinds) const {
    return std::ranges::any_of(values, [&](const Abstract& value) {
      return ((value.kinds | heap_.object_kinds(value.objects)) & kinds) != 0;
    });
  }

  // Each of these asks what the step may ask, and is false if it cannot tell.
  bool is_known(const Instruction& step, Values operands) const {
    const Name& name = step.name;
    switch (step.op) {
      case Op::kUnary:
        if (!name.has(kTestsTruth)) return false;
        [[fallthrough]];
      case Op::kIf:
        return ask(operands, kTruth), true;
      case Op::kBinary:
      case Op::kInPlace:
        ask(operands, kAll);
        return name != Operation::kModulo && !may_be(operands, analysis::kDicts | analysis::kSets |
                                                                   kinds_of(analysis::kIterator));
      case Op::kCompare:
        if (name.has(kSearches)) ask(operands.subspan(1), kItems);
        if (!name.has(kIdentifies))
          ask_inside(operands, name.has(kOrders) ? kComparisons : kEquality);
        return true;
      case Op::kGetItem:
      case Op::kSetItem:
      case Op::kDeleteItem:
        ask(may_be(operands.subspan(1, 1), analysis::kBuilt) ? operands : operands.first(1),
            kItems);
        return ask_inside(operands.subspan(1, 1), kEquality), true;
      case Op::kUnpack:
      case Op::kForEach:
        return ask(operands, kItems), true;
      case Op::kMakeDict:
        for (size_t i = 0; i < operands.size(); i += 2) {
          ask_inside(operands.subspan(i, 1), kEquality);
        }
        return true;
      case Op::kMakeSet:
        return ask_inside(operands, kEquality), true;
      case Op::kFormat:
        return ask_inside(operands, kText), true;
      case Op::kGetAttribute:
      case Op::kSetAttribute:
        return ask(operands.first(1), kAttributes), true;
      case Op::kCall:
        return !may_be(operands.first(1), ~(analysis::kNone | kinds_of(Kind::kFunction)));
      case Op::kCallMethod:
        return is_known_method(name, operands);
      case Op::kCallLibrary:
        return step.keywords.empty() ? is_known_function(name, operands) || ranks(name, operands)
                                     : ranks(name, operands);
      default:
        return std::ranges::count(
                   std::array{Op::kMove, Op::kStore, Op::kMakeTuple, Op::kMakeList, Op::kMakeObject,
                              Op::kMakeFunction, Op::kCallFunction, Op::kReturn},
                   step.op) > 0;
    }
  }

  // A key such as `len` would ask more, and so would an object that is gone through or called.
  bool ranks(const Name& name, Values operands) const {
    if (!name.has(kRanks) || may_be(operands, kinds_of(Kind::kLibrary, Kind::kObject)))
      return false;
    if (may_be(operands, analysis::kBuilt)) ask_inside(operands, kItems);  // An itemgetter.
    return ask_inside(operands, kComparisons), true;
  }

  bool is_known_method(const Name& name, Values operands) const {
    if (may_be(operands.first(1), ~(analysis::kNone | analysis::kSequences | analysis::kDicts)))
      return among(name, {Operation::kAdd, Operation::kDiscard}) &&
             !may_be(operands.first(1), ~(analysis::kNone | analysis::kSets)) &&
             (ask_inside(operands, kEquality), true);
    if (among(name, {Operation::kGet, Operation::kSetDefault, Operation::kPop}))
      return ask_inside(operands.subspan(1, operands.size() > 1 ? 1 : 0), kEquality), true;
    if (among(name.text(), {"count", "index", "remove"}) && operands.size() == 2)
      return ask_inside(operands, kEquality), true;
    if (name == Operation::kExtend) return ask(operands, kItems), true;
    return among(name, {Operation::kAppend, Operation::kAppendLeft, Operation::kInsert,
                        Operation::kPopLeft, Operation::kClear, Operation::kCopy, Operation::kKeys,
                        Operation::kValues, Operation::kItems}) ||
           ranks(name, operands);
  }

  bool is_known_function(const Name& name, Values operands) const {
    if (among(name, {Operation::kLen, Operation::kBool})) return ask(operands, kTruth), true;
    if (among(name, {Operation::kInt, Operation::kFloat})) return ask(operands, kNumber), true;
    if (among(name, {Operation::kStr, Operation::kRepr})) return ask_inside(operands, kText), true;
    if (among(name, {Operation::kList, Operation::kTuple, Operation::kEnumerate, Operation::kZip,
                     Operation::kReversed}) ||
        (name == Operation::kIter && operands.size() == 1)) {
      return ask(operands, kItems), true;
    }
    if (name == Operation::kType ||
        (name == Operation::kIsInstance && operands.size() == 2 && are_concrete(operands[1])))
      return ask(operands, kAttributes), true;
    if (name.text().starts_with("itertools.") &&
        among(name.text().substr(10),
              {"chain", "combinations", "pairwise", "permutations", "product"}))
      return ask(operands, kItems), ask(operands, kNumber), true;
    if (among(name.text(), {"builtins.set", "builtins.frozenset", "collections.Counter"}))
      return ask(operands, kItems), ask_inside(operands, kEquality), true;
    return name == Operation::kDefaultDict && operands.size() == 1 &&
           !may_be(operands, kinds_of(Kind::kObject));
  }

  const analysis::Survey& survey_;
  const analysis::Heap& heap_;
  const Ask& ask_;
  std::vector<Abstract> results_;  // By function.
};

}  // namespace

void for_each_question(const analysis::Survey& survey,
                       const std::function<void(uint32_t type, std::string_view methods)>& ask) {
  Questions(survey, ask).find();
}

}  // namespace chunkwise
