#include "frontend/source/shared_scans.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/optimisation.h"
#include "frontend/uses/scan_members.h"

namespace chunkwise {
namespace {

// How a reduction is written as statements. A name in lower case is a variable of its own, and one
// in capitals is a part of the call.
struct Recipe {
  const char* before;
  const char* step;
  const char* result;
};

Recipe recipe_of(Reduction reduction, bool has_key) {
  const char* const no_best = "found = False; best = chosen = None";
  switch (reduction) {
    case Reduction::kSum:
      return {"total = START", "total = total + ITEM", "total"};
    case Reduction::kExactSum:
      return {"addends = []", "addends.append(ITEM)", "FUNCTION(addends)"};
    case Reduction::kMean:
      return {"addends = []; count = 0", "addends.append(ITEM); count += 1",
              "FSUM(addends) / count"};
    case Reduction::kLeast:
    case Reduction::kGreatest:
      if (!has_key) {
        return {no_best, "item = ITEM\nif not found or BETTER: found = True; best = item",
                "best if found else DEFAULT"};
      }
      return {no_best,
              "each = ITEM; item = KEY(each)\n"
              "if not found or BETTER: found = True; best = item; chosen = each",
              "chosen if found else DEFAULT"};
    case Reduction::kAny:
      return {"count = 0", "if ITEM: count += 1", "count > 0"};
    case Reduction::kAll:
      return {"count = 0", "if not ITEM: count += 1", "count == 0"};
    case Reduction::kLength:
      return {"count = 0", "item = ITEM; count += 1", "count"};
    case Reduction::kDistinct:
      return {"distinct = SET()", "distinct.add(ITEM)", "FUNCTION(distinct)"};
    default:
      return {"counts = FUNCTION()", "counts[ITEM] += 1", "counts"};
  }
}

class ScanWriter {
 public:
  ScanWriter(const std::unordered_map<const Node*, py::handle>& objects, const SharedScan& scan)
      : objects_(objects), scan_(scan), id_(scan.members.front().node->id) {}

  void run() {
    py::list callees;
    for (const ScanMember& member : scan_.members) {
      place_ = object_of(*member.node);
      member.reduction == Reduction::kLoop ? add_loop(member) : add_reduction(member);
      for (const Node* callee : member.callees) {
        callees.append(make("Constant", last_name(*callee)));
        callees.append(copy(object_of(*callee)));
      }
    }
    place_ = object_of(*scan_.members.front().node);
    before_.append(
        make("For", name(kSharedRecord, "Store"), name(scan_.source), turn_, py::list()));
    py::object uses = call(kScanWith);
    uses.attr("args").attr("append")(make("Constant", py::tuple(own_names_)));
    uses.attr("args").attr("extend")(callees);
    const py::object test = make("BoolOp", ast_.attr("And")(), list_of(call(kMayScan), uses));
    const Node& first = *scan_.members.front().statement;
    holder_of(first).attr("insert")(position_of(first), make("If", test, before_, py::list()));
  }

  // After all scans have been put in, since this moves statements.
  void make_members_conditional() {
    for (size_t i = 0; const ScanMember& member : scan_.members) {
      place_ = object_of(*member.node);
      const py::object is_done = call(i == 0 && member.items == nullptr ? kWasScanned : kIsCurrent);
      if (member.reduction == Reduction::kLoop) {
        py::list skipped;
        for (const Node* statement : i > 0 ? member.preamble : std::vector<const Node*>()) {
          const bool is_after_scan = statement->id > scan_.members.front().statement->id;
          skipped.append(is_after_scan ? holder_of(*statement).attr("pop")(position_of(*statement))
                                       : copy(object_of(*statement)));
        }
        skipped.append(place_);
        replace(*member.node,
                make("If", make("UnaryOp", ast_.attr("Not")(), is_done), skipped, py::list()));
      } else if (member.reduction == Reduction::kCounter &&
                 member.node->parent->kind == Syntax::kAssign) {
        // It may stay in the cluster under its variable's name.
        const py::handle assignment = object_of(*member.statement);
        const py::object taken = make("Assign", copy(assignment.attr("targets")), results_[i]);
        replace(*member.statement, make("If", is_done, list_of(taken), list_of(assignment)));
      } else {
        replace(*member.node, make("IfExp", is_done, results_[i], place_));
      }
      ++i;
    }
  }

 private:
  using Rename = std::function<py::object(const std::string& id, py::handle context)>;

  py::handle object_of(const Node& node) const { return objects_.at(&node); }
  py::object holder_of(const Node& node) const {
    return object_of(*node.parent).attr(py::str(node.role));
  }
  py::object position_of(const Node& node) const {
    return holder_of(node).attr("index")(object_of(node));
  }

  void replace(const Node& node, const py::object& other) const {
    if (py::object holder = holder_of(node); PyList_Check(holder.ptr())) {
      holder[position_of(node)] = other;
    } else {
      object_of(*node.parent).attr(py::str(node.role)) = other;
    }
  }

  template <class... Items>
  static py::list list_of(Items... items) {
    return py::list(py::make_tuple(items...));
  }

  py::object placed(py::object node) const {
    for (const char* field : {"lineno", "col_offset", "end_lineno", "end_col_offset"})
      node.attr(field) = place_.attr(field);
    return node;
  }

  template <class... Fields>
  py::object make(const char* type, Fields&&... fields) const {
    return placed(ast_.attr(type)(std::forward<Fields>(fields)...));
  }

  py::object name(const std::string& id, const char* context = "Load") const {
    return make("Name", id, ast_.attr(context)());
  }

  py::object call(const char* hook) const {
    return make("Call", name(hook), list_of(make("Constant", id_)), py::list());
  }

  // `rename` gives what stands for a name, or null. A recipe's nodes take the member's place.
  py::object copy(py::handle object, const Rename& rename = {}, bool is_recipe = false) const {
    if (PyList_Check(object.ptr())) {
      py::list items;
      for (py::handle item : object)
        items.append(copy(item, rename, is_recipe));
      return items;
    }
    if (!py::isinstance(object, ast_.attr("AST")))
      return py::reinterpret_borrow<py::object>(object);
    if (rename && py::isinstance(object, ast_.attr("Name"))) {
      if (py::object other = rename(object.attr("id").cast<std::string>(), object.attr("ctx")))
        return other;
    }
    py::object result = py::type::handle_of(object)();
    for (auto [field, value] : py::dict(object.attr("__dict__")))
      result.attr(field) = copy(value, rename, is_recipe);
    return is_recipe && py::hasattr(object, "lineno") ? placed(result) : result;
  }

  static py::object parse(const char* text) {
    return py::module_::import("builtins")
        .attr("compile")(text, "", "exec", PyCF_ONLY_AST, true)
        .attr("body");
  }

  // `continue` must end only this member's turn.
  void add_loop(const ScanMember& member) {
    const py::object loop = copy(place_);
    if (&member != &scan_.members.front()) {
      for (const Node* statement : member.preamble)
        before_.append(copy(object_of(*statement)));
    }
    for (const Names& names : {member.changes, member.temporaries}) {
      for (const std::string& own : names)
        own_names_.append(own);
    }
    turn_.append(make("Assign", list_of(py::object(loop.attr("target"))), name(kSharedRecord)));
    bool continues = false;
    walk(*member.node,
         [&](const Node& node) { return !(continues |= node.kind == Syntax::kContinue); });
    if (continues) {
      loop.attr("target") = name("<turn>", "Store");
      loop.attr("iter") = make("Tuple", list_of(make("Constant", 0)), ast_.attr("Load")());
      turn_.append(loop);
    } else {
      turn_.attr("extend")(loop.attr("body"));
    }
    results_.append(py::none());
  }

  py::object own_variable(const std::string& id, py::handle context) {
    const std::string own = fmt::format("<{} at {}:{}>", id, place_.attr("lineno").cast<int>(),
                                        place_.attr("col_offset").cast<int>());
    if (!own_names_.contains(own)) own_names_.append(own);
    return make("Name", own, context);
  }

  // The call's parts, by their names in a recipe.
  std::map<std::string, py::object> parts_of(const ScanMember& member, const Rename& own) const {
    const auto expression = [&](const char* text, const Rename& rename = {}) {
      return copy(parse(text)[py::int_(0)].attr("value"), rename, true);
    };
    const Nodes arguments = member.node->list("args");
    std::map<std::string, py::object> parts = {
        {"FUNCTION", place_.attr("func")},
        {"START", arguments.size() > 1 ? copy(object_of(*arguments[1])) : make("Constant", 0)},
        {"BETTER",
         expression(member.reduction == Reduction::kLeast ? "item < best" : "item > best", own)},
        {"DEFAULT", expression("1 // 0")},  // The job runs again, and raises as it was written.
        {"SET", name("<set type>")},
        {"FSUM", name("<fsum>")}};
    for (const Node* keyword : member.node->list("keywords"))
      parts[keyword->word("arg") == "key" ? "KEY" : "DEFAULT"] =
          py::reinterpret_borrow<py::object>(object_of(keyword->at("value")));
    return parts;
  }

  void add_reduction(const ScanMember& member) {
    const Rename own = [&](const std::string& id, py::handle context) {
      return own_variable(id, context);
    };
    const Node& items = *member.items;
    const Rename inner = [&](const std::string& id, py::handle context) {
      return items.scope->locals.contains(id) ? own_variable("each " + id, context) : py::object();
    };
    const py::object inlined =
        items.is_comprehension() ? copy(object_of(items), inner) : py::object();
    std::map<std::string, py::object> parts = parts_of(member, own);
    parts["ITEM"] = inlined ? inlined.attr("elt") : name(kSharedRecord);
    const auto write = [&](const char* text) {
      const auto part_or_own = [&](const std::string& id, py::handle context) {
        return parts.contains(id) ? copy(parts[id]) : own_variable(id, context);
      };
      return copy(parse(text), part_or_own, true);
    };
    const Recipe recipe = recipe_of(member.reduction, parts.contains("KEY"));
    before_.attr("extend")(write(recipe.before));
    results_.append(write(recipe.result)[py::int_(0)].attr("value"));
    py::list body = write(recipe.step);
    const py::list clauses = inlined ? py::list(inlined.attr("generators")) : py::list();
    for (size_t i = clauses.size(); i-- > 0;) {
      const py::object target = clauses[i].attr("target");
      const py::list tests = clauses[i].attr("ifs");
      for (size_t j = tests.size(); j-- > 0;)
        body = list_of(make("If", tests[j], body, py::list()));
      if (i > 0) body = list_of(make("For", target, clauses[i].attr("iter"), body, py::list()));
      if (i == 0) turn_.append(make("Assign", list_of(target), name(kSharedRecord)));
    }
    turn_.attr("extend")(body);
  }

  const std::unordered_map<const Node*, py::handle>& objects_;
  const SharedScan& scan_;
  const uint32_t id_;
  py::module_ ast_ = py::module_::import("_ast");
  py::handle place_;  // The member that is being written.
  py::list before_;
  py::list turn_;
  py::list results_;  // By member.
  py::list own_names_;
};

}  // namespace

bool share_scans(const SyntaxTree& tree,
                 const std::unordered_map<PyObject*, const Node*>& origins) {
  std::vector<SharedScan> scans;
  for (const Node* function : tree.nodes.front().list("body")) {
    if (function->kind != Syntax::kFunctionDef) continue;
    std::vector<SharedScan> found = find_shared_scans(*function);
    // A function that is called may be part of a loop's body, and a global may be a member's
    // callee.
    const auto forbids = [&](const Node& node) {
      return node.is_name(function->word("name")) || node.kind == Syntax::kGlobal;
    };
    if (!found.empty() && std::ranges::none_of(tree.nodes, forbids))
      std::ranges::move(found, std::back_inserter(scans));
  }
  if (scans.empty() || !CW_OPTIMISE("shared_scans")) return false;
  std::unordered_map<const Node*, py::handle> objects;
  for (const auto& [object, node] : origins)
    objects[node] = object;
  std::vector<ScanWriter> writers;
  for (const SharedScan& scan : scans)
    writers.emplace_back(objects, scan).run();
  for (ScanWriter& writer : writers)
    writer.make_members_conditional();
  return true;
}

}  // namespace chunkwise
