#include "cli/load/row_file.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/text.h"
#include "cli/load/spellings.h"
#include "cli/load/text_file.h"
#include "server/api/json_records.h"

namespace chunkwise {
namespace {

constexpr size_t kStartBytes = 256 << 10;
constexpr size_t kBlockLines = 400'000;
constexpr size_t kMostRowBytes = 48 << 20;

bool is_totals_label(std::string_view text) {
  if (text.ends_with(':')) text.remove_suffix(1);
  for (const char* word :
       {"total", "totals", "subtotal", "grand total", "sum", "summe", "gesamt"}) {
    if (absl::EqualsIgnoreCase({text.data(), text.size()}, word)) return true;
  }
  return false;
}

bool is_blank(std::string_view field) {
  return trim(field).empty();
}

// One thread reads the file for all the others. std::count does not use vector instructions well.
size_t count_of(char wanted, std::string_view text) {
  size_t count = 0;
  for (size_t at = text.find(wanted); at != text.npos; at = text.find(wanted, at + 1)) {
    ++count;
  }
  return count;
}

}  // namespace

RowFile::RowFile(std::filesystem::path path, const LoadOptions& options,
                 const std::vector<std::string>& key, ColumnNames& names)
    : path_(std::move(path)), options_(options) {
  try {
    Bytes start;
    TextFile(path_, options.encoding).read(start);
    const size_t first = start.find_first_not_of(" \t\r\n");
    const bool named_json = absl::StrContains(path_.filename().string(), "json");
    const size_t second = start.find_first_not_of(" \t\r\n", first + 1);
    const bool has_objects = second != Bytes::npos && start[second] == '{';
    if (first != Bytes::npos &&
        (start[first] == '{' || (start[first] == '[' && (named_json || has_objects)))) {
      format_ = start[first] == '{' ? Format::kJsonLines : Format::kJsonArray;
      names_ = names;
      return;
    }
    start.resize(std::min(start.size(), start.find('\n', kStartBytes)));
    if (start.find("\n{\"") != Bytes::npos &&
        absl::StrContains(path_.extension().string(), "json")) {
      throw LineError(1 + count_of('\n', std::string_view(start).substr(0, first)),
                      "it does not start with '{', as each line of JSON Lines must; remove it");
    }
    header_ = find_header(start, key, options);
    if (options.quotes.empty() && header_.fields.size() > 1) {
      header_.dialect.width = header_.fields.size();
    }
    name_columns(key, names);
  } catch (const Error& error) {
    throw blame(error);
  }
}

void RowFile::name_columns(const std::vector<std::string>& key, ColumnNames& names) {
  std::vector<std::string>& fields = header_.fields;
  while (!fields.empty() && is_blank(fields.back())) {
    fields.pop_back();
  }
  // A header that is good as it stands, and that the user spells the same way, is left alone.
  const bool keep_case =
      std::ranges::all_of(fields, is_column_name) &&
      std::ranges::all_of(key, [&](const auto& name) { return std::ranges::count(fields, name); });
  for (const std::string& field : fields) {
    headings_.emplace_back(trim(field));
    std::string name = names.resolve(field, keep_case);
    if (name.empty()) name = fmt::format("column_{}", columns_.size() + 1);
    if (is_ignored(name)) name.clear();
    if (!name.empty() && std::ranges::count(columns_, name) > 0) {
      throw LineError(header_.line,
                      fmt::format("two columns would be called '{}'; rename one", name));
    }
    columns_.push_back(std::move(name));
  }
  for (const std::string& name : columns_) {
    if (!name.empty()) names.add_known(name);
  }
}

bool RowFile::is_ignored(const std::string& name) const {
  return std::ranges::count(options_.ignored, fold_name(name), fold_name) > 0;
}

std::vector<std::string> RowFile::renamed() const {
  std::vector<std::string> changes;
  for (size_t i = 0; i < columns_.size(); ++i) {
    if (columns_[i].empty() || columns_[i] == header_.fields[i]) continue;
    changes.push_back(fmt::format("\"{}\" as {}", header_.fields[i], columns_[i]));
  }
  return changes;
}

void RowFile::for_each_block(size_t block_bytes, const std::function<void(TextBlock)>& take) const {
  TextFile file(path_, options_.encoding);
  const char newline = header_.dialect.newline;
  Bytes text;
  uint64_t line = 1;
  size_t lines = 0;
  for (bool more = true; more;) {
    const size_t before = text.size();
    text.reserve(block_bytes + block_bytes / 4);
    try {
      more = file.read(text);
    } catch (const Error& error) {
      throw blame(error);
    }
    lines += count_of(newline, std::string_view(text).substr(before));
    if (more && text.size() < block_bytes && lines < kBlockLines) continue;
    const size_t end = more ? end_of_block(text) : text.size();
    if (end == 0) continue;
    Bytes rest = text.substr(end);
    text.resize(end);
    const size_t taken = lines - count_of(newline, rest);
    take({std::exchange(text, std::move(rest)), line, taken + (more ? 0 : 1)});
    line += taken;
    lines -= taken;
  }
}

// After the last newline that is outside quotes; 0 if there is none yet.
size_t RowFile::end_of_block(std::string_view text) const {
  if (format_ == Format::kJsonArray) return 0;
  const bool quoting = format_ == Format::kDelimited && header_.dialect.quoting;
  bool quoted = quoting && count_of('"', text) % 2 != 0;
  for (size_t end = text.size(); end > 0; --end) {
    if (text[end - 1] == header_.dialect.newline && !quoted) return end;
    if (quoting && text[end - 1] == '"') quoted = !quoted;
  }
  if (text.size() < kMostRowBytes) return 0;
  // A quote is out of place, and the parser will say where.
  if (const size_t last = text.rfind(header_.dialect.newline); last != text.npos) return last + 1;
  throw blame({ErrorCode::kInvalidInput, "a line has over {} MiB", kMostRowBytes >> 20});
}

uint64_t RowFile::read(const TextBlock& block, const LineSink& sink) const {
  if (format_ == Format::kDelimited) return read_delimited(block, sink);
  read_json(block, sink);
  return 0;
}

// Files that were joined each bring a header. Under another one, values would land in the wrong
// columns. A file of one column may well hold that column's name.
bool RowFile::is_header_again(Fields fields) const {
  const auto bare = [](std::string_view field) {
    if (field.starts_with(kByteOrderMark)) field.remove_prefix(kByteOrderMark.size());
    return trim(field);
  };
  const auto is_name = [&](std::string_view field) {
    field = bare(field);
    return !field.empty() && std::ranges::any_of(headings_, [&](const std::string& name) {
      return name.size() == field.size() &&
             absl::EqualsIgnoreCase(name, {field.data(), field.size()});
    });
  };
  const size_t width = headings_.size();
  if (fields.size() < 2 || width < 2 || !(is_name(fields[0]) || is_name(fields[1]))) return false;
  if (fields.size() >= width && std::ranges::all_of(fields.subspan(width), is_blank) &&
      std::ranges::equal(fields.first(width), headings_, {}, bare)) {
    return true;
  }
  std::set<std::string_view> names;
  std::ranges::copy_if(fields, std::inserter(names, names.end()), [&](std::string_view field) {
    return is_name(field) && !is_digit(bare(field).front());
  });
  if (2 * names.size() <= width) return false;
  throw Error(ErrorCode::kInvalidInput,
              "this looks like a second header, unlike the first; save each table in a file of "
              "its own, and load them together");
}

bool RowFile::is_left_out(Fields fields) const {
  if (is_header_again(fields)) return true;
  const std::string_view label = trim(*std::ranges::find_if_not(fields, is_blank));
  if (label.size() > 12 || label.front() < 'A' || !is_totals_label(label)) return false;
  const bool full = fields.size() >= columns_.size() &&
                    std::ranges::none_of(fields.first(columns_.size()), is_blank);
  if (!options_.totals.empty()) return options_.totals == "skip";
  if (full) return false;
  throw Error(ErrorCode::kInvalidInput,
              "this looks like a row of totals; say --totals skip, or --totals load");
}

uint64_t RowFile::read_delimited(const TextBlock& block, const LineSink& sink) const {
  // Titles need not be well-formed.
  std::string_view text = block.text;
  uint64_t first_line = block.first_line;
  for (; first_line < header_.line; ++first_line) {
    text.remove_prefix(text.find(header_.dialect.newline) + 1);
  }
  uint64_t left_out = 0;
  std::vector<Cell> cells;
  read_csv_rows(text, first_line, header_.dialect, true, [&](Fields fields, uint64_t line) {
    if (line == header_.line) return;
    if (is_left_out(fields)) return void(++left_out);
    if (fields.size() < columns_.size() ||
        !std::ranges::all_of(fields.subspan(columns_.size()), is_blank)) {
      throw Error(ErrorCode::kInvalidInput, "the row has {} fields, but the header has {}",
                  fields.size(), columns_.size());
    }
    cells.clear();
    for (size_t i = 0; i < columns_.size(); ++i) {
      if (!columns_[i].empty()) cells.push_back({columns_[i], Cell::Kind::kBare, fields[i]});
    }
    sink(cells, line);
  });
  return left_out;
}

void RowFile::read_json(const TextBlock& block, const LineSink& sink) const {
  std::map<std::string, std::string, std::less<>> resolved;
  const auto name_of_member = [&](std::string_view member) -> const std::string& {
    if (const auto found = resolved.find(member); found != resolved.end()) return found->second;
    std::string name = names_.resolve(member, true);
    if (name.empty()) throw Error(ErrorCode::kInvalidInput, "'{}' cannot name a column", member);
    return resolved[std::string(member)] = is_ignored(name) ? "" : std::move(name);
  };
  JsonRowReader reader;
  std::vector<Cell> cells;
  uint64_t line = 1;  // In an array, the record's number.
  const RowSink take = [&](Row row) {
    cells.clear();
    for (const Cell& cell : row) {
      if (!cell.column) throw Error(ErrorCode::kInvalidInput, "a record must be a JSON object");
      const std::string& name = name_of_member(*cell.column);
      if (!name.empty()) cells.push_back({name, cell.kind, cell.text});
    }
    sink(cells, line);
    if (format_ == Format::kJsonArray) ++line;
  };
  try {
    if (format_ == Format::kJsonArray) return reader.read(block.text, take);
    for_each_line(block.text, block.first_line, '\n', [&](std::string_view text, uint64_t number) {
      line = number;
      const size_t last = text.find_last_not_of(" \t\r\n");
      if (last != text.npos && among(text.substr(last, 1), {"{", "[", ","})) {
        throw Error(ErrorCode::kInvalidInput,
                    "it ends in '{}', so it is not one whole JSON object; put each record on a "
                    "line of its own, or all of them in one array",
                    text[last]);
      }
      reader.read(text, take);
    });
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kInvalidInput) throw;
    if (format_ == Format::kJsonLines) throw LineError(line, error.what());
    throw Error(error.code(), "record {}: {}", line, error.what());
  }
}

Error RowFile::blame(const Error& error) const {
  if (error.code() != ErrorCode::kInvalidInput) return error;
  const bool has_line = dynamic_cast<const LineError*>(&error) != nullptr;
  return {error.code(), "{}{} {}", path_.string(), has_line ? "," : ":", error.what()};
}

}  // namespace chunkwise
