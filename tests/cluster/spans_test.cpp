// The layout's spans, against a walk over all its ranges.
#include <gtest/gtest.h>

#include "cluster/layout.h"
#include "io/random.h"

namespace chunkwise {
namespace {

constexpr TableId kTable{1};
using Spans = std::vector<std::tuple<KeyInterval, size_t, Span::Cells>>;

Spans walk(const Layout& layout) {
  Spans spans;
  for (const Range* range : layout.ranges_in(kTable)) {
    Span::Cells cells;
    for (const NodeId node : range->nodes()) {
      const CellId cell = layout.node(node)->cell;
      if (std::ranges::count(cells, cell) == 0) cells.push_back(cell);
    }
    if (spans.empty() || std::get<2>(spans.back()) != cells)
      spans.emplace_back(range->keys, 0, cells);
    std::get<0>(spans.back()).end = range->keys.end;
    ++std::get<1>(spans.back());
  }
  return spans;
}

Spans indexed(const Layout& layout) {
  Spans spans;
  for (const Span& span : layout.spans_of(kTable)) {
    spans.emplace_back(span.keys, span.ranges, span.cells);
  }
  return spans;
}

TEST(Spans, FollowSplitsMergesAndMoves) {
  Random random(1);
  RangeId last{1};
  LayoutChange first{.epoch = Epoch{1},
                     .tables = {{kTable}},
                     .ranges = {{last, kTable, {}, {}, {{NodeId{1}}, {NodeId{2}}}}}};
  for (uint32_t node = 1; node <= 6; ++node) {
    first.nodes.push_back({NodeId{node}, fmt::format("n{}", node), CellId{1 + node / 4}});
  }
  Layout layout;
  layout.apply(first);
  for (int step = 0; step < 2000; ++step) {
    const Key key{fmt::format("{:03}", random.below(60))};
    Range range = layout.range_at(kTable, key);
    LayoutChange change{.epoch = layout.version().next(), .removed_ranges = {range.id}};
    if (const uint64_t draw = random.below(3); draw == 0 && range.keys.begin < key) {
      change.ranges.push_back(
          {last = last.next(), kTable, {key, range.keys.end}, {}, range.holders});
      range.keys.end = key;
    } else if (draw == 1 && range.keys.end) {
      const Range& next = layout.range_at(kTable, *range.keys.end);
      change.removed_ranges.push_back(next.id);
      range.keys.end = next.keys.end;
    } else if (const NodeId node{static_cast<uint32_t>(1 + random.below(6))};
               range.holder(node) == nullptr) {
      random.pick(range.holders).node = node;
    }
    change.ranges.push_back(range);
    const auto without_counts = [](Spans spans) {
      for (auto& span : spans) {
        std::get<1>(span) = 0;
      }
      return spans;
    };
    const Spans before = without_counts(walk(layout));
    layout.apply(change);
    ASSERT_EQ(indexed(layout), walk(layout)) << step;
    ASSERT_EQ(layout.spans_version() == change.epoch, before != without_counts(walk(layout)));
  }
  Layout copy;
  copy.apply(layout.as_change());
  EXPECT_EQ(indexed(copy), walk(layout));
}

}  // namespace
}  // namespace chunkwise
