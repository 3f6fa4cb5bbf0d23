#include "runtime/row_maker.h"

#include <algorithm>
#include <array>

#include "base/decimal_word.h"
#include "program/compare.h"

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

// False if they have a kind that it lacks.
bool fill_union(const Packing& packing, const ScalarsView& from, RecordBatch& rows) {
  const std::span<int64_t> kinds =
      make_values<int64_t>(rows.columns.at(*packing.items.at(0).column), from.size);
  for (size_t row = 0; row < from.size; ++row) {
    kinds[row] = static_cast<int64_t>(from.kind_at(row));
  }
  const auto count = [&](Kind kind) -> size_t {
    return std::ranges::count(kinds, static_cast<int64_t>(kind));
  };
  size_t filled = packing.whole.number != 0 ? count(Kind::kNone) : 0;
  std::vector<int64_t> words(from.size);
  for (const Packing& item : std::span(packing.items).subspan(1)) {
    ColumnData& column = rows.columns.at(*item.column);
    const Kind kind = kind_of(column.type);
    const auto first = std::ranges::find(kinds, static_cast<int64_t>(kind));
    if (first == kinds.end()) continue;
    // One of its own values packs better than a zero would.
    const int64_t blank = from.word(first - kinds.begin());
    for (size_t row = 0; row < from.size; ++row) {
      words[row] = kinds[row] == *first ? from.word(row) : blank;
    }
    fill_flat(column, {kind, from.size, words.data(), nullptr, from.offsets, from.text});
    filled += count(kind);
  }
  return filled == from.size;
}

// Writes the append_identity of a column's rows, without making Values of tuples and texts.
class IdentityWriter {
 public:
  explicit IdentityWriter(const ValueColumn& column) : column_(column), flat_(column.scalars()) {
    if (column.whole().kind != Kind::kTuple) return;
    for (const ValueColumn& item : column.items()) {
      items_.emplace_back(item);
    }
  }

  bool append(Bytes& out, size_t row, std::span<const Class> classes) const {
    if (flat_ && has_entries(flat_->kind) && !flat_->is_none(row)) {
      return append_text_identity(out, flat_->kind, flat_->text_at(row)), true;
    }
    if (items_.empty())
      return append_identity(out, flat_ ? flat_->at(row) : column_.at(row), classes);
    out += kTupleIdentityBegin;
    for (const IdentityWriter& item : items_) {
      if (!item.append(out, row, classes)) return false;
    }
    out += kTupleIdentityEnd;
    return true;
  }

 private:
  const ValueColumn& column_;
  std::optional<ScalarsView> flat_;
  std::vector<IdentityWriter> items_;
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
      for_each_union(*output_.arguments[i],
                     [&](const Packing& each) { note_kinds(*each.items[0].column); });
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

  bool fill(const Packing& packing, const ValueColumn& values) {
    if (packing.column && !packing.boxed) {
      ColumnData& column = rows_.columns.at(*packing.column);
      if (!column.values.empty()) return true;  // Another argument is the same field.
      if (const std::optional<ScalarsView> flat = values.scalars()) return fill_flat(column, *flat);
    }
    if (const std::optional<ScalarsView> flat = values.any_scalars();
        flat && packing.whole.is_union()) {
      return fill_union(packing, *flat, rows_);
    }
    if (packing.boxed && values.encoded() != nullptr) {
      widen(boxes_[*packing.column], values.encoded()->type);
      return fill_flat(rows_.columns.at(*packing.column), values.encoded()->boxes.view());
    }
    if (packing.column || values.items().empty() || values.whole() != packing.whole)
      return fill_each(packing, values);
    bool fits = packing.items.size() == values.items().size();
    for (size_t i = 0; fits && i < packing.items.size(); ++i) {
      fits = fill(packing.items[i], values.items()[i]);
    }
    return fits;
  }

  void note_kinds(ColumnIndex column) {
    uint64_t kinds = 0;
    for (const int64_t kind : make_values<int64_t>(rows_.columns.at(column), rows_.size)) {
      kinds |= uint64_t{1} << kind;
    }
    for (; kinds != 0; kinds &= kinds - 1) {
      widen(boxes_[column], Type{{Shape{.kind = static_cast<Kind>(std::countr_zero(kinds))}}});
    }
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
    const IdentityWriter writer(keys);
    const std::span<uint32_t> codes = make_values<uint32_t>(column, rows_.size);
    column.offsets.resize(rows_.size + 1);
    for (uint32_t row = 0; row < rows_.size; ++row) {
      if (!writer.append(column.text, row, program_.classes)) refuse_keys();
      if (column.text.size() > UINT32_MAX) throw std::bad_alloc();
      column.offsets[row + 1] = column.text.size();
      codes[row] = row;
    }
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
