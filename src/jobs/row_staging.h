// Saves a scratch table where it lies. Each of its nodes stages its own rows as pages of one load,
// so the driver's node handles a few bytes for each page, and no row. For the node's thread only.
#pragma once

#include "base/key_hashes.h"
#include "base/result_part.h"
#include "exchange/space.h"
#include "jobs/context.h"

namespace chunkwise::jobs {

// About a page of one node's rows.
struct RowStretch {
  NodeId node;
  KeyInterval keys;
  uint64_t rows = 0;
  uint64_t bytes = 0;

  CW_FIELDS(node, keys, rows, bytes)
};

struct ListStretches {
  static constexpr std::string_view kMethod = "jobs.list_stretches";
  static constexpr std::string_view kBatchMethod = "jobs.list_stretches_in_cell";
  using Reply = std::vector<RowStretch>;

  exchange::Inventory inventory;
  ScratchId table;
  std::vector<KeyInterval> keys;
  uint64_t page_bytes = 0;

  CW_FIELDS(inventory, table, keys, page_bytes)
};

// The load that rows go into.
struct LoadTarget {
  LoadId load;
  TableId table;
  Schema schema;
  Epoch layout;  // That has the table's ranges.
  WriteKind kind = WriteKind::kPut;
  std::string user;
  LoadOrigin origin;
  bool keeps_hashes = false;

  CW_FIELDS(load, table, schema, layout, kind, user, origin, keeps_hashes)
};

struct StagedRows {
  uint64_t rows = 0;
  std::optional<Key> resume;  // If the stretch was too large for one page.
  PageKeys keys;
  RecordsDigest digest{};

  CW_FIELDS(rows, resume, keys, digest)
};

// A node stages each page once, however often it is asked.
struct StageRows {
  static constexpr std::string_view kMethod = "jobs.stage_rows";
  using Reply = StagedRows;

  exchange::Inventory inventory;
  SavedRows saved;
  KeyInterval keys;
  uint64_t first_number = 0;  // How many rows come before these.
  LoadTarget target;
  uint64_t page = 0;
  int64_t nanoseconds_left = 0;

  CW_FIELDS(inventory, saved, keys, first_number, target, page, nanoseconds_left)
};

// A node's part in any job's save.
class RowStager {
 public:
  explicit RowStager(Context& context);

 private:
  Task<std::vector<RowStretch>> list(ListStretches call);
  Task<StagedRows> stage_once(StageRows call);
  Task<StagedRows> stage(StageRows call);

  Context& context_;
  std::map<std::pair<LoadId, uint64_t>, Promise<StagedRows>> pages_;  // Under way, or lately done.
  TaskGroup tasks_;
};

// One save, on its driver's node. Its calls throw kScratchLost if a node with rows is lost.
class RowSaver {
 public:
  RowSaver(Context& context, exchange::Space& space, SavedRows saved, Time deadline)
      : context_(context), space_(space), saved_(std::move(saved)), deadline_(deadline) {}

  // Finds where the rows lie. Throws kInvalidInput unless they fit `schema`.
  Task<> survey(const Schema& schema);
  // For a new table, so that its ranges share the work of the load.
  std::vector<Key> cuts(const Schema& schema) const;

  // Numbers its pages from `pages` on, and gives each one's keys to `take`.
  Task<> stage(const LoadTarget& target, uint64_t& pages, std::function<void(PageKeys)> take);

  uint64_t rows() const { return rows_; }
  uint64_t repeats() const;  // How many have the key of another.
  const RecordsDigest& digest() const { return digest_; }

 private:
  Task<> stage_stretch(size_t index, Semaphore& slots, const LoadTarget& target, uint64_t& pages,
                       const std::function<void(PageKeys)>& take);

  Context& context_;
  exchange::Space& space_;
  const SavedRows saved_;
  const Time deadline_;
  Schema scratch_schema_;
  std::vector<RowStretch> stretches_;  // In key order.
  std::vector<uint64_t> first_numbers_;
  uint64_t rows_ = 0;
  uint64_t repeats_in_pages_ = 0;
  std::vector<std::pair<Key, Key>> page_ends_;
  RecordsDigest digest_{};
};

}  // namespace chunkwise::jobs
