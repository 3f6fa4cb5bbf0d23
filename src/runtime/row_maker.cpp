#include "runtime/row_maker.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "base/decimal_word.h"
#include "base/optimisation.h"
#include "program/compare.h"
#include "program/flat_keys.h"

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

// str() may write the others with an exponent.
bool is_plain_decimal(int64_t word) {
  constexpr int kLeastPlainExponent = -6;
  return exponent_of(word) <= 0 && exponent_of(word) >= kLeastPlainExponent;
}

// Makes it a column of ints, as pack_evenly allows. False, with nothing changed, if it cannot.
bool fill_decimal_words(ColumnData& column, const ScalarsView& from) {
  ColumnData filled{column.index, ColumnType::kInt, column.nullable};
  const std::span<int64_t> words = make_values<int64_t>(filled, from.size);
  // A None takes its neighbour's, which packs well.
  int64_t word = decimal_word(0, 0);
  for (size_t row = 0; row < from.size; ++row) {
    words[row] = word = from.is_none(row) ? word : from.word(row);
    if (!is_plain_decimal(word)) return false;
  }
  if (!CW_OPTIMISE("rows_with_decimal_words")) return false;
  filled.nulls = std::move(column.nulls);
  column = std::move(filled);
  return true;
}

void fill_decimals(ColumnData& column, const ScalarsView& from) {
  const std::span<uint32_t> codes = make_values<uint32_t>(column, from.size);
  std::array<char, kMaxPlainDecimalBytes> text{};
  for (size_t row = 0; row < from.size; ++row) {
    const int64_t word = from.is_none(row) ? decimal_word(0, 0) : from.word(row);
    codes[row] = is_plain_decimal(word)
                     ? add_entry(column, {text.data(), write_plain_decimal(word, text.data())})
                     : add_entry(column, from.at(row).text());
  }
}

// False unless they are of the column's type.
bool fill_flat(ColumnData& column, const ScalarsView& from, RowUse use = RowUse::kRead) {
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
    if (use == RowUse::kRead || !fill_decimal_words(column, from)) fill_decimals(column, from);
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

// Writes the append_identity of a column's rows, without making Values of tuples, words and texts.
class IdentityWriter {
 public:
  IdentityWriter(const ValueColumn& column, std::span<const Class> classes) : classes_(classes) {
    add_steps(column);
  }

  // False if the row has none.
  bool append(size_t row) {
    for (const auto& [column, flat, mark] : steps_) {
      const Kind kind = flat ? flat->kind_at(row) : Kind::kUnbound;
      char* const out = make_room(2 * kMostWordIdentityBytes);
      const char* end = nullptr;
      if (column == nullptr) {
        *out = mark;
        end = out + 1;
      } else if (is_word(kind)) {
        end = write_word_identity(out, kind, flat->word(row));
      } else if (kind == Kind::kFloat || kind == Kind::kDecimal) {
        end = write_number_identity(out, kind, flat->word(row));
      }
      if (end != nullptr) {
        size_ += end - out;
      } else {
        part_.clear();
        if (has_entries(kind)) {
          append_text_identity(part_, kind, flat->text_at(row));
        } else if (!append_identity(part_, flat ? flat->at(row) : column->at(row), classes_)) {
          return false;
        }
        size_ += part_.copy(make_room(part_.size()), part_.size());
      }
    }
    return true;
  }

  // Appends all rows and gives their `ends`, if each part is an int or a time in every row.
  bool append_words(std::span<uint32_t> ends) {
    const size_t most_bytes = steps_.size() * kMostWordIdentityBytes * ends.size();
    const auto is_plain = [](const Step& step) {
      return step.column == nullptr ||
             (step.flat && is_word(step.flat->kind) && step.flat->nones == nullptr);
    };
    if (!std::ranges::all_of(steps_, is_plain) || most_bytes > UINT32_MAX) return false;
    struct Part {
      const int64_t* words;
      Kind kind;
      char mark;
    };
    std::vector<Part> parts;
    for (const auto& [column, flat, mark] : steps_) {
      parts.push_back(flat ? Part{static_cast<const int64_t*>(flat->words), flat->kind}
                           : Part{.mark = mark});
    }
    const auto words = std::ranges::count_if(parts, [](Part part) { return part.words; });
    char* const first = make_room((parts.size() + words * sizeof(int64_t)) * ends.size());
    char* out = first;
    for (size_t row = 0; row < ends.size(); ends[row++] = out - first) {
      for (const auto [values, kind, mark] : std::span(parts)) {
        if (values == nullptr) *out++ = mark;
        if (values != nullptr) out = write_word_identity(out, kind, values[row]);
      }
    }
    size_ = out - first;
    return true;
  }

  size_t size() const { return size_; }
  Bytes take() && {
    text_.resize(size_);
    return std::move(text_);
  }

 private:
  struct Step {
    const ValueColumn* column = nullptr;
    std::optional<ScalarsView> flat;
    char mark = 0;  // In place of a column.
  };

  static bool is_word(Kind kind) {
    return kind == Kind::kInt || kind == Kind::kDate || kind == Kind::kTimestamp;
  }

  void add_steps(const ValueColumn& column) {
    const std::optional<Bytes> before = identity_before_items(column.whole(), classes_);
    if (!before || column.items().empty()) return steps_.push_back({&column, column.any_scalars()});
    for (const char byte : *before) {
      steps_.push_back({.mark = byte});
    }
    steps_.push_back({.mark = kTupleIdentityBegin});
    for (const ValueColumn& item : column.items()) {
      add_steps(item);
    }
    steps_.push_back({.mark = kTupleIdentityEnd});
  }

  char* make_room(size_t more) {
    if (size_ + more > text_.size()) text_.resize(2 * size_ + more);
    return text_.data() + size_;
  }

  std::span<const Class> classes_;
  std::vector<Step> steps_;
  Bytes text_;
  size_t size_ = 0;
  Bytes part_;
};

class RowMaker {
 public:
  RowMaker(const Program& program, const Output& output, const CallTable& calls,
           std::map<ColumnIndex, Type>& boxes, RowUse use)
      : program_(program),
        output_(output),
        calls_(calls),
        boxes_(boxes),
        use_(output.order ? RowUse::kRead : use),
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
      const bool is_key = std::ranges::count(output_.schema.key, column.index) > 0;
      if (const std::optional<ScalarsView> flat = values.scalars())
        return fill_flat(column, *flat, is_key ? RowUse::kRead : use_);
    }
    if (const std::optional<ScalarsView> flat = values.any_scalars();
        flat && packing.whole.is_union()) {
      return fill_union(packing, *flat, rows_);
    }
    if (packing.boxed && values.encoded() != nullptr) {
      widen(boxes_[*packing.column], values.encoded()->type);
      return fill_flat(rows_.columns.at(*packing.column), values.encoded()->boxes.view());
    }
    if (packing.whole.kind == Kind::kRecord && values.whole().kind == Kind::kRecord &&
        !values.items().empty()) {
      return fill_fields(packing, values);
    }
    if (packing.column || values.items().empty() || values.whole() != packing.whole)
      return fill_each(packing, values);
    bool fits = packing.items.size() == values.items().size();
    for (size_t i = 0; fits && i < packing.items.size(); ++i) {
      fits = fill(packing.items[i], values.items()[i]);
    }
    return fits;
  }

  // A record's packing may leave out columns that nothing will read.
  bool fill_fields(const Packing& packing, const ValueColumn& records) {
    const std::vector<ColumnIndex>& given = records.whole().columns;
    for (size_t i = 0; i < packing.items.size(); ++i) {
      const size_t place = std::ranges::find(given, packing.whole.columns.at(i)) - given.begin();
      if (place == given.size() || !fill(packing.items[i], records.items()[place])) return false;
    }
    return true;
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
      rows_.columns[*leaf.column].type = output_.schema.columns[*leaf.column].type;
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
    IdentityWriter writer(keys, program_.classes);
    const std::span<uint32_t> codes = make_values<uint32_t>(column, rows_.size);
    column.offsets.resize(rows_.size + 1);
    std::iota(codes.begin(), codes.end(), 0);
    const bool are_words = writer.append_words(std::span(column.offsets).subspan(1));
    for (uint32_t row = 0; !are_words && row < rows_.size; ++row) {
      if (!writer.append(row)) refuse_keys();
      if (writer.size() > UINT32_MAX) throw std::bad_alloc();
      column.offsets[row + 1] = writer.size();
    }
    column.text = std::move(writer).take();
  }

  const Program& program_;
  const Output& output_;
  const CallTable& calls_;
  std::map<ColumnIndex, Type>& boxes_;
  const RowUse use_;
  RecordBatch rows_;
};

}  // namespace

const ValueColumn& argument_of(const CallTable& calls, size_t index) {
  const size_t keys = calls.keys.size();
  return index < keys ? calls.keys[index] : calls.operands.at(index - keys);
}

std::optional<RecordBatch> make_rows(const Program& program, const Output& output,
                                     const CallTable& calls, std::map<ColumnIndex, Type>& boxes,
                                     RowUse use) {
  return RowMaker(program, output, calls, boxes, use).make();
}

}  // namespace chunkwise
