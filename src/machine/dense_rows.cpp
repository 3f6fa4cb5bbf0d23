#include "machine/dense_rows.h"

namespace chunkwise::codegen {
namespace {

// In the instructions of a vector loop, for a group of rows.
constexpr size_t kCostOfMoving = 20;   // A column.
constexpr size_t kCostOfPicking = 15;  // A tally's calls.
constexpr size_t kCostOfLookup = 15;

template <class T>
void gather_as(const void* array, std::span<const uint16_t> rows, std::span<const uint16_t> needed,
               void* out) {
  for (const uint16_t row : needed)
    static_cast<T*>(out)[row] = static_cast<const T*>(array)[rows[row]];
  if (!needed.empty()) return;
#pragma unroll 4
  for (size_t i = 0; i < rows.size(); ++i)
    static_cast<T*>(out)[i] = static_cast<const T*>(array)[rows[i]];
}

}  // namespace

bool DenseRows::pays(const Manifest& manifest, size_t passed, size_t rows) {
  const size_t tally = manifest.tally_loop.cost + kCostOfPicking * manifest.tallies.size();
  const size_t moving = kCostOfMoving * (manifest.tally_loop.columns.size() + 1);
  return manifest.filter.cost * rows + (moving + tally) * passed < tally * rows;
}

bool DenseRows::gate_pays(const Manifest& manifest, size_t passed, size_t rows) {
  const VectorLoopPlan& filter = manifest.filter;
  const size_t cost = filter.cost + kCostOfLookup * filter.lookups;
  const size_t moving = kCostOfMoving * (filter.columns.size() + 1);
  return passed == 0 || manifest.gate->cost * rows + (moving + cost) * passed < cost * rows;
}

void DenseRows::choose(std::span<const uint16_t> rows) {
  rows_.assign(rows.begin(), rows.end());
  needed_.clear();
  used_ = 0;
}

std::span<const uint16_t> DenseRows::narrow(std::span<const uint16_t> rows) {
  needed_.assign(rows.begin(), rows.end());
  if (rows.empty()) return rows_;
  origins_.resize(rows.size());
  gather_as<uint16_t>(rows_.data(), rows, {}, origins_.data());
  return origins_;
}

const void* DenseRows::gather(const void* array, size_t width) {
  if (used_ == arrays_.size()) arrays_.push_back(std::make_unique_for_overwrite<RowWords>());
  void* const out = arrays_[used_++]->data();
  (width == 1   ? gather_as<uint8_t>
   : width == 4 ? gather_as<uint32_t>
                : gather_as<int64_t>)(array, rows_, needed_, out);
  return out;
}

}  // namespace chunkwise::codegen
