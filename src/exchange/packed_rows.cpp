#include "exchange/packed_rows.h"

#include "base/codec.h"
#include "rows/sort.h"
#include "storage/packed_array.h"

namespace chunkwise::exchange {
namespace {

// The packed arrays come first, then an Outline, and last the Outline's offset.
struct Outline {
  RecordBatch rows;  // Without the values that were packed.
  std::vector<NumberPacking> packings;

  CW_FIELDS(rows, packings)
};

constexpr size_t kValuesAtOnce = 2048;

// Calls `visit(values, T{})` for each column that is packed, where T is the type of its values.
template <class Visit>
void for_each_packed(RecordBatch& batch, const Visit& visit) {
  if (batch.size == 0) return;
  for (ColumnData& column : batch.columns) {
    if (rows::is_word(column.type)) visit(column.values, int64_t{});
    if (is_text(column.type)) visit(column.values, uint32_t{});
  }
}

}  // namespace

void pack_rows(Bytes& out, RecordBatch rows) {
  const size_t begin = out.size();
  Outline outline{std::move(rows)};
  for_each_packed(outline.rows, [&]<class T>(Bytes& values, T) {
    CW_CHECK(values.size() == outline.rows.size * sizeof(T));
    outline.packings.push_back(
        pack(out, std::span(reinterpret_cast<const T*>(values.data()), outline.rows.size)));
    values.clear();
  });
  const uint64_t offset = out.size() - begin;
  Encoder encoder(out);
  encoder(outline);
  out.resize(padded(out.size()));
  encoder(offset);
}

RecordBatch unpack_rows(std::string_view bytes) {
  Outline outline;
  Decoder{bytes.substr(decode<uint64_t>(bytes.substr(bytes.size() - sizeof(uint64_t))))}(outline);
  const size_t size = outline.rows.size;
  auto packing = outline.packings.begin();
  Scratch scratch;
  for_each_packed(outline.rows, [&]<class T>(Bytes& values, T) {
    const PackedArray array{bytes.data(), *packing++};
    values.reserve(size * sizeof(T));
    for (size_t first = 0; first < size; first += kValuesAtOnce) {
      const size_t count = std::min(kValuesAtOnce, size - first);
      values.append(reinterpret_cast<const char*>(array.read<T>(first, count, scratch)),
                    count * sizeof(T));
    }
    bytes.remove_prefix(padded(size * array.packing.width));
  });
  return std::move(outline.rows);
}

}  // namespace chunkwise::exchange
