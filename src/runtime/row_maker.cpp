#include "runtime/row_maker.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/decimal_word.h"
#include "program/compare.h"
#include "program/identity_bytes.h"

namespace chunkwise {
namespace {

template <class T>
std::string_view bytes_of(const std::vector<T>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)};
}

// Adds an entry to the column's dictionary, without a row.
uint32_t add_entry(ColumnData& column, std::string_view text) {
  if (column.text.size() + text.size() > UINT32_MAX) throw std::bad_alloc();
  if (column.offsets.empty()) column.offsets.push_back(0);
  column.text += text;
  column.offsets.push_back(column.text.size());
  return column.offsets.size() - 2;
}

template <class T>
std::span<T> make_values(ColumnData& column, size_t rows) {
  column.values.resize(rows * sizeof(T));
  return {reinterpret_cast<T*>(column.values.data()), rows};
}

void fill_decimals(ColumnData& column, const ScalarsView& from) {
  // str() writes smaller ones with an exponent.
  constexpr int kLeastPlainExponent = -6;
  const std::span<uint32_t> codes = make_values<uint32_t>(column, from.size);
  std::array<char, kMaxPlainDecimalBytes> text{};
  for (size_t row = 0; row < from.size; ++row) {
    const int64_t word = from.is_none(row) ? decimal_word(0, 0) : from.word(row);
    codes[row] = exponent_of(word) <= 0 && exponent_of(word) >= kLeastPlainExponent
                     ? add_entry(column, {text.data(), write_plain_decimal(word, text.data())})
                     : add_entry(column, from.at(row).text());
  }
}

// False unless they are of the column's type.
bool fill_flat(ColumnData& column, const ScalarsView& from) {
  const bool has_none = from.nones != nullptr && std::memchr(from.nones, 1, from.size) != nullptr;
  if (has_none && !column.nullable) return false;
  if (from.kind == Kind::kNone) return true;
  if (from.kind != kind_of(column.type)) return false;
  if (column.nullable) column.nulls.assign(from.size, '\0');
  if (has_none) std::memcpy(column.nulls.data(), from.nones, from.size);
  const auto narrow = [&]<class T>(std::span<T> values) {
    for (size_t row = 0; row < values.size(); ++row) {
      values[row] = static_cast<T>(from.word(row));
    }
  };
  if (from.kind == Kind::kDecimal) {
    fill_decimals(column, from);
  } else if (has_entries(from.kind)) {
    narrow(make_values<uint32_t>(column, from.size));
    column.offsets.assign(from.offsets.begin(), from.offsets.end());
    column.text = from.text;
  } else if (from.kind == Kind::kBool) {
    narrow(make_values<uint8_t>(column, from.size));
  } else {
    column.values.assign(static_cast<const char*>(from.words), from.size * sizeof(int64_t));
  }
  return true;
}

// Writes the append_identity of a column's rows an item at a time, without making Values.
class IdentityWriter {
 public:
  IdentityWriter(size_t rows, std::span<const Class> classes) : rows_(rows), classes_(classes) {}

  // False if only CPython can tell the keys apart.
  bool add(const ValueColumn& column) {
    if (!column.items().empty() && column.whole().kind == Kind::kTuple) {
      parts_.push_back({.mark = kTupleIdentityBegin});
      const auto add_item = [&](const ValueColumn& item) { return add(item); };
      return std::ranges::all_of(column.items(), add_item) &&
             (parts_.push_back({.mark = kTupleIdentityEnd}), true);
    }
    const std::optional<ScalarsView> flat = column.scalars();
    Part& part = parts_.emplace_back();
    if (flat && flat->nones == nullptr &&
        (flat->kind == Kind::kStr || has_word_identity(flat->kind))) {
      return part.flat = flat, true;
    }
    part.others = {.type = ColumnType::kBytes, .offsets = {0}};
    for (size_t row = 0; row < rows_; ++row) {
      if (!append_identity(part.others.text, column.at(row), classes_)) return false;
      if (part.others.text.size() > UINT32_MAX) throw std::bad_alloc();
      part.others.offsets.push_back(part.others.text.size());
    }
    return true;
  }

  void write(ColumnData& column) const {
    size_t most = 0;
    for (const Part& part : parts_) {
      most += rows_ * kMostWordIdentityBytes + part.others.text.size();
      for (size_t row = 0; part.has_strs() && row < rows_; ++row) {
        most += part.flat->text_at(row).size();
      }
    }
    column.text.resize(most);
    column.offsets.resize(rows_ + 1);
    const std::span<uint32_t> codes = make_values<uint32_t>(column, rows_);
    char* out = column.text.data();
    for (uint32_t row = 0; row < rows_; ++row) {
      for (const Part& part : parts_) {
        out = part.write(out, row);
      }
      column.offsets[row + 1] = out - column.text.data();
      codes[row] = row;
    }
    column.text.resize(out - column.text.data());
    if (column.text.size() > UINT32_MAX) throw std::bad_alloc();
  }

 private:
  struct Part {
    std::optional<char> mark;
    std::optional<ScalarsView> flat;
    ColumnData others;  // Their identities are its entries.

    bool has_strs() const { return flat && flat->kind == Kind::kStr; }

    char* write(char* out, size_t row) const {
      if (mark) return *out = *mark, out + 1;
      if (!flat) return std::ranges::copy(others.view().entry(row), out).out;
      return has_strs() ? write_str_identity(out, flat->text_at(row))
                        : write_word_identity(out, flat->kind, flat->word(row));
    }
  };

  size_t rows_;
  std::span<const Class> classes_;
  std::vector<Part> parts_;
};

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
      if (!output_.copies_rows && argument_of(calls_, i).holds_nan())
        throw FoldFailed(output_.sink, "it keeps a NaN");
      if (!fill(*output_.arguments[i], argument_of(calls_, i))) return std::nullopt;
    }
    if (output_.group && !fill_groups(*output_.group)) return std::nullopt;
    for (ColumnData& column : rows_.columns) {
      if (column.nullable) complete(column);
    }
    if (output_.order && !output_.order->fill(output_.schema, rows_)) {
      throw FoldFailed(output_.sink, "its sort keys hold a NaN or None, or are too long");
    }
    if (output_.ticks) fill_packed(rows_.columns.at(*output_.ticks), bytes_of(calls_.ticks));
    if (output_.tag_column) {
      fill_packed(rows_.columns.at(*output_.tag_column),
                  bytes_of(std::vector<int64_t>(rows_.size, output_.tag)));
    }
    for (ColumnData& column : rows_.columns) {
      complete(column);
    }
    return std::move(rows_);
  }

 private:
  // One that was given no value.
  void complete(ColumnData& column) const {
    if (!column.values.empty()) return;
    column.append_blank();
    column.values.resize(rows_.size * value_width(column.type));
    if (column.nullable) column.nulls.assign(rows_.size, '\1');
  }

  void fill_packed(ColumnData& column, std::string_view values) const {
    column.values = values;
    if (column.nullable) column.nulls.assign(rows_.size, '\0');
  }

  bool fill(const Packing& packing, const ValueColumn& values) {
    if (packing.column && !packing.boxed) {
      ColumnData& column = rows_.columns.at(*packing.column);
      if (!column.values.empty()) return true;  // Another argument is the same field.
      if (const std::optional<ScalarsView> flat = values.scalars()) return fill_flat(column, *flat);
      return values.values() != nullptr && fill_scalars(column, *values.values());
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
    for (const Value* last_items = nullptr; const auto& [bytes, specimen] : values) {
      rows_.columns.at(column).append(std::string_view(bytes));
      const Value* const items = specimen.items().data();
      // Many may share one specimen.
      if (items == nullptr || std::exchange(last_items, items) != items)
        widen_box(boxes_[column], specimen);
    }
  }

  static bool fill_scalars(ColumnData& column, std::span<const Value> values) {
    return std::ranges::all_of(values,
                               [&](const Value& value) { return append_value(column, value); });
  }

  bool fill_each(Packing packing, const ValueColumn& values) {
    for_each_leaf(packing, [&](Packing& leaf) {
      rows_.columns.at(*leaf.column).clear();
      if (leaf.boxed) leaf.boxed = Type();
    });
    for (size_t row = 0; row < rows_.size; ++row) {
      if (!pack(packing, values.at(row), rows_)) return false;
    }
    for_each_leaf(packing, [&](Packing& leaf) {
      if (leaf.boxed) widen(boxes_[*leaf.column], *leaf.boxed);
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
    const std::optional<ScalarsView> flat = keys.scalars();
    if (flat && fill_flat(column, *flat)) return true;
    for (size_t row = 0; row < rows_.size; ++row) {
      const std::optional<Value> group = from.grouping.group_of(keys.at(row), program_.classes);
      if (!group) refuse_keys();
      if (!group->bound() && !from.is_lookup) return false;
      group->bound() ? column.append(group->as_field()) : column.append_blank();
    }
    return true;
  }

  void fill_identities(ColumnData& column, const ValueColumn& keys) const {
    IdentityWriter writer(rows_.size, program_.classes);
    if (!writer.add(keys)) refuse_keys();
    writer.write(column);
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
