#include "frontend/source/rewrite.h"

#include <algorithm>
#include <map>

#include "frontend/hooks/scoring.h"
#include "frontend/remote/operators.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"
#include "frontend/uses/queues.h"
#include "frontend/uses/sequence_uses.h"

namespace chunkwise {
namespace {

// Whether the name has a value that no call can change.
bool is_steady(const Node& name) {
  const Node* owner = owner_of(name.word("id"), name.enclosing_scope());
  if (owner != nullptr) return !owner->scope->written_inside.contains(name.word("id"));
  return !declares_global(*name.tree, name.word("id"));
}

bool is_untouched_parameter(const Node& name) {
  const Node& function = name.enclosing_scope();
  return function.scope->locals.contains(name.word("id")) &&
         count_bindings(function, name.word("id")) == 0;
}

// If the value is assigned to a local that is read in one place, that place; else the value.
const Node& only_use_of(const Node& value) {
  const Node& function = value.enclosing_scope();
  const Nodes targets = value.parent->list("targets");
  if (value.parent->kind != Syntax::kAssign || targets.size() != 1 ||
      function.kind != Syntax::kFunctionDef || function.scope->introspects ||
      !function.scope->locals.contains(targets.front()->word("id"))) {
    return value;
  }
  std::vector<const Node*> uses;
  walk(function, [&](const Node& node) {
    if (node.is_name(targets.front()->word("id")) && &node != targets.front())
      uses.push_back(&node);
    return true;
  });
  return uses.size() == 1 && &uses.front()->enclosing_scope() == &function ? *uses.front() : value;
}

// Whether it is `a is b` or `a is not b`, of values that a pass might have copied.
bool asks_identity(const Node& node) {
  return node.kind == Syntax::kCompare && node.words("ops").size() == 1 &&
         node.words("ops").front().starts_with("Is") && node.at("left").kind != Syntax::kConstant &&
         node.at("comparators").kind != Syntax::kConstant;
}

class Rewriter {
 public:
  Rewriter(const SyntaxTree& tree, const CollectionFlow& flow,
           const std::unordered_map<PyObject*, const Node*>& origins, Names modelled)
      : flow_(flow), origins_(origins), modelled_(std::move(modelled)) {
    for (const Node& node : tree.nodes) {
      if (node.kind == Syntax::kLambda) ++lambdas_[node.line];
      if (node.type == "alias" && modelled_.contains(node.word("name"))) {
        modelled_.insert(node.word("asname"));
      }
    }
    modelled_.erase("");
  }

  py::object visit(py::handle object) {
    const auto origin = origins_.find(object.ptr());
    if (origin == origins_.end()) return py::reinterpret_borrow<py::object>(object);
    return guarded(hooked(object, *origin->second), *origin->second);
  }

 private:
  py::object hooked(py::handle object, const Node& node) {
    auto result = py::reinterpret_borrow<py::object>(object);
    if (node.kind == Syntax::kName || node.kind == Syntax::kConstant) return result;
    visit_children(object);
    if (flow_.is_store(node)) return stored(object, node);
    if (node.kind == Syntax::kFor) hook_loop(object, node);
    if (node.kind == Syntax::kWhile) hook_walk(object, node);
    if (node.kind == Syntax::kAttribute && node.word("ctx") == "Store" &&
        node.parent->kind != Syntax::kAugAssign && flow_.attributes().contains(node.word("attr"))) {
      object.attr("value") = call("<owner>", object, py::object(object.attr("value")));
    }
    if (node.kind == Syntax::kCall && has_star(node.list("args")) && flow_.takes_stand_in(node)) {
      return call("<starred>", object, py::object(object.attr("func")),
                  py::object(object.attr("args")[py::int_(0)].attr("value")),
                  make("Constant", object, unzipped_width(node)));
    }
    if (node.kind == Syntax::kCall && !is_update(*node.parent)) hook_call(object, node);
    if (node.kind != Syntax::kCall && flow_.takes_stand_in(node)) return operation(object, node);
    if (may_be_stretch(node)) {
      return call("<stretch>", object, py::object(object.attr("value")),
                  py::object(object.attr("slice")));
    }
    if (asks_identity(node)) return hook_identity(object, node);
    if (node.kind == Syntax::kLambda && lambdas_[node.line] > 1) set_apart(object, node);
    return node.is_comprehension() ? hook_comprehension(result, node) : result;
  }

  py::object guarded(py::object object, const Node& node) {
    const auto has = [&](FlowHook hook) { return flow_.has_hook(node, hook); };
    if (has(FlowHook::kReal)) object = call("<real>", object, object);
    if (has(FlowHook::kSmall)) object = call("<small>", object, object);
    if (has(FlowHook::kWithin)) object = within(object, flow_.depth_within(node));
    if (has(FlowHook::kKind)) object = call("<kind>", object, object);
    if (has(FlowHook::kGroups)) object = call("<groups>", object, object);
    if (has(FlowHook::kLooped)) object = call("<looped>", object, object);
    if (has(FlowHook::kResult)) object = call("<result>", object, object);
    if (!has(FlowHook::kCallee)) return object;
    return call("<callee>", object, object,
                make("Constant", object, flow_.number_of(*node.parent)));
  }

  py::object within(const py::object& object, size_t depth) {
    return call("<within>", object, object, make("Constant", object, depth));
  }

  // Its parts are evaluated in the same order as before.
  py::object stored(py::handle object, const Node& node) {
    const Store store = *store_in(node);
    const bool has_owner = store.container->kind == Syntax::kAttribute;
    const py::object target = store.key != nullptr ? py::object(object.attr("targets")[py::int_(0)])
                                                   : object.attr("value").attr("func");
    const py::object container = target.attr("value");
    const py::object owner = has_owner
                                 ? hook(store.container->at("value").word("id").c_str(), target)
                                 : make("Constant", target, py::none());
    const py::object name = make("Constant", target, last_name(*store.container));
    const py::object value = object.attr("value");
    return make("Expr", object,
                store.key != nullptr
                    ? call("<store>", target, value, container, owner, name,
                           py::object(target.attr("slice")))
                    : call("<append>", value, call("<appendable>", target, container), owner, name,
                           py::object(value.attr("args")[py::int_(0)])));
  }

  bool is_update(const Node& statement) const {
    return statement.kind == Syntax::kExpr && flow_.takes_stand_in(statement);
  }

  py::object operation(py::handle object, const Node& node) {
    if (is_update(node)) {
      const py::str name(node.at("value").at("func").at("value").word("id"));
      const auto variable = [&](const char* use) {
        return make("Name", object, name, ast_.attr(use)());
      };
      const std::string& method = node.at("value").at("func").word("attr");
      return make(
          "Assign", object, py::list(py::make_tuple(variable("Store"))),
          call("<operate>", object, make("Constant", object, *operator_named(method, true)),
               variable("Load"), py::object(object.attr("value").attr("args")[py::int_(0)])));
    }
    if (node.kind == Syntax::kAugAssign) {
      const py::object target = object.attr("target");
      return make("Assign", object, py::list(py::make_tuple(target)),
                  call("<operate>", object,
                       make("Constant", object, *operator_named(node.word("op"), true)),
                       make("Name", target, target.attr("id"), ast_.attr("Load")()),
                       py::object(object.attr("value"))));
    }
    if (node.kind == Syntax::kSubscript) {
      return call("<slice>", object, py::object(object.attr("value")),
                  py::object(object.attr("slice")));
    }
    const bool compares = node.kind == Syntax::kCompare;
    return call("<operate>", object,
                make("Constant", object, *operator_named(node.word(compares ? "ops" : "op"))),
                py::object(object.attr("left")),
                compares ? py::object(object.attr("comparators")[py::int_(0)])
                         : py::object(object.attr("right")));
  }

  // Whether it is a slice, perhaps of the table, that is only read as a sequence.
  bool may_be_stretch(const Node& node) const {
    return node.kind == Syntax::kSubscript && node.word("ctx") == "Load" && !modelled_.empty() &&
           node.at("slice").kind == Syntax::kSlice && may_be_table(node.at("value")) &&
           is_only_read_as_sequence(node, modelled_, flow_.callees());
  }

  bool may_be_source(const Node& iterable) const {
    return may_be_table(iterable) || flow_.may_be_stand_in(iterable);
  }

  // What messages call the collection that the node makes; None if it must be a real one.
  py::object held_name(py::handle object, const Node& node) {
    if (!flow_.may_be_stand_in(node) || flow_.has_hook(node, FlowHook::kReal)) {
      return make("Constant", object, py::none());
    }
    const Node* target = node.parent->child("targets");
    const std::string_view name = target != nullptr ? last_name(*target) : "";
    return make("Constant", object,
                name.empty() ? "the result of line " + std::to_string(node.line) : name.data());
  }

  // Puts <call> or <hold> before a call's function.
  void send_through_hook(py::handle call, const py::object& use, const Node& node) {
    const py::object insert = call.attr("args").attr("insert");
    insert(0, call.attr("func"));
    insert(0, use);
    const py::object name = held_name(call, node);
    const bool holds = !name.attr("value").is_none();
    if (holds) insert(0, name);
    call.attr("func") = hook(holds ? "<hold>" : "<call>", call);
  }

  void visit_children(py::handle object) {
    const py::dict fields = object.attr(dict_);
    for (auto [name, value] : fields) {
      if (!PyList_Check(value.ptr())) {
        if (py::object changed = visit(value); !changed.is(value)) fields[name] = changed;
        continue;
      }
      const auto items = py::reinterpret_borrow<py::list>(value);
      for (size_t i = 0; i < items.size(); ++i) {
        items[i] = visit(items[i]);
      }
    }
  }

  template <class... Fields>
  py::object make(const char* type, py::handle place, Fields&&... fields) {
    py::object node = ast_.attr(type)(std::forward<Fields>(fields)...);
    for (const char* name : {"lineno", "col_offset", "end_lineno", "end_col_offset"}) {
      node.attr(name) = place.attr(name);
    }
    return node;
  }

  py::object hook(const char* name, py::handle place) {
    return make("Name", place, name, ast_.attr("Load")());
  }

  template <class... Arguments>
  py::object call(const char* name, py::handle place, Arguments... arguments) {
    return make("Call", place, hook(name, place), py::list(py::make_tuple(arguments...)),
                py::list());
  }

  py::object linked(py::handle iterable, const Node& loop) {
    return call("<loop>", iterable, make("Constant", iterable, loop.id), iterable);
  }

  // Whether a loop or a comprehension might look into a stand-in in each of its turns, itself or
  // in a function that it calls.
  bool may_look_into_held(const Node& loop) const {
    std::set<const Node*> seen;
    return may_look_into_held(loop, seen);
  }

  bool may_look_into_held(const Node& code, std::set<const Node*>& seen) const {
    const Node* const items = code.child("iter");
    bool looks = false;
    walk(code, [&](const Node& node) {
      if (looks || &node == items) return false;
      looks = !last_name(node).empty() && flow_.may_be_stand_in(node);
      for (const Callee& callee : flow_.callees().of(node)) {
        looks = looks || (seen.insert(callee.definition).second &&
                          may_look_into_held(*callee.definition, seen));
      }
      return !looks;
    });
    return looks;
  }

  bool may_spread(const Node& loop) const {
    const Node& items = loop.at("iter");
    // CPython makes a frozenset of a constant one, with another order, only if it has no hook.
    if (items.kind == Syntax::kSet) return false;
    const bool is_made = items.kind == Syntax::kCall || items.kind == Syntax::kSubscript ||
                         !items.list("elts").empty();
    return may_look_into_held(loop) && (is_made || may_be_source(items));
  }

  py::object spread(const py::object& items, const Node& loop) {
    const py::object site = make("Constant", items, loop.id);
    if (!is_drain(loop.child("iter"))) {
      return may_spread(loop) ? call("<spread>", items, site, items) : items;
    }
    items.attr("args").attr("insert")(0, site);
    return items;
  }

  // The stack or heap of `while items:` or `while items and ...:`, unless the loop replaces it.
  static const Node* worklist_of(const Node& loop) {
    const Node* items = loop.child("test");
    if (items->kind == Syntax::kBoolOp && items->word("op") == "And")
      items = items->child("values");
    if (items->kind == Syntax::kCompare) items = items->child("left");
    if (items->kind == Syntax::kCall && items->at("func").is_name("len"))
      items = items->child("args");
    const bool is_steady = items != nullptr && items->kind == Syntax::kName &&
                           count_bindings(loop, items->word("id")) == 0;
    return is_steady ? items : nullptr;
  }

  void hook_walk(py::handle object, const Node& loop) {
    const Node& function = loop.enclosing_scope();
    const Node* items = worklist_of(loop);
    if (items == nullptr || function.kind != Syntax::kFunctionDef || function.scope->generator ||
        !loop.list("orelse").empty() || !may_look_into_held(loop)) {
      return;
    }
    const py::object test = object.attr("test");
    const py::object goes_on = call("<walk>", test, make("Constant", test, loop.id),
                                    hook(items->word("id").c_str(), test));
    object.attr("test") =
        make("BoolOp", test, ast_.attr("And")(), py::list(py::make_tuple(goes_on, test)));
  }

  // A comprehension's clauses are left to hook_comprehension.
  void hook_loop(py::handle object, const Node& loop) {
    if (!may_be_source(loop.at("iter")) && !may_spread(loop)) return;
    if (py::isinstance(object, ast_.attr("For"))) {
      object.attr("iter") = linked(spread(object.attr("iter"), loop), loop);
    } else if (py::isinstance(object, ast_.attr("YieldFrom"))) {
      object.attr("value") = linked(object.attr("value"), loop);
    }
  }

  // `...` for a list that is only read as a sequence; n for one that is cut to [:n]; bytes for
  // a zip of neighbours, where x[1:] is left to the hook; True if the function has passed
  // <callee>; a str for an iterator that is started at once; else None.
  py::object use_of(py::handle object, const Node& call) {
    const std::string_view name = last_name(call.at("func"));
    if (neighbours_zipped(call) != Neighbours::kNo)
      return make("Constant", object, py::bytes("neighbours"));
    if (flow_.has_hook(call.at("func"), FlowHook::kCallee)) return make("Constant", object, true);
    if (goes_by_position(name) && is_started_at_once(call))
      return make("Constant", object, "started");
    if (name != "sorted" && name != "list") return make("Constant", object, py::none());
    const Node& result = only_use_of(call);
    const Node* slice = result.role == "value" && result.parent->word("ctx") == "Load"
                            ? result.parent->child("slice")
                            : nullptr;
    const Node* end =
        slice != nullptr && slice->fields.size() == 1 ? slice->child("upper") : nullptr;
    if (end != nullptr && end->kind == Syntax::kConstant)
      return make("Constant", object, end->constant);
    if (end != nullptr && end->kind == Syntax::kName && is_steady(*end) &&
        count_bindings(call, end->word("id")) == 0 &&
        (&result == &call || is_untouched_parameter(*end))) {
      return hook(end->word("id").c_str(), object);
    }
    const bool only_read = is_only_read_as_sequence(call, modelled_, flow_.callees());
    return make("Constant", object, only_read ? py::object(py::ellipsis()) : py::none());
  }

  void hook_call(py::handle object, const Node& node) {
    if (!is_hooked_call(node, modelled_) && !flow_.takes_stand_in(node)) {
      if (modelled_.empty() || !may_score_rows(node)) return;
      object.attr("args").attr("insert")(0, object.attr("func"));
      object.attr("func") = hook(kScoreHook, object);
      return;
    }
    if (neighbours_zipped(node) == Neighbours::kBySlice) object.attr("args").attr("pop")();
    send_through_hook(object, use_of(object, node), node);
  }

  py::object hook_identity(py::handle object, const Node& node) {
    py::object same = call("<is>", object, py::object(object.attr("left")),
                           py::object(object.attr("comparators")[py::int_(0)]));
    if (node.words("ops").front() == "Is") return same;
    return make("UnaryOp", object, ast_.attr("Not")(), same);
  }

  py::list linked_clauses(py::handle object, const Node& node) {
    py::list clauses;
    for (py::handle clause : object.attr("generators")) {
      const Node& loop = *origins_.at(clause.ptr());
      const Node& source = loop.parent == &node ? node.at("iter") : loop.at("iter");
      py::object iterable = clause.attr("iter");
      const bool spreads = loop.parent == &node && may_spread(node);
      if (spreads && node.kind == Syntax::kGeneratorExp) iterable = spread(iterable, node);
      if (loop.kind == Syntax::kFor && (may_be_source(source) || spreads)) {
        iterable = linked(iterable, loop);
      }
      clauses.append(ast_.attr("comprehension")(clause.attr("target"), iterable, clause.attr("ifs"),
                                                clause.attr("is_async")));
    }
    return clauses;
  }

  py::object hook_comprehension(const py::object& object, const Node& node) {
    if (node.kind == Syntax::kGeneratorExp) {
      object.attr("generators") = linked_clauses(object, node);
      return object;
    }
    bool plain = true;
    walk(node, [&](const Node& inner) {
      const bool async_clause = inner.kind == Syntax::kOther && inner.role == "body";
      plain = plain && inner.type != "Await" && !async_clause;
      return plain;
    });
    if (!plain || (!may_be_source(node.at("iter")) && !may_spread(node))) return object;

    const py::object first = object.attr("generators")[py::int_(0)];
    const py::object offer = call("<offer>", object, spread(first.attr("iter"), node));
    first.attr("iter") = call("<take>", object);
    return make("IfExp", object, offer, collected(object, node), object);
  }

  py::object collected(py::handle object, const Node& node) {
    py::object element = node.kind == Syntax::kDictComp ? pair_of(object) : object.attr("elt");
    // A model takes no stand-in for an item.
    if (flow_.has_hook(node, FlowHook::kSmall))
      element = within(call("<real>", object, element), kDeepestContainer);
    const char* collect = node.kind == Syntax::kListComp  ? "<list>"
                          : node.kind == Syntax::kSetComp ? "<set>"
                                                          : "<dict>";
    py::object gather =
        call(collect, object, make("GeneratorExp", object, element, linked_clauses(object, node)));
    send_through_hook(gather, make("Constant", object, py::none()), node);
    return gather;
  }

  static void set_apart(py::handle lambda, const Node& node) {
    lambda.attr("lineno") = py::int_(kLambdaLineBase + node.id);
    lambda.attr("end_lineno") = py::int_(kLambdaLineBase + node.id + 1);
  }

  py::object pair_of(py::handle object) {
    return make("Tuple", object, py::list(py::make_tuple(object.attr("key"), object.attr("value"))),
                ast_.attr("Load")());
  }

  const CollectionFlow& flow_;
  const std::unordered_map<PyObject*, const Node*>& origins_;
  Names modelled_;
  std::map<uint32_t, uint32_t> lambdas_;  // By line.
  py::module_ ast_ = py::module_::import("_ast");
  py::str dict_{"__dict__"};
};

}  // namespace

void rewrite(py::handle module, const SyntaxTree& tree, const CollectionFlow& flow,
             const std::unordered_map<PyObject*, const Node*>& origins, Names modelled) {
  Rewriter(tree, flow, origins, std::move(modelled)).visit(module);
}

}  // namespace chunkwise
