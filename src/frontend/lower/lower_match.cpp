// The match statement. A pattern's code falls through if it matches, and else takes `mismatch`.
#include <algorithm>

#include "frontend/lower/lowerer.h"

namespace chunkwise {

void Lowerer::match_statement(const Node& node) {
  const Operand subject = expression(node.at("subject"));
  const Label whole = out_->new_label();
  out_->block(whole, [&] {
    for (const Node* option : node.list("cases")) {
      const Label next = out_->new_label();
      out_->block(next, [&] {
        const Jump mismatch = out_->exit(Op::kLeave, next);
        // Names are bound only once the whole pattern has matched.
        Captures captures;
        pattern(option->at("pattern"), subject, mismatch, captures);
        for (const auto& [name, value] : captures) {
          write_name(name, value);
        }
        if (const Node* guard = option->child("guard")) require(condition(*guard), mismatch);
        statements(option->list("body"));
        out_->jump(out_->exit(Op::kLeave, whole));
      });
    }
  });
}

void Lowerer::require(const Operand& test, const Jump& mismatch) {
  when(test, {}, [&] { out_->jump(mismatch); });
}

void Lowerer::pattern(const Node& node, const Operand& subject, const Jump& mismatch,
                      Captures& captures) {
  switch (node.kind) {
    case Syntax::kMatchValue:
      return require(compare("==", subject, expression(node.at("value"))), mismatch);
    case Syntax::kMatchSingleton:
      return require(compare("is", subject, Operand::constant(node.constant)), mismatch);
    case Syntax::kMatchAs:
      if (const Node* inner = node.child("pattern")) pattern(*inner, subject, mismatch, captures);
      if (!node.word("name").empty()) captures.emplace_back(node.word("name"), subject);
      return;
    case Syntax::kMatchOr:
      return alternatives(node, subject, mismatch);
    case Syntax::kMatchSequence:
      return sequence_pattern(node, subject, mismatch, captures);
    case Syntax::kMatchClass:
      return class_pattern(node, subject, mismatch, captures);
    default:
      throw Unsupported{"a mapping or starred pattern"};
  }
}

void Lowerer::alternatives(const Node& node, const Operand& subject, const Jump& mismatch) {
  const Label matched = out_->new_label();
  out_->block(matched, [&] {
    for (const Node* alternative : node.list("patterns")) {
      const Label next = out_->new_label();
      out_->block(next, [&] {
        Captures captures;
        pattern(*alternative, subject, out_->exit(Op::kLeave, next), captures);
        if (!captures.empty()) throw Unsupported{"alternative patterns that bind names"};
        out_->jump(out_->exit(Op::kLeave, matched));
      });
    }
    out_->jump(mismatch);
  });
}

void Lowerer::sequence_pattern(const Node& node, const Operand& subject, const Jump& mismatch,
                               Captures& captures) {
  const Nodes parts = node.list("patterns");
  if (std::ranges::count(parts, Syntax::kMatchStar, &Node::kind) > 0) {
    throw Unsupported{"a starred pattern"};
  }
  if (subject.form == Form::kTuple) {
    if (subject.items.size() != parts.size()) return out_->jump(mismatch);
  } else {
    const auto library = [](const char* name) { return Operand::live(library_object(name)); };
    const Operand usual = Operand::tuple({library("builtins.tuple"), library("builtins.list")});
    when(emit(Op::kCallLibrary, {subject, usual}, "builtins.isinstance"), {}, [&] {
      require(compare("is not", subject, Operand::none()), mismatch);
      out_->stop("a sequence pattern met neither a tuple nor a list");
    });
    const Operand length = emit(Op::kCallLibrary, {subject}, "builtins.len");
    require(compare("==", length, Operand::constant(py::int_(parts.size()))), mismatch);
  }
  for (size_t i = 0; i < parts.size(); ++i) {
    pattern(*parts[i], subscript(subject, Operand::constant(py::int_(i))), mismatch, captures);
  }
}

void Lowerer::class_pattern(const Node& node, const Operand& subject, const Jump& mismatch,
                            Captures& captures) {
  const Operand type = expression(node.at("cls"));
  if (type.form != Form::kLive || !PyType_Check(type.object.ptr())) {
    throw Unsupported{"a pattern whose class is computed"};
  }
  require(emit(Op::kCallLibrary, {subject, class_test(type)}, "builtins.isinstance"), mismatch);
  const Nodes positional = node.list("patterns");
  const auto* layout = reinterpret_cast<PyTypeObject*>(type.object.ptr());
  const py::tuple fields = py::getattr(type.object, "__match_args__", py::tuple());
  if (positional.size() == 1 && fields.empty() &&
      (layout->tp_flags & _Py_TPFLAGS_MATCH_SELF) != 0) {
    pattern(*positional.front(), subject, mismatch, captures);
  } else if (positional.size() > fields.size()) {
    throw Unsupported{"a class pattern with too many parts"};
  }
  // All are read before any is matched. A missing one means no match, which is left to the driver.
  std::vector<std::pair<const Node*, Operand>> parts;
  Names names;
  const auto part = [&](const Node& inner, const std::string& name) {
    if (!names.insert(name).second) throw Unsupported{"two patterns on the attribute " + name};
    if (!fields.contains(name) && !py::hasattr(type.object, name.c_str())) {
      throw Unsupported{"a pattern on the attribute " + name};
    }
    Operand value;
    stop_on("builtins.AttributeError", [&] { value = attribute(subject, name, &inner); });
    parts.emplace_back(&inner, std::move(value));
  };
  for (size_t i = 0; i < std::min(positional.size(), fields.size()); ++i) {
    part(*positional[i], fields[i].cast<std::string>());
  }
  for (size_t i = 0; i < node.words("kwd_attrs").size(); ++i) {
    part(*node.list("kwd_patterns")[i], node.words("kwd_attrs")[i]);
  }
  for (const auto& [inner, value] : parts) {
    pattern(*inner, value, mismatch, captures);
  }
}

}  // namespace chunkwise
