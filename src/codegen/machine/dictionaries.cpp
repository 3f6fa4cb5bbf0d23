#include "codegen/machine/dictionaries.h"

#include <algorithm>

#include "base/decimal_word.h"

namespace chunkwise::codegen {
namespace {

// Text in a dictionary larger than this seldom repeats, so interning it is wasted.
constexpr uint32_t kLargeDictionary = 512;

// Whether its builtins only read the text, and neither keep its address nor compare it.
bool reads_only_bytes(const Instruction& operation, std::span<const Cell> arguments, size_t field) {
  if (operation.op == Op::kCompare) return operation.name == "in" && field == 1;
  if (operation.op == Op::kCallLibrary) return operation.name == "builtins.len";
  const bool matches = operation.name == "search" || operation.name.ends_with("match");
  return (operation.op == Op::kCallMethod || operation.op == Op::kGetItem) && field == 0 &&
         !matches &&
         std::ranges::none_of(arguments, [](Cell cell) { return is(cell, Tag::kFailed); });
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
    if (is_text(machine.program().schema.columns[column].type)) text_columns_.push_back(column);
  }
  frame.texts = word_arrays_.data();
  frame.decimals = decimal_arrays_.data();
}

Tag Dictionaries::tag_of_column(ColumnIndex column) const {
  return tag_of(machine_.program().schema.columns[column].type);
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
  if (word == 0) {
    const ColumnView& view = frame_.columns[column];
    word = machine_.heap().text(tag, view.dictionary_size > 0 ? view.entry(code) : "").word;
  }
  return {tag, word};
}

void Dictionaries::intern_if_few(ColumnIndex column) {
  const size_t entries = dictionaries_[column].words.size();
  for (uint32_t code = 0; code < entries && entries <= kLargeDictionary; ++code)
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
  for (uint32_t code = 0; code < view.dictionary_size; ++code) {
    if (view.entry(code) != atom_of(text).text) continue;
    codes = codes.first == Codes::kNoCode ? Codes{code}
                                          : Codes{codes.first, std::min(codes.second, code), code};
  }
  return searches.emplace_back(text, codes).second;
}

Cell Dictionaries::apply_in_place(const EntryTablePlan& plan, std::string_view text,
                                  std::span<Cell> arguments) {
  const Instruction& operation = manifest_.operations[plan.operation];
  if (!reads_only_bytes(operation, arguments, plan.argument)) return kDeclined;
  Atom view;
  view.text = text;
  // Counting characters takes a pass over the text, which these do not need.
  const bool by_bytes = operation.op == Op::kCompare || operation.name.ends_with("with") ||
                        (operation.name == "split" && arguments.size() > 1);
  view.size = by_bytes ? -1 : count_code_points(text);
  arguments[plan.argument] = cell_of(Tag::kStr, view);
  return machine_.apply_builtin(plan.operation, arguments);
}

Cell Dictionaries::apply(size_t table, uint32_t code, std::span<Cell> arguments) {
  const EntryTablePlan& plan = manifest_.entry_tables[table];
  const ColumnView& view = frame_.columns[plan.column];
  Cell result = kDeclined;
  if (view.dictionary_size > kLargeDictionary && tag_of_column(plan.column) == Tag::kStr) {
    result = apply_in_place(plan, view.entry(code), arguments);
  }
  if (!result.bound()) {
    arguments[plan.argument] = read(plan.column, code);
    result = machine_.apply(plan.operation, arguments);
  }
  // A container that is made for one record must not be seen by another. One that is looked up is
  // a constant.
  const Instruction& operation = manifest_.operations[plan.operation];
  const bool looked_up =
      is(arguments[0], kDicts) && (operation.op == Op::kGetItem || operation.name == "get");
  if (looked_up || !is(result, kCompounds)) tables_[table][code] = result;
  return result;
}

}  // namespace chunkwise::codegen
