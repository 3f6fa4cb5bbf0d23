#include "frontend/hooks/endings.h"

#include <algorithm>

#include "cpython/scalars.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/place.h"
#include "frontend/source/effects.h"
#include "frontend/source/rare_features.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

bool is_yield(const Node& node) {
  return node.kind == Syntax::kYield || node.kind == Syntax::kYieldFrom;
}

bool all_nodes(const std::function<bool(const Node&)>& test) {
  return std::ranges::all_of(current_run().source.units(), [&](const auto& unit) {
    return std::ranges::all_of(unit->tree->nodes, test);
  });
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

// The module `math`, or one of its functions.
bool is_of_math(py::handle value) {
  PyObject* const module =
      PyCFunction_Check(value.ptr()) ? PyCFunction_GetSelf(value.ptr()) : value.ptr();
  const PyModuleDef* const definition =
      module != nullptr && PyModule_Check(module) ? PyModule_GetDef(module) : nullptr;
  return definition != nullptr && std::string_view(definition->m_name) == "math";
}

// Whether it is never run, or only for an exception, which gives the model up.
bool never_counts(const Node& node) {
  return node.kind == Syntax::kRaise || node.role == "msg" || node.role == "annotation";
}

// Only chain goes on to other sources, unless this is its loop over them.
bool has_fixed_sources(const NestedLoop& model) {
  const std::optional<Place> place = Place::in_frame(model.frame, "iterables");
  if (!place || model.loop->at("iter").is_name("iterables")) return true;
  const py::object sources = place->get();
  const std::optional<Place> running = Place::in_frame(model.frame, "iterable");
  if (!running || !PyTuple_CheckExact(sources.ptr())) return is_fixed(sources);
  int turns = 0;
  for (const py::handle source : py::reinterpret_borrow<py::tuple>(sources)) {
    const bool is_lowered = source.is(running->get()) && ++turns == 1;
    if (!is_lowered && !is_fixed(py::reinterpret_borrow<py::object>(source))) return false;
  }
  return true;
}

// The code of a generator that may run between two of its items, besides the body of one loop.
class Ending {
 public:
  Ending(const Nest& nest, size_t level, const LiveLoop& lowered)
      : frame_(nest[level].frame),
        loop_(*nest[level].loop),
        generator_(loop_.enclosing_scope()),
        level_(level),
        lowered_(lowered) {}

  bool is_unseen() const {
    bool has_yielded = false;
    for (const Node* statement : generator_.list("body")) {
      walk(*statement, [&](const Node& node) { return !(has_yielded |= is_yield(node)); });
      if ((has_yielded || loop_.is_inside(*statement)) && !is_unseen(*statement)) return false;
    }
    return returns_unseen() && !frees_with_effect();
  }

 private:
  // The driver works out their values.
  bool returns_unseen() const {
    bool unseen = true;
    walk(loop_, [&](const Node& node) {
      if (node.kind == Syntax::kReturn) unseen = unseen && is_unseen(node);
      return unseen && !node.scope;
    });
    return unseen;
  }

  // At its end it lets go of its variables.
  bool frees_with_effect() const {
    const auto may_run_on_closing = [](PyObject* object) {
      if (!PyGen_Check(object)) return false;
      const Node* const code =
          current_run().source.definition_of(py::handle(object).attr("gi_code"));
      bool guards = false;
      if (code != nullptr)
        walk(*code,
             [&](const Node& node) { return !(guards |= is_yield(node) && is_guarded(node)); });
      return guards;
    };
    return std::ranges::any_of(Place::all_in(frame_), [&](const auto& variable) {
      const py::object value = variable.second.get();
      return value && generator_.scope->locals.contains(variable.first) &&
             (holds_finaliser(value) ||
              (current_run().may_see_closing && holds_any(value, may_run_on_closing)));
    });
  }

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
    return all_keeps_apart(code) && is_harmless(code, current_run().source);
  }

  bool all_keeps_apart(const Node& code) const {
    bool is_apart = true;
    walk(code, [&](const Node& node) {
      return node.role != "annotation" && (is_apart = is_apart && keeps_apart(node));
    });
    return is_apart;
  }

  // Whether a function of the job's keeps apart too, given that its arguments do.
  bool helper_keeps_apart(const Node& function) const {
    if (std::ranges::count(helpers_, &function) > 0) return true;
    if (function.filename() != generator_.filename()) return false;
    helpers_.push_back(&function);
    bool apart = true;
    walk(function.at("args"), [&](const Node& node) {
      return apart &= !node.role.ends_with("defaults") || node.kind == Syntax::kConstant;
    });
    apart = apart && std::ranges::all_of(function.list("body"),
                                         [&](auto* part) { return all_keeps_apart(*part); });
    helpers_.pop_back();
    return apart;
  }

  // Of all the methods and properties that the attribute may name.
  bool members_keep_apart(const Node& attribute) const {
    return all_nodes([&](const Node& node) {
      return node.kind != Syntax::kFunctionDef || node.word("name") != last_name(attribute) ||
             node.enclosing_scope().kind != Syntax::kClassDef || helper_keeps_apart(node);
    });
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
      case Syntax::kImportFrom:
        return node.word("module") == "math";
      case Syntax::kImport:
        return std::ranges::all_of(node.list("names"),
                                   [](auto* alias) { return alias->word("name") == "math"; });
      case Syntax::kTry:
        return false;
      case Syntax::kAugAssign:
        return node.at("value").kind == Syntax::kConstant && node.word("op") != "Mult" &&
               PyLong_Check(node.at("value").constant.ptr());
      case Syntax::kSubscript:
        return node.word("ctx") == "Load" && (is_own(node.at("value")) || loop_has(node));
      case Syntax::kAttribute:
        return node.word("ctx") == "Load" && !Name(node.word("attr")).has(kChanges) &&
               (loop_has(node) || names_math(node.at("value")) ||
                (is_own(node.at("value")) && members_keep_apart(node)));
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
    if (!helpers_.empty()) return owner != nullptr && owner->is_inside(*helpers_.back());
    return owner != nullptr && owner->is_inside(generator_) &&
           !owner->scope->escaping.contains(id) &&
           (name.word("ctx") != "Load" || owner != &generator_ || count_bindings(loop_, id) > 0);
  }

  py::object global(const std::string& id) const {
    return Place::in_dict(frame_.attr("f_globals"), id).get();
  }

  bool names_math(const Node& name) const {
    const std::string& id = name.word("id");
    if (name.kind != Syntax::kName || owner_of(id, name.enclosing_scope()) != nullptr) return false;
    const py::object value = global(id);
    return value && is_of_math(value);
  }

  bool calls_helper_apart(const Node& name, const py::object& value) const {
    if (name.role != "func" || !PyFunction_Check(value.ptr())) return false;
    const Node* const function = current_run().source.definition_of(value.attr("__code__"));
    return function != nullptr && helper_keeps_apart(*function);
  }

  bool names_fixed_value(const Node& name) const {
    const std::string& id = name.word("id");
    const Node* const owner = owner_of(id, name.enclosing_scope());
    if (owner == nullptr) {
      const py::object value = global(id);
      return !current_run().source.declares_global(id) &&
             (!value || scalar_to_value(value).bound() || is_of_math(value) ||
              calls_helper_apart(name, value));
    }
    if (!helpers_.empty()) return is_own(name);
    if (owner != &generator_) return owner->is_inside(generator_);
    const std::optional<Place> place = Place::in_frame(frame_, id);
    if (!place || !place->is_slot()) return false;
    const py::object value = place->get();
    return !value || is_fixed(value);
  }

  std::optional<Covered> coverage(const Node& node) const {
    const auto found = lowered_.covered.find({level_, &node});
    return found != lowered_.covered.end() ? std::optional(found->second) : std::nullopt;
  }

  // Whether other arguments can lead the functions that the loop calls to no other outer names.
  bool covers_helpers() const {
    return all_nodes([&](const Node& function) {
      if (!function.scope || function.kind == Syntax::kModule || &function == &generator_)
        return true;
      bool entered = false;
      bool skipped = false;
      for (const Node* statement : function.list("body")) {
        walk(*statement, [&](const Node& node) {
          if (coverage(node)) {
            entered = true;
          } else if (node.word("ctx") == "Load" && node.kind == Syntax::kName &&
                     !never_counts(node)) {
            skipped = true;
          }
          return !never_counts(node) && (!node.scope || !coverage(node)) &&
                 node.kind != Syntax::kFunctionDef;
        });
      }
      return !entered || !skipped;
    });
  }

  // Whether the lowering of `node` has seen all that `use`, which is spelled alike, may read.
  bool vouches_for(const Node& node, const Node& use) const {
    std::optional<Covered> how = coverage(node);
    // A method, or the target of an assignment.
    if (!how && node.kind != Syntax::kName && coverage(node.at("value")))
      how = node.role == "func" ? Covered::kNamedParts : Covered::kWhole;
    if (!how) return false;
    if (use.role == "func") return covers_helpers();
    const bool takes_part = use.role == "value" && (use.parent->kind == Syntax::kAttribute ||
                                                    use.parent->kind == Syntax::kSubscript);
    return takes_part || how == Covered::kWhole || (how == Covered::kWhatItRan && covers_helpers());
  }

  // What the lowering has seen the loop's body use, it has shown to be apart from the reader.
  bool loop_has(const Node& use) const {
    bool found = false;
    walk(loop_, [&](const Node& node) {
      if (node.parent == &loop_ && node.role != "body" && node.role != "target") return false;
      return !(found = found || (is_same(node, use) && vouches_for(node, use)));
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
  size_t level_;
  const LiveLoop& lowered_;
  mutable std::vector<const Node*> helpers_;  // The calls that are being followed.
};

}  // namespace

bool may_see_closing(const JobSource& source) {
  return std::ranges::any_of(source.units(), [](const auto& unit) {
    return std::ranges::any_of(unit->tree->nodes,
                               [](const Node& node) { return is_yield(node) && is_guarded(node); });
  });
}

bool may_end_out_of_turn(const Nest& nest, size_t level, const LiveLoop& lowered) {
  for (size_t inner = 0; inner < level; ++inner) {
    const bool may = Models::get().holds(*nest[inner].loop)
                         ? has_fixed_sources(nest[inner])
                         : Ending(nest, inner, lowered).is_unseen();
    if (!may) return false;
  }
  return true;
}

bool is_whole_generator(const Node& loop) {
  const Node& generator = loop.enclosing_scope();
  bool whole = generator.list("body").back() == &loop && loop.list("orelse").empty();
  walk(generator, [&](const Node& node) {
    whole = whole && node.kind != Syntax::kYield && node.kind != Syntax::kYieldFrom;
    return &node != &loop;
  });
  return whole;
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
