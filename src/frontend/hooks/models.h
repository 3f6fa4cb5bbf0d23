// Library functions that consume or transform an iterable, written as Python loops (models/).
// CPython runs a model in place of the real function when an argument draws on the table, and the
// lowering inlines it, so that the analysis meets nothing but loops.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "frontend/source/source.h"

namespace chunkwise {

// Where a model serves: run by CPython over the table, or inlined into a loop's body.
enum class Where : uint8_t { kDriver, kBody };

struct Model {
  py::object function;
  bool lazy = false;           // A generator that stands for an iterator.
  bool errors_differ = false;  // If it raises, the real function might have raised something else.
  std::optional<Where> only;
  bool takes_function = false;  // The real function comes before its arguments.
};

class Models {
 public:
  static const Models& get();

  // The model of a library function, such as "heapq.nlargest", that takes these arguments.
  const Model* find(const std::string& name, size_t positional,
                    std::span<const std::string> keywords, Where where) const;

  py::object helper(const char* name) const { return namespace_[name]; }
  // Those of the functions that the driver may have a model for.
  const Names& last_names() const { return last_names_; }
  const CompiledUnit& unit() const { return *unit_; }
  bool holds(const Node& node) const { return node.tree == unit_->tree.get(); }

 private:
  Models();

  std::shared_ptr<const CompiledUnit> unit_;
  py::dict namespace_;
  std::multimap<std::string, Model> models_;
  Names last_names_;
};

// As in `set.update(items, more)`. A model would call the methods of the first argument's own
// class.
bool is_unbound_method(py::handle function);

// The name under which `function` may have a model; else empty. For a method of a built-in
// container, `receiver` is set to that container, which the model takes first.
std::string model_name(py::handle function, py::object& receiver);

}  // namespace chunkwise
