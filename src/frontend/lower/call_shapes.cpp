#include "frontend/lower/call_shapes.h"

#include <algorithm>
#include <vector>

#include "frontend/lower/receivers.h"

namespace chunkwise {
namespace {

struct Takes {
  std::vector<std::string_view> names;
  size_t least = 0;
  size_t most = 0;
  std::vector<std::string_view> keywords;
};

bool fits(std::span<const Takes> table, std::string_view name, size_t positional,
          std::span<const std::string> keywords) {
  const auto row = std::ranges::find_if(
      table, [&](const Takes& each) { return std::ranges::count(each.names, name) > 0; });
  const auto is_taken = [&](const std::string& keyword) {
    return std::ranges::count(row->keywords, keyword) > 0;
  };
  return row == table.end() || (positional >= row->least && positional <= row->most &&
                                std::ranges::all_of(keywords, is_taken));
}

// Of any container. OrderedDict's keywords for `pop` and `setdefault` are left out, as a dict has
// none.
bool may_fit_method(const Instruction& call) {
  static const std::vector<Takes> methods = {
      {{"clear", "copy", "elements", "items", "keys", "popleft", "reverse", "total", "values"}},
      {{"add", "append", "appendleft", "discard", "extend", "extendleft", "isdisjoint", "issubset",
        "issuperset", "remove", "symmetric_difference", "symmetric_difference_update"},
       1,
       1},
      {{"difference", "difference_update", "intersection", "intersection_update", "union"},
       0,
       SIZE_MAX},
      {{"get", "setdefault"}, 1, 2},
      {{"count"}, 1, 1},
      {{"index"}, 1, 3},
      {{"insert"}, 2, 2},
      {{"most_common"}, 0, 1, {"n"}},
      {{"pop"}, 0, 2},
      {{"popitem"}, 0, 1, {"last"}},
      {{"rotate"}, 0, 1},
      {{"sort"}, 0, 0, {"key", "reverse"}}};
  return call.op != Op::kCallMethod ||
         fits(methods, std::string(call.name), call.arguments.size() - 1 - call.keywords.size(),
              call.keywords);
}

}  // namespace

bool all_methods_fit(const Program& program, ClassFlow& flow) {
  bool all_fit = true;
  for (const Function& function : program.functions) {
    for_each_instruction(function.body, [&](auto& step) { all_fit &= may_fit_method(step); });
  }
  if (all_fit) return true;
  // A package's object may take other arguments.
  const analysis::Inference& inference = flow.survey().inference;
  const auto is_container = [&](uint32_t id) {
    return inference.heap[id].is(analysis::kDicts | analysis::kSets | analysis::kSequences);
  };
  return std::ranges::all_of(inference.behaviours, [&](const auto& entry) {
    const auto& [step, behaviour] = entry;
    return may_fit_method(*step) ||
           std::ranges::none_of(behaviour.arguments[0].objects, is_container);
  });
}

bool may_fit_function(const std::string& name, pybind11::handle callee, size_t positional,
                      std::span<const std::string> keywords) {
  static const std::vector<Takes> functions = {
      {{"builtins.bool", "builtins.float", "builtins.frozenset", "builtins.list", "builtins.set",
        "builtins.tuple"},
       0,
       1},
      {{"builtins.divmod", "builtins.hasattr", "builtins.isinstance"}, 2, 2},
      {{"builtins.getattr"}, 2, 3},
      {{"builtins.iter", "builtins.next"}, 1, 2},
      {{"builtins.max", "builtins.min"}, 1, SIZE_MAX, {"default", "key"}},
      {{"builtins.range"}, 1, 3},
      {{"builtins.reversed"}, 1, 1},
      {{"builtins.sorted"}, 1, 1, {"key", "reverse"}},
      {{"builtins.sum"}, 1, 2, {"start"}},
      {{"builtins.type"}, 1, 1},
      {{"builtins.zip"}, 0, SIZE_MAX, {"strict"}}};
  if (callee && PyCFunction_Check(callee.ptr())) {
    const int flags = PyCFunction_GET_FLAGS(callee.ptr());
    if ((flags & METH_KEYWORDS) == 0 && !keywords.empty()) return false;
    // The stages that know math's functions count their arguments themselves.
    if ((flags & METH_O) != 0 && positional != 1 && !name.starts_with("math.")) return false;
  }
  return fits(functions, name, positional, keywords);
}

}  // namespace chunkwise
