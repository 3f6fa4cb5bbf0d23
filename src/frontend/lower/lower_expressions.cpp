// Expressions, but for calls and attributes.
#include <algorithm>
#include <map>

#include "base/text.h"
#include "cpython/packages.h"
#include "frontend/classes.h"
#include "frontend/hooks/models.h"
#include "frontend/interrupt.h"
#include "frontend/lower/lowerer.h"
#include "frontend/source/scopes.h"
#include "frontend/text_of.h"
#include "frontend/uses/sequence_uses.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

bool is_constant(const Operand& operand) {
  return operand.form == Form::kConstant;
}

bool is_number(const Operand& operand) {
  return is_constant(operand) &&
         (PyLong_Check(operand.object.ptr()) || PyFloat_Check(operand.object.ptr()));
}

py::tuple constants_of(const std::vector<Operand>& operands) {
  py::tuple objects(operands.size());
  for (size_t i = 0; i < operands.size(); ++i) {
    objects[i] = operands[i].object;
  }
  return objects;
}

// `left is right`, where that is known already.
std::optional<bool> known_identity(const Operand& left, const Operand& right) {
  if (left.form == Form::kRegister || right.form == Form::kRegister) return std::nullopt;
  if (left.form == right.form && (left.form == Form::kLive || left.form == Form::kInstance))
    return left.object.is(right.object);
  if (!is_constant(right) || !right.object.is_none()) return std::nullopt;
  return is_constant(left) && left.object.is_none();
}

Covered coverage_of(const Operand& value) {
  Covered how = Covered::kNamedParts;
  if (value.form == Form::kRegister || value.form == Form::kConstant ||
      value.form == Form::kRecord || value.form == Form::kTuple) {
    how = Covered::kWhole;
  } else if (value.form == Form::kLive && !PyType_Check(value.object.ptr()) &&
             !PyModule_Check(value.object.ptr())) {
    how = Covered::kWhatItRan;
  }
  for (const Operand& item : value.items) {
    how = std::max(how, coverage_of(item));
  }
  return how;
}

bool yields_bool(const Node& node) {
  return node.kind == Syntax::kCompare ||
         (node.kind == Syntax::kUnaryOp && node.word("op") == "Not");
}

bool is_union_for_isinstance(const Node& node) {
  if (node.kind != Syntax::kBinOp || node.word("op") != "BitOr") return false;
  const Node& user = *node.parent;
  return user.kind == Syntax::kCall
             ? user.at("func").is_name("isinstance") && &node != user.child("args")
             : is_union_for_isinstance(user);
}

// Whether CPython's compiler keeps the display's members as a frozenset.
bool is_folded_set(const Node& display) {
  static const std::set<Syntax> kFolded = {Syntax::kConstant, Syntax::kUnaryOp, Syntax::kBinOp,
                                           Syntax::kTuple, Syntax::kSubscript};
  bool folded = display.list("elts").size() > 2 || display.role == "iter";
  walk(display, [&](const Node& node) {
    return folded = folded && (&node == &display || kFolded.contains(node.kind));
  });
  return folded;
}

// The constants of `code` and of its inner code that are written as `members` are, in some order.
void find_frozensets(py::handle code, const py::set& members, std::vector<py::object>& found) {
  for (py::handle constant : code.attr("co_consts")) {
    if (PyCode_Check(constant.ptr())) find_frozensets(constant, members, found);
    if (!PyFrozenSet_CheckExact(constant.ptr())) continue;
    py::set written;
    std::for_each(constant.begin(), constant.end(),
                  [&](py::handle item) { written.add(py::repr(item)); });
    if (written.equal(members)) found.push_back(py::reinterpret_borrow<py::object>(constant));
  }
}

}  // namespace

const std::string& Lowerer::symbol_of(const std::string& operation) {
  static const std::map<std::string, std::string> symbols = {
      {"Add", "+"},   {"Sub", "-"},    {"Mult", "*"},       {"Div", "/"},     {"FloorDiv", "//"},
      {"Mod", "%"},   {"Pow", "**"},   {"LShift", "<<"},    {"RShift", ">>"}, {"BitAnd", "&"},
      {"BitOr", "|"}, {"BitXor", "^"}, {"USub", "-"},       {"UAdd", "+"},    {"Invert", "~"},
      {"Eq", "=="},   {"NotEq", "!="}, {"Lt", "<"},         {"LtE", "<="},    {"Gt", ">"},
      {"GtE", ">="},  {"Is", "is"},    {"IsNot", "is not"}, {"In", "in"},     {"NotIn", "not in"}};
  const auto found = symbols.find(operation);
  if (found == symbols.end()) throw Unsupported{"the @ operator"};
  return found->second;
}

Operand Lowerer::emit(Op op, const std::vector<Operand>& arguments, std::string name) {
  return Operand::in(
      out_->value({.op = op, .arguments = regs(arguments), .name = std::move(name)}));
}

void Lowerer::cover(const Node& node, Covered how) {
  if (!out_->reachable()) return;
  Covered& known = result_.covered[{level_, &node}];
  known = std::max(known, how);
}

Operand Lowerer::expression(const Node& node) {
  Operand value = expression_by_kind(node);
  cover(node, coverage_of(value));
  return value;
}

Operand Lowerer::expression_by_kind(const Node& node) {
  const auto optional = [&](const char* field) {
    return node.child(field) != nullptr ? expression(node.at(field)) : Operand::none();
  };
  switch (node.kind) {
    case Syntax::kConstant:
      return Operand::constant(node.constant);
    case Syntax::kName:
      return read_name(node.word("id"));
    case Syntax::kAttribute:
      return attribute(expression(node.at("value")), node.word("attr"), &node);
    case Syntax::kSubscript: {
      const Scoped site(call_site_, &node);
      const Operand container = expression(node.at("value"));
      return subscript(container, expression(node.at("slice")));
    }
    case Syntax::kSlice:
      return emit(Op::kMakeSlice, {optional("lower"), optional("upper"), optional("step")});
    case Syntax::kCall:
      return call_expression(node);
    case Syntax::kBinOp:
      return binary(node);
    case Syntax::kUnaryOp:
      return unary(node);
    case Syntax::kBoolOp:
      return short_circuit(node.list("values"), node.word("op") == "And", false);
    case Syntax::kCompare:
      return comparisons(node, expression(node.at("left")), 0);
    case Syntax::kIfExp:
      return choose(
          condition(node.at("test")), [&] { return expression(node.at("body")); },
          [&] { return expression(node.at("orelse")); });
    case Syntax::kNamedExpr: {
      Operand value = expression(node.at("value"));
      assign(node.at("target"), value);
      return value;
    }
    case Syntax::kTuple:
    case Syntax::kList:
    case Syntax::kSet:
      return sequence(node);
    case Syntax::kDict:
      return dictionary(node);
    case Syntax::kJoinedStr:
    case Syntax::kFormattedValue:
      return formatted(node);
    case Syntax::kLambda:
      return closure(node);
    default:
      if (node.is_comprehension()) return comprehension(node);
      throw Unsupported{"a yield or await that has a value"};
  }
}

// An operand with the truth of the expression.
Operand Lowerer::condition(const Node& node) {
  if (node.kind == Syntax::kBoolOp) {
    return short_circuit(node.list("values"), node.word("op") == "And", true);
  }
  const Operand value = expression(node);
  const Scoped site(call_site_, &node);
  return truth(value);
}

Operand Lowerer::choose(const Operand& test, const std::function<Operand()>& then,
                        const std::function<Operand()>& otherwise) {
  if (is_constant(test)) return PyObject_IsTrue(test.object.ptr()) == 1 ? then() : otherwise();
  const Register result = out_->new_register();
  when(
      test, [&] { out_->move(result, reg(then())); },
      [&] { out_->move(result, reg(otherwise())); });
  return Operand::in(result);
}

// As a condition the result is a bool, so that one register does not mix unrelated types.
Operand Lowerer::short_circuit(Nodes values, bool conjunction, bool as_condition) {
  const Node& node = *values.front();
  Operand first = as_condition ? condition(node) : expression(node);
  if (values.size() == 1) {
    const bool done = !as_condition || yields_bool(node) || node.kind == Syntax::kBoolOp;
    return done || is_constant(first) ? first : emit(Op::kUnary, {first}, "bool");
  }
  const std::function<Operand()> rest = [&] {
    return short_circuit(values.subspan(1), conjunction, as_condition);
  };
  const std::function<Operand()> settled = [&] {
    return as_condition ? Operand::constant(py::bool_(!conjunction)) : first;
  };
  const Operand test = [&] {
    const Scoped site(call_site_, &node);
    return as_condition ? first : truth(first);
  }();
  return choose(test, conjunction ? rest : settled, conjunction ? settled : rest);
}

// CPython compiles `"%s %r" % (a, b)` as an f-string, so it has a's text before it evaluates b.
std::optional<Operand> Lowerer::percent_as_fstring(const Node& node) {
  const py::object& format = node.at("left").constant;
  const Nodes items = node.at("right").list("elts");
  if (node.word("op") != "Mod" || node.at("left").kind != Syntax::kConstant ||
      !PyUnicode_Check(format.ptr()) || node.at("right").kind != Syntax::kTuple ||
      items.size() < 2 || std::ranges::count(items, Syntax::kStarred, &Node::kind) > 0) {
    return std::nullopt;
  }
  bool calls = false;
  for (const Node* item : items.subspan(1)) {
    walk(*item, [&](const Node& part) { return !(calls = calls || part.kind == Syntax::kCall); });
  }
  if (!calls) return std::nullopt;
  const py::module_ re = py::module_::import("re");
  constexpr const char* kField = R"((%%)|(%[-+ #0]*[0-9]{0,2}(?:\.[0-9]{0,2})?)([sra])|(%))";
  std::vector<std::string> conversions;
  for (const py::handle field : re.attr("findall")(kField, format)) {
    if (py::len(field[py::int_(3)]) > 0) return std::nullopt;
    if (py::len(field[py::int_(2)]) > 0)
      conversions.push_back(field[py::int_(2)].cast<std::string>());
  }
  if (conversions.size() != items.size()) return std::nullopt;
  std::vector<Operand> texts;
  for (size_t i = 0; i < items.size(); ++i) {
    texts.push_back(
        emit(Op::kFormat, {expression(*items[i]), Operand::constant(py::str())}, conversions[i]));
  }
  const py::cpp_function as_text([](py::handle field) -> py::object {
    const py::object start = field[py::int_(2)];
    return start.is_none() ? field[py::int_(0)] : start + py::str("s");
  });
  return emit(Op::kBinary,
              {Operand::constant(re.attr("sub")(kField, as_text, format)),
               Operand::tuple(std::move(texts))},
              "%");
}

Operand Lowerer::binary(const Node& node) {
  if (auto text = percent_as_fstring(node)) return *text;
  std::vector<Operand> sides = {expression(node.at("left")), expression(node.at("right"))};
  const auto is_class = [](const Operand& side) {
    return side.form == Form::kLive ? PyType_Check(side.object.ptr())
                                    : side.form == Form::kTuple && side.node != nullptr;
  };
  if (node.word("op") == "MatMult" && has_packages())
    return emit(Op::kCallLibrary, sides, "_packages.matmul");
  if (!is_union_for_isinstance(node) || !is_class(sides[0])) {
    const Scoped site(call_site_, &node);
    return operate(Op::kBinary, symbol_of(node.word("op")), sides[0], sides[1]);
  }
  if (is_constant(sides[1]) && sides[1].object.is_none())
    sides[1] = Operand::live(py::type::of(py::none()));
  if (!is_class(sides[1])) throw Unsupported{"this union of classes"};
  return {.form = Form::kTuple, .items = std::move(sides), .node = &node};
}

Operand Lowerer::unary(const Node& node) {
  if (node.word("op") == "Not") {
    const Operand truth = condition(node.at("operand"));
    if (!is_constant(truth)) return emit(Op::kUnary, {truth}, "not");
    return Operand::constant(py::bool_(PyObject_Not(truth.object.ptr()) == 1));
  }
  const Operand operand = expression(node.at("operand"));
  if (is_number(operand) && node.word("op") == "USub") return Operand::constant(-operand.object);
  const Scoped site(call_site_, &node);
  return operate(symbol_of(node.word("op")), operand);
}

Operand Lowerer::comparisons(const Node& node, const Operand& left, size_t first) {
  const Operand right = expression(*node.list("comparators")[first]);
  const Scoped site(call_site_, node.list("comparators")[first]);
  Operand result = compare(symbol_of(node.words("ops")[first]), left, right);
  if (first + 1 == node.words("ops").size()) return result;
  return choose(
      result, [&] { return comparisons(node, right, first + 1); }, [&] { return result; });
}

Operand Lowerer::compare(const std::string& relation, const Operand& left, const Operand& right) {
  if (relation.starts_with("is") && left.form == Form::kChoice) {
    return for_each_choice(left,
                           [&](const Operand& each) { return compare(relation, each, right); });
  }
  if (relation.starts_with("is")) {
    // No register holds it there.
    if (operating_ && left.form != Form::kLive && right.form == Form::kLive &&
        right.object.ptr() == Py_NotImplemented) {
      return Operand::constant(py::bool_(relation != Operation::kIs));
    }
    if (const auto same = known_identity(left, right)) {
      return Operand::constant(py::bool_(*same == (relation == Operation::kIs)));
    }
  }
  const auto is_function = [](const Operand& side) {
    return side.form == Form::kLive && PyFunction_Check(side.object.ptr());
  };
  if ((relation == Operation::kEqual || relation == Operation::kNotEqual) && is_function(left) &&
      is_function(right)) {
    return Operand::constant(
        py::bool_(left.object.is(right.object) == (relation == Operation::kEqual)));
  }
  // A model's check of a constant argument leaves no stop.
  const auto is_int = [](const Operand& side) {
    return is_constant(side) && PyLong_CheckExact(side.object.ptr());
  };
  if (is_int(left) && is_int(right) && here_->function != nullptr &&
      Models::get().holds(*here_->function) && among(relation, {"<", "<=", ">", ">="})) {
    const bool is_strict = relation.size() == 1;
    const bool holds = left.object.equal(right.object)
                           ? !is_strict
                           : (left.object < right.object) == (relation[0] == '<');
    return Operand::constant(py::bool_(holds));
  }
  if (relation.ends_with("in")) return membership(relation, left, right);
  return operate(Op::kCompare, relation, left, right);
}

Operand Lowerer::subscript(const Operand& container, const Operand& index) {
  if (container.form == Form::kTuple && is_constant(index) && PyLong_Check(index.object.ptr())) {
    const auto size = std::ssize(container.items);
    const Py_ssize_t position = PyNumber_AsSsize_t(index.object.ptr(), nullptr);
    if (position >= -size && position < size) return container.items[(position + size) % size];
  }
  if (container.form == Form::kRecord) {
    const auto name = settled_value(index);
    if (name && PyUnicode_CheckExact(name->ptr()) && program_.schema.find(text_of(*name))) {
      return attribute(container, text_of(*name), call_site_);
    }
  }
  if (auto item = known_item(container, index)) return *item;
  if (auto item = choice_in(container, index)) return *item;
  if (container.form != Form::kLive) return get_item(container, index);
  const py::object& live = container.object;
  if (!is_list_of_names(live) && !is_job_enum(live)) throw Unsupported{"a subscript of a class"};
  const py::object items =
      is_job_enum(live) ? py::object(live.attr("_member_map_")) : py::list(live);
  return emit(Op::kGetItem, {read_object(items, name_for_people(live)), index});
}

Operand Lowerer::sequence(const Node& node) {
  const Nodes parts = node.list("elts");
  if (std::ranges::count(parts, Syntax::kStarred, &Node::kind) > 0) return starred_sequence(node);
  std::vector<Operand> items;
  for (const Node* part : parts) {
    items.push_back(expression(*part));
  }
  const bool literal = std::ranges::all_of(items, is_constant);
  // Like CPython, build nothing for a display that is only searched or looped over.
  const Node& user = *node.parent;
  const bool searched = user.kind == Syntax::kCompare && &node == user.list("comparators").back() &&
                        user.words("ops").back().ends_with("In");
  if (node.kind == Syntax::kSet) {
    if (!searched && is_folded_set(node)) return folded_set(node, items);
    // Made from a tuple it has the same layout, and pieces know that.
    const bool may_be_walked =
        items.size() > 1 && (user.kind == Syntax::kAssign || user.kind == Syntax::kReturn ||
                             user.kind == Syntax::kBinOp);
    if (node.role == "iter" || may_be_walked)
      return emit(Op::kCallLibrary, {Operand::tuple(std::move(items))}, "builtins.set");
    if (!literal || !searched) return emit(Op::kMakeSet, items);
    return Operand::constant(checked(PyFrozenSet_New(constants_of(items).ptr())));
  }
  if (node.kind == Syntax::kList && !searched && node.role != "iter") {
    return emit(Op::kMakeList, items);
  }
  const bool unpacked = user.kind == Syntax::kAssign && user.at("targets").kind == Syntax::kTuple;
  if (literal && !unpacked && node.role != "iter") return Operand::constant(constants_of(items));
  return Operand::tuple(std::move(items));
}

// Its order is that of the compiler's own frozenset, which the display alone does not decide.
Operand Lowerer::folded_set(const Node& node, const std::vector<Operand>& items) {
  py::set members;
  for (const Operand& item : items) {
    if (is_constant(item)) members.add(py::repr(item.object));
  }
  const Activation* outermost = here_;
  while (outermost->parent != nullptr) {
    outermost = outermost->parent;
  }
  if (outermost->look_up) throw Unsupported{"a set of constants in a text, unless it is searched"};
  std::vector<py::object> found;
  find_frozensets(
      outermost->frame ? outermost->frame.attr("f_code") : outermost->callable.attr("__code__"),
      members, found);
  const auto is_like_first = [&](const py::object& other) {
    return py::list(other).equal(py::list(found[0]));
  };
  if (found.empty() || !std::ranges::all_of(items, is_constant) ||
      !std::ranges::all_of(found, is_like_first)) {
    throw Unsupported{"this set of constants; make it before the loop"};
  }
  const Operand frozen = read_object(found[0], "a set of constants");
  return node.role == "iter" ? frozen : emit(Op::kCallLibrary, {frozen}, "builtins.set");
}

Operand Lowerer::list_of(Nodes parts) {
  Operand items = emit(Op::kMakeList, {});
  for (const Node* part : parts) {
    if (part->kind == Syntax::kStarred) {
      const Operand many = expression(part->at("value"));
      stop_on("builtins.TypeError", [&] { call_helper("extend", {items, many}); });
    } else {
      emit(Op::kCallMethod, {items, expression(*part)}, "append");
    }
  }
  return items;
}

Operand Lowerer::starred_sequence(const Node& node) {
  if (node.kind == Syntax::kSet) throw Unsupported{"a starred item in a set"};
  const Operand items = list_of(node.list("elts"));
  return node.kind == Syntax::kList ? items : emit(Op::kCallLibrary, {items}, "builtins.tuple");
}

std::vector<std::string> Lowerer::likely_keys(const Operand& mapping) const {
  if (mapping.form != Form::kRecord) return mapping.keys;
  std::vector<std::string> names;
  std::ranges::transform(program_.schema.columns, std::back_inserter(names), &Column::name);
  return names;
}

void Lowerer::require_dict(const Operand& mapping) {
  if (mapping.form == Form::kRecord) return;
  const Operand dict = Operand::live(library_object("builtins.dict"));
  require(emit(Op::kCallLibrary, {mapping, dict}, "builtins.isinstance"), {Op::kStop});
}

Operand Lowerer::dictionary(const Node& node) {
  const Nodes keys = node.list("keys");
  const Nodes values = node.list("values");
  std::vector<Operand> entries;
  size_t next = 0;
  for (; next < keys.size() && keys[next] != nullptr; ++next) {
    entries.push_back(expression(*keys[next]));
    entries.push_back(expression(*values[next]));
  }
  Operand result = emit(Op::kMakeDict, entries);
  const auto note_key = [&](const Node* key) {
    if (key->kind == Syntax::kConstant && PyUnicode_Check(key->constant.ptr()))
      result.add_keys({text_of(key->constant)});
  };
  std::ranges::for_each(keys.first(next), note_key);
  for (; next < keys.size(); ++next) {
    if (keys[next] != nullptr) {
      note_key(keys[next]);
      out_->effect(
          {.op = Op::kSetItem,
           .arguments = regs({result, expression(*keys[next]), expression(*values[next])})});
      continue;
    }
    // `update` would take pairs too.
    const Operand other = expression(*values[next]);
    require_dict(other);
    result.add_keys(likely_keys(other));
    emit(Op::kCallMethod, {result, other}, "update");
  }
  return result;
}

Operand Lowerer::formatted(const Node& node) {
  if (node.kind == Syntax::kFormattedValue) {
    const Operand value = expression(node.at("value"));
    const Node* spec = node.child("format_spec");
    const int code = node.constant.cast<int>();
    const std::string conversion = code < 0 ? "" : std::string(1, static_cast<char>(code));
    const auto plain = [&](const Operand& given) {
      return emit(Op::kFormat,
                  {given, spec != nullptr ? expression(*spec) : Operand::constant(py::str())},
                  conversion);
    };
    const Scoped site(call_site_, &node);
    return spec != nullptr || conversion == "a" ? plain(value) : as_text(value, conversion, plain);
  }
  std::vector<Operand> parts;
  for (const Node* part : node.list("values")) {
    parts.push_back(expression(*part));
  }
  if (parts.empty()) return Operand::constant(py::str());
  return parts.size() == 1 ? parts.front() : emit(Op::kConcatenate, parts);
}

Operand Lowerer::comprehension(const Node& node) {
  Operand source = expression(node.at("iter"));
  if (node.kind == Syntax::kGeneratorExp && !is_surely_started(node)) source = waiting(source);
  Operand generator = call_function({.form = Form::kClosure, .node = &node, .activation = here_},
                                    {.positional = {source}});
  if (node.kind == Syntax::kGeneratorExp) return generator;
  const char* collect = node.kind == Syntax::kListComp  ? "to_list"
                        : node.kind == Syntax::kSetComp ? "to_set"
                                                        : "to_dict";
  return call_helper(collect, {generator});
}

Operand Lowerer::closure(const Node& node) {
  Operand function{.form = Form::kClosure, .node = &node, .activation = here_};
  const Signature signature = signature_of(node);
  const Nodes defaults = node.at("args").list("defaults");
  const auto add_defaults = [&](Nodes values, size_t first) {
    for (size_t i = 0; i < values.size(); ++i) {
      if (values[i] == nullptr) continue;
      function.names.push_back(signature.names[first + i]);
      function.items.push_back(expression(*values[i]));
    }
  };
  add_defaults(defaults, signature.positional - defaults.size());
  add_defaults(node.at("args").list("kw_defaults"), signature.positional);
  return function;
}

}  // namespace chunkwise
