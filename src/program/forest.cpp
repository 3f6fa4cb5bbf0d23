// Every comparison is turned into `input > number`, with several inputs made from each feature. A
// leaf leads to itself. So a few trees are walked side by side for as many steps as the deepest
// has, with no branch to mispredict.
#include "program/forest.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <deque>

namespace chunkwise {
namespace {

using Step = ForestWriter::Step;

constexpr size_t kTogether = 4;

// A NaN is above nothing, as every comparison with one is false. Input 0 is a NaN, for the leaves.
enum Input : uint32_t {
  kRising,  // None raises.
  kFalling,
  kRisingNoneFails,
  kFallingNoneFails,
  kRisingNoneHolds,
  kFallingNoneHolds,
  kIsNone,
  kInputsPerFeature,
};

struct Header {
  uint64_t needed = 0;  // The features that some step takes not to be None, as bits modulo 64.
  uint64_t groups = 0;
};

struct Group {
  std::array<uint32_t, kTogether> roots{};
  uint32_t depth = 0;
};

template <class T>
T read_at(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

bool is_none(double feature) {
  return std::bit_cast<uint64_t>(feature) == kNoneFeature;
}

template <bool kChecksNone>
std::optional<double> add_leaves(std::string_view table, double total, const double* inputs) {
  const auto header = read_at<Header>(table.data());
  const char* const groups = table.data() + sizeof header;
  const char* const steps = groups + header.groups * sizeof(Group);
  for (size_t i = 0; i < header.groups; ++i) {
    auto [places, depth] = read_at<Group>(groups + i * sizeof(Group));
    for (; depth > 0; --depth) {
#pragma unroll
      for (uint32_t& place : places) {
        const auto step = read_at<Step>(steps + place);
        const uint32_t kind = (step.input - 1) % kInputsPerFeature;
        if (kChecksNone && step.input != 0 && kind <= kFalling &&
            inputs[step.input - kind + kIsNone] > 0) {
          return std::nullopt;
        }
        place = step.next + sizeof(Step) * static_cast<uint32_t>(inputs[step.input] > step.number);
      }
    }
    for (const uint32_t place : places) {
      total += read_at<Step>(steps + place).number;
    }
  }
  return total;
}

}  // namespace

std::optional<double> walk_forest(std::string_view table, double start,
                                  std::span<const double> features) {
  thread_local std::vector<double> inputs;
  inputs.resize(1 + kInputsPerFeature * features.size(), NAN);
  uint64_t nones = 0;
  for (size_t i = 0; i < features.size(); ++i) {
    const double x = features[i];
    const bool none = is_none(x);
    double* const own = &inputs[1 + kInputsPerFeature * i];
    own[kRising] = own[kRisingNoneFails] = x;
    own[kFalling] = own[kFallingNoneFails] = -x;
    const uint64_t mask = -static_cast<uint64_t>(none);
    const auto or_infinite = [&](double input) {
      return std::bit_cast<double>((std::bit_cast<uint64_t>(input) & ~mask) |
                                   (std::bit_cast<uint64_t>(double{INFINITY}) & mask));
    };
    own[kRisingNoneHolds] = or_infinite(x);
    own[kFallingNoneHolds] = or_infinite(-x);
    own[kIsNone] = or_infinite(0);
    nones |= (mask & 1) << i % 64;
  }
  return (nones & read_at<Header>(table.data()).needed) != 0
             ? add_leaves<true>(table, start, inputs.data())
             : add_leaves<false>(table, start, inputs.data());
}

void ForestWriter::add_tree(int32_t root, const std::function<Node(int32_t)>& node_at) {
  const auto bytes_to = [](size_t place) { return static_cast<uint32_t>(place * sizeof(Step)); };
  auto& [first, deepest] = trees_.emplace_back(bytes_to(steps_.size()), 0);
  // The nodes that wait are those of the next steps, each with its depth.
  for (std::deque<std::pair<int32_t, uint32_t>> waiting = {{root, 0}}; !waiting.empty();) {
    const auto [number, depth] = waiting.front();
    const Node node = node_at(number);
    const uint32_t children = bytes_to(steps_.size() + waiting.size());
    waiting.pop_front();
    deepest = std::max(deepest, depth);
    if (node.relation.empty()) {
      steps_.push_back({node.number, 0, bytes_to(steps_.size())});
      continue;
    }
    const bool falls = node.relation.starts_with('<');
    double limit = falls ? -node.number : node.number;
    if (node.relation.ends_with('=')) limit = std::nextafter(limit, -INFINITY);
    uint32_t kind = !node.if_none ? kRising : *node.if_none ? kRisingNoneHolds : kRisingNoneFails;
    kind = node.relation == "is" ? kIsNone : kind + static_cast<uint32_t>(falls);
    if (kind <= kFalling) needed_ |= uint64_t{1} << node.feature % 64;
    steps_.push_back({limit, 1 + kInputsPerFeature * node.feature + kind, children});
    waiting.insert(waiting.end(), {{node.no, depth + 1}, {node.yes, depth + 1}});
  }
}

Bytes ForestWriter::finish() {
  // Adding -0.0 changes nothing.
  while (trees_.size() % kTogether != 0) {
    add_tree(0, [](int32_t) { return Node{.number = -0.0}; });
  }
  std::vector<Group> groups(trees_.size() / kTogether);
  for (size_t i = 0; i < trees_.size(); ++i) {
    Group& group = groups[i / kTogether];
    group.roots[i % kTogether] = trees_[i].first;
    group.depth = std::max(group.depth, trees_[i].second);
  }
  Bytes table;
  const auto append = [&](auto items) {
    table.append(reinterpret_cast<const char*>(items.data()), items.size_bytes());
  };
  const Header header{needed_, groups.size()};
  append(std::span(&header, 1));
  append(std::span(groups));
  append(std::span(steps_));
  return table;
}

}  // namespace chunkwise
