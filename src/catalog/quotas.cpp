#include "catalog/quotas.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace chunkwise::catalog {
namespace {

// Each sweep pours every group again, given all the others, which converges on the best division.
constexpr int kSweeps = 24;

}  // namespace

Quotas::Quotas(std::span<const Demand> groups, std::vector<Load> loads, double slack)
    : quotas_(groups.size()), slack_(loads.size(), slack) {
  for (size_t group = 0; group < groups.size(); ++group) {
    for (const size_t holder : groups[group].holders) {
      quotas_[group].push_back({holder, 0});
    }
  }
  const bool has_choice =
      std::ranges::any_of(groups, [](const Demand& group) { return group.holders.size() > 1; });
  for (int sweep = 0; sweep < (has_choice ? kSweeps : 1); ++sweep) {
    for (size_t group = 0; group < groups.size(); ++group) {
      pour(groups[group].cost, quotas_[group], loads);
    }
  }
  if (has_choice) concentrate();
}

// Each quota becomes a piece, with its fixed costs and its own result. Groups and holders are the
// vertices of a graph whose edges are the quotas. Moving work round a cycle changes nobody's total
// and empties one edge, so what is left is a forest: under two quotas for each holder, not three.
void Quotas::concentrate() {
  struct Vertex {
    std::optional<size_t> parent;
    double* edge = nullptr;  // To the parent.
  };
  std::vector<Vertex> forest(quotas_.size() + slack_.size());
  const auto make_root = [&](size_t vertex) {
    Vertex reversed;
    for (std::optional at = vertex; at;) {
      const Vertex old = std::exchange(forest[*at], reversed);
      reversed = {at, old.edge};
      at = old.parent;
    }
  };
  std::vector<size_t> path;
  for (size_t group = 0; group < quotas_.size(); ++group) {
    for (Quota& quota : quotas_[group]) {
      if (quota.left <= 0) continue;
      make_root(group);
      path = {quotas_.size() + quota.holder};
      while (const auto parent = forest[path.back()].parent) {
        path.push_back(*parent);
      }
      if (path.back() == group) {
        // This quota grows, so the path's first edge shrinks, its second grows, and so on.
        size_t least = 0;
        for (size_t i = 0; i + 1 < path.size(); i += 2) {
          if (*forest[path[i]].edge < *forest[path[least]].edge) least = i;
        }
        const double moved = *forest[path[least]].edge;
        for (size_t i = 0; i + 1 < path.size(); ++i) {
          *forest[path[i]].edge += i % 2 == 0 ? -moved : moved;
        }
        quota.left += moved;
        forest[path[least]] = {};
      }
      forest[group] = {path.front(), &quota.left};
    }
  }
}

// Takes back what the group gave its holders, then raises the lowest of them to one level.
void Quotas::pour(double cost, std::vector<Quota>& quotas, std::vector<Load>& loads) {
  for (const Quota& quota : quotas) {
    loads[quota.holder].backlog -= quota.left / loads[quota.holder].speed;
  }
  std::ranges::sort(quotas, {},
                    [&](const Quota& q) { return std::pair(loads[q.holder].backlog, q.holder); });
  double volume = cost;
  double width = 0;
  for (const Quota& quota : quotas) {
    const Load& load = loads[quota.holder];
    if (width > 0 && load.backlog >= volume / width) break;
    volume += load.backlog * load.speed;
    width += load.speed;
  }
  for (Quota& quota : quotas) {
    Load& load = loads[quota.holder];
    quota.left = std::max(volume / width - load.backlog, 0.0) * load.speed;
    load.backlog += quota.left / load.speed;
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
