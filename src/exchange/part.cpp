// A block is a byte that says whether it is sorted, and then each batch's head, size and bytes. The
// footer describes all of that as one column.
#include "exchange/part.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/narrow_rows.h"
#include "rows/ordered_rows.h"
#include "storage/scanner.h"

namespace chunkwise::exchange {
namespace {

constexpr uint64_t kSortedBlockBytes = 1 << 20;
constexpr size_t kLeastWrittenBytes = 64 << 10;

struct BatchHead {
  PackedHead rows;
  uint64_t bytes = 0;
};

std::vector<PackedView> batches_in(std::string_view bytes) {
  std::vector<PackedView> batches;
  for (packed::Reader in(bytes); !in.is_at_end();) {
    BatchHead head;
    std::memcpy(&head, in.take(sizeof head).data(), sizeof head);
    batches.push_back({head.rows, in.take(head.bytes)});
  }
  return batches;
}

KeyInterval keys_of_block(const Segment& part, size_t index) {
  const std::vector<Block>& blocks = part.blocks();
  return {blocks[index].first_key,
          index + 1 < blocks.size() ? blocks[index + 1].first_key : part.label().keys.end};
}

class PartSource final : public RecordSource {
 public:
  explicit PartSource(std::vector<View> views) : views_(std::move(views)) {}

  std::unique_ptr<BatchCursor> scan(const KeySet& keys,
                                    std::span<const ColumnIndex> columns) override {
    return std::make_unique<Cursor>(*this, keys, columns);
  }

 private:
  using RowsPtr = std::shared_ptr<rows::OrderedRows>;

  class Cursor final : public BatchCursor {
   public:
    Cursor(PartSource& source, KeySet keys, std::span<const ColumnIndex> columns)
        : source_(source),
          keys_(std::move(keys)),
          intervals_(keys_.intervals()),
          views_(source.views_),
          window_(columns) {}

    const ColumnBatch* next() override {
      for (rank_ += std::exchange(size_, 0); rank_ >= end_;) {
        if (!next_stretch()) return nullptr;
      }
      const uint32_t left = end_ - rank_;
      size_ = left / ((left + kBatchRecords - 1) / kBatchRecords);
      return &window_.show(*rows_, rank_, size_);
    }

    void allow_decimal_words() override { window_.allow_decimal_words(); }
    Key key_at(size_t row) override { return rows_->key_at(rank_ + row); }

   private:
    // Finds the next keys that are in one interval and one block.
    bool next_stretch() {
      while (from_ && !intervals_.empty() && !views_.empty()) {
        const View& view = views_.front();
        const Segment& part = *view.layers.front().segment;
        from_ = std::max({*from_, intervals_.front().begin, view.keys.begin});
        if (!intervals_.front().contains(*from_)) {
          intervals_ = intervals_.subspan(1);
        } else if (!view.keys.contains(*from_) || part.blocks().empty()) {
          views_ = views_.subspan(1);
        } else {
          open(part, view.keys.intersect({*from_, intervals_.front().end}));
          return true;
        }
      }
      return false;
    }

    void open(const Segment& part, const KeyInterval& keys) {
      const size_t index = part.find_block(keys.begin.bytes);
      const KeyInterval block = keys_of_block(part, index);
      const KeyInterval wanted = keys.intersect(block);
      from_ = wanted.end;
      rank_ = end_ = 0;
      if (wanted.empty()) return;
      rows_.reset();
      rows_ = source_.rows_of(part, index);
      rank_ = wanted.begin == block.begin ? 0 : rows_->rank_of(wanted.begin);
      end_ = wanted.end == block.end ? rows_->size() : rows_->rank_of(*wanted.end);
    }

    PartSource& source_;
    const KeySet keys_;
    std::span<const KeyInterval> intervals_;  // Those that are left, as are the views.
    std::span<const View> views_;
    std::optional<Key> from_ = Key();  // Where the current stretch ends.
    RowsPtr rows_;
    uint32_t rank_ = 0;
    uint32_t size_ = 0;
    uint32_t end_ = 0;
    rows::RowWindow window_;
  };

  // A piece often scans again from where it was, so the last block is kept.
  RowsPtr rows_of(const Segment& part, size_t index) {
    const Block* const block = &part.blocks()[index];
    if (std::exchange(last_block_, nullptr) != block) {
      if (last_rows_.use_count() != 1) {
        last_rows_ = std::make_shared<rows::OrderedRows>(part.label().schema);
      }
      const std::string_view bytes = part.column_bytes(index, 0);
      rows::OrderedRows& rows = *last_rows_;
      rows.open(batches_in(bytes.substr(1)), bytes[0] != 0);
      const KeyInterval keys = keys_of_block(part, index);
      if (!keys.contains(rows.key_at(0)) || !keys.contains(rows.key_at(rows.size() - 1))) {
        throw Error(ErrorCode::kInvalidInput, "a run has rows outside its ends");
      }
    }
    last_block_ = block;
    return last_rows_;
  }

  const std::vector<View> views_;
  const Block* last_block_ = nullptr;
  RowsPtr last_rows_;
};

}  // namespace

PartWriter::PartWriter(Schema schema, KeyInterval keys, uint64_t joined_bytes,
                       SharedImageWriter* image)
    : footer_{{.schema = std::move(schema), .keys = std::move(keys)}},
      joined_bytes_(joined_bytes),
      image_(image) {}

uint32_t PartWriter::most_rows() const {
  return std::min<uint64_t>(kSortedBatchRows, kSortedBlockBytes / (joined_bytes_ | 1) + 1);
}

void PartWriter::reserve(size_t packed_bytes) {
  constexpr size_t kFooterBytes = 4096;
  if (image_ == nullptr) bytes_.reserve(packed_bytes + packed_bytes / 8 + kFooterBytes);
}

void PartWriter::add_bucket(Key begin, std::span<const PackedView> batches) {
  add_block(std::move(begin), batches, /*is_sorted=*/false);
}

void PartWriter::add_sorted(Key begin, std::span<const PackedView> batches) {
  add_block(std::move(begin), batches, /*is_sorted=*/true);
}

void PartWriter::sort_and_add(std::span<const PackedView> batches) {
  uint64_t bytes = 0;
  for (const PackedView& batch : batches) {
    bytes += batch.plain_bytes;
  }
  rows::OrderedRows rows(footer_.label.schema);
  rows.open(batches, /*sorted=*/false);
  const uint64_t fitting = rows.size() / (1 + bytes / kSortedBlockBytes) + 1;
  for (PackedRows& batch : rows.pack(std::min<uint64_t>(most_rows(), fitting))) {
    add_sorted(std::move(batch.within.begin), std::array{batch.view()});
  }
}

void PartWriter::add_block(Key begin, std::span<const PackedView> batches, bool is_sorted) {
  const Schema& schema = footer_.label.schema;
  const uint32_t rows = count_rows(schema, batches);
  if (rows == 0) return;
  std::vector<Block>& blocks = footer_.blocks;
  if (!footer_.label.keys.contains(begin) ||
      (!blocks.empty() && begin <= blocks.back().first_key)) {
    throw Error(ErrorCode::kInvalidInput, "a run has rows outside its ends");
  }
  Block block{.first_key = std::move(begin), .records = rows, .plain_bytes = rows * joined_bytes_};
  const size_t offset = bytes_.size();
  bytes_ += static_cast<char>(is_sorted);
  for (const PackedView& batch : batches) {
    const BatchHead head{batch, batch.bytes.size()};
    bytes_.append(reinterpret_cast<const char*>(&head), sizeof head).append(batch.bytes);
    block.plain_bytes += batch.plain_bytes;
  }
  const std::string_view own = std::string_view(bytes_).substr(offset);
  // Its one entry stands for the texts of a row.
  const uint64_t text_bytes = std::ranges::max(batches, {}, &PackedHead::size).row_text_bytes;
  block.columns = {{.offset = written_ + offset,
                    .size = own.size(),
                    .checksum = checksum(own),
                    .dictionary_size = 1,
                    .text_bytes = static_cast<uint32_t>(text_bytes)}};
  blocks.push_back(std::move(block));
  if (image_ == nullptr || bytes_.size() < kLeastWrittenBytes) return;
  image_->append(bytes_);
  written_ += bytes_.size();
  bytes_.clear();
}

Bytes PartWriter::finish() && {
  const Bytes footer = encode(footer_);
  const SegmentTrailer trailer{footer.size(), checksum(footer, kSegmentFormat), kSegmentFormat,
                               kPartMagic};
  bytes_.append(footer).append(reinterpret_cast<const char*>(&trailer), sizeof trailer);
  if (image_ != nullptr) image_->append(std::exchange(bytes_, {}));
  return std::move(bytes_);
}

SegmentPtr open_part(ImagePtr image) {
  try {
    return open_segment(std::move(image));
  } catch (const Error& error) {
    throw Error(ErrorCode::kScratchLost, "the job's state has gone bad on disk: {}", error.what());
  }
}

View view_of(const SegmentPtr& part) {
  const SegmentLabel& label = part->label();
  constexpr Epoch kOnlyEpoch{1};
  return {.schema = label.schema,
          .keys = label.keys,
          .snapshot = kOnlyEpoch,
          .layers = {{.segment = part, .keys = label.keys, .through = kOnlyEpoch, .bulk = true}}};
}

bool is_of_part(const View& view) {
  return !view.layers.empty() && view.layers.front().segment->is_part();
}

std::unique_ptr<RecordSource> read_parts(std::vector<View> views) {
  return std::make_unique<PartSource>(std::move(views));
}

}  // namespace chunkwise::exchange
