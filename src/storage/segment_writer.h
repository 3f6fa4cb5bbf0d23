// Encodes versions of records as a segment, in memory. It does no I/O, so it runs on any thread;
// one writer is not thread-safe.
#pragma once

#include "base/write_batch.h"
#include "storage/segment_format.h"

namespace chunkwise {

struct SegmentOptions {
  uint32_t block_records = 4096;
  bool compress = true;  // Wide text. Off for segments that stay in memory and are soon replaced.
  ColumnSet columns =
      ColumnSet().set();      // Any other but the key's is left blank, and takes no space.
  uint64_t joined_bytes = 0;  // Counted in Block::plain_bytes for each record, but not stored.
  bool is_scratch = false;    // It will be read once or twice, so it is encoded in haste.

  ColumnSet stored_columns(const Schema& schema) const;
};

class SegmentWriter {
 public:
  explicit SegmentWriter(SegmentLabel label, SegmentOptions options = {});

  // Adds a version. Keys ascend, and a key's epochs descend. The record is copied later, along
  // with its neighbours: call `release` before `batch` changes. Columns that it lacks are None.
  void add(const ColumnBatch& batch, size_t row, std::string_view key, Epoch epoch, bool is_delete);
  void release();
  // Adds these rows of a batch with all columns, as a bulk load's. Their keys ascend.
  void add_distinct(const ColumnBatch& batch, std::span<const uint32_t> rows);

  // The blocks that are finished and not yet taken, as the next part of the segment.
  size_t finished_bytes() const;
  size_t blocks() const { return footer_.blocks.size(); }
  Bytes take_section(size_t room = 0);
  // All that has not been taken.
  Bytes finish();

 private:
  void finish_block();

  SegmentFooter footer_;
  SegmentOptions options_;
  std::vector<Bytes> columns_;  // Finished blocks, by column.
  size_t taken_blocks_ = 0;
  uint64_t taken_bytes_ = 0;

  Block block_;
  RecordBatch records_;
  std::vector<int64_t> epochs_;
  std::vector<uint8_t> marks_;
  Bytes last_key_;
  bool oversized_ = false;

  // Rows that were added and are not yet in `records_`.
  std::vector<BatchRows> runs_;
};

// A segment for a bulk load. Its label's keys run from the batch's first key to just past its last.
Bytes encode_bulk_segment(TableId table, const Schema& schema, const WriteBatch& batch,
                          SegmentOptions options = {});

}  // namespace chunkwise
