#include "base/schema.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <set>

#include "base/error.h"
#include "base/text.h"

namespace chunkwise {
namespace {

constexpr std::array<std::string_view, 7> kTypeNames = {"int",   "float",     "str",    "bool",
                                                        "bytes", "timestamp", "decimal"};

// `t.class` is a syntax error, so no job could read such a column.
constexpr std::array<std::string_view, 35> kPythonKeywords = {
    "False", "None",     "True",  "and",    "as",   "assert", "async",  "await",    "break",
    "class", "continue", "def",   "del",    "elif", "else",   "except", "finally",  "for",
    "from",  "global",   "if",    "import", "in",   "is",     "lambda", "nonlocal", "not",
    "or",    "pass",     "raise", "return", "try",  "while",  "with",   "yield"};

bool is_letter(char c) {
  return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || static_cast<uint8_t>(c) >= 0x80;
}

bool is_word_character(char c) {
  return is_letter(c) || is_digit(c) || c == '_';
}

void check_name_text(std::string_view what, std::string_view name) {
  if (name.empty() || name.size() > kMaxNameBytes || !is_utf8(name)) {
    throw Error(ErrorCode::kInvalidInput, "a {} name must be 1 to {} bytes of UTF-8", what,
                kMaxNameBytes);
  }
}

void validate_column(const Column& column) {
  const std::string& name = column.name;
  check_name_text("column", name);
  if (!is_letter(name.front()) || !std::ranges::all_of(name, is_word_character)) {
    throw Error(ErrorCode::kInvalidInput,
                "column '{}' cannot be read as an attribute: start its name with a letter and use "
                "only letters, digits and '_'",
                name);
  }
  if (std::ranges::find(kPythonKeywords, name) != kPythonKeywords.end()) {
    throw Error(ErrorCode::kInvalidInput, "column '{0}' is a Python keyword; name it '{0}_'", name);
  }
  if (static_cast<size_t>(column.type) >= kTypeNames.size()) {
    throw Error(ErrorCode::kInvalidInput, "column '{}' has an unknown type", name);
  }
}

void validate_key(const Schema& schema) {
  if (schema.key.empty() || schema.key.size() > kMaxKeyColumns) {
    throw Error(ErrorCode::kInvalidInput, "a key needs 1 to {} columns, not {}", kMaxKeyColumns,
                schema.key.size());
  }
  std::set<ColumnIndex> seen;
  for (const ColumnIndex index : schema.key) {
    if (index >= schema.columns.size()) {
      throw Error(ErrorCode::kInvalidInput, "the key names a column that the table lacks");
    }
    const Column& column = schema.columns[index];
    if (!seen.insert(index).second) {
      throw Error(ErrorCode::kInvalidInput, "the key names column '{}' twice", column.name);
    }
    if (column.nullable) {
      throw Error(ErrorCode::kInvalidInput, "key column '{}' cannot allow None; make it '{}'",
                  column.name, name_of(column.type));
    }
  }
}

}  // namespace

std::string_view name_of(ColumnType type) {
  constexpr std::array<std::string_view, 3> kScratchNames = {"datetime", "date", "timedelta"};
  const auto index = static_cast<size_t>(type);
  return index < kTypeNames.size() ? kTypeNames[index]
                                   : kScratchNames.at(index - kTypeNames.size());
}

Column Column::parse(std::string name, std::string_view type) {
  const bool nullable = type.ends_with('?');
  const auto* found = std::ranges::find(kTypeNames, type.substr(0, type.size() - nullable));
  if (found == kTypeNames.end()) {
    throw Error(ErrorCode::kInvalidInput,
                "column '{}' has the unknown type '{}'; use one of {}, with a trailing '?' to "
                "allow None",
                name, type, fmt::join(kTypeNames, ", "));
  }
  return {std::move(name), static_cast<ColumnType>(found - kTypeNames.begin()), nullable};
}

std::string Column::type_name() const {
  return fmt::format("{}{}", name_of(type), nullable ? "?" : "");
}

ColumnIndex Schema::index_of(std::string_view name) const {
  if (const auto index = find(name)) return *index;
  std::vector<std::string_view> names;
  names.reserve(columns.size());
  for (const Column& column : columns) {
    names.push_back(column.name);
  }
  throw Error(ErrorCode::kInvalidInput, "unknown column '{}'; the columns are {}", name,
              fmt::join(names, ", "));
}

std::vector<ColumnIndex> Schema::all_columns() const {
  std::vector<ColumnIndex> indexes(columns.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

Schema Schema::make(std::vector<Column> columns, const std::vector<std::string>& key) {
  Schema schema{.columns = std::move(columns)};
  for (const std::string& name : key) {
    schema.key.push_back(schema.index_of(name));
  }
  schema.validate();
  return schema;
}

void Schema::validate() const {
  if (columns.empty() || columns.size() > kMaxColumns) {
    throw Error(ErrorCode::kInvalidInput, "a table needs 1 to {} columns, not {}", kMaxColumns,
                columns.size());
  }
  std::set<std::string_view> names;
  for (const Column& column : columns) {
    validate_column(column);
    if (column.is_hashed) throw Error(ErrorCode::kInvalidInput, "a table's column is malformed");
    if (!names.insert(column.name).second) {
      throw Error(ErrorCode::kInvalidInput, "column '{}' appears twice", column.name);
    }
  }
  validate_key(*this);
}

void validate_table_name(std::string_view name) {
  check_name_text("table", name);
  const auto allowed = [](char c) { return is_word_character(c) || c == '-' || c == '.'; };
  if (!is_word_character(name.front()) || !std::ranges::all_of(name, allowed)) {
    throw Error(ErrorCode::kInvalidInput,
                "'{}' is not a table name: use letters, digits, '_', and after the first "
                "character '-' and '.'",
                name);
  }
}

}  // namespace chunkwise
