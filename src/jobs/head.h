// A node as the head of its cell for one round: it divides the cell's share among the holders, one
// message each, and sees it through. It keeps nothing that cannot be worked out again. For the
// node's thread only.
#pragma once

#include <deque>

#include "catalog/planner.h"
#include "jobs/cell_catalog.h"
#include "jobs/gather.h"
#include "jobs/holder.h"
#include "jobs/withheld.h"

namespace chunkwise::jobs {

// The runs of `cover` that have a holder, cut along `runs` and grouped by `node_of` the holder.
Assignments assign(const catalog::Cover& cover, const std::vector<KeyInterval>& runs,
                   const KeySet& keys, const std::function<NodeId(catalog::Holder)>& node_of,
                   double seconds_per_record = 0);

// The same for a scratch table. Keys are left out where there is no node to ask.
Assignments assign(const exchange::Placement& table, const std::vector<KeyInterval>& runs,
                   const KeySet& keys, const std::function<NodeId(NodeId)>& node_to_ask);

class HeadRole {
 public:
  HeadRole(Context& context, HolderRole& holder);

  // The tiles are not merged here: a driver on this node would only have to read them again.
  Task<Answer> run(Order order);

  // How to reach the holders of `order`, which must outlive the route. An order for a page may be
  // for any cell.
  Route route_to_holders(const Order& order);

  // Gets the catalog ready for a job's first round.
  Task<> prepare(TableId table, Epoch snapshot);

  // As CellCatalog::estimate_records.
  uint64_t estimate_records(TableId table);

 private:
  Task<Answer> serve(Order order);
  Task<> recall(NodeId node, uint64_t ticket);
  bool has_relief(const Round& round, NodeId node, const std::vector<KeyInterval>& runs) const;
  void note_runners(JobId job, const Answer& answer);
  NodeId last_to_run(JobId job, const Key& key) const;
  Assignments plan(const Order& order, const std::vector<KeyInterval>& runs,
                   const Unwanted& unwanted);
  void add_borrowers(catalog::Cover& cover, const Round& round, const KeySet& keys,
                     const Unwanted& unwanted, double seconds_per_record);
  catalog::Holders answering(const catalog::Holders& holders, const Unwanted& unwanted) const;
  catalog::Holders usable(const Round& round, const catalog::Holders& holders,
                          const Unwanted& unwanted) const;
  catalog::Holders best_of(const Round& round, catalog::Holders up, const Unwanted& unwanted) const;
  std::shared_ptr<CellCatalog> catalog_of(TableId table);

  Context& context_;
  HolderRole& holder_;
  std::map<TableId, std::shared_ptr<CellCatalog>> catalogs_;
  WithheldResults withheld_{context_};
  // For the latest jobs, oldest first: who ran the keys from each one on, when they were shared
  // out.
  std::deque<JobId> remembered_;
  std::map<JobId, std::map<Key, NodeId>> runners_;
  Service service_;
};

}  // namespace chunkwise::jobs
