#include "storage/few_rows_reader.h"

#include "base/decimal_word.h"
#include "base/error.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "storage/slice_sums.h"

namespace chunkwise {
namespace {

// A slice by itself costs about as much as this many bytes of a whole block.
constexpr size_t kSliceCost = 2 * kSliceBytes;

const ColumnBlock& block_of(const FewRowsReader::Request& request) {
  return request.segment.blocks()[request.block].columns[request.index];
}

}  // namespace

bool FewRowsReader::suits(const Request& request, size_t rows, const Column& column) {
  constexpr size_t kLeastRowsForEach = 32;
  if (rows == 0 || rows * kLeastRowsForEach > request.batch_size ||
      request.index >= request.segment.label().schema.columns.size())
    return false;
  const ColumnBlock& block = block_of(request);
  const bool has_entries = block.dictionary_size != 0;
  if (block.compressed_bytes != 0 ||
      (column.type == ColumnType::kDecimal && (has_entries || !request.decimal_words))) {
    return false;
  }
  const size_t slices = rows * ((has_entries ? 3 : 1) + block.nulls.width);
  const size_t records = request.segment.blocks()[request.block].records;
  return slices * kSliceCost * records < block.size * request.batch_size;
}

bool FewRowsReader::find_in_block(const Request& request, std::span<const uint16_t> rows) {
  rows_.clear();
  auto move = request.moves.begin();
  for (const uint16_t row : rows) {
    const uint32_t place = request.first_place + row;
    while (move != request.moves.end() && move->to + move->count <= place)
      ++move;
    if (move == request.moves.end() || move->to > place) return false;
    rows_.push_back({request.first_row + move->from + place - move->to, row});
  }
  return true;
}

void FewRowsReader::learn_from(const Request& request, const ColumnReader& reader) const {
  if (!lacks_sums_) return;
  const ColumnBlock& block = block_of(request);
  request.segment.slice_sums().learn(block.offset, {reader.parts().values.data, block.size});
}

// Those of all rows are asked for before any is checked, so that they come from memory together.
void FewRowsReader::want(const void* begin, size_t size) {
  const size_t offset = static_cast<const char*>(begin) - bytes_;
  for (size_t slice = offset / kSliceBytes; size > 0 && slice * kSliceBytes < offset + size;
       ++slice) {
    if (slice >= sums_.size()) throw Error(ErrorCode::kCorrupt, "a segment's text is out of place");
    if (is_wanted_[slice]) continue;
    is_wanted_[slice] = true;
    unchecked_.push_back(slice);
    __builtin_prefetch(&sums_[slice]);
    for (size_t line = 0; line <= kSliceBytes; line += kLineBytes)
      __builtin_prefetch(bytes_ + slice * kSliceBytes + line);
  }
}

void FewRowsReader::check_wanted(const Request& request) {
  const ColumnBlock& block = block_of(request);
  for (const uint32_t slice : unchecked_) {
    const size_t offset = slice * kSliceBytes;
    const std::string_view bytes = request.segment.image()->read(
        block.offset + offset, std::min<size_t>(kSliceBytes, block.size - offset));
    if (SliceSums::sum_of(bytes) != sums_[slice])
      throw request.segment.damage(request.block, request.index);
  }
  unchecked_.clear();
}

template <class T>
const T* FewRowsReader::place(const PackedArray& array, const Request& request,
                              std::vector<T>& out) {
  out.resize(std::max(out.size(), request.batch_size));
  array.patch(rows_, out.data());
  return out.data();
}

// The rows get a dictionary of their own.
void FewRowsReader::copy_entries(const ColumnParts& parts, const Request& request,
                                 ColumnView& view) {
  view.values = place(parts.values, request, codes_);
  for (const SingleMove row : rows_)
    want(parts.offsets + codes_[row.to], 2 * sizeof(uint32_t));
  check_wanted(request);
  const ColumnView stored{.offsets = parts.offsets, .text = parts.text};
  for (const SingleMove row : rows_) {
    const std::string_view entry = stored.entry(codes_[row.to]);
    want(entry.data(), entry.size());
  }
  check_wanted(request);
  offsets_.assign(1, 0);
  text_.clear();
  for (const SingleMove row : rows_) {
    text_ += stored.entry(std::exchange(codes_[row.to], view.dictionary_size++));
    offsets_.push_back(text_.size());
  }
  view.offsets = offsets_.data();
  view.text = text_.data();
}

std::optional<ColumnView> FewRowsReader::read(const Request& request,
                                              std::span<const uint16_t> rows,
                                              const Column& column) {
  lacks_sums_ = false;
  if (!suits(request, rows.size(), column) || !find_in_block(request, rows) ||
      !CW_OPTIMISE("few_rows"))
    return std::nullopt;
  const ColumnBlock& block = block_of(request);
  sums_ = request.segment.slice_sums().find(block.offset);
  lacks_sums_ = sums_.empty();
  if (lacks_sums_) return std::nullopt;
  CW_PROBE("storage.few_rows_read");
  bytes_ = request.segment.image()->bytes().data() + block.offset;
  is_wanted_.assign(sums_.size(), false);
  unchecked_.clear();
  const ColumnParts parts(bytes_, block, request.segment.blocks()[request.block].records);
  for (const SingleMove row : rows_) {
    for (const PackedArray& array : {parts.values, parts.nulls})
      want(array.data + size_t{row.from} * array.packing.width, array.packing.width);
  }
  check_wanted(request);
  ColumnView view{.decimal_words = column.type == ColumnType::kDecimal};
  if (column.nullable) view.nulls = place(parts.nulls, request, nulls_);
  if (block.dictionary_size != 0) {
    copy_entries(parts, request, view);
  } else if (column.type == ColumnType::kBool) {
    view.values = place(parts.values, request, bools_);
  } else {
    view.values = place(parts.values, request, words_);
  }
  for (const SingleMove row : std::span(rows_).first(block.decimal_scale != 0 ? rows_.size() : 0))
    words_[row.to] = words_[row.to] << kDecimalScaleBits | block.decimal_scale;
  return view;
}

}  // namespace chunkwise
