// The history of the curators' table, and the check of all that was read of it. Every change has a
// known epoch. Those of one epoch may apply in any order, so it follows all orders that fit.
#pragma once

#include <functional>
#include <set>

#include "simulation/world/model.h"

namespace chunkwise::simulation {

class CuratedModel {
 public:
  struct Record {
    int64_t time = 0;
    int64_t secret = 0;  // No two changes give the same.
    Epoch written;
    Epoch put;  // Later changes were updates.

    auto operator<=>(const Record&) const = default;
  };
  using Table = std::map<int64_t, Record>;
  // False if what its client was told rules this table out.
  using Change = std::function<bool(Table&)>;

  void add_change(Epoch epoch, Change change) {
    steps_[epoch].changes.push_back(std::move(change));
  }
  // All keys, with one column.
  void add_reading(Epoch snapshot, std::string source, int64_t Record::* column, Rows rows);
  // The secrets in the files of a node that says it has purged all before `snapshot`.
  void add_disk(Epoch snapshot, std::string node, std::set<int64_t> secrets);
  // Some later change has an unknown outcome.
  void end_at(Epoch epoch) { end_ = std::min(end_, epoch); }

  // Throws Violation.
  void check() const;

 private:
  struct Column {
    std::string source;
    int64_t Record::* column = nullptr;
    Rows rows;
  };
  struct Step {
    std::vector<Change> changes;
    std::vector<Column> readings;
    std::vector<std::pair<std::string, std::set<int64_t>>> disks;
  };

  std::map<Epoch, Step> steps_;
  Epoch end_{UINT64_MAX};
};

}  // namespace chunkwise::simulation
