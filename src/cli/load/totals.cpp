#include "cli/load/totals.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/text.h"
#include "cli/load/names.h"
#include "cli/load/spellings.h"

namespace chunkwise {
namespace {

constexpr size_t kLongestLabel = 80;
constexpr size_t kMostLabels = 10'000;
constexpr uint64_t kLeastNamesakes = 4;
constexpr size_t kMostStarts = 64;
constexpr uint64_t kTermsBeyondChance = 6;
constexpr uint64_t kLeastTermsOfSummary = 3;
constexpr size_t kMostRowsOfSummary = 4;
constexpr size_t kLongestRun = 1000;
constexpr int kDigitsBeyondChance = 3;
constexpr size_t kHeadingsTried = 3;  // Among many, some would add up by chance.
constexpr size_t kMostLinesNamed = 30;
// A report rounds each row, and its total apart.
constexpr double kRoundingShare = 1e-3;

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

bool is_number(std::string_view field) {
  return number_in(field, 0) || number_in(field, 1);
}

bool is_long(std::string_view number) {
  return std::ranges::count_if(number, is_digit) >= kDigitsBeyondChance;
}

size_t first_filled(Fields fields) {
  return std::ranges::find_if_not(fields, is_blank) - fields.begin();
}

// A phrase counts only in the row's first text, in a row with gaps, or in the last row.
std::pair<Label, size_t> find_label(Fields fields, bool is_last) {
  const bool anywhere = is_last || std::ranges::any_of(fields, &std::string_view::empty);
  bool after_text = false;
  for (size_t place = 0; place < fields.size(); ++place) {
    const std::string_view field = fields[place];
    if (!after_text || anywhere) {
      if (const Label label = label_in(field); label != Label::kNone) return {label, place};
      after_text |= std::ranges::any_of(field, is_letter);
    } else if (field.size() > 2 && !field.starts_with('=') && is_totals_word(field)) {
      return {Label::kAlone, place};
    }
  }
  // That is what pandas calls its margins.
  return {is_last && fields[0] == "All" ? Label::kAlone : Label::kNone, 0};
}

// A lone text, or one such as "Rows:" with its value.
bool is_remark(Fields fields) {
  if (trim(fields[0]).ends_with(':')) return label_in(fields[0]) == Label::kNone;
  return is_word(fields[0]) && std::ranges::all_of(fields.subspan(1), is_blank);
}

size_t hash_of(std::string_view field) {
  return std::hash<std::string_view>()(trim(field));
}

}  // namespace

bool is_near(double one, double other, double share) {
  return std::abs(one - other) <= std::abs(one) * share;
}

double bits_in(std::string_view field) {
  double units = 0;
  for (const char c : field.substr(0, field.find_last_of("123456789") + 1)) {
    if (is_digit(c)) units = 10 * units + (c - '0');
  }
  return std::log2(std::max(units, 1.0));
}

std::optional<double> number_in(std::string_view field, size_t mark) {
  std::string scratch;
  const auto number = read_number(trim(field), mark == 0 ? '.' : ',', scratch);
  double value = 0;
  if (number) std::from_chars(number->plain.begin(), number->plain.end(), value);
  return number && std::isfinite(value) ? std::optional(value) : std::nullopt;
}

std::string lines_to_give(const std::set<uint64_t>& named, std::span<const uint64_t> found,
                          bool has_more) {
  std::set<uint64_t> lines = named;
  for (const uint64_t line : found | std::views::take(kMostLinesNamed)) {
    lines.insert(line);
  }
  return fmt::format("{}{}", fmt::join(lines, ","),
                     has_more || found.size() > kMostLinesNamed ? ",..." : "");
}

std::string option_to_load(const std::set<uint64_t>& named) {
  return named.empty() ? "load" : fmt::format("load,{}", fmt::join(named, ","));
}

std::string_view label_of(Fields fields) {
  const auto [label, place] = find_label(fields, true);
  const size_t shown = label == Label::kNone ? first_filled(fields) : place;
  return shown < fields.size() && is_utf8(fields[shown]) ? trim(fields[shown]) : "";
}

bool may_be_totals(const CsvRow& row, bool is_last) {
  const Fields fields = row.fields;
  if (fields.size() < 2 || row.is_exported()) return false;
  if (find_label(fields, is_last).first != Label::kNone) return true;
  return is_last && !is_value(fields[0]) && std::ranges::any_of(fields, is_absent) &&
         std::ranges::any_of(fields, is_number) &&
         std::ranges::all_of(fields.subspan(1),
                             [](auto f) { return is_absent(f) || is_number(f); });
}

bool is_label_of_totals(std::string_view field) {
  return label_in(field) != Label::kNone;
}

bool holds_sums(const CsvRow& row) {
  return !is_remark(row.fields) && std::ranges::any_of(row.fields, is_number) &&
         may_be_totals(row, true);
}

TotalsFinder::TotalsFinder(std::vector<bool> in_key, const LoadOptions& options, Verdict verdict)
    : in_key_(std::move(in_key)),
      skip_(options.totals == "skip"),
      named_(options.totals_lines),
      verdict_(std::move(verdict)),
      sums_(in_key_.size()),
      starts_{sums_},
      repeated_(in_key_.size()),
      habits_(in_key_.size()) {}

void TotalsFinder::add(const CsvRow& row, bool is_last) {
  is_below_totals_ &= is_remark(row.fields);
  if (is_below_totals_) {
    if (may_be_totals(row, is_last)) verdict_(row, false);
    return remarks_.push_back(row.line);
  }
  remarks_.clear();
  if (!may_be_totals(row, is_last)) {
    learn(row.fields);
    return add_up(row.fields);
  }
  check_heading();
  const bool is_first = records_ == 0 && first_.line == 0 && !is_last;
  if (is_first) first_ = {{row.fields.begin(), row.fields.end()}, row.line};
  const bool is_totals = !is_first && settle(row, is_last);
  if (!is_totals) add_up(row.fields);
  if (missed_ && missed_->line == row.line) missed_start_ = sums_;
  if (first_.line != 0 && labelled_.size() < kHeadingsTried) {
    labelled_.push_back(row.line);
    heading_ = {{row.fields.begin(), row.fields.end()}, row.line};
    heading_start_ = sums_;
  }
  if (!is_first && latest_start_ != row.line) return;
  starts_.push_back(sums_);
  if (starts_.size() > kMostStarts) starts_.erase(starts_.begin() + 2);
}

void TotalsFinder::check_heading() {
  const SampledRow heading = std::exchange(heading_, {});
  if (heading.line == 0) return;
  const std::vector<std::string_view> fields(heading.fields.begin(), heading.fields.end());
  Suspect row = describe({fields, heading.line}, false);
  row.has_own_text &= !row.is_alone;  // That is the group's name.
  compare(fields, heading_start_, row);
  heads_groups_ |= row.match == Match::kExact && row.terms > 1;
}

void TotalsFinder::finish() {
  if (first_.line != 0) {
    if (labelled_.size() > 1) check_heading();
    const std::vector<std::string_view> fields(first_.fields.begin(), first_.fields.end());
    starts_ = {starts_[1]};
    settle({fields, first_.line}, false);
  }
  std::erase_if(suspects_, [&](const Suspect& row) {
    return !is_in_doubt(row) || (row.is_kept && is_a_records_name(row));
  });
  if (suspects_.empty()) return;
  std::ranges::sort(suspects_, {}, &Suspect::line);
  const auto unsure =
      std::ranges::find_if(suspects_, [&](const Suspect& row) { return !is_surely_totals(row); });
  if (unsure == suspects_.end() && remarks_.empty() && skip_) return;
  std::set<uint64_t> lines = named_;
  lines.insert(remarks_.begin(), remarks_.end());
  if (heads_groups_) lines.insert(labelled_.begin(), labelled_.end());
  std::vector<uint64_t> found;
  std::ranges::transform(suspects_, std::back_inserter(found), &Suspect::line);
  std::string advice =
      "give the lines of all totals, as in --totals " + lines_to_give(lines, found, false);
  const Suspect& row = unsure == suspects_.end() ? suspects_[0] : *unsure;
  std::string_view doubt;
  if (unsure == suspects_.end()) {
    if (!remarks_.empty()) doubt = ", and the rows below it like remarks";
    if (remarks_.empty() && named_.empty()) advice = "say --totals skip";
  } else if (row.match != Match::kNone || row.repeats_group ||
             (row.sums_a_run && !row.is_in_summary)) {
    doubt = ", but may be a record that happens to hold their sum";
  } else if (row.is_in_summary) {
    doubt = ", and the rows around it like a summary, as of an average";
    advice = "give --totals the lines of all such rows";
  } else if (row.is_half) {
    doubt = ", but the other rows add up to twice as much, so some may be subtotals";
    advice = "give --totals the lines of all totals";
  } else {
    doubt = ", but is not the sum of the rows above";
  }
  throw LineError(row.line, fmt::format("this looks like a row of totals (\"{}\"){}; {}, or say "
                                        "--totals {} if all rows are records",
                                        row.label, doubt, advice, option_to_load(named_)));
}

void TotalsFinder::add_up(Fields fields) {
  for (size_t place = 0; place < std::min(fields.size(), sums_.size()); ++place) {
    for (const size_t mark : {0U, 1U}) {
      const double number = number_in(fields[place], mark).value_or(0);
      if (number == 0) continue;
      sums_[place].at(mark).value += number;
      ++sums_[place].at(mark).terms;
      auto& last = habits_[place].last_terms.at(mark);
      last.push_front(number);
      if (last.size() > kLongestRun) last.pop_back();
    }
  }
}

void TotalsFinder::learn(Fields fields) {
  ++records_;
  for (size_t place = 0; place < std::min(fields.size(), habits_.size()); ++place) {
    Habit& habit = habits_[place];
    habit.last_hash = hash_of(fields[place]);
    if (is_absent(fields[place])) {
      habit.has_gaps = true;
    } else {
      (is_value(fields[place]) ? habit.has_values : habit.has_words) = true;
      habit.lacks_digits |= std::ranges::none_of(fields[place], is_digit);
    }
  }
}

bool TotalsFinder::settle(const CsvRow& row, bool is_last) {
  Suspect suspect = describe(row, is_last);
  if (is_a_records_name(suspect)) {
    verdict_(row, false);
    return false;
  }
  for (const Sums& start : starts_) {
    compare(row.fields, start, suspect);
  }
  if (repeating_ > 0) compare(row.fields, repeated_, suspect);
  check_group_after_miss(row.fields, suspect);
  const bool adds_up = suspect.match != Match::kNone;
  suspect.is_in_summary = !adds_up && is_in_summary(row.fields, suspect);
  adding_up_ += adds_up ? 1 : 0;
  is_closed_ |= adds_up && (is_last || row.line == first_.line);
  const bool is_totals = adds_up || is_surely_totals(suspect);
  if (!is_totals && suspect.label_place && !suspect.has_own_text)
    check_small_group(row.fields, suspect);
  if (is_totals || suspect.repeats_group) {
    latest_start_ = row.line;
  } else {
    suspect.sums_a_run = sums_a_run(row.fields, suspect);
  }
  has_namesake_ |= !is_totals && suspect.is_alone;
  // Later records can make it look more like them, but not less.
  const bool is_suspect =
      is_totals || suspect.repeats_group || records_ == 0 || is_in_doubt(suspect);
  if (!is_totals && !suspect.label_place) learn(row.fields);
  if (suspect.label_place && (tallies_.size() < kMostLabels || tallies_.contains(suspect.label))) {
    Tally& tally = tallies_[suspect.label];
    const bool is_long_sum =
        suspect.sums_a_run && std::ranges::any_of(suspect.numbers, [&](size_t place) {
          return is_long(row.fields[place]);
        });
    ++(is_totals || suspect.repeats_group || is_long_sum ? tally.hits : tally.misses);
  }
  const bool is_like_one =
      (suspect.has_own_text || suspect.has_own_number) && !is_misplaced(suspect);
  const bool is_kept = suspect.is_kept =
      !is_totals || ((!skip_ || is_like_one) && !suspect.is_short);
  missed_.reset();
  if (suspect.label_place && !suspect.has_own_text && latest_start_ != row.line) missed_ = suspect;
  if (is_suspect) suspects_.push_back(std::move(suspect));
  is_below_totals_ = is_totals;
  verdict_(row, !is_kept);
  return is_totals;
}

// A total may leave out a row, such as a voided sale. That must not hide the later ones.
void TotalsFinder::check_group_after_miss(Fields fields, Suspect& row) {
  if (!missed_ || row.match != Match::kNone || !row.label_place || row.has_own_text ||
      row.line == first_.line) {
    return;
  }
  Suspect tried = row;
  std::erase_if(tried.numbers, [&](size_t place) { return !is_long(fields[place]); });
  compare(fields, missed_start_, tried);
  if (tried.match != Match::kExact || tried.terms < 2) return;
  compare(fields, missed_start_, row);
  if (row.match == Match::kNone) return;
  missed_->ends_group = true;
  suspects_.push_back(*missed_);
}

void TotalsFinder::check_small_group(Fields fields, Suspect& row) {
  bool has_terms = false;
  const auto is_its_sum = [&](size_t place) {
    return std::ranges::any_of(std::array{0U, 1U}, [&](size_t mark) {
      const std::optional<double> number = number_in(fields[place], mark);
      const double sum = sums_[place].at(mark).value - starts_.back()[place].at(mark).value;
      // What is subtracted leaves the rounding of all the rows before.
      const double slack = std::abs(sums_[place].at(mark).value) * kFloatShare;
      has_terms |= number.value_or(0) != 0;
      return number && std::abs(*number - sum) <= slack;
    });
  };
  row.repeats_group =
      records_ > 0 && !row.numbers.empty() && std::ranges::all_of(row.numbers, is_its_sum);
  if (!row.repeats_group || !has_terms) return;
  ++repeating_;
  for (const size_t place : row.numbers) {
    for (const size_t mark : {0U, 1U}) {
      repeated_[place].at(mark).value += number_in(fields[place], mark).value_or(0);
    }
  }
}

// A group may begin below a row that has no word for a total, such as "Gross Profit". Small numbers
// match some run by chance, so then all the row's must, and it may have nothing else of its own.
bool TotalsFinder::sums_a_run(Fields fields, const Suspect& row) const {
  if (!row.label_place || row.line == first_.line) return false;
  // Round payments match too, but come with their own id, and a date or a text.
  const auto is_own_id = [&](size_t place) {
    return in_key_[place] && hash_of(fields[place]) != habits_[place].last_hash;
  };
  if (row.has_text && !row.is_alone && !is_unlike_records(row) &&
      std::ranges::any_of(row.numbers, is_own_id)) {
    return false;
  }
  std::vector<size_t> amounts = row.numbers;
  std::erase_if(amounts, [&](size_t place) { return in_key_[place]; });
  const auto matches = [&](size_t place) { return is_run_above(fields[place], place, 2); };
  const auto is_long_match = [&](size_t place) { return is_long(fields[place]) && matches(place); };
  const auto is_long_repeat = [&](size_t place) {
    return is_long(fields[place]) && is_run_above(fields[place], place, 1);
  };
  if (std::ranges::any_of(amounts, is_long_match)) return true;
  return !row.has_own_text && !amounts.empty() &&
         (std::ranges::all_of(amounts, matches) || std::ranges::all_of(amounts, is_long_repeat));
}

bool TotalsFinder::is_run_above(std::string_view field, size_t place, size_t least_terms) const {
  for (const size_t mark : {0U, 1U}) {
    const double number = number_in(field, mark).value_or(0);
    double sum = 0;
    size_t terms = 0;
    for (const double term : habits_[place].last_terms.at(mark)) {
      sum += term;
      if (++terms >= least_terms && number != 0 && is_near(number, sum, kFloatShare)) return true;
    }
  }
  return false;
}

bool TotalsFinder::is_in_summary(Fields fields, const Suspect& row) const {
  if (!row.is_alone || row.has_own_text || has_namesake_ || row.line == first_.line) return false;
  for (const size_t place : row.numbers) {
    if (!is_long(fields[place])) continue;
    for (const size_t mark : {0U, 1U}) {
      const double number = number_in(fields[place], mark).value_or(0);
      Sum sum = sums_[place].at(mark);
      for (const double term :
           habits_[place].last_terms.at(mark) | std::views::take(kMostRowsOfSummary)) {
        if (sum.terms <= kLeastTermsOfSummary) break;
        sum = {sum.value - term, sum.terms - 1};
        if (number != 0 && is_near(number, sum.value, kFloatShare)) return true;
      }
    }
  }
  return false;
}

TotalsFinder::Suspect TotalsFinder::describe(const CsvRow& row, bool is_last) const {
  const Fields fields = row.fields;
  const auto [label, label_place] = find_label(fields, is_last);
  Suspect suspect{.line = row.line,
                  .label = fmt::format("{:.60}", label_of(fields)),
                  .is_last = is_last,
                  .is_short = fields.size() < habits_.size()};
  if (label != Label::kNone && label_place < habits_.size()) {
    suspect.label_place = label_place;
    suspect.is_alone = label == Label::kAlone;
    suspect.leads = label_place == first_filled(fields);
    suspect.ends = std::ranges::all_of(fields.subspan(label_place + 1), is_blank);
  }
  for (size_t place = 0; place < habits_.size(); ++place) {
    if (place == suspect.label_place) continue;
    const std::string_view field = place < fields.size() ? trim(fields[place]) : "";
    if (is_absent(field)) {
      suspect.gaps.push_back(place);
    } else if (is_number(field)) {
      suspect.numbers.push_back(place);
    } else if (!is_digit(field[0]) || is_date(field) || habits_[place].has_words) {  // Not "5 kg".
      // An amount with a unit, or a time, is none where all records have digits.
      suspect.has_text |= habits_[place].lacks_digits || records_ == 0 || is_date(field) ||
                          std::ranges::none_of(field, is_digit);
      suspect.has_own_text |= hash_of(field) != habits_[place].last_hash;
    }
  }
  suspect.is_nameless =
      is_last && is_absent(fields[0]) && (habits_[0].has_words || suspect.gaps.size() > 1);
  return suspect;
}

// The more the row looks like a record, the more its numbers must show.
void TotalsFinder::compare(Fields fields, const Sums& start, Suspect& row) const {
  const bool is_unlike = is_unlike_records(row);
  if (!row.label_place && !is_unlike && !row.is_nameless) return;
  const bool likely = row.label_place && !row.has_own_text;
  const uint64_t least_terms = likely && (is_unlike || (row.is_alone && row.leads)) ? 1 : 2;
  const bool may_be_rounded = likely || (row.is_alone && row.is_last);
  const bool is_outer = (row.is_last || row.line == first_.line) &&
                        (is_unlike || row.is_nameless || row.leads) && !row.has_own_text;
  Match best = Match::kNone;
  size_t sums = 0;
  size_t progressions = 0;  // Of those. 1, 2, 3 may be counting.
  size_t others = 0;
  size_t halves = 0;
  uint64_t most_terms = 0;
  size_t signs = 0;             // One small whole number may be an id, which is a sum by chance.
  bool has_new_key = false;     // Among the sums.
  bool adds_up_others = false;  // Several rows, in a column outside the key.
  for (const size_t place : row.numbers) {
    Match match = Match::kNone;
    bool counts = false;
    bool counts_on = false;
    bool is_half = false;
    uint64_t matched_terms = 0;
    for (const size_t mark : {0U, 1U}) {
      const double number = number_in(fields[place], mark).value_or(0);
      const double sum = sums_[place].at(mark).value - start[place].at(mark).value;
      const uint64_t terms = sums_[place].at(mark).terms - start[place].at(mark).terms;
      counts |= number != 0 && terms > 0;
      if (number == 0 || terms < least_terms) continue;
      is_half |= terms > (row.label_place ? 2 : 3) && is_near(2 * number, sum, kFloatShare);
      if (may_be_rounded && is_near(number, sum, kRoundingShare))
        match = std::max(match, Match::kRounded);
      if (is_near(number, sum, may_be_rounded ? kRoundingShare : kFloatShare))
        matched_terms = terms;
      adds_up_others |= !in_key_[place] && terms > 1 && is_near(number, sum, kRoundingShare);
      if (!is_near(number, sum, kFloatShare)) continue;
      match = Match::kExact;
      most_terms = std::max(most_terms, terms);
      counts_on |=
          terms == 2 && is_near(2 * number, 3 * habits_[place].last_terms.at(mark)[0], kFloatShare);
    }
    best = std::max(best, match);
    const bool is_amount = fields[place].find_first_of(".,") != std::string_view::npos;
    if (matched_terms > 1) signs += is_amount || matched_terms >= kTermsBeyondChance ? 2 : 1;
    progressions += counts_on ? 1 : 0;
    halves += is_half ? 1 : 0;
    const bool is_new = hash_of(fields[place]) != habits_[place].last_hash;
    if (match != Match::kNone) {
      ++sums;
      has_new_key |= in_key_[place] && is_new;
    } else if (counts && is_new) {
      ++others;
    }
  }
  // Without a word, one small number among several is half of its column's sum too often.
  const bool are_halves = row.label_place || (!row.has_text && 2 * halves >= row.numbers.size());
  row.is_half |= is_outer && halves > 0 && are_halves && &start == &starts_[0];
  const bool only_counts_on = sums == progressions;
  if (best <= row.match || (only_counts_on && (!likely || others > 0))) return;
  if (!likely && !row.leads && sums < others) return;
  row.match = best;
  row.terms = most_terms;
  row.is_beyond_chance = signs > 1;
  // Counts and averages follow the bare word. Elsewhere such a number may be a record's.
  row.has_own_number = (others > 0 && !(row.is_alone && row.leads)) ||
                       (progressions > 0 && !row.leads && sums > 1) ||
                       (has_new_key && !adds_up_others);
}

bool TotalsFinder::is_misplaced(const Suspect& row) const {
  return row.label_place && habits_[*row.label_place].has_values &&
         !habits_[*row.label_place].has_words;
}

bool TotalsFinder::is_unlike_records(const Suspect& row) const {
  const auto is_new_gap = [&](size_t place) { return !habits_[place].has_gaps; };
  const auto is_among_words = [&](size_t place) {
    return habits_[place].has_words && !habits_[place].has_values;
  };
  return records_ > 0 && (is_misplaced(row) || std::ranges::any_of(row.gaps, is_new_gap) ||
                          std::ranges::any_of(row.numbers, is_among_words));
}

// Among many rows of a product such as "Colgate Total", a few add up by chance.
bool TotalsFinder::is_a_records_name(const Suspect& row) const {
  const auto tally = tallies_.find(row.label);
  if (tally == tallies_.end() || !row.label_place || row.is_alone || row.line == first_.line ||
      heads_groups_ || is_unlike_records(row)) {
    return false;
  }
  return tally->second.misses >= std::max(kLeastNamesakes, 2 * tally->second.hits);
}

bool TotalsFinder::is_surely_totals(const Suspect& row) const {
  if ((skip_ && row.is_kept) || row.is_in_summary) return false;
  if (heads_groups_ || row.repeats_group || (row.is_half && row.match == Match::kNone))
    return false;
  if (row.match == Match::kNone) {
    // The rows that it sums may have been filtered. But if others add up, one of them may be a
    // record that it counts.
    return adding_up_ == 0 && row.is_alone && row.leads && !row.has_own_text && row.is_last &&
           (is_misplaced(row) || row.is_short);
  }
  if (is_misplaced(row) || row.is_short) return true;
  if (row.has_own_text || row.has_own_number) return false;
  const auto tally = tallies_.find(row.label);
  const bool names_records = tally != tallies_.end() && tally->second.misses > 0;
  if (!row.is_beyond_chance && (adding_up_ < 2 || names_records)) return false;
  if (is_unlike_records(row)) return true;
  // Only other totals, or a long sum, tell "North total,5" from "Total Wine,5".
  const bool is_no_accident = adding_up_ > 1 || row.terms >= kTermsBeyondChance;
  if (!row.label_place) return false;
  return is_closed_ &&
         ((row.is_alone && !has_namesake_) || (row.match == Match::kExact && is_no_accident));
}

bool TotalsFinder::is_in_doubt(const Suspect& row) const {
  if (row.match != Match::kNone || row.is_half || (heads_groups_ && row.label_place)) return true;
  if (row.ends_group || row.is_in_summary || row.sums_a_run ||
      (row.repeats_group && adding_up_ + repeating_ > 1))
    return true;
  const bool is_bare = row.is_alone && !row.has_text;
  if (row.leads && row.is_last && (skip_ || is_bare)) return true;
  if (row.leads && skip_ && is_bare) return true;
  if (row.ends && row.is_last && is_bare && (skip_ || row.numbers.size() == 1)) return true;
  if (!is_unlike_records(row)) return false;
  if (!row.leads) return is_bare && row.ends && row.is_last;
  return is_misplaced(row) || !row.has_own_text || (row.is_alone && row.is_last);
}

}  // namespace chunkwise
