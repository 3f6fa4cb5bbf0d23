// Makes a delta (delta_format.h), and adds writes to it. It may read its base's files, so
// it runs off the node's thread, on one thread at a time. After it has thrown it takes no more, but
// the epochs that it had before can still be read.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "io/growing_image.h"
#include "storage/delta_format.h"
#include "storage/splice.h"
#include "storage/version_merge.h"

namespace chunkwise {

// All that a replica holds.
struct DeltaSource {
  MergeRules rules;  // Its horizon is at or past the last write.
  Epoch last_write;  // Of all but `later`.
  std::vector<Layer> base;
  std::vector<Layer> upper;  // Their records are all copied.
  std::vector<Change> batches;
  std::vector<Change> later;  // It can be read at the epoch of each of these batches too.
};

class DeltaWriter {
 public:
  // It leaves room for at least `room` more bytes. Throws kCorrupt, kLimitExceeded and
  // kDiskFailure.
  DeltaWriter(const DeltaSource& source, size_t room);

  // The top layer of a view of the source's base, at `last_write` or any later epoch.
  const Layer& layer() const { return layer_; }

  // Batches in commit order, with all of each epoch's. Throws kCorrupt, and kLimitExceeded if full.
  void add(std::span<const Change> batches);

  size_t bytes() const { return used_ + dictionary_bytes_; }
  // Whether it should be made afresh: much of it is old versions of leaves, or its footer has
  // fallen far behind it.
  bool is_worn() const { return used_ > worn_at_ || written_ > most_written_; }

 private:
  struct Edit {
    std::string_view key;
    uint32_t row = 0;
    bool is_delete = false;
  };
  // What only the writer needs of a leaf.
  struct Filling {
    std::vector<uint16_t> entries;  // Of its own, for each kept column.
    size_t text_bytes = 0;          // Of all those entries.
  };
  // A leaf while it changes.
  struct Draft {
    delta::Leaf leaf;
    std::vector<Move> moves;
    std::vector<delta::OwnRow> own;
    std::vector<uint32_t> checksums;
    uint32_t summed = 0;  // The rows that those cover.
    Filling filling;

    void erase(uint32_t place);
    void insert(uint32_t place, uint32_t row);
    uint32_t cut_moves_at(uint32_t place);
  };
  struct Kept {
    ColumnIndex index = 0;
    DeltaColumn places;
    uint64_t text_bytes = 0;  // Of all rows that have been written.
  };
  struct DecodedBlock {
    const Block* block = nullptr;
    std::vector<ColumnReader> readers;
    ColumnBatch batch;
  };
  struct Dictionary {
    std::vector<uint32_t> offsets;
    Bytes text;
  };

  void lay_out(const MergeRules& rules);
  void cover_base(const MergeRules& rules);
  // `decoded` has an entry for each layer of the base.
  void add_leaf(BlockStack stack, std::span<const Run> runs, std::span<DecodedBlock> decoded);
  const ColumnBatch& decode_block(const BlockIndex& block, DecodedBlock& decoded) const;
  void add_upper(const DeltaSource& source);
  std::vector<Block> describe_own_rows() const;
  void write_footer(TableId table, size_t room);
  void publish(Epoch epoch);

  // The keys of `edits` ascend.
  void apply(const ColumnBatch& batch, std::span<const Edit> edits);
  void open(size_t number);
  void open_block();
  void edit(const ColumnBatch& batch, const Edit& edit);
  // Puts the draft, as one leaf or two, in place of leaf `number`.
  void close(size_t number);
  // Where the draft's newest rows begin, if most of its own came before them, as rising keys do.
  std::optional<uint32_t> growing_place() const;
  // It has the same rows.
  Draft part_of_draft(uint32_t begin, uint32_t end);
  delta::Offset store(Draft& draft);
  void sum_new_rows(Draft& draft) const;
  Draft empty_draft() const;
  // Gives the draft rows of this capacity, with only its live ones.
  void move_rows(Draft& draft, size_t capacity);
  void append_row(const ColumnBatch& batch, const Edit& edit);
  std::optional<uint32_t> code_in_block(ColumnIndex index, std::string_view entry);
  uint32_t code_of(size_t column, std::string_view entry);

  std::string_view image() const { return {data_, used_}; }
  delta::LeafView view_of(const Draft& draft) const {
    return {image(), &draft.leaf, draft.moves, draft.own, draft.checksums};
  }
  template <class T>
  T* array(const delta::Leaf& leaf, uint32_t place) {
    return reinterpret_cast<T*>(data_ + leaf.rows + size_t{place} * leaf.capacity);
  }
  delta::Offset allocate(size_t bytes, size_t alignment);
  delta::Text store(std::string_view text);

  Schema schema_;
  KeyInterval keys_;
  std::vector<Layer> base_;
  std::shared_ptr<GrowingImage> image_;
  char* data_;
  size_t used_ = 0;
  size_t capacity_;
  size_t worn_at_ = 0;
  uint64_t written_ = 0;  // Rows.
  uint64_t most_written_ = 0;
  DeltaShape shape_;
  Layer layer_;

  std::vector<Kept> kept_;
  uint32_t row_bytes_ = 0;
  std::vector<delta::Offset> leaves_;
  std::vector<Filling> fillings_;
  delta::Offset root_ = 0;
  Epoch newest_;

  // Checked copies, since a look at the file's own would check the whole column at each write.
  absl::flat_hash_map<const ColumnBlock*, Dictionary> dictionaries_;
  size_t dictionary_bytes_ = 0;

  Draft draft_;
  BlockIndex block_;
  Bytes key_;
};

}  // namespace chunkwise
