// A job's source, parsed and compiled with its hooks, and the way back from a live function to its
// syntax.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/schema.h"
#include "frontend/remote/flow.h"
#include "frontend/syntax.h"

namespace chunkwise {

struct CompiledUnit {
  std::unique_ptr<SyntaxTree> tree;
  CollectionFlow flow;
  py::object code;
  // Each function and lambda, by its code object. A generator expression has the module.
  std::unordered_map<PyObject*, const Node*> definitions;
  bool uses_getattr = false;
  // Each attribute that is assigned, with the class if that is to `self` in one of its methods.
  std::multimap<std::string, std::string> assigned_attributes;
  // The names, attribute names and short strings of each top-level function and class. Those of all
  // other code are under the empty name.
  std::map<std::string, Names> words;
};

// Throws Python's SyntaxError. `modelled` is as for rewrite().
std::shared_ptr<const CompiledUnit> compile_unit(const std::string& filename,
                                                 const std::string& text, const Names& modelled);

// The units of one job.
class JobSource {
 public:
  const CompiledUnit& add(const std::string& filename, const std::string& text);

  // Null unless `code` is of the job or of a model.
  const Node* definition_of(py::handle code) const;

  // Whether more than one unit defines functions, so that none shows all of a function's callers.
  bool is_spread() const;

  const std::vector<std::shared_ptr<const CompiledUnit>>& units() const { return units_; }
  bool owns_file(std::string_view filename) const;
  bool uses_getattr() const;
  // Whether the job may give an instance of `type` its own attribute of this name.
  bool assigns_attribute(py::handle type, const std::string& name) const;

  // In order, the columns that are named in code which `function` may reach.
  std::vector<ColumnIndex> columns_named(const Schema& schema, const std::string& function) const;

 private:
  std::vector<std::shared_ptr<const CompiledUnit>> units_;
};

}  // namespace chunkwise
