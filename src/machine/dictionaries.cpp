#include "machine/dictionaries.h"

#include <algorithm>
#include <numeric>

#include "base/decimal_word.h"
#include "base/probe.h"
#include "base/vector_clones.h"

namespace chunkwise::codegen {
namespace {

// Text in a dictionary larger than this seldom repeats, so interning it is wasted.
constexpr uint32_t kLargeDictionary = 512;
// One this small is likely to be that of the next block too.
constexpr uint32_t kSmallDictionary = 64;
constexpr size_t kLeastRowsPerEntry = 4;
// A text that is interned by itself costs about as much as this many that are interned together.
constexpr size_t kRowsPerRead = 5;
constexpr size_t kLongBytes = 1024;
constexpr uint64_t kBlocksBetweenTrials = 32;

CW_VECTOR_CLONES size_t count_nones(const uint8_t* nulls, size_t rows) {
  uint32_t nones = 0;
  for (size_t row = 0; row < rows; ++row)
    nones += nulls[row];
  return nones;
}

bool has_repeats(const ColumnView& view, size_t rows) {
  if (view.dictionary_size <= kSmallDictionary) return true;
  const size_t texts = rows - (view.nulls != nullptr ? count_nones(view.nulls, rows) : 0);
  return texts >= kLeastRowsPerEntry * view.dictionary_size;
}

}  // namespace

Dictionaries::Dictionaries(Machine& machine, const Manifest& manifest, Frame& frame)
    : machine_(machine),
      manifest_(manifest),
      frame_(frame),
      columns_(machine.program().columns()),
      views_(machine.program().schema.columns.size()),
      dictionaries_(views_.size()),
      word_arrays_(dictionaries_.size()),
      decimal_arrays_(dictionaries_.size()),
      tables_(manifest.entry_tables.size()) {
  for (const ColumnIndex column : columns_) {
    const ColumnType type = machine.program().schema.columns[column].type;
    if (is_text(type)) text_columns_.push_back(column);
    dictionaries_[column].tag = tag_of(type);
  }
  frame.characters = machine.heap().characters();
  frame.columns = views_.data();
  frame.texts = word_arrays_.data();
  frame.decimals = decimal_arrays_.data();
}

bool Dictionaries::is_padded(ColumnIndex column, uint32_t code) const {
  const ColumnView& view = frame_.columns[column];
  return view.dictionary_size > 0 &&
         view.offsets[view.dictionary_size] - view.offsets[code + 1] >= kTextPadding;
}

std::string_view Dictionaries::entry(ColumnIndex column, uint32_t code) const {
  const ColumnView& view = frame_.columns[column];
  return view.dictionary_size > 0 ? view.entry(code) : "";
}

void Dictionaries::reset(ColumnIndex column, size_t entries) {
  Dictionary& dictionary = dictionaries_[column];
  ++dictionary.changes;
  // After all have been read at once, nothing shows how many were needed. So now and then they are
  // left to be read one by one.
  if (!dictionary.is_mostly_read) {
    dictionary.is_mostly_read =
        dictionary.reads > std::max<size_t>(dictionary.words.size() / 3, kSmallDictionary);
  } else if (dictionary.changes % kBlocksBetweenTrials == 0) {
    dictionary.is_mostly_read = false;
  }
  dictionary.is_read_by_rows = dictionary.is_read_by_rows
                                   ? dictionary.changes % kBlocksBetweenTrials != 0
                                   : dictionary.reads > dictionary.body_rows / kRowsPerRead;
  dictionary.reads = dictionary.body_rows = 0;
  dictionary.words.clear();
  dictionary.words.reserve(kSmallTableSize);
  dictionary.words.resize(entries);
  word_arrays_[column] = dictionary.words.data();
  for (size_t i = 0; i < tables_.size(); ++i) {
    if (manifest_.entry_tables[i] != column) continue;
    tables_[i].resize(1);  // What None gives is the same with any dictionary.
    tables_[i].resize(std::max(1 + entries, kSmallTableSize / 2));
    frame_.entry_tables[i] = tables_[i].data();
  }
}

void Dictionaries::begin_cursor() {
  for (const ColumnIndex column : text_columns_)
    dictionaries_[column].id = 0;
}

bool Dictionaries::begin_batch(const ColumnBatch& batch, size_t begin, size_t end) {
  dense_.choose({});
  late_ = batch.late;
  batch_size_ = batch.size;
  begin_ = begin;
  end_ = end;
  for (const ColumnIndex column : columns_)
    dictionaries_[column].is_unread = false;
  for (const ColumnIndex column :
       late_ != nullptr ? late_->late_columns() : std::span<ColumnIndex>())
    dictionaries_[column].is_unread = true;
  return std::ranges::all_of(columns_, [&](ColumnIndex column) {
    return dictionaries_[column].is_unread || take(column, batch.columns[column]);
  });
}

bool Dictionaries::read_late(std::span<const uint16_t> rows) {
  if (late_ == nullptr) return true;
  if (dense_.is_chosen()) rows = dense_.narrow(rows);
  const bool is_only_block = begin_ == 0 && end_ <= kBlockRows;
  return std::ranges::all_of(late_->late_columns(), [&](ColumnIndex column) {
    return !dictionaries_[column].is_unread ||
           take(column, late_->read_late(column, is_only_block ? rows : rows.first(0)));
  });
}

bool Dictionaries::read_late_whole(std::span<const ColumnIndex> columns) {
  return std::ranges::all_of(columns, [&](ColumnIndex column) {
    return !dictionaries_[column].is_unread ||
           take(column, late_->read_late(column, dense_.rows()));
  });
}

void Dictionaries::keep_only(std::span<const uint16_t> rows) {
  CW_PROBE("codegen.dense_block");
  dense_.choose(rows);
  for (const ColumnIndex column : columns_) {
    if (!dictionaries_[column].is_unread) make_dense(column);
  }
}

void Dictionaries::make_dense(ColumnIndex column) {
  ColumnView& view = views_[column];
  const ColumnType type = machine_.program().schema.columns[column].type;
  if (view.nulls != nullptr) view.nulls = static_cast<const uint8_t*>(dense_.gather(view.nulls, 1));
  if (type == ColumnType::kDecimal) {
    decimal_arrays_[column] =
        static_cast<const int64_t*>(dense_.gather(decimal_arrays_[column], sizeof(int64_t)));
  } else {
    view.values = dense_.gather(view.values, value_width(type));
  }
}

bool Dictionaries::take(ColumnIndex column, const ColumnView& view) try {
  dictionaries_[column].is_unread = false;
  views_[column] = view;
  if (view.decimal_words) {
    decimal_arrays_[column] = static_cast<const int64_t*>(view.values);
  } else if (is_text(machine_.program().schema.columns[column].type)) {
    take_entries(column);
  }
  if (dense_.is_chosen()) make_dense(column);
  return true;
} catch (const Raised&) {
  return false;
}

void Dictionaries::take_entries(ColumnIndex column) {
  Dictionary& dictionary = dictionaries_[column];
  const ColumnView& view = views_[column];
  if (view.dictionary_id == 0 || view.dictionary_id != dictionary.id) {
    dictionary.id = view.dictionary_id;
    // Compiled code reads a None as code 0, which an empty dictionary lacks.
    reset(column, std::max(view.dictionary_size, 1U));
    dictionary.repeats = has_repeats(view, batch_size_);
    if (dictionary.is_mostly_read && end_ - begin_ >= view.dictionary_size / 2) read_all(column);
  }
  if (dictionary.tag == Tag::kDecimal) read_decimals(column, begin_, end_);
}

void Dictionaries::read_decimals(ColumnIndex column, size_t begin, size_t end) {
  const ColumnView& view = frame_.columns[column];
  std::vector<int64_t>& words = dictionaries_[column].row_words;
  words.resize(end);
  for (size_t row = begin; row < end; ++row) {
    const bool none = view.nulls != nullptr && view.nulls[row] != 0;
    const uint32_t code = static_cast<const uint32_t*>(view.values)[row];
    words[row] = none ? decimal_word(0, 0) : read(column, code).word;
  }
  decimal_arrays_[column] = words.data();
}

void Dictionaries::prepare_sweep() {
  for (const ColumnIndex column : text_columns_) {
    machine_.heap().mark(tag_of_column(column), dictionaries_[column].words);
  }
  for (const std::vector<Cell>& table : tables_)
    machine_.heap().mark(table);
}

Cell Dictionaries::read(ColumnIndex column, uint32_t code) {
  const Tag tag = tag_of_column(column);
  int64_t& word = dictionaries_[column].words[code];
  if (word != 0) return {tag, word};
  ++dictionaries_[column].reads;
  Heap& heap = machine_.heap();
  const std::string_view text = entry(column, code);
  word =
      (tag == Tag::kStr && is_padded(column, code) ? heap.padded_str(text) : heap.text(tag, text))
          .word;
  return {tag, word};
}

std::string_view Dictionaries::padded_entry(ColumnIndex column, uint32_t code) {
  const std::string_view text = entry(column, code);
  return is_padded(column, code) ? text : text_of(machine_.heap().loose_str(text));
}

Cell Dictionaries::view(ColumnIndex column, uint32_t code) {
  const Tag tag = tag_of_column(column);
  // A box that is interned need be opened only once for a run of rows.
  const bool is_worth_interning = frame_.columns[column].dictionary_size <= kSmallDictionary ||
                                  (tag == Tag::kBytes && (dictionaries_[column].repeats ||
                                                          entry(column, code).size() > kLongBytes));
  if (is_worth_interning) return read(column, code);
  return machine_.heap().loose_view(tag, padded_entry(column, code));
}

uint32_t Dictionaries::count_padded(ColumnIndex column) const {
  uint32_t padded = views_[column].dictionary_size;
  while (padded > 0 && !is_padded(column, padded - 1)) {
    --padded;
  }
  return padded;
}

// One by one, each would wait for the cache twice.
void Dictionaries::intern(ColumnIndex column, std::span<const uint32_t> codes) {
  if (tag_of_column(column) == Tag::kDecimal) return;
  machine_.heap().intern_all(tag_of_column(column), views_[column].text, views_[column].offsets,
                             codes, dictionaries_[column].words.data());
}

void Dictionaries::read_all(ColumnIndex column) {
  codes_.resize(count_padded(column));
  std::iota(codes_.begin(), codes_.end(), 0);
  intern(column, codes_);
}

void Dictionaries::intern_for(size_t base, std::span<const uint16_t> rows) try {
  for (const ColumnIndex column : text_columns_) {
    Dictionary& dictionary = dictionaries_[column];
    const ColumnView& view = views_[column];
    dictionary.body_rows += rows.size();
    if (!dictionary.is_read_by_rows || dictionary.is_mostly_read || dictionary.is_unread ||
        dictionary.tag == Tag::kDecimal || view.dictionary_size <= kSmallDictionary) {
      continue;
    }
    CW_PROBE("codegen.interned_for_rows");
    const uint32_t padded = count_padded(column);
    codes_.clear();
    for (const size_t row : rows) {
      if (view.nulls != nullptr && view.nulls[base + row] != 0) continue;
      const uint32_t code = static_cast<const uint32_t*>(view.values)[base + row];
      if (code < padded && dictionary.words[code] == 0) codes_.push_back(code);
    }
    intern(column, codes_);
  }
} catch (const Raised&) {  // NOLINT(bugprone-empty-catch): the body meets it again, if it matters.
}

void Dictionaries::intern_if_few(ColumnIndex column) {
  if (dictionaries_[column].is_unread || dictionaries_[column].words.size() > kLargeDictionary)
    return;
  for (uint32_t code = 0; code < dictionaries_[column].words.size(); ++code)
    read(column, code);
}

Cell Dictionaries::lasting(ColumnIndex column, Cell result) {
  return !dictionaries_[column].repeats && is_loose(result) ? Cell() : machine_.heap().kept(result);
}

}  // namespace chunkwise::codegen
