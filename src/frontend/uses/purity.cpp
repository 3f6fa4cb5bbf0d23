#include "frontend/uses/purity.h"

#include <algorithm>

#include "cpython/convert.h"
#include "cpython/scalars.h"
#include "frontend/classes.h"
#include "frontend/place.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/operators.h"

namespace chunkwise {
namespace {

// Whether a use of a container gives no way to change it or its items.
bool only_looks(const Node& use) {
  static const Names readers = {"get",   "items", "keys",   "values",
                                "index", "match", "search", "fullmatch"};
  const Node& user = *use.parent;
  if (user.kind == Syntax::kSubscript) return use.role != "value" || user.word("ctx") == "Load";
  if (user.kind == Syntax::kAttribute)
    return readers.contains(user.word("attr")) && user.role == "func";
  return user.kind == Syntax::kCompare || user.kind == Syntax::kBinOp || use.role == "iter";
}

// Whether such a use may hand the container to a special method of the job's, which can change it.
bool may_reach_method(const Node& use, const JobSource& source) {
  const Node& user = *use.parent;
  if (user.kind == Syntax::kSubscript) return use.role != "value";
  if (user.kind == Syntax::kBinOp) return may_be_overloaded(user, source);
  // A job whose other comparisons change something is not split at all.
  return user.kind == Syntax::kCompare && source.has_word("__contains__") &&
         (use.role == "left" || user.list("comparators").size() > 1);
}

// A literal, a display of immutable literals, or a compiled pattern.
bool is_flat_literal(const Node& value) {
  if (value.kind == Syntax::kCall) return last_name(value.at("func")) == "compile";
  bool flat = true;
  walk(value, [&](const Node& node) {
    const bool container =
        node.kind == Syntax::kDict || node.kind == Syntax::kList || node.kind == Syntax::kSet;
    flat = flat && (node.kind == Syntax::kConstant || node.kind == Syntax::kTuple ||
                    node.kind == Syntax::kUnaryOp || node.kind == Syntax::kBinOp ||
                    (container && &node == &value));
    return flat;
  });
  return flat;
}

bool is_immutable(py::handle object) {
  if (PyTuple_CheckExact(object.ptr()))
    return std::all_of(object.begin(), object.end(), is_immutable);
  return is_literal(object) || scalar_to_value(object).bound() ||
         library_name(py::type::handle_of(object)) == "re.Pattern";
}

bool is_flat_container(py::handle object) {
  PyObject* const raw = object.ptr();
  if (!PyDict_CheckExact(raw) && !PyList_CheckExact(raw) && !PySet_CheckExact(raw)) return false;
  return std::all_of(object.begin(), object.end(), [&](py::handle item) {
    return is_immutable(item) &&
           (!PyDict_Check(raw) || is_immutable(PyDict_GetItem(raw, item.ptr())));
  });
}

// Whether `use`, which gives `value`, leads through modules to a constant or to the library's code.
// Pieces call only those of its functions that are pure, but for the ones that they model.
bool is_fixed_in_library(const Node& use, const py::object& value) {
  static const Names impure = {"builtins.print", "builtins.list",      "builtins.set",
                               "builtins.dict",  "builtins.bytearray", "builtins.setattr"};
  const std::optional<std::string> name = library_name(value);
  if (!PyModule_Check(value.ptr())) {
    return is_immutable(value) || is_list_of_names(value) ||
           (name && is_code(value) && !impure.contains(*name));
  }
  const Node& user = *use.parent;
  const py::object part = py::getattr(value, user.word("attr").c_str(), py::handle());
  return name && part && is_fixed_in_library(user, part);
}

// Whether it runs at most once in the life of the variable, whose `owner` is null if it is global.
bool runs_once(const Node& binding, const Node* owner) {
  for (const Node* around = binding.parent; around != owner; around = around->parent) {
    if (around->is_loop() || (around->scope && around->kind != Syntax::kModule)) return false;
  }
  return true;
}

// Null if it is unbound.
py::object value_of_free_name(py::handle function, const std::string& name, bool is_global) {
  if (is_global) {
    const py::object own = Place::in_dict(PyFunction_GET_GLOBALS(function.ptr()), name).get();
    return own ? own : Place::in_dict(function.attr("__builtins__"), name).get();
  }
  const py::object position = function.attr("__code__").attr("co_freevars").attr("index")(name);
  return Place::in_cell(function.attr("__closure__")[position]).get();
}

class Purity {
 public:
  Purity(const JobSource& source, const SoleArguments& arguments)
      : source_(source), arguments_(arguments) {}

  bool of(py::handle live) {
    const Node* const definition = PyFunction_Check(live.ptr())
                                       ? source_.definition_of(PyFunction_GET_CODE(live.ptr()))
                                       : nullptr;
    if (definition == nullptr || definition->kind == Syntax::kModule) return false;
    if (!visited_.insert(live.ptr()).second) return true;
    const Node& function = *definition;
    bool pure = !function.scope->generator;
    for (const Node* statement : function.list("body")) {
      walk(*statement,
           [&](const Node& node) { return pure = pure && allows(node, function, live); });
    }
    const auto is_constant = [](const Node* value) {
      return value == nullptr || value->kind == Syntax::kConstant;
    };
    return pure && !(catches_ && is_bound_late_) &&
           std::ranges::all_of(function.at("args").list("defaults"), is_constant) &&
           std::ranges::all_of(function.at("args").list("kw_defaults"), is_constant);
  }

 private:
  bool allows(const Node& node, const Node& function, py::handle live) {
    switch (node.kind) {
      case Syntax::kList:
      case Syntax::kSet:
      case Syntax::kDict:
      case Syntax::kListComp:
      case Syntax::kSetComp:
      case Syntax::kDictComp:
        // Every caller would get the same one.
        return only_looks(node);
      case Syntax::kAttribute:
      case Syntax::kSubscript:
        return node.word("ctx") == "Load";
      case Syntax::kName: {
        const Node* owner = owner_of(node.word("id"), node.enclosing_scope());
        return (owner != nullptr && owner->is_inside(function)) ||
               is_fixed(node, owner, value_of_free_name(live, node.word("id"), owner == nullptr));
      }
      case Syntax::kTry:
      case Syntax::kWith:
        return catches_ = true;
      case Syntax::kImport:
      case Syntax::kImportFrom:
        return false;
      default:
        return node.kind != Syntax::kGlobal && node.kind != Syntax::kNonlocal;
    }
  }

  // Whether a name from outside the function always means the same.
  bool is_fixed(const Node& use, const Node* owner, const py::object& value) {
    const std::string& name = use.word("id");
    std::vector<const Node*> bindings;
    bool looked_at = true;
    walk(use.tree->nodes.front(), [&](const Node& node) {
      if ((node.is_name(name) || bound_name(node) == name) &&
          owner_of(name, node.enclosing_scope()) == owner) {
        if (bound_name(node) == name) bindings.push_back(&node);
        looked_at = looked_at && (bound_name(node) == name ||
                                  (only_looks(node) && !may_reach_method(node, source_)));
      }
      return true;
    });
    const bool is_parameter =
        owner != nullptr && std::ranges::count(signature_of(*owner).names, name) > 0;
    if (!value || bindings.size() + (is_parameter ? 1 : 0) > 1) return false;
    if (is_parameter)
      return is_immutable(value) ||
             (looked_at && is_flat_container(value) && arguments_.has(*owner, name, value));
    if (bindings.empty()) return is_fixed_in_library(use, value);
    const Node& binding = *bindings.front();
    const bool is_ready =
        binding.line < use.line ||
        (binding.enclosing_scope().kind == Syntax::kModule && !source_.has_word("NameError"));
    is_bound_late_ = is_bound_late_ || !is_ready;
    if (binding.type == "alias") return is_fixed_in_library(use, value);
    if (!runs_once(binding, owner)) return false;
    if (binding.kind == Syntax::kFunctionDef) {
      const bool is_cached =
          library_name(py::type::handle_of(value)) == "functools._lru_cache_wrapper";
      return use.parent->kind != Syntax::kAttribute &&
             of(is_cached ? value.attr("__wrapped__") : value);
    }
    const Node* const written = binding.parent->child("value");
    // Its holders are the variable and `value`.
    return written != nullptr && is_flat_literal(*written) &&
           (is_immutable(value) ||
            (looked_at && is_flat_container(value) && value.ref_count() == 2));
  }

  const JobSource& source_;
  const SoleArguments& arguments_;
  std::set<PyObject*> visited_;
  // With both, the cache may hold what a handler gave while a name was unbound.
  bool catches_ = false;
  bool is_bound_late_ = false;
};

}  // namespace

bool is_pure_function(py::handle function, const JobSource& source,
                      const SoleArguments& arguments) {
  // The cache would be looked at, or would hold what other code, defaults or contexts gave.
  const auto is_named = [&](const char* word) { return source.has_word(word); };
  return !source.is_spread() && !source.names_decimal_context() &&
         std::ranges::none_of(
             std::array{"cache_info", "__code__", "__defaults__", "__kwdefaults__"}, is_named) &&
         Purity(source, arguments).of(function);
}

}  // namespace chunkwise
