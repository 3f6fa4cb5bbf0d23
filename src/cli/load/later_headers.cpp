#include "cli/load/later_headers.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "cli/load/spellings.h"
#include "cli/load/totals.h"

namespace chunkwise {
namespace {

constexpr size_t kMostTitles = 50;
constexpr size_t kMostSecondHeaders = 4;
constexpr size_t kMostLinesNamed = 5;

bool is_marked_as_text(std::string_view field) {
  return field.starts_with("=\"");
}

// Without the blank ones with which a spreadsheet pads a title to the table's width.
Fields up_to_last_filled(Fields fields) {
  while (!fields.empty() && is_blank(fields.back())) {
    fields = fields.first(fields.size() - 1);
  }
  return fields;
}

// A printed page may begin with a form feed.
std::string_view bare(std::string_view field) {
  return trim(field.substr(field.starts_with('\f') ? 1 : 0));
}

[[noreturn]] void refuse_second_title(uint64_t line) {
  throw LineError(line,
                  "this looks like the title of a second table; save each table in a file of its "
                  "own, and load them together, or say --second-header load if it is a record");
}

[[noreturn]] void refuse_second_header() {
  throw Error(ErrorCode::kInvalidInput,
              "this looks like a second header, unlike the first; save each table in a file of "
              "its own, and load them together, or say --second-header load if it is a record");
}

// As "Printed:" is.
bool is_label(std::string_view field) {
  return trim(field).ends_with(':');
}

bool is_question(std::string_view field) {
  return field.find('?') != field.npos && trim(field).find(' ') != field.npos;
}

bool lacks_digits(std::string_view field) {
  return std::ranges::none_of(field, is_digit);
}

// Whether a number that follows `text` counts pages, as after "Page" or "Page 2 of".
bool announces_a_page(std::string_view text) {
  const auto is_letter = [](char c) { return absl::ascii_isalpha(c) || !absl::ascii_isascii(c); };
  const auto end = std::find_if(text.rbegin(), text.rend(), is_letter);
  const auto start = std::find_if_not(end, text.rend(), is_letter);
  const std::string word = fold_name({start.base(), end.base()});
  if (among(word, {"of", "von", "de", "di", "van"}))
    return announces_a_page({text.begin(), start.base()});
  return among(word, {"page", "pg", "pag", "seite", "side", "sida", "pagina", "página", "strona"});
}

// Any other number, such as a year or an account's, tells one table from another.
bool differ_in_page(Fields fields, const std::vector<std::string>& title) {
  if (!std::ranges::equal(fields, title, is_same_but_for_numbers, bare, bare)) return false;
  std::string before;
  for (size_t i = 0; i < fields.size(); ++i) {
    before += ' ';
    for (std::string_view one = bare(fields[i]), other = bare(title[i]); !one.empty();) {
      if (is_digit(one[0])) {
        if (take_digits(one) != take_digits(other) && !announces_a_page(before)) return false;
        continue;
      }
      before += one[0];
      one.remove_prefix(1);
      other.remove_prefix(1);
    }
  }
  return true;
}

}  // namespace

void LaterHeaders::Findings::leave_out(uint64_t line) {
  ++left_out;
  if (first_left_out.size() < kMostLinesNamed) first_left_out.push_back(line);
}

void LaterHeaders::Findings::merge(const Findings& later) {
  std::ranges::for_each(later.first_left_out, [this](uint64_t line) { leave_out(line); });
  left_out += later.left_out - later.first_left_out.size();
  if (doubtful_line == 0) doubtful_line = later.doubtful_line;
  shows_no_titles |= later.shows_no_titles;
}

void LaterHeaders::Findings::check() const {
  if (doubtful_line != 0 && !shows_no_titles) refuse_second_title(doubtful_line);
}

LaterHeaders::LaterHeaders(Header header, const std::vector<std::string>& key,
                           const std::set<std::string>& option)
    : header_(std::move(header)),
      skips_header_(option.contains("skip")),
      skips_titles_(option.contains("skip-titles")),
      loads_all_(option.contains("load")) {
  auto& titles = header_.titles;
  if (titles.size() > kMostTitles) titles.erase(titles.begin(), titles.end() - kMostTitles);
  std::ranges::transform(key, std::back_inserter(key_), fold_name);
  for (size_t place = 0; place < header_.fields.size(); ++place) {
    const std::string& heading = header_.fields[place];
    has_years_ |= is_value(heading);
    names_.add(heading);
    if (std::ranges::count(key_, fold_name(heading)) > 0) key_places_.push_back(place);
  }
  find_second_header();
  const auto has_label = [](const SampledRow& row) { return is_label(row.fields[0]); };
  const auto is_full = [&](const SampledRow& row) {
    return !has_label(row) && std::ranges::count_if(row.fields, std::not_fn(is_blank)) > 1;
  };
  const auto& rows = header_.first_rows;
  const auto first = std::ranges::find_if(rows, has_label);
  records_have_labels_ = first == rows.begin() || std::any_of(first, rows.end(), is_full);
}

// A survey's export has its questions there, and then a row of JSON about each.
void LaterHeaders::find_second_header() {
  const auto is_of_json = [](const SampledRow& row) {
    return std::ranges::all_of(row.fields, [](auto& field) { return field.starts_with("{\""); });
  };
  const std::span<const SampledRow> rows = header_.first_rows;
  for (size_t i = 0; i < std::min(rows.size(), kMostSecondHeaders); ++i) {
    const std::vector<std::string_view> fields(rows[i].fields.begin(), rows[i].fields.end());
    const std::span<const SampledRow> below = rows.subspan(i + 1);
    if (is_ruled(fields) || is_repeat(fields)) continue;
    const bool describes = fields.size() > 1 && is_of_json(rows[i]) && !below.empty() &&
                           std::ranges::none_of(below.first(1), is_of_json) &&
                           !std::ranges::any_of(rows.first(i), is_of_json);
    if (!describes && !continues_header(fields, below) &&
        (i > 0 || !begins_a_table({fields, rows[i].line, rows[i].after_blank}))) {
      return;
    }
    if (sure_lines_ == second_lines_.size() && (describes || sure_lines_ == 0)) ++sure_lines_;
    second_lines_.push_back(rows[i].line);
  }
}

const SampledRow* LaterHeaders::skipped_row() const {
  if (!skips_header_ || second_lines_.empty()) return nullptr;
  return &*std::ranges::find(header_.first_rows, second_lines_[0], &SampledRow::line);
}

bool LaterHeaders::is_left_out(const CsvRow& row, Above& above, Findings& findings) const {
  if (row.is_exported()) {
    if (!loads_all_ && row.quoted[0] != 0 && is_quoted_header(row.fields)) {
      if (is_repeat(row.fields)) return true;
      refuse_second_header();
    }
    above = {};
    return false;
  }
  if (is_repeat(row.fields)) {
    check_title_of_repeat(std::exchange(above, {}), findings);
    return true;
  }
  const auto is_repeated =
      std::bind_front(&LaterHeaders::repeats, this, up_to_last_filled(row.fields));
  if (const auto& titles = header_.titles; std::ranges::any_of(titles, is_repeated)) {
    ++above.rows_since;
    const size_t next = above.titles++;
    above.is_out_of_order |=
        next >= titles.size() || titles[next].is_like_a_record || !is_repeated(titles[next]);
    if (skips_titles_ || !could_be_a_record(row.fields)) return true;
    if (loads_all_) return false;
    if (above.title_line == 0) above.title_line = row.line;
    return true;
  }
  const auto second = std::ranges::find(second_lines_, row.line);
  const bool is_second = second != second_lines_.end();
  const bool is_sure = std::cmp_less(second - second_lines_.begin(), sure_lines_);
  if (is_second && is_sure && skips_header_) return true;
  if (loads_all_ || (header_.fields.size() > 1 && is_ruled(row.fields))) return false;
  note_remark(row, above);
  note_shape(row, above, findings);
  if (is_second && is_sure) {
    throw Error(ErrorCode::kInvalidInput,
                "this looks like a second header or a row of units; say --second-header skip to "
                "leave it out, --header-line {} if it is the header, or --second-header load if "
                "it is a record",
                row.line);
  }
  if (is_second) {
    throw Error(ErrorCode::kInvalidInput,
                "this looks like a third row of the header; say --totals {} to leave it out, or "
                "--second-header skip,load if it is a record",
                row.line);
  }
  if (begins_a_table(row)) refuse_second_header();
  return false;
}

void LaterHeaders::check_title_of_repeat(const Above& above, Findings& findings) const {
  if (above.shaped_line == 0 || above.rows_since >= std::max<size_t>(header_.titles.size(), 1)) {
    if (above.is_out_of_order || above.titles != header_.titles.size()) refuse_lone_title(above);
    findings.shows_no_titles |= above.rows_since > 0;
    return;
  }
  if (!header_.titles.empty() || !above.is_like_a_record) refuse_second_title(above.shaped_line);
  if (findings.doubtful_line == 0) findings.doubtful_line = above.shaped_line;
}

void LaterHeaders::note_shape(const CsvRow& row, Above& above, Findings& findings) const {
  const Fields filled = up_to_last_filled(row.fields);
  above.titles = 0;
  above.is_out_of_order = above.title_line != 0;
  if (!has_shape_of_title(filled) || is_like_the_first_records(row)) {
    refuse_lone_title(above);
    findings.shows_no_titles |= above.shaped_line != 0 && above.is_like_a_record;
    above.shaped_line = 0;
    above.rows_since = 1;
    return;
  }
  const auto is_like_it = [&](const Title& title) {
    return std::ranges::equal(filled, title.fields, is_same_but_for_numbers, bare, bare);
  };
  if (!could_be_a_record(row.fields) && std::ranges::any_of(header_.titles, is_like_it))
    refuse_second_title(row.line);
  above.shaped_line = row.line;
  above.is_like_a_record = could_be_a_record(row.fields) && !row.after_blank;
  above.rows_since = 0;
}

// As "A17,," is below "A9,Bonn,5", if no title is like it.
bool LaterHeaders::is_like_the_first_records(const CsvRow& row) const {
  const Fields filled = up_to_last_filled(row.fields);
  if (filled.size() != 1 || row.after_blank || !could_be_a_record(row.fields)) return false;
  const auto begins_alike = [&](const auto& other) {
    return !other.fields.empty() && is_same_but_for_numbers(bare(filled[0]), bare(other.fields[0]));
  };
  const auto is_such_a_record = [&](const SampledRow& other) {
    return other.line < row.line && begins_alike(other) &&
           !std::ranges::all_of(std::span(other.fields).subspan(1), is_blank);
  };
  return std::ranges::none_of(header_.titles, begins_alike) &&
         std::ranges::any_of(header_.first_rows, is_such_a_record);
}

// A blank line sets nothing apart where every row has one.
void LaterHeaders::note_remark(const CsvRow& row, Above& above) const {
  const bool is_apart = !std::exchange(above.after_blank, row.after_blank) && row.after_blank;
  const Fields filled = up_to_last_filled(row.fields);
  // As "Rows:,8" is, even without a blank line.
  const bool has_label = filled.size() == 2 && is_label(filled[0]) && is_value(filled[1]) &&
                         !may_be_totals(row, false);
  if (!is_apart && above.remarks.empty() && (!has_label || records_have_labels_)) return;
  const bool is_lone = filled.size() == 1 && has_shape_of_title(filled);
  if (is_lone || (filled.size() > 1 && is_label(filled[0]))) {
    above.remarks.push_back(row.line);
  } else {
    above.remarks.clear();
  }
}

// As below an export that another file was joined to.
bool LaterHeaders::is_quoted_header(Fields fields) const {
  const auto is_name = [&](std::string_view field) {
    return std::ranges::count(header_.fields, field) > 0;
  };
  if (!is_name(fields[0])) return false;
  std::set<std::string_view> names;
  std::ranges::copy_if(fields, std::inserter(names, names.end()), is_name);
  return 2 * names.size() > header_.fields.size();
}

void LaterHeaders::finish(const Above& above, std::set<uint64_t> named) {
  refuse_lone_title(above);
  if (above.remarks.empty()) return;
  named.insert(above.remarks.begin(), above.remarks.end());
  throw LineError(above.remarks[0],
                  fmt::format("this looks like a remark below the table; say --totals {} to leave "
                              "it out, or --second-header load if it is a record",
                              fmt::join(named, ",")));
}

void LaterHeaders::refuse_lone_title(const Above& above) {
  if (above.title_line == 0) return;
  throw LineError(above.title_line,
                  "this looks like the file's title again, but may be a record; say "
                  "--second-header skip-titles to leave such rows out, or --second-header load if "
                  "they are records");
}

bool LaterHeaders::repeats(Fields filled, const Title& title) const {
  if (title.fields.size() != filled.size()) return false;
  if (std::ranges::equal(filled, title.fields, {}, bare, bare)) return true;
  if (title.is_like_a_record || header_.fields.size() < 2) return false;
  // "Sales (continued)" is the same table, and "Sales (North)" another.
  if (filled.size() == 1 && bare(filled[0]).starts_with(title.fields[0] + " (")) {
    const std::string_view added = bare(filled[0]).substr(title.fields[0].size());
    return among(fold_name(added), {"continued", "cont", "contd", "fortsetzung", "suite"}) ||
           announces_a_page({added.begin(), std::ranges::find_if(added, is_digit)});
  }
  return differ_in_page(filled, title.fields);
}

// It has one field, or gaps, words and numbers where a title has them.
bool LaterHeaders::has_shape_of_title(Fields filled) const {
  if (filled.empty()) return false;
  if (header_.fields.size() > 1 && std::ranges::all_of(filled.first(filled.size() - 1), is_blank) &&
      (!header_.titles.empty() || is_word(filled.back()))) {
    return true;
  }
  const auto is_alike = [](std::string_view one, std::string_view other) {
    return is_blank(one) == is_blank(other) && is_value(one) == is_value(other);
  };
  return std::ranges::any_of(header_.titles, [&](const Title& title) {
    return std::ranges::equal(filled, title.fields, is_alike) &&
           (is_label(filled[0]) || !is_label(title.fields[0]));
  });
}

bool LaterHeaders::could_be_a_record(Fields fields) const {
  const size_t width = header_.fields.size();
  return fields.size() >= width && up_to_last_filled(fields).size() <= width;
}

// A file of one column of text may well hold that column's name.
bool LaterHeaders::is_repeat(Fields fields) const {
  const size_t width = header_.fields.size();
  return (width > 1 || !header_.value_places.empty()) && fields.size() >= width &&
         std::ranges::equal(fields.first(width), header_.fields, {}, trim) &&
         std::ranges::all_of(fields.subspan(width), is_blank);
}

// One word among numbers is an odd value. It takes more to make a row of units.
bool LaterHeaders::continues_header(Fields fields, std::span<const SampledRow> below) const {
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
  if (signs > (lacks_key ? 0U : 1U)) return true;
  // As "k0" is above "k1". A repeat of the row itself shows nothing.
  const auto is_usual = [&](size_t place) {
    return !is_blank(fields[place]) && std::ranges::any_of(below, [&](const SampledRow& row) {
      return place < row.fields.size() &&
             is_same_but_for_numbers(fields[place], row.fields[place]) &&
             !std::ranges::equal(fields, row.fields);
    });
  };
  if (signs > 0 && !header_.is_named && !is_usual(0)) return true;
  const auto is_in = [](const std::vector<size_t>& places, size_t place) {
    return std::ranges::count(places, place) > 0;
  };
  bool is_like_a_record = false;
  for (size_t place = 0; place < std::min(fields.size(), header_.fields.size()); ++place) {
    is_like_a_record |= is_absent(fields[place]) || is_usual(place);
    if (!is_word(fields[place])) continue;
    // Names for the parts of a column, as of a question with several answers.
    if (is_blank(header_.fields[place]) && is_empty(0) && is_in(header_.value_places, 0))
      return true;
    const auto share_it = [&](auto is_such) {
      return std::ranges::count_if(below, [&](const SampledRow& row) {
        return place < row.fields.size() && is_such(row.fields[place]);
      });
    };
    const bool lacks_code = (place == 0 || is_in(key_places_, place)) &&
                            lacks_digits(fields[place]) && is_in(header_.digit_places, place) &&
                            !is_in(header_.value_places, place) && share_it(lacks_digits) <= 1;
    const bool asks = is_question(fields[place]) && below.size() > 1 && share_it(is_question) == 0;
    signs += lacks_code || asks ? 1 : 0;
  }
  return signs > 1 && !is_like_a_record;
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
  const auto has_digit = [&](size_t place) {
    return place < fields.size() && std::ranges::any_of(fields[place], is_digit);
  };
  const auto& codes = header_.digit_places;
  const bool has_codes = !codes.empty() && std::ranges::all_of(codes, has_digit);
  if (has_codes && !row.after_blank && !is_name(fields[0])) return false;
  // One name shows nothing where a value may be, as "user" among roles or "ID" among states.
  const auto is_in_place = [&](size_t place) {
    return place < fields.size() && fold_name(fields[place]) == fold_name(header_.fields[place]);
  };
  if (key_.empty() ? is_in_place(0) : std::ranges::all_of(key_places_, is_in_place)) return true;
  const bool is_narrower = up_to_last_filled(fields).size() < header_.fields.size();
  const bool is_unlike = (!codes.empty() && !has_codes) || (names_key && is_narrower);
  if (is_unlike && (names_key || (key_.empty() && names > 0))) return true;
  return names + odd + (row.after_blank ? 1 : 0) > 1;
}

}  // namespace chunkwise
