#include "frontend/rewrite.h"

#include <algorithm>
#include <map>

namespace chunkwise {
namespace {

// False for what is plainly not the table, which then costs no hook.
bool may_be_table(const Node& expression) {
  static const Names never = {"range", "items", "values", "keys", "split", "most_common", "len"};
  switch (expression.kind) {
    case Syntax::kCall:
      return !never.contains(last_name(expression.at("func")));
    case Syntax::kName:
    case Syntax::kAttribute:
    case Syntax::kSubscript:
    case Syntax::kGeneratorExp:
    case Syntax::kIfExp:
    case Syntax::kNamedExpr:
      return true;
    default:
      return false;
  }
}

class Rewriter {
 public:
  Rewriter(const SyntaxTree& tree, const std::unordered_map<PyObject*, const Node*>& origins,
           Names modelled)
      : origins_(origins), modelled_(std::move(modelled)) {
    for (const Node& node : tree.nodes) {
      if (node.kind == Syntax::kLambda) ++lambdas_[node.line];
      if (node.type == "alias" && modelled_.contains(node.word("name"))) {
        modelled_.insert(node.word("asname"));
      }
    }
    modelled_.erase("");
  }

  py::object visit(py::handle object) {
    auto result = py::reinterpret_borrow<py::object>(object);
    const auto origin = origins_.find(object.ptr());
    if (origin == origins_.end()) return result;
    const Node& node = *origin->second;
    if (node.kind == Syntax::kName || node.kind == Syntax::kConstant) return result;
    visit_children(object);
    if (node.kind == Syntax::kFor) hook_loop(object, node);
    if (node.kind == Syntax::kCall) hook_call(object, node);
    if (node.kind == Syntax::kLambda && lambdas_[node.line] > 1) {
      object.attr("lineno") = py::int_(kLambdaLineBase + node.id);
object.attr("end_lineno") = py::int_(kLambdaLineBase + node.id + 1);
      object.attr("col_offset") = py::int_(0);
    }
    return node.is_comprehension() ? hook_comprehension(result, node) : result;
  }

 private:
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

  // A comprehension's clauses are left to hook_comprehension.
  void hook_loop(py::handle object, const Node& loop) {
    if (!may_be_table(loop.at("iter"))) return;
    if (py::isinstance(object, ast_.attr("For"))) {
      object.attr("iter") = linked(object.attr("iter"), loop);
    } else if (py::isinstance(object, ast_.attr("YieldFrom"))) {
      object.attr("value") = linked(object.attr("value"), loop);
    }
  }

  void hook_call(py::handle object, const Node& node) {
    const Nodes arguments = node.list("args");
    const std::string_view name = last_name(node.at("func"));
    if (!modelled_.contains(name)) return;
    const bool compares_arguments = (name == "min" || name == "max") && arguments.size() > 1;
    const bool hopeless =
        std::ranges::none_of(arguments, [](const Node* each) { return may_be_table(*each); });
    if (compares_arguments || hopeless) return;
    object.attr("args").attr("insert")(0, object.attr("func"));
    object.attr("func") = hook("<call>", object);
  }

  py::list linked_clauses(py::handle object, const Node& node) {
    py::list clauses;
    for (py::handle clause : object.attr("generators")) {
      const Node& loop = *origins_.at(clause.ptr());
      const Node& source = loop.parent == &node ? node.at("iter") : loop.at("iter");
      py::object iterable = clause.attr("iter");
      if (loop.kind == Syntax::kFor && may_be_table(source)) iterable = linked(iterable, loop);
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
    if (!plain || !may_be_table(node.at("iter"))) return object;

    const py::object first = object.attr("generators")[py::int_(0)];
    const py::object offer = call("<offer>", object, py::object(first.attr("iter")));
    first.attr("iter") = call("<take>", object);
    const py::object element =
        node.kind == Syntax::kDictComp ? pair_of(object) : object.attr("elt");
    const py::object generator =
        make("GeneratorExp", object, element, linked_clauses(object, node));
    const char* collect = node.kind == Syntax::kListComp  ? "<list>"
                          : node.kind == Syntax::kSetComp ? "<set>"
                                                          : "<dict>";
    return make("IfExp", object, offer, call("<call>", object, hook(collect, object), generator),
                object);
  }

  py::object pair_of(py::handle object) {
    return make("Tuple", object, py::list(py::make_tuple(object.attr("key"), object.attr("value"))),
                ast_.attr("Load")());
  }

  const std::unordered_map<PyObject*, const Node*>& origins_;
  Names modelled_;
  std::map<uint32_t, uint32_t> lambdas_;  // By line.
  py::module_ ast_ = py::module_::import("_ast");
  py::str dict_{"__dict__"};
};

}  // namespace

void rewrite(py::handle module, const SyntaxTree& tree,
             const std::unordered_map<PyObject*, const Node*>& origins, Names modelled) {
  Rewriter(tree, origins, std::move(modelled)).visit(module);
}

}  // namespace chunkwise
