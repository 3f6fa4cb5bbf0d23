// How much of each group's work each of its holders should take, so that the busiest holder has as
// little as possible; and the account of what they then really get. Not thread-safe.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "catalog/chunk.h"

namespace chunkwise::catalog {

class Quotas {
 public:
  struct Demand {
    double cost = 0;
    std::vector<size_t> holders;  // Indexes into the loads.
  };

  // A backlog is in the cost that a holder of speed 1 gets through meanwhile.
  struct Load {
    double backlog = 0;
    double speed = 1;
  };

  // A holder may go over its quotas by `slack` in all.
  Quotas(std::span<const Demand> groups, std::vector<Load> loads, double slack);

  // What `holder` can still take from `group`, slack included. It must be one of the group's.
  double room(size_t group, size_t holder) const;
  void take(size_t group, size_t holder, double cost);

 private:
  struct Quota {
    size_t holder;
    double left;
  };

  static void pour(double cost, std::vector<Quota>& quotas, std::vector<Load>& loads);

  void concentrate();

  std::vector<std::vector<Quota>> quotas_;  // By group.
  std::vector<double> slack_;               // By holder.
};

}  // namespace chunkwise::catalog
