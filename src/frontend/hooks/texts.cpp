#include "frontend/hooks/texts.h"

#include <algorithm>
#include <array>

#include "base/optimisation.h"
#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/objects.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/scoped.h"
#include "frontend/text_of.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

constexpr size_t kMostTexts = 1000;
constexpr const char* kFilename = "<string>";

struct Text {
  py::object code;
  std::shared_ptr<const CompiledUnit> unit;
  const Node* function = nullptr;
};

// Those that are followed.
struct Texts {
  py::dict codes;  // By their str.
  std::map<PyObject*, Text> by_code;
  std::map<PyObject*, const Node*> lambdas;  // By their code.
};

Texts& texts() {
  static auto& all = *new Texts;
  return all;
}

bool only_reads(const std::string& operation) {
  const OperationRow* const row = find_row(operation);
  return row != nullptr && (row->call ? !row->call->has(kChanges) : row->attribute.has_value());
}

bool is_plain_attribute(const Node& attribute) {
  const std::string& name = attribute.word("attr");
  return (current_run().schema.find(name) || only_reads(name) ||
          only_reads(std::string(last_name(attribute.at("value"))) + "." + name)) &&
         !among(name, {"format", "format_map"}) &&
         !current_run().source.flow().attributes().contains(name);
}

bool could_tell(const Node& node) {
  static const Names kLookers = {"compile", "delattr", "dir",    "eval",    "exec",  "getattr",
                                 "globals", "id",      "locals", "setattr", "super", "vars"};
  const auto is_singleton = [](const Node* side) {
    return side->kind == Syntax::kConstant &&
           (side->constant.is_none() || PyBool_Check(side->constant.ptr()));
  };
  switch (node.kind) {
    case Syntax::kName:
      return node.word("id").starts_with("__") || kLookers.contains(node.word("id"));
    case Syntax::kAttribute:
      return !is_plain_attribute(node);
    case Syntax::kCompare:
      return std::ranges::any_of(node.words("ops"),
                                 [](auto& op) { return op.starts_with("Is"); }) &&
             !std::ranges::all_of(node.list("comparators"), is_singleton);
    default:
      return node.kind == Syntax::kNamedExpr || node.type.starts_with("Yield");
  }
}

// `code` is what `text` compiles to.
void follow(py::handle text, const py::object& code) {
  if (texts().by_code.size() >= kMostTexts) return;
  const auto unit =
      compile_unit({.filename = kFilename, .text = "lambda: (" + text_of(text) + "\n)"});
  const Node& function = unit->tree->nodes.front().at("body").at("value");
  // A comprehension is a generator function here.
  const auto tells = [](const Node& node) {
    return could_tell(node) &&
           !(node.kind == Syntax::kYield && node.enclosing_scope().is_comprehension());
  };
  if (std::ranges::any_of(unit->tree->nodes, tells) || !CW_OPTIMISE("followed_texts")) return;
  texts().by_code[code.ptr()] = {code, unit, &function};
  const Node& value = function.at("body").at("value");
  if (value.kind != Syntax::kLambda) return;
  // Its defaults may have code too.
  const py::handle constants = reinterpret_cast<PyCodeObject*>(code.ptr())->co_consts;
  const auto is_inner_code = [](py::handle constant) { return PyCode_Check(constant.ptr()); };
  if (std::count_if(constants.begin(), constants.end(), is_inner_code) == 1)
    texts().lambdas[std::find_if(constants.begin(), constants.end(), is_inner_code)->ptr()] =
        &value;
}

// What goes wrong is left for the library's own function to raise.
void quietly(const std::function<void()>& body) {
  const Scoped looking(splitter_is_looking, true);
  try {
    body();
  } catch (const py::error_already_set&) {
    if (job_interrupted()) throw;
  } catch (const NotPython&) {  // NOLINT(bugprone-empty-catch): then it is not followed.
  }
}

const Text* find_text(py::handle source) {
  if (running() == nullptr || running()->rare_feature) return nullptr;
  if (PyUnicode_CheckExact(source.ptr())) {
    if (!texts().codes.contains(source)) {
      quietly([&] {
        const py::object text = source.attr("lstrip")(" \t");
        const py::object code = library_object("builtins.compile")(text, kFilename, "eval");
        texts().codes[source] = code;
        follow(text, code);
      });
    }
    source = PyDict_GetItem(texts().codes.ptr(), source.ptr());
  }
  const auto found = texts().by_code.find(source.ptr());
  return found != texts().by_code.end() ? &found->second : nullptr;
}

// Whether the analyses of the source allow for a text that is given the caller's variables. They do
// where `eval` is called by its name, but take no text to change what a cached function reads.
bool expects_texts(const JobSource& source) {
  const auto is_unseen = [](const Node& node) {
    return (node.is_name("eval") && node.role != "func") || node.is_name("__builtins__");
  };
  return !source.has_word("lru_cache") && !source.has_word("cache") &&
         std::ranges::none_of(source.units(), [&](const auto& unit) {
           return std::ranges::any_of(unit->tree->nodes, is_unseen);
         });
}

PyObject* hook_eval(PyObject* real, PyObject* const* arguments, Py_ssize_t count, PyObject* names) {
  return for_python([&] {
    const Text* const text =
        names == nullptr && count >= 1 && count <= 3 ? find_text(arguments[0]) : nullptr;
    const bool has_locals = count == 3 && arguments[2] != Py_None;
    if (text == nullptr || (has_locals && PyMapping_Check(arguments[2]) == 0) ||
        !(count == 1 ? expects_texts(current_run().source) : PyDict_CheckExact(arguments[1]))) {
      return py::reinterpret_steal<py::object>(PyObject_Vectorcall(real, arguments, count, names));
    }
    PyObject* const globals = count == 1 ? PyEval_GetGlobals() : arguments[1];
    PyObject* const locals = count == 1 ? PyEval_GetLocals() : has_locals ? arguments[2] : globals;
    py::handle(globals).attr("setdefault")("__builtins__", py::handle(PyEval_GetBuiltins()));
    // The guards hear of it as of any other code. Only the tripwires let it pass.
    if (const Scoped looking(splitter_is_looking, true);
        PySys_Audit("exec", "O", text->code.ptr()) < 0)
      return py::object();
    return py::reinterpret_steal<py::object>(PyEval_EvalCode(text->code.ptr(), globals, locals));
  });
}

PyObject* hook_compile(PyObject* real, PyObject* const* all, Py_ssize_t count, PyObject* names) {
  return for_python([&] {
    py::object code = checked(PyObject_Vectorcall(real, all, count, names));
    const auto [arguments, keywords] = unpack_call({all, static_cast<size_t>(count)}, names);
    if (running() == nullptr || count == 0 || arguments.size() + keywords.size() != 3 ||
        !py::str("eval").equal(count == 3 ? py::object(arguments[2]) : keywords["mode"])) {
      return code;
    }
    quietly([&] {
      const py::handle source = all[0];
      if (PyUnicode_CheckExact(source.ptr())) return follow(source, code);
      const py::module_ ast = py::module_::import("ast");
      const py::object text = ast.attr("unparse")(source);
      if (ast.attr("dump")(ast.attr("parse")(text, kFilename, "eval"))
              .equal(ast.attr("dump")(source)))
        follow(text, code);
    });
    return code;
  });
}

std::array<PyMethodDef, 2>& hooks() {
  static std::array all = {method<hook_eval>("eval", METH_FASTCALL | METH_KEYWORDS),
                           method<hook_compile>("compile", METH_FASTCALL | METH_KEYWORDS)};
  return all;
}

}  // namespace

void add_text_hooks(const py::dict& builtins) {
  for (PyMethodDef& hook : hooks()) {
    builtins[hook.ml_name] =
        checked(PyCFunction_New(&hook, py::object(builtins[hook.ml_name]).ptr()));
  }
}

bool is_eval(py::handle function) {
  return PyCFunction_Check(function.ptr()) &&
         reinterpret_cast<PyCFunctionObject*>(function.ptr())->m_ml == hooks().data();
}

const Node* syntax_of_text(py::handle source) {
  const Text* const text = find_text(source);
  return text != nullptr ? text->function : nullptr;
}

const Node* lambda_from_text(py::handle code) {
  const auto found = texts().lambdas.find(code.ptr());
  return found != texts().lambdas.end() ? found->second : nullptr;
}

void forget_texts() {
  texts() = {};
}

}  // namespace chunkwise
