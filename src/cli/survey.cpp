#include "cli/survey.h"

#include <algorithm>

#include "base/error.h"
#include "base/key.h"
#include "base/text.h"

namespace chunkwise {
namespace {

using Kind = Cell::Kind;

constexpr size_t kSampleRows = 20'000;
// Every whole number of this many digits is a float exactly.
constexpr size_t kExactFloatDigits = 15;

// Whether the text is more likely a number than an identifier or a word.
bool reads_as_number(std::string_view text, ColumnType type) {
  if (text.starts_with('-')) text.remove_prefix(1);
  if (text.size() > 1 && text[0] == '0' && is_digit(text[1])) return false;
  const bool whole = std::ranges::all_of(text, is_digit);
  return type == ColumnType::kInt || !whole || text.size() <= kExactFloatDigits;
}

bool suggests(const Cell& cell, ColumnType type) {
  switch (type) {
    case ColumnType::kInt:
    case ColumnType::kFloat:
      return cell.kind != Kind::kString && reads_as_number(cell.text, type);
    case ColumnType::kBool:
      return cell.text.size() > 1;
    case ColumnType::kTimestamp:
      return cell.kind == Kind::kBare && cell.text.find(':') != std::string_view::npos;
    default:
      return true;
  }
}

}  // namespace

void Survey::add(Row row) {
  for (size_t place = 0; place < row.size(); ++place) {
    const Cell& cell = row[place];
    if (!cell.column) throw Error(ErrorCode::kInvalidInput, "a record must be a JSON object");
    Guess& guess = guess_for(*cell.column, place);
    if (cell.kind == Kind::kNull) continue;
    if (cell.kind == Kind::kBare && cell.text.empty()) {
      ++guess.empty_fields;
      continue;
    }
    ++guess.values;
    // Bad UTF-8 is left for the reading itself, which can name its line.
    std::erase_if(guess.possible, [&](ColumnType type) {
      if (type == ColumnType::kStr) return cell.kind != Kind::kBare && cell.kind != Kind::kString;
      return !suggests(cell, type) || !parse_cell(cell, type, scratch_);
    });
  }
  ++rows_;
  sample(row);
}

std::vector<Column> Survey::columns(const std::map<std::string, std::string>& types) const {
  for (const auto& [name, type] : types) {
    if (std::ranges::count(guesses_, name, &Guess::name) > 0) continue;
    throw Error(ErrorCode::kInvalidInput, "--type names the column '{}', which the files lack",
                name);
  }
  std::vector<Column> columns;
  for (const Guess& guess : guesses_) {
    if (const auto chosen = types.find(guess.name); chosen != types.end()) {
      columns.push_back(Column::parse(guess.name, chosen->second));
      continue;
    }
    if (guess.possible.empty()) {
      throw Error(ErrorCode::kInvalidInput,
                  "no one type fits all values of column '{0}'; choose one with --type {0}=TYPE",
                  guess.name);
    }
    const ColumnType type = guess.values == 0 ? ColumnType::kStr : guess.possible.front();
    const uint64_t present = guess.values + (type == ColumnType::kStr ? guess.empty_fields : 0);
    columns.push_back({guess.name, type, present < rows_});
  }
  return columns;
}

RecordBatch Survey::sample_keys(const Schema& schema) const {
  RecordBuilder keys(schema, schema.key);
  Bytes scratch;
  for (const std::vector<OwnedCell>& row : sample_) {
    std::vector<Cell> key;
    for (const ColumnIndex index : schema.key) {
      const Column& column = schema.columns[index];
      const auto owned = std::ranges::find(row, column.name, &OwnedCell::column);
      if (owned == row.end()) break;
      const Cell cell{column.name, owned->kind, owned->text};
      if (parse_cell(cell, column.type, scratch)) key.push_back(cell);
    }
    if (key.size() == schema.key.size()) keys.add(key);
  }
  return keys.take();
}

Survey::Guess& Survey::guess_for(std::string_view name, size_t place_in_row) {
  if (place_in_row < guesses_.size() && guesses_[place_in_row].name == name)
    return guesses_[place_in_row];
  const auto known = std::ranges::find(guesses_, name, &Guess::name);
  if (known != guesses_.end()) return *known;
  if (guesses_.size() == kMaxColumns) {
    throw Error(ErrorCode::kInvalidInput, "there are over {} columns", kMaxColumns);
  }
  return guesses_.emplace_back(Guess{std::string(name),
                                     {ColumnType::kInt, ColumnType::kFloat, ColumnType::kBool,
                                      ColumnType::kTimestamp, ColumnType::kStr}});
}

// Reservoir sampling.
void Survey::sample(Row row) {
  const uint64_t slot = rows_ <= kSampleRows ? rows_ - 1 : random_.below(rows_);
  if (slot >= kSampleRows) return;
  sample_.resize(std::max<size_t>(sample_.size(), slot + 1));
  sample_[slot].clear();
  for (const Cell& cell : row) {
    sample_[slot].push_back(
        {std::string(*cell.column), cell.kind, std::string(cell.text.substr(0, kMaxKeyBytes))});
  }
}

}  // namespace chunkwise
