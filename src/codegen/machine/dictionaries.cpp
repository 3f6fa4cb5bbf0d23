#include "codegen/machine/dictionaries.h"

#include <algorithm>

#include "base/decimal_word.h"
#include "base/vector_clones.h"

namespace chunkwise::codegen {
namespace {

// Text in a dictionary larger than this seldom repeats, so interning it is wasted.
constexpr uint32_t kLargeDictionary = 512;

CW_VECTOR_CLONES bool has_empty_entry(const uint32_t* offsets, size_t entries) {
  uint32_t least = 1;
  for (size_t code = 0; code < entries; ++code)
    least = std::min(least, offsets[code + 1] - offsets[code]);
  return least == 0;
}

}  // namespace

Dictionaries::Dictionaries(Machine& machine, const Manifest& manifest, Frame& frame)
    : machine_(machine),
      manifest_(manifest),
      frame_(frame),
      dictionaries_(machine.program().schema.columns.size()),
      word_arrays_(dictionaries_.size()),
      decimal_arrays_(dictionaries_.size()),
      tables_(manifest.entry_tables.size()) {
  for (const ColumnIndex column : machine.program().columns()) {
    const ColumnType type = machine.program().schema.columns[column].type;
    if (is_text(type)) text_columns_.push_back(column);
    dictionaries_[column].tag = tag_of(type);
  }
  frame.characters = machine.heap().characters();
  frame.texts = word_arrays_.data();
  frame.decimals = decimal_arrays_.data();
}

Tag Dictionaries::tag_of_column(ColumnIndex column) const {
  return dictionaries_[column].tag;
}

bool Dictionaries::is_large(ColumnIndex column) const {
  return frame_.columns[column].dictionary_size > kLargeDictionary;
}

std::string_view Dictionaries::entry(ColumnIndex column, uint32_t code) const {
  const ColumnView& view = frame_.columns[column];
  return view.dictionary_size > 0 ? view.entry(code) : "";
}

void Dictionaries::reset(ColumnIndex column, size_t entries) {
  Dictionary& dictionary = dictionaries_[column];
  ++dictionary.changes;
  dictionary.words.assign(entries, 0);
  dictionary.searches.clear();
  word_arrays_[column] = dictionary.words.data();
  for (size_t i = 0; i < tables_.size(); ++i) {
    if (manifest_.entry_tables[i].column != column) continue;
    tables_[i].assign(entries, Cell());
    frame_.entry_tables[i] = tables_[i].data();
  }
}

void Dictionaries::begin_cursor() {
  for (const ColumnIndex column : text_columns_)
    dictionaries_[column].id = 0;
}

void Dictionaries::begin_batch(const ColumnBatch& batch, size_t begin, size_t end) {
  frame_.columns = batch.columns.data();
  for (const ColumnIndex column : text_columns_) {
    const ColumnView& view = batch.columns[column];
    if (view.decimal_words) {
      decimal_arrays_[column] = static_cast<const int64_t*>(view.values);
      continue;
    }
    if (view.dictionary_id == 0 || view.dictionary_id != dictionaries_[column].id) {
      dictionaries_[column].id = view.dictionary_id;
      // Compiled code reads a None as code 0, which an empty dictionary lacks.
      reset(column, std::max(view.dictionary_size, 1U));
    }
    if (tag_of_column(column) == Tag::kDecimal) read_decimals(column, begin, end);
  }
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
    dictionaries_[column].searches.clear();
  }
  for (const std::vector<Cell>& table : tables_)
    machine_.heap().mark(table);
}

Cell Dictionaries::read(ColumnIndex column, uint32_t code) {
  const Tag tag = tag_of_column(column);
  int64_t& word = dictionaries_[column].words[code];
  if (word == 0) word = machine_.heap().text(tag, entry(column, code)).word;
  return {tag, word};
}

Cell Dictionaries::view(ColumnIndex column, uint32_t code) {
  if (!is_large(column) || tag_of_column(column) != Tag::kStr) return read(column, code);
  Heap& heap = machine_.heap();
  Viewed& last = dictionaries_[column].viewed;
  if (last.code != code || last.drops != heap.drops())
    last = {code, heap.drops(), heap.loose_str(entry(column, code))};
  return last.cell;
}

void Dictionaries::intern_if_few(ColumnIndex column) {
  if (is_large(column)) return;
  for (uint32_t code = 0; code < dictionaries_[column].words.size(); ++code)
    read(column, code);
}

Codes Dictionaries::codes_of(ColumnIndex column, Cell text) {
  Codes codes;
  if (text.tag != tag_of_column(column)) return codes;
  auto& searches = dictionaries_[column].searches;
  for (const auto& [sought, found] : searches) {
    if (sought == text) return found;
  }
  const ColumnView& view = frame_.columns[column];
  const std::string_view wanted = text_of(text);
  if (wanted.empty() && !has_empty_entry(view.offsets, view.dictionary_size))
    return searches.emplace_back(text, codes).second;
  for (uint32_t code = 0; code < view.dictionary_size; ++code) {
    if (view.offsets[code + 1] - view.offsets[code] != wanted.size()) continue;
    // Ids tend to differ at their ends.
    const std::string_view other = entry(column, code);
    if ((!wanted.empty() && other.back() != wanted.back()) || other != wanted) continue;
    codes = codes.first == Codes::kNoCode ? Codes{code}
                                          : Codes{codes.first, std::min(codes.second, code), code};
  }
  return searches.emplace_back(text, codes).second;
}

Cell Dictionaries::apply(size_t table, uint32_t code, std::span<Cell> arguments) {
  const EntryTablePlan& plan = manifest_.entry_tables[table];
  arguments[plan.argument] = plan.reads_text ? view(plan.column, code) : read(plan.column, code);
  Cell result = plan.reads_text ? machine_.apply_to_text(plan.operation, arguments)
                                : machine_.apply(plan.operation, arguments);
  if (is_loose(result)) {
    if (is_large(plan.column)) return result;
    result = machine_.heap().kept(result);
  }
  // A container that is made for one record must not be seen by another. One that is looked up is
  // a constant.
  const auto is_looked_up = [&] {
    const Instruction& operation = manifest_.operations[plan.operation];
    return is(arguments[0], kDicts) && (operation.op == Op::kGetItem || operation.name == "get");
  };
  if (!is(result, kCompounds - Tag::kMatch) || is_looked_up()) tables_[table][code] = result;
  return result;
}

}  // namespace chunkwise::codegen
