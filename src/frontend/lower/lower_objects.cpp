// Attributes of objects, and the choice among the classes that may have them.
#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "frontend/classes.h"
#include "frontend/hooks/models.h"
#include "frontend/lower/lowerer.h"
#include "frontend/source/scopes.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

// Far fewer are worth it once a class keeps its methods, since the loop is then not native.
constexpr size_t kMostOperators = 48;

bool is_property(py::handle member) {
  return Py_IS_TYPE(member.ptr(), &PyProperty_Type);
}

// Whether it is a property or another descriptor that an instance's attribute cannot hide.
bool comes_before_own(py::handle member) {
  return Py_TYPE(member.ptr())->tp_descr_set != nullptr && is_behaviour(member);
}

using NoteAttribute = std::function<void(int64_t type, std::string_view name)>;

void for_each_attribute(const Value& value, const NoteAttribute& note) {
  const std::span<const Value> items = value.items();
  for (size_t i = 0; i < items.size(); ++i) {
    if (value.kind() == Kind::kObject && i % 2 == 0) note(value.number(), items[i].text());
    for_each_attribute(items[i], note);
  }
}

void for_each_attribute(const Type& type, const NoteAttribute& note) {
  for (const Shape& shape : type.shapes) {
    for (size_t i = 0; i < shape.parts.size(); ++i) {
      if (shape.kind == Kind::kObject) note(shape.number, shape.names.at(i));
      for_each_attribute(shape.parts[i], note);
    }
  }
}

bool has_own(py::handle instance, const std::string& name) {
  if (py::getattr(instance, "__dict__", py::dict()).contains(name)) return true;
  const auto member = find_member(py::type::handle_of(instance), name);
  return member && Py_IS_TYPE(member->value.ptr(), &PyMemberDescr_Type) &&
         py::hasattr(instance, name.c_str());
}

// Whether an instance that lacks the attribute finds at most a literal, and just stores one.
bool may_be_born(py::handle type, const std::string& name) {
  const auto member = find_member(type, name);
  return has_dict(type) && !is_special(name) && (!member || is_literal(member->value));
}

}  // namespace

bool is_operator(const std::string& method) {
  return is_special(method) &&
         !among(method, {"__call__", "__contains__", "__dataclass_fields__", "__delitem__",
                         "__exit__", "__getitem__", "__iter__", "__setitem__"});
}

Operand Lowerer::attribute(const Operand& object, const std::string& name, const Node* site) {
  if (object.form == Form::kRecord) {
    const auto column = column_of_attribute(program_.schema, name);
    if (column) return Operand::in(out_->value({.op = Op::kField, .index = *column}));
    if (out_->try_depth() == 0 || is_record_method(name))
      throw Unsupported{"a read of " + name + ", which is not a column"};
  }
  if (object.form == Form::kStructTime) return field_of_struct_time(object, name);
  if (object.form == Form::kLive) return live_attribute(object.object, name);
  if (object.form == Form::kInstance) return instance_attribute(object, name);
  if (object.form == Form::kError) return part_of_error(object, name);
  if (object.form == Form::kChoice)
    return for_each_choice(object,
                           [&](const Operand& each) { return attribute(each, name, site); });
  const auto plain = [&](const Operand& value) { return emit(Op::kGetAttribute, {value}, name); };
  const auto typed = [&](const Operand& value) {
    if (value.form != Form::kRegister) return attribute(value, name, site);
    const auto member = find_member(value.object, name);
    if (name == "__class__") return Operand::live(value.object);
    if (has_member_attribute(value.object, name)) return enum_attribute(value, name);
    if (names_enum_member(value.object, name)) return enum_member(value.object[name.c_str()]);
    if (!member || !is_of_class(*member, name)) return plain(value);
    if (!is_property(member->value)) {
      if (assumptions_.hidden.contains({value.object.ptr(), name}))
        throw Unsupported{name + ", which both a class and its instances may have"};
      unhidden_.emplace(value.object.ptr(), name);
    }
    return bind_member(*member, name, value, value.object);
  };
  return dispatch(object, name, site, typed, plain);
}

// Whether an instance without the attribute needs more than Class::constants to find it.
bool Lowerer::is_of_class(const Member& member, const std::string& name) const {
  return is_job_class(member.owner) &&
         (needs_class(member) ||
          assumptions_.assigned.contains(Place::attribute(member.owner, name)));
}

Operand Lowerer::live_attribute(const py::object& object, const std::string& name) {
  if (name == "name" && library_name(py::type::handle_of(object)) == "dataclasses.Field")
    return Operand::constant(object.attr("name"));
  if (is_logger(object) || is_generator_of_numbers(object)) {
    py::object method = py::getattr(object, name.c_str(), py::none());
    if (PyMethod_Check(method.ptr()) || PyCFunction_Check(method.ptr()))
      return Operand::live(std::move(method));
  }
  if (is_output(object) && name.starts_with("write")) {
    py::object method = py::getattr(object, name.c_str(), py::none());
    if (py::getattr(method, "__self__", py::none()).is(object)) return Operand::live(method);
  }
  if (PyFunction_Check(object.ptr()) || PyType_Check(object.ptr())) {
    if (name == "__name__" || name == "__qualname__" || name == "__doc__") {
      if (py::object text = object.attr(name.c_str()); is_literal(text))
        return Operand::constant(std::move(text));
    } else if (PyFunction_Check(object.ptr()) && object.attr("__dict__").contains(name)) {
      return read_place(Place::in_dict(object.attr("__dict__"), name), name);
    }
  }
  if (is_job_class(object)) {
    const auto member = find_member(object, name);
    if (kind_of_class(object) == ClassKind::kEnum && object.attr("__members__").contains(name)) {
      return enum_member(object[name.c_str()]);
    }
    if (!member || !is_job_class(member->owner) || is_property(member->value)) {
      throw Unsupported{fmt::format("{}.{}", name_for_people(object), name)};
    }
    if (PyFunction_Check(member->value.ptr())) return Operand::live(member->value);
    return bind_member(*member, name, Operand::none(), object);
  }
  const py::handle float_info = PySys_GetObject("float_info");
  const bool library = library_name(object).has_value() || object.is(float_info);
  if (PyModule_Check(object.ptr()) && !library) {
    const Place place = Place::in_dict(object.attr("__dict__"), name);
    if (place.get()) return read_place(place, name);
  }
  py::object value = library ? py::getattr(object, name.c_str(), py::handle()) : py::object();
  if (!value) throw Unsupported{fmt::format("{}.{}", name_for_people(object), name)};
  if (is_literal(value)) return Operand::constant(std::move(value));
  if (PyCallable_Check(value.ptr()) != 0 || PyModule_Check(value.ptr()) || value.is(float_info))
    return Operand::live(value);
  return read_object(value, name);
}

Operand Lowerer::instance_attribute(const Operand& object, const std::string& name) {
  const py::object type = py::type::of(object.object);
  if (name == "__class__") return Operand::live(type);
  const auto member = find_member(type, name);
  if (!(member && comes_before_own(member->value)) && has_own(object.object, name)) {
    return read_place(Place::attribute(object.object, name), object.names.front() + "." + name);
  }
  if (may_be_born(type, name) &&
      (!member || assumptions_.assigned.contains(Place::attribute(object.object, name)))) {
    return new_attribute(object, name);
  }
  if (member && is_job_class(member->owner) &&
      !Py_IS_TYPE(member->value.ptr(), &PyMemberDescr_Type)) {
    return bind_member(*member, name, object, type);
  }
  return emit(Op::kGetAttribute, {object}, name);
}

// One that the instance lacks at the loop's entry: see births.h.
Operand Lowerer::new_attribute(const Operand& object, const std::string& name) {
  const Place place = Place::attribute(object.object, name);
  const auto member = find_member(class_of(object), name);
  if (member && is_of_class(*member, name)) {
    unusable_ = "the loop assigns " + name + " both in a class and in its instance";
  }
  Operand value;
  const auto read = [&] { value = read_place(place, object.names.front() + "." + name); };
  member ? read() : stop_on("builtins.NameError", read);
  return value;
}

// None unless the object's attributes are variables, and no code runs to find this one.
std::optional<Operand> Lowerer::has_attribute(const Operand& object, const std::string& name) {
  if (object.form != Form::kInstance) return std::nullopt;
  const auto member = find_member(class_of(object), name);
  if (member && Py_TYPE(member->value.ptr())->tp_descr_get != nullptr &&
      !PyFunction_Check(member->value.ptr())) {
    return std::nullopt;
  }
  if (member || has_own(object.object, name)) return Operand::constant(py::bool_(true));
  const Place place = Place::attribute(object.object, name);
  if (!assumptions_.assigned.contains(place)) {
    settled_.insert(place);
    return Operand::constant(py::bool_(false));
  }
  const VariableIndex index = variable(place, object.names.front() + "." + name, nullptr);
  return Operand::in(out_->value({.op = Op::kIsBound, .index = index}));
}

// A number or the like that a class or a function holds already, as a count of its uses.
void Lowerer::set_shared_attribute(const py::object& owner, const std::string& name,
                                   const Operand& value) {
  const bool is_function = PyFunction_Check(owner.ptr());
  const bool is_class = is_job_class(owner) && kind_of_class(owner) != ClassKind::kEnum &&
                        kind_of_class(owner) != ClassKind::kException &&
                        !is_job_class(py::type::handle_of(owner));
  if (!(is_function || is_class) || is_special(name) || !owner.attr("__dict__").contains(name) ||
      (is_class && (function_ != program_.body || find_member(owner, name)->is_field ||
                    !is_literal(find_member(owner, name)->value)))) {
    throw Unsupported{"an assignment to a class or module"};
  }
  if (is_class) call_helper("require_scalar", {value});  // A function would become a method.
  const Place place =
      is_class ? Place::attribute(owner, name) : Place::in_dict(owner.attr("__dict__"), name);
  outdated_ = outdated_ || !assumptions_.assigned.contains(place);
  write_place(place, name_for_people(owner) + "." + name, value);
}

// What `member` of class `type` is when it is looked up on `self`.
Operand Lowerer::bind_member(const Member& member, const std::string& name, const Operand& self,
                             const py::object& type) {
  const py::object& value = member.value;
  const auto bound = [](const Operand& first, py::object function) {
    return Operand{.form = Form::kBound, .items = {first, Operand::live(std::move(function))}};
  };
  if (PyFunction_Check(value.ptr())) return bound(self, value);
  if (Py_IS_TYPE(value.ptr(), &PyStaticMethod_Type)) return Operand::live(value.attr("__func__"));
  if (Py_IS_TYPE(value.ptr(), &PyClassMethod_Type)) {
    return bound(Operand::live(type), value.attr("__func__"));
  }
  if (is_property(value)) {
    const Scoped site(call_site_, definition(Operand::live(value.attr("fget"))));
    return call(bound(self, value.attr("fget")), {});
  }
  if (Py_TYPE(value.ptr())->tp_descr_get != nullptr) {
    // It gives the instance an attribute of its own.
    const bool is_cached = library_name(py::type::handle_of(value)) == "functools.cached_property";
    throw Unsupported{"the descriptor " + name, is_cached && self.form == Form::kInstance};
  }
  return read_place(Place::attribute(member.owner, name),
                    name_for_people(member.owner) + "." + name);
}

void Lowerer::set_attribute(const Operand& object, const std::string& name, const Operand& value,
                            const Node* site) {
  if (object.form == Form::kLive) return set_shared_attribute(object.object, name, value);
  if (object.form == Form::kError) {
    if (name == "args") throw Unsupported{"an assignment to an exception's args"};
    return set_part_of_error(object, name, value);
  }
  set_attributes_.insert(name);
  if (function_ != program_.body && assumptions_.set_unseen.insert(name).second)
    outdated_ = outdated_ || called_late_.contains(name);
  const auto plain = [&](const Operand& target) {
    out_->effect({.op = Op::kSetAttribute, .arguments = regs({target, value}), .name = name});
    return Operand::none();
  };
  const auto typed = [&](const Operand& target) {
    if (target.form == Form::kLive)
      return set_attribute(target, name, value, site), Operand::none();
    const bool exploded = target.form == Form::kInstance;
    const py::object type = class_of(target);
    const auto member = find_member(type, name);
    if (member && is_property(member->value) && !member->value.attr("fset").is_none()) {
      return call(Operand::live(member->value.attr("fset")), {{target, value}});
    }

    if (is_frozen_class(type) || !takes_attribute(type, name)) {
      throw Unsupported{"an assignment to " + name};
    }
    // A dict's copy has its own, such as `default_factory`.
    if (!exploded || (member && !is_job_class(member->owner))) return plain(target);
    const Place place = Place::attribute(target.object, name);
    if (!has_own(target.object, name)) {
      if (!may_be_born(type, name) || function_ != program_.body ||
          (member && is_of_class(*member, name))) {
        return plain(target);
      }
      outdated_ = outdated_ || !assumptions_.assigned.contains(place);
      note_birth(place);
    }
    write_place(place, target.names.front() + "." + name, value);
    return Operand::none();
  };
  object.form == Form::kInstance ? typed(object) : dispatch(object, name + "=", site, typed, plain);
}

// Calls `typed` for each of the job's classes that the receiver may be of and whose `member`
// matters, and `otherwise` for anything else. For an assignment, `member` ends in "=".
Operand Lowerer::dispatch(const Operand& receiver, const std::string& member, const Node* site,
                          const Typed& typed, const Typed& otherwise) {
  if (receiver.form != Form::kRegister) return otherwise(receiver);
  if (receiver.object) return typed(receiver);
  if (!assumptions_.dispatches_operators && is_operator(member)) return otherwise(receiver);
  CallPath path = here_->path;
  path.insert(path.end(), {site != nullptr ? site : call_site_, step_of_path(member)});
  sites_.push_back({path, function_, receiver.reg, member});
  const auto found = assumptions_.receivers.find(path);
  if (found == assumptions_.receivers.end()) return otherwise(receiver);

  std::vector<py::object> types = found->second.first;
  const Receivers& rest = found->second.second;
  std::erase_if(types, [&](auto& each) { return !PyType_Check(each.ptr()) && !has_number(each); });
  if (is_operator(member) &&
      (operators_dispatched_ += types.size()) >
          (assumptions_.asked.empty() ? kMostOperators : kMostOperators / 4)) {
    assumptions_.dispatches_operators = false;
    outdated_ = true;
  }
  // None has a truth, a text and equality too.
  const bool serves_none =
      among(member, {"__bool__", "__len__", "__eq__", "__ne__", "__str__", "__repr__"});
  if (rest.none && !rest.other && !serves_none) {
    // An operator may yet ask its other side.
    when(compare("is", receiver, Operand::none()),
         [&] { is_operator(member) || member == kOnlyNumbered ? out_->stop("") : fail(); });
  }
  // No register can hold a generator. So the branches only say which was taken.
  const auto gives_generator = [&](const py::object& each) {
    const auto method = find_member(PyType_Check(each.ptr()) ? each : py::type::of(each), member);
    const Node* const node = method ? definition(Operand::live(method->value)) : nullptr;
    return node != nullptr && node->scope->generator;
  };
  const bool puts_off =
      types.size() + rest.other > 1 && std::ranges::any_of(types, gives_generator);
  Operand choice{.form = Form::kChoice, .items = {Operand()}};
  const auto result_of = [&](const Operand& value) {
    if (!puts_off) return value;
    choice.items.push_back(value.form == Form::kGenerator ? value : Operand::in(reg(value)));
    return Operand::constant(py::int_(choice.items.size() - 2));
  };
  const std::function<Operand(size_t)> from = [&](size_t i) {
    // In a register of its own, so that the next question about it leaves these classes out.
    if (i == types.size())
      return result_of(otherwise(is_special(member) ? emit(Op::kMove, {receiver}) : receiver));
    const bool is_class = PyType_Check(types[i].ptr());
    const auto as_this = [&] {
      return result_of(
          typed(is_class ? Operand::in(receiver.reg, types[i])
                         : read_object(types[i], name_for_people(py::type::handle_of(types[i])))));
    };
    if (i + 1 == types.size() && !rest.other) return as_this();
    if (!is_class) {
      const Operand number = Operand::in(out_->constant(plain_value(types[i])));
      return choose(emit(Op::kCompare, {receiver, number}, "is"), as_this,
                    [&] { return from(i + 1); });
    }
    const Operand type = emit(Op::kCallLibrary, {receiver}, "builtins.type");
    return choose(compare("is", type, class_test(Operand::live(types[i]))), as_this,
                  [&] { return from(i + 1); });
  };
  if (puts_off) {
    const Operand place = from(0);
    choice.items[0] = place;
    return choice.items.size() > 1 ? choice : place;
  }
  if (!rest.none || rest.other || !serves_none) return from(0);
  return choose(
      compare("is", receiver, Operand::none()), [&] { return otherwise(Operand::none()); },
      [&] { return from(0); });
}

// Goes through all the attributes that instances have at the loop's entry, or may be given in it.
void Lowerer::check_hidden_members(ClassFlow& flow) {
  if (unhidden_.empty() && draining_methods_.empty()) return;
  const NoteAttribute note = [&](int64_t type, std::string_view name) {
    if (draining_methods_.contains(name)) {
      assumptions_.stored_methods.emplace(name);
      outdated_ = true;
    }
    for (const auto& member : unhidden_) {
      if (member.second != name || member.first != result_.definitions.classes.at(type).ptr())
        continue;
      assumptions_.hidden.insert(member);
      outdated_ = true;
    }
  };
  const auto note_held = [&](const std::optional<HeldShape>& held) {
    if (!held) return;
    for_each_attribute(held->key, note);
    for_each_attribute(held->value, note);
  };
  note_held(result_.lowered.source);
  for (const VariableFacts& facts : result_.lowered.facts) {
    for_each_attribute(facts.value, note);
    note_held(facts.held);
  }
  for (FunctionIndex function = 0; function < program_.functions.size(); ++function) {
    for_each_instruction(program_.functions[function].body, [&](const Instruction& step) {
      for_each_attribute(step.constant, note);
      for (const std::string& name : step.keywords) {
        if (step.op == Op::kMakeObject) note(step.index, name);
      }
      if (step.op != Op::kSetAttribute) return;
      const std::set<uint32_t> types = flow.of(function, step.arguments[0]).first;
      for (const uint32_t type : types) {
        note(type, step.name);
      }
    });
  }
}

Operand Lowerer::super_member(const Node& call, const std::string& name) {
  const auto refused = [] { return Unsupported{"super() here"}; };
  const Nodes given = call.list("args");
  py::object owner;
  Operand self;
  if (given.empty()) {
    const py::object& method = here_->callable;
    const Signature signature = signature_of(*here_->function);
    if (!method || signature.positional == 0) throw refused();
    const py::object cells = method.attr("__code__").attr("co_freevars");
    if (!cells.contains("__class__")) throw refused();
    owner = method.attr("__closure__")[cells.attr("index")("__class__")].attr("cell_contents");
    self = read_name(signature.names.front());
  } else {
    if (given.size() != 2 ||
        read_name("super").object.ptr() != reinterpret_cast<PyObject*>(&PySuper_Type))
      throw refused();
    const Operand after = expression(*given[0]);
    if (after.form != Form::kLive) throw refused();
    owner = after.object;
    self = expression(*given[1]);
  }
  // In a class method it is the class.
  const bool is_class = self.form == Form::kLive && is_job_class(self.object);
  const py::object type = is_class ? self.object : class_of(self);
  const auto member = type ? find_member(type, name, owner) : std::nullopt;
  if (is_class && (!member || !Py_IS_TYPE(member->value.ptr(), &PyClassMethod_Type)))
    throw refused();
  if (member && member->owner.ptr() == reinterpret_cast<PyObject*>(&PyBaseObject_Type) &&
      name == "__init__") {
    return Operand::live(Models::get().helper("do_nothing"));
  }
  if (member && self.form == Form::kError && name == "__init__" && !is_job_class(member->owner))
    return {.form = Form::kBound,
            .items = {self, Operand::live(Models::get().helper("keep_arguments"))}};
  if (!member || !is_job_class(member->owner)) throw Unsupported{"super()." + name};
  return bind_member(*member, name, self, type);
}

}  // namespace chunkwise
