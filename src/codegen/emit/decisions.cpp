#include "codegen/emit/decisions.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace chunkwise::codegen {

void Decisions::spend(size_t steps) {
  constexpr size_t kMostSteps = 60'000;  // About two milliseconds.
  steps_ += steps;
  if (steps_ > kMostSteps) throw TooLarge();
}

Decisions::Node Decisions::make(Test test) {
  if (test.then == test.otherwise) return test.then;
  const auto [place, added] =
      nodes_.try_emplace({test.variable, test.then, test.otherwise}, tests_.size());
  if (added) tests_.push_back(test);
  return place->second;
}

Decisions::Node Decisions::choose(Node condition, Node then, Node otherwise) {
  if (condition == kTrue || then == otherwise) return then;
  if (condition == kFalse) return otherwise;
  if (then == kTrue && otherwise == kFalse) return condition;
  const Triple key{condition, then, otherwise};
  if (const auto known = choices_.find(key); known != choices_.end()) return known->second;
  spend(1);
  const uint32_t first =
      std::min({tests_[condition].variable, tests_[then].variable, tests_[otherwise].variable});
  const auto given = [&](Node Test::* side) {
    const auto rest = [&](Node node) {
      return tests_[node].variable == first ? tests_[node].*side : node;
    };
    return choose(rest(condition), rest(then), rest(otherwise));
  };
  const Node node = make({first, given(&Test::then), given(&Test::otherwise)});
  return choices_[key] = node;
}

std::vector<Decisions::Node> Decisions::parts(Node node) {
  absl::flat_hash_set<Node> seen = {kFalse, kTrue};
  std::vector<Node> found;
  if (seen.insert(node).second) found.push_back(node);
  for (size_t next = 0; next < found.size(); ++next) {
    for (const Node part : {tests_[found[next]].then, tests_[found[next]].otherwise}) {
      if (seen.insert(part).second) found.push_back(part);
    }
  }
  spend(found.size());
  return found;
}

// A node is made after those that it leads to, so these two go through the parts by number.
Decisions::Node Decisions::replaced(Node node, Node part, Node constant) {
  absl::flat_hash_map<Node, Node> made = {{kFalse, kFalse}, {kTrue, kTrue}};
  std::vector<Node> all = parts(node);
  std::ranges::sort(all);
  for (const Node each : all) {
    const Test test = tests_[each];
    made.emplace(each, each == part ? constant
                                    : make({test.variable, made[test.then], made[test.otherwise]}));
  }
  return made[node];
}

Decisions::Node Decisions::for_some(Node node, const std::vector<bool>& free) {
  absl::flat_hash_map<Node, Node> made = {{kFalse, kFalse}, {kTrue, kTrue}};
  std::vector<Node> all = parts(node);
  std::ranges::sort(all);
  for (const Node each : all) {
    const Test test{tests_[each].variable, made[tests_[each].then], made[tests_[each].otherwise]};
    made.emplace(each, free[test.variable] ? either(test.then, test.otherwise) : make(test));
  }
  return made[node];
}

}  // namespace chunkwise::codegen
