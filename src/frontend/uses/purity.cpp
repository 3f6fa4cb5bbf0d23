#include "frontend/uses/purity.h"

#include <algorithm>

#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/scalars.h"
#include "frontend/classes.h"
#include "frontend/lower/dropped_caches.h"
#include "frontend/place.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/operators.h"

namespace chunkwise {
namespace {

// The client's own statements, which set a module up before any of the job's code runs.
bool is_set_up(const Node& node) {
  return node.filename() == "<values>";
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

bool only_looks(const Node& use, int depth, const JobSource& source);

// The same for the locals in an assignment's target.
bool is_only_looked_at(const Node& target, int depth, const JobSource& source) {
  if (depth <= 0) return true;
  if (target.kind == Syntax::kTuple) {
    return std::ranges::all_of(target.list("elts"), [&](const Node* part) {
      return is_only_looked_at(*part, depth - 1, source);
    });
  }
  const Node* const owner = owner_of(target.word("id"), target.enclosing_scope());
  if (target.kind != Syntax::kName || owner == nullptr) return false;
  bool only = !owner->scope->introspects;
  walk(*owner, [&](const Node& node) {
    if (!node.is_name(target.word("id"))) return only;
    if (node.word("ctx") != "Load") return only = only && node.parent->kind != Syntax::kAugAssign;
    // Only a step down ends this search.
    const Node& user = *node.parent;
    const bool is_copied =
        user.kind == Syntax::kAssign ||
        (user.kind == Syntax::kSubscript && user.at("slice").kind == Syntax::kSlice) ||
        user.word("attr") == "values";
    return only = only && !is_copied && only_looks(node, depth, source);
  });
  return only;
}

// Whether a use of a container gives no way to change it, or those up to `depth` deep in it.
bool only_looks(const Node& use, int depth, const JobSource& source) {
  if (depth <= 0) return true;
  if (may_reach_method(use, source)) return false;
  const Node& user = *use.parent;
  const auto target_of = [](const Node& loop) -> const Node& {
    return (loop.is_comprehension() ? loop.at("body") : loop).at("target");
  };
  if (user.kind == Syntax::kSubscript) {
    return user.word("ctx") == "Load" &&
           only_looks(user, depth - (user.at("slice").kind != Syntax::kSlice || depth == 1),
                      source);
  }
  if (user.kind == Syntax::kAttribute && user.role == "func") {
    const Node& call = *user.parent;
    const std::string& method = user.word("attr");
    if (method == "get") return only_looks(call, depth - 1, source);
    if (depth > 1 && method == "values") return only_looks(call, depth, source);
    if (depth > 1 && method == "items") {
      const Nodes parts = call.role == "iter" ? target_of(*call.parent).list("elts") : Nodes();
      return parts.size() == 2 && is_only_looked_at(*parts[1], depth - 1, source);
    }
    return among(method, {"items", "keys", "values", "index"});
  }
  if (use.role == "iter") return is_only_looked_at(target_of(user), depth - 1, source);
  if (user.kind == Syntax::kAssign && user.list("targets").size() == 1)
    return is_only_looked_at(user.at("targets"), depth, source);
  if (user.kind == Syntax::kCall && use.role == "args") {
    const std::string_view name = last_name(user.at("func"));
    const bool picks_item = among(name, {"max", "min"}) && user.list("args").size() == 1;
    const bool walks = picks_item || among(name, {"bisect", "bisect_left", "bisect_right",
                                                  "enumerate", "sorted", "zip"});
    const bool reads = name == "len" || (depth == 1 && walks);
    return reads && std::ranges::none_of(source.units(), [&](const auto& unit) {
             return std::ranges::any_of(unit->tree->nodes, [&](const Node& node) {
               return bound_name(node) == name && !is_set_up(node) &&
                      (node.type != "alias" || node.word("name") != name);
             });
           });
  }
  return user.kind == Syntax::kCompare || (user.kind == Syntax::kBinOp && depth == 1);
}

// Whether it is an enum, a named tuple or a frozen dataclass that runs none of the job's code when
// an instance is made or operated on. Its other methods and attributes are added to `extras`.
bool is_value_class(py::handle type, Names& extras) {
  const JobSource& source = current_run().source;
  if (!is_job_class(type) || !why_not_plain(type, source).empty() || outline_of(type).is_mutable())
    return false;
  Names parts = {"_asdict", "_field_defaults", "_fields", "_make", "_replace"};
  for (const FieldOfClass& field : fields_of(type)) {
    if (field.factory || !field.by_name || (field.value && !is_literal(field.value))) return false;
    parts.insert(field.name);
  }
  for (const py::handle name : py::getattr(type, "__members__", py::tuple())) {
    parts.insert(py::str(name));
  }
  const auto note = [&](py::handle holder) {
    for (const auto [key, member] : py::dict(holder.attr("__dict__"))) {
      const auto name = key.cast<std::string>();
      const py::object function = py::getattr(member, "__func__", member);
      const bool is_own_code = PyFunction_Check(function.ptr()) &&
                               source.definition_of(function.attr("__code__")) != nullptr;
      const bool is_reserved = name.starts_with('_') && name.ends_with('_');
      if (is_own_code && is_reserved) return false;
      if (is_own_code || !(is_reserved || parts.contains(name))) extras.insert(name);
    }
    return true;
  };
  const py::tuple bases = type.attr("__mro__");
  const py::list members = members_of_enum(type);
  return std::all_of(bases.begin(), bases.end(),
                     [&](py::handle base) { return !is_job_class(base) || note(base); }) &&
         std::all_of(members.begin(), members.end(), note);
}

bool is_immutable(py::handle object, Names& extras) {
  const py::handle type = py::type::handle_of(object);
  const auto is_fixed = [&](py::handle part) { return is_immutable(part, extras); };
  if (PyTuple_CheckExact(object.ptr()) || PyFrozenSet_CheckExact(object.ptr()))
    return std::all_of(object.begin(), object.end(), is_fixed);
  if (!is_value_class(type, extras)) {
    return is_literal(object) || scalar_to_value(object).bound() ||
           library_name(type) == "re.Pattern";
  }
  if (is_job_enum(type)) return is_fixed(object.attr("_value_"));
  return std::ranges::all_of(fields_of(type), [&](const FieldOfClass& field) {
    return is_fixed(object.attr(field.name.c_str()));
  });
}

// How many containers deep it may be changed. None unless each inner one has no other holder.
std::optional<int> depth_of_table(py::handle object, Names& extras, int most = 4) {
  PyObject* const raw = object.ptr();
  if (is_immutable(object, extras)) return 0;
  const bool is_dict = PyDict_CheckExact(raw);
  if (most == 0 ||
      !(is_dict || PyList_CheckExact(raw) || PySet_CheckExact(raw) || PyTuple_CheckExact(raw)))
    return std::nullopt;
  int depth = 0;
  for (const py::handle item : object) {
    const py::handle part = is_dict ? PyDict_GetItem(raw, item.ptr()) : item;
    // The iterator holds an item too.
    const bool is_shared = part.ref_count() > (is_dict ? 1 : 2);
    const std::optional<int> inner = depth_of_table(part, extras, most - 1);
    if (!inner || (*inner > 0 && is_shared) || (is_dict && !is_immutable(item, extras)))
      return std::nullopt;
    depth = std::max(depth, *inner);
  }
  return depth + 1;
}

// One for each global of the job's modules that holds it.
std::vector<std::string> global_names_of(py::handle object, py::handle globals) {
  std::set<PyObject*> namespaces = {globals.ptr()};
  for (const auto [name, module] : py::reinterpret_borrow<py::dict>(PyImport_GetModuleDict())) {
    if (PyModule_Check(module.ptr()) && !library_name(module))
      namespaces.insert(PyModule_GetDict(module.ptr()));
  }
  std::vector<std::string> names;
  for (PyObject* const each : namespaces) {
    for (const auto [name, value] : py::reinterpret_borrow<py::dict>(each)) {
      if (value.is(object)) names.push_back(py::str(name));
    }
  }
  return names;
}

// Whether the expression makes a container that nothing else has held.
bool makes_table(const Node& value) {
  if (value.kind == Syntax::kCall)
    return among(value.at("func").word("id"), {"dict", "list", "set", "sorted"});
  return value.is_comprehension() || value.kind == Syntax::kDict || value.kind == Syntax::kList ||
         value.kind == Syntax::kSet || value.kind == Syntax::kTuple;
}

// Of these modules pieces call only the pure functions, apart from three that the lowering models.
// Any other module's may have state, or depend on settings.
bool is_listed_as_pure(const std::string& name) {
  static const Names modules = {
      "abc",      "base64",      "binascii",  "bisect",      "blake2",      "builtins", "calendar",
      "cmath",    "collections", "colorsys",  "copy",        "dataclasses", "datetime", "decimal",
      "difflib",  "enum",        "fnmatch",   "fractions",   "functools",   "hashlib",  "heapq",
      "hmac",     "html",        "ipaddress", "itertools",   "json",        "math",     "numbers",
      "operator", "posixpath",   "re",        "shlex",       "statistics",  "string",   "struct",
      "textwrap", "time",        "typing",    "unicodedata", "urllib",      "uuid",     "zlib",
      "zoneinfo"};
  const size_t start = name.starts_with('_') ? 1 : 0;  // Of a module's part in C.
  return modules.contains(name.substr(start, name.find('.') - start)) &&
         !among(name, {"builtins.eval", "builtins.print", "builtins.setattr"});
}

// Whether `use`, which gives `value`, leads through modules to a constant or to the library's code.
bool is_fixed_in_library(const Node& use, const py::object& value, Names& extras) {
  const std::optional<std::string> name = library_name(value);
  if (!PyModule_Check(value.ptr())) {
    return is_immutable(value, extras) || is_list_of_names(value) ||
           (name && is_code(value) && is_listed_as_pure(*name));
  }
  if (!name) return false;
  const Node& user = *use.parent;
  const py::object part = py::getattr(value, user.word("attr").c_str(), py::handle());
  return part && is_fixed_in_library(user, part, extras);
}

// Whether it runs at most once in the life of the variable, whose `owner` is null if it is global.
bool runs_once(const Node& binding, const Node* owner) {
  for (const Node* around = binding.parent; around != owner; around = around->parent) {
    if (around->is_loop() || (around->scope && around->kind != Syntax::kModule)) return false;
  }
  return true;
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
    const auto is_used = [&](std::string_view name) { return attributes_.contains(name); };
    constexpr std::array kByName = {"getattr", "attrgetter", "methodcaller",
                                    "format",  "format_map", "__dict__"};
    const bool uses_extras = std::ranges::any_of(extras_, is_used) ||
                             (!extras_.empty() && std::ranges::any_of(kByName, is_used));
    return pure && !uses_extras && !(catches_ && is_bound_late_) &&
           std::ranges::all_of(function.at("args").list("defaults"), is_constant) &&
           std::ranges::all_of(function.at("args").list("kw_defaults"), is_constant);
  }

 private:
  bool allows(const Node& node, const Node& function, py::handle live) {
    switch (node.kind) {
      case Syntax::kAttribute:
        attributes_.insert(node.word("attr"));
        return node.word("ctx") == "Load";
      case Syntax::kName: {
        const Node* owner = owner_of(node.word("id"), node.enclosing_scope());
        if (owner == nullptr &&
            among(node.word("id"), {"attrgetter", "getattr", "hasattr", "methodcaller", "vars"}))
          attributes_.insert("getattr");
        return (owner != nullptr && owner->is_inside(function)) ||
               is_fixed(node, owner, value_of_free_name(live, node.word("id"), owner == nullptr),
                        PyFunction_GET_GLOBALS(live.ptr()));
      }
      case Syntax::kMatchClass:
        return attributes_.insert("getattr"), true;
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
  bool is_fixed(const Node& use, const Node* owner, const py::object& value, py::handle globals) {
    const std::string& name = use.word("id");
    const bool is_parameter =
        owner != nullptr && std::ranges::count(signature_of(*owner).names, name) > 0;
    const std::vector<const Node*> bindings = bindings_of(name, owner, *use.tree);
    if (!value || bindings.size() + (is_parameter ? 1 : 0) > 1) return false;
    for (const Node* binding : bindings) {
      if (!runs_once(*binding, owner)) return false;
      const bool is_ready =
          binding->line < use.line ||
          (binding->enclosing_scope().kind == Syntax::kModule && !source_.has_word("NameError"));
      is_bound_late_ = is_bound_late_ || !is_ready;
    }
    if (is_parameter && !is_immutable(value, extras_) && !is_code(value)) {
      return depth_of_table(value, extras_) == 1 && is_only_read({name}, owner, 1) &&
             arguments_.has(*owner, name, value);
    }
    return stays_the_same(use, owner, value, globals);
  }

  static std::vector<const Node*> bindings_of(const std::string& name, const Node* owner,
                                              const SyntaxTree& tree) {
    std::vector<const Node*> bindings;
    for (const Node& node : tree.nodes) {
      if (bound_name(node) == name && owner_of(name, node.enclosing_scope()) == owner &&
          !is_set_up(node))
        bindings.push_back(&node);
    }
    return bindings;
  }

  // `value` is what `use` always gives, and has one holder besides the job's variables.
  bool stays_the_same(const Node& use, const Node* owner, const py::object& value,
                      py::handle globals) {
    const Node& user = *use.parent;
    if (PyModule_Check(value.ptr()) && !library_name(value)) {
      // A job that assigns to a module runs as plain Python, but the module's own code may.
      const std::string& name = user.word("attr");
      const py::handle inner = PyModule_GetDict(value.ptr());
      const py::object part = Place::in_dict(inner, name).get();
      const auto is_steady = [&](const auto& unit) {
        const std::vector<const Node*> bindings = bindings_of(name, nullptr, *unit->tree);
        return bindings.empty() || (bindings.size() == 1 && runs_once(*bindings[0], nullptr));
      };
      return part && std::ranges::all_of(source_.units(), is_steady) &&
             stays_the_same(user, nullptr, part, inner);
    }
    if (is_fixed_in_library(use, value, extras_) || is_value_class(value, extras_)) return true;
    if (is_code(value)) {
      const bool is_cached =
          library_name(py::type::handle_of(value)) == "functools._lru_cache_wrapper";
      return user.kind != Syntax::kAttribute &&
             of(is_cached ? function_in_cache(value) : py::handle(value));
    }
    const std::optional<int> depth = depth_of_table(value, extras_);
    if (!depth) return false;
    std::vector<std::string> names = {std::string(last_name(use))};
    if (owner == nullptr && value.ref_count() > 2) names = global_names_of(value, globals);
    return value.ref_count() == std::ssize(names) + 1 && is_only_read(names, owner, *depth);
  }

  // Globals are told apart by their spelling alone.
  bool is_only_read(const std::vector<std::string>& names, const Node* owner, int depth) const {
    const auto is_harmless = [&](const Node& node) {
      const bool is_name = node.kind == Syntax::kName;
      if ((!is_name && (node.kind != Syntax::kAttribute || owner != nullptr)) ||
          std::ranges::count(names, last_name(node)) == 0 || is_set_up(node) ||
          (is_name && owner_of(node.word("id"), node.enclosing_scope()) != owner)) {
        return true;
      }
      if (node.word("ctx") == "Load") return only_looks(node, depth, source_);
      return node.parent->kind != Syntax::kAugAssign && node.parent->child("value") != nullptr &&
             makes_table(node.parent->at("value"));
    };
    const auto renames = [&](const Node& node) {
      return node.type == "alias" && std::ranges::count(names, node.word("name")) > 0 &&
             (!node.word("asname").empty() || node.enclosing_scope().kind != Syntax::kModule);
    };
    return std::ranges::all_of(source_.units(), [&](const auto& unit) {
      return std::ranges::all_of(unit->tree->nodes, is_harmless) &&
             std::ranges::none_of(unit->tree->nodes, renames);
    });
  }

  const JobSource& source_;
  const SoleArguments& arguments_;
  std::set<PyObject*> visited_;
  Names attributes_;  // And other names, that the functions use.
  Names extras_;      // What the classes of their values have beside fields and members.
  // With both, the cache may hold what a handler gave while a name was unbound.
  bool catches_ = false;
  bool is_bound_late_ = false;
};

}  // namespace

py::object value_of_free_name(py::handle function, const std::string& name, bool is_global) {
  if (is_global) {
    const py::object own = Place::in_dict(PyFunction_GET_GLOBALS(function.ptr()), name).get();
    return own ? own : Place::in_dict(function.attr("__builtins__"), name).get();
  }
  const py::object position = function.attr("__code__").attr("co_freevars").attr("index")(name);
  return Place::in_cell(function.attr("__closure__")[position]).get();
}

bool is_bare_value_class(py::handle type) {
  Names extras;
  return is_value_class(type, extras) && extras.empty();
}

bool is_pure_function(py::handle function, const JobSource& source,
                      const SoleArguments& arguments) {
  // The cache would be looked at, or would hold what other code, defaults or contexts gave.
  const auto is_named = [&](const char* word) { return source.has_word(word); };
  return !source.names_decimal_context() &&
         std::ranges::none_of(
             std::array{"cache_info", "__code__", "__defaults__", "__kwdefaults__"}, is_named) &&
         Purity(source, arguments).of(function);
}

}  // namespace chunkwise
