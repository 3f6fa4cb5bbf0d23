// A job's source as an immutable C++ tree, with the fields of Python's `ast` module.
//
// Three forms are simplified on the way in, so that later stages meet fewer cases. A comprehension
// is a generator function: "iter" is its first iterable, and "body" is for, if and yield statements
// over the parameter ".0". A lambda's "body" is a return statement. A `yield from` statement is a
// for statement. Operators and contexts are words, and private names are already mangled.
#pragma once

#include <pybind11/pybind11.h>

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace chunkwise {

namespace py = pybind11;

// clang-format off
#define CW_SYNTAX_KINDS(X)                                                                         \
  X(Module) X(FunctionDef) X(AsyncFunctionDef) X(ClassDef) X(Return) X(Delete) X(Assign)           \
  X(AugAssign) X(AnnAssign) X(For) X(While) X(If) X(With) X(Match) X(Raise) X(Try) X(Assert)       \
  X(Import) X(ImportFrom) X(Global) X(Nonlocal) X(Expr) X(Pass) X(Break) X(Continue) X(BoolOp)     \
  X(NamedExpr) X(BinOp) X(UnaryOp) X(Lambda) X(IfExp) X(Dict) X(Set) X(ListComp) X(SetComp)        \
  X(DictComp) X(GeneratorExp) X(Yield) X(YieldFrom) X(Compare) X(Call) X(FormattedValue)           \
  X(JoinedStr) X(Constant) X(Attribute) X(Subscript) X(Starred) X(Name) X(List) X(Tuple) X(Slice)  \
  X(ExceptHandler) X(MatchValue) X(MatchSingleton) X(MatchSequence) X(MatchMapping) X(MatchClass)  \
  X(MatchStar) X(MatchAs) X(MatchOr)
// clang-format on

enum class Syntax : uint8_t {
#define CW_KIND(name) k##name,
  CW_SYNTAX_KINDS(CW_KIND)
#undef CW_KIND
      kOther,
};

struct Node;
struct SyntaxTree;
using Nodes = std::span<const Node* const>;
using Names = std::set<std::string, std::less<>>;

// The names of one function, lambda, comprehension, class or module.
struct Scope {
  Names locals;
  Names globals;         // Declared so.
  Names nonlocals;       // Declared so, or bound by := in a comprehension.
  Names escaping;        // Locals that a closure may read at any later time.
  Names written_inside;  // Locals that an inner scope assigns.
  bool generator = false;
  bool introspects = false;  // It may reach its locals by name, as locals() and eval do.
};

struct Node {
  struct Field {
    std::string_view name;
    std::vector<const Node*> nodes;  // A dict's keys and a signature's defaults may be null.
    std::vector<std::string> words;
  };

  Syntax kind = Syntax::kOther;
  std::string_view type;  // Its class in `ast`.
  uint32_t id = 0;
  uint32_t line = 0;
  uint32_t end_line = 0;
  uint32_t end_column = 0;  // Of a call.
  const SyntaxTree* tree = nullptr;
  const Node* parent = nullptr;
  std::string_view role;  // The parent's field that holds it.
  std::vector<Field> fields;
  py::object constant;  // A literal, or the one field that is a number.
  std::unique_ptr<Scope> scope;

  // A missing field is empty.
  Nodes list(std::string_view name) const;
  const Node* child(std::string_view name) const;
  const Node& at(std::string_view name) const;
  std::span<const std::string> words(std::string_view name) const;
  const std::string& word(std::string_view name) const;

  bool is_loop() const { return kind == Syntax::kFor || kind == Syntax::kWhile; }
  bool is_comprehension() const;
  bool is_name(std::string_view name) const { return kind == Syntax::kName && word("id") == name; }
  bool is_inside(const Node& ancestor) const;
  const std::string& filename() const;

  // The node of the scope in which this one is evaluated.
  const Node& enclosing_scope() const;
};

struct SyntaxTree {
  std::map<uint32_t, std::string> files;  // By the id of the first node of each.
  std::deque<Node> nodes;                 // By id; the module is first.
};

// The tree of `module`, an ast.Module. `origins` gains the node that each ast object became.
std::unique_ptr<SyntaxTree> convert_syntax(py::handle module,
                                           std::unordered_map<PyObject*, const Node*>& origins);

// Calls `visit` on `node` and what is below it, parents first; false skips a node's children.
template <class Visitor>
void walk(const Node& node, Visitor&& visit) {
  if (!visit(node)) return;
  for (const Node::Field& field : node.fields) {
    for (const Node* child : field.nodes) {
      if (child != nullptr) walk(*child, visit);
    }
  }
}

// The last name of `f` or `a.f`; else empty.
std::string_view last_name(const Node& expression);

}  // namespace chunkwise
