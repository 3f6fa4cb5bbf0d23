// What the lowering needs to know of the job's own classes.
#pragma once

#include <optional>
#include <string>

#include "frontend/source/source.h"
#include "program/program.h"

namespace chunkwise {

bool is_job_class(py::handle type);

bool is_special(std::string_view name);  // As __eq__ is.

// Whether the object is a function, a class, a module or another that is lowered by what it is.
bool is_code(py::handle object);

// Whether it is calendar.day_name or the like, which computes its items.
bool is_list_of_names(py::handle object);

bool is_job_enum(py::handle type);

// Whether it is an enum.Flag.
bool is_flags(py::handle type);

// Whether it is a special method that Python may call on an instance which has been made.
bool is_hook(std::string_view name);

// Whether it is a hook that only copying and pickling call.
bool is_copy_hook(std::string_view name);

// Whether isinstance() could find an instance of a class that does not derive from it.
bool has_virtual_subclasses(py::handle type);

bool is_frozen_class(py::handle type);  // A dataclass that is.
bool has_dict(py::handle type);         // Whether its instances take any attribute.

// Whether assigning the attribute only stores it in the instance.
bool takes_attribute(py::handle type, const std::string& name);

// Whether `type` is an enum, and this attribute of any member is the member of that name.
bool names_enum_member(py::handle type, const std::string& name);

// Whether `type` is an enum whose members have an attribute of this name, beside name and value.
bool has_member_attribute(py::handle type, const std::string& name);

ClassKind kind_of_class(py::handle type);

// What a class, or a base after `after` in its order, defines under `name`. A method of the
// library's that has a model (models/methods.py) is that model, and the class's own.
struct Member {
  py::object owner;
  py::object value;
  bool is_field = false;  // It is only the default of a dataclass's field.
};
std::optional<Member> find_member(py::handle type, const std::string& name, py::handle after = {});

// Whether a member is a function, a property or the like, as opposed to data or a slot.
bool is_behaviour(py::handle member);

// Whether looking `member` up on an instance needs more than the instance and Class::constants.
bool needs_class(const Member& member);

// Whether the object is a scalar, or a tuple or frozenset of such.
bool is_literal(py::handle object);

// What an attrgetter or itemgetter was made with.
py::tuple keys_of_getter(py::handle getter);

// Why instances of `type` cannot be treated as their attributes and methods; else empty.
std::string why_not_plain(py::handle type, const JobSource& source);

// One field of a generated constructor.
struct FieldOfClass {
  std::string name;
  bool by_position = true;
  bool by_name = true;
  py::object value;    // Its default, if any,
  py::object factory;  // or what makes that.
  bool is_compared = true;
};
std::vector<FieldOfClass> fields_of(py::handle type);

bool has_init_variables(py::handle type);  // As a dataclass with an InitVar has.

// All but its bases, methods and constants.
Class outline_of(py::handle type);

// Empty for any other class.
py::list members_of_enum(py::handle type);
// Whether the job says what becomes of a value that no member has.
bool has_own_missing(py::handle enumeration);
// A bound, static or class method, a property or a partial.
bool wraps_function(py::handle object);

}  // namespace chunkwise
