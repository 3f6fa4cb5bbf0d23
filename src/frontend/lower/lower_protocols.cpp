// What the job's classes do behind syntax and library calls: containers' methods, enums, and the
// conversions of named tuples and dataclasses.
#include "frontend/classes.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/lower/lowerer.h"
#include "program/operations.h"

namespace chunkwise {

// The one way to a special method. `use` is given the method and the receiver, for each class that
// the receiver may be of, that has the method, and that is `usable`. All else goes to `otherwise`.
Operand Lowerer::with_method(const Operand& receiver, const std::string& name, const Usable& usable,
                             const std::function<Operand(const Operand&, const Operand&)>& use,
                             const Typed& otherwise) {
  const auto typed = [&](const Operand& object) {
    if (object.form == Form::kLive) return use(object, object);  // A numbered function is called.
    const auto member = find_member(class_of(object), name);
    const Operand method = member ? Operand::live(member->value) : Operand::none();
    const bool has_it = definition(method) != nullptr && (!usable || usable(class_of(object)));
    return has_it ? use(method, object) : otherwise(object);
  };
  if (receiver.form == Form::kInstance || receiver.form == Form::kError) return typed(receiver);
  return dispatch(receiver, name, nullptr, typed, otherwise);
}

// Inlines the receiver's special method, where it has one. `finish` is given what that returns.
Operand Lowerer::special_method(const Operand& receiver, const std::string& name,
                                const std::vector<Operand>& rest, const Typed& finish,
                                const Typed& otherwise) {
  const auto inlined = [&](const Operand& method, const Operand& self) {
    Arguments arguments{rest};
    arguments.prepend(self);
    return finish(call_function(method, std::move(arguments)));
  };
  return with_method(receiver, name, {}, inlined, otherwise);
}

// Python raises, or converts, if a special method returns anything else.
Operand Lowerer::checked_as(const Operand& result, const char* type) {
  const Operand wanted = Operand::live(library_object(type));
  require(*call_intrinsic("builtins.isinstance", {{result, wanted}}), {Op::kStop});
  if (std::string_view(type) != "builtins.bool")
    when(call_helper("is_subclassed", {result}), [&] { out_->stop(""); });
  return result;
}

// An operand that is as true as `value`, and that asks none of the job's objects.
Operand Lowerer::truth(const Operand& value) {
  const auto known = [](bool is_true) { return Operand::constant(py::bool_(is_true)); };
  if (value.form == Form::kTuple) return known(!value.items.empty());
  if (value.form == Form::kContainer) return known(py::len(value.object) > 0);
  if (value.form == Form::kChoice) {
    return for_each_choice(
        value, [&](const Operand& each) { return emit(Op::kUnary, {truth(each)}, "bool"); });
  }
  if (value.form == Form::kRecord || value.form == Form::kClosure || value.form == Form::kBound)
    return known(true);
  if (value.form == Form::kLive && !find_member(py::type::handle_of(value.object), "__bool__") &&
      !find_member(py::type::handle_of(value.object), "__len__")) {
    return known(true);
  }
  if (value.form == Form::kInstance && !find_member(class_of(value), "__bool__") &&
      !find_member(class_of(value), "__len__")) {
    return known(true);
  }
  if (function_ != program_.body) return value;
  // Where the paths meet, each gives a bool.
  const auto as_bool = [&](const Operand& plain) {
    if (plain.form == Form::kConstant) return known(py::bool_(plain.object));
    return plain.reg == value.reg ? plain : emit(Op::kUnary, {plain}, "bool");
  };
  const auto by_length = [&](const Operand& object) {
    return with_method(
        object, "__len__", [](py::handle type) { return !find_member(type, "__bool__"); },
        [&](const Operand&, const Operand& self) {
          return emit(Op::kUnary, {length(self)}, "bool");
        },
        as_bool);
  };
  return special_method(
      value, "__bool__", {},
      [&](const Operand& result) { return checked_as(result, "builtins.bool"); }, by_length);
}

// `conversion` is "s", "r", or empty for format() without a specification.
Operand Lowerer::as_text(const Operand& value, const std::string& conversion,
                         const Typed& otherwise) {
  if (function_ != program_.body) return otherwise(value);
  const auto by = [&](const Operand& object, const std::string& name, const Typed& rest) {
    const auto usable = [&](py::handle type) {
      const auto is_default = [&](const char* hook) {
        return find_member(type, hook)->owner.is(library_object("builtins.object"));
      };
      return (!conversion.empty() || is_default("__format__")) &&
             (conversion == "r" || name == "__str__" || is_default("__str__"));
    };
    const auto inlined = [&](const Operand& method, const Operand& self) {
      return checked_as(call_function(method, {{self}}), "builtins.str");
    };
    return with_method(object, name, usable, inlined, rest);
  };
  const Typed by_repr = [&](const Operand& object) {
    const bool is_message = object.form == Form::kError && conversion != "r" &&
                            !is_job_class(find_member(object.object, "__format__")->owner);
    return is_message ? message_of(object) : by(object, "__repr__", otherwise);
  };
  return conversion == "r" ? by_repr(value) : by(value, "__str__", by_repr);
}

// The library's functions that ask their first argument. One that goes through it is given the
// object's iterator, and is then called as usual.
std::optional<Operand> Lowerer::call_of_protocol(const std::string& name, Arguments& arguments) {
  static const Names walkers = {
      "builtins.all",   "builtins.any", "builtins.enumerate", "builtins.iter",    "builtins.list",
      "builtins.max",   "builtins.min", "builtins.set",       "builtins.sorted",  "builtins.sum",
      "builtins.tuple", "math.fsum",    "statistics.mean",    "statistics.median"};
  if (arguments.positional.size() != 1) return std::nullopt;
  Operand& first = arguments.positional.front();
  if (first.form != Form::kRegister && !class_of(first)) return std::nullopt;
  // The others make room for the items first.
  static const Names only_walk = {"builtins.all",  "builtins.any", "builtins.enumerate",
                                  "builtins.iter", "builtins.max", "builtins.min",
                                  "builtins.set",  "builtins.sum", "math.fsum"};
  if (walkers.contains(name) && !only_walk.contains(name)) ask_length(first);
  if (walkers.contains(name)) first = own_iterator(first, std::identity());
  if (!arguments.names.empty()) return std::nullopt;
  const auto plain = [&](const Operand& value) { return emit(Op::kCallLibrary, {value}, name); };
  if (name == Operation::kBool) return plain(truth(first));
  if (name == Operation::kStr) return as_text(first, "s", plain);
  if (name == Operation::kRepr) return as_text(first, "r", plain);
  if (name == Operation::kAbs) return special_method(first, "__abs__", {}, std::identity(), plain);
  if (name != Operation::kFloat || function_ != program_.body) return std::nullopt;
  return special_method(
      first, "__float__", {},
      [&](const Operand& result) { return checked_as(result, "builtins.float"); }, plain);
}

// What the job's `__iter__` returns. Anything that lacks one goes to `otherwise`.
Operand Lowerer::own_iterator(const Operand& iterable, const Typed& otherwise) {
  const auto checked = [&](const Operand& iterator) {
    if (iterator.form == Form::kGenerator || iterator.is_iterator) return iterator;
    throw Unsupported{"an __iter__ that neither yields nor returns iter(...)"};
  };
  const Scoped walked(walks_result_, true);
  return special_method(iterable, "__iter__", {}, checked, otherwise);
}

Operand Lowerer::length(const Operand& container) {
  const auto plain = [&](const Operand& value) {
    return Operand{.reg = emit(Op::kCallLibrary, {value}, "builtins.len").reg, .is_length = true};
  };
  // The check of the result may stop, which only the loop's body can.
  if (function_ != program_.body) return plain(container);
  const auto checked = [&](const Operand& result) {
    return result.is_length ? result : call_helper("checked_length", {result});
  };
  return special_method(container, "__len__", {}, checked, plain);
}

// As list() does before it goes through an object. The driver runs a record at which that fails.
void Lowerer::ask_length(const Operand& iterable) {
  const auto ask = [&](const Operand&, const Operand& self) {
    stop_on("builtins.BaseException", [&] { call_helper("require_room", {length(self)}); });
    return Operand::none();
  };
  with_method(iterable, "__len__", {}, ask, [](const Operand&) { return Operand::none(); });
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
  const auto plain = [&](const Operand& object) { return emit(Op::kGetItem, {object, index}); };
  if (container.form == Form::kInstance && PyDict_Check(container.object.ptr())) {
    const auto unless_present = [&](const Operand& missing, const Operand& self) {
      return choose(
          emit(Op::kCompare, {index, self}, "in"), [&] { return plain(self); },
          [&] { return call_function(missing, {{self, index}}); });
    };
    return with_method(container, "__missing__", {}, unless_present, plain);
  }
  return special_method(container, "__getitem__", {index}, std::identity(), plain);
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
  plain_value(type);
  py::object by_value = type.attr("_value2member_map_");
  if (is_flags(type)) {
    constexpr const char* kCombinations = "<combinations of flags>";
    if (current_run().banned.contains(kCombinations)) throw Unsupported{"a combination of flags"};
    const py::cpp_function give_up([] {
      for_python([]() -> py::object { give_up_model(kCombinations); });
      throw py::error_already_set();
    });
    py::object& combinations = assumptions_.flags[type.ptr()];
    if (!combinations) combinations = Models::get().helper("combine_flags")(type, give_up);
    by_value = combinations;
    checked_as(value, "builtins.int");
    // An empty combination keeps the value that first asks for it.
    if (!py::list(type.attr("__members__").attr("values")()).contains(by_value[py::int_(0)]))
      when(compare("is", value, Operand::constant(py::bool_(false))), [&] { out_->stop(""); });
  }
  const Operand members = read_object(by_value, name_for_people(type));
  Operand found;
  stop_on("builtins.TypeError", [&] { found = emit(Op::kCallMethod, {members, value}, "get"); });
  if (has_own_missing(type) || is_flags(type)) {
    when(compare("is", found, Operand::none()), [&] {
      out_->stop(is_flags(type) ? "" : "pieces cannot run " + name_for_people(type) + "._missing_");
    });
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
