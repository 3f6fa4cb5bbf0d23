// Restoring copies that are lost, broken, on nodes that are leaving, or too close together.
#include <algorithm>

#include "balance/draft.h"
#include "base/probe.h"

namespace chunkwise::balance {

namespace {

// Times the mean. Zones of different sizes are never loaded alike.
constexpr double kMostWaitingLoad = 1.5;

struct Patient {
  DraftTable* table;
  DraftRange* range;
  Nodes leaving;           // The most useless first.
  bool misplaced = false;  // It has all its copies, but two are together and need not.
};

class Repairs {
 public:
  explicit Repairs(Draft& draft) : draft_(draft) {}

  void plan() {
    std::vector<Patient> patients = find_patients();
    if (patients.empty()) return;
    for (const DraftTable& table : draft_.tables()) {
      for (const DraftRange& range : table.ranges) {
        note_set(range.holders);
      }
    }
    std::ranges::sort(patients, {}, [](const Patient& patient) {
      return std::pair(patient.range->condition->whole.size(), patient.range->range->id);
    });
    for (const Patient& patient : patients) {
      if (!draft_.is_full()) treat(patient);
    }
  }

 private:
  // With more, it would be left with one copy for as long as they are away.
  bool has_one_awaited(const DraftRange& range) const {
    return std::ranges::count_if(range.holders, [&](NodeId node) {
             const NodeCondition& condition = draft_.condition(node);
             return condition.awaited && condition.health >= Health::kLost;
           }) == 1;
  }

  // A range that waits for a holder cannot be moved. So a table that grows meanwhile would stay
  // where it began, and those of its ranges that overload a node do not wait.
  std::set<const DraftRange*> find_impatient(const DraftTable& table) const {
    Loads waiting;
    for (const DraftRange& range : table.ranges) {
      if (has_one_awaited(range)) waiting.add(range.holders, range.weight);
    }
    const double most =
        kMostWaitingLoad * table.loads.mean(draft_.usable()) + draft_.settings().least_gap();
    std::set<const DraftRange*> impatient;
    for (const DraftRange& range : table.ranges) {
      const auto is_overloaded = [&](NodeId node) {
        return waiting.at(node) - range.weight > most && draft_.is_usable(node);
      };
      if (!has_one_awaited(range) || std::ranges::none_of(range.holders, is_overloaded)) continue;
      impatient.insert(&range);
      waiting.add(range.holders, -range.weight);
    }
    return impatient;
  }

  Nodes leaving_holders(const DraftRange& range, bool may_wait) const {
    Nodes leaving;
    for (NodeId node : range.holders) {
      const NodeCondition& condition = draft_.condition(node);
      if (condition.health >= Health::kLost && condition.awaited && has_one_awaited(range) &&
          may_wait)
        continue;
      if (condition.health >= Health::kLost || condition.disk_failing ||
          !draft_.layout().node(node)->takes_data() || has(range.condition->broken, node)) {
        leaving.push_back(node);
      }
    }
    // A copy may have been placed just as its node went into maintenance.
    if (leaving.empty() && range.condition->whole.size() == range.holders.size()) {
      const auto is_out = [&](NodeId id) { return draft_.layout().in_maintenance().contains(id); };
      if (std::ranges::count_if(range.holders, is_out) > 1) {
        return {*std::ranges::find_if(range.holders, is_out)};
      }
    }
    std::ranges::sort(leaving, {}, [&](NodeId node) {
      return std::tuple(has(range.condition->whole, node), !draft_.condition(node).disk_failing,
                        node);
    });
    return leaving;
  }

  bool is_misplaced(const DraftRange& range) const {
    return range.condition->whole.size() == range.holders.size() &&
           draft_.spread_of(range.holders) < draft_.widest();
  }

  // The fullest of those that are together.
  NodeId crowded_holder(const DraftRange& range) const {
    Nodes holders = range.holders;
    std::ranges::sort(holders, {},
                      [&](NodeId node) { return std::pair(draft_.loads().at(node), node); });
    return most_crowded(draft_.layout(), holders);
  }

  std::vector<Patient> find_patients() {
    std::vector<Patient> patients;
    for (DraftTable& table : draft_.tables()) {
      const std::set<const DraftRange*> impatient = find_impatient(table);
      for (DraftRange& range : table.ranges) {
        // With no whole copy in reach, any holder may turn out to have the only one.
        if (range.busy || range.condition->whole.empty()) continue;
        Nodes leaving = leaving_holders(range, !impatient.contains(&range));
        if (!leaving.empty() || range.holders.size() < draft_.layout().copies()) {
          patients.push_back({&table, &range, std::move(leaving)});
        } else if (is_misplaced(range)) {
          patients.push_back({&table, &range, {crowded_holder(range)}, /*misplaced=*/true});
        }
      }
    }
    return patients;
  }

  void note_set(const Nodes& holders) {
    for (NodeId node : holders) {
      partners_[without(holders, {node})].insert(node);
    }
  }

  // A set that is in use already keeps the number of sets, and so the ways to lose data, small.
  NodeId choose_holder(const Patient& patient, const Nodes& candidates) const {
    const Nodes staying = without(patient.range->holders, patient.leaving);
    const auto partners = partners_.find(staying);
    auto cost = [&](NodeId node) {
      Nodes set = staying;
      set.push_back(node);
      const bool in_use = partners != partners_.end() && partners->second.contains(node);
      return std::tuple(draft_.spread_of(set).lack(),
                        draft_.layout().in_maintenance().contains(node),
                        draft_.condition(node).spared, !in_use, draft_.loads().at(node));
    };
    std::optional<std::pair<decltype(cost(NodeId{})), NodeId>> best;
    for (NodeId node : candidates) {
      if (has(patient.range->holders, node) || !draft_.is_usable(node) ||
          draft_.condition(node).shunned) {
        continue;
      }
      const std::pair candidate(cost(node), node);
      if (!best || candidate < *best) best = candidate;
    }
    return best ? best->second : NodeId{};
  }

  // That one more holder can give them. It may look at every node, and many ranges share holders.
  Spread widest_with(const Nodes& holders) {
    const auto [known, is_new] = widest_with_.try_emplace(holders);
    if (!is_new) return known->second;
    const NodeId farthest = choose_apart(draft_.layout(), holders, draft_.usable(), 1).front();
    return known->second = spread_with(draft_.layout(), holders, farthest);
  }

  // Near the range's other copies, unless only a node further off would spread them more widely.
  NodeId choose_holder(const Patient& patient) {
    const Layout& layout = draft_.layout();
    const Nodes staying = without(patient.range->holders, patient.leaving);
    const DraftPool* pool = nullptr;
    for (NodeId node : patient.range->condition->whole) {
      if (pool == nullptr) pool = draft_.pool_of({node});
    }
    if (const NodeId near = pool != nullptr ? choose_holder(patient, pool->nodes) : NodeId{}) {
      if (spread_with(layout, staying, near) >= widest_with(staying)) return near;
    }
    return choose_holder(patient, draft_.usable());
  }

  // A sound copy can wait until a node in the right place is ready to take it.
  bool should_wait(const Patient& patient, Swap swap) const {
    const DraftRange& range = *patient.range;
    if (!has(range.condition->whole, swap.removed) || draft_.condition(swap.removed).disk_failing) {
      return false;
    }
    Nodes after = range.holders;
    std::ranges::replace(after, swap.removed, swap.added);
    const Spread before = draft_.spread_of(range.holders);
    if (patient.misplaced) return draft_.spread_of(after) <= before;
    return draft_.spread_of(after) < std::min(before, draft_.widest());
  }

  // Of several that are leaving, only one may be beside the new holder.
  NodeId holder_to_replace(const Patient& patient, NodeId added) const {
    const auto ready = std::ranges::find_if(
        patient.leaving, [&](NodeId node) { return !should_wait(patient, {node, added}); });
    return ready == patient.leaving.end() ? patient.leaving.front() : *ready;
  }

  // One copy at a time, so that every range has two before any has three.
  void treat(const Patient& patient) {
    DraftRange& range = *patient.range;
    const bool short_of_holders = range.holders.size() < draft_.layout().copies();
    const NodeId added = choose_holder(patient);
    const NodeId removed =
        added && !short_of_holders ? holder_to_replace(patient, added) : NodeId{};
    if (!added) {
      give_up_holder(patient);
    } else if (!should_wait(patient, {removed, added}) &&
               draft_.add(*patient.table, range, {.swaps = {{removed, added}}})) {
      CW_PROBE("balance.repair");
      if (patient.misplaced) CW_PROBE("balance.domain_added");
      note_set(range.holders);
    } else if (!short_of_holders && range.condition->whole.size() == range.holders.size()) {
      range.queued = true;  // That may take hours, in which it must not grow without bound.
    } else {
      range.busy = true;  // It waits its turn, and must not be split meanwhile.
    }
  }

  // With no spare node. The holder can then leave the cluster, or start afresh.
  void give_up_holder(const Patient& patient) {
    if (patient.leaving.empty()) return;
    DraftRange& range = *patient.range;
    const NodeId node = patient.leaving.front();
    const bool hopeless =
        draft_.condition(node).health >= Health::kLongLost || has(range.condition->broken, node);
    const auto sound = std::ranges::count_if(range.condition->whole, [&](NodeId other) {
      return other != node && !draft_.condition(other).disk_failing &&
             !draft_.layout().node(other)->left_behind;
    });
    if (!hopeless || std::cmp_less(sound, majority_of(kCopies))) return;
    CW_PROBE("balance.holder_given_up");
    draft_.add(*patient.table, range, {.swaps = {{.removed = node}}});
  }

  Draft& draft_;
  std::map<Nodes, std::set<NodeId>> partners_;  // The nodes that complete each part of a set.
  std::map<Nodes, Spread> widest_with_;
};

}  // namespace

void plan_repairs(Draft& draft) {
  Repairs(draft).plan();
}

}  // namespace chunkwise::balance
