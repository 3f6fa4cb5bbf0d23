// Operators on the job's objects: Python's rules for which side is asked, and what follows when it
// returns NotImplemented. What is not inlined here stays an operator, which calls the method.
#include <map>

#include "cpython/packages.h"
#include "frontend/classes.h"
#include "frontend/lower/lowerer.h"
#include "frontend/uses/liveness.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

struct Methods {
  std::string own;
  std::string reflected;
};

std::optional<Methods> methods_for(Op op, const std::string& symbol) {
  static const std::map<std::string, std::string> arithmetic = {
      {"+", "add"}, {"-", "sub"},     {"*", "mul"},     {"/", "truediv"},
      {"%", "mod"}, {"**", "pow"},    {"&", "and"},     {"//", "floordiv"},
      {"|", "or"},  {"<<", "lshift"}, {">>", "rshift"}, {"^", "xor"}};
  static const std::map<std::string, Methods> comparisons = {
      {"==", {"__eq__", "__eq__"}}, {"!=", {"__ne__", "__ne__"}}, {"<", {"__lt__", "__gt__"}},
      {">", {"__gt__", "__lt__"}},  {"<=", {"__le__", "__ge__"}}, {">=", {"__ge__", "__le__"}}};
  if (op == Op::kCompare) {
    return comparisons.contains(symbol) ? std::optional(comparisons.at(symbol)) : std::nullopt;
  }
  const std::string& stem = arithmetic.at(symbol);
  return Methods{"__" + stem + "__", "__r" + stem + "__"};
}

// Whether an instance of a subclass, on the right, would be asked before one of `type`.
bool may_be_overtaken(py::handle type, Op op, const std::string& reflected) {
  const auto overtakes = [&](py::handle subclass) {
    return op == Op::kCompare || subclass.attr("__dict__").contains(reflected) ||
           py::len(subclass.attr("__bases__")) > 1 || may_be_overtaken(subclass, op, reflected);
  };
  const py::list subclasses = library_object("builtins.type").attr("__subclasses__")(type);
  return std::any_of(subclasses.begin(), subclasses.end(), overtakes);
}

// Whether only special methods name it, so that it gets into no data.
bool declines_openly(const JobSource& source) {
  const auto is_hidden = [](const Node& node) {
    return last_name(node) == "NotImplemented" &&
           (node.kind != Syntax::kName || !is_special(node.enclosing_scope().word("name")));
  };
  return std::ranges::none_of(source.units(), [&](const auto& unit) {
    return std::ranges::any_of(unit->tree->nodes, is_hidden);
  });
}

bool extends_only_object(py::handle type) {
  return kind_of_class(type) == ClassKind::kPlain || kind_of_class(type) == ClassKind::kDataclass;
}

}  // namespace

// One side's method. If it declines, only an equality with None is
// settled here: `if_none` is its result.
Operand Lowerer::ask_operand(const Operand& method, const Operand& self, const Operand& other,
                             std::optional<bool> if_none) {
  const Scoped operating(operating_, true);
  if (!mentions(*definition(method), "NotImplemented")) {
    Operand result = call_function(method, {{self, other}});
    // Another method has declined for it.
    if (result.object.ptr() != Py_NotImplemented) return result;
    return out_->stop(""), Operand::none();
  }
  const Register result = out_->new_register();
  const Label done = out_->new_label();
  const Label declined = out_->new_label();
  out_->block(done, [&] {
    out_->block(declined, [&] {
      out_->move(result,
                 reg(call_function(method, {{self, other}}, out_->exit(Op::kLeave, declined))));
      out_->jump(out_->exit(Op::kLeave, done));
    });
    if (!if_none) return out_->stop("");
    require(compare("is", other, Operand::none()), {Op::kStop});
    out_->move(result, out_->constant(Value::boolean(*if_none)));
  });
  return Operand::in(result);
}

Operand Lowerer::operate(Op op, const std::string& symbol, const Operand& left,
                         const Operand& right) {
  const auto plain = [&](const Operand& a, const Operand& b) { return emit(op, {a, b}, symbol); };
  const std::optional<Methods> methods = methods_for(op, symbol);
  // A function that is not inlined cannot stop.
  if (!methods || function_ != program_.body) return plain(left, right);

  // Asks `self` by `name`. Without a `__ne__`, `!=` is the opposite of `__eq__`.
  using Answer = std::function<Operand(const Operand& method, const Operand& self,
                                       std::optional<bool> if_none)>;
  const auto ask = [&](const Operand& self, const std::string& name, const Usable& usable,
                       const Answer& answer, const Typed& otherwise) {
    const auto checked = [&](py::handle type) { return usable(type) && declines_openly(source_); };
    const auto directly = [&](const Operand& method, const Operand& object) {
      const bool equates = name == "__eq__" || name == "__ne__";
      return answer(method, object, equates ? std::optional(name == "__ne__") : std::nullopt);
    };
    return with_method(self, name, checked, directly, [&](const Operand& rest) {
      if (name != "__ne__") return otherwise(rest);
      const auto negates = [&](py::handle type) {
        return extends_only_object(type) && !is_job_class(find_member(type, name)->owner) &&
               checked(type);
      };
      const auto negated = [&](const Operand& method, const Operand& object) {
        const Operand equal = answer(method, object, false);
        return emit(Op::kUnary, {equal}, "not");
      };
      return with_method(rest, "__eq__", negates, negated, otherwise);
    });
  };
  // These leave the answer to an object on their right.
  const auto ask_right = [&](const Operand& scalar) {
    const auto usable = [&](py::handle type) {
      return extends_only_object(type) && !has_packages();
    };
    const auto answer = [&](const Operand& method, const Operand& self,
                            std::optional<bool> if_none) {
      call_helper(op == Op::kCompare ? "require_scalar" : "require_number", {scalar});
      return ask_operand(method, self, scalar, if_none);
    };
    return ask(right, methods->reflected, usable, answer,
               [&](const Operand& other) { return plain(scalar, other); });
  };
  const auto with_right = [&](const Operand& method, const Operand& self,
                              std::optional<bool> if_none) {
    return ask_operand(method, self, right, if_none);
  };
  const auto ask_left = [&](const Operand& self) {
    const auto usable = [&](py::handle type) {
      return type.is(class_of(right)) || !may_be_overtaken(type, op, methods->reflected);
    };
    return ask(self, methods->own, usable, with_right, [&](const Operand& other) {
      return class_of(other) ? plain(other, right) : ask_right(other);
    });
  };
  if (op != Op::kInPlace) return ask_left(left);
  return ask(
      left, "__i" + methods->own.substr(2), [](py::handle) { return true; }, with_right, ask_left);
}

Operand Lowerer::operate(const std::string& symbol, const Operand& operand) {
  const char* const name = symbol == Operation::kMinus  ? "__neg__"
                           : symbol == Operation::kPlus ? "__pos__"
                                                        : "__invert__";
  return special_method(operand, name, {}, std::identity(),
                        [&](const Operand& plain) { return emit(Op::kUnary, {plain}, symbol); });
}

}  // namespace chunkwise
