#include "frontend/source/rare_features.h"

#include <absl/hash/hash.h>

#include <set>
#include <unordered_set>

#include "base/error.h"
#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/dict_digest.h"
#include "frontend/classes.h"
#include "frontend/hooks/table_object.h"
#include "frontend/scoped.h"
#include "frontend/source/effects.h"
#include "frontend/text_of.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

// A banned name that begins with one of these goes on with the reason.
constexpr std::string_view kPlain = "<plain>";
constexpr std::string_view kPlainWithIdentity = "<plain with identity>";
constexpr const char* kRecordCopies = "<copies of records>";

std::string reason_for(std::string_view name, uint32_t line) {
  return fmt::format("line {} uses {}, which could tell a split run from a plain one", line, name);
}

// An `is` that rewrite.h does not hook. With None, True or False on one side, copies do not show.
bool chains_identity(const Node& node) {
  const auto operators = node.words("ops");
  if (node.kind != Syntax::kCompare || operators.size() < 2) return false;
  const Nodes rest = node.list("comparators");
  for (size_t i = 0; i < operators.size(); ++i) {
    const Node& left = i == 0 ? node.at("left") : *rest[i - 1];
    if (operators[i].starts_with("Is") && left.kind != Syntax::kConstant &&
        rest[i]->kind != Syntax::kConstant) {
      return true;
    }
  }
  return false;
}

// `move_to_end` leaves the dict beneath an OrderedDict in its old order, which no pass keeps.
bool sees_order_of_dict(const Node& node) {
  return node.kind == Syntax::kAttribute && node.at("value").word("id") == "dict" &&
         among(node.word("attr"),
               {"__iter__", "__repr__", "__reversed__", "items", "keys", "popitem", "values"});
}

// From 3.12 on, every generator has one handler at its end, which turns a StopIteration into an
// error.
bool has_own_handler(py::handle code) {
  const auto table = code.attr("co_exceptiontable").cast<std::string>();
  std::set<size_t> targets;
  size_t field = 0;  // An entry has four: start, length, target and depth.
  for (size_t number = 0; const char byte : table) {
    number = number << 6 | (byte & 63);
    if ((byte & 64) != 0) continue;
    if (field++ % 4 == 2) targets.insert(number);
    number = 0;
  }
  return targets.size() > (PY_MINOR_VERSION >= 12 ? 1 : 0);
}

// A generator that is freed in mid-run has its handlers and `finally` clauses run.
bool has_finaliser(PyObject* object) {
  if (!PyGen_Check(object)) {
    return Py_TYPE(object)->tp_finalize != nullptr && is_job_class(py::type::handle_of(object));
  }
  const py::handle generator = object;
  return generator.attr("gi_suspended").cast<bool>() && has_own_handler(generator.attr("gi_code"));
}

// Those with Python code that pieces call or imitate, and those whose data that code reads.
Names modules_of_pieces() {
  Names modules = {"dataclasses", "html.entities", "numbers"};
  for (const std::string& name : listed_functions()) {
    const py::object code = library_object(name);
    const bool is_open_class =
        PyType_Check(code.ptr()) &&
        !PyType_HasFeature(reinterpret_cast<PyTypeObject*>(code.ptr()), Py_TPFLAGS_IMMUTABLETYPE);
    if (PyFunction_Check(code.ptr()) || is_open_class)
      modules.insert(text_of(code.attr("__module__")));
  }
  return modules;
}

// The functions and classes of the library's modules that pieces use, and the tables in those
// modules and classes.
std::vector<py::object> changeable_parts_of_library() {
  std::vector<py::object> all;
  const auto add_table = [&](py::handle name, py::handle object) {
    const std::string word = text_of(name);
    const bool is_table = PyList_CheckExact(object.ptr()) || PyDict_CheckExact(object.ptr()) ||
                          PySet_CheckExact(object.ptr());
    if (!is_table) return;
    // The library fills these as it is used.
    const bool is_cache = word.find("cache") != std::string::npos || word == "_value2member_map_" ||
                          (word.starts_with('_') && py::len(object) == 0);
    if (!is_special(word) && !is_cache) all.push_back(py::reinterpret_borrow<py::object>(object));
  };
  for (const std::string& module : modules_of_pieces()) {
    for (auto [name, object] : py::dict(py::module_::import(module.c_str()).attr("__dict__"))) {
      add_table(name, object);
      if (PyFunction_Check(object.ptr())) all.push_back(py::reinterpret_borrow<py::object>(object));
      if (!PyType_Check(object.ptr())) continue;
      auto* const type = reinterpret_cast<PyTypeObject*>(object.ptr());
      if (PyType_HasFeature(type, Py_TPFLAGS_IMMUTABLETYPE)) continue;
      const auto members = py::reinterpret_borrow<py::dict>(type->tp_dict);
      all.push_back(members);
      for (auto [member_name, member] : members) {
        add_table(member_name, member);
      }
    }
  }
  for (const char* coder : {"json._default_encoder", "json._default_decoder"}) {
    all.push_back(library_object(coder).attr("__dict__"));
  }
  return all;
}

// CPython adds these two to a class by itself.
bool is_cache_of_class(py::handle name, py::handle member) {
  const auto is = [&](const char* own) {
    return PyUnicode_Check(name.ptr()) && PyUnicode_CompareWithASCIIString(name.ptr(), own) == 0;
  };
  return PyList_CheckExact(member.ptr()) ? is("__slotnames__")
                                         : PyDict_CheckExact(member.ptr()) && is("__annotations__");
}

size_t digest_of(py::handle table) {
  size_t digest = 0;
  const auto add = [&](py::handle part) { digest = absl::HashOf(digest, part.ptr()); };
  if (PyFunction_Check(table.ptr())) {
    add(PyFunction_GET_CODE(table.ptr()));
    add(PyFunction_GET_DEFAULTS(table.ptr()));
    PyObject* const by_name = PyFunction_GET_KW_DEFAULTS(table.ptr());
    if (by_name != nullptr) digest ^= digest_of(by_name);
  } else if (PyDict_Check(table.ptr())) {
    for (auto [name, member] : py::reinterpret_borrow<py::dict>(table)) {
      if (!is_cache_of_class(name, member)) add(name), add(member);
    }
  } else {
    std::for_each(table.begin(), table.end(), add);
  }
  return digest;
}

size_t digest_of_library() {
  static const auto& tables = *new std::vector<py::object>(changeable_parts_of_library());
  static auto& kept = *new std::vector<DictDigest>(tables.size());
  size_t digest = 0;
  for (size_t i = 0; i < tables.size(); ++i) {
    digest =
        absl::HashOf(digest, kept[i].of(tables[i].ptr(), [&] { return digest_of(tables[i]); }));
  }
  return digest;
}

size_t& unpatched_digest() {
  static size_t digest = digest_of_library();
  return digest;
}

}  // namespace

bool library_is_patched() {
  return unpatched_digest() != digest_of_library();
}

void change_library_as_workers_do(const std::function<void()>& change) {
  const bool was_patched = library_is_patched();
  change();
  if (!was_patched) unpatched_digest() = digest_of_library();
}

namespace {

std::optional<RareFeature> first_rare_feature(const JobSource& source, const Names& banned) {
  std::optional<RareFeature> found;
  for (const std::string& name : banned) {
    if (name.starts_with(kPlain)) found = {name.substr(kPlain.size())};
    if (name.starts_with(kPlainWithIdentity)) {
      return RareFeature{name.substr(kPlainWithIdentity.size()), true};
    }
  }
  if (const std::optional<Question> question =
          find_question_with_effect(source, Reads::kAreInferred)) {
    found = {reason_for(question->what, question->line)};
  }
  // The client sends one that has been reordered through the latter.
  const bool has_two_orders = source.has_word("move_to_end") || source.has_word("order_beneath");
  for (const auto& unit : source.units()) {
    for (const Node& node : unit->tree->nodes) {
      if (chains_identity(node)) return RareFeature{reason_for("a chained `is`", node.line), true};
      if (node.kind == Syntax::kFunctionDef && node.word("name") == "__del__") {
        found = {reason_for("__del__", node.line)};
      }
      if (has_two_orders && sees_order_of_dict(node)) {
        found = {reason_for("a method of `dict` beside a reordered OrderedDict", node.line)};
      }
    }
  }
  return found;
}

}  // namespace

std::optional<RareFeature> find_rare_feature(const JobSource& source, const Names& banned) {
  std::optional<RareFeature> found = first_rare_feature(source, banned);
  if (!banned.contains(kRecordCopies)) return found;
  if (!found) found = {"it changes a copy of a record, for which dict(t) would be faster"};
  found->copies_records = true;
  return found;
}

void note_change_to_record() {
  const auto copies = [](const auto& unit) {
    return std::ranges::any_of(unit->tree->nodes, [](const Node& node) {
      return std::ranges::any_of(std::array{"id", "attr", "name"}, [&](const char* field) {
        return among(node.word(field), {"copy", "deepcopy"});
      });
    });
  };
  const TableRun& run = current_run();
  // A piece may have made the copy.
  const bool may_be_copy = has_copied_record() || std::ranges::any_of(run.source.units(), copies);
  if (may_be_copy && !run.banned.contains(kRecordCopies)) {
    give_up_model(kRecordCopies);
  }
}

std::string as_plain_python(std::string_view reason) {
  return std::string(kPlain).append(reason);
}

void note_rare_feature(std::string_view name, uint32_t line, bool sees_identity) {
  const std::optional<RareFeature>& allowed = current_run().rare_feature;
  if (allowed && (allowed->sees_identity || !sees_identity)) return;
  give_up_model(std::string(sees_identity ? kPlainWithIdentity : kPlain) + reason_for(name, line));
}

bool is_being_iterated(py::handle object) {
  if (!object || !(PyDict_Check(object.ptr()) || PySet_Check(object.ptr()) ||
                   std::string_view(Py_TYPE(object.ptr())->tp_name) == "collections.deque")) {
    return false;
  }
  const Scoped looking(splitter_is_looking, true);
  const py::list holders = py::module_::import("gc").attr("get_referrers")(object);
  return std::any_of(holders.begin(), holders.end(), [](py::handle holder) {
    return PyIter_Check(holder.ptr()) && !PyGen_Check(holder.ptr());
  });
}

bool holds_iterated_queue(py::handle object) {
  if (!object) return false;
  std::unordered_set<PyObject*> queues;
  holds_any(object, [&](PyObject* inner) {
    const bool is_queue =
        PyODict_Check(inner) || std::string_view(Py_TYPE(inner)->tp_name) == "collections.deque";
    if (is_queue && inner != object.ptr() && Py_REFCNT(inner) > 1) queues.insert(inner);
    return false;
  });
  if (queues.empty()) return false;
  const auto is_one = [](PyObject* part, void* all) {
    return int{static_cast<decltype(queues)*>(all)->contains(part)};
  };
  const Scoped looking(splitter_is_looking, true);
  const py::list all = py::module_::import("gc").attr("get_objects")();
  return std::any_of(all.begin(), all.end(), [&](py::handle each) {
    return PyIter_Check(each.ptr()) && !PyGen_Check(each.ptr()) &&
           Py_TYPE(each.ptr())->tp_traverse(each.ptr(), is_one, &queues) != 0;
  });
}

bool holds_finaliser(py::handle object) {
  return holds_any(object, has_finaliser);
}

bool holds_any(py::handle object, const std::function<bool(PyObject*)>& test) {
  struct Search {
    std::vector<PyObject*> waiting;
    std::unordered_set<PyObject*> seen;
  } search{{object.ptr()}};
  const auto add = [](PyObject* inner, void* state) {
    auto& [waiting, seen] = *static_cast<Search*>(state);
    if (PyObject_IS_GC(inner) != 0 && seen.insert(inner).second) waiting.push_back(inner);
    return 0;
  };
  while (!search.waiting.empty()) {
    PyObject* const next = search.waiting.back();
    search.waiting.pop_back();
    if (test(next)) return true;
    if (PyFunction_Check(next)) {
      if (PyObject* cells = PyFunction_GET_CLOSURE(next)) add(cells, &search);
    } else if (PyObject_IS_GC(next) != 0 && !PyType_Check(next) && !PyModule_Check(next)) {
      Py_TYPE(next)->tp_traverse(next, add, &search);
    }
  }
  return false;
}

}  // namespace chunkwise
