#include "cli/load/bare_totals.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/text.h"
#include "cli/load/spellings.h"
#include "cli/load/totals.h"

namespace chunkwise {
namespace {

constexpr size_t kMostPlaces = 8;
constexpr uint64_t kRowsSeen = 10'000;
constexpr double kRoundingShare = 1e-3;   // A report rounds each row, and its total apart.
constexpr double kShareWithAWord = 1e-4;  // Likewise, for all totals together.
constexpr int kMostLevels = 4;
constexpr uint64_t kLeastSplitTerms = 4;

// Evidence, in bits. journal/bugs/file-26-totals-without-a-word.md has the trial that set these.
constexpr double kEnough = 9;
constexpr double kEnoughInAnyOrder = 14;
constexpr double kEnoughWithAWord = 6;
constexpr double kForAnotherSum = 2;
constexpr double kForAnotherTerm = 1.5;
constexpr double kAgainstAMiss = 4;
constexpr double kMostForTwoTerms = 6;   // One price on a list may be the sum of two others.
constexpr double kMostBesideOthers = 4;  // Those may be averages, or a record's own numbers.

bool is_word_or_date(std::string_view field) {
  return !is_absent(field) &&
         (absl::ascii_isalpha(field[0]) || !absl::ascii_isascii(field[0]) || is_date(field));
}

}  // namespace

BareTotalsFinder::BareTotalsFinder(size_t width, const std::vector<size_t>& places,
                                   const std::set<size_t>& labelled, uint64_t rows)
    : width_(width) {
  const auto split_at = [&](size_t place, bool is_labelled) {
    if (rows > kRowsSeen) return;
    splits_.push_back({.place = place,
                       .is_labelled = is_labelled,
                       .totals = Sums(2 * width),
                       .records = Sums(2 * width),
                       .bits = std::vector<double>(2 * width)});
  };
  for (const size_t place : places | std::views::take(kMostPlaces)) {
    gaps_.push_back({.place = place, .group = Sums(2 * width), .all = Sums(2 * width)});
    split_at(place, false);
  }
  for (const size_t place : labelled | std::views::take(kMostPlaces)) {
    split_at(place, true);
  }
}

void BareTotalsFinder::add(const CsvRow& row, bool is_known) {
  rows_seen_ += is_known ? 0 : 1;
  if (row.fields.size() < width_) return;
  Terms terms(2 * width_);
  for (size_t i = 0; i < terms.size(); ++i) {
    const std::string_view field = row.fields[i / 2];
    if (const auto number = number_in(field, i % 2)) terms[i] = {*number, bits_in(field)};
  }
  if (std::ranges::count(terms, 0.0, &Term::value) == std::ssize(terms)) return;
  Texts texts;
  for (size_t place = 0; place < width_ && rows_seen_ <= kRowsSeen; ++place) {
    const std::string_view field = trim(row.fields[place]);
    if (terms[2 * place].value == 0 && terms[2 * place + 1].value == 0 && is_word_or_date(field))
      texts.push_back(std::hash<std::string_view>()(field) + place);
  }
  for (Split& split : splits_) {
    if (!is_known || split.is_labelled) split.add(row, terms, texts);
  }
  if (is_known) return;
  for (Gap& gap : gaps_) {
    if (is_absent(row.fields[gap.place])) {
      if (rows_ == 0) gap.first = terms;
      gap.first_is_outer |= rows_ == 1 && !gap.first.empty();
      add_total(gap, terms, texts, row.line);
      continue;
    }
    gap.groups += gap.group_rows++ == 0 ? 1 : 0;
    add_up(terms, gap.group);
    add_up(terms, gap.all);
    gap.group_texts.insert(texts.begin(), texts.end());
  }
  std::erase_if(gaps_, [](const Gap& gap) { return gap.is_lost(); });
  ++rows_;
}

void BareTotalsFinder::add_up(const Terms& terms, Sums& sums) {
  for (size_t i = 0; i < terms.size(); ++i) {
    const double value = terms[i].value;
    Sum& sum = sums[i];
    if (value != 0) sum = {sum.value + value, value, sum.terms + 1, sum.has_negative || value < 0};
  }
}

// A row with a text of its own, such as "payout", is a record.
void BareTotalsFinder::weigh(Case& side, const Terms& total, const Texts& texts, const Gap& gap,
                             const std::vector<uint64_t>& at) {
  const auto is_its_own = [&](size_t text) { return !gap.group_texts.contains(text); };
  if (std::ranges::any_of(texts, is_its_own)) return void(++side.misses);
  side.weigh(total, gap.group, at);
}

// Of several totals in a row, the one next to the group is its own. The others are outer ones.
void BareTotalsFinder::add_total(Gap& gap, const Terms& terms, const Texts& texts, uint64_t line) {
  if (gap.group_rows > 0) {
    if (!gap.first.empty()) weigh(gap.above, gap.latest, gap.latest_texts, gap, gap.block);
    weigh(gap.below, terms, texts, gap, {line});
    gap.group_texts = TextSet();
    std::ranges::fill(gap.group, Sum());
    gap.group_rows = 0;
    gap.block.clear();
  } else if (!gap.below.lines.empty() && gap.below.lines.back() == gap.block.back()) {
    gap.below.lines.push_back(line);
  }
  gap.latest = terms;
  gap.latest_texts = texts;
  gap.block.push_back(line);
}

bool BareTotalsFinder::wants_more() const {
  // A first row that exceeds so many others may be the total of them all.
  const auto may_yet_add_up = [](const Gap& gap) {
    for (size_t i = 0; i < gap.first.size() && !gap.above.holds(); ++i) {
      const Sum& sum = gap.all[i];
      if (sum.terms > kRowsSeen / 2 && !sum.has_negative && gap.first[i].value > sum.value)
        return true;
    }
    return false;
  };
  if (!splits_.empty()) return true;
  return rows_seen_ < kRowsSeen ? !gaps_.empty() : std::ranges::any_of(gaps_, may_yet_add_up);
}

std::vector<uint64_t> BareTotalsFinder::lines(bool at_end) const {
  std::vector<uint64_t> lines = lines_beside_groups(at_end);
  for (const Split& split : splits_) {
    if (at_end && split.holds()) std::ranges::copy(split.lines, std::back_inserter(lines));
  }
  std::ranges::sort(lines);
  lines.erase(std::ranges::unique(lines).begin(), lines.end());
  return lines;
}

std::vector<uint64_t> BareTotalsFinder::lines_beside_groups(bool at_end) const {
  for (Gap gap : gaps_) {
    if (at_end && !gap.first.empty() && gap.group_rows > 0)
      weigh(gap.above, gap.latest, gap.latest_texts, gap, gap.block);
    // An outer total may be of only some of the groups, so one that misses says nothing.
    const auto weigh_outer = [&](Case& side, const Terms& total) {
      Case more = side;
      more.weigh(total, gap.all, {});
      if (at_end && gap.groups > 1 && more.misses == side.misses) side = more;
    };
    if (gap.first_is_outer) weigh_outer(gap.above, gap.first);
    if (gap.group_rows == 0 && gap.block.size() > 1) weigh_outer(gap.below, gap.latest);
    if (gap.above.holds()) return gap.above.lines;
    if (gap.below.holds()) return gap.below.lines;
  }
  return {};
}

void BareTotalsFinder::Case::weigh(const Terms& total, const Sums& group,
                                   const std::vector<uint64_t>& at) {
  size_t sums = 0;
  size_t others = 0;  // Columns whose numbers are no sums, nor the group's own, as a year is.
  double best = 0;
  bool is_rounded = false;  // That is no miss, and no evidence.
  for (size_t place = 0; place < total.size(); place += 2) {
    const auto adds_up = [&](size_t i) {
      return total[i].value != 0 && is_near(total[i].value, group[i].value);
    };
    const size_t i = adds_up(place + 1) || total[place].value == 0 ? place + 1 : place;
    const Sum& sum = group[i];
    if (!adds_up(i)) {
      is_rounded |= sum.terms > 1 && is_near(total[i].value, sum.value, kRoundingShare);
      others += total[i].value != 0 && sum.terms > 0 && total[i].value != sum.last ? 1 : 0;
      continue;
    }
    ++sums;
    // Records often repeat a price, and twice that is no rarer.
    if (is_near(sum.value, sum.last * static_cast<double>(sum.terms))) continue;
    const uint64_t more_terms = sum.has_negative ? 0 : std::min<uint64_t>(sum.terms - 2, 4);
    const double own = sum.terms == 2 ? std::min(total[i].bits, kMostForTwoTerms) : total[i].bits;
    best = std::max(best, own + kForAnotherTerm * static_cast<double>(more_terms));
  }
  if (sums == 0 && !is_rounded) return void(++misses);
  if (best > 0 && others == 0) best += kForAnotherSum * static_cast<double>(sums - 1);
  if (others >= sums) best = std::min(best, kMostBesideOthers);
  ++matches;
  if (best > 0) bits += best + (bits > 0 ? kForAnotherSum : 0);
  std::ranges::copy(at, std::back_inserter(lines));
}

bool BareTotalsFinder::Case::holds() const {
  return matches > misses && bits - kAgainstAMiss * static_cast<double>(misses) >= kEnough;
}

bool BareTotalsFinder::Case::is_lost() const {
  return misses > matches + 3;
}

void BareTotalsFinder::Split::add(const CsvRow& row, const Terms& terms, const Texts& texts) {
  const bool is_total =
      is_absent(row.fields[place]) || (is_labelled && is_label_of_totals(row.fields[place]));
  add_up(terms, is_total ? totals : records);
  if (!is_labelled) (is_total ? total_texts : record_texts).insert(texts.begin(), texts.end());
  if (!is_total) return;
  lines.push_back(row.line);
  for (size_t i = 0; i < terms.size(); ++i) {
    bits[i] = std::max(bits[i], terms[i].bits);
  }
}

// Each level of totals counts every record once more.
bool BareTotalsFinder::Split::holds() const {
  if (!std::ranges::all_of(total_texts, [&](size_t text) { return record_texts.contains(text); }))
    return false;
  for (size_t i = 0; i < totals.size(); ++i) {
    const Sum& sum = records[i];
    const bool is_enough = is_labelled
                               ? bits[i] >= kEnoughWithAWord
                               : bits[i] >= kEnoughInAnyOrder && sum.terms >= kLeastSplitTerms;
    if (!is_enough || std::abs(sum.value) < 1 || totals[i].terms >= sum.terms ||
        is_near(sum.value, sum.last * static_cast<double>(sum.terms))) {
      continue;
    }
    for (int levels = 1; levels <= kMostLevels; ++levels) {
      if (is_near(totals[i].value, levels * sum.value, is_labelled ? kShareWithAWord : kFloatShare))
        return true;
    }
  }
  return false;
}

}  // namespace chunkwise
