#include "simulation/world/curated_model.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

namespace chunkwise::simulation {
namespace {

using Table = CuratedModel::Table;

std::set<Table> in_every_order(const std::set<Table>& before,
                               const std::vector<CuratedModel::Change>& changes) {
  std::set<Table> after;
  std::vector<size_t> order(changes.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    for (Table table : before) {
      if (std::ranges::all_of(order, [&](size_t i) { return changes[i](table); })) {
        after.insert(std::move(table));
      }
    }
  } while (std::ranges::next_permutation(order).found);
  return after;
}

Rows rows_of(const Table& table, int64_t CuratedModel::Record::* column) {
  Rows rows;
  for (const auto& [key, record] : table) {
    rows.emplace_back(key, record.*column);
  }
  return rows;
}

}  // namespace

void CuratedModel::add_reading(Epoch snapshot, std::string source, int64_t Record::* column,
                               Rows rows) {
  steps_[snapshot].readings.push_back({std::move(source), column, std::move(rows)});
}

void CuratedModel::add_disk(Epoch snapshot, std::string node, std::set<int64_t> secrets) {
  steps_[snapshot].disks.emplace_back(std::move(node), std::move(secrets));
}

void CuratedModel::check() const {
  std::set<Table> possible{{}};
  std::set<int64_t> ever_live;
  for (const auto& [epoch, step] : steps_) {
    if (epoch > end_) return;
    possible = in_every_order(possible, step.changes);
    if (possible.empty()) {
      throw Violation(
          "a delete in epoch {} miscounted its records, or a give-up kept the wrong ones", epoch);
    }
    for (const auto& [source, column, rows] : step.readings) {
      const Rows expected = rows_of(*possible.begin(), column);
      std::erase_if(possible, [&](const Table& table) { return rows_of(table, column) != rows; });
      if (!possible.empty()) continue;
      throw Violation("{} at snapshot {} gave {}, not {}", source, epoch, rows, expected);
    }
    std::set<int64_t> live;
    for (const Table& table : possible) {
      for (const auto& [key, record] : table) {
        live.insert(record.secret);
      }
    }
    ever_live.insert(live.begin(), live.end());
    for (const auto& [node, secrets] : step.disks) {
      for (const int64_t secret : secrets) {
        if (!ever_live.contains(secret) || live.contains(secret)) continue;
        throw Violation("{} still has secret {} after the purge at {}", node, secret, epoch);
      }
    }
  }
}

}  // namespace chunkwise::simulation
