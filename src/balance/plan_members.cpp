// Who votes in the log, and who leaves the cluster.
#include <algorithm>

#include "balance/plan.h"
#include "cluster/pools.h"

namespace chunkwise::balance {

namespace {

class Electorate {
 public:
  Electorate(const Layout& layout, const Survey& survey, std::vector<Address> voters)
      : layout_(layout), survey_(survey), voters_(std::move(voters)) {}

  std::vector<Address> choose(const std::set<Address>& out_of_touch) {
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
      const auto [unfit, in_domain] = badness(*worst);
      if (unfit == 0 && in_domain < sharing(&NodeInfo::domain, *spare) + 2) break;
      *worst = spare->address;
    }
    return std::move(voters_);
  }

 private:
  // Like a range, the log is not drained down to fewer copies than it has.
  size_t wanted_size() const {
    const auto is_fit = [&](const NodeInfo& node) {
      const NodeCondition& condition = survey_.nodes.at(node.id);
      return condition.health < Health::kLost && !condition.disk_failing;
    };
    size_t wanted = wanted_voters(layout_, is_fit);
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

  // How many voters have the same `field` as `node`.
  template <class Field>
  int sharing(Field field, const NodeInfo& node) const {
    return static_cast<int>(std::ranges::count_if(voters_, [&](const Address& address) {
      const NodeInfo* voter = layout_.node_at(address);
      return voter != nullptr && voter->*field == node.*field;
    }));
  }

  std::pair<int, int> badness(const Address& address) const {
    const NodeInfo* node = layout_.node_at(address);
    if (node == nullptr) return {0, 0};  // The founder, before it has joined.
    const NodeCondition& condition = survey_.nodes.at(node->id);
    const bool lost = condition.health >= Health::kLost;
    return {(node->draining ? 4 : 0) + (lost ? 2 : 0) + (condition.disk_failing ? 1 : 0),
            sharing(&NodeInfo::domain, *node)};
  }

  std::vector<Address>::iterator worst_voter(const std::set<Address>& out_of_touch = {}) {
    // Of equals the newest, which is the least likely to be the leader.
    auto worst =
        std::ranges::max_element(voters_.rbegin(), voters_.rend(), {}, [&](const Address& voter) {
          const auto [unfit, in_domain] = badness(voter);
          return std::tuple(unfit, out_of_touch.contains(voter), in_domain);
        });
    return std::prev(worst.base());
  }

  const NodeInfo* best_spare() const {
    const NodeInfo* best = nullptr;
    std::pair<int, int> best_cost;
    for (const auto& [id, node] : layout_.nodes()) {
      const NodeCondition& condition = survey_.nodes.at(id);
      if (condition.health != Health::kUp || condition.disk_failing || node.draining ||
          std::ranges::count(voters_, node.address) > 0) {
        continue;
      }
      const std::pair cost(sharing(&NodeInfo::domain, node), sharing(&NodeInfo::cell, node));
      if (best != nullptr && cost >= best_cost) continue;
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

std::vector<Address> choose_learners(const Layout& layout, std::span<const Address> voters) {
  std::vector<Address> learners;
  if (voters.size() > 1 || layout.nodes().size() > kCopies) return learners;
  for (const auto& [id, node] : layout.nodes()) {
    if (node.address != voters.front()) learners.push_back(node.address);
  }
  return learners;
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
  // Ranges may need a member for their third domain.
  std::erase_if(members, [&](NodeId member) {
    const size_t domains = count_domains(layout, others);
    const NodeCondition& condition = survey.nodes.at(member);
    if (condition.health >= Health::kLost || condition.disk_failing) return false;
    others.push_back(member);
    return count_domains(layout, others) > domains;
  });
  return members;
}

std::vector<NodeId> nodes_to_remove(const Layout& layout, const Survey& survey,
                                    std::span<const Address> voters) {
  std::vector<NodeId> leaving;
  for (const auto& [id, node] : layout.nodes()) {
    const NodeCondition& condition = survey.nodes.at(id);
    const bool is_drained =
        node.draining && (!condition.in_use || condition.health >= Health::kLost);
    const bool done = is_drained || condition.health == Health::kForgotten;
    if (done && layout.count_on(id) == 0 && std::ranges::count(voters, node.address) == 0) {
      leaving.push_back(id);
    }
  }
  return leaving;
}

}  // namespace chunkwise::balance
