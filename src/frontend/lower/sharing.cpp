#include "frontend/lower/sharing.h"

#include <algorithm>
#include <map>
#include <set>

#include "frontend/classes.h"
#include "frontend/lower/parts.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

using Source = std::function<bool(const Instruction&)>;

py::handle object_at(const void* address) {
  return static_cast<PyObject*>(const_cast<void*>(address));
}

bool is_flat_table(py::handle object) {
  PyObject* const raw = object.ptr();
  if (!PyList_CheckExact(raw) && !PySet_CheckExact(raw) && !PyDict_CheckExact(raw)) return false;
  return std::all_of(object.begin(), object.end(), [&](py::handle item) {
    return is_literal(item) && (!PyDict_Check(raw) || is_literal(PyDict_GetItem(raw, item.ptr())));
  });
}

bool only_looks_at(const Instruction& use, size_t position) {
  switch (use.op) {
    case Op::kCompare:
      return !use.name.has(kIdentifies);
    case Op::kGetItem:
    case Op::kForEach:
    case Op::kIf:
      return true;
    case Op::kCallMethod:
      return position == 0 && (use.name == Operation::kGet || use.name == Operation::kIndex);
    case Op::kCallLibrary:
      return use.name == Operation::kLen ||
             among(use.name, {Operation::kBisectBisect, Operation::kBisectBisectLeft,
                              Operation::kBisectBisectRight});
    default:
      return false;
  }
}

// Whether the results of the instructions that `is_source` picks are only looked into.
bool is_only_looked_at(const Program& program, const Source& is_source) {
  bool only = true;
  for (const Function& function : program.functions) {
    std::set<Register> holders;
    for_each_instruction(function.body, [&](const Instruction& instruction) {
      if (is_source(instruction)) holders.insert(instruction.result);
      for (size_t i = 0; i < instruction.arguments.size(); ++i) {
        only =
            only && (!holders.contains(instruction.arguments[i]) || only_looks_at(instruction, i));
      }
      // These reach attributes without naming them.
      const std::string& name = instruction.name;
      only = only && name != "__dict__" && name != Operation::kVars && name != Operation::kGetattr;
    });
  }
  return only;
}

// For each shared object, how many of its paths end in an attribute or variable that is only read.
std::map<const void*, size_t> harmless_paths(const LiveLoop& loop,
                                             const std::map<const void*, size_t>& shared,
                                             std::span<const std::vector<const void*>> mutables) {
  const Program& program = loop.lowered.program;
  std::map<const void*, size_t> paths;
  std::map<std::string, bool> attributes;
  const auto is_read_only = [&](const std::string& name) {
    const auto [entry, added] = attributes.try_emplace(name);
    if (added) entry->second = attribute_is_only_looked_at(program, name);
    return entry->second;
  };
  for (VariableIndex index = 0; index < mutables.size(); ++index) {
    const py::object root = loop.places[index].get();
    const auto loads_it = [&](const Instruction& each) {
      return each.op == Op::kLoad && each.index == index;
    };
    if (shared.contains(root.ptr()) && is_only_looked_at(program, loads_it)) ++paths[root.ptr()];
    for (const void* holder : mutables[index]) {
      if (!PyType_HasFeature(Py_TYPE(object_at(holder).ptr()), Py_TPFLAGS_MANAGED_DICT)) continue;
      for (auto [name, value] : py::dict(object_at(holder).attr("__dict__"))) {
        if (shared.contains(value.ptr()) && is_read_only(name.cast<std::string>()))
          ++paths[value.ptr()];
      }
    }
  }
  return paths;
}

}  // namespace

// Reference counts answer exactly what an escape analysis could only estimate.
bool has_other_holders(PyObject* root, Py_ssize_t holders,
                       const std::vector<const void*>& mutables) {
  if (mutables.empty()) return false;
  if (mutables.size() == 1 && mutables.front() == root) return Py_REFCNT(root) > holders;
  const std::set<const void*> changeable(mutables.begin(), mutables.end());
  std::set<PyObject*> seen;  // Of the shared ones. An enum's members refer to each other.
  // Each with whether it, or one that holds it, is shared.
  std::vector<std::pair<PyObject*, bool>> waiting = {{root, Py_REFCNT(root) > holders}};
  while (!waiting.empty()) {
    const auto [object, is_shared] = waiting.back();
    waiting.pop_back();
    const bool is_mutable = changeable.contains(object);
    if (is_mutable && is_shared) return true;
    const bool wraps = is_mutable || PyTuple_Check(object) || PyDict_CheckExact(object) ||
                       is_job_class(py::type::handle_of(object));
    if (!wraps || (is_shared && !seen.insert(object).second)) continue;
    all_parts(object, [&](PyObject* part) {
      if (PyObject_IS_GC(part) != 0 || changeable.contains(part))
        waiting.emplace_back(part, is_shared || Py_REFCNT(part) > 1);
      return true;
    });
  }
  return false;
}

bool attribute_is_only_looked_at(const Program& program, const std::string& name) {
  return is_only_looked_at(program, [&](const Instruction& instruction) {
    return instruction.op == Op::kGetAttribute && instruction.name == name;
  });
}

void find_sharing(LiveLoop& loop, std::span<const std::vector<const void*>> mutables) {
  std::vector<std::pair<const void*, VariableIndex>> reached;
  for (VariableIndex index = 0; index < mutables.size(); ++index) {
    for (const void* object : mutables[index]) {
      reached.emplace_back(object, index);
    }
  }
  std::ranges::sort(reached);
  std::map<const void*, size_t> shared;  // With the number of paths to each.
  for (size_t i = 1; i < reached.size(); ++i) {
    if (reached[i].first == reached[i - 1].first)
      ++shared.try_emplace(reached[i].first, 1).first->second;
  }
  if (shared.empty()) return;
  for (const auto& [object, paths] : harmless_paths(loop, shared, mutables)) {
    if (paths == shared[object] && is_flat_table(object_at(object))) shared.erase(object);
  }

  std::set<std::pair<VariableIndex, VariableIndex>> pairs;
  std::set<VariableIndex> group;
  for (size_t i = 0; i < reached.size(); ++i) {
    if (!shared.contains(reached[i].first)) continue;
    if (i > 0 && reached[i].first != reached[i - 1].first) group.clear();
    for (const VariableIndex other : group) {
      pairs.insert({{other, reached[i].second}, {reached[i].second, other}});
    }
    group.insert(reached[i].second);
  }
  for (const auto& [index, other] : pairs) {
    loop.lowered.facts[index].shares_with.push_back(other);
  }
}

}  // namespace chunkwise
