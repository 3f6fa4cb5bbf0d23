// What the job's classes do behind syntax and library calls: containers' methods, enums, and the
// conversions of named tuples and dataclasses.
#include "frontend/classes.h"
#include "frontend/lower/lowerer.h"
#include "program/operations.h"

namespace chunkwise {

// Inlines the receiver's special method, where it has one. `finish` is given what that returns.
Operand Lowerer::special_method(const Operand& receiver, const std::string& name,
                                const std::vector<Operand>& rest, const Typed& finish,
                                const Typed& otherwise) {
  const auto typed = [&](const Operand& object) {
    const bool exploded = object.form == Form::kInstance;
    const auto member = find_member(exploded ? py::type::of(object.object) : object.object, name);
    if (!member || definition(Operand::live(member->value)) == nullptr) return otherwise(object);
    Arguments arguments{rest};
    arguments.prepend(object);
    return finish(call_function(Operand::live(member->value), std::move(arguments)));
  };
  if (receiver.form == Form::kInstance) return typed(receiver);
  return dispatch(receiver, name, nullptr, typed, otherwise);
}

// What the job's `__iter__` returns. Anything that lacks one goes to `otherwise`.
Operand Lowerer::own_iterator(const Operand& iterable, const Typed& otherwise) {
  const auto checked = [&](const Operand& iterator) {
    if (iterator.form == Form::kGenerator || iterator.is_iterator) return iterator;
    throw Unsupported{"an __iter__ that neither yields nor returns iter(...)"};
  };
  return special_method(iterable, "__iter__", {}, checked, otherwise);
}

Operand Lowerer::length(const Operand& container) {
  // The check of the result may stop, which only the loop's body can.
  if (function_ != program_.body) return emit(Op::kCallLibrary, {container}, "builtins.len");
  return special_method(
      container, "__len__", {},
      [&](const Operand& result) { return call_helper("checked_length", {result}); },
      [&](const Operand& plain) { return emit(Op::kCallLibrary, {plain}, "builtins.len"); });
}

Operand Lowerer::membership(const std::string& relation, const Operand& item,
                            const Operand& container) {
  return special_method(
      container, "__contains__", {item},
      [&](const Operand& result) {
        return emit(Op::kUnary, {result}, relation == Operation::kIn ? "bool" : "not");
      },
      [&](const Operand& plain) { return emit(Op::kCompare, {item, plain}, relation); });
}

Operand Lowerer::get_item(const Operand& container, const Operand& index) {
  return special_method(container, "__getitem__", {index}, std::identity(),
                        [&](const Operand& plain) { return emit(Op::kGetItem, {plain, index}); });
}

void Lowerer::set_item(const Operand& container, const Operand& index, const Operand& value) {
  special_method(container, "__setitem__", {index, value}, std::identity(),
                 [&](const Operand& plain) {
                   out_->effect({.op = Op::kSetItem, .arguments = regs({plain, index, value})});
                   return Operand::none();
                 });
}

Operand Lowerer::enum_member(py::handle member) {
  return Operand::in(out_->constant(plain_value(member)), py::type::of(member));
}

// The class itself is called only for a value that it may lack.
Operand Lowerer::enum_by_value(const py::object& type, const Operand& value) {
  const Operand members = read_object(type.attr("_value2member_map_"), name_for_people(type));
  Operand found;
  stop_on("builtins.TypeError", [&] { found = emit(Op::kCallMethod, {members, value}, "get"); });
  if (has_own_missing(type)) {
    when(compare("is", found, Operand::none()),
         [&] { out_->stop("pieces cannot run " + name_for_people(type) + "._missing_"); });
    return Operand::in(found.reg, type);
  }
  const Operand member = choose(
      compare("is", found, Operand::none()),
      [&] { return emit(Op::kCall, {class_test(Operand::live(type)), value}); },
      [&] { return found; });
  return Operand::in(member.reg, type);
}

// Pieces know only a member's name and value, so its other attributes are looked up by its name.
Operand Lowerer::enum_attribute(const Operand& member, const std::string& name) {
  py::dict values;
  for (py::handle each : member.object) {
    values[each.attr("_name_")] = each.attr(name.c_str());
  }
  return emit(Op::kGetItem, {read_object(values, name), emit(Op::kGetAttribute, {member}, "name")});
}

// Of a named tuple, or of a dataclass whose fields are `flat`.
Operand Lowerer::fields_as_dict(const Operand& object, bool flat) {
  std::vector<Operand> entries;
  for (const FieldOfClass& field : fields_of(object.object)) {
    entries.push_back(Operand::constant(py::str(field.name)));
    entries.push_back(attribute(object, field.name, nullptr));
    if (flat) call_helper("require_fixed_part", {entries.back()});
  }
  return emit(Op::kMakeDict, entries);
}

}  // namespace chunkwise
