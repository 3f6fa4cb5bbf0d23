#include "runtime/rough_links.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "runtime/float_sum.h"
#include "runtime/group_index.h"

namespace chunkwise {
namespace {

// The rough sums of one sink's groups, as the links go by.
class RunningSums {
 public:
  RunningSums(const Program& program, SinkIndex sink, SumBefore before)
      : sink_(sink),
        before_(std::move(before)),
        groups_(program.sinks[sink].keys, program.classes) {}

  // Returns the sums of `table`'s groups before it, and adds it.
  std::vector<double> advance(const CallTable& table) {
    const std::vector<uint32_t> groups = groups_.insert_all(table);
    std::vector<Value> keys;
    while (sums_.size() < groups_.size()) {
      keys.clear();
      for (const ValueColumn& column : groups_.keys()) {
        keys.push_back(column.at(sums_.size()));
      }
      sums_.push_back(before_(sink_, sums_.size(), keys));
    }
    std::vector<double> before;
    for (size_t row = 0; row < table.rough.size(); ++row) {
      before.push_back(sums_[groups[row]]);
      sums_[groups[row]] += table.rough[row];
    }
    add_roughly(table, groups, sums_);
    return before;
  }

  CallTable take(size_t operands) {
    CallTable table{.ticks = std::vector<uint64_t>(sums_.size()), .keys = groups_.take_keys()};
    std::iota(table.ticks.begin(), table.ticks.end(), 0);
    table.operands.assign(operands, ValueColumn(std::vector<int64_t>(sums_.size())));
    table.rough = std::move(sums_);
    return table;
  }

 private:
  SinkIndex sink_;
  SumBefore before_;
  GroupIndex groups_;
  std::vector<double> sums_;
};

}  // namespace

bool is_mostly_rough(std::span<const Link> links) {
  constexpr uint64_t kRoughPerOther = 10;
  std::array<uint64_t, 2> counts{};
  std::array<uint64_t, 2> records{};
  for (const Link& link : links) {
    counts[link.rough() ? 1 : 0] += link.condensed;
    records[link.rough() ? 1 : 0] += link.records;
  }
  return counts[1] > counts[0] && records[1] >= kRoughPerOther * records[0];
}

std::vector<std::vector<std::vector<double>>> guess_starts(const Program& program,
                                                           std::span<const Link> chain,
                                                           const SumBefore& before) {
  std::vector starts(chain.size(), std::vector<std::vector<double>>(program.sinks.size()));
  for (SinkIndex sink = 0; sink < program.sinks.size(); ++sink) {
    const auto is_rough = [&](const Link& link) { return !link.calls[sink].rough.empty(); };
    if (std::ranges::none_of(chain, is_rough)) continue;
    RunningSums sums(program, sink, before);
    for (size_t i = 0; i < chain.size(); ++i) {
      starts[i][sink] = sums.advance(chain[i].calls[sink]);
    }
  }
  return starts;
}

Link condense(const Program& program, std::span<const Link> chain) {
  Link whole = span_of(chain);
  whole.calls.resize(program.sinks.size());
  whole.condensed = chain.size();
  for (SinkIndex sink = 0; sink < program.sinks.size(); ++sink) {
    const auto has_addends = [&](const Link& link) {
      return !link.calls[sink].rough.empty() || !link.calls[sink].addend_rows.empty();
    };
    if (program.sinks[sink].fold != Fold::kSum || std::ranges::none_of(chain, has_addends))
      continue;
    RunningSums sums(program, sink, [](auto&&...) { return 0.0; });
    for (const Link& link : chain) {
      sums.advance(link.calls[sink]);
    }
    whole.calls[sink] = sums.take(program.sinks[sink].operands);
  }
  return whole;
}

}  // namespace chunkwise
