#include "frontend/uses/queues.h"

#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

bool empties_a_queue(const Node& loop) {
  if (loop.kind != Syntax::kWhile || loop.at("test").kind != Syntax::kName) return false;
  const std::string& queue = loop.at("test").word("id");
  const Node& function = loop.enclosing_scope();
  const Node& first = loop.at("body");
  if (loop.list("body").size() < 2 || first.kind != Syntax::kAssign ||
      first.list("targets").size() != 1 || first.at("value").kind != Syntax::kCall ||
      first.at("value").child("args") != nullptr ||
      first.at("value").child("keywords") != nullptr) {
    return false;
  }
  const Node& method = first.at("value").at("func");
  return method.kind == Syntax::kAttribute && method.word("attr") == Operation::kPopLeft &&
         method.at("value").is_name(queue) && function.kind == Syntax::kFunctionDef &&
         owner_of(queue, function) == &function && count_bindings(loop, queue) == 0 &&
         !function.scope->written_inside.contains(queue);
}

}  // namespace

bool rewrite_queue_loops(const std::unordered_map<PyObject*, const Node*>& origins) {
  std::vector<py::handle> loops;
  for (const auto& [object, node] : origins) {
    if (empties_a_queue(*node)) loops.emplace_back(object);
  }
  if (loops.empty()) return false;
  const py::module_ ast = py::module_::import("ast");
  for (const py::handle loop : loops) {
    py::list body = loop.attr("body");
    const py::object first = body.attr("pop")(0);
    const auto placed = [&](const py::object& node) {
      return ast.attr("copy_location")(node, first.attr("value"));
    };
    const py::object hook = placed(ast.attr("Name")(kDrain, ast.attr("Load")()));
    loop.attr("iter") =
        placed(ast.attr("Call")(hook, py::list(py::make_tuple(loop.attr("test"))), py::list()));
    loop.attr("target") = first.attr("targets")[py::int_(0)];
    loop.attr("type_comment") = py::none();
    py::delattr(loop, "test");
    loop.attr("__class__") = ast.attr("For");
  }
  return true;
}

bool is_drain(const Node* expression) {
  return expression != nullptr && expression->kind == Syntax::kCall &&
         expression->at("func").is_name(kDrain);
}

}  // namespace chunkwise
