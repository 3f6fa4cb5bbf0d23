// A head's catalog of one table's ranges in its own cell. The layout says who holds them; their
// sizes and places to cut are asked of the holders now and then. For the node's thread only.
#pragma once

#include "catalog/catalog.h"
#include "jobs/context.h"

namespace chunkwise::jobs {

catalog::Holders holders_of(const Range& range);

class CellCatalog {
 public:
  CellCatalog(Context& context, TableId table) : context_(context), table_(table) {}

  // Has outlines fetched if they are old, and waits a moment for them if they are missing.
  Task<> prepare(Epoch snapshot);

  // One of many ranges may be a moment behind the layout, unless it `must_be_current`. Valid until
  // the caller next suspends.
  const catalog::Catalog& get(bool must_be_current = false);
  // For predicting costs alone, which is not worth building it again.
  const catalog::Catalog& last_built() { return catalog_ ? *catalog_ : get(); }

  // Of the whole table, whose other ranges are taken to be like this cell's.
  uint64_t estimate_records();

 private:
  struct Known {
    Outline outline;  // Empty if no holder has given one.
    std::optional<Time> asked;
  };

  bool is_recent() const;
  void follow_layout();
  std::vector<catalog::Chunk> chunks();
  Task<> fetch(NodeId node, std::vector<RangeId> ranges, DescribeRanges request);

  Context& context_;
  TableId table_;
  std::optional<Epoch> layout_version_;
  std::set<CellId> dead_cells_;
  Epoch last_load_;
  std::vector<std::pair<RangeId, Epoch>> order_;  // By key, each with its version.
  std::map<RangeId, Known> known_;
  Time built_;
  Time next_look_;
  Time wait_until_;
  std::optional<catalog::Catalog> catalog_;
  bool has_new_outlines_ = false;
  TaskGroup fetches_;
};

}  // namespace chunkwise::jobs
