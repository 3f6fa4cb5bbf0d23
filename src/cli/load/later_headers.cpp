#include "cli/load/later_headers.h"

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "cli/load/spellings.h"

namespace chunkwise {
namespace {

bool is_marked_as_text(std::string_view field) {
  return field.starts_with("=\"");
}

}  // namespace

LaterHeaders::LaterHeaders(Header header, const std::vector<std::string>& key, std::string option)
    : header_(std::move(header)), option_(std::move(option)) {
  std::ranges::transform(key, std::back_inserter(key_), fold_name);
  for (size_t place = 0; place < header_.fields.size(); ++place) {
    const std::string& heading = header_.fields[place];
    has_years_ |= is_value(heading);
    names_.add(heading);
    if (std::ranges::count(key_, fold_name(heading)) > 0) key_places_.push_back(place);
  }
}

bool LaterHeaders::is_left_out(const CsvRow& row, uint64_t& lone_line) const {
  const uint64_t title_line = std::exchange(lone_line, 0);
  if (is_repeat(row.fields)) {
    if (title_line == 0) return true;
    throw LineError(title_line,
                    "this looks like the title of a second table; save each table in a file of its "
                    "own, and load them together, or say --second-header load if it is a record");
  }
  if (option_ == "load") return false;
  // A spreadsheet pads a title to the table's width, so in joined files it would fit.
  if (!header_.titles.empty() && row.fields.size() > 1 &&
      std::ranges::all_of(row.fields.subspan(1), is_blank)) {
    if (std::ranges::count(header_.titles, row.fields[0]) > 0) return true;
    if (header_.fields.size() > 1) lone_line = row.line;
  }
  const bool is_first = row.line == header_.first_row;
  if (is_first && (continues_header(row.fields) || begins_a_table(row))) {
    if (option_ == "skip") return true;
    throw Error(ErrorCode::kInvalidInput,
                "this looks like a second header or a row of units; say --second-header skip to "
                "leave it out, --header-line {} if it is the header, or --second-header load if "
                "it is a record",
                row.line);
  }
  if (!begins_a_table(row)) return false;
  throw Error(ErrorCode::kInvalidInput,
              "this looks like a second header, unlike the first; save each table in a file of "
              "its own, and load them together, or say --second-header load if it is a record");
}

// A file of one column of text may well hold that column's name.
bool LaterHeaders::is_repeat(Fields fields) const {
  const size_t width = header_.fields.size();
  return (width > 1 || !header_.value_places.empty()) && fields.size() >= width &&
         std::ranges::equal(fields.first(width), header_.fields, {}, trim) &&
         std::ranges::all_of(fields.subspan(width), is_blank);
}

// One word among numbers is an odd value. It takes more to make a row of units.
bool LaterHeaders::continues_header(Fields fields) const {
  if (std::ranges::any_of(fields, is_value) || std::ranges::any_of(fields, is_marked_as_text)) {
    return false;
  }
  size_t signs = 0;
  for (const size_t place : header_.value_places) {
    if (place >= fields.size() || !is_word(fields[place])) continue;
    signs += among(trim(fields[place]).substr(0, 1), {"(", "["}) ? 2 : 1;
  }
  const auto is_empty = [&](size_t place) {
    return place < fields.size() && is_blank(fields[place]);
  };
  const bool lacks_key =
      key_places_.empty() ? is_empty(0) : std::ranges::any_of(key_places_, is_empty);
  return signs > (lacks_key || !header_.is_named ? 0U : 1U);
}

bool LaterHeaders::begins_a_table(const CsvRow& row) const {
  const Fields fields = row.fields;
  const auto is_name = [&](std::string_view field) { return names_.contains(field); };
  if (fields.size() < 2 || header_.fields.size() < 2) return false;
  // Nearly all records are known by their first fields.
  const bool words = std::ranges::none_of(fields, is_value);
  if (!words && !is_name(fields[0]) && !is_name(fields[1])) return false;
  if (std::ranges::any_of(fields, is_marked_as_text)) return false;

  const bool has_name = std::ranges::any_of(fields, is_name);
  const auto odd = std::ranges::count_if(header_.value_places, [&](size_t place) {
    return place < fields.size() && is_word(fields[place]);
  });
  if (!has_name && odd == 0) return false;

  absl::flat_hash_set<std::string> distinct;
  size_t filled = 0;
  size_t names = 0;
  for (const std::string_view field : fields) {
    if (is_absent(field)) continue;
    ++filled;
    names += distinct.insert(fold_name(field)).second && is_name(field) ? 1 : 0;
  }
  if (2 * names > header_.fields.size()) return true;
  if (filled < 2 || distinct.size() < filled) return false;
  const bool names_key = !key_.empty() && std::ranges::all_of(key_, [&](const std::string& name) {
    return distinct.contains(name);
  });
  // Years and dates may name columns too.
  if (!words) return names_key && is_name(fields[0]) && (row.after_blank || has_years_);
  const size_t signs = names + odd + (row.after_blank ? 1 : 0);
  return names_key || signs > 1 || (key_.empty() && names > 0);
}

}  // namespace chunkwise
