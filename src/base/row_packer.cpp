#include "base/row_packer.h"

#include <algorithm>

#include "base/decimal_word.h"
#include "base/error.h"
#include "base/vector_clones.h"

namespace chunkwise::packed {
namespace {

// Rows that keep their order are near their neighbours, so few share a range.
constexpr size_t kRowsInOrder = 128;

Meaning meaning_of(ColumnType type) {
  if (type == ColumnType::kFloat) return Meaning::kFloat;
  const bool is_time = is_word(type) && type != ColumnType::kInt && type != ColumnType::kDate;
  return is_time ? Meaning::kTime : Meaning::kInt;
}

CW_VECTOR_CLONES void widen(const uint8_t* bytes, size_t count, uint64_t* __restrict words) {
  for (size_t i = 0; i < count; ++i) {
    words[i] = bytes[i];
  }
}

// False unless each has a word.
bool parse_decimals(const ColumnView& column, size_t rows, Unset<uint64_t>& words) {
  renew(words, rows);
  // A None takes its neighbour's, which packs well.
  int64_t word = decimal_word(0, 0);
  for (size_t row = 0; row < rows && word != 0; words[row++] = word) {
    if (column.nulls != nullptr && column.nulls[row] != 0) continue;
    word = parse_plain_decimal(column.entry(static_cast<const uint32_t*>(column.values)[row]));
  }
  return word != 0;
}

}  // namespace

ColumnBatch view_to_pack(const Schema& schema, const RecordBatch& rows) {
  CW_CHECK(std::ranges::equal(rows.columns, schema.all_columns(), {}, &ColumnData::index));
  ColumnBatch view = rows.view(schema);
  for (const ColumnData& column : rows.columns) {
    CW_CHECK(column.values.size() == rows.size * value_width(column.type));
    view.columns[column.index].decimal_words =
        column.type == ColumnType::kInt && schema.columns[column.index].type == ColumnType::kDecimal;
  }
  return view;
}

RowPacker::RowPacker(const Schema& schema, size_t hands)
    : schema_(schema), sources_(schema.columns.size()), hands_(hands) {
  for (size_t index = 0; const Column& column : schema.columns) {
    std::optional<TextCoder>& coder = sources_[index++].coder;
    // Chunks of a Decimal's words may come between those of its texts.
    const bool remembers = hands > 0 && column.type != ColumnType::kDecimal;
    if (is_text(column.type)) coder.emplace(hands, remembers);
  }
}

void RowPacker::open(const ColumnBatch& rows) {
  row_bytes_ = 0;
  for (size_t index = 0; index < sources_.size(); ++index) {
    const Column& column = schema_.columns[index];
    Source& source = sources_[index];
    ColumnView& view = source.view = rows.columns[index];
    CW_CHECK(!column.nullable || view.nulls != nullptr);
    if (column.type == ColumnType::kDecimal && !view.decimal_words &&
        parse_decimals(view, rows.size, source.words)) {
      view = {.values = source.words.data(), .nulls = view.nulls, .decimal_words = true};
    }
    if (source.has_texts()) source.coder->open(view, rows.size);
    row_bytes_ += value_width(column.type) + (column.nullable ? 1 : 0) +
                  (view.decimal_words ? sizeof(uint64_t) : 0);
  }
}

void RowPacker::add_lanes(size_t first, size_t count, const auto& codes_of) {
  uint64_t* const room = rows_.room();
  const auto add_bytes = [&](const void* bytes) {
    widen(static_cast<const uint8_t*>(bytes) + first, count, room);
    rows_.add(room);
  };
  const auto add_each = [&](const void* words, const auto& number_of) {
    std::ranges::transform(std::span(static_cast<const int64_t*>(words) + first, count), room,
                           number_of);
    rows_.add(room);
  };
  for (size_t index = 0; const Column& column : schema_.columns) {
    Source& source = sources_[index++];
    if (column.nullable) add_bytes(source.view.nulls);
    if (source.view.decimal_words) {
      add_each(source.view.values, [](int64_t word) { return coefficient_of(word); });
      add_each(source.view.values, [](int64_t word) { return -exponent_of(word); });
    } else if (source.coder) {
      rows_.add(codes_of(source, room));
      if (column.type != ColumnType::kDecimal) continue;
      std::fill_n(room, count, 0);
      rows_.add(room);
    } else if (column.type == ColumnType::kBool) {
      add_bytes(source.view.values);
    } else {
      rows_.add(static_cast<const uint64_t*>(source.view.values) + first, meaning_of(column.type));
    }
  }
}

void RowPacker::begin_chunk(Hand& hand, size_t first, size_t count) const {
  if (hand.rows.size == 0 && !schema_.key.empty() &&
      schema_.columns[schema_.key.back()].type == ColumnType::kInt) {
    hand.rows.start = static_cast<const int64_t*>(sources_[schema_.key.back()].view.values)[first];
  }
  hand.rows.size += count;
  hand.rows.plain_bytes += count * row_bytes_;
}

void RowPacker::add_entries(Hand& hand, Source& source, size_t index, bool is_for_sending) {
  Bytes& out = hand.rows.bytes;
  if (!source.has_texts()) return append_varint(out, static_cast<uint64_t>(Coding::kDecimals));
  const std::span<const TextRef> texts = source.coder->new_entries(index);
  append_varint(out, texts.size() * kCodings + static_cast<uint64_t>(source.coder->coding(index)));
  if (texts.empty()) return;
  entries_.clear();
  const uint64_t bytes = texts_.append(texts, is_for_sending, entries_);
  append_varint(out, entries_.size());
  out += entries_;
  hand.rows.plain_bytes += texts.size() * sizeof(uint32_t) + bytes;
  hand.text_bytes += bytes;
  hand.entries += texts.size();
}

PackedRows RowPacker::finish(Hand hand) const {
  const size_t columns = std::ranges::count_if(sources_, &Source::has_texts);
  hand.rows.row_text_bytes = hand.entries == 0 ? 0 : hand.text_bytes * columns / hand.entries;
  if (hand.rows.size > 0) hand.rows.bytes.append(kSlack, '\0');
  return std::move(hand.rows);
}

PackedRows RowPacker::pack(size_t first, size_t count, bool is_for_sending) {
  for (Source& source : sources_) {
    if (source.has_texts()) source.coder->code_in_order(first, count, renew(source.words, count));
  }
  Hand hand;
  for (size_t done = 0, size = 0; done < count; done += size) {
    size = std::min(kRowsInOrder, count - done);
    begin_chunk(hand, first + done, size);
    rows_.begin(size, /*keep_order=*/true);
    add_lanes(first + done, size, [&](Source& source, auto) { return &source.words[done]; });
    const size_t before = hand.rows.bytes.size();
    rows_.append(hand.rows.bytes);
    const size_t bytes = hand.rows.bytes.size() - before;
    for (Source& source : sources_) {
      if (source.has_texts() && done > 0) {
        append_varint(hand.rows.bytes, static_cast<uint64_t>(Coding::kGoesOn));
      } else if (source.coder) {
        add_entries(hand, source, 0, is_for_sending);
      }
    }
    if (done == 0) hand.rows.bytes.reserve(hand.rows.bytes.size() + bytes * count / size * 9 / 8);
  }
  return finish(std::move(hand));
}

void RowPacker::deal(size_t first, std::span<const uint32_t> hands) {
  deal_.set(hands, hands_.size());
  rows_.begin(hands.size(), /*keep_order=*/false);
  add_lanes(first, hands.size(), [&](Source& source, uint64_t* room) {
    source.coder->code(first, deal_, room);
    return room;
  });
  rows_.deal(hands, deal_.sizes);
  for (size_t index = 0; index < hands_.size(); ++index) {
    const size_t size = deal_.sizes[index];
    if (size == 0) continue;
    begin_chunk(hands_[index], first, size);
    rows_.append_hand(index, size, hands_[index].rows.bytes);
    for (Source& source : sources_) {
      if (source.coder) add_entries(hands_[index], source, index, /*is_for_sending=*/true);
    }
  }
}

PackedRows RowPacker::take(size_t first, size_t end) {
  Hand all;
  for (size_t index = first; index < end; ++index) {
    Hand own = std::exchange(hands_[index], {});
    for (Source& source : sources_) {
      if (source.coder) source.coder->forget(index);
    }
    if (all.rows.size == 0) {
      all = std::move(own);
    } else if (own.rows.size > 0) {
      all.rows.size += own.rows.size;
      all.rows.plain_bytes += own.rows.plain_bytes;
      all.rows.start = std::min(all.rows.start, own.rows.start);
      all.rows.bytes += own.rows.bytes;
      all.text_bytes += own.text_bytes;
      all.entries += own.entries;
    }
  }
  return finish(std::move(all));
}

}  // namespace chunkwise::packed
