#include "cli/load/header.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "base/text.h"
#include "cli/load/spellings.h"

namespace chunkwise {
namespace {

constexpr size_t kRowsConsidered = 50;

// One row of the file under one delimiter, as it would be if it were the header.
struct Candidate {
  Header header;
  bool names_key = false;
  size_t rows_as_wide = 0;
  bool mostly_named = false;

  // Without a key to go by, the first full row that is as wide as most.
  auto score() const {
    const size_t width = header.fields.size();
    return std::tuple(names_key, names_key ? width : 0, width > 1 && mostly_named, rows_as_wide);
  }
};

std::string delimiters_to_try(const LoadOptions& options) {
  if (options.delimiter.empty()) return ",;\t|";
  if (options.delimiter == "tab" || options.delimiter == "\\t") return "\t";
  if (options.delimiter.size() == 1 && options.delimiter != "\"") return options.delimiter;
  throw Error(ErrorCode::kInvalidInput, "--delimiter takes one character, or tab");
}

bool names_all(const std::vector<std::string>& fields, const std::vector<std::string>& key) {
  std::vector<std::string> folded(fields.size());
  std::ranges::transform(fields, folded.begin(), fold_name);
  return !key.empty() && std::ranges::all_of(key, [&](const std::string& name) {
    return std::ranges::count(folded, fold_name(name)) > 0;
  });
}

void add_candidates(std::vector<Candidate>& all, std::string_view start, Dialect dialect,
                    const std::vector<std::string>& key) {
  std::vector<Candidate> rows;
  std::map<size_t, size_t> widths;
  read_csv_rows(start, 1, dialect, false, [&](Fields fields, uint64_t line) {
    if (rows.size() == kRowsConsidered) return;
    Candidate row{{dialect, {fields.begin(), fields.end()}, line, rows.size()}};
    const auto named = std::ranges::count_if(fields, [](auto text) { return !trim(text).empty(); });
    row.mostly_named = 2 * static_cast<size_t>(named) > fields.size();
    row.names_key = names_all(row.header.fields, key);
    row.header.dialect.padded =
        fields.size() > 1 &&
        std::ranges::all_of(fields.subspan(1), [](auto text) { return text.starts_with(' '); });
    ++widths[fields.size()];
    rows.push_back(std::move(row));
  });
  for (Candidate& row : rows) {
    row.rows_as_wide = widths[row.header.fields.size()];
    all.push_back(std::move(row));
  }
}

}  // namespace

std::string ColumnNames::resolve(std::string_view header, bool keep_case) const {
  if (std::ranges::count(known_, header) > 0) return std::string(header);
  const std::string clean = clean_name(header);
  if (std::ranges::count(known_, clean) > 0 && !keep_case) return clean;
  const auto alike = std::ranges::find(known_, fold_name(header), fold_name);
  if (alike != known_.end()) return *alike;
  return keep_case && is_column_name(std::string(header)) ? std::string(header) : clean;
}

Header find_header(std::string_view start, const std::vector<std::string>& key,
                   const LoadOptions& options) {
  const bool old_mac = start.find('\n') == start.npos && start.find('\r') != start.npos;
  std::vector<Candidate> rows;
  for (const char delimiter : delimiters_to_try(options)) {
    add_candidates(rows, start, {delimiter, old_mac ? '\r' : '\n'}, key);
  }
  if (rows.empty()) return {};
  if (!options.columns.empty()) {
    const auto fitting = std::ranges::max_element(rows, {}, [&](const Candidate& row) {
      return row.header.fields.size() == options.columns.size() ? row.rows_as_wide : 0;
    });
    return {fitting->header.dialect, options.columns};
  }
  const Candidate& best = *std::ranges::max_element(rows, {}, &Candidate::score);
  const std::string shown = fmt::format("{}", fmt::join(best.header.fields, ", "));
  if (!is_utf8(shown) || shown.find('\0') != shown.npos) {
    throw LineError(best.header.line,
                    "the text is not UTF-8; name its encoding, as in --encoding windows-1252");
  }
  if (best.names_key || key.empty()) return best.header;
  throw LineError(best.header.line,
                  fmt::format("no header names the key ({}); this line has: {:.300}. If the file "
                              "has no header, name its columns with --columns",
                              fmt::join(key, ", "), shown));
}

}  // namespace chunkwise
