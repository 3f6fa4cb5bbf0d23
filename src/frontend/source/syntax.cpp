#include "frontend/source/syntax.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "frontend/source/scopes.h"

namespace chunkwise {
namespace {

// What one class of `ast` holds.
struct Layout {
  std::string type;
  Syntax kind = Syntax::kOther;
  bool is_word = false;  // An operator or a context.
  bool has_line = false;
  std::vector<std::pair<std::string, py::str>> fields;
};

Syntax kind_named(std::string_view type) {
#define CW_KIND(name) \
  if (type == #name) return Syntax::k##name;
  CW_SYNTAX_KINDS(CW_KIND)
#undef CW_KIND
  return Syntax::kOther;
}

const Layout& layout_of(py::handle node) {
  static auto& layouts = *new std::map<PyTypeObject*, Layout>;
  auto [entry, added] = layouts.try_emplace(Py_TYPE(node.ptr()));
  Layout& layout = entry->second;
  if (added) {
    const py::handle type = py::type::handle_of(node);
    layout.type = type.attr("__name__").cast<std::string>();
    layout.kind = kind_named(layout.type);
    layout.has_line = py::len(type.attr("_attributes")) > 0;
    for (py::handle name : type.attr("_fields")) {
      layout.fields.emplace_back(name.cast<std::string>(), py::str(name));
    }
    layout.is_word = layout.fields.empty() && !layout.has_line;
  }
  return layout;
}

class Converter {
 public:
  Converter(SyntaxTree& tree, std::unordered_map<PyObject*, const Node*>& origins)
      : tree_(tree), origins_(origins) {}

  Node* convert(py::handle object, const Node* near) {
    const Layout& layout = layout_of(object);
    Node& node = make(layout.kind, layout.type, near);
    origins_[object.ptr()] = &node;
    if (layout.has_line) {
      node.line = object.attr(lineno_).cast<uint32_t>();
      node.end_line = object.attr(end_lineno_).cast<uint32_t>();
    }
    if (node.kind == Syntax::kCall || node.kind == Syntax::kAttribute)
      node.end_column = object.attr("end_col_offset").cast<uint32_t>();
    if (node.is_comprehension()) {
      convert_comprehension(node, object);
      return &node;
    }
    for (const auto& [name, attribute] : layout.fields) {
      convert_field(node, name, object.attr(attribute));
    }
    simplify(node, object);
    return &node;
  }

 private:
  Node& make(Syntax kind, std::string_view type, const Node* near) {
    Node& node = tree_.nodes.emplace_back();
    node.kind = kind;
    node.type = type;
    node.id = static_cast<uint32_t>(tree_.nodes.size() - 1);
    node.tree = &tree_;
    if (near != nullptr) {
      node.line = near->line;
      node.end_line = near->end_line;
    }
    return node;
  }

  static Node::Field& field(Node& node, std::string_view name) {
    if (node.fields.empty() || node.fields.back().name != name) node.fields.push_back({name});
    return node.fields.back();
  }

  static Node& add(Node& parent, std::string_view name, Node* child) {
    field(parent, name).nodes.push_back(child);
    child->parent = &parent;
    child->role = name;
    return *child;
  }

  Node& add_new(Node& parent, std::string_view name, Syntax kind) {
    return add(parent, name, &make(kind, "", &parent));
  }

  void add_name(Node& parent, std::string_view role, const char* name, const char* context) {
    Node& node = add_new(parent, role, Syntax::kName);
    field(node, "id").words.emplace_back(name);
    field(node, "ctx").words.emplace_back(context);
  }

  Node& add_yield(Node& parent) {
    return add_new(add_new(parent, "body", Syntax::kExpr), "value", Syntax::kYield);
  }

  void convert_field(Node& node, std::string_view name, py::handle value) {
    const bool literal = node.kind == Syntax::kConstant || node.kind == Syntax::kMatchSingleton;
    if ((literal && name == "value") || PyLong_Check(value.ptr())) {
      node.constant = py::reinterpret_borrow<py::object>(value);
    } else if (PyList_Check(value.ptr())) {
      const std::string outer_class = class_;
      if (node.kind == Syntax::kClassDef && name == "body") class_ = node.word("name");
      for (py::handle item : value) {
        convert_item(node, name, item);
      }
      class_ = outer_class;
    } else if (!value.is_none()) {
      convert_item(node, name, value);
    }
  }

  void convert_item(Node& node, std::string_view name, py::handle item) {
    if (item.is_none()) {
      field(node, name).nodes.push_back(nullptr);
    } else if (PyUnicode_Check(item.ptr())) {
      auto word = item.cast<std::string>();
      field(node, name).words.push_back(node.type == "keyword" ? word : mangled(word));
    } else if (const Layout& layout = layout_of(item); layout.is_word) {
      field(node, name).words.push_back(layout.type);
    } else {
      add(node, name, convert(item, &node));
    }
  }

  std::string mangled(const std::string& name) const {
    const size_t start = class_.find_first_not_of('_');
    if (start == std::string::npos || !name.starts_with("__") || name.ends_with("__")) return name;
    return "_" + class_.substr(start) + name;
  }

  void convert_comprehension(Node& node, py::handle object) {
    Node* innermost = &node;
    for (py::handle clause : object.attr("generators")) {
      const bool first = innermost == &node;
      if (first) add(node, "iter", convert(clause.attr("iter"), &node));
      const bool async = clause.attr("is_async").cast<bool>();
      Node& loop = add_new(*innermost, "body", async ? Syntax::kOther : Syntax::kFor);
      origins_[clause.ptr()] = &loop;
      loop.line = add(loop, "target", convert(clause.attr("target"), &loop)).line;
      if (first) {
        add_name(loop, "iter", ".0", "Load");
      } else {
        add(loop, "iter", convert(clause.attr("iter"), &loop));
      }
      innermost = &loop;
      for (py::handle condition : clause.attr("ifs")) {
        innermost = &add_new(*innermost, "body", Syntax::kIf);
        innermost->line = add(*innermost, "test", convert(condition, innermost)).line;
      }
    }
    Node& yield = add_yield(*innermost);
    if (node.kind == Syntax::kDictComp) {
      Node& pair = add_new(yield, "value", Syntax::kTuple);
      add(pair, "elts", convert(object.attr("key"), &pair));
      add(pair, "elts", convert(object.attr("value"), &pair));
    } else {
      add(yield, "value", convert(object.attr("elt"), &yield));
    }
  }

  void simplify(Node& node, py::handle object) {
    if (node.kind == Syntax::kLambda) {
      Node& value = tree_.nodes[node.at("body").id];
      node.fields.pop_back();
      add(add_new(node, "body", Syntax::kReturn), "value", &value);
    } else if (node.kind == Syntax::kExpr && node.at("value").kind == Syntax::kYieldFrom) {
      Node& delegation = tree_.nodes[node.at("value").id];
      Node& source = tree_.nodes[delegation.at("value").id];
      delegation.fields.clear();
      node.fields.clear();
      node.kind = Syntax::kFor;
      origins_[object.attr("value").ptr()] = &node;
      add_name(node, "target", ".item", "Store");
      add(node, "iter", &source);
      add_name(add_yield(node), "value", ".item", "Load");
    }
  }

  SyntaxTree& tree_;
  std::unordered_map<PyObject*, const Node*>& origins_;
  std::string class_;
  py::str lineno_{"lineno"};
  py::str end_lineno_{"end_lineno"};
};

}  // namespace

Nodes Node::list(std::string_view name) const {
  const auto found = std::ranges::find(fields, name, &Field::name);
  return found == fields.end() ? Nodes() : Nodes(found->nodes);
}

const Node* Node::child(std::string_view name) const {
  const Nodes nodes = list(name);
  return nodes.empty() ? nullptr : nodes.front();
}

const Node& Node::at(std::string_view name) const {
  const Node* node = child(name);
  CW_CHECK(node != nullptr);
  return *node;
}

std::span<const std::string> Node::words(std::string_view name) const {
  const auto found = std::ranges::find(fields, name, &Field::name);
  if (found == fields.end()) return {};
  return found->words;
}

const std::string& Node::word(std::string_view name) const {
  static const std::string none;
  const auto all = words(name);
  return all.empty() ? none : all.front();
}

bool Node::is_comprehension() const {
  return kind == Syntax::kListComp || kind == Syntax::kSetComp || kind == Syntax::kDictComp ||
         kind == Syntax::kGeneratorExp;
}

bool Node::is_inside(const Node& ancestor) const {
  for (const Node* node = this; node != nullptr; node = node->parent) {
    if (node == &ancestor) return true;
  }
  return false;
}

const Node& Node::enclosing_scope() const {
  const Node* node = this;
  while (!node->parent->scope || node->role != "body") {
    node = node->parent;
  }
  return *node->parent;
}

std::unique_ptr<SyntaxTree> convert_syntax(py::handle module,
                                           std::unordered_map<PyObject*, const Node*>& origins) {
  auto tree = std::make_unique<SyntaxTree>();
  Converter(*tree, origins).convert(module, nullptr);
  find_scopes(*tree);
  return tree;
}

const std::string& Node::filename() const {
  return std::prev(tree->files.upper_bound(id))->second;
}

std::string_view last_name(const Node& expression) {
  if (expression.kind == Syntax::kName) return expression.word("id");
  if (expression.kind == Syntax::kAttribute) return expression.word("attr");
  return {};
}

}  // namespace chunkwise
