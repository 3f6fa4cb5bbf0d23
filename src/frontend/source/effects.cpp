#include "frontend/source/effects.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "analysis/infer/inferrer.h"
#include "frontend/source/scopes.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

using analysis::is_among;

constexpr const char* kConstructors = "__new__ __init__ __post_init__";
constexpr const char* kWalkers = "__iter__ __next__ __reversed__ __contains__ __getitem__";
constexpr const char* kToText = "__str__ __repr__ __format__ __bytes__";
constexpr const char* kToNumber =
    "__int__ __float__ __index__ __abs__ __round__ __floor__ __ceil__ __trunc__";
// With those that the library's own operators use: a Counter's `-` and an abstract set's `^`.
constexpr auto kOperators = std::to_array<std::pair<std::string_view, const char*>>({
    {"USub", "__neg__ __rsub__"},
    {"UAdd", "__pos__"},
    {"Invert", "__invert__"},
    {"Add", "__add__ __radd__"},
    {"Sub", "__sub__ __rsub__"},
    {"Mult", "__mul__ __rmul__ __index__"},
    {"MatMult", "__matmul__ __rmatmul__ __mul__ __rmul__ __add__ __radd__"},
    {"Div", "__truediv__ __rtruediv__"},
    {"FloorDiv", "__floordiv__ __rfloordiv__"},
    {"Mod", "__mod__ __rmod__ __divmod__ __rdivmod__"},
    {"Pow", "__pow__ __rpow__"},
    {"LShift", "__lshift__ __rlshift__"},
    {"RShift", "__rshift__ __rrshift__"},
    {"BitAnd", "__and__ __rand__"},
    {"BitOr", "__or__ __ror__"},
    {"BitXor", "__xor__ __rxor__ __sub__ __rsub__ __or__ __ror__"},
});

// These are harmless, besides what program/operations.h lists as such.
constexpr const char* kGlances =
    "builtins.len builtins.hash builtins.bool builtins.isinstance builtins.issubclass "
    "builtins.type builtins.super builtins.id builtins.vars builtins.getattr builtins.hasattr";
constexpr const char* kCallersOfFirst = "builtins.map builtins.filter functools.reduce";
constexpr const char* kFunctions =
    "builtins.zip builtins.enumerate builtins.range builtins.reversed builtins.slice builtins.iter "
    "builtins.property builtins.staticmethod builtins.classmethod abc.abstractmethod "
    "typing.override typing.final typing.cast functools.cache functools.lru_cache "
    "functools.cached_property dataclasses.astuple dataclasses.asdict dataclasses.fields "
    "operator.attrgetter operator.itemgetter collections.namedtuple itertools.chain "
    "itertools.zip_longest itertools.islice itertools.pairwise numpy.array_equal numpy.allclose "
    "numpy.isclose numpy.all numpy.any";
constexpr const char* kMethods = "_asdict _replace tobytes tolist all any sum equals";

bool is_new_value(const Node& value) {
  constexpr std::array kMakers = {Syntax::kConstant, Syntax::kBinOp, Syntax::kUnaryOp,
                                  Syntax::kCompare,  Syntax::kList,  Syntax::kTuple,
                                  Syntax::kSet,      Syntax::kDict,  Syntax::kJoinedStr};
  return std::ranges::count(kMakers, value.kind) > 0 || value.is_comprehension() ||
         (value.kind == Syntax::kCall &&
          is_among(value.at("func").word("id"),
                   "hash len int float str abs sum list tuple set dict sorted"));
}

// Whether the name is a local that only ever holds what its function has made.
bool holds_own_object(const Node& name,
                      const std::function<bool(const Node&)>& is_new = is_new_value) {
  const Node& function = name.enclosing_scope();
  const std::string& id = name.word("id");
  if (name.kind != Syntax::kName || function.kind != Syntax::kFunctionDef ||
      owner_of(id, function) != &function ||
      std::ranges::count(signature_of(function).names, id) > 0) {
    return false;
  }
  bool is_own = true;
  walk(function, [&](const Node& node) {
    if (bound_name(node) == id && node.parent->kind != Syntax::kAugAssign) {
      const Node* const value = node.parent->child("value");
      is_own &= value != nullptr && is_new(*value);
    }
    return is_own;
  });
  return is_own;
}

// Whether the expression's value may be a text with this part.
bool may_spell(const Node& text, std::string_view part) {
  if (text.kind != Syntax::kConstant) return true;
  return (PyUnicode_Check(text.constant.ptr()) || PyBytes_Check(text.constant.ptr())) &&
         py::repr(text.constant).cast<std::string>().find(part) != std::string::npos;
}

// Whether a `%` may take items from its right side, as "%(key)s" does.
bool may_format_by_key(const Node& operation) {
  const bool assigns = operation.kind == Syntax::kAugAssign;
  const Node& left = operation.at(assigns ? "target" : "left");
  const Node& right = operation.at(assigns ? "value" : "right");
  constexpr std::array kPlain = {Syntax::kConstant, Syntax::kTuple, Syntax::kDict};
  const bool is_number =
      left.kind == Syntax::kCall && is_among(left.at("func").word("id"), "hash len int abs");
  return operation.word("op") == "Mod" && !is_number && may_spell(left, "%(") &&
         std::ranges::count(kPlain, right.kind) == 0;
}

bool may_be_property(const Node& binding) {
  if (binding.kind == Syntax::kFunctionDef) {
    return binding.child("decorator_list") != nullptr &&
           binding.enclosing_scope().kind == Syntax::kClassDef;
  }
  const Node* const value = binding.parent->child("value");
  return value != nullptr && value->kind == Syntax::kCall && value->at("func").is_name("property");
}

bool may_have_setter(const Node* binding) {
  const Nodes decorators = binding->list("decorator_list");
  return may_be_property(*binding) &&
         !(decorators.size() == 1 && is_among(last_name(*decorators[0]),
                                              "property cached_property staticmethod classmethod"));
}

// Names are told apart by their spelling alone, so one is harmless if all that it names is.
class Effects {
 public:
  Effects(const JobSource& source, Reads reads) : trusts_reads_(reads == Reads::kAreInferred) {
    for (const auto& unit : source.units()) {
      for (const Node& node : unit->tree->nodes) {
        const bool sets_attribute = node.kind == Syntax::kAttribute && node.word("ctx") == "Store";
        const std::string_view name = sets_attribute ? last_name(node) : bound_name(node);
        if (!name.empty()) bindings_.emplace(name, &node);
      }
    }
  }

  std::optional<Question> find() {
    for (const auto& [name, binding] : bindings_) {
      // A dataclass's own questions read its fields.
      const bool is_asked =
          is_among(name, kQuestions) || ((is_among(name, "__getattribute__ __get__") ||
                                          (may_be_property(*binding) && is_field(name))) &&
                                         !trusts_reads_);
      if (is_asked && !binds_harmless_code(*binding))
        return Question{"a " + std::string(name) + " that may change something", binding->line};
    }
    return std::nullopt;
  }

  bool is_harmless(const Node& code) {
    bool harmless = true;
    walk(code, [&](const Node& node) {
      return (&node == &code || !is_only_stored(node)) && (harmless = harmless && allows(node));
    });
    return harmless;
  }

 private:
  std::vector<const Node*> bindings_of(std::string_view name) const {
    const auto [begin, end] = bindings_.equal_range(name);
    const auto nodes = std::ranges::subrange(begin, end) | std::views::values;
    return {nodes.begin(), nodes.end()};
  }

  // A lambda for one of the job's constructors. No harmless code calls a parameter or an attribute
  // that holds one.
  bool is_only_stored(const Node& node) const {
    if (node.kind != Syntax::kLambda || node.role != "args" ||
        !node.at("args").list("defaults").empty() || !node.at("args").list("kw_defaults").empty())
      return false;
    const Node& callee = node.parent->at("func");
    const std::vector<const Node*> types = bindings_for(callee);
    return callee.kind == Syntax::kName && !is_parameter(callee) && types.size() == 1 &&
           types[0]->kind == Syntax::kClassDef && types[0]->list("bases").empty();
  }

  // Those that a name or an attribute may get its value from.
  std::vector<const Node*> bindings_for(const Node& use) const {
    const auto owner = [&](const Node& node) {
      return node.kind == Syntax::kAttribute ? nullptr
                                             : owner_of(last_name(use), node.enclosing_scope());
    };
    std::vector<const Node*> all = bindings_of(last_name(use));
    std::erase_if(all, [&](const Node* binding) {
      const bool is_member = binding->kind == Syntax::kAttribute ||
                             binding->enclosing_scope().kind == Syntax::kClassDef;
      if (!is_member) return owner(*binding) != owner(use);
      return use.kind == Syntax::kName && (binding->kind == Syntax::kAttribute ||
                                           &binding->enclosing_scope() != &use.enclosing_scope());
    });
    return all;
  }

  bool are_harmless(const char* methods) {
    const std::vector<std::string> names = absl::StrSplit(methods, ' ');
    return std::ranges::all_of(names, [&](const std::string& name) {
      return std::ranges::all_of(bindings_of(name),
                                 [&](const Node* each) { return binds_harmless_code(*each); });
    });
  }

  bool may_convert() { return are_harmless(kToText) && are_harmless(kToNumber); }

  // With any operator, if none is named.
  bool may_operate(std::string_view name = "") {
    return std::ranges::all_of(kOperators, [&](const auto& each) {
      return (!name.empty() && each.first != name) || are_harmless(each.second);
    });
  }

  // A call of a class that has no way to give an older object, or to see an assignment.
  bool makes_plain_object(const Node& value) const {
    if (value.kind != Syntax::kCall || value.at("func").kind != Syntax::kName ||
        is_parameter(value.at("func")))
      return false;
    const std::vector<const Node*> types = bindings_for(value.at("func"));
    const auto is_dataclass = [&](const Node* decorator) {
      return library_name_of(decorator->kind == Syntax::kCall
                                 ? decorator->at("func")
                                 : *decorator) == "dataclasses.dataclass";
    };
    return types.size() == 1 && types[0]->kind == Syntax::kClassDef &&
           types[0]->list("bases").empty() && types[0]->list("keywords").empty() &&
           std::ranges::all_of(types[0]->list("decorator_list"), is_dataclass) &&
           !bindings_.contains("__new__") && !bindings_.contains("__dict__") &&
           !bindings_.contains("__setattr__") && !bindings_.contains("__class__");
  }

  bool may_walk() { return trusts_reads_ && are_harmless(kWalkers); }

  bool may_look_up() { return trusts_reads_ && are_harmless("__getitem__ __missing__ __index__"); }

  // What a text names is read as by a subscript or a dot, which the inference would see.
  bool may_look_up_by_text() { return trusts_reads_ || may_look_up(); }

  bool may_read_attributes_in(const Node& text) {
    return trusts_reads_ || std::ranges::all_of(bindings_, [&](const auto& each) {
             return !may_be_property(*each.second) || !may_spell(text, each.first) ||
                    binds_harmless_code(*each.second);
           });
  }

  bool allows_formatting(const Node& method) {
    const bool takes_mapping = method.word("attr") == "format_map";
    if (!takes_mapping && method.word("attr") != "format") return true;
    const Node& text = method.at("value");
    return (!(takes_mapping || may_spell(text, "[")) || may_look_up_by_text()) &&
           may_read_attributes_in(text);
  }

  bool is_field(std::string_view name) const {
    return std::ranges::any_of(bindings_of(name), [](const Node* binding) {
      return binding->parent->kind == Syntax::kAnnAssign &&
             binding->enclosing_scope().kind == Syntax::kClassDef;
    });
  }

  // The library's name for it, if it is a built-in or comes from one import; else empty.
  std::string library_name_of(const Node& use) const {
    if (use.kind == Syntax::kAttribute) {
      const std::string owner = library_name_of(use.at("value"));
      return owner.empty() ? "" : owner + "." + use.word("attr");
    }
    if (use.kind != Syntax::kName) return "";
    Names names;
    for (const Node* binding : bindings_for(use)) {
      if (binding->type != "alias") return "";
      const std::string& module = binding->parent->word("module");
      names.insert(!module.empty()                   ? module + "." + binding->word("name")
                   : binding->word("asname").empty() ? use.word("id")
                                                     : binding->word("name"));
    }
    if (names.empty() && owner_of(use.word("id"), use.enclosing_scope()) == nullptr)
      return "builtins." + use.word("id");
    return names.size() == 1 ? *names.begin() : "";
  }

  static bool is_listed(const std::string& name) {
    const OperationRow* const row = find_row(name);
    if (row != nullptr && row->call) return !row->call->has(kChanges);
    if (row != nullptr && row->stands_for) return row->stands_for->first != Op::kInPlace;
    return !name.empty() &&
           std::ranges::any_of(
               std::array{kGlances, kCallersOfFirst, kFunctions, kMethods, kQuestions},
               [&](const char* names) { return is_among(name, names); });
  }

  // Whether a call of the expression's value changes nothing.
  bool is_harmless_code(const Node& code) {
    if (code.kind == Syntax::kConstant || code.kind == Syntax::kLambda) return is_harmless(code);
    const bool is_call = code.kind == Syntax::kCall;
    if (is_among(last_name(is_call ? code.at("func") : code), is_call ? "type" : "cls __class__"))
      return are_harmless(kConstructors);
    if (is_call) {
      const std::string maker = library_name_of(code.at("func"));
      const auto is_data_or_harmless = [&](const Node* given) {
        return given->kind == Syntax::kList || given->kind == Syntax::kTuple ||
               is_harmless_code(*given);
      };
      return is_among(maker, kFunctions) &&
             std::ranges::all_of(code.list("args"), is_data_or_harmless);
    }
    if (is_listed(library_name_of(code))) return true;
    if (code.kind == Syntax::kAttribute && !allows_formatting(code)) return false;
    const std::string name(last_name(code));
    std::vector<const Node*> bindings = bindings_for(code);
    // What an import takes from one of the job's modules is among the others.
    std::erase_if(bindings, [](const Node* binding) { return binding->type == "alias"; });
    if (code.kind == Syntax::kAttribute && is_listed(name)) {
      // Data often have such names as `count` and `items`.
      std::erase_if(bindings, [](const Node* binding) { return !binding->scope; });
    } else if (bindings.empty() || is_parameter(code) ||
               (code.kind == Syntax::kAttribute && Name(name).has(kChanges))) {
      return false;
    }
    return std::ranges::all_of(bindings, [&](auto* each) { return binds_harmless_code(*each); });
  }

  static bool is_parameter(const Node& name) {
    const Node* const owner = owner_of(name.word("id"), name.enclosing_scope());
    return owner != nullptr && owner->child("args") != nullptr &&
           std::ranges::count(signature_of(*owner).names, name.word("id")) > 0;
  }

  // The first that is not ends the search, so one that has been visited is harmless.
  bool binds_harmless_code(const Node& binding) {
    if (!visited_.insert(&binding).second) return true;
    if (binding.kind == Syntax::kClassDef) return is_harmless_class(binding);
    if (binding.kind != Syntax::kFunctionDef) {
      const Node* const value = binding.parent->child("value");
      return value != nullptr && value != &binding && is_harmless_code(*value);
    }
    const Nodes decorators = binding.list("decorator_list");
    // No harmless code assigns a property.
    if (!decorators.empty() && is_among(last_name(*decorators[0]), "setter deleter")) return true;
    return std::ranges::all_of(decorators, [&](auto* each) { return is_harmless_code(*each); }) &&
           std::ranges::all_of(binding.list("body"),
                               [&](auto* each) { return is_harmless(*each); });
  }

  bool is_harmless_class(const Node& type) {
    bool harmless = are_harmless("__setattr__");
    for (const Node* base : type.list("bases")) {
      harmless = harmless && (!library_name_of(*base).empty() || is_harmless_code(*base));
    }
    walk(type, [&](const Node& node) {
      if (node.word("arg") == "default_factory") harmless &= is_harmless_code(node.at("value"));
      if (node.kind != Syntax::kFunctionDef) return harmless;
      if (is_among(node.word("name"), kConstructors)) harmless &= binds_harmless_code(node);
      return false;
    });
    return harmless;
  }

  bool allows_call(const Node& call) {
    const Node& callee = call.at("func");
    const std::string name = library_name_of(callee);
    const Nodes arguments = call.list("args");
    std::vector<const Node*> called;
    if (callee.kind != Syntax::kAttribute || !Name(callee.word("attr")).has(kChanges) ||
        !holds_own_object(callee.at("value"))) {
      called.push_back(&callee);
    }
    if (arguments.size() > 1) {
      if (is_among(name, kCallersOfFirst) || name == "builtins.iter")
        called.push_back(arguments[0]);
      if (is_among(last_name(callee), "sub subn"))
        called.push_back(arguments[name.empty() ? 0 : 1]);
    }
    for (const Node* keyword : call.list("keywords")) {
      if (keyword->word("arg") == "key") called.push_back(&keyword->at("value"));
    }
    if (!std::ranges::all_of(called, [&](const Node* each) { return is_harmless_code(*each); }))
      return false;
    if (arguments.size() > 1 && is_among(name, "builtins.getattr builtins.hasattr"))
      return may_read_attributes_in(*arguments[1]);
    if (arguments.empty() || is_among(name, kGlances)) return true;
    if (is_among(name, "builtins.abs builtins.float builtins.int builtins.round"))
      return are_harmless(kToNumber);
    if (is_among(name, "builtins.repr builtins.str")) return may_convert();
    const bool takes_scalars = is_among(last_name(callee), "abs float int repr round str");
    return (takes_scalars || may_walk()) && may_convert() && may_operate();
  }

  bool allows_attribute(const Node& attribute) {
    if (attribute.word("ctx") != "Load") {
      if (attribute.parent->kind == Syntax::kAugAssign || attribute.word("ctx") != "Store" ||
          bindings_.contains("__set__") ||
          std::ranges::any_of(bindings_for(attribute), may_have_setter)) {
        return false;
      }
      const Node& owner = attribute.at("value");
      return (owner.is_name("self") &&
              is_among(attribute.enclosing_scope().word("name"), kConstructors)) ||
             holds_own_object(owner, [&](const Node& value) { return makes_plain_object(value); });
    }
    const auto may_be_read = [&](const Node* binding) {
      return !may_be_property(*binding) || binds_harmless_code(*binding);
    };
    return std::ranges::all_of(bindings_for(attribute), may_be_read) &&
           are_harmless("__getattr__ __getattribute__ __get__");
  }

  // Of the node itself, without those below it.
  bool allows(const Node& node) {
    using enum Syntax;
    constexpr std::array kInert = {
        kFunctionDef, kLambda,     kReturn,   kAssign,  kAnnAssign, kNamedExpr,     kDelete,
        kWhile,       kIf,         kIfExp,    kRaise,   kTry,       kExceptHandler, kAssert,
        kImport,      kImportFrom, kExpr,     kPass,    kBreak,     kContinue,      kBoolOp,
        kDict,        kSet,        kListComp, kSetComp, kDictComp,  kGeneratorExp,  kYield,
        kJoinedStr,   kConstant,   kName,     kSlice,   kMatch,     kMatchValue,    kMatchSingleton,
        kMatchClass,  kMatchStar,  kMatchAs,  kMatchOr};
    switch (node.kind) {
      case kCall:
        return allows_call(node);
      case kAttribute:
        return allows_attribute(node);
      case kSubscript:
        return node.word("ctx") == "Load" ? may_look_up() : holds_own_object(node.at("value"));
      case kAugAssign:
        return holds_own_object(node.at("target")) && may_operate() &&
               (!may_format_by_key(node) || may_look_up_by_text());
      case kBinOp:
        if (may_format_by_key(node) && !may_look_up_by_text()) return false;
        [[fallthrough]];
      case kUnaryOp:
        return node.word("op") == "Not" ||
               (may_operate(node.word("op")) && (node.word("op") != "Mod" || may_convert()));
      case kFormattedValue:
        return may_convert();
      case kCompare:
        return std::ranges::none_of(node.words("ops"),
                                    [](auto& op) { return op.ends_with("In"); }) ||
               may_walk();
      case kList:
      case kTuple:
        return node.word("ctx") == "Load" || may_walk();
      case kFor:
      case kYieldFrom:
      case kStarred:
      case kMatchSequence:
      case kMatchMapping:
        return may_walk();
      default:
        return std::ranges::count(kInert, node.kind) > 0 ||
               is_among(node.type, "keyword arguments arg alias match_case");
    }
  }

  const bool trusts_reads_;
  std::multimap<std::string_view, const Node*> bindings_;
  std::set<const Node*> visited_;
};

}  // namespace

std::optional<Question> find_question_with_effect(const JobSource& source, Reads reads) {
  return Effects(source, reads).find();
}

bool is_harmless(const Node& code, const JobSource& source) {
  return Effects(source, Reads::kAreInferred).is_harmless(code);
}

}  // namespace chunkwise
