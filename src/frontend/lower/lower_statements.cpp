// Statements, but for match.
#include <fmt/format.h>

#include <algorithm>

#include "frontend/lower/lowerer.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"

namespace chunkwise {
namespace {

// Inlining can multiply code; past this the rest becomes stops.
constexpr size_t kMaxStatements = 5000;

// The globals that CPython reads for a function's annotations, and that might be missing.
std::vector<const Node*> names_in_annotations(const Node& function) {
  std::vector<const Node*> names;
  walk(function, [&](const Node& part) {
    if (part.role != "annotation" && part.role != "returns")
      return &part == &function || part.role != "body";
    walk(part, [&](const Node& node) {
      if (node.kind == Syntax::kCall) throw Unsupported{"a call in an annotation"};
      if (node.kind == Syntax::kName &&
          owner_of(node.word("id"), function.enclosing_scope()) == nullptr)
        names.push_back(&node);
      return true;
    });
    return false;
  });
  return names;
}

bool is_deleted(const Node& function, const std::string& name) {
  bool deleted = false;
  walk(function, [&](const Node& node) {
    return !(deleted |= bound_name(node) == name && node.word("ctx") != "Store");
  });
  return deleted;
}

bool is_starred(const Node* node) {
  return node->kind == Syntax::kStarred;
}

}  // namespace

void Lowerer::statements(Nodes block) {
  for (const Node* node : block) {
    if (!out_->reachable()) return;
    const Scoped line(line_, line_of(*node));
    try {
      if (++statements_ > kMaxStatements) throw Unsupported{"so much code, once calls are inlined"};
      out_->atomically([&] { statement(*node); });
    } catch (const Unsupported& unsupported) {
      if (unsupported.is_first_use && function_ == program_.body) {
        hides_code_ = stops_for_first_use_ = true;
        return out_->stop("");
      }
      out_->stop(fmt::format("line {}: pieces cannot run {}", line_.line, unsupported.what));
    }
  }
}

void Lowerer::statement(const Node& node) {
  const auto value_or_none = [&](const Node& holder) {
    return holder.child("value") != nullptr ? expression(holder.at("value")) : Operand::none();
  };
  switch (node.kind) {
    case Syntax::kExpr:
      if (node.at("value").kind != Syntax::kYield) return void(expression(node.at("value")));
      if (!here_->on_yield || !here_->handling.empty() || in_try(node)) {
        throw Unsupported{"a yield inside a try statement"};
      }
      return here_->on_yield(value_or_none(node.at("value")));
    case Syntax::kAssign: {
      const Operand value = expression(node.at("value"));
      for (const Node* target : node.list("targets")) {
        assign(*target, value);
      }
      return;
    }
    case Syntax::kAnnAssign:
      if (node.child("value") != nullptr)
        return assign(node.at("target"), expression(node.at("value")));
      if (node.at("target").kind != Syntax::kName)
        throw Unsupported{"an annotation without a value"};
      return;
    case Syntax::kAugAssign:
      return augmented_assignment(node);
    case Syntax::kDelete:
      for (const Node* target : node.list("targets")) {
        delete_target(*target);
      }
      return;
    case Syntax::kIf:
      return if_statement(node);
    case Syntax::kWhile:
      return while_statement(node);
    case Syntax::kFor:
      return for_statement(node);
    case Syntax::kTry:
      return try_statement(node);
    case Syntax::kWith:
      return with_statement(node, node.list("items"));
    case Syntax::kMatch:
      return match_statement(node);
    case Syntax::kBreak:
      return out_->jump(here_->loops.back().leave);
    case Syntax::kContinue:
      return out_->jump(here_->loops.back().again);
    case Syntax::kReturn:
      return here_->on_return ? return_value(node.child("value")) : return_in_driver(node);
    case Syntax::kRaise:
      if (raise_to_handler(node)) return;
      return raise({node.child("exc"), node.child("cause")}, [&] {
        if (node.child("exc") == nullptr) {
          if (here_->handling.empty()) throw Unsupported{"a bare raise outside except"};
          return here_->handling.back();
        }
        const Register exception = class_test(expression(node.at("exc"))).reg;
        const Operand cause =
            node.child("cause") != nullptr ? expression(node.at("cause")) : Operand::none();
        const Operand base = Operand::live(library_object("builtins.BaseException"));
        when(compare("is", cause, Operand::none()), {}, [&] {
          when(emit(Op::kCallLibrary, {cause, base}, "builtins.isinstance"), {},
               [&] { out_->stop(""); });
        });
        return exception;
      });
    case Syntax::kAssert:
      return when(condition(node.at("test")), {}, [&] {
        raise({node.child("msg")}, [&] {
          Arguments message;
          if (node.child("msg") != nullptr) message.prepend(expression(node.at("msg")));
          return emit_call(Op::kCallLibrary, "builtins.AssertionError", message).reg;
        });
      });
    case Syntax::kFunctionDef:
      if (!node.list("decorator_list").empty()) throw Unsupported{"a decorator"};
      for (const Node* name : names_in_annotations(node)) {
        expression(*name);
      }
      return write_name(node.word("name"), closure(node));
    case Syntax::kImport:
    case Syntax::kImportFrom:
      return import_names(node);
    case Syntax::kPass:
    case Syntax::kGlobal:
    case Syntax::kNonlocal:
      return;
    default:
      throw Unsupported{"this kind of statement"};
  }
}

void Lowerer::return_value(const Node* value) {
  if (value != nullptr && value->kind == Syntax::kIfExp && here_->on_decline) {
    return when(
        condition(value->at("test")), [&] { return_value(value->child("body")); },
        [&] { return_value(value->child("orelse")); });
  }
  const Operand result = value != nullptr ? expression(*value) : Operand::none();
  if (here_->on_decline && result.form == Form::kLive && result.object.ptr() == Py_NotImplemented)
    return out_->jump(*here_->on_decline);
  here_->on_return(result);
}

void Lowerer::assign(const Node& target, const Operand& value) {
  if (target.kind == Syntax::kName) {
    cover(target);
    return write_name(target.word("id"), value);
  }
  if (target.kind == Syntax::kStarred) return assign(target.at("value"), value);
  if (target.kind == Syntax::kAttribute) {
    return set_attribute(expression(target.at("value")), target.word("attr"), value, &target);
  }
  if (target.kind == Syntax::kSubscript) {
    const Operand container = expression(target.at("value"));
    const Operand index = expression(target.at("slice"));
    const Scoped site(call_site_, &target);
    return set_item(container, index, value);
  }
  const Nodes targets = target.list("elts");
  const std::vector<Operand> parts = unpack(value, targets);
  for (size_t i = 0; i < targets.size(); ++i) {
    assign(*targets[i], parts[i]);
  }
}

std::vector<Operand> Lowerer::unpack(const Operand& value, Nodes targets) {
  const auto count = std::ssize(targets);
  const auto star = std::ranges::find_if(targets, is_starred) - targets.begin();
  const auto number = [](ptrdiff_t n) { return Operand::constant(py::int_(n)); };
  std::vector<Operand> parts;
  if (star == count) {
    const auto known = value.form == Form::kTuple ? value.items : unrolled(value);
    if (known && std::ssize(*known) == count) return *known;
    return unpack(value, static_cast<uint32_t>(count));
  }
  const Operand all = listed(value);
  when(compare("<", length(all), number(count - 1)), [&] { fail(); });
  for (ptrdiff_t i = 0; i < count; ++i) {
    const Operand end = i + 1 == count ? Operand::none() : number(i + 1 - count);
    parts.push_back(subscript(all, i == star
                                       ? emit(Op::kMakeSlice, {number(i), end, Operand::none()})
                                       : number(i < star ? i : i - count)));
  }
  return parts;
}

std::vector<Operand> Lowerer::unpack(const Operand& value, uint32_t count) {
  Operand source = value;
  if (value.form == Form::kGenerator) {
    source = may_be_caught() ? call_helper("to_unpack", {value, Operand::constant(py::int_(count))})
                             : call_helper("to_list", {value});
  }
  const Operand all =
      Operand::in(out_->value({.op = Op::kUnpack, .arguments = {reg(source)}, .index = count}));
  std::vector<Operand> parts;
  for (uint32_t i = 0; i < count; ++i) {
    parts.push_back(subscript(all, Operand::constant(py::int_(i))));
  }
  return parts;
}

void Lowerer::augmented_assignment(const Node& node) {
  const Node& target = node.at("target");
  const auto combined = [&](const Operand& before) {
    const Operand operand = expression(node.at("value"));
    const Scoped site(call_site_, &node);
    return operate(Op::kInPlace, symbol_of(node.word("op")), before, operand);
  };
  if (target.kind == Syntax::kName) {
    cover(target);
    const std::string& name = target.word("id");
    const Local* const local = find_local(name).second;
    // A handler may be lowered inside the operand, and is no part of the update.
    if (!attempts_.empty() && local != nullptr && local->place && local->place->is_slot() &&
        local->place->get() && count_bindings(node, name) == 1 &&
        !is_deleted(*here_->function, name)) {
      const Operand operand = expression(node.at("value"));
      const Scoped site(call_site_, &node);
      return write_name(
          name, operate(Op::kInPlace, symbol_of(node.word("op")), read_name(name), operand));
    }
    return write_name(name, combined(read_name(name)));
  }
  const Operand object = expression(target.at("value"));
  if (target.kind == Syntax::kAttribute) {
    const std::string& name = target.word("attr");
    return set_attribute(object, name, combined(attribute(object, name, &target)), &target);
  }
  const Operand index = Operand::in(reg(expression(target.at("slice"))));
  const Scoped site(call_site_, &target);
  set_item(object, index, combined(get_item(object, index)));
}

void Lowerer::delete_target(const Node& target) {
  if (target.kind == Syntax::kName && here_->loop != nullptr) {
    read_name(target.word("id"));
    return delete_name(target.word("id"));
  }
  if (target.kind != Syntax::kSubscript) throw Unsupported{"this kind of del"};
  const Operand container = expression(target.at("value"));
  const Operand index = expression(target.at("slice"));
  const Scoped site(call_site_, &target);
  special_method(container, "__delitem__", {index}, std::identity(), [&](const Operand& plain) {
    out_->effect({.op = Op::kDeleteItem, .arguments = regs({plain, index})});
    return Operand::none();
  });
}

// The driver imports a module the first time; that is one stop.
void Lowerer::import_names(const Node& node) {
  const auto loaded = [&](const std::string& name) {
    py::object module = Place::in_dict(PyImport_GetModuleDict(), name).get();
    if (!module || !library_name(module)) throw Unsupported{"the first import of " + name};
    return module;
  };
  if (node.constant && py::bool_(node.constant)) throw Unsupported{"a relative import"};
  for (const Node* alias : node.list("names")) {
    const std::string& name = alias->word("name");
    const std::string bound(bound_name(*alias));
    if (node.kind == Syntax::kImportFrom) {
      write_name(bound, live_attribute(loaded(node.word("module")), name));
      continue;
    }
    const py::object module = loaded(name);
    write_name(bound, Operand::live(alias->word("asname").empty() ? loaded(bound) : module));
  }
}

void Lowerer::when(const Operand& test, const Body& then, const Body& otherwise) {
  if (test.form != Form::kConstant) return out_->branch(reg(test), then, otherwise);
  const Body& taken = PyObject_IsTrue(test.object.ptr()) == 1 ? then : otherwise;
  if (taken) taken();
}

void Lowerer::if_statement(const Node& node) {
  const Node& test = node.at("test");
  const auto body = [&] { statements(node.list("body")); };
  if (test.kind != Syntax::kBoolOp || test.word("op") != "And" || !node.list("orelse").empty()) {
    return when(condition(test), body, [&] { statements(node.list("orelse")); });
  }
  // Nested tests show the analysis each condition by itself.
  const std::function<void(Nodes)> all = [&](Nodes tests) {
    tests.empty() ? body() : when(condition(*tests.front()), [&] { all(tests.subspan(1)); });
  };
  all(test.list("values"));
}

void Lowerer::loop_body(const Node& node, Activation::Loop exits) {
  std::vector<Activation::Loop> loops = here_->loops;
  loops.push_back(exits);
  const Scoped enclosing(here_->loops, std::move(loops));
  statements(node.list("body"));
}

void Lowerer::while_statement(const Node& node) {
  const Label loop = out_->new_label();
  const Label whole = node.list("orelse").empty() ? loop : out_->new_label();
  const auto body = [&] {
    out_->loop(loop, [&] {
      when(condition(node.at("test")), {}, [&] { out_->jump(out_->exit(Op::kLeave, loop)); });
      loop_body(node, {out_->exit(Op::kLeave, whole), out_->exit(Op::kContinue, loop)});
    });
    statements(node.list("orelse"));
  };
  whole == loop ? body() : out_->block(whole, body);
}

void Lowerer::for_statement(const Node& node) {
  const Operand iterable = [&] {
    const Operand source = expression(node.at("iter"));
    const Scoped site(call_site_, &node);
    return own_iterator(source, std::identity());
  }();
  Activation* const consumer = here_;
  const Label whole = out_->new_label();
  const auto turn = [&](const Operand& item, Jump leave, Jump again) {
    const Scoped current(here_, consumer);
    const Scoped line(line_, line_of(node));
    assign(node.at("target"), item);
    loop_body(node, {leave, again});
  };
  out_->block(whole, [&] {
    const auto inlined_turn = [&](const Operand& item) {
      const Label label = out_->new_label();
      out_->block(
          label, [&] { turn(item, out_->exit(Op::kLeave, whole), out_->exit(Op::kLeave, label)); });
    };
    const Typed go_through = [&](const Operand& source) {
      if (source.form == Form::kGenerator) {
        run_generator(source, inlined_turn);
      } else if (const auto items = unrolled(source)) {
        std::ranges::for_each(*items, inlined_turn);
      } else {
        const Label loop = out_->new_label();
        const Jump leave = out_->exit(Op::kLeave, node.list("orelse").empty() ? loop : whole);
        out_->for_each(loop, reg(source), [&](Register item) {
          turn(Operand::in(item), leave, out_->exit(Op::kContinue, loop));
        });
      }
      return Operand::none();
    };
    is_generator(iterable) && iterable.form == Form::kChoice ? for_each_choice(iterable, go_through)
                                                             : go_through(iterable);
    statements(node.list("orelse"));
  });
}

}  // namespace chunkwise
