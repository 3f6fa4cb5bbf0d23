// Small live containers of functions or instances: a list of rules, a dict of scorers. A loop over
// one is unrolled, so that each function is inlined. Any other use makes it a plain variable again.
#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "frontend/classes.h"
#include "frontend/lower/lowerer.h"
#include "frontend/uses/purity.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

constexpr size_t kMaxUnrolledItems = 32;
constexpr int kMaxTableDepth = 2;

py::object borrowed(py::handle object) {
  return py::reinterpret_borrow<py::object>(object);
}

// Whether looking for it runs none of the job's code.
bool is_searched_by_identity(py::handle dict, py::handle key) {
  const auto is_bare = [](py::handle each) {
    const PyTypeObject* const type = Py_TYPE(each.ptr());
    return type->tp_hash == PyBaseObject_Type.tp_hash &&
           type->tp_richcompare == PyBaseObject_Type.tp_richcompare;
  };
  return PyDict_Check(dict.ptr()) && is_bare(key) && std::all_of(dict.begin(), dict.end(), is_bare);
}

// Any other text might show an address, or run the job's code.
std::string name_of_item(const Operand& table, py::handle key) {
  return fmt::format("{}[{}]", table.names[0],
                     is_literal(key) ? py::repr(key).cast<std::string>() : "...");
}

}  // namespace

// For getattr, which needs to know each name.
bool Lowerer::names_columns(py::handle container) const {
  const auto is_column = [&](py::handle item) {
    return PyUnicode_CheckExact(item.ptr()) && PyUnicode_IsIdentifier(item.ptr()) == 1 &&
           program_.schema.find(item.cast<std::string>());
  };
  return source_.uses_getattr() && py::len(container) > 0 &&
         std::all_of(container.begin(), container.end(), is_column);
}

bool Lowerer::is_table_of_code(py::handle object, int depth) const {
  PyObject* const raw = object.ptr();
  const bool is_dict = PyDict_CheckExact(raw);
  if (!(is_dict || PyList_CheckExact(raw) || PyTuple_CheckExact(raw)) ||
      py::len(object) > kMaxUnrolledItems || depth >= kMaxTableDepth) {
    return false;
  }
  if (depth == 0 && ((is_dict && any_dict_is_table_) || names_columns(object))) return true;
  const py::object items = is_dict ? object.attr("values")() : borrowed(object);
  return std::any_of(items.begin(), items.end(), [&](py::handle item) {
    const bool may_be_rule =
        PyCode_Check(item.ptr()) || (PyUnicode_CheckExact(item.ptr()) && source_.has_word("eval"));
    return is_code(item) || may_be_rule || is_job_class(py::type::handle_of(item)) ||
           is_table_of_code(item, depth + 1);
  });
}

std::optional<std::vector<Operand>> Lowerer::unrolled(const Operand& iterable) {
  if (iterable.form == Form::kTuple && iterable.reg == kNoRegister) return iterable.items;
  std::vector<Operand> items;
  if (iterable.form == Form::kConstant && PyTuple_Check(iterable.object.ptr()) &&
      names_columns(iterable.object)) {
    for (py::handle name : iterable.object) {
      items.push_back(Operand::constant(borrowed(name)));
    }
    return items;
  }
  if (iterable.form == Form::kLive && is_job_enum(iterable.object) &&
      py::len(iterable.object) <= kMaxUnrolledItems) {
    for (py::handle member : iterable.object) {
      items.push_back(enum_member(member));
    }
    return items;
  }
  if (iterable.form != Form::kContainer) return std::nullopt;
  for (py::handle item : iterable.object) {
    items.push_back(
        read_object(borrowed(item), fmt::format("{}[{}]", iterable.names[0], items.size())));
  }
  return items;
}

std::optional<Operand> Lowerer::known_item(const Operand& container, const Operand& index) {
  if (container.form != Form::kContainer) return std::nullopt;
  const auto key = index.form == Form::kInstance ? index.object : settled_value(index);
  if (!key || !(is_literal(*key) || is_searched_by_identity(container.object, *key)))
    return std::nullopt;
  const auto item =
      py::reinterpret_steal<py::object>(PyObject_GetItem(container.object.ptr(), key->ptr()));
  PyErr_Clear();
  if (!item) return std::nullopt;
  return read_object(item, name_of_item(container, *key));
}

// A library function that only goes through such tables, and whose result a loop takes at once.
// Beside other iterables, a table is given to its model as a generator.
std::optional<Operand> Lowerer::known_walk(const std::string& name, Arguments& arguments) {
  std::vector<Operand>& given = arguments.positional;
  if (call_site_ == nullptr || given.empty() || !arguments.names.empty()) return std::nullopt;
  const bool is_walked = call_site_->role == "iter";
  const Operand& first = given.front();
  if (name == "dataclasses.fields" && is_walked && given.size() == 1) {
    const py::object type = first.form == Form::kLive ? first.object : class_of(first);
    if (!type || !is_job_class(type) || kind_of_class(type) != ClassKind::kDataclass)
      return std::nullopt;
    Operand fields = Operand::tuple({});
    for (const py::handle field : library_object("dataclasses.fields")(type)) {
      fields.items.push_back(Operand::live(borrowed(field)));
    }
    return fields;
  }
  const auto is_table = [](const Operand& each) {
    return each.form == Form::kContainer || (each.form == Form::kLive && is_job_enum(each.object));
  };
  const bool is_own_iterator = name == Operation::kIter && walks_result_ &&
                               call_site_->parent->kind == Syntax::kReturn &&
                               here_->function->word("name") == "__iter__";
  if (std::ranges::none_of(given, is_table) || !(is_walked || is_own_iterator)) return std::nullopt;
  if (name == Operation::kZip && !std::ranges::all_of(given, is_table)) {
    if (given.size() != 2) return std::nullopt;
    Operand& table = given[is_table(first) ? 0 : 1];
    table = call_helper("items_of", {table});
    return std::nullopt;
  }
  std::optional<std::vector<Operand>> items = is_table(first) ? unrolled(first) : std::nullopt;
  if (!items) return std::nullopt;
  const bool counts =
      name == Operation::kEnumerate &&
      (given.size() == 1 || (given.size() == 2 && given[1].form == Form::kConstant &&
                             PyLong_CheckExact(given[1].object.ptr())));
  if (counts) {
    py::object number = given.size() == 2 ? given[1].object : py::int_(0);
    for (Operand& item : *items) {
      item = Operand::tuple({Operand::constant(number), item});
      number = number + py::int_(1);
    }
  } else if (name == Operation::kZip) {
    for (Operand& item : *items) {
      item = Operand::tuple({item});
    }
    for (const Operand& other : std::span(given).subspan(1)) {
      const auto more = unrolled(other);
      if (!more) return std::nullopt;
      items->resize(std::min(items->size(), more->size()));
      for (size_t i = 0; i < items->size(); ++i) {
        (*items)[i].items.push_back((*more)[i]);
      }
    }
  } else if (given.size() != 1 || !among(name, {Operation::kIter, Operation::kList,
                                                Operation::kTuple, Operation::kReversed})) {
    return std::nullopt;
  }
  if (name == Operation::kReversed) std::ranges::reverse(*items);
  return Operand{.form = Form::kTuple, .items = std::move(*items), .is_iterator = is_own_iterator};
}

// For a table of what pieces cannot have as values: classes, and methods of objects with state.
std::optional<Operand> Lowerer::choice_in(const Operand& table, const Operand& key,
                                          const Operand* otherwise) {
  if (table.form != Form::kContainer || !PyDict_CheckExact(table.object.ptr())) return std::nullopt;
  const py::dict entries = table.object;
  const auto needs_it = [](const auto& entry) {
    return is_job_class(entry.second) || PyMethod_Check(entry.second.ptr());
  };
  if (std::none_of(entries.begin(), entries.end(), needs_it) &&
      (otherwise == nullptr || otherwise->form != Form::kBound)) {
    return std::nullopt;
  }
  Operand choice{.form = Form::kChoice, .items = {Operand()}};
  py::dict places;
  for (const auto [label, value] : entries) {
    const py::handle type = py::type::handle_of(label);
    if (!is_literal(label) && !(is_job_enum(type) && is_bare_value_class(type)))
      return std::nullopt;
    places[label] = py::len(places);
    choice.items.push_back(read_object(borrowed(value), name_of_item(table, label)));
  }
  const Operand known = read_object(places, table.names[0]);
  choice.items[0] =
      otherwise == nullptr
          ? emit(Op::kGetItem, {known, key})
          : emit(Op::kCallMethod, {known, key, Operand::constant(py::int_(places.size()))}, "get");
  if (otherwise != nullptr) choice.items.push_back(*otherwise);
  return choice;
}

// For `getattr(self, "on_" + kind)`, or the same with an f-string.
std::optional<Operand> Lowerer::choice_of_method(const std::vector<Operand>& given) {
  const Nodes written = call_site_ != nullptr ? call_site_->list("args") : Nodes();
  if (written.size() != given.size() || function_ != program_.body) return std::nullopt;
  const Node& text = *written[1];
  const Node* const start = text.kind == Syntax::kJoinedStr ? text.child("values")
                            : text.word("op") == "Add"      ? text.child("left")
                                                            : nullptr;
  if (start == nullptr || start->kind != Syntax::kConstant ||
      !PyUnicode_Check(start->constant.ptr()))
    return std::nullopt;
  const Operand& object = given[0];
  const auto has_prefix = [&](py::handle name) {
    return py::bool_(name.attr("startswith")(start->constant));
  };
  const py::list own = py::getattr(object.object, "__dict__", py::tuple());
  if (std::any_of(own.begin(), own.end(), has_prefix)) return std::nullopt;
  Operand choice{.form = Form::kChoice, .items = {Operand()}};
  py::dict places;
  for (const py::handle name : library_object("builtins.type").attr("__dir__")(class_of(object))) {
    if (!has_prefix(name)) continue;
    const auto member = find_member(class_of(object), name.cast<std::string>());
    if (!PyFunction_Check(member->value.ptr())) return std::nullopt;
    places[name] = py::len(places);
    choice.items.push_back(attribute(object, name.cast<std::string>(), call_site_));
  }
  chosen_prefixes_.insert(start->constant.cast<std::string>());
  const Operand last = Operand::constant(py::int_(places.size()));
  const Operand is_text =
      emit(Op::kCallLibrary, {given[1], Operand::live(library_object("builtins.str"))},
           "builtins.isinstance");
  require(is_text, {Op::kStop});
  require(emit(Op::kCallMethod, {given[1], Operand::constant(start->constant)}, "startswith"),
          {Op::kStop});
  choice.items[0] =
      emit(Op::kCallMethod, {read_object(places, "its methods"), given[1], last}, "get");
  if (given.size() == 2) require(compare("!=", choice.items[0], last), {Op::kStop});
  if (given.size() == 3) choice.items.push_back(given[2]);
  return choice.items.size() > 1 ? std::optional(choice) : std::nullopt;
}

Operand Lowerer::for_each_choice(const Operand& choice, const Typed& use) {
  const std::function<Operand(size_t)> from = [&](size_t place) {
    const auto this_one = [&] {
      // Its calls are apart from those of the others.
      CallPath path = here_->path;
      path.push_back(step_of_path(std::to_string(place)));
      const Scoped apart(here_->path, std::move(path));
      return use(choice.items[place + 1]);
    };
    if (place + 2 == choice.items.size()) return this_one();
    return choose(emit(Op::kCompare, {choice.items[0], Operand::constant(py::int_(place))}, "=="),
                  this_one, [&] { return from(place + 1); });
  };
  return from(0);
}

// For `**options`.
Operand Lowerer::keywords_in(const Node& node) {
  Operand options = [&] {
    const Scoped wanted(any_dict_is_table_,
                        node.kind == Syntax::kName || (node.kind == Syntax::kAttribute &&
                                                       node.at("value").kind == Syntax::kName));
    return expression(node);
  }();
  if (options.form != Form::kContainer || !PyDict_CheckExact(options.object.ptr())) return options;
  Operand keywords{.form = Form::kKeywords};
  for (auto [key, value] : py::dict(options.object)) {
    if (!PyUnicode_Check(key.ptr())) return options;
    keywords.names.push_back(key.cast<std::string>());
    keywords.items.push_back(read_object(borrowed(value), keywords.names.back()));
  }
  return keywords;
}

// For `rules.items()` and `rules.values()`, when a loop takes them at once.
std::optional<Operand> Lowerer::known_view(const Operand& container, const Node& call) {
  const std::string& method = call.at("func").word("attr");
  if (container.form != Form::kContainer || !PyDict_CheckExact(container.object.ptr()) ||
      call.role != "iter" || call.fields.size() != 1 ||
      (method != Operation::kItems && method != Operation::kValues)) {
    return std::nullopt;
  }
  std::vector<Operand> items;
  for (auto [key, value] : py::dict(container.object)) {
    Operand item = read_object(borrowed(value), name_of_item(container, key));
    items.push_back(method == Operation::kItems
                        ? Operand::tuple({read_object(borrowed(key), "key"), item})
                        : item);
  }
  return Operand::tuple(std::move(items));
}

}  // namespace chunkwise
