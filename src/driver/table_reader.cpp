#include "driver/table_reader.h"

#include <algorithm>
#include <map>

#include "base/error.h"

namespace chunkwise {
namespace {

constexpr uint64_t kFirstPageRecords = 256;
constexpr uint64_t kMaxPageRecords = 65'536;

// One column of exactly the records in `keys`.
RecordBatch read_column(TableLink& table, KeySet keys, ColumnIndex column) {
  RecordBatch all = RecordBatch::with_columns(table.schema(), std::span(&column, 1));
  while (!keys.empty()) {
    const Page page = table.read_page({keys, {column}, kMaxPageRecords});
    all.append(page.records.view(table.schema()), 0, page.records.size);
    keys = page.resume ? keys.intersect(KeyInterval{*page.resume}) : KeySet();
  }
  return all;
}

// A page's records fetch a column that they lack once, for all of them.
class PageOrigin : public RecordOrigin {
 public:
  PageOrigin(TableLink& table, KeySet keys, RecordBatch records)
      : table_(table),
        keys_(std::move(keys)),
        records_(std::move(records)),
        view_(records_.view(table.schema())),
        present_(table.schema().columns.size()) {
    for (const ColumnData& column : records_.columns) {
      present_[column.index] = true;
    }
  }

  const ColumnBatch& view() const { return view_; }

  py::object field(size_t row, ColumnIndex column) override {
    if (!present_[column]) {
      const RecordBatch& fetched = fetched_[column] = read_column(table_, keys_, column);
      CW_CHECK(fetched.size == records_.size);
      view_.columns[column] = fetched.columns.front().view();
      present_[column] = true;
    }
    return field_to_python(table_.schema().columns[column].type, view_.columns[column], row);
  }

 private:
  TableLink& table_;
  KeySet keys_;
  RecordBatch records_;
  ColumnBatch view_;
  std::vector<bool> present_;
  std::map<ColumnIndex, RecordBatch> fetched_;
};

}  // namespace

RecordClass make_record_class(TableLink& table, std::vector<ColumnIndex> eager) {
  const auto fetch = [&table](const Value& record, ColumnIndex column) {
    const Schema& schema = table.schema();
    std::vector<Field> fields;
    for (const ColumnIndex part : schema.key) {
      fields.push_back(record.items()[part].as_field());
    }
    const Key key = make_key(schema, fields);
    const RecordBatch found = read_column(table, KeySet({key, key.successor()}), column);
    CW_CHECK(found.size == 1);
    return field_to_python(schema.columns[column].type, found.columns.front().view(), 0);
  };
  return {table.schema(), std::move(eager), fetch};
}

struct TableReader::State {
  TableLink& table;
  const RecordClass& records;
  KeySet keys;
  KeySet unread = keys;
  uint64_t page_records = kFirstPageRecords;
  std::shared_ptr<RecordOrigin> origin;
  const ColumnBatch* page = nullptr;
  size_t row = 0;

  // False at the end. An empty page leaves the last one in place, for remaining().
  bool turn_page() {
    std::vector<ColumnIndex> columns = records.eager();
    std::ranges::copy(table.schema().key, std::back_inserter(columns));
    std::ranges::sort(columns);
    columns.erase(std::ranges::unique(columns).begin(), columns.end());
    while (!unread.empty()) {
      Page next = table.read_page({unread, columns, page_records});
      KeySet covered = unread.intersect(KeyInterval{{}, next.resume});
      unread = next.resume ? unread.intersect(KeyInterval{*next.resume}) : KeySet();
      page_records = std::min(page_records * 4, kMaxPageRecords);
      if (next.records.size == 0) continue;
      auto turned =
          std::make_shared<PageOrigin>(table, std::move(covered), std::move(next.records));
      page = &turned->view();
      origin = std::move(turned);
      row = 0;
      return true;
    }
    return false;
  }
};

TableReader::TableReader(TableLink& table, const RecordClass& records, KeySet keys)
    : state_(std::make_unique<State>(table, records, std::move(keys))) {}

TableReader::~TableReader() = default;

py::object TableReader::next() {
  State& state = *state_;
  if ((state.page == nullptr || state.row == state.page->size) && !state.turn_page()) return {};
  return state.records.make(*state.page, state.row++, state.origin);
}

KeySet TableReader::remaining() const {
  const State& state = *state_;
  if (state.page == nullptr) return state.unread;
  const Schema& schema = state.table.schema();
  std::vector<Field> fields;
  for (const ColumnIndex part : schema.key) {
    fields.push_back(state.page->columns[part].field(schema.columns[part].type, state.row - 1));
  }
  return state.keys.intersect(KeyInterval{make_key(schema, fields).successor()});
}

}  // namespace chunkwise
