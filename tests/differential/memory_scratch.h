// One job's scratch tables in memory. It refuses what the cluster would refuse.
#pragma once

#include <map>
#include <set>

#include "memory_table.h"

namespace chunkwise {

class MemoryScratch : public ScratchSpace {
 public:
  // What a round or a page reads.
  struct Opened {
    MemoryTable& table;
    Schema schema;
    std::vector<std::unique_ptr<RecordSource>> joins;
    bool whole_keys = false;

    RecordSource& source() const { return joins.empty() ? table : *joins.back(); }
  };

  explicit MemoryScratch(MemoryTable& job_table) : job_table_(job_table) {}

  RowRun write_run(RunRows given) override;
  ScratchTable gather(const GatherRequest& request) override;
  void drop(ScratchId table) override { tables_.erase(table); }
  void drop_runs() override { runs_.clear(); }

  Opened open(const Source& source);
  uint64_t rows_written() const { return rows_written_; }

 private:
  MemoryTable& table_of(ScratchId id);

  MemoryTable& job_table_;
  std::map<RunId, RecordBatch> runs_;
  std::map<ScratchId, MemoryTable> tables_;
  std::set<ScratchId> whole_keys_;
  uint64_t last_id_ = 0;
  uint64_t rows_written_ = 0;
};

}  // namespace chunkwise
