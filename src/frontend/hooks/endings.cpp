#include "frontend/hooks/endings.h"

#include <algorithm>

#include "cpython/scalars.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/place.h"
#include "frontend/source/effects.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

bool is_yield(const Node& node) {
  return node.kind == Syntax::kYield || node.kind == Syntax::kYieldFrom;
}

bool is_guarded(const Node& node) {
  for (const Node* above = node.parent; !above->scope; above = above->parent) {
    if (above->kind == Syntax::kWith || above->type.starts_with("Try")) return true;
  }
  return false;
}

// Whether no code can change it, and reading it runs none. The caller has a reference of its own.
bool is_fixed(const py::object& value) {
  if (NativeType<Table>::is(value.ptr())) return !NativeType<Table>::of(value.ptr()).is_handed_over;
  if (PyTuple_CheckExact(value.ptr()) ||
      (PyList_CheckExact(value.ptr()) && value.ref_count() == 2)) {
    for (size_t i = 0; i < py::len(value); ++i) {
      if (!is_fixed(py::reinterpret_borrow<py::object>(PySequence_Fast_GET_ITEM(value.ptr(), i))))
        return false;
    }
    return true;
  }
  return scalar_to_value(value).bound();
}

// The code of a generator that may run between two of its items, besides the body of one loop.
class Ending {
 public:
  explicit Ending(const NestedLoop& level)
      : frame_(level.frame), loop_(*level.loop), generator_(loop_.enclosing_scope()) {}

  bool is_unseen() const {
    bool has_yielded = false;
    for (const Node* statement : generator_.list("body")) {
      walk(*statement, [&](const Node& node) { return !(has_yielded |= is_yield(node)); });
      if ((has_yielded || loop_.is_inside(*statement)) && !is_unseen(*statement)) return false;
    }
    return true;
  }

 private:
  bool is_unseen(const Node& code) const {
    const auto all = [&](const char* field) {
      return std::ranges::all_of(code.list(field), [&](auto* part) { return is_unseen(*part); });
    };
    // An exception gives the model up.
    if (code.kind == Syntax::kRaise) return true;
    if (&code == &loop_) return (is_first(loop_) || all("iter")) && all("orelse");
    if (code.kind == Syntax::kIf && loop_.is_inside(code) && is_first(loop_))
      return all("body") && all("orelse");
    if (code.kind == Syntax::kIf || code.is_loop())
      return all("test") && all("target") && all("iter") && all("body") && all("orelse");
    bool is_apart = true;
    walk(code, [&](const Node& node) { return is_apart = is_apart && keeps_apart(node); });
    return is_apart && is_harmless(code, current_run().source);
  }

  // Whether it starts once, and before any item is given.
  bool is_first(const Node& loop) const {
    bool first = true;
    walk(generator_, [&](const Node& node) {
      if (&node == &loop) return false;
      first &= !(is_yield(node) && node.id < loop.id) && !(node.is_loop() && loop.is_inside(node));
      return first;
    });
    return first;
  }

  // Whether it changes no object, and reads only what the reader cannot change.
  bool keeps_apart(const Node& node) const {
    switch (node.kind) {
      case Syntax::kTry:
        return false;
      case Syntax::kAugAssign:
        return node.at("value").kind == Syntax::kConstant && node.word("op") != "Mult" &&
               PyLong_Check(node.at("value").constant.ptr());
      case Syntax::kSubscript:
        return node.word("ctx") == "Load" && (is_own(node.at("value")) || loop_has(node));
      case Syntax::kAttribute:
        return node.word("ctx") == "Load" && !Name(node.word("attr")).has(kChanges) &&
               (is_own(node.at("value")) || loop_has(node));
      case Syntax::kName:
        return node.word("ctx") == "Load" ? loop_has(node) || names_fixed_value(node)
                                          : is_own(node);
      default:
        return true;
    }
  }

  bool is_own(const Node& name) const {
    if (name.kind != Syntax::kName) return false;
    const std::string& id = name.word("id");
    const Node* const owner = owner_of(id, name.enclosing_scope());
    return owner != nullptr && owner->is_inside(generator_) &&
           !owner->scope->escaping.contains(id) &&
           (name.word("ctx") != "Load" || owner != &generator_ || count_bindings(loop_, id) > 0);
  }

  bool names_fixed_value(const Node& name) const {
    const std::string& id = name.word("id");
    const Node* const owner = owner_of(id, name.enclosing_scope());
    if (owner == nullptr) {
      const py::object value = Place::in_dict(frame_.attr("f_globals"), id).get();
      return !current_run().source.declares_global(id) &&
             (!value || scalar_to_value(value).bound());
    }
    if (owner != &generator_) return owner->is_inside(generator_);
    const std::optional<Place> place = Place::in_frame(frame_, id);
    if (!place || !place->is_slot()) return false;
    const py::object value = place->get();
    return !value || is_fixed(value);
  }

  // What the loop's body uses, the lowering has shown to be apart from the reader.
  bool loop_has(const Node& use) const {
    bool found = false;
    walk(loop_, [&](const Node& node) {
      if (node.parent == &loop_ && node.role != "body" && node.role != "target") return false;
      return !(found |= is_same(node, use));
    });
    return found;
  }

  static bool is_same(const Node& one, const Node& other) {
    const auto same = [&](const char* field) { return is_same(one.at(field), other.at(field)); };
    if (one.kind != other.kind) return false;
    if (one.kind == Syntax::kConstant) return one.constant.equal(other.constant);
    if (one.kind == Syntax::kSubscript) return same("value") && same("slice");
    if (one.kind == Syntax::kAttribute) return last_name(one) == last_name(other) && same("value");
    const std::string& id = one.word("id");
    return other.is_name(id) &&
           owner_of(id, one.enclosing_scope()) == owner_of(id, other.enclosing_scope());
  }

  py::handle frame_;
  const Node& loop_;
  const Node& generator_;
};

}  // namespace

bool may_see_closing(const JobSource& source) {
  return std::ranges::any_of(source.units(), [](const auto& unit) {
    return std::ranges::any_of(unit->tree->nodes,
                               [](const Node& node) { return is_yield(node) && is_guarded(node); });
  });
}

bool may_end_early(const NestedLoop& level) {
  if (!Models::get().holds(*level.loop)) return Ending(level).is_unseen();
  // Only chain goes on to other sources, unless this is its loop over them.
  const std::optional<Place> sources = Place::in_frame(level.frame, "iterables");
  return !sources || level.loop->at("iter").is_name("iterables") || is_fixed(sources->get());
}

bool asks_after_each_item(const NestedLoop& level) {
  bool has_yielded = false;
  bool asks = true;
  walk(*level.loop, [&](const Node& node) {
    const bool leaves =
        node.kind == Syntax::kBreak || node.kind == Syntax::kReturn || node.kind == Syntax::kRaise;
    asks &= !has_yielded || !(leaves || is_yield(node));
    has_yielded |= is_yield(node);
    for (const Node* above = &node; is_yield(node) && above != level.loop; above = above->parent) {
      asks &= !above->is_loop();
    }
    return asks;
  });
  return asks;
}

}  // namespace chunkwise
