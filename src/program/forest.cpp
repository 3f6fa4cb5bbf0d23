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
using Tree = ForestWriter::Tree;

// The most that an address can scale a place by.
constexpr size_t kPlaceBytes = 8;

// Input 0 is above nothing, for the leaves.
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
  uint64_t trees = 0;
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

// In the order of the floats, as ints are quicker to compare. A NaN is above nothing.
int64_t rank_of(double number) {
  const auto bits = std::bit_cast<int64_t>(number);
  const int64_t size = bits & INT64_MAX;
  return size > std::bit_cast<int64_t>(double{INFINITY}) ? INT64_MIN : bits < 0 ? -size : size;
}

template <size_t kTogether, bool kChecksNone>
bool add_leaves(const char*& trees, const char* steps, const int64_t* inputs, double& total) {
  std::array<size_t, kTogether> places{};
  uint32_t depth = 0;
#pragma unroll
  for (size_t& place : places) {
    const auto tree = read_at<Tree>(std::exchange(trees, trees + sizeof(Tree)));
    place = tree.root;
    depth = std::max(depth, tree.depth);
  }
  for (; depth > 0; --depth) {
#pragma unroll
    for (size_t& place : places) {
      const char* const step = steps + kPlaceBytes * place;
      const auto input = read_at<uint32_t>(step + offsetof(Step, input));
      const uint32_t kind = (input - 1) % kInputsPerFeature;
      if (kChecksNone && input != 0 && kind <= kFalling && inputs[input - kind + kIsNone] > 0)
        return false;
      const bool is_above = inputs[input] > read_at<int64_t>(step + offsetof(Step, word));
      place = read_at<uint32_t>(step + offsetof(Step, next)) +
              sizeof(Step) / kPlaceBytes * static_cast<size_t>(is_above);
    }
  }
#pragma unroll
  for (const size_t place : places) {
    total += read_at<double>(steps + kPlaceBytes * place + offsetof(Step, word));
  }
  return true;
}

}  // namespace

std::optional<double> walk_forest(std::string_view table, double start,
                                  std::span<const double> features) {
  thread_local std::vector<int64_t> buffer;
  buffer.resize(1 + kInputsPerFeature * features.size(), INT64_MIN);
  int64_t* const inputs = buffer.data();
  uint64_t nones = 0;
  for (size_t i = 0; i < features.size(); ++i) {
    const auto none = static_cast<uint64_t>(is_none(features[i]));
    const auto rising = static_cast<uint64_t>(rank_of(features[i]));
    int64_t* const own = &inputs[1 + kInputsPerFeature * i];
    // The negative of the least int is itself, and one less is the greatest.
    own[kRising] = own[kRisingNoneFails] = static_cast<int64_t>(rising);
    own[kFalling] = own[kFallingNoneFails] = static_cast<int64_t>(-rising);
    own[kRisingNoneHolds] = static_cast<int64_t>(rising - none);
    own[kFallingNoneHolds] = static_cast<int64_t>(-rising - none);
    own[kIsNone] = static_cast<int64_t>(none);
    nones |= none << i % 64;
  }
  const auto header = read_at<Header>(table.data());
  const char* trees = table.data() + sizeof header;
  const char* const steps = trees + header.trees * sizeof(Tree);
  const auto left = [&] { return static_cast<size_t>(steps - trees) / sizeof(Tree); };
  while ((nones & header.needed) != 0 && left() > 0) {
    if (!add_leaves<1, true>(trees, steps, inputs, start)) return std::nullopt;
  }
  while (left() >= 8)
    add_leaves<8, false>(trees, steps, inputs, start);
  if (left() >= 4) add_leaves<4, false>(trees, steps, inputs, start);
  while (left() > 0)
    add_leaves<1, false>(trees, steps, inputs, start);
  return start;
}

void ForestWriter::add_tree(int32_t root, const std::function<Node(int32_t)>& node_at) {
  const auto place_of = [](size_t step) {
    return static_cast<uint32_t>(step * sizeof(Step) / kPlaceBytes);
  };
  auto& [first, deepest] = trees_.emplace_back(Tree{place_of(steps_.size())});
  // The nodes that wait are those of the next steps, each with its depth.
  for (std::deque<std::pair<int32_t, uint32_t>> waiting = {{root, 0}}; !waiting.empty();) {
    const auto [number, depth] = waiting.front();
    const Node node = node_at(number);
    const uint32_t children = place_of(steps_.size() + waiting.size());
    waiting.pop_front();
    deepest = std::max(deepest, depth);
    if (node.relation.empty()) {
      steps_.push_back({std::bit_cast<int64_t>(node.number), 0, place_of(steps_.size())});
      continue;
    }
    const bool falls = node.relation.starts_with('<');
    const int64_t limit = rank_of(falls ? -node.number : node.number) -
                          static_cast<int64_t>(node.relation.ends_with('='));
    uint32_t kind = !node.if_none ? kRising : *node.if_none ? kRisingNoneHolds : kRisingNoneFails;
    kind = node.relation == "is" ? kIsNone : kind + static_cast<uint32_t>(falls);
    if (kind <= kFalling) needed_ |= uint64_t{1} << node.feature % 64;
    steps_.push_back({limit, 1 + kInputsPerFeature * node.feature + kind, children});
    waiting.insert(waiting.end(), {{node.no, depth + 1}, {node.yes, depth + 1}});
  }
}

Bytes ForestWriter::finish() {
  Bytes table;
  const auto append = [&](auto items) {
    table.append(reinterpret_cast<const char*>(items.data()), items.size_bytes());
  };
  const Header header{needed_, trees_.size()};
  append(std::span(&header, 1));
  append(std::span(trees_));
  append(std::span(steps_));
  return table;
}

}  // namespace chunkwise
