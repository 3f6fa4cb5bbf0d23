#include "runtime/best_rows.h"

#include <algorithm>
#include <cmath>

namespace chunkwise {
namespace {

// One scalar of each score: text, or else words that compare as it does.
struct Leaf {
  ScalarsView view;
  std::vector<int64_t> words;
};

// None unless it is plain (program/compare.h).
std::optional<int64_t> ordered_word(const ScalarsView& view, size_t row) {
  const int64_t word = view.word(row);
  if (view.kind == Kind::kDecimal) return std::nullopt;
  if (view.kind != Kind::kFloat) return word;
  if (std::isnan(std::bit_cast<double>(word)) || word == INT64_MIN) return std::nullopt;
  return word < 0 ? word ^ INT64_MAX : word;
}

bool add_leaves(const ValueColumn& scores, std::vector<Leaf>& leaves) {
  if (!scores.items().empty()) {
    return scores.whole().kind == Kind::kTuple &&
           std::ranges::all_of(scores.items(),
                               [&](auto& part) { return add_leaves(part, leaves); });
  }
  const std::optional<ScalarsView> view = scores.scalars();
  if (!view) return false;
  Leaf& leaf = leaves.emplace_back(*view);
  for (size_t row = 0; row < view->size; ++row) {
    const std::optional<int64_t> word = ordered_word(*view, row);
    if (!word || view->is_none(row)) return false;
    if (!has_entries(view->kind)) leaf.words.push_back(*word);
  }
  return true;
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

std::optional<std::vector<uint32_t>> best_rows(const ValueColumn& scores, const Sink& sink,
                                               uint64_t limit) {
  std::vector<Leaf> leaves;
  if (!add_leaves(scores, leaves)) return std::nullopt;
  std::vector<uint32_t> rows = row_range(0, scores.size());
  if (rows.size() <= limit) return rows;
  const auto beats = [&](uint32_t a, uint32_t b) {
    for (const auto& [view, words] : leaves) {
      const auto order =
          words.empty() ? view.text_at(a) <=> view.text_at(b) : words[a] <=> words[b];
      if (order != 0) return (order > 0) == sink.greatest;
    }
    return sink.later_wins ? a > b : a < b;
  };
  std::ranges::nth_element(rows, rows.begin() + static_cast<ptrdiff_t>(limit), beats);
  rows.resize(limit);
  std::ranges::sort(rows);
  return rows;
}

}  // namespace chunkwise
