// The try statement, and the with statement.
#include "cpython/objects.h"
#include "frontend/classes.h"
#include "frontend/lower/lowerer.h"
#include "frontend/uses/liveness.h"
#include "program/operations.h"

namespace chunkwise {

bool Lowerer::in_try(const Node& statement) const {
  for (const Node* node = statement.parent; !node->scope && node != here_->loop;
       node = node->parent) {
    if (node->kind == Syntax::kTry || node->kind == Syntax::kWith) return true;
  }
  return false;
}

// Whether a handler in the loop may see what is raised here, if need be through a call. If not, any
// exception leaves the whole record to the driver, so it does not matter which comes first, or what
// was done before it. A handler that runs at its `raise` counts, though it leaves no kTry.
bool Lowerer::may_be_caught() {
  if (out_->try_depth() > 0 || !attempts_.empty()) return true;
  if (function_ == program_.body) return false;
  lets_errors_out_ = lets_errors_out_ || !assumptions_.catches;
  return assumptions_.catches;
}

void Lowerer::within(Attempt attempt, const Body& body) {
  std::vector<Attempt> attempts = attempts_;
  attempts.emplace_back(std::move(attempt)).depth = out_->try_depth();
  const Scoped enclosing(attempts_, std::move(attempts));
  body();
}

// For an error that CPython would raise otherwise than `body` does, and the job might catch.
void Lowerer::stop_on(const char* error, const Body& body) {
  if (!may_be_caught()) return body();
  const Attempt guard{.handlers = {{nullptr, {library_object(error)}}},
                      .outer_depth = out_->try_depth(),
                      .end = {.label = out_->new_label()}};
  const auto guarded = [&] { within(guard, body); };
  // Handlers that run at their `raise` see nothing else.
  if (function_ == program_.body && out_->try_depth() == 0) return guarded();
  out_->try_except({out_->constant(Value::library(error))}, guarded, [&](Register) {
    if (function_ == program_.body) return out_->stop("");
    hides_code_ = true;
    // A function with a kStop is not split. No handler in a piece takes this, so it stops too.
    const Register uncaught = out_->constant(Value::library("builtins.BaseException"));
    out_->effect({.op = Op::kRaise, .arguments = {uncaught}});
  });
}

void Lowerer::try_statement(const Node& node) {
  assumptions_.catches = true;
  if (node.list("finalbody").empty()) return try_except(node);
  out_->try_finally([&] { try_except(node); },
                    [&] {
                      // A bare raise here is not of the exception that an outer clause handles.
                      const Scoped unknown(here_->handling, std::vector<Register>());
                      statements(node.list("finalbody"));
                    });
}

void Lowerer::try_except(const Node& node) {
  if (node.list("handlers").empty()) return statements(node.list("body"));
  const Label whole = out_->new_label();
  Attempt attempt{.outer_depth = out_->try_depth(),
                  .end = out_->exit(Op::kLeave, whole),
                  .activation = here_,
                  .level = level_,
                  .loops = here_->loops,
                  .inlining = inlining_};
  std::vector<const Node*> handlers;
  std::vector<Register> classes;
  for (const Node* handler : node.list("handlers")) {
    const std::vector<Operand> caught = classes_caught_by(*handler);
    std::vector<py::object>& types = attempt.handlers.emplace_back(handler, 0).second;
    std::ranges::transform(caught, std::back_inserter(types), &Operand::object);
    const auto is_own = [](const Operand& type) {
      return type.form == Form::kLive && is_job_class(type.object) &&
             PyExceptionClass_Check(type.object.ptr());
    };
    if (!assumptions_.raises_own && std::ranges::all_of(caught, is_own)) {
      drops_handlers_ = true;
      continue;
    }
    handlers.push_back(handler);
    std::ranges::copy(exception_classes(caught), std::back_inserter(classes));
  }
  const auto body = [&] { within(std::move(attempt), [&] { statements(node.list("body")); }); };
  const auto on_error = [&](Register error) {
    std::vector<Register> handling = here_->handling;
    handling.push_back(error);
    const Scoped enclosing(here_->handling, std::move(handling));
    handle(handlers, error);
    if (!node.list("orelse").empty()) out_->jump(out_->exit(Op::kLeave, whole));
  };
  out_->block(whole, [&] {
    handlers.empty() ? body() : out_->try_except(std::move(classes), body, on_error);
    statements(node.list("orelse"));
  });
}

// The driver runs a record whose exception would reach one of the job's own context managers.
void Lowerer::with_statement(const Node& node, Nodes items) {
  if (items.empty()) return statements(node.list("body"));
  const auto body = [&] { with_statement(node, items.subspan(1)); };
  const Node& manager = items.front()->at("context_expr");
  const Node* const target = items.front()->child("optional_vars");
  const bool may_suppress = manager.kind == Syntax::kCall && target == nullptr &&
                            last_name(manager.at("func")) == "suppress";
  const Operand callee = may_suppress ? expression(manager.at("func")) : Operand();
  if (callee.form == Form::kLive && library_name(callee.object) == "contextlib.suppress" &&
      manager.list("keywords").empty() && !manager.list("args").empty()) {
    assumptions_.catches = true;
    return out_->try_except(exception_classes(arguments_of(manager).positional), body,
                            [](Register) {});
  }
  const auto refuse = [](const Operand&) -> Operand { throw Unsupported{"a with statement"}; };
  if (may_suppress || function_ != program_.body) refuse({});
  const Operand object = expression(manager);
  const Scoped site(call_site_, &manager);
  bool is_lowered = false;
  const auto managed = [&](const Operand& exit, const Operand& self) {
    if (std::exchange(is_lowered, true)) refuse(self);  // Its locals may have one assignment.
    const Operand entered = special_method(self, "__enter__", {}, std::identity(), refuse);
    const auto guarded = [&] {
      stop_on("builtins.BaseException", [&] {
        if (target != nullptr) assign(*target, entered);
        body();
      });
    };
    const Operand none = Operand::none();
    out_->try_finally(guarded, [&] { call_function(exit, {{self, none, none, none}}); });
    return none;
  };
  with_method(object, "__exit__", {}, managed, refuse);
}

// `error` is known to match one of `handlers`.
void Lowerer::handle(Nodes handlers, Register error) {
  const Node& handler = *handlers.front();
  const auto body = [&] {
    const std::string& name = handler.word("name");
    if (name.empty()) return statements(handler.list("body"));
    write_name(name, Operand::in(error));
    const Local* local = find_local(name).second;
    if (local != nullptr && !local->place && local->bound == kNoRegister) {
      return statements(handler.list("body"));
    }
    out_->try_finally([&] { statements(handler.list("body")); }, [&] { delete_name(name); });
  };
  if (handlers.size() == 1) return body();
  const Operand classes = Operand::in(out_->value(
      {.op = Op::kMakeTuple, .arguments = exception_classes(classes_caught_by(handler))}));
  when(emit(Op::kCallLibrary, {Operand::in(error), classes}, "builtins.isinstance"), body,
       [&] { handle(handlers.subspan(1), error); });
}

// Python looks at these only once there is an exception, so they must be sure to be classes.
std::vector<Operand> Lowerer::classes_caught_by(const Node& handler) {
  if (handler.child("type") == nullptr)
    return {Operand::live(library_object("builtins.BaseException"))};
  const Operand type = expression(handler.at("type"));
  return type.form == Form::kTuple ? type.items : std::vector{type};
}

std::vector<Register> Lowerer::exception_classes(const std::vector<Operand>& types) {
  std::vector<Register> classes;
  for (const Operand& each : types) {
    if (each.form != Form::kLive || !PyExceptionClass_Check(each.object.ptr())) {
      throw Unsupported{"an except clause whose classes are computed"};
    }
    classes.push_back(class_test(each).reg);
  }
  return classes;
}

}  // namespace chunkwise
