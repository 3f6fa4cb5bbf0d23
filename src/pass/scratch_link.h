// A scratch table, or any table with sides, as a TableLink of its own, so that passes and readers
// work on it as they do on the job's table. For the driver's thread only.
#pragma once

#include <memory>

#include "base/round.h"

namespace chunkwise {

class ScratchLink final : public TableLink {
 public:
  using Ptr = std::shared_ptr<ScratchLink>;

  // In all of these, `job` is the link to the job's own table. It has a scratch space, and it
  // outlives the result.

  // The table is dropped with the last link that reads it.
  static Ptr gather(TableLink& job, const GatherRequest& request);
  // The job's own table, to be joined.
  static Ptr of(TableLink& job);

  // This source with one more side (see Side). `side` has none of its own.
  Ptr join(const ScratchLink& side, std::vector<ColumnIndex> columns) const;

  // Zeros for the job's own table.
  const ScratchTable& table() const { return table_; }

  const Schema& schema() const override { return schema_; }
  RoundResult run_round(const RoundRequest& request) override;
  Page read_page(const PageRequest& request) override;
  uint64_t rough_size() const override { return table_.id ? table_.rows : job_.rough_size(); }
  ScratchSpace* scratch() override { return job_.scratch(); }

  // The same rows, with a key that is hashed if this one's is not, once a join has needed them.
  Ptr reordered;

 private:
  class Lease;

  ScratchLink(TableLink& job, Schema schema) : job_(job), schema_(std::move(schema)) {}

  TableLink& job_;
  Schema schema_;
  ScratchTable table_;
  Source source_;
  std::vector<std::shared_ptr<Lease>> leases_;
};

}  // namespace chunkwise
