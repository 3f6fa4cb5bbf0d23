// A *part* is some of a scratch table's keys, in an image that a worker can map. Its blocks are
// packed batches as they came, either sorted or a *bucket*, which its reader sorts. It ends in a
// segment's footer, so pieces are planned on it and handed it as they are a stored table's. Pure.
#pragma once

#include "base/packed_rows.h"
#include "base/record_source.h"
#include "io/shared_image_writer.h"
#include "storage/view.h"

namespace chunkwise::exchange {

class PartWriter {
 public:
  // `joined_bytes` count for each row in a block's size. Bytes go to the `image`, if there is one,
  // while they are in the cache, and finish() then gives none.
  PartWriter(Schema schema, KeyInterval keys, uint64_t joined_bytes = 0,
             SharedImageWriter* image = nullptr);

  // All of these take rows that come after the earlier ones. They throw kInvalidInput.
  void add_bucket(Key begin, std::span<const PackedView> batches);
  void add_sorted(Key begin, std::span<const PackedView> batches);
  void sort_and_add(std::span<const PackedView> batches);

  // That a sorted block should have.
  uint32_t most_rows() const;
  void reserve(size_t packed_bytes);
  Bytes finish() &&;

 private:
  void add_block(Key begin, std::span<const PackedView> batches, bool is_sorted);

  SegmentFooter footer_;
  uint64_t joined_bytes_;
  SharedImageWriter* image_;
  size_t written_ = 0;  // To the image.
  Bytes bytes_;
};

// Throws kScratchLost if the image is not a sound part.
SegmentPtr open_part(ImagePtr image);

View view_of(const SegmentPtr& part);
bool is_of_part(const View& view);

// The rows of such views, which are in key order and disjoint. A scan passes over keys that they
// lack. It throws kCorrupt if a part has gone bad, and kInvalidInput if it never was sound.
std::unique_ptr<RecordSource> read_parts(std::vector<View> views);

}  // namespace chunkwise::exchange
