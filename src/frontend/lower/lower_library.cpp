// Calls of the standard library: those that become loops or single instructions, and the rest.
#include <algorithm>
#include <array>
#include <map>

#include "base/text.h"
#include "frontend/classes.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/call_shapes.h"
#include "frontend/lower/lowerer.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/sequence_uses.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

bool is_constant_text(const Operand& operand) {
  return operand.form == Form::kConstant && PyUnicode_CheckExact(operand.object.ptr());
}

std::optional<py::object> known_classes(const Operand& classes) {
  if (classes.form == Form::kLive && PyType_Check(classes.object.ptr())) return classes.object;
  if (classes.form != Form::kTuple) return std::nullopt;
  py::list all;
  for (const Operand& item : classes.items) {
    const auto known = known_classes(item);
    if (!known) return std::nullopt;
    all.append(*known);
  }
  return py::tuple(all);
}

}  // namespace

std::string Lowerer::name_for_people(py::handle callable) {
  const py::object name =
      py::getattr(callable, "__name__", py::type::handle_of(callable).attr("__name__"));
  return py::str(name).cast<std::string>();
}

Operand Lowerer::call_library(const std::string& name, const py::object& callee,
                              Arguments arguments) {
  if (!may_fit_function(name, callee, arguments.positional.size(), arguments.names))
    throw Unsupported{"a call with the wrong arguments"};
  if (auto result = call_of_protocol(name, arguments)) return *result;
  if (auto result = known_walk(name, arguments)) return *result;
  if (auto result = call_intrinsic(name, arguments)) return *result;
  if (auto result = call_model(name, callee, arguments)) return *result;
  if (name.starts_with('<')) throw Unsupported{"a call with the wrong arguments"};
  if (name == Operation::kDataclassesReplace && arguments.positional.size() == 1) {
    return of_dataclass(std::exchange(arguments.positional, {}).front(),
                        [&](const Operand& object) { return replace_fields(object, arguments); });
  }
  if (name == Operation::kDataclassesAsdict && arguments.positional.size() == 1 &&
      arguments.names.empty()) {
    return of_dataclass(arguments.positional.front(),
                        [&](const Operand& object) { return fields_as_dict(object, true); });
  }
  if (name == "dataclasses.astuple" && arguments.positional.size() == 1 &&
      arguments.names.empty()) {
    return of_dataclass(arguments.positional.front(), [&](const Operand& object) {
      const Operand values = emit(Op::kCallMethod, {fields_as_dict(object, true)}, "values");
      return emit(Op::kCallLibrary, {values}, "builtins.tuple");
    });
  }
  if (name == Operation::kPrint) return print(arguments);
  if (name == Operation::kDefaultDict && !arguments.positional.empty()) {
    arguments.positional.front() = factory(arguments.positional.front());
  }
  if (name == Operation::kDict) return call_dict(arguments);
  if (const std::vector<Operand>& given = arguments.positional;
      name == Operation::kDictFromkeys && given.size() == 2 && given[0].form == Form::kContainer &&
      arguments.names.empty()) {
    std::vector<Operand> entries;
    for (const py::handle key : given[0].object) {
      const auto object = py::reinterpret_borrow<py::object>(key);
      entries.insert(
          entries.end(),
          {is_literal(key) ? Operand::constant(object) : read_object(object, "key"), given[1]});
    }
    return emit(Op::kMakeDict, entries);
  }
  return emit_call(Op::kCallLibrary, name, arguments);
}

// With keywords alone it is a display, which every later stage knows.
Operand Lowerer::call_dict(const Arguments& arguments) {
  std::vector<Operand> entries;
  for (size_t i = 0; i < arguments.names.size(); ++i) {
    entries.insert(entries.end(),
                   {Operand::constant(py::str(arguments.names[i])), arguments.values[i]});
  }
  Operand result = arguments.positional.empty() && !entries.empty()
                       ? emit(Op::kMakeDict, entries)
                       : emit_call(Op::kCallLibrary, "builtins.dict", arguments);
  if (!arguments.positional.empty()) result.add_keys(likely_keys(arguments.positional.front()));
  result.add_keys(arguments.names);
  return result;
}

Operand Lowerer::of_dataclass(Operand object, const Typed& use) {
  if (object.form != Form::kRegister) object = Operand::in(reg(object));
  const auto typed = [&](const Operand& instance) {
    if (instance.form != Form::kRegister) {
      outdated_ = assumptions_.whole.insert(instance.object.ptr()).second || outdated_;
      return instance;
    }
    if (kind_of_class(instance.object) != ClassKind::kDataclass)
      throw Unsupported{"replace or asdict on what is no dataclass"};
    return use(instance);
  };
  // Until the object's class is known, the result is taken to be like it.
  return dispatch(object, "__dataclass_fields__", nullptr, typed, [&](const Operand& unknown) {
    when(emit(Op::kCompare, {unknown, unknown}, "is"), [&] { out_->stop(""); });
    return unknown;
  });
}

// Whether the call makes an iterator that native code lacks, and which is used on the spot.
bool Lowerer::is_better_inlined(const std::string& name) {
  static const Names native = {"builtins.enumerate", "itertools.islice", "itertools.pairwise"};
  const bool on_the_spot =
      call_site_ != nullptr && (call_site_->role == "iter" || call_site_->role == "args");
  if (assumptions_.iterators_are_real || !on_the_spot || native.contains(name)) return false;
  return inlines_iterators_ = true;
}

void Lowerer::require_iterable(const Operand& value) {
  if (value.form == Form::kRegister || value.form == Form::kConstant) {
    emit(Op::kCallLibrary, {value}, "builtins.iter");
  }
  PyObject* const object = value.object.ptr();
  const bool is_known = value.form == Form::kLive || value.form == Form::kInstance;
  if (value.form == Form::kClosure || value.form == Form::kBound ||
      (is_known && Py_TYPE(object)->tp_iter == nullptr && PySequence_Check(object) == 0)) {
    throw Unsupported{"a loop over what is not iterable"};
  }
}

// The real function checks its arguments when it is called, and a generator when it is started.
// False if that cannot be made up for.
bool Lowerer::check_early(const Model& model, Arguments& arguments) {
  static const Names iterables = {"iterable", "iterables", "lefts", "rights", "data", "selectors"};
  static const Names others = {"start", "step", "times", "n", "first", "second"};
  const Operand function = Operand::live(model.function);
  const std::vector<std::string> names = signature_of(*definition(function)).names;
  const std::vector<Operand> values = bind(function, arguments);
  for (size_t i = 0; i < names.size(); ++i) {
    const bool is_number = values[i].form == Form::kConstant &&
                           PyLong_CheckExact(values[i].object.ptr()) &&
                           values[i].object.attr("bit_length")().cast<int>() < 62;
    if (others.contains(names[i]) && !is_number && model.only == Where::kBody) return false;
  }
  static const Names checked = {"numbered", "head", "stretch_in_one_loop", "in_batches"};
  if (const std::string name = name_for_people(model.function); checked.contains(name))
    call_helper(("check_" + name).c_str(), {values.begin() + 1, values.end()});
  for (size_t i = 0; i < std::min(names.size(), arguments.positional.size()); ++i) {
    if (iterables.contains(names[i])) arguments.positional[i] = waiting(arguments.positional[i]);
  }
  for (size_t i = 0; i < arguments.names.size(); ++i) {
    if (iterables.contains(arguments.names[i])) arguments.values[i] = waiting(arguments.values[i]);
  }
  return true;
}

// A library function whose arguments are as many as a sequence has items.
std::optional<Operand> Lowerer::call_with_star(const Operand& callee, const Node& call) {
  static const std::map<std::string, const char*> helpers = {{"builtins.zip", "transposed"},
                                                             {"itertools.chain", "flattened"},
                                                             {"builtins.max", "greatest_argument"},
                                                             {"builtins.min", "least_argument"}};
  const Nodes given = call.list("args");
  if (callee.form != Form::kLive || !call.list("keywords").empty() ||
      std::ranges::count(given, Syntax::kStarred, &Node::kind) == 0) {
    return std::nullopt;
  }
  const auto helper = helpers.find(library_name(callee.object).value_or(""));
  const auto is_unknown = [&](const Node* argument) {
    if (argument->kind != Syntax::kStarred) return false;
    const Node& value = argument->at("value");
    const Local* local =
        value.kind == Syntax::kName ? find_local(value.word("id")).second : nullptr;
    return local == nullptr || !local->operand || local->operand->form != Form::kTuple;
  };
  if (helper == helpers.end() || std::ranges::none_of(given, is_unknown)) return std::nullopt;
  return call_helper(helper->second, {list_of(given)});
}

std::optional<Operand> Lowerer::call_model(const std::string& name, const py::object& callee,
                                           Arguments arguments) {
  static const Names take_functions = {"builtins.map", "builtins.filter"};
  if (callee && is_unbound_method(callee)) return std::nullopt;
  const std::vector<Operand>& given = arguments.positional;
  const bool calls_ours =
      name.starts_with("<sum") || (name == Operation::kSum && !library_name(callee)) ||
      name == Operation::kFunctoolsReduce || name == Operation::kItertoolsGroupby ||
      name.starts_with("bisect.") ||
      (take_functions.contains(name) && !given.empty() && definition(given.front()) != nullptr);
  if (name == Operation::kItertoolsGroupby && assumptions_.keeps_step) return std::nullopt;
  if (name == Operation::kZip && given.size() == 2 && arguments.names.empty() &&
      is_generator(given[0]) != is_generator(given[1])) {
    if (call_site_ == nullptr || !is_surely_started(*call_site_)) {
      Operand& other = arguments.positional[is_generator(given[0]) ? 1 : 0];
      other = waiting(other);
    }
    return call_helper(is_generator(given[0]) ? "zip_generator_first" : "zip_generator_second",
                       given);
  }
  const Model* model = Models::get().find(name, given.size(), arguments.names, Where::kBody);
  if (model == nullptr || (model->errors_differ && model->lazy && may_be_caught()))
    return std::nullopt;
  if (!calls_ours && std::ranges::none_of(given, is_generator) &&
      !(model->lazy && is_better_inlined(name))) {
    return std::nullopt;
  }
  const bool may_wait = model->lazy && (call_site_ == nullptr || !is_surely_started(*call_site_));
  if (may_wait && !check_early(*model, arguments)) return std::nullopt;
  if (name == Operation::kFunctoolsReduce && may_be_caught()) {
    stop_on("builtins.TypeError", [&] { require_iterable(given[1]); });
  }
  if (model->takes_function) arguments.prepend(Operand::live(callee));
  Operand result;
  const auto run = [&] { result = call_function(Operand::live(model->function), arguments); };
  model->errors_differ && !model->lazy ? stop_on("builtins.BaseException", run) : run();
  return result;
}

std::optional<Operand> Lowerer::call_intrinsic(const std::string& name,
                                               const Arguments& arguments) {
  const std::vector<Operand>& given = arguments.positional;
  if (!arguments.names.empty() || given.empty()) return std::nullopt;
  const Operand& first = given.front();
  if (const auto plain = operator_for(name, given.size())) {
    if (plain->op == Op::kGetItem) return get_item(first, given[1]);
    const bool has_two_sides = plain->op == Op::kBinary || plain->op == Op::kCompare;
    return has_two_sides ? operate(plain->op, plain->name, first, given[1])
                         : emit(plain->op, given, plain->name);
  }
  if (name == Operation::kOperatorContains && given.size() == 2)
    return membership("in", given[1], first);
  if (name == Operation::kOperatorAbs && given.size() == 1)
    return emit(Op::kCallLibrary, given, "builtins.abs");
  // As a value the class is the library's to find.
  if (name == Operation::kType && given.size() == 1 && class_of(first) &&
      is_job_class(class_of(first)) && call_site_ != nullptr &&
      (call_site_->role == "func" || call_site_->parent->kind == Syntax::kAttribute)) {
    return Operand::live(class_of(first));
  }
  if (name == Operation::kType && given.size() == 1 && call_site_ != nullptr &&
      call_site_->parent->kind == Syntax::kAttribute) {
    if (auto choice = class_of_numbered(first)) return choice;
  }
  if (name == Operation::kTypingCast && given.size() == 2) return given[1];
  if (name == Operation::kNext && given.size() == 1 && first.form == Form::kLive &&
      Place::is_counter(first.object)) {
    const Place place = Place::counter(first.object);
    Operand number = read_place(place, "a count");
    write_place(place, "a count", emit(Op::kBinary, {number, Operand::constant(py::int_(1))}, "+"));
    return number;
  }
  if (name == Operation::kIsInstance && given.size() == 2) {
    const auto classes = known_classes(given[1]);
    if (classes && first.form == Form::kConstant) {
      return Operand::constant(py::bool_(py::isinstance(first.object, *classes)));
    }
    // Not by a metaclass, which may find other instances.
    if (classes && class_of(first) &&
        (Py_IS_TYPE(classes->ptr(), &PyType_Type) ||
         (has_number(first.object) && is_job_class(*classes)))) {
      if (!Py_IS_TYPE(classes->ptr(), &PyType_Type)) class_test(given[1]);
      return Operand::constant(py::bool_(class_of(first).attr("__mro__").contains(*classes)));
    }
    if (classes && classes->is(class_of(first))) return Operand::constant(py::bool_(true));
    const Typed plain = [&](const Operand& value) {
      return emit(Op::kCallLibrary, {value, class_test(given[1])}, name);
    };
    if (first.form != Form::kRegister) return plain(first);
    return for_each_numbered(
        first, [&](const Operand& each) { return *call_intrinsic(name, {{each, given[1]}}); },
        plain);
  }
  if (name == Operation::kLen && given.size() == 1 && first.form == Form::kTuple) {
    return Operand::constant(py::int_(first.items.size()));
  }
  if (name == Operation::kLen && given.size() == 1 && first.form == Form::kContainer) {
    return Operand::constant(py::int_(py::len(first.object)));
  }
  if (name == Operation::kLen && given.size() == 1) return length(first);
  if (among(name, {Operation::kOperatorAttrgetter, Operation::kOperatorMethodcaller}) &&
      std::ranges::all_of(given, is_constant_text)) {
    py::list names;
    for (const Operand& each : given) {
      names.append(each.object);
    }
    return Operand{
        .form = Form::kLive, .object = library_object(name.c_str())(*names), .is_fresh = true};
  }
  if (name == Operation::kIter && given.size() == 1) {
    if (is_generator(first)) return first;
    return Operand{.reg = emit(Op::kCallLibrary, given, name).reg, .is_iterator = true};
  }
  if (name == Operation::kOperatorIndex && first.form == Form::kConstant &&
      PyLong_CheckExact(first.object.ptr())) {
    return first;
  }
  const bool setting = name == "builtins.setattr" && given.size() == 3;
  if (setting || (name == Operation::kGetattr && given.size() == 2 && source_.has_word("setattr") &&
                  !settled_value(given[1]))) {
    const auto use = [&](const Operand& object, const std::string& field) {
      if (!setting) return attribute(object, field, call_site_);
      return set_attribute(object, field, given[2], call_site_), Operand::none();
    };
    if (const auto known = settled_value(given[1]); known && PyUnicode_CheckExact(known->ptr()))
      return use(first, known->cast<std::string>());
    // A dataclass's fields are tried in turn.
    const Typed by_field = [&](const Operand& object) {
      const std::vector<FieldOfClass> fields = fields_of(class_of(object));
      const std::function<Operand(size_t)> from = [&](size_t i) {
        if (i == fields.size()) return out_->stop(""), Operand::none();
        return choose(
            emit(Op::kCompare, {given[1], Operand::constant(py::str(fields[i].name))}, "=="),
            [&] { return use(object, fields[i].name); }, [&] { return from(i + 1); });
      };
      call_helper("require_plain_text", {given[1]});
      return from(0);
    };
    const Typed plain = [&](const Operand& object) {
      std::vector<Operand> all = given;
      all[0] = object;
      return emit(Op::kCallLibrary, all, name);
    };
    const Typed typed = [&](const Operand& object) {
      const py::object type = class_of(object);
      return type && kind_of_class(type) == ClassKind::kDataclass ? by_field(object)
                                                                  : plain(object);
    };
    if (function_ == program_.body && first.form == Form::kRegister)
      return dispatch(first, "__dataclass_fields__", nullptr, typed, plain);
    if (function_ == program_.body && class_of(first) &&
        kind_of_class(class_of(first)) == ClassKind::kDataclass)
      return by_field(first);
  }
  const bool getting = name == Operation::kGetattr && (given.size() == 2 || given.size() == 3);
  if (!getting && !(name == Operation::kHasattr && given.size() == 2)) return std::nullopt;
  const auto field = settled_value(given[1]);
  if (!field && getting && first.form == Form::kInstance) return choice_of_method(given);
  if (!field && getting && first.form == Form::kRecord) return emit(Op::kFieldByName, {given[1]});
  if (!field || !PyUnicode_Check(field->ptr())) return std::nullopt;
  const auto attribute_name = field->cast<std::string>();
  if (getting && given.size() == 2) return attribute(first, attribute_name, call_site_);
  if (const auto present = has_attribute(first, attribute_name)) {
    if (!getting) return present;
    return choose(
        *present, [&] { return attribute(first, attribute_name, call_site_); },
        [&] { return given[2]; });
  }
  if (first.form != Form::kRecord || attribute_name.starts_with('_') ||
      is_record_method(attribute_name))
    return std::nullopt;
  const bool present = column_of_attribute(program_.schema, attribute_name).has_value();
  if (!getting) return Operand::constant(py::bool_(present));
  return present ? attribute(first, attribute_name, nullptr) : given[2];
}

// The text is appended to a list, which the driver writes out after the pass.
Operand Lowerer::print(const Arguments& arguments) {
  auto file = py::reinterpret_borrow<py::object>(PySys_GetObject("stdout"));
  std::map<std::string, Operand> options = {{"sep", Operand::constant(py::str(" "))},
                                            {"end", Operand::constant(py::str("\n"))}};
  for (size_t i = 0; i < arguments.names.size(); ++i) {
    const Operand& value = arguments.values[i];
    if (arguments.names[i] == "flush") {
      if (value.form != Form::kConstant) call_helper("require_scalar", {value});
      continue;
    }
    if (arguments.names[i] == "file" && value.form == Form::kLive) {
      file = value.object;
      continue;
    }
    if (!options.contains(arguments.names[i]) || value.form != Form::kConstant ||
        !PyUnicode_Check(value.object.ptr())) {
      throw Unsupported{"print with this " + arguments.names[i]};
    }
    options[arguments.names[i]] = value;
  }
  if (!is_output(file) || !py::hasattr(file, "write")) throw Unsupported{"print to this object"};
  std::vector<Operand> parts;
  for (const Operand& value : arguments.positional) {
    if (!parts.empty()) parts.push_back(options["sep"]);
    // What comes before an argument is written even if its text raises, and the job may go on.
    if (!parts.empty() && may_be_caught())
      write_to(file.attr("write"), emit(Op::kConcatenate, std::exchange(parts, {})));
    parts.push_back(emit(Op::kFormat, {value, Operand::constant(py::str())}, "s"));
  }
  parts.push_back(options["end"]);
  write_to(file.attr("write"), emit(Op::kConcatenate, parts));
  return Operand::none();
}

// Calls of what functools.partial, operator.attrgetter and operator.itemgetter return.
Operand Lowerer::call_adapter(const py::object& callee, Arguments arguments) {
  const std::string type = library_name(py::type::handle_of(callee)).value_or("");
  if (type == "functools._lru_cache_wrapper") return call_cached(callee, std::move(arguments));
  if (type == "typing.NewType" && arguments.positional.size() == 1 && arguments.names.empty())
    return arguments.positional.front();
  if (type == "functools.partial") {
    std::vector<Operand> positional;
    for (py::handle value : callee.attr("args")) {
      positional.push_back(read_object(py::reinterpret_borrow<py::object>(value), "argument"));
    }
    arguments.positional.insert(arguments.positional.begin(), positional.begin(), positional.end());
    // Its own keywords come first, even those that the call replaces.
    const auto [names, values] = std::tie(arguments.names, arguments.values);
    for (ptrdiff_t place = 0; auto [key, value] : py::dict(callee.attr("keywords"))) {
      const auto name = key.cast<std::string>();
      const ptrdiff_t given = std::ranges::find(names, name) - names.begin();
      if (given == std::ssize(names)) {
        names.push_back(name);
        values.push_back(read_object(py::reinterpret_borrow<py::object>(value), name));
      }
      std::rotate(names.begin() + place, names.begin() + given, names.begin() + given + 1);
      std::rotate(values.begin() + place, values.begin() + given, values.begin() + given + 1);
      ++place;
    }
    return call(read_object(callee.attr("func"), "function"), std::move(arguments));
  }
  if (type == "operator.methodcaller" && arguments.positional.size() == 1 &&
      arguments.names.empty()) {
    // With keywords, its recipe starts with a partial.
    const py::tuple recipe = callee.attr("__reduce__")();
    const py::tuple call = recipe[1];
    if (!PyType_Check(recipe[0].ptr()) || !is_literal(call)) throw Unsupported{"this methodcaller"};
    for (size_t i = 1; i < call.size(); ++i) {
      arguments.positional.push_back(Operand::constant(call[i]));
    }
    return emit_call(Op::kCallMethod, call[0].cast<std::string>(), arguments);
  }
  const bool by_name = type == "operator.attrgetter";
  if ((!by_name && type != "operator.itemgetter") || arguments.positional.size() != 1 ||
      !arguments.names.empty()) {
    throw Unsupported{"a call of " + name_for_people(callee)};
  }
  std::vector<Operand> parts;
  for (py::handle key : keys_of_getter(callee)) {
    Operand part = arguments.positional.front();
    if (!is_literal(key)) throw Unsupported{"this itemgetter"};
    if (!by_name)
      part = subscript(part, Operand::constant(py::reinterpret_borrow<py::object>(key)));
    for (py::handle name : by_name ? key.attr("split")(".") : py::object(py::tuple())) {
      part = attribute(part, name.cast<std::string>(), nullptr);
    }
    parts.push_back(std::move(part));
  }
  return parts.size() == 1 ? parts.front() : Operand::tuple(std::move(parts));
}

// The job's classes may be values where they are only compared with, or raised.
Operand Lowerer::class_test(const Operand& classes) {
  if (classes.form == Form::kLive && is_job_class(classes.object)) {
    if (has_virtual_subclasses(classes.object)) throw Unsupported{"a test for a protocol"};
    return Operand::in(out_->constant(plain_value(classes.object)));
  }
  if (classes.form != Form::kTuple) return Operand::in(reg(classes));
  std::vector<Operand> items;
  for (const Operand& item : classes.items) {
    items.push_back(class_test(item));
  }
  return emit(Op::kMakeTuple, items);
}

}  // namespace chunkwise
