#include "runtime/row_maker.h"

#include <algorithm>
#include <cmath>

#include "program/compare.h"

namespace chunkwise {
namespace {

template <class T>
std::string_view bytes_of(const std::vector<T>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)};
}

bool has_nan(const ValueColumn& column) {
  if (const auto* floats = column.floats()) {
    return std::ranges::any_of(*floats, [](double value) { return std::isnan(value); });
  }
  if (const auto* values = column.values()) {
    return std::ranges::any_of(
        *values, [](const Value& value) { return value.kind() != Kind::kStr && holds_nan(value); });
  }
  if (const auto* encoded = column.encoded()) {
    return std::ranges::any_of(*encoded, holds_nan, &EncodedValue::specimen);
  }
  return column.whole().kind != Kind::kRecord && std::ranges::any_of(column.items(), has_nan);
}

// Adds an entry to the column's dictionary, without a row.
uint32_t add_entry(ColumnData& column, std::string_view text) {
  if (column.text.size() + text.size() > UINT32_MAX) throw std::bad_alloc();
  if (column.offsets.empty()) column.offsets.push_back(0);
  column.text += text;
  column.offsets.push_back(column.text.size());
  return column.offsets.size() - 2;
}

class RowMaker {
 public:
  RowMaker(const Program& program, const Output& output, const CallTable& calls,
           std::map<ColumnIndex, Type>& boxes)
      : program_(program),
        output_(output),
        calls_(calls),
        boxes_(boxes),
        rows_(RecordBatch::with_all_columns(output.schema)) {
    rows_.size = calls.size();
  }

  std::optional<RecordBatch> make() && {
    for (size_t i = 0; i < output_.arguments.size(); ++i) {
      if (!output_.arguments[i]) continue;
      if (!output_.copies_rows && has_nan(argument_of(calls_, i)))
        throw FoldFailed(output_.sink, "it keeps a NaN");
      if (!fill(*output_.arguments[i], argument_of(calls_, i))) return std::nullopt;
    }
    if (output_.group && !fill_groups(*output_.group)) return std::nullopt;
    if (output_.order && !output_.order->fill(output_.schema, rows_)) {
      throw FoldFailed(output_.sink, "its sort keys hold a NaN or are too long");
    }
    if (output_.ticks) fill_packed(rows_.columns.at(*output_.ticks), bytes_of(calls_.ticks));
    if (output_.tag_column) {
      fill_packed(rows_.columns.at(*output_.tag_column),
                  bytes_of(std::vector<int64_t>(rows_.size, output_.tag)));
    }
    for (ColumnData& column : rows_.columns) {
      if (!column.values.empty()) continue;
      column.append_blank();
      column.values.resize(rows_.size * value_width(column.type));
      if (column.nullable) column.nulls.assign(rows_.size, '\1');
    }
    return std::move(rows_);
  }

 private:
  void fill_packed(ColumnData& column, std::string_view values) const {
    column.values = values;
    if (column.nullable) column.nulls.assign(rows_.size, '\0');
  }

  bool try_packed(ColumnData& column, const ValueColumn& values) const {
    if (values.integers() != nullptr && column.type == ColumnType::kInt) {
      return fill_packed(column, bytes_of(*values.integers())), true;
    }
    if (values.floats() != nullptr && column.type == ColumnType::kFloat) {
      return fill_packed(column, bytes_of(*values.floats())), true;
    }
    return false;
  }

  bool fill(const Packing& packing, const ValueColumn& values) {
    if (packing.column && !packing.boxed) {
      ColumnData& column = rows_.columns.at(*packing.column);
      return try_packed(column, values) ||
             (values.values() != nullptr && fill_scalars(column, *values.values()));
    }
    if (packing.column && values.encoded() != nullptr) {
      return fill_boxes(*packing.column, *values.encoded()), true;
    }
    if (packing.column || values.items().empty() || values.whole() != packing.whole)
      return fill_each(packing, values);
    bool fits = packing.items.size() == values.items().size();
    for (size_t i = 0; fits && i < packing.items.size(); ++i) {
      fits = fill(packing.items[i], values.items()[i]);
    }
    return fits;
  }

  void fill_boxes(ColumnIndex column, std::span<const EncodedValue> values) {
    for (const auto& [bytes, specimen] : values) {
      rows_.columns.at(column).append(std::string_view(bytes));
      widen_box(boxes_[column], specimen);
    }
  }

  static bool fill_scalars(ColumnData& column, std::span<const Value> values) {
    const Kind kind = kind_of(column.type);
    const size_t width = value_width(column.type);
    column.values.assign(values.size() * width, '\0');
    if (column.nullable) column.nulls.assign(values.size(), '\0');
    if (is_text(column.type)) add_entry(column, "0");  // For Nones.
    SeenTexts seen;
    for (size_t row = 0; row < values.size(); ++row) {
      const Value& value = values[row];
      char* const field = &column.values[row * width];
      if (value.kind() != kind) {
        if (value.kind() != Kind::kNone || !column.nullable) return false;
        column.nulls[row] = '\1';
      } else if (width == sizeof(uint32_t)) {
        const uint32_t code =
            seen.number_of(value, [&] { return add_entry(column, value.text()); });
        std::memcpy(field, &code, sizeof code);
      } else if (width == sizeof(int64_t)) {
        const int64_t word = value.number();
        std::memcpy(field, &word, sizeof word);
      } else {
        *field = static_cast<char>(value.number());
      }
    }
    return true;
  }

  bool fill_each(Packing packing, const ValueColumn& values) {
    for_each_leaf(packing, [](Packing& leaf) {
      if (leaf.boxed) leaf.boxed = Type();
    });
    for (size_t row = 0; row < rows_.size; ++row) {
      if (!pack(packing, values.at(row), rows_)) return false;
    }
    for_each_leaf(packing, [&](Packing& leaf) {
      if (leaf.boxed) boxes_[*leaf.column] = std::move(*leaf.boxed);
    });
    return true;
  }

  [[noreturn]] void refuse_keys() const {
    throw FoldFailed(output_.sink, "only CPython can tell its keys apart");
  }

  bool fill_groups(const GroupColumn& from) {
    ColumnData& column = rows_.columns.at(0);
    const ValueColumn& keys = argument_of(calls_, from.argument);
    if (from.grouping.by_identity) return fill_identities(column, keys), true;
    if (try_packed(column, keys)) return true;
    for (size_t row = 0; row < rows_.size; ++row) {
      const std::optional<Value> group = from.grouping.group_of(keys.at(row), program_.classes);
      if (!group) refuse_keys();
      if (!group->bound() && !from.is_lookup) return false;
      group->bound() ? column.append(group->as_field()) : column.append_blank();
    }
    return true;
  }

  void fill_identities(ColumnData& column, const ValueColumn& keys) const {
    std::vector<Value> items(keys.whole().kind == Kind::kTuple ? keys.items().size() : 0);
    std::vector<uint32_t> codes(rows_.size);
    Bytes identity;
    for (size_t row = 0; row < rows_.size; ++row) {
      for (size_t i = 0; i < items.size(); ++i) {
        items[i] = keys.items()[i].at(row);
      }
      identity.clear();
      if (items.empty() ? !append_identity(identity, keys.at(row), program_.classes)
                        : !append_tuple_identity(identity, items, program_.classes)) {
        refuse_keys();
      }
      codes[row] = add_entry(column, identity);
    }
    fill_packed(column, bytes_of(codes));
  }

  const Program& program_;
  const Output& output_;
  const CallTable& calls_;
  std::map<ColumnIndex, Type>& boxes_;
  RecordBatch rows_;
};

}  // namespace

const ValueColumn& argument_of(const CallTable& calls, size_t index) {
  const size_t keys = calls.keys.size();
  return index < keys ? calls.keys[index] : calls.operands.at(index - keys);
}

std::optional<RecordBatch> make_rows(const Program& program, const Output& output,
                                     const CallTable& calls, std::map<ColumnIndex, Type>& boxes) {
  return RowMaker(program, output, calls, boxes).make();
}

}  // namespace chunkwise
