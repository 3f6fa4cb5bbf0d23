#include "catalog/quotas.h"

#include <algorithm>

namespace chunkwise::catalog {
namespace {

// Each sweep pours every group again, given all the others, which converges on the best division.
constexpr int kSweeps = 24;

}  // namespace

Quotas::Quotas(std::span<const Demand> groups, std::vector<double> backlog, double slack)
    : quotas_(groups.size()), slack_(backlog.size(), slack) {
  for (size_t group = 0; group < groups.size(); ++group) {
    for (const size_t holder : groups[group].holders) {
      quotas_[group].push_back({holder, 0});
    }
  }
  for (int sweep = 0; sweep < kSweeps; ++sweep) {
    for (size_t group = 0; group < groups.size(); ++group) {
      pour(groups[group].cost, quotas_[group], backlog);
    }
  }
}

// Takes back what the group gave its holders, then raises the lowest of them to one level.
void Quotas::pour(double cost, std::vector<Quota>& quotas, std::vector<double>& level) {
  for (const Quota& quota : quotas) {
    level[quota.holder] -= quota.left;
  }
  std::ranges::sort(quotas, {},
                    [&](const Quota& q) { return std::pair(level[q.holder], q.holder); });
  double volume = cost;
  double surface = 0;
  for (size_t i = 0; i < quotas.size() && (i == 0 || level[quotas[i].holder] < surface); ++i) {
    volume += level[quotas[i].holder];
    surface = volume / static_cast<double>(i + 1);
  }
  for (Quota& quota : quotas) {
    quota.left = std::max(surface - level[quota.holder], 0.0);
    level[quota.holder] += quota.left;
  }
}

double Quotas::room(size_t group, size_t holder) const {
  return std::ranges::find(quotas_[group], holder, &Quota::holder)->left + slack_[holder];
}

void Quotas::take(size_t group, size_t holder, double cost) {
  double& left = std::ranges::find(quotas_[group], holder, &Quota::holder)->left;
  const double within = std::min(cost, left);
  left -= within;
  slack_[holder] -= cost - within;
}

}  // namespace chunkwise::catalog
