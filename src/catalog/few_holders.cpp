#include "catalog/few_holders.h"

#include <algorithm>

namespace chunkwise::catalog {
namespace {

// A holder that gets a third of the most that any could must be ahead of one that gets that most by
// twice this part of the usual backlog. More makes for fewer holders, and less for even queues.
constexpr double kFee = 0.3;
// A round may take this many times as long to run as it waits.
constexpr double kRunPerWait = 2;

double median(std::span<const Quotas::Load> loads, double Quotas::Load::* figure) {
  std::vector<Quotas::Load> sorted(loads.begin(), loads.end());
  if (sorted.empty()) return 0;
  const auto middle = sorted.begin() + (std::ssize(sorted) - 1) / 2;
  std::ranges::nth_element(sorted, middle, {}, figure);
  return *middle.*figure;
}

}  // namespace

double usual_backlog(std::span<const Quotas::Load> loads) {
  return median(loads, &Quotas::Load::backlog);
}

// It is greedy weighted set cover. A holder's price for each record is its backlog, how much longer
// than the usual holder it would take, and its fee.
bool give_to_few(std::span<Quotas::Demand> groups, std::span<const Quotas::Load> loads,
                 std::optional<size_t> nearest, double most, double entry_cost) {
  const double usual = usual_backlog(loads);
  if (loads.empty() || (usual <= 0 && entry_cost <= 0)) return false;
  std::vector<double> offers(loads.size());  // What each holds of the groups that are left.
  for (const Quotas::Demand& group : groups) {
    for (const size_t holder : group.holders) {
      offers[holder] += group.cost;
    }
  }
  const double largest = std::ranges::max(offers);
  if (largest > std::max(entry_cost, std::min(most, kRunPerWait * usual))) return false;

  const double fee = (kFee * usual + entry_cost) * largest;
  const double usual_speed = median(loads, &Quotas::Load::speed);
  std::vector<Quotas::Demand*> left;
  for (Quotas::Demand& group : groups) {
    if (group.cost > 0 && !group.holders.empty()) left.push_back(&group);
  }
  while (!left.empty()) {
    const auto price = [&](size_t holder) {
      const double delay = offers[holder] * (1 / loads[holder].speed - 1 / usual_speed);
      return loads[holder].backlog + delay + (holder == nearest ? fee / 2 : fee) / offers[holder];
    };
    size_t best = left.front()->holders.front();
    std::ranges::fill(offers, 0);
    for (const Quotas::Demand* group : left) {
      for (const size_t holder : group->holders) {
        offers[holder] += group->cost;
      }
    }
    for (size_t holder = 0; holder < offers.size(); ++holder) {
      if (offers[holder] > 0 && price(holder) < price(best)) best = holder;
    }
    std::erase_if(left, [&](Quotas::Demand* group) {
      if (std::ranges::count(group->holders, best) == 0) return false;
      group->holders = {best};
      return true;
    });
  }
  return true;
}

void give_each_busy_group_to_one(std::span<Quotas::Demand> groups,
                                 std::span<const Quotas::Load> loads, double most) {
  std::vector<double> given(loads.size());
  for (Quotas::Demand& group : groups) {
    if (group.holders.size() < 2 || group.cost <= 0) continue;
    const auto run_time = [&](size_t holder) {
      return (given[holder] + group.cost) / loads[holder].speed;
    };
    const size_t best = std::ranges::min(
        group.holders, {}, [&](size_t holder) { return loads[holder].backlog + run_time(holder); });
    if (given[best] + group.cost > most || run_time(best) > kRunPerWait * loads[best].backlog) {
      continue;
    }
    given[best] += group.cost;
    group.holders = {best};
  }
}

}  // namespace chunkwise::catalog
