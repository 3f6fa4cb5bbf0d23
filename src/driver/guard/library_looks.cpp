#include "driver/guard/library_looks.h"

#include <algorithm>

#include "base/error.h"
#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/likeness.h"
#include "driver/support.h"
#include "frontend/source/scopes.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

// What it looks at: `x` in `type(x)` or `x.__class__`. The node itself if that is not known.
const Node* class_asked_by(const Node& node) {
  if (node.word("attr") == "__class__") return &node.at("value");
  if (node.is_name("type")) {
    if (node.role != "func") return &node;
    return node.parent->list("args").size() == 1 ? node.parent->child("args") : nullptr;
  }
  return among(last_name(node), {"BuiltinFunctionType", "BuiltinMethodType", "FunctionType",
                                 "LambdaType", "MethodDescriptorType", "MethodType", "isbuiltin",
                                 "isfunction", "ismethod", "ismethoddescriptor"})
             ? &node
             : nullptr;
}

const Node* docstring_asked_by(const Node& node) {
  if (node.word("attr") == "__doc__" && node.word("ctx") == "Load") return &node.at("value");
  const bool is_named = node.role == "args" && node.constant &&
                        PyUnicode_Check(node.constant.ptr()) && text_of(node.constant) == "__doc__";
  return is_named ? &node : nullptr;
}

bool is_of_library(py::handle value) {
  return library_name(value).has_value() || is_lookalike(value);
}

class Looks {
 public:
  Looks(const JobSource& source, const py::dict& modules, const py::dict& parameters)
      : modules_(modules), parameters_(parameters) {
    for (const auto& unit : source.units()) {
      for (const Node& node : unit->tree->nodes) {
        if (node.type == "alias") note_import(node);
        nodes_.push_back(&node);
      }
    }
  }

  // A look at a value that is not named outright may be at any that the job passes around.
  void refuse(const Node* (*asked_by)(const Node&), bool (*differs)(py::handle),
              std::string_view what) const {
    const auto check = [&](const Node& look, py::handle value) {
      if (!value || !differs(value)) return;
      throw Error(ErrorCode::kRefused, "{}, line {}: a job may not read {}", look.filename(),
                  look.line,
                  fmt::format(fmt::runtime(what), text_of(py::getattr(value, "__name__", value))));
    };
    const Node* open_look = nullptr;
    for (const Node* node : nodes_) {
      const Node* const subject = node->filename() != "<values>" ? asked_by(*node) : nullptr;
      if (subject == nullptr) continue;
      const py::object value = subject != node ? value_of(*subject) : py::object();
      value ? check(*node, value) : void(open_look = node);
    }
    if (open_look == nullptr) return;
    for (const Node* node : nodes_) {
      if (is_passed_around(*node)) check(*open_look, value_of(*node));
      for (const py::object& member : members_found_by(*node)) {
        check(*open_look, member);
      }
    }
    for (const auto [name, value] : parameters_) {
      check(*open_look, value);
    }
  }

 private:
  void note_import(const Node& alias) {
    const std::string& name = alias.word("name");
    const std::string& home = alias.parent->word("module");
    const std::string& other = alias.word("asname");
    const std::string bound = other.empty() ? name.substr(0, name.find('.')) : other;
    const py::object module = loaded(!home.empty() ? home : other.empty() ? bound : name);
    imported_[bound] = home.empty() ? module : member_of(module, name);
  }

  static py::object loaded(const std::string& module) {
    return py::reinterpret_borrow<py::object>(
        PyDict_GetItemString(PyImport_GetModuleDict(), module.c_str()));
  }

  // It runs none of the job's code.
  static py::object member_of(py::handle owner, const std::string& name) {
    if (owner && PyModule_Check(owner.ptr())) {
      return py::reinterpret_borrow<py::object>(
          PyDict_GetItemString(PyModule_GetDict(owner.ptr()), name.c_str()));
    }
    const bool is_librarys = owner && PyType_Check(owner.ptr()) && library_name(owner);
    return is_librarys ? py::getattr(owner, name.c_str(), py::handle()) : py::object();
  }

  // Of a global or an imported name, and of its members. Else null.
  py::object value_of(const Node& node) const {
    if (node.kind == Syntax::kAttribute)
      return member_of(value_of(node.at("value")), node.word("attr"));
    if (node.kind == Syntax::kCall && node.at("func").is_name("__import__")) {
      const Node* const name = node.child("args");
      return name != nullptr && name->constant ? loaded(text_of(name->constant)) : py::object();
    }
    if (node.kind != Syntax::kName) return {};
    const std::string& id = node.word("id");
    if (const auto found = imported_.find(id); found != imported_.end()) return found->second;
    if (owner_of(id, node.enclosing_scope()) != nullptr) return {};
    for (const auto [name, module] : modules_) {
      if (text_of(name) == kSupportModule) continue;
      if (py::object value = member_of(module, id)) return value;
    }
    return member_of(loaded("builtins"), id);
  }

  // What `getattr`, `vars` or `__dict__` may find in a module or a class of the library.
  std::vector<py::object> members_found_by(const Node& node) const {
    const bool is_lookup = node.kind == Syntax::kCall && node.role != "func" &&
                           among(last_name(node.at("func")), {"getattr", "getmembers", "vars"});
    if (!is_lookup && node.word("attr") != "__dict__") return {};
    const Node* const holder = node.child(is_lookup ? "args" : "value");
    const py::object owner = holder != nullptr ? value_of(*holder) : py::object();
    if (!owner || !library_name(owner)) return {};
    if (const Nodes given = node.list("args"); given.size() > 1 && given[1]->constant)
      return {member_of(owner, text_of(given[1]->constant))};
    std::vector<py::object> members;
    for (const py::handle name : checked(PyObject_Dir(owner.ptr()))) {
      members.push_back(member_of(owner, text_of(name)));
    }
    return members;
  }

  // The library only calls a function that it is given, unless it is asked about it.
  bool is_passed_around(const Node& node) const {
    if (node.word("ctx") != "Load" || node.parent->kind == Syntax::kAttribute ||
        among(node.role, {"annotation", "bases", "decorator_list", "func", "returns", "type"})) {
      return false;
    }
    // A client binds each global so. The uses of that name are what counts.
    if (node.parent->kind == Syntax::kAssign && node.parent->parent->kind == Syntax::kModule)
      return false;
    const Node* call = node.parent;
    while (call->type == "keyword" || call->kind == Syntax::kTuple) {
      call = call->parent;
    }
    if (call->kind != Syntax::kCall) return true;
    const std::string_view name = last_name(call->at("func"));
    if (name.starts_with("is") || name == "getattr") return &node == call->child("args");
    const py::object callee = value_of(call->at("func"));
    return !callee || !is_of_library(callee) ||
           (call != node.parent && node.parent->kind == Syntax::kTuple);
  }

  const py::dict& modules_;
  const py::dict& parameters_;
  std::vector<const Node*> nodes_;
  std::map<std::string, py::object> imported_;
};

}  // namespace

void refuse_looks_at_library(const JobSource& source, const py::dict& modules,
                             const py::dict& parameters, bool is_newer_client) {
  const Looks looks(source, modules, parameters);
  looks.refuse(class_asked_by, is_of_another_class,
               "the class of {}, which the cluster guards; only call it");
  if (!is_newer_client) return;
  looks.refuse(docstring_asked_by, is_of_library,
               "the docstring of {}, as the cluster lacks your Python; read it in the client");
}

}  // namespace chunkwise
