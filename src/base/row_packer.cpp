#include "base/row_packer.h"

#include <algorithm>

#include "base/decimal_word.h"
#include "base/error.h"
#include "base/probe.h"
#include "base/vector_clones.h"

namespace chunkwise::packed {
namespace {

// A step's working arrays stay in the cache. The first is longer, and shows the lanes' ranges.
constexpr size_t kStepRows = 2048;
constexpr size_t kFirstStepRows = 16 << 10;
constexpr size_t kStepsBetweenLooks = 4;
// Every hand gets all of a few texts.
constexpr size_t kMostFewBytes = 512;
// A short text may as well be sent again, unless one row in this many repeats one.
constexpr size_t kShortBytes = 40;
constexpr size_t kRowsPerRepeat = 8;
constexpr uint32_t kChunksBetweenTrials = 15;
constexpr size_t kTextsAhead = 6;
// These bound what slow columns hold.
constexpr uint64_t kMostListedRows = 256 << 10;
constexpr uint64_t kMostListedBytes = 3 << 20;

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

bool are_short(std::span<const TextRef> texts) {
  return std::ranges::all_of(texts, [](const TextRef& text) { return text.size() <= kShortBytes; });
}

bool hardly_repeat(std::span<const TextRef> texts, const TextDictionary& dictionary) {
  return (texts.size() - dictionary.entries.size()) * kRowsPerRepeat < texts.size() &&
         are_short(texts);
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
        column.type == ColumnType::kInt &&
        schema.columns[column.index].type == ColumnType::kDecimal;
  }
  return view;
}

RowPacker::RowPacker(const Schema& schema) : schema_(schema) {
  for (const Column& column : schema.columns) {
    sources_.push_back({is_text(column.type)});
    row_bytes_ += value_width(column.type) + (column.nullable ? 1 : 0) +
                  (column.type == ColumnType::kDecimal ? sizeof(uint64_t) : 0);
  }
}

void RowPacker::open(const ColumnBatch& rows) {
  for (size_t index = 0; Source & source : sources_) {
    const Column& column = schema_.columns[index];
    ColumnView& view = source.view = rows.columns[index++];
    CW_CHECK(!column.nullable || view.nulls != nullptr);
    if (column.type == ColumnType::kDecimal && !view.decimal_words &&
        parse_decimals(view, rows.size, source.words)) {
      view = {.values = source.words.data(), .nulls = view.nulls, .decimal_words = true};
    }
    if (source.has_texts()) source.are_inline = refer_to_entries(view, source.entries);
  }
}

void RowPacker::add_lanes(auto& rows, size_t first, size_t count, const auto& codes_of) {
  uint64_t* const room = renew(room_, count);
  const auto add_bytes = [&](const void* bytes) {
    widen(static_cast<const uint8_t*>(bytes) + first, count, room);
    rows.add(room);
  };
  const auto add_each = [&](const void* words, const auto& number_of) {
    std::ranges::transform(std::span(static_cast<const int64_t*>(words) + first, count), room,
                           number_of);
    rows.add(room);
  };
  const auto add_zeros = [&] {
    std::fill_n(room, count, 0);
    rows.add(room);
  };
  for (size_t index = 0; index < sources_.size(); ++index) {
    const Column& column = schema_.columns[index];
    const ColumnView& view = sources_[index].view;
    if (column.nullable) add_bytes(view.nulls);
    if (view.decimal_words) {
      add_each(view.values, [](int64_t word) { return coefficient_of(word); });
      add_each(view.values, [](int64_t word) { return -exponent_of(word); });
    } else if (is_text(column.type)) {
      const uint64_t* const codes = codes_of(index);
      codes != nullptr ? rows.add(codes) : add_zeros();
      if (column.type == ColumnType::kDecimal) add_zeros();
    } else if (column.type == ColumnType::kBool) {
      add_bytes(view.values);
    } else {
      rows.add(static_cast<const uint64_t*>(view.values) + first, meaning_of(column.type));
    }
  }
}

void RowPacker::add_entries(Batch& batch, std::span<const TextRef> texts, Coding coding,
                            bool is_for_sending) {
  Bytes& out = batch.rows.bytes;
  append_varint(out, texts.size() * kCodings + static_cast<uint64_t>(coding));
  if (texts.empty()) return;
  entries_.clear();
  const uint64_t bytes = texts_.append(texts, is_for_sending, entries_);
  append_varint(out, entries_.size());
  out += entries_;
  batch.rows.plain_bytes += texts.size() * sizeof(uint32_t) + bytes;
  batch.text_bytes += bytes;
  batch.entries += texts.size();
}

int64_t RowPacker::last_key_at(size_t row) const {
  if (schema_.key.empty() || schema_.columns[schema_.key.back()].type != ColumnType::kInt) return 0;
  return static_cast<const int64_t*>(sources_[schema_.key.back()].view.values)[row];
}

PackedRows RowPacker::finish(Batch batch) const {
  if (batch.rows.size == 0) return {};
  const size_t columns = std::ranges::count_if(sources_, &Source::has_texts);
  batch.rows.row_text_bytes = batch.entries == 0 ? 0 : batch.text_bytes * columns / batch.entries;
  batch.rows.plain_bytes += batch.rows.size * row_bytes_;
  batch.rows.bytes.append(kSlack, '\0');
  return std::move(batch.rows);
}

PackedRows OrderedPacker::pack(size_t first, size_t count, bool is_sorted) {
  if (count == 0) return {};
  std::vector<Unset<TextRef>> entries(sources_.size());
  for (size_t index = 0; index < sources_.size(); ++index) {
    Source& source = sources_[index];
    if (!source.has_texts()) continue;
    std::ranges::transform(
        std::span(static_cast<const uint32_t*>(source.view.values) + first, count),
        renew(entries[index], count), [&](uint32_t code) { return source.entries[code]; });
    dictionary_.build(entries[index], /*grouped=*/is_sorted && index == schema_.key.front());
    // If only neighbours share entries, a code takes one bit.
    if (!is_sorted && hardly_repeat(entries[index], dictionary_))
      dictionary_.build(entries[index], true);
    source.words.assign(dictionary_.codes.begin(), dictionary_.codes.end());
    std::swap(entries[index], dictionary_.entries);
  }
  Batch batch{{{.size = count}, {}, last_key_at(first)}};
  Bytes& out = batch.rows.bytes;
  for (size_t done = 0, size = 0; done < count; done += size) {
    size = std::min(kBlockRows, count - done);
    writer_.begin(size);
    add_lanes(writer_, first + done, size, [&](size_t i) { return &sources_[i].words[done]; });
    writer_.append(out);
    if (done == 0) out.reserve(out.size() * count / size * 9 / 8 + 1 + kSlack);
  }
  out += '\0';
  for (size_t index = 0; index < sources_.size(); ++index) {
    if (!sources_[index].is_text) continue;
    const Coding coding = sources_[index].has_texts() ? Coding::kCodes : Coding::kDecimals;
    add_entries(batch, entries[index], coding, /*is_for_sending=*/!is_sorted);
  }
  return finish(std::move(batch));
}

DealingPacker::DealingPacker(const Schema& schema, size_t hands)
    : RowPacker(schema), dealer_(hands), batches_(hands), texts_(schema.columns.size()) {}

bool DealingPacker::add_to_few(TextColumn& column, const Source& source) {
  const size_t known = column.few.size();
  // Most columns that have many show it soon.
  for (const size_t count :
       {std::min(kMostFewBytes, source.entries.size()), source.entries.size()}) {
    Unset<TextRef> all = column.few;
    all.insert(all.end(), source.entries.begin(), source.entries.begin() + ptrdiff_t(count));
    dictionary_.build(all);
    if (dictionary_.text_bytes + dictionary_.entries.size() > kMostFewBytes) return false;
    if (count == source.entries.size()) break;
  }
  column.numbers.assign(dictionary_.codes.begin() + ptrdiff_t(known), dictionary_.codes.end());
  for (TextRef text : std::span(dictionary_.entries).subspan(known)) {
    if (!text.is_inline()) {
      text.low = reinterpret_cast<uintptr_t>(column.long_few.emplace_back(text.text()).data());
    }
    column.few.push_back(text);
  }
  return true;
}

void DealingPacker::open_texts() {
  using enum TextColumn::Form;
  if (listed_bytes_ > kMostListedBytes) {
    end_chunks();
    long_texts_.clear();
    listed_bytes_ = 0;
  }
  for (size_t index = 0; index < sources_.size(); ++index) {
    const Source& source = sources_[index];
    TextColumn& column = texts_[index];
    if (!source.is_text) continue;
    const bool are_few = source.has_texts() && column.form == kFew && add_to_few(column, source);
    const auto form = are_few ? kFew : source.has_texts() ? kSlow : kDecimals;
    if (form != column.form) end_chunks();
    column.form = form;
    if (form == kSlow) column.listed.resize(batches_.size());
  }
  // Hands list texts for longer than their memory stays.
  for (size_t index = 0; Source & source : sources_) {
    if (texts_[index++].form != kSlow) continue;
    const std::string_view text(source.view.text, source.view.offsets[source.entries.size()]);
    listed_bytes_ += text.size();
    if (source.are_inline) continue;
    const char* const kept = long_texts_.emplace_back(text).data();
    for (TextRef& entry : source.entries) {
      if (!entry.is_inline()) entry.low = uintptr_t(kept + (entry.data() - text.data()));
    }
  }
}

void DealingPacker::deal(const ColumnBatch& rows, std::span<const uint32_t> hands,
                         const std::function<void()>& after_step) {
  if (hands.empty()) return;
  open(rows);
  open_texts();
  for (size_t first = 0, steps = 1; first < hands.size(); ++steps) {
    const size_t most = last_key_ ? kStepRows : kFirstStepRows;
    const size_t left = hands.size() - first;
    const size_t count = left / ((left + most - 1) / most);
    for (Batch& batch : std::span(batches_).first(last_key_ ? 0 : batches_.size())) {
      batch.rows.start = last_key_at(0);
    }
    deal_step(first, hands.subspan(first, count));
    first += count;
    last_key_ = last_key_at(first - 1);
    if (steps % kStepsBetweenLooks == 0 || first == hands.size()) after_step();
  }
}

void DealingPacker::deal_step(size_t first, std::span<const uint32_t> hands) {
  using enum TextColumn::Form;
  const auto codes_at = [&](size_t index) {
    return std::span(static_cast<const uint32_t*>(sources_[index].view.values) + first,
                     hands.size());
  };
  const auto codes_of = [&](size_t index) -> const uint64_t* {
    const TextColumn& column = texts_[index];
    if (column.form != kFew) return nullptr;
    std::ranges::transform(
        codes_at(index), room_.data(),
        [numbers = column.numbers.data()](uint32_t code) { return numbers[code]; });
    return room_.data();
  };
  const bool lists = std::ranges::count(texts_, kSlow, &TextColumn::form) > 0;
  if (lists && open_rows_ > kMostListedRows) end_chunks();
  for (int attempt = 0; true; ++attempt) {
    dealer_.begin(hands.size());
    add_lanes(dealer_, first, hands.size(), codes_of);
    if (dealer_.fits()) break;
    CW_CHECK(attempt == 0);
    CW_PROBE("rows outgrew their lanes");
    dealer_.plan_lanes();
  }
  dealer_.deal(hands);
  open_rows_ += hands.size();
  for (size_t index = 0; index < sources_.size(); ++index) {
    if (texts_[index].form != kSlow) continue;
    const TextRef* const entries = sources_[index].entries.data();
    Unset<TextRef>* const listed = texts_[index].listed.data();
    // A vector would move its items one by one as it grew.
    const auto grow = [&](Unset<TextRef>& texts) {
      Unset<TextRef> larger;
      larger.reserve(std::max(kBlockRows, 4 * texts.size()));
      std::copy_n(texts.data(), texts.size(), renew(larger, texts.size()));
      texts = std::move(larger);
    };
    for (size_t row = 0; const uint32_t code : codes_at(index)) {
      Unset<TextRef>& own = listed[hands[row++]];
      if (own.size() == own.capacity()) [[unlikely]]
        grow(own);
      own.push_back(entries[code]);
      // Stores that miss the cache would otherwise wait one after another.
      __builtin_prefetch(&own.back() + kTextsAhead, 1);
    }
  }
}

void DealingPacker::add_slow_texts(Batch& batch, TextColumn& column,
                                   std::span<const TextRef> texts) {
  if (column.untried > 0 && are_short(texts)) {
    --column.untried;
    return add_entries(batch, texts, Coding::kInTurn, /*is_for_sending=*/true);
  }
  dictionary_.build(texts);
  if (hardly_repeat(texts, dictionary_)) {
    column.untried = kChunksBetweenTrials;
    return add_entries(batch, texts, Coding::kInTurn, /*is_for_sending=*/true);
  }
  add_entries(batch, dictionary_.entries, Coding::kApart, /*is_for_sending=*/true);
  room_.assign(dictionary_.codes.begin(), dictionary_.codes.end());
  writer_.begin(room_.size());
  writer_.add(room_.data());
  writer_.append(batch.rows.bytes);
}

void DealingPacker::end_chunk(size_t hand) {
  const size_t rows = dealer_.end(hand);
  if (rows == 0) return;
  Batch& batch = batches_[hand];
  batch.rows.size += rows;
  std::swap(batch.rows.bytes, dealer_.bytes_of(hand));
  batch.rows.bytes += '\0';
  for (size_t index = 0; index < sources_.size(); ++index) {
    if (!sources_[index].is_text) continue;
    TextColumn& column = texts_[index];
    if (column.form == TextColumn::Form::kFew) {
      add_entries(batch, column.few, Coding::kCodes, /*is_for_sending=*/false);
    } else if (column.form == TextColumn::Form::kSlow) {
      add_slow_texts(batch, column, column.listed[hand]);
      column.listed[hand].clear();
    } else {
      add_entries(batch, {}, Coding::kDecimals, /*is_for_sending=*/false);
    }
  }
  std::swap(batch.rows.bytes, dealer_.bytes_of(hand));
}

void DealingPacker::end_chunks() {
  for (size_t hand = 0; open_rows_ > 0 && hand < batches_.size(); ++hand) {
    end_chunk(hand);
  }
  open_rows_ = 0;
}

uint64_t DealingPacker::bytes_in(size_t hand) const {
  return rows_in(hand) * row_bytes_ + batches_[hand].rows.plain_bytes;
}

PackedRows DealingPacker::take(size_t first, size_t end) {
  Batch all;
  for (size_t hand = first; hand < end; ++hand) {
    end_chunk(hand);
    Batch own = std::exchange(batches_[hand], {{.start = last_key_.value_or(0)}});
    own.rows.bytes = std::exchange(dealer_.bytes_of(hand), {});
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
