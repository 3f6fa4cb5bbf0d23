// Decision trees on numbers as a flat table, which a kDecide walks. Both engines use this code.
#pragma once

#include <bit>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/codec.h"

namespace chunkwise {

// The bits that stand for None among the features. No arithmetic makes this NaN.
inline constexpr uint64_t kNoneFeature = 0x7ff4'6e6f'6e65'0000;

// `start` plus, in order, the leaf to which each tree leads. None where CPython would raise.
std::optional<double> walk_forest(std::string_view table, double start,
                                  std::span<const double> features);

class ForestWriter {
 public:
  struct Node {
    // Of the feature to `number`, which is no NaN: < <= > >=. Or "is" None. Empty for a leaf, whose
    // value is `number`.
    std::string_view relation;
    uint32_t feature = 0;
    double number = 0;
    std::optional<bool> if_none;  // Without it, comparing None raises.
    int32_t yes = 0;
    int32_t no = 0;
  };

  void add_tree(int32_t root, const std::function<Node(int32_t)>& node_at);
  Bytes finish();

  // A step goes from a node to `next`, or to the one after that if its input is above its word.
  struct Step {
    int64_t word = 0;  // A leaf's is the bits of its value.
    uint32_t input = 0;
    uint32_t next = 0;
  };
  struct Tree {
    uint32_t root = 0;
    uint32_t depth = 0;
  };

 private:
  std::vector<Step> steps_;
  std::vector<Tree> trees_;
  uint64_t needed_ = 0;
};

}  // namespace chunkwise
