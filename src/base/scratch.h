// Scratch tables: what a job keeps in the cluster between its passes. Plain values.
//
// Pieces write *runs* of rows, which stay where they were made. The driver names the runs that
// count, so one from a retry or from a wrong guess is never seen, and has them *gathered* into a
// scratch table: immutable, sorted by its key, and spread over the nodes. Rounds and pages read it
// as they read the job's own table. Only the job that made a run or a table can name it, and all of
// them go when the job ends. If a node loses one, the job is started again, and its driver never
// hears of it.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/key.h"
#include "base/packed_rows.h"

namespace chunkwise {

// Zero is the job's own table.
using ScratchId = Id<struct ScratchTag>;

struct RunId {
  NodeId node;
  uint64_t piece = 0;  // The node's number for the piece or upload that wrote it.
  uint32_t index = 0;  // Among that piece's runs.

  auto operator<=>(const RunId&) const = default;
  CW_FIELDS(node, piece, index)
};

struct RowRun {
  RunId id;
  uint64_t rows = 0;
  uint64_t bytes = 0;
  int64_t first_position = 0;  // Added to the run's position column when it is gathered.
  // Its least and greatest key, if its keys more or less rise. Such runs may not have to move.
  std::optional<std::pair<Key, Key>> ends;
  // The sketches of a few rows' keys (key_sketch.h), which show where to cut its table.
  std::vector<uint32_t> hashes;

  CW_FIELDS(id, rows, bytes, first_position, ends, hashes)
};

uint64_t bytes_of(std::span<const RowRun> runs);

// A run's rows on their way to a node, in batches that are small enough to handle at once.
struct RunRows {
  Schema schema;
  std::vector<PackedRows> batches;
  std::vector<uint32_t> hashes;  // As in a RowRun, but more.

  static RunRows of(const Schema& schema, const RecordBatch& rows, bool is_sorted = false);
  void add(const RecordBatch& rows, bool is_sorted = false);
  RowRun describe(RunId id) const;

  CW_FIELDS(schema, batches, hashes)
};

// Where a piece's rows go.
class RunWriter {
 public:
  virtual ~RunWriter() = default;

  // `rows` have all of the schema's columns, and are in any order.
  virtual RowRun write_run(RunRows rows) = 0;
  RowRun write(const Schema& schema, const RecordBatch& rows) {
    return write_run(RunRows::of(schema, rows));
  }
};

// What a table needs of each *group*: the rows with one tag that are the same in all of `keys`.
struct RowFold {
  // By position: every row; the first; the first and the last; the first, with the total in `sum`.
  enum class Keep : uint8_t { kAll, kFirst, kEnds, kSum };

  Keep keep = Keep::kAll;
  std::vector<ColumnIndex> keys;
  ColumnIndex sum = 0;  // An int column.

  CW_FIELDS(keep, keys, sum)
};

// A node that sends rows on may fold any of them, or none. The table's key ends in its position.
struct RowFolds {
  std::optional<ColumnIndex> tag_column;  // An int column. Without one, every tag is 0.
  std::vector<RowFold> by_tag;

  CW_FIELDS(tag_column, by_tag)
};

struct GatherRequest {
  // That of every run. No two rows may have the same key; a position at its end sees to that. As in
  // any table, a cut falls inside one value of the leading key only if that value is hot.
  Schema schema;
  std::vector<RowRun> runs;             // They are used up.
  std::optional<ColumnIndex> position;  // An int column.
  // The new table's key starts like this one's, and its rows should lie where that one's do.
  std::optional<ScratchId> beside;
  bool whole_keys = false;    // No piece begins inside a value of the leading key, however hot.
  uint64_t joined_bytes = 0;  // What a side will add to each row, which may dwarf the row itself.
  // It will be read about once, so whoever reads a bucket sorts it. It is otherwise like any table.
  bool is_for_one_pass = false;
  RowFolds folds;

  // Throws kInvalidInput unless the schema can be a table's, apart from its names.
  void validate() const;

  CW_FIELDS(schema, runs, position, beside, whole_keys, joined_bytes, is_for_one_pass, folds)
};

// Adds `distance` to the int column `position` of `rows`.
void move_positions(RecordBatch& rows, ColumnIndex position, int64_t distance);

struct ScratchTable {
  ScratchId id;
  uint64_t rows = 0;
  uint64_t bytes = 0;

  CW_FIELDS(id, rows, bytes)
};

// A left join. The side's whole key has the types and order of the source's first key columns, so a
// record has at most one row there. The record gains `columns` of that row, None where there is no
// row, and then a bool that says whether there is one. The source's key is unchanged.
struct Side {
  ScratchId table;
  std::vector<ColumnIndex> columns;

  bool operator==(const Side&) const = default;
  CW_FIELDS(table, columns)
};

// What a round or a page reads. The default is the job's own table.
struct Source {
  ScratchId table;
  std::vector<Side> sides;
  TableId second;  // If set, this table of the job's parameters is meant by the job's own.

  bool operator==(const Source&) const = default;
  CW_FIELDS(table, sides, second)
};

// `source` with the columns that a side adds. Throws kInvalidInput if the keys do not fit.
Schema joined_schema(Schema source, const Schema& side, std::span<const ColumnIndex> columns);

// One job's scratch tables, as its driver sees them. Calls block, and throw Error.
class ScratchSpace : public RunWriter {
 public:
  // `write` uploads the driver's own rows; a few megabytes at a time is best.

  virtual ScratchTable gather(const GatherRequest& request) = 0;
  virtual void drop(ScratchId table) = 0;
  // Frees every run that has been written and not gathered.
  virtual void drop_runs() = 0;
};

}  // namespace chunkwise
