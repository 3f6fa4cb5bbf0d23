#include "cpython/row_reader.h"

#include <algorithm>

#include "cpython/nans.h"

namespace chunkwise {
namespace {

// A batch's strs are kept by code if its dictionary is no larger than this.
constexpr size_t kMostKeptTexts = 256;

}  // namespace

void RowReader::set_batch(const ColumnBatch& batch) {
  batch_ = &batch;
  texts_.resize(program_.schema.columns.size());
  for (std::vector<py::object>& texts : texts_)
    texts.clear();
}

void RowReader::read_object(ColumnIndex index, Slot& into) {
  const ColumnView& view = batch_->columns[index];
  if (program_.schema.columns[index].type != ColumnType::kStr ||
      view.dictionary_size > kMostKeptTexts) {
    return into.take(field(index).release().ptr());
  }
  if (texts_[index].empty()) texts_[index].resize(view.dictionary_size);
  py::object& text = texts_[index][static_cast<const uint32_t*>(view.values)[row_]];
  if (!text) text = field(index);
  into.share(text.ptr());
}

// A dict finds a NaN only by identity, so each read of one field must give the same object.
py::object RowReader::field(ColumnIndex index) {
  const Column& column = program_.schema.columns[index];
  py::object value = field_to_python(column.type, batch_->columns[index], row_);
  if (!is_nan(value)) return value;
  const auto& whole = definitions_.records->eager();
  const auto& of_records = definitions_.records->schema().columns;
  const auto is_read = [&](ColumnIndex c) { return batch_->columns[c].values != nullptr; };
  if (std::ranges::find(whole, index) != whole.end() && of_records[index] == column &&
      std::ranges::all_of(whole, is_read)) {
    return record().attr(column.name.c_str());
  }
  return nans_.try_emplace(index, std::move(value)).first->second;
}

}  // namespace chunkwise
