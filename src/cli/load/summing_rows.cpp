#include "cli/load/summing_rows.h"

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "cli/load/names.h"
#include "cli/load/totals.h"

namespace chunkwise {
namespace {

constexpr uint64_t kRowsOfGroups = 10'000;

// Evidence, in bits. journal/bugs/wrong-1945-totals-under-any-word.md has the trial that set these.
constexpr double kEnough = 9;
// For two terms, beside other numbers, or in any but the last row.
constexpr double kEnoughInDoubt = 14;
constexpr double kEnoughForGroups = 12;
constexpr double kMostForAGroupOfTwo = 8;

// Records have these words too, so they count only beside an exact sum.
bool may_name_a_sum(std::string_view field) {
  static const NameSet words = {"all",      "both",      "overall", "combined", "net",   "balance",
                                "result",   "aggregate", "alle",    "ergebnis", "saldo", "netto",
                                "ensemble", "tous",      "solde",   "todos",    "tutti"};
  return words.contains(trim(field));
}

bool is_half_of(double value, const Amounts& all) {
  return value != 0 && is_near(2 * value, all.sum);
}

bool may_have_a_total(const Amounts& all) {
  return is_half_of(all.last, all) || is_half_of(std::copysign(all.largest, all.sum), all);
}

}  // namespace

bool SummingRows::stand_out_among(size_t files) const {
  return bits >= kEnough + std::log2(static_cast<double>(files));
}

SummingRowsFinder::SummingRowsFinder(const std::vector<const ColumnSurvey*>& columns,
                                     uint64_t last_line, bool needs_known_word)
    : last_line_(last_line), needs_known_word_(needs_known_word) {
  for (size_t place = 0; place < columns.size(); ++place) {
    const ColumnSurvey* const column = columns[place];
    if (column == nullptr) continue;
    const size_t mark = column->fits(Reading::kPoint) ? 0 : 1;
    if (mark == 1 && !column->fits(Reading::kComma)) continue;
    if (const Amounts& all = column->amounts.at(mark); all.terms > 2) {
      series_.push_back({.place = place, .mark = mark, .all = all});
    }
  }
}

bool SummingRowsFinder::Series::may_close_a_group() const {
  return all.has_both_signs() || std::abs(group) <= all.largest * (1 + kFloatShare);
}

bool SummingRowsFinder::wants_more() const {
  return std::ranges::any_of(series_, [&](const Series& series) {
    return may_have_a_total(series.all) || (rows_ < kRowsOfGroups && series.may_close_a_group());
  });
}

// A payout that settles the charges above it has a date.
bool SummingRowsFinder::may_be_a_total(Fields fields) const {
  const auto is_a_date = [](std::string_view field) { return is_date(trim(field)); };
  const auto is_label = [&](std::string_view field) {
    return needs_known_word_ ? is_label_of_totals(field) : is_word(field);
  };
  return std::ranges::any_of(fields, is_label) && std::ranges::none_of(fields, is_a_date);
}

void SummingRowsFinder::add(const CsvRow& row) {
  ++rows_;
  bool is_half = false;
  for (Series& series : series_) {
    const bool follows_groups = rows_ <= kRowsOfGroups && series.may_close_a_group();
    if (series.place >= row.fields.size() || !(follows_groups || may_have_a_total(series.all))) {
      continue;
    }
    const double value = number_in(row.fields[series.place], series.mark).value_or(0);
    is_half |= is_half_of(value, series.all);
    if (follows_groups && value != 0) follow_groups(series, row, value);
  }
  if (!is_half || !may_be_a_total(row.fields)) return;
  if (const std::optional<double> bits = as_total_of_all(row)) {
    totals_of_all_.lines.push_back(row.line);
    totals_of_all_.bits = std::max(totals_of_all_.bits, *bits);
  }
}

void SummingRowsFinder::follow_groups(Series& series, const CsvRow& row, double value) const {
  // Any record may repeat the first.
  const bool closes = is_near(value, series.group) && (series.terms > 1 || series.subtotals > 0);
  const bool is_grand = series.terms == 0 && series.subtotals > 1 && is_near(value, series.closed);
  if (!(closes || is_grand) || !may_be_a_total(row.fields)) {
    series.group += value;
    ++series.terms;
    return;
  }
  series.lines.push_back(row.line);
  if (series.terms > 1) {
    const double bits = bits_in(row.fields[series.place]);
    // Small numbers of both signs come back to any sum.
    if (bits >= kEnough || !series.all.has_both_signs()) {
      series.bits += series.terms == 2 ? std::min(bits, kMostForAGroupOfTwo) : bits;
    }
    ++series.subtotals;
  }
  series.closed += std::exchange(series.group, 0);
  series.terms = 0;
}

std::optional<double> SummingRowsFinder::as_total_of_all(const CsvRow& row) const {
  const bool is_named = row.line == last_line_ && std::ranges::any_of(row.fields, may_name_a_sum);
  double bits = is_named ? kEnoughInDoubt : 0;
  uint64_t terms = 0;
  int sums_over_others = 0;
  bool is_plain = false;  // A sum that few tables of small numbers have by chance.
  for (const Series& series : series_) {
    if (series.place >= row.fields.size()) continue;
    const std::string_view field = row.fields[series.place];
    const double value = number_in(field, series.mark).value_or(0);
    if (value == 0) continue;
    const bool is_sum = is_half_of(value, series.all);
    sums_over_others += is_sum ? 1 : -1;
    if (!is_sum) continue;
    bits += bits_in(field);
    terms = std::max(terms, series.all.terms - 1);
    const bool are_shares = is_near(series.all.sum, 100) || is_near(series.all.sum, 1);
    is_plain |= !series.all.has_both_signs() && !are_shares;
  }
  const bool is_in_doubt = terms == 2 || row.line != last_line_ || sums_over_others < 0;
  const bool is_enough =
      is_in_doubt ? bits >= kEnoughInDoubt : bits >= kEnough || (is_plain && sums_over_others > 0);
  return is_enough ? std::optional(bits) : std::nullopt;
}

SummingRows SummingRowsFinder::found() const {
  for (const Series& series : series_) {
    if (series.subtotals > 1 && series.bits >= kEnoughForGroups) return {series.lines, series.bits};
  }
  return totals_of_all_;
}

}  // namespace chunkwise
