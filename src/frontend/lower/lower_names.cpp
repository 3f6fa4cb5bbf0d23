// Reading and writing names, and putting operands into registers.
#include <algorithm>

#include "frontend/classes.h"
#include "frontend/hooks/models.h"
#include "frontend/lower/lowerer.h"
#include "frontend/remote/stand_in.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"

namespace chunkwise {
namespace {

// A statement may be lowered more than once: a finally clause, or the body of a loop over a
// generator. Then a use after it could not tell which copy's operand to take.
bool has_one_source(const Node& region, const std::string& name) {
  if (count_bindings(region, name) != 1) return false;
  bool safe = true;
  walk(region, [&](const Node& node) {
    if (node.role == "finalbody") safe = safe && !mentions(node, name);
    if (node.kind == Syntax::kFor && &node != &region && count_bindings(node, name) > 0) {
      safe = safe && !read_after(node, name);
    }
    return safe && (&node == &region || !node.scope);
  });
  return safe;
}

// By `del`, or at the end of `except ... as name`.
bool may_be_read_once_deleted(const Node& function, const std::string& name) {
  bool is_deleted = false;
  bool is_used_elsewhere = false;
  walk(function, [&](const Node& node) {
    const bool handles = node.kind == Syntax::kExceptHandler && node.word("name") == name;
    is_deleted |= handles || (node.is_name(name) && node.word("ctx") == "Del");
    is_used_elsewhere |= node.is_name(name);
    return !handles;
  });
  return is_deleted && is_used_elsewhere;
}

bool is_namespace(py::handle object) {
  return std::string_view(Py_TYPE(object.ptr())->tp_name) == "types.SimpleNamespace";
}

bool is_parameter(const Node& function, const std::string& name) {
  const Signature signature = signature_of(function);
  return std::ranges::count(signature.names, name) > 0 || name == signature.rest ||
         name == signature.rest_keywords;
}

// Whether two registers made from it would be as good as one.
bool is_cheap_twice(const Operand& operand) {
  return operand.form == Form::kRegister || operand.form == Form::kConstant;
}

// Once filled, a stand-in is only in the way.
void drop_filled_stand_in(const Place& place) {
  const py::object held = place.get();
  if (!held || !is_stand_in(held)) return;
  const StandIn* const owner = stand_in_behind(held);
  if (owner == nullptr || (owner->remote() && owner->remote()->is_in_driver())) {
    place.set(real_object(held, ""));
  }
}

}  // namespace

Local& Lowerer::local_of(Activation& activation, const std::string& name) {
  const auto [entry, added] = activation.locals.try_emplace(name);
  Local& local = entry->second;
  if (!added) return local;
  const Node& function = *activation.function;
  const Scope& scope = *function.scope;
  const bool only_here = !scope.written_inside.contains(name);
  if (const Node* loop = activation.loop) {
    const bool fresh = count_bindings(*loop, name) > 0 && !read_across_turns(*loop, name);
    const std::optional<Place> place = Place::in_frame(activation.frame, name);
    const bool seen = scope.introspects || scope.escaping.contains(name) ||
                      (place && assumptions_.closed_over.contains(*place)) ||
                      read_after(*loop, name);
    local.single = fresh && only_here && has_one_source(*loop, name);
    if (!name.starts_with('.') && (!fresh || seen)) {
      local.place = place;
      if (!local.place) throw Unsupported{"the variable " + name};
    }
  } else if (is_parameter(function, name)) {
    local.single = count_bindings(function, name) == 0;
  } else if (read_before_assigned(function, name)) {
    local.bound = out_->new_register();
  } else {
    local.single = only_here && has_one_source(function, name);
  }
  if (may_be_read_once_deleted(function, name)) {
    local.single = false;
    if (!local.place && local.bound == kNoRegister) local.bound = out_->new_register();
  }
  if (!local.single && !local.place) local.reg = out_->new_register();
  return local;
}

// An inlined call starts with no locals, whatever an earlier call left in the registers.
void Lowerer::declare_locals(Activation& activation) {
  for (const std::string& name : activation.function->scope->locals) {
    const Local& local = local_of(activation, name);
    if (local.bound != kNoRegister) out_->move(local.bound, out_->constant(Value::boolean(false)));
  }
}

// Without a local, the activation is the one whose free variables and globals apply.
std::pair<Activation*, Local*> Lowerer::find_local(const std::string& name) {
  const Node* owner = owner_of(name, *here_->function);
  Activation* activation = here_;
  while (activation->parent != nullptr && (owner == nullptr || activation->function != owner)) {
    const auto captured = activation->locals.find(name);
    if (owner != nullptr && activation->function == nullptr &&
        captured != activation->locals.end()) {
      return {activation, &captured->second};
    }
    activation = activation->parent;
  }
  if (activation->function != owner) return {activation, nullptr};
  return {activation, &local_of(*activation, name)};
}

Place Lowerer::outer_place(const Activation& activation, const std::string& name) {
  if (owner_of(name, *here_->function) == nullptr) return Place::in_dict(activation.globals, name);
  if (activation.frame) {
    if (auto place = Place::in_frame(activation.frame, name)) return *place;
    throw Unsupported{"the variable " + name};
  }
  const py::object position =
      activation.callable.attr("__code__").attr("co_freevars").attr("index")(name);
  return Place::in_cell(activation.callable.attr("__closure__")[position]);
}

Operand Lowerer::read_name(const std::string& name) {
  const auto [activation, local] = find_local(name);
  if (local == nullptr && activation->look_up) return activation->look_up(name);
  if (local == nullptr) {
    const Place place = outer_place(*activation, name);
    if (place.get() || owner_of(name, *here_->function) != nullptr ||
        assumptions_.assigned.contains(place)) {
      return read_place(place, name);
    }
    settled_.insert(place);
    const py::object built_in = Place::in_dict(activation->builtins, name).get();
    if (!built_in) throw Unsupported{"the undefined name " + name};
    return read_object(built_in, name);
  }
  if (local->single && local->operand) return *local->operand;
  if (local->place) return read_place(*local->place, name, activation);
  if (local->single) throw Unsupported{"a read of " + name + " before it is assigned"};
  if (local->bound != kNoRegister) out_->branch(local->bound, {}, [&] { fail(); });
  return Operand::in(out_->value({.op = Op::kMove, .arguments = {local->reg}}));
}

void Lowerer::write_name(const std::string& name, const Operand& value) {
  const auto [activation, local] = find_local(name);
  if (local == nullptr) return write_place(outer_place(*activation, name), name, value);
  if (activation->function == nullptr) throw Unsupported{"a closure that assigns " + name};
  assign_local(*activation, name, value);
}

void Lowerer::assign_local(Activation& activation, const std::string& name, const Operand& value) {
  Local& local = local_of(activation, name);
  if (local.single) {
    local.operand = value;
    if (value.form == Form::kTuple && std::ranges::all_of(value.items, is_cheap_twice)) {
      local.operand->reg = reg(value);
    }
  }
  if (local.place) {
    write_place(*local.place, name, local.single ? *local.operand : value, &activation);
  } else if (!local.single) {
    out_->move(local.reg, reg(value));
    if (local.bound != kNoRegister) out_->move(local.bound, out_->constant(Value::boolean(true)));
  }
}

void Lowerer::delete_name(const std::string& name) {
  const auto [activation, local] = find_local(name);
  if (local != nullptr && !local->place) {
    if (local->bound != kNoRegister)
      out_->move(local->bound, out_->constant(Value::boolean(false)));
    return;
  }
  const Place place = local != nullptr ? *local->place : outer_place(*activation, name);
  assumptions_.assigned.insert(place);
  out_->effect(
      {.op = Op::kStore, .index = variable(place, name, local != nullptr ? activation : nullptr)});
}

VariableIndex Lowerer::variable(const Place& place, const std::string& name,
                                const Activation* frame) {
  const auto index =
      static_cast<VariableIndex>(std::ranges::find(result_.places, place) - result_.places.begin());
  if (index == result_.places.size()) {
    drop_filled_stand_in(place);
    result_.places.push_back(place);
    program_.variables.push_back({.name = name});
    origins_.push_back({.frame = frame});
  }
  origins_[index].innermost = std::min(origins_[index].innermost, level_);
  origins_[index].outermost = std::max(origins_[index].outermost, level_);
  return index;
}

// A container that has several steady names, as one that the job's objects share does, is one
// variable.
Place Lowerer::first_name_of(const Place& place) {
  const auto is_steady = [&](const Place& each) { return !assumptions_.assigned.contains(each); };
  const py::object object = is_steady(place) ? place.get() : py::object();
  if (!object || (PyObject_IS_GC(object.ptr()) == 0 && !is_stand_in(object))) return place;
  if (rest_ == nullptr &&
      (is_stand_in(object) || PyTuple_Check(object.ptr()) || PyFrozenSet_Check(object.ptr()))) {
    return place;
  }
  for (const Place& other : result_.places) {
    if (other == place) break;
    if (!is_steady(other) || !other.get().is(object)) continue;
    settled_.insert({place, other});
    return other;
  }
  return place;
}

Operand Lowerer::read_place(const Place& place, const std::string& name, const Activation* frame) {
  drop_filled_stand_in(place);
  const py::object object = assumptions_.assigned.contains(place) ? py::object() : place.get();
  py::object type;
  if (object) {
    const bool is_option = frame != nullptr && Models::get().holds(*frame->function) &&
                           (object.is_none() || PyBool_Check(object.ptr()));
    const bool is_instance = is_job_class(py::type::handle_of(object)) || is_namespace(object);
    const bool is_live = is_code(object) || is_output(object) || PyCode_Check(object.ptr()) ||
                         is_logger(object) || is_generator_of_numbers(object) ||
                         object.ptr() == Py_NotImplemented;
    if (is_option || is_instance || is_live) settled_.insert(place);
    if (is_option) return Operand::constant(object);
    if (is_live) return Operand::live(object);
    if (extends_dict_plainly(py::type::handle_of(object)) && !shares_attributes(object) &&
        !assumptions_.whole.contains(object.ptr())) {
      exploded_.insert(object.ptr());
      return {.form = Form::kInstance, .object = object, .place = place, .names = {name}};
    }
    if (auto copy = is_instance ? std::nullopt : read_copy(object, name)) {
      settled_.insert(place);
      return *copy;
    }
    if (is_table_of_code(object) && !assumptions_.whole.contains(object.ptr())) {
      settled_.insert(place);
      exploded_.insert(object.ptr());
      return {.form = Form::kContainer, .object = object, .names = {name}};
    }
    if (is_instance && !assumptions_.whole.contains(object.ptr()) && may_explode(object)) {
      exploded_.insert(object.ptr());
      return {.form = Form::kInstance, .object = object, .place = place, .names = {name}};
    }
    if (is_job_class(py::type::handle_of(object)) &&
        why_class_not_plain(py::type::handle_of(object)).empty()) {
      type = py::type::of(object);
    }
  }
  Operand loaded = Operand::in(
      out_->value({.op = Op::kLoad, .index = variable(first_name_of(place), name, frame)}),
      std::move(type));
  loaded.place = place;
  return loaded;
}

void Lowerer::write_place(const Place& place, const std::string& name, const Operand& value,
                          const Activation* frame) {
  const Register source = reg(value);
  assumptions_.assigned.insert(place);
  out_->effect({.op = Op::kStore, .arguments = {source}, .index = variable(place, name, frame)});
}

// For a dict of keyword defaults that is built into the program.
void Lowerer::rely_on_defaults(py::handle defaults) {
  if (assumptions_.whole.contains(defaults.ptr()))
    throw Unsupported{"a call of a function whose dict of defaults the loop uses too"};
  exploded_.insert(defaults.ptr());
}

Operand Lowerer::read_object(const py::object& object, const std::string& name) {
  if (object.is_none()) return Operand::none();
  if (is_stand_in(object) && stand_in_behind(object) == nullptr) {
    return read_object(real_object(object, ""), name);
  }
  return read_place(Place::fixed(object), name);
}

// The program is then right for this value alone.
std::optional<py::object> Lowerer::settled_value(const Operand& operand) {
  if (operand.form == Form::kConstant) return operand.object;
  if (!operand.place || assumptions_.assigned.contains(*operand.place)) return std::nullopt;
  py::object value = operand.place->get();
  if (!value) return std::nullopt;
  settled_.insert(*operand.place);
  return value;
}

Value Lowerer::plain_value(py::handle object) {
  try {
    return to_value(object, result_.definitions);
  } catch (const NotPlainData& error) {
    throw Unsupported{error.what()};
  }
}

Register Lowerer::reg(const Operand& operand) {
  if (operand.reg != kNoRegister) return operand.reg;
  switch (operand.form) {
    case Form::kRecord:
      return out_->value({.op = Op::kRecord});
    case Form::kTuple:
      return emit(Op::kMakeTuple, operand.items).reg;
    case Form::kInstance:
      if (has_number(operand.object)) break;
      if (PyDict_Check(operand.object.ptr())) {
        if (const auto copy = read_copy(operand.object, operand.names.front())) return copy->reg;
      }
      [[fallthrough]];
    case Form::kContainer:
      assumptions_.whole.insert(operand.object.ptr());
      return out_->constant(Value::none());
    case Form::kClosure:
      return make_closure(operand, false);
    case Form::kLive:
      if (is_job_class(operand.object)) throw Unsupported{"a class used as a value"};
      if (operand.is_fresh) return sort_key(operand);
      if (operating_ && operand.object.ptr() == Py_NotImplemented)
        throw Unsupported{"NotImplemented used as a value"};
      [[fallthrough]];
    case Form::kConstant:
      break;
    case Form::kGenerator:
      reconsider(operand);
      throw Unsupported{"a generator that is stored, or passed to this function"};
    case Form::kError:
      if (definition(Operand::live(find_member(operand.object, "__init__")->value)) != nullptr)
        throw Unsupported{"an exception that is kept, whose class has its own __init__"};
      outdated_ |= assumptions_.keeping_handlers.insert(operand.node).second;
      throw Unsupported{"an exception that is kept"};
    case Form::kChoice:
      throw Unsupported{"a method or a class from a table, used as a value"};
    case Form::kStructTime:
      throw Unsupported{"a struct_time that is kept, or used as a tuple"};
    default:
      throw Unsupported{"a method or **keywords used as a value"};
  }
  Value value = plain_value(operand.object);
  if (value.kind() != Kind::kFunction) return out_->constant(std::move(value));
  passed_functions_.push_back(operand.object.ptr());
  return out_->value({.op = Op::kMakeFunction, .index = static_cast<uint32_t>(value.number())});
}

std::vector<Register> Lowerer::regs(const std::vector<Operand>& operands) {
  std::vector<Register> registers;
  for (const Operand& operand : operands) {
    registers.push_back(reg(operand));
  }
  return registers;
}

}  // namespace chunkwise
