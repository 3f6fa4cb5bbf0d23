#include "runtime/best_rows.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/decimal_word.h"
#include "base/optimisation.h"
#include "program/compare.h"

namespace chunkwise {
namespace {

constexpr uint32_t kNoRow = UINT32_MAX;

// One scalar of each score: text, or else words that compare as it does.
struct Leaf {
  ScalarsView view;
  std::vector<int64_t> words;
};

// Gives them all one exponent, and leaves their coefficients. False if one overflows.
bool align_decimals(std::span<int64_t> words) {
  const int least = exponent_of(std::ranges::min(words, {}, exponent_of));
  for (int64_t& word : words) {
    int exponent = exponent_of(word);
    for (word = coefficient_of(word); exponent > least; --exponent) {
      if (__builtin_mul_overflow(word, 10, &word)) return false;
    }
  }
  return true;
}

bool order_floats(std::span<int64_t> words, bool may_tie) {
  constexpr int64_t kNegativeZero = INT64_MIN;
  for (int64_t& word : words) {
    if (std::isnan(std::bit_cast<double>(word)) || (word == kNegativeZero && !may_tie))
      return false;
    word = word < 0 ? kNegativeZero - word : word;
  }
  return true;
}

bool add_leaves(const ValueColumn& scores, bool may_tie, std::vector<Leaf>& leaves) {
  if (!scores.items().empty()) {
    return scores.whole().kind == Kind::kTuple &&
           std::ranges::all_of(scores.items(),
                               [&](auto& part) { return add_leaves(part, may_tie, leaves); });
  }
  const std::optional<ScalarsView> view = scores.scalars();
  if (!view || (view->nones != nullptr && std::memchr(view->nones, 1, view->size) != nullptr))
    return false;
  std::vector<int64_t>& words = leaves.emplace_back(*view).words;
  if (has_entries(view->kind)) return true;
  words.resize(view->size);
  std::memcpy(words.data(), view->words, view->size * sizeof(int64_t));
  if (view->kind == Kind::kDecimal) return may_tie && align_decimals(words);
  return view->kind != Kind::kFloat || order_floats(words, may_tie);
}

// The rows of each group in turn, and where each group's end.
std::pair<std::vector<uint32_t>, std::vector<uint32_t>> by_group(std::span<const uint32_t> groups) {
  std::vector<uint32_t> ends(std::ranges::max(groups) + 1);
  for (const uint32_t group : groups) {
    ++ends[group];
  }
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), uint32_t{0});
  std::vector<uint32_t> rows(groups.size());
  for (uint32_t row = 0; row < groups.size(); ++row) {
    rows[ends[groups[row]]++] = row;
  }
  return {std::move(rows), std::move(ends)};
}

// Moves those to the front that are among the `limit` best when they come, and returns them.
template <class Beats>
std::span<uint32_t> once_among_best(std::span<uint32_t> rows, size_t limit, const Beats& beats) {
  const std::span<uint32_t> heap = rows.first(limit);
  std::ranges::make_heap(heap, beats);
  size_t kept = limit;
  for (const uint32_t row : rows.subspan(limit)) {
    if (!beats(row, heap.front())) continue;
    std::ranges::pop_heap(heap, beats);
    rows[kept++] = std::exchange(heap.back(), row);
    std::ranges::push_heap(heap, beats);
  }
  return rows.first(kept);
}

// `sources` has the row whose operands take each row's tick and keys, if any.
CallTable with_operands_of(const CallTable& calls, std::vector<uint32_t> sources) {
  std::vector<uint32_t> places = row_range(0, sources.size());
  std::erase_if(places, [&](uint32_t place) { return sources[place] == kNoRow; });
  std::erase(sources, kNoRow);
  CallTable kept{pick(calls.ticks, places)};
  for (const ValueColumn& column : calls.keys) {
    kept.keys.push_back(pick(column, places));
  }
  for (const ValueColumn& column : calls.operands) {
    kept.operands.push_back(pick(column, sources));
  }
  return kept;
}

// None unless all are tuples of one length, or records with the same columns.
std::optional<ValueColumn> by_items(std::span<const Value> values) {
  const Value& first = values.front();
  if (first.kind() != Kind::kTuple && first.kind() != Kind::kRecord) return std::nullopt;
  const auto is_alike = [&](const Value& value) {
    return value.kind() == first.kind() &&
           std::ranges::equal(value.items(), first.items(), {}, &Value::bound, &Value::bound);
  };
  if (first.items().empty() || !std::ranges::all_of(values, is_alike)) return std::nullopt;
  Whole whole{.kind = first.kind()};
  if (whole.kind == Kind::kRecord) whole.number = std::ssize(first.items());
  std::vector<ValueColumn> columns;
  for (ColumnIndex place = 0; place < first.items().size(); ++place) {
    if (!first.items()[place].bound() && whole.kind == Kind::kRecord) continue;
    if (whole.kind == Kind::kRecord) whole.columns.push_back(place);
    std::vector<Value> items;
    items.reserve(values.size());
    for (const Value& value : values) {
      items.push_back(value.items()[place]);
    }
    columns.push_back(in_columns(std::move(items)));
  }
  return ValueColumn::of_items(std::move(columns), std::move(whole));
}

}  // namespace

ValueColumn in_columns(std::vector<Value> values) {
  Scalars scalars;
  if (std::ranges::all_of(values, [&](const Value& value) { return scalars.push_back(value); })) {
    return ValueColumn::of_scalars(std::move(scalars));
  }
  std::optional<ValueColumn> columns = by_items(values);
  return columns ? std::move(*columns) : ValueColumn(std::move(values));
}

bool is_ordered_like(const Value& score, const Value& model) {
  if (score.kind() != model.kind()) return false;
  if (score.kind() == Kind::kTuple)
    return std::ranges::equal(score.items(), model.items(), is_ordered_like);
  if (score.kind() == Kind::kFloat || score.kind() == Kind::kDecimal) return !holds_nan(score);
  return is_plain_like(score, model);
}

std::optional<CallTable> best_calls(const CallTable& calls, std::span<const uint32_t> groups,
                                    const Sink& sink, const SinkOptions& options) {
  const ValueColumn& scores = calls.operands[0];
  std::vector<Leaf> leaves;
  if (!add_leaves(scores, bears_ties(sink, options, !scores.items().empty()), leaves) ||
      !CW_OPTIMISE("best_by_columns"))
    return std::nullopt;
  const auto beats = [&](uint32_t a, uint32_t b) {
    for (const auto& [view, words] : leaves) {
      const auto order =
          words.empty() ? view.text_at(a) <=> view.text_at(b) : words[a] <=> words[b];
      if (order != 0) return (order > 0) == sink.greatest;
    }
    return sink.later_wins ? a > b : a < b;
  };
  auto [all, ends] = by_group(groups);
  std::vector<uint32_t> sources(all.size(), kNoRow);
  for (uint32_t begin = 0; const uint32_t end : ends) {
    std::span rows(all.data() + std::exchange(begin, end), all.data() + end);
    const uint32_t first = rows.front();
    if (rows.size() > options.limit && sink.keep_displaced) {
      rows = once_among_best(rows, options.limit, beats);
    } else if (rows.size() > options.limit) {
      std::ranges::nth_element(rows, rows.begin() + static_cast<ptrdiff_t>(options.limit), beats);
      rows = rows.first(options.limit);
    }
    // The earliest that is left stands where the group began.
    const uint32_t earliest = std::ranges::min(rows);
    for (const uint32_t row : rows) {
      sources[row == earliest ? first : row] = row;
    }
  }
  return with_operands_of(calls, std::move(sources));
}

}  // namespace chunkwise
