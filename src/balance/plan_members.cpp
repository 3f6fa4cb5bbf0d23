// Who votes in the log, and who leaves the cluster.
#include <algorithm>
#include <ranges>

#include "balance/plan.h"
#include "cluster/pools.h"

namespace chunkwise::balance {

namespace {

// Two that are being drained, and two to take their places.
constexpr size_t kMostLearners = 4;

class Electorate {
 public:
  Electorate(const Layout& layout, const Survey& survey, std::vector<Address> voters)
      : layout_(layout), survey_(survey), voters_(std::move(voters)) {}

  std::vector<Address> choose(const std::set<Address>& out_of_touch) {
    const std::vector<Address> before = voters_;
    const size_t wanted = wanted_size();
    while (voters_.size() > wanted) {
      voters_.erase(worst_voter(out_of_touch));
    }
    for (const NodeInfo* spare = best_spare(); spare != nullptr; spare = best_spare()) {
      if (voters_.size() < wanted) {
        voters_.push_back(spare->address);
        continue;
      }
      const auto worst = worst_voter();
      if (unfitness(*worst) == 0 && !rests_on_maintenance({})) break;
      *worst = spare->address;
    }
    while (spread_a_seat()) {
    }
    // A drain waits rather than leave the majority to nodes that may stop at any moment.
    const bool must_wait = rests_on_maintenance(out_of_touch) &&
                           count_steady(voters_, out_of_touch) < count_steady(before, out_of_touch);
    return must_wait ? before : voters_;
  }

 private:
  // How many voters a node's machine and its domain have, the greater first.
  using Crowd = std::pair<int, int>;

  bool is_in_maintenance(const Address& address) const {
    const NodeInfo* node = layout_.node_at(address);
    return node != nullptr && node->maintenance;
  }

  size_t count_steady(std::span<const Address> voters,
                      const std::set<Address>& out_of_touch) const {
    return std::ranges::count_if(voters, [&](const Address& voter) {
      return !is_in_maintenance(voter) && !out_of_touch.contains(voter);
    });
  }

  bool rests_on_maintenance(const std::set<Address>& out_of_touch) const {
    return count_steady(voters_, {}) < voters_.size() &&
           count_steady(voters_, out_of_touch) < majority_of(voters_.size());
  }

  // Moves a seat to where it has fewer others around it, if there is such a place.
  bool spread_a_seat() {
    std::vector<Address> by_crowd(voters_.rbegin(), voters_.rend());
    std::ranges::sort(by_crowd, std::greater(),
                      [&](const Address& voter) { return crowd_at(voter); });
    for (const Address& voter : by_crowd) {
      Address& seat = *std::ranges::find(voters_, voter);
      seat.clear();
      const NodeInfo* spare = best_spare();
      const bool moves = spare != nullptr && crowd_at(spare->address) < crowd_at(voter);
      seat = moves ? spare->address : voter;
      if (moves) return true;
    }
    return false;
  }

  // Like a range, the log is not drained down to fewer copies than it has.
  size_t wanted_size() const {
    const auto is_fit = [&](const NodeInfo& node) {
      const NodeCondition& condition = survey_.nodes.at(node.id);
      return condition.health < Health::kLost && !condition.disk_failing;
    };
    size_t wanted = wanted_voters(layout_, is_fit);
    // Nor does one that is gone for good keep the seat that stands in the way of its removal.
    const auto is_remembered = [&](const NodeInfo& node) {
      return !node.draining && survey_.nodes.at(node.id).health < Health::kForgotten;
    };
    if (std::ranges::count_if(layout_.nodes() | std::views::values, is_remembered) < 5)
      wanted = std::min<size_t>(wanted, 3);
    const auto is_draining = [&](const Address& voter) {
      const NodeInfo* node = layout_.node_at(voter);
      return node != nullptr && node->draining;
    };
    // A seat is not kept for a lost node at the price of a drain that never ends.
    if (std::ranges::any_of(voters_, is_draining)) {
      wanted =
          std::min<size_t>(wanted, std::ranges::count_if(layout_.nodes(), [&](const auto& entry) {
                             return !entry.second.draining && is_fit(entry.second);
                           }));
    }
    return std::max<size_t>(wanted, voters_.size() >= 3 ? 3 : 1);
  }

  std::vector<const NodeInfo*> seated() const {
    std::vector<const NodeInfo*> nodes;
    for (const Address& address : voters_) {
      if (const NodeInfo* node = layout_.node_at(address)) nodes.push_back(node);
    }
    return nodes;
  }

  // How many of `voters` have the same `field` as `node`.
  template <class Field>
  static int sharing(std::span<const NodeInfo* const> voters, Field field, const NodeInfo& node) {
    return static_cast<int>(std::ranges::count(voters, node.*field, field));
  }

  static Crowd crowd_of(std::span<const NodeInfo* const> voters, const NodeInfo& node) {
    const int on_machine = sharing(voters, &NodeInfo::machine, node);
    const int in_domain = sharing(voters, &NodeInfo::domain, node);
    return {std::max(on_machine, in_domain), std::min(on_machine, in_domain)};
  }

  Crowd crowd_at(const Address& address) const {
    const NodeInfo* node = layout_.node_at(address);
    return node == nullptr ? Crowd() : crowd_of(seated(), *node);
  }

  int unfitness(const Address& address) const {
    const NodeInfo* node = layout_.node_at(address);
    if (node == nullptr) return 0;  // The founder, before it has joined.
    const NodeCondition& condition = survey_.nodes.at(node->id);
    const bool lost = condition.health >= Health::kLost;
    return (node->draining ? 4 : 0) + (lost ? 2 : 0) + (condition.disk_failing ? 1 : 0);
  }

  std::vector<Address>::iterator worst_voter(const std::set<Address>& out_of_touch = {}) {
    // Of equals the newest, which is the least likely to be the leader.
    auto worst =
        std::ranges::max_element(voters_.rbegin(), voters_.rend(), {}, [&](const Address& voter) {
          return std::tuple(unfitness(voter), out_of_touch.contains(voter),
                            is_in_maintenance(voter), crowd_at(voter));
        });
    return std::prev(worst.base());
  }

  const NodeInfo* best_spare() const {
    const NodeInfo* best = nullptr;
    std::pair<Crowd, int> best_cost;
    const std::vector<const NodeInfo*> voters = seated();
    for (const auto& [id, node] : layout_.nodes()) {
      const std::pair cost(crowd_of(voters, node), sharing(voters, &NodeInfo::cell, node));
      if (best != nullptr && cost >= best_cost) continue;
      const NodeCondition& condition = survey_.nodes.at(id);
      if (condition.health != Health::kUp || condition.disk_failing || !node.is_staying() ||
          std::ranges::count(voters, &node) > 0) {
        continue;
      }
      best = &node;
      best_cost = cost;
    }
    return best;
  }

  const Layout& layout_;
  const Survey& survey_;
  std::vector<Address> voters_;
};

}  // namespace

std::vector<Address> choose_voters(const Layout& layout, const Survey& survey,
                                   std::vector<Address> current,
                                   const std::set<Address>& out_of_touch) {
  return Electorate(layout, survey, std::move(current)).choose(out_of_touch);
}

std::vector<Address> choose_learners(const Layout& layout, std::span<const Address> voters,
                                     std::span<const LogSeatStatus> seats) {
  const auto is_seated = [&](const NodeInfo& node) {
    return std::ranges::count(seats, node.address, &LogSeatStatus::address) > 0;
  };
  const bool is_alone = std::ranges::count(seats, true, &LogSeatStatus::voter) == 1;
  std::vector<const NodeInfo*> others;
  for (const auto& [id, node] : layout.nodes()) {
    if (std::ranges::count(voters, node.address) > 0) continue;
    if (voters.size() == 1 || (is_alone && is_seated(node))) others.push_back(&node);
  }
  std::ranges::sort(others, {}, [&](const NodeInfo* node) {
    return std::tuple(!is_seated(*node), node->draining, node->id);
  });
  std::vector<Address> learners;
  for (const NodeInfo* node : others | std::views::take(kMostLearners)) {
    learners.push_back(node->address);
  }
  return learners;
}

bool has_second_log_alone(const Address& node, std::span<const LogSeatStatus> seats) {
  bool has_it = false;
  bool has_successor = false;
  for (const LogSeatStatus& seat : seats) {
    if (seat.voter || !seat.in_touch) continue;
    const bool is_sound = seat.standing == Standing::kSound;
    if (is_sound && seat.address != node) return false;
    (is_sound ? has_it : has_successor) = true;
  }
  return has_it && has_successor;
}

std::set<NodeId> choose_dedicated(const Layout& layout, const Survey& survey,
                                  std::span<const Address> voters,
                                  const BalanceSettings& settings) {
  std::set<NodeId> members;
  std::vector<NodeId> others;
  bool already = false;
  for (const auto& [id, node] : layout.nodes()) {
    const NodeCondition& condition = survey.nodes.at(id);
    already = already || node.dedicated;
    if (std::ranges::count(voters, node.address) > 0) {
      members.insert(id);
    } else if (!node.draining && condition.health < Health::kLost && !condition.disk_failing) {
      others.push_back(id);
    }
  }
  // The gap keeps a few failures from moving the members' share of the data back and forth.
  const size_t enough = already ? settings.dedicate_log_at * 3 / 4 : settings.dedicate_log_at;
  if (others.size() < std::max(enough, kCopies)) return {};
  // Ranges may need a member for their third machine or domain.
  std::erase_if(members, [&](NodeId member) {
    const Spread before = spread_of(layout, others);
    const NodeCondition& condition = survey.nodes.at(member);
    if (condition.health >= Health::kLost || condition.disk_failing) return false;
    others.push_back(member);
    return spread_of(layout, others) > before;
  });
  return members;
}

std::vector<NodeId> nodes_to_remove(const Layout& layout, const Survey& survey,
                                    std::span<const Address> voters) {
  // Without a trace of their third machine, two would pass for a cluster that can lose a disk.
  const auto machines = [&](Health worst) {
    return widest_spread(layout,
                         [&](const NodeInfo& node) {
                           return !node.draining && survey.nodes.at(node.id).health <= worst;
                         })
        .machines;
  };
  const bool may_forget =
      machines(Health::kLongLost) == kCopies || machines(Health::kForgotten) < kCopies;
  std::vector<NodeId> leaving;
  for (const auto& [id, node] : layout.nodes()) {
    const NodeCondition& condition = survey.nodes.at(id);
    const bool is_drained =
        node.draining && (!condition.in_use || condition.health >= Health::kLost);
    const bool done = is_drained || (may_forget && condition.health == Health::kForgotten);
    if (done && layout.count_on(id) == 0 && std::ranges::count(voters, node.address) == 0) {
      leaving.push_back(id);
    }
  }
  return leaving;
}

}  // namespace chunkwise::balance
