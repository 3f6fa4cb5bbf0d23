// The job's own exceptions, where a handler in the same loop takes them. The handler is lowered at
// the raise statement, and is given the exception's parts, so nothing is made or raised.
#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "frontend/classes.h"
#include "frontend/lower/lowerer.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"

namespace chunkwise {
namespace {

// Whether its library bases only keep their arguments.
bool is_plain_exception(py::handle type) {
  const py::tuple bases = type.attr("__mro__");
  return std::all_of(bases.begin(), bases.end(), [](py::handle base) {
    return is_job_class(base)
               ? !base.attr("__dict__").contains("__dataclass_fields__") &&
                     !base.attr("__dict__").contains("args") &&
                     !base.attr("__dict__").contains("__slots__")
               : among(library_name(base).value_or(""),
                       {"builtins.object", "builtins.BaseException", "builtins.Exception",
                        "builtins.ValueError", "builtins.RuntimeError", "builtins.TypeError",
                        "builtins.LookupError", "builtins.ArithmeticError"});
  });
}

// Whether each of its statements runs once, and any other constructor is called by one of them.
bool is_straight(const Node& function) {
  const auto is_simple = [](const Node* statement) {
    return statement->kind == Syntax::kAssign || statement->kind == Syntax::kAnnAssign ||
           statement->kind == Syntax::kExpr || statement->kind == Syntax::kPass;
  };
  bool straight =
      function.word("name") == "__init__" && std::ranges::all_of(function.list("body"), is_simple);
  walk(function, [&](const Node& node) {
    const bool calls_constructor = node.word("attr") == "__init__";
    return straight =
               straight && (!calls_constructor || node.parent->parent->kind == Syntax::kExpr);
  });
  return straight;
}

size_t count_mentions(const Node& node, const std::string& name) {
  size_t count = 0;
  walk(node, [&](const Node& part) { return count += part.is_name(name), true; });
  return count;
}

}  // namespace

void Lowerer::set_part_of_error(const Operand& error, const std::string& name,
                                const Operand& value) {
  const auto member = find_member(error.object, name);
  const auto& making = error.activation->making;
  const auto runs_once = [](const Activation* call) { return is_straight(*call->function); };
  // The lowering makes branches of its own, as for starred arguments.
  if (!making || making->second != out_->choice_depth() || function_ != program_.body ||
      !std::ranges::all_of(inlining_ | std::views::drop(making->first), runs_once) ||
      (member && name != "args" && !is_literal(member->value))) {
    throw Unsupported{"this assignment to an exception"};
  }
  error.activation->locals[name].operand = value;
}

Operand Lowerer::part_of_error(const Operand& error, const std::string& name) {
  const auto part = error.activation->locals.find(name);
  if (part != error.activation->locals.end()) return *part->second.operand;
  if (name == "__class__") return Operand::live(error.object);
  const auto member = find_member(error.object, name);
  if (!member || !is_job_class(member->owner)) throw Unsupported{"an exception's " + name};
  return bind_member(*member, name, error, error.object);
}

// What BaseException's `__str__` gives.
Operand Lowerer::message_of(const Operand& error) {
  const Operand arguments = part_of_error(error, "args");
  if (arguments.items.empty()) return Operand::constant(py::str());
  return emit(Op::kCallLibrary, {arguments.items.size() == 1 ? arguments.items[0] : arguments},
              "builtins.str");
}

Operand Lowerer::make_error(const py::object& type, Arguments arguments) {
  Activation& parts = activations_.emplace_back();
  parts.making = {inlining_.size(), out_->choice_depth()};
  parts.locals["args"].operand = Operand::tuple(arguments.positional);
  Operand error{.form = Form::kError, .object = type, .activation = &parts};
  const Operand constructor = Operand::live(find_member(type, "__init__")->value);
  if (definition(constructor) != nullptr) {
    arguments.prepend(error);
    const Operand result = call(constructor, std::move(arguments));
    if (result.form != Form::kConstant || !result.object.is_none())
      throw Unsupported{"this constructor"};
  } else if (!arguments.names.empty()) {
    throw Unsupported{"keywords for " + name_for_people(type)};
  }
  parts.making.reset();
  return error;
}

// False if the exception has to be raised.
bool Lowerer::raise_to_handler(const Node& node) {
  const Node* const raised = node.child("exc");
  if (raised == nullptr) return false;
  // Unless it turns out to be the library's, or no handler takes it.
  const bool raised_own = std::exchange(assumptions_.raises_own, true);
  const Node* const cause = node.child("cause");
  const Node& named = raised->kind == Syntax::kCall ? raised->at("func") : *raised;
  const Node& root = named.kind == Syntax::kAttribute ? named.at("value") : named;
  if (root.kind != Syntax::kName || (cause != nullptr && cause->constant.ptr() != Py_None) ||
      (&root != &named && expression(root).form != Form::kLive)) {
    return false;
  }
  const Operand type = expression(named);
  const bool is_class = type.form == Form::kLive && PyType_Check(type.object.ptr());
  if (is_class && !is_job_class(type.object)) assumptions_.raises_own = raised_own;
  if (function_ != program_.body || !is_class || !is_job_class(type.object) ||
      !is_plain_exception(type.object) || !PyExceptionClass_Check(type.object.ptr()) ||
      !why_not_plain(type.object, source_).empty()) {
    return false;
  }
  // Any other kTry between them, as for a finally clause, has to see it.
  uint32_t depth = out_->try_depth();
  for (auto attempt = attempts_.rbegin(); attempt != attempts_.rend(); ++attempt) {
    if (attempt->depth != std::exchange(depth, attempt->outer_depth)) return false;
    for (const auto& [handler, classes] : attempt->handlers) {
      const auto takes_it = [&](const py::object& caught) {
        return type.object.attr("__mro__").contains(caught);
      };
      if (std::ranges::none_of(classes, takes_it)) continue;
      if (handler == nullptr) {
        assumptions_.raises_own = raised_own;
        return out_->stop(""), true;
      }
      if (std::ranges::count(raised->list("args"), Syntax::kStarred, &Node::kind) > 0) return false;
      return run_handler(Attempt(*attempt), *handler, [&] {
        assumptions_.raises_own = raised_own;
        const Scoped site(call_site_, raised);
        return make_error(type.object, &named == raised ? Arguments() : arguments_of(*raised));
      });
    }
  }
  if (depth == 0) assumptions_.raises_own = raised_own;
  return false;
}

bool Lowerer::run_handler(const Attempt& attempt, const Node& handler,
                          const std::function<Operand()>& make) {
  Activation& owner = *attempt.activation;
  const std::string& name = handler.word("name");
  // A local with one assignment would now have several.
  bool fits = name.empty() || count_bindings(handler, name) == 1;
  walk(handler, [&](const Node& node) {
    const std::string bound(bound_name(node));
    const bool is_local = !bound.empty() && owner_of(bound, *owner.function) == owner.function;
    if (&node == &handler) {
      fits = fits && (name.empty() || (is_local && !local_of(owner, name).place &&
                                       local_of(owner, name).bound == kNoRegister));
    } else if (is_local && local_of(owner, bound).single) {
      fits = fits && count_mentions(handler, bound) == count_mentions(*owner.function, bound);
    }
    fits = fits && (node.kind != Syntax::kRaise || node.child("exc") != nullptr);
    return fits;
  });
  if (!fits) return false;

  Operand error = make();
  error.node = &handler;
  if (assumptions_.keeping_handlers.contains(&handler) &&
      definition(Operand::live(find_member(error.object, "__init__")->value)) == nullptr) {
    error.reg = construct(error.object, {part_of_error(error, "args").items}).reg;
  }
  const Scoped current(here_, &owner);
  const Scoped level(level_, attempt.level);
  const Scoped callers(inlining_, attempt.inlining);
  std::vector<Attempt> outer = attempts_;
  while (!outer.empty() && outer.back().end.label >= attempt.end.label) {
    outer.pop_back();
  }
  const Scoped attempts(attempts_, std::move(outer));
  const Scoped loops(owner.loops, attempt.loops);
  const Scoped handling(owner.handling, {kNoRegister});
  Local unnamed;
  const Scoped bound(name.empty() ? unnamed : local_of(owner, name),
                     Local{.single = true, .operand = error});
  // This is still inside the try statement, whose handlers are not for what this one raises.
  const auto body = [&] { statements(handler.list("body")); };
  out_->try_depth() == attempt.outer_depth ? body() : stop_on("builtins.BaseException", body);
  out_->jump(attempt.end);
  return true;
}

}  // namespace chunkwise
