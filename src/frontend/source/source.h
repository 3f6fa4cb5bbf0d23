// A job's source, parsed and compiled with its hooks, and the way back from a live function to its
// syntax.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/job.h"
#include "base/schema.h"
#include "frontend/source/syntax.h"
#include "frontend/uses/flow.h"

namespace chunkwise {

// All the source units of one module, as one tree. A client sends several for one file, and one for
// each cell of a notebook.
struct CompiledUnit {
  std::unique_ptr<SyntaxTree> tree;
  std::vector<py::object> code;  // Of each source unit.
  // Each function and lambda, by its code object. A generator expression has the module.
  std::unordered_map<PyObject*, const Node*> definitions;
  // The outermost function that each code object is of or is in.
  std::unordered_map<PyObject*, const Node*> homes;
  bool uses_getattr = false;

  // The names, attribute names, special methods and short strings of each top-level function and
  // class. Those of all other code are under the empty name.
  std::map<std::string, Names> words;
};

struct NotPython {
  SourceUnit unit;
  py::error_already_set error;
};

// For source that is no job's, and takes care of stand-ins itself. Throws NotPython.
std::shared_ptr<const CompiledUnit> compile_unit(const SourceUnit& source);

// The units of one job.
class JobSource {
 public:
  // Throws NotPython.
  void compile(const std::vector<SourceUnit>& sources);
  const py::object& code_of(size_t source) const { return code_[source]; }

  // Null unless `code` is of the job or of a model.
  const Node* definition_of(py::handle code) const;

  // The outermost function that the frame's code is of or is in. Null unless that is the job's.
  const Node* home_of(py::handle frame) const;
  const CollectionFlow& flow() const { return *flow_; }

  const std::vector<std::shared_ptr<const CompiledUnit>>& units() const { return units_; }
  bool owns_file(std::string_view filename) const;
  bool uses_getattr() const;
  bool has_word(std::string_view word) const;  // Among CompiledUnit::words.
  bool names_decimal_context() const;
  bool declares_global(const std::string& name) const;
  bool assigns_outer_names() const;  // By `global` or `nonlocal`.

  // In order, the columns that are named in code which `function` may reach.
  std::vector<ColumnIndex> columns_named(const Schema& schema, const std::string& function) const;

 private:
  std::vector<std::shared_ptr<const CompiledUnit>> units_;
  std::shared_ptr<const CollectionFlow> flow_;
  std::vector<py::object> code_;
};

}  // namespace chunkwise
