// A segment's footer and column blocks, through a scan of all its records.

#include "fuzz/decoders/harness.h"
#include "fuzz/decoders/records.h"
#include "storage/scanner.h"
#include "storage/segment_writer.h"
#include "storage/version_merge.h"

namespace chunkwise::fuzz {
namespace {

constexpr TableId kTable{1};

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> seeds;
  for (const auto& [count, kinds] : {std::pair(1, 1), {9, 100}, {60, 3}, {40, 1000}}) {
    const WriteBatch batch = WriteBatch::make(schema(), records(count, kinds));
    seeds.push_back(encode_bulk_segment(kTable, schema(), batch, {.block_records = 24}));
  }
  return seeds;
}

void decode_input(std::string_view input) {
  const Layer layer = bulk_layer(open_segment(make_image(input)), {}, Epoch{1});
  const View view{kTable, schema(), {}, Epoch{1}, {layer}};
  if (layer.segment->label().schema != schema()) return;  // It is another table's.
  layer.segment->verify();
  view.summarize(schema().all_columns());
  read_page(view, {KeySet::all(), schema().all_columns(), 10'000}).records.validate(schema());
}

}  // namespace chunkwise::fuzz
