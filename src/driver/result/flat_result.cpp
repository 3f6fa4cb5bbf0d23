#include "driver/result/flat_result.h"

#include <algorithm>

namespace chunkwise {
namespace {

constexpr uint64_t kPageRows = 65'536;
constexpr uint64_t kPageRecords = 8192;

template <class Visit>
void for_each_page(const HeldRows& rows, std::vector<ColumnIndex> columns, uint64_t size,
                   const Visit& visit) {
  std::ranges::sort(columns);
  columns.erase(std::ranges::unique(columns).begin(), columns.end());
  ScratchLink& table = *rows.held->table;
  for (KeySet unread = rows.keys; !unread.empty();) {
    const Page page = table.read_page({unread, columns, size});
    unread = page.resume ? unread.intersect(KeyInterval{*page.resume}) : KeySet();
    if (page.records.size > 0 && !visit(page.records.view(table.schema()))) return;
  }
}

}  // namespace

std::optional<FlatResult> FlatResult::of(const ResultEntries& entries) {
  if (!entries.held) return std::nullopt;
  const bool is_set = PyAnySet_Check(entries.like.ptr());
  FlatResult flat(is_set ? entries.held->in_any_order() : entries.held->in_order(),
                  PyDict_Check(entries.like.ptr()), is_set);
  const RowFormat& format = flat.rows_.held->format;
  flat.has_records_ = !flat.is_dict_ && !is_set && format.value->whole.kind == Kind::kRecord;
  const bool is_flat = ((!flat.is_dict_ && !is_set) || flat.add_fields(*format.key)) &&
                       (is_set || flat.has_records_ || flat.add_fields(*format.value));
  return is_flat ? std::optional(std::move(flat)) : std::nullopt;
}

bool FlatResult::add_fields(const Packing& packing) {
  const auto add = [&](const Packing& field) {
    if (!field.column || field.boxed || field.whole != Whole()) return false;
    const Kind kind = kind_of(rows_.held->format.schema.columns[*field.column].type);
    fields_.push_back(*field.column);
    return kind <= Kind::kTimestamp;
  };
  if (packing.column) return add(packing);
  const Whole& whole = packing.whole;
  // Its items are then the fields that are saved, in their order.
  const bool has_fields = whole.kind == Kind::kTuple || whole.kind == Kind::kList ||
                          whole.kind == Kind::kDict || whole.has_fixed_fields;
  return has_fields && std::ranges::all_of(packing.items, add);
}

py::object FlatResult::first_entry() const {
  EntryReader reader(rows_.held, rows_.keys, 1);
  CW_CHECK(reader.advance());
  const Entry entry = reader.entry();
  if (!is_dict_) return py::make_tuple(is_set_ ? entry.key : entry.value);
  py::dict one;
  one[entry.key] = entry.value;
  return one;
}

std::vector<Column> FlatResult::columns() const {
  if (has_records_) return rows_.held->records->schema().columns;
  std::vector<Column> columns;
  for (const ColumnIndex field : fields_) {
    columns.push_back(rows_.held->format.schema.columns[field]);
  }
  return columns;
}

void FlatResult::read(std::span<const size_t> places, const Take& take) const {
  if (has_records_) return read_records({places.begin(), places.end()}, take);
  std::vector<ColumnIndex> wanted;
  for (const size_t place : places) {
    wanted.push_back(fields_[place]);
  }
  for_each_page(rows_, wanted, kPageRows, [&](const ColumnBatch& batch) {
    std::vector<ColumnView> views(wanted.size());
    std::ranges::transform(wanted, views.begin(), [&](auto index) { return batch.columns[index]; });
    return take(views, batch.size);
  });
}

// A held record has only its key and the columns that the job names. The table has the rest.
void FlatResult::read_records(const std::vector<ColumnIndex>& columns, const Take& take) const {
  const RowFormat& format = rows_.held->format;
  for_each_page(rows_, format.schema.all_columns(), kPageRecords, [&](const ColumnBatch& batch) {
    std::vector<Value> records(batch.size);
    std::vector<const Value*> each(batch.size);
    for (size_t row = 0; row < batch.size; ++row) {
      each[row] = &(records[row] = unpack(*format.value, format.schema, batch, row));
    }
    const auto fetched = rows_.held->records->fetch(each, columns);
    const RecordBatch own = fetched->batch.select(fetched->rows);
    std::vector<ColumnView> views(own.columns.size());
    std::ranges::transform(own.columns, views.begin(), &ColumnData::view);
    return take(views, batch.size);
  });
}

}  // namespace chunkwise
