#include "cli/load/totals.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/text.h"
#include "cli/load/names.h"
#include "cli/load/spellings.h"

namespace chunkwise {
namespace {

constexpr size_t kLabelPlaces = 4;
constexpr size_t kLongestLabel = 80;
constexpr size_t kMostStarts = 64;
// A report rounds each row, and its total apart.
constexpr double kRoundingShare = 1e-3;
constexpr double kFloatShare = 1e-11;

enum class Label : uint8_t { kNone, kInPhrase, kAlone };

bool is_letter(char c) {
  return absl::ascii_isalpha(c) || !absl::ascii_isascii(c);
}

bool is_totals_word(std::string_view word) {
  static const NameSet words = {
      "total",          "totals",        "subtotal", "subtotals", "grandtotal",  "sum",
      "summe",          "summen",        "gesamt",   "insgesamt", "gesamtsumme", "gesamtbetrag",
      "gesamtergebnis", "zwischensumme", "endsumme", "totaal",    "subtotaal",   "eindtotaal",
      "totale",         "totales",       "totaux",   "totalt",    "soustotal",   "somme",
      "suma",           "summa",         "razem",    "celkem",    "toplam",      "итого",
      "всего",          "合计",          "合計",     "总计",      "総計",        "小计",
      "小計",           "합계"};
  return words.contains(word);
}

// "Total:" stands alone. "Total (2 shops)" and "Bonn total" are phrases, as is "Gesamtumsatz".
Label label_in(std::string_view field) {
  if (field.size() > kLongestLabel || field.starts_with("=\"")) return Label::kNone;
  field = {std::ranges::find_if(field, is_letter), field.end()};
  if (field.size() < 3) return Label::kNone;
  if (is_totals_word(field)) return Label::kAlone;
  if (among(field.substr(0, 6), {"Gesamt", "GESAMT"}) ||
      among(field.substr(0, 5), {"Total", "TOTAL"})) {
    return Label::kInPhrase;
  }
  while (!field.empty()) {
    const std::string_view word(field.begin(), std::ranges::find_if_not(field, is_letter));
    if (word.size() > 2 && is_totals_word(word)) return Label::kInPhrase;
    field = {std::find_if(word.end(), field.end(), is_letter), field.end()};
  }
  return Label::kNone;
}

std::optional<double> number_in(std::string_view field, size_t mark) {
  std::string scratch;
  const auto number = read_number(trim(field), mark == 0 ? '.' : ',', scratch);
  double value = 0;
  if (number) std::from_chars(number->plain.begin(), number->plain.end(), value);
  return number && std::isfinite(value) ? std::optional(value) : std::nullopt;
}

bool is_number(std::string_view field) {
  return number_in(field, 0) || number_in(field, 1);
}

size_t first_filled(Fields fields) {
  return std::ranges::find_if_not(fields, is_blank) - fields.begin();
}

// A phrase counts only in the row's first text.
std::pair<Label, size_t> find_label(Fields fields) {
  const size_t first = first_filled(fields);
  bool after_text = false;
  for (size_t place = first; place < std::min(fields.size(), first + kLabelPlaces); ++place) {
    if (!after_text) {
      if (const Label label = label_in(fields[place]); label != Label::kNone) return {label, place};
      after_text = std::ranges::any_of(fields[place], is_letter);
    } else if (!fields[place].empty() && is_letter(fields[place].back()) &&
               is_totals_word(fields[place])) {
      return {Label::kAlone, place};
    }
  }
  return {Label::kNone, 0};
}

}  // namespace

std::string_view label_of(Fields fields) {
  const auto [label, place] = find_label(fields);
  const std::string_view text = trim(fields[label == Label::kNone ? first_filled(fields) : place]);
  return is_utf8(text) ? text : "";
}

bool may_be_totals(Fields fields, bool is_last) {
  if (fields.size() < 2) return false;
  if (find_label(fields).first != Label::kNone) return true;
  return is_last && !is_value(fields[0]) && std::ranges::any_of(fields, is_blank) &&
         std::ranges::any_of(fields, is_number) &&
         std::ranges::all_of(fields.subspan(1),
                             [](auto f) { return is_absent(f) || is_number(f); });
}

struct TotalsFinder::Shape {
  Label label = Label::kNone;
  size_t label_place = 0;
  bool label_leads = false;
  bool has_gaps = false;
  bool lacks_text = false;  // Where every record so far has some.
  bool has_text = false;    // Or dates, besides the label.
  bool has_numbers = false;
};

TotalsFinder::TotalsFinder(size_t width, bool skip, Verdict verdict)
    : skip_(skip), verdict_(std::move(verdict)), always_text_(width, true) {
  sums_.columns.resize(width);
  starts_.push_back(sums_);
}

void TotalsFinder::add(const CsvRow& row, bool is_last) {
  if (!may_be_totals(row.fields, is_last)) return count(row.fields);
  if (sums_.rows == 0 && !is_last) {
    first_ = {{row.fields.begin(), row.fields.end()}, row.line};
    count(row.fields);
  } else if (!settle(row, is_last)) {
    return count(row.fields);
  }
  starts_.push_back(sums_);
  if (starts_.size() > kMostStarts) starts_.erase(starts_.begin() + 2);
}

void TotalsFinder::finish() {
  if (first_.line == 0) return;
  const std::vector<std::string_view> fields(first_.fields.begin(), first_.fields.end());
  starts_ = {starts_[1]};
  settle({fields, first_.line}, false);
}

void TotalsFinder::count(Fields fields) {
  ++sums_.rows;
  for (size_t place = 0; place < std::min(fields.size(), always_text_.size()); ++place) {
    const std::array numbers = {number_in(fields[place], 0), number_in(fields[place], 1)};
    sums_.columns[place][0] += numbers[0].value_or(0);
    sums_.columns[place][1] += numbers[1].value_or(0);
    if (numbers[0] || numbers[1] || is_absent(fields[place])) always_text_[place] = false;
  }
}

TotalsFinder::Shape TotalsFinder::shape_of(Fields fields) const {
  const auto [label, label_place] = find_label(fields);
  Shape shape{label, label_place, label != Label::kNone && label_place == first_filled(fields)};
  for (size_t place = 0; place < always_text_.size(); ++place) {
    if (place >= fields.size() || is_absent(fields[place])) {
      shape.has_gaps = true;
      shape.lacks_text |= always_text_[place];
    } else if (place != label_place) {
      (is_number(fields[place]) ? shape.has_numbers : shape.has_text) = true;
    }
  }
  return shape;
}

// The less the row looks like totals, the more its numbers must show.
bool TotalsFinder::adds_up(Fields fields, const Shape& shape) const {
  const bool likely = shape.label != Label::kNone && !shape.has_text;
  const uint64_t least_rows = shape.label == Label::kAlone || (likely && shape.has_gaps) ? 1 : 2;
  return std::ranges::any_of(starts_, [&](const Sums& start) {
    if (sums_.rows - start.rows < least_rows) return false;
    size_t numbers = 0;
    size_t sums = 0;
    for (size_t place = shape.label_place + 1;
         place < std::min(fields.size(), start.columns.size()); ++place) {
      bool counts = false;
      bool is_sum = false;
      for (const size_t mark : {0U, 1U}) {
        const double number = number_in(fields[place], mark).value_or(0);
        const double sum = sums_.columns[place].at(mark) - start.columns[place].at(mark);
        counts |= number != 0;
        is_sum |= number != 0 && std::abs(number - sum) <=
                                     std::abs(number) * (likely ? kRoundingShare : kFloatShare);
      }
      numbers += counts ? 1 : 0;
      sums += is_sum ? 1 : 0;
    }
    return sums > 0 && (likely || shape.label_leads || 2 * sums >= numbers);
  });
}

bool TotalsFinder::settle(const CsvRow& row, bool is_last) {
  const Shape shape = shape_of(row.fields);
  const bool bare = !shape.has_text && shape.has_numbers;
  bool is_totals = adds_up(row.fields, shape) && (shape.label != Label::kNone || shape.lacks_text);
  bool in_doubt = false;
  if (!is_totals && shape.label_leads) {
    // The rows that it sums may have been filtered, or it may hold averages.
    const bool alone = shape.label == Label::kAlone;
    in_doubt = alone ? shape.has_gaps || bare : (shape.has_gaps && bare) || shape.lacks_text;
    is_totals = (in_doubt && is_last) || (alone && shape.has_gaps && !shape.has_text) ||
                (alone && is_last && skip_);
  }
  in_doubt |= shape.label_leads && is_last && skip_;
  if (is_totals && !skip_) {
    throw LineError(row.line, fmt::format("this looks like a row of totals (\"{:.60}\"); say "
                                          "--totals skip, or --totals load if it is a record",
                                          label_of(row.fields)));
  }
  if (in_doubt && !is_totals) {
    throw LineError(row.line,
                    fmt::format("this looks like a row of totals (\"{:.60}\"), but is not the sum "
                                "of the rows above; say --totals load if it is a record, or else "
                                "remove it",
                                label_of(row.fields)));
  }
  verdict_(row, is_totals);
  return is_totals;
}

}  // namespace chunkwise
