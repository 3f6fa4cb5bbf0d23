#include "analysis/separable.h"

#include <algorithm>

#include "analysis/classify/keyed.h"
#include "analysis/classify/sharing.h"
#include "analysis/normalize/normalize.h"
#include "analysis/safety.h"

namespace chunkwise {
using namespace analysis;  // NOLINT(google-build-using-namespace)

std::vector<VariableIndex> find_separable(const LoweredLoop& lowered) {
  Loop loop(lowered);
  fix_set_orders(loop);
  if (Inference(loop).has_refusals()) return {};
  normalize(loop);
  const Inference inference(loop);
  // A factory that reads a variable would see it as it is later.
  if (!inference.captured.empty() || !always_finishes(loop, inference)) return {};
  std::vector<VariableIndex> built;
  for (const VariableIndex variable : inference.written) {
    const VariableFacts& facts = loop.facts[variable];
    const std::optional<Cell> cell =
        find_cell(loop, inference, variable, leading_key_registers(loop));
    const size_t factories = facts.value.kind() == Kind::kDefaultDict ? 1 : 0;
    if (!cell || variable >= lowered.facts.size() || facts.value.items().size() > factories ||
        !keeps_to_itself(inference, variable) || (facts.used_after && cell->position)) {
      return {};
    }
    if (facts.used_after) built.push_back(variable);
  }
  return built;
}

}  // namespace chunkwise
