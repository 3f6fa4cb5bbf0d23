#include "pass/page_objects.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <cmath>
#include <list>

#include "cpython/objects.h"

namespace chunkwise {
namespace {

constexpr size_t kRecentTexts = 1 << 12;

bool is_typed_column(const Packing& packing) {
  return packing.column && !packing.boxed;
}

}  // namespace

// A page's records fetch the columns that they lack once, for all of them.
class PageObjects::RecordRows : public RecordOrigin {
 public:
  RecordRows(const PageObjects& page, const Packing& packing)
      : records_(*page.definitions_.records), page_(page.page_) {
    view_ = {page.view_.size, std::vector<ColumnView>(records_.schema().columns.size())};
    lacking_ = records_.schema().all_columns();
    for (size_t i = 0; i < packing.items.size(); ++i) {
      view_.columns[packing.whole.columns[i]] = page.view_.columns[*packing.items[i].column];
      std::erase(lacking_, packing.whole.columns[i]);
    }
    require(records_.eager());
  }

  const ColumnBatch& view() const { return view_; }

  py::object field(size_t row, ColumnIndex column) override {
    if (lacks(column)) require({column});
    return field_to_python(records_.schema().columns[column].type, view_.columns[column], row);
  }

  void complete() override { require(lacking_); }

 private:
  bool lacks(ColumnIndex column) const { return std::ranges::count(lacking_, column) > 0; }

  void require(std::vector<ColumnIndex> columns) {
    std::erase_if(columns, [&](ColumnIndex column) { return !lacks(column); });
    if (columns.empty()) return;
    const Schema& schema = records_.schema();
    std::vector<Value> keys;
    keys.reserve(view_.size);
    std::vector<const Value*> each;
    for (size_t row = 0; row < view_.size; ++row) {
      std::vector<Value> fields(schema.columns.size());
      for (const ColumnIndex column : schema.key) {
        const ColumnType type = schema.columns[column].type;
        fields[column] = Value::of_field(type, view_.columns[column].field(type, row));
      }
      each.push_back(&keys.emplace_back(Value::of_items(Kind::kRecord, std::move(fields))));
    }
    const auto found = records_.fetch(each, columns);
    for (const ColumnData& column :
         fetched_.emplace_back(found->batch.select(found->rows)).columns) {
      view_.columns[column.index] = column.view();
      std::erase(lacking_, column.index);
    }
  }

  const RecordClass records_;
  const std::shared_ptr<const RecordBatch> page_;
  std::list<RecordBatch> fetched_;
  ColumnBatch view_;  // By the columns of the records' own table.
  std::vector<ColumnIndex> lacking_;
};

PageObjects::PageObjects(const Schema& schema, Definitions definitions, bool shares_texts)
    : schema_(schema),
      definitions_(std::move(definitions)),
      recent_texts_(shares_texts ? kRecentTexts : 0) {}

void PageObjects::turn_to(RecordBatch page) {
  page_ = std::make_shared<const RecordBatch>(std::move(page));
  view_ = page_->view(schema_);
  records_.clear();
}

py::object PageObjects::make(const Packing& packing, size_t row) {
  if (is_typed_column(packing)) {
    const ColumnType type = schema_.columns[*packing.column].type;
    const ColumnView& column = view_.columns[*packing.column];
    if (column.nulls != nullptr && column.nulls[row] != 0) return py::none();
    if (type == ColumnType::kStr)
      return make_text(column.entry(static_cast<const uint32_t*>(column.values)[row]));
    // A copy of a NaN is noted on the general way.
    if (type != ColumnType::kFloat || !std::isnan(static_cast<const double*>(column.values)[row]))
      return field_to_python(type, column, row);
  } else if (!packing.column && packing.whole.kind == Kind::kTuple) {
    py::tuple items(packing.items.size());
    for (size_t i = 0; i < packing.items.size(); ++i) {
      PyTuple_SET_ITEM(items.ptr(), i, make(packing.items[i], row).release().ptr());
    }
    return items;
  } else if (!packing.column && packing.whole.kind == Kind::kDict) {
    py::dict entries;
    for (size_t i = 0; i < packing.items.size(); ++i) {
      entries[make_text(packing.whole.names[i])] = make(packing.items[i], row);
    }
    return entries;
  } else if (!packing.column && packing.whole.kind == Kind::kRecord) {
    if (py::object record = make_record(packing, row)) return record;
  }
  return to_python(unpack(packing, schema_, view_, row), definitions_);
}

py::object PageObjects::make_text(std::string_view text) {
  if (recent_texts_.empty()) return py::str(text.data(), text.size());
  py::object& recent = recent_texts_[absl::HashOf(text) % kRecentTexts];
  const bool is_same = recent && PyUnicode_IS_ASCII(recent.ptr()) &&
                       text == std::string_view(static_cast<char*>(PyUnicode_DATA(recent.ptr())),
                                                PyUnicode_GET_LENGTH(recent.ptr()));
  return is_same ? recent : recent = py::str(text.data(), text.size());
}

// Null unless its fields lie as they do in its own table.
py::object PageObjects::make_record(const Packing& packing, size_t row) {
  const auto [rows, is_new] = records_.try_emplace(&packing);
  if (is_new && definitions_.records != nullptr) {
    const Schema& own = definitions_.records->schema();
    bool fits = std::cmp_equal(packing.whole.number, own.columns.size()) &&
                std::ranges::all_of(own.key, [&](ColumnIndex column) {
                  return std::ranges::count(packing.whole.columns, column) > 0;
                });
    for (size_t i = 0; fits && i < packing.items.size(); ++i) {
      const Packing& field = packing.items[i];
      fits = is_typed_column(field) &&
             schema_.columns[*field.column].type == own.columns[packing.whole.columns[i]].type;
    }
    if (fits) rows->second = std::make_shared<RecordRows>(*this, packing);
  }
  return rows->second ? definitions_.records->make(rows->second->view(), row, rows->second)
                      : py::object();
}

}  // namespace chunkwise
