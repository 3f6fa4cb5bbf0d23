// The try statement, and `with suppress(...)`.
#include "cpython/objects.h"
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

// Whether a handler in the loop may see what is raised here, if need be through a call.
bool Lowerer::may_be_caught() {
  if (out_->try_depth() > 0) return true;
  if (function_ == program_.body) return false;
  lets_errors_out_ = lets_errors_out_ || !assumptions_.catches;
  return assumptions_.catches;
}

// For an error that CPython would raise otherwise than `body` does, and the job might catch.
void Lowerer::stop_on(const char* error, const Body& body) {
  if (!may_be_caught()) return body();
  out_->try_except({out_->constant(Value::library(error))}, body, [&](Register) {
    if (function_ == program_.body) return out_->stop("");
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
  const Nodes handlers = node.list("handlers");
  const auto body = [&] { statements(node.list("body")); };
  if (handlers.empty()) return body();
  std::vector<Register> classes;
  for (const Node* handler : handlers) {
    const std::vector<Register> caught = exception_classes(*handler);
    classes.insert(classes.end(), caught.begin(), caught.end());
  }
  const Label whole = out_->new_label();
  out_->block(whole, [&] {
    out_->try_except(std::move(classes), body, [&](Register error) {
      std::vector<Register> handling = here_->handling;
      handling.push_back(error);
      const Scoped enclosing(here_->handling, std::move(handling));
      handle(handlers, error);
      if (!node.list("orelse").empty()) out_->jump(out_->exit(Op::kLeave, whole));
    });
    statements(node.list("orelse"));
  });
}

void Lowerer::with_statement(const Node& node) {
  const Node& item = node.at("items");
  const Node& manager = item.at("context_expr");
  const bool is_plain = node.list("items").size() == 1 && item.child("optional_vars") == nullptr &&
                        manager.kind == Syntax::kCall;
  const Operand callee = is_plain ? expression(manager.at("func")) : Operand();
  if (callee.form != Form::kLive || library_name(callee.object) != "contextlib.suppress" ||
      !manager.list("keywords").empty() || manager.list("args").empty()) {
    throw Unsupported{"a with statement"};
  }
  assumptions_.catches = true;
  out_->try_except(
      exception_classes(arguments_of(manager, {}).positional),
      [&] { statements(node.list("body")); }, [](Register) {});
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
  const Operand classes =
      Operand::in(out_->value({.op = Op::kMakeTuple, .arguments = exception_classes(handler)}));
  when(emit(Op::kCallLibrary, {Operand::in(error), classes}, "builtins.isinstance"), body,
       [&] { handle(handlers.subspan(1), error); });
}

// Python looks at these only once there is an exception, so they must be sure to be classes.
std::vector<Register> Lowerer::exception_classes(const Node& handler) {
  if (handler.child("type") == nullptr) {
    return {out_->constant(Value::library("builtins.BaseException"))};
  }
  const Operand type = expression(handler.at("type"));
  return exception_classes(type.form == Form::kTuple ? type.items : std::vector{type});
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
