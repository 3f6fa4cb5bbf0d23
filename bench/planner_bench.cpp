// Times one whole-table plan for 1,000 nodes, on catalogs of 10,000 to 10 million chunks: the
// driver's division among cells, then a head's among its nodes, then a node's among its workers.
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <random>

#include "catalog/planner.h"

namespace chunkwise::catalog {
namespace {

constexpr uint32_t kNodes = 1000;
constexpr uint32_t kCellSize = 32;
constexpr uint32_t kCells = (kNodes + kCellSize - 1) / kCellSize;
constexpr uint64_t kRanges = 10'000;
constexpr uint64_t kKeysPerRange = 1'000'000;
constexpr size_t kWorkers = 8;

KeyInterval interval(uint64_t begin, uint64_t end) {
  return {{fmt::format("{:012}", begin)}, Key{fmt::format("{:012}", end)}};
}

// The first range of each cell's run.
uint64_t first_range(uint32_t cell) {
  return kRanges * std::min(cell * kCellSize, kNodes) / kNodes;
}

KeyInterval keys_of(uint32_t cell) {
  return interval(first_range(cell) * kKeysPerRange, first_range(cell + 1) * kKeysPerRange);
}

// Fixed triples within each cell, and ranges between half and all of the largest size.
Catalog make_catalog(uint64_t blocks_per_range) {
  std::mt19937_64 random(1);
  std::vector<Chunk> chunks;
  for (uint32_t cell = 0; cell < kCells; ++cell) {
    const uint32_t size = std::min(kCellSize, kNodes - cell * kCellSize);
    for (uint64_t range = first_range(cell); range < first_range(cell + 1); ++range) {
      const auto holder = [&](uint64_t step) {
        return Holder(cell * kCellSize + (range + step) % size);
      };
      const uint64_t begin = range * kKeysPerRange;
      const double cost = std::uniform_real_distribution(0.5e6, 1e6)(random);
      chunks.push_back({ChunkSize::kRange,
                        interval(begin, begin + kKeysPerRange),
                        cost,
                        {holder(0), holder(1), holder(3)}});
      for (uint64_t block = 0; block < blocks_per_range; ++block) {
        chunks.push_back({ChunkSize::kBlock,
                          interval(begin + kKeysPerRange * block / blocks_per_range,
                                   begin + kKeysPerRange * (block + 1) / blocks_per_range),
                          cost / static_cast<double>(blocks_per_range)});
      }
    }
  }
  return Catalog(std::move(chunks));
}

Catalog make_spans() {
  std::vector<Chunk> spans;
  for (uint32_t cell = 0; cell < kCells; ++cell) {
    spans.push_back({ChunkSize::kSpan, keys_of(cell), 1, {cell}});
  }
  return Catalog(std::move(spans));
}

template <class Work>
double median_milliseconds(const Work& work) {
  std::vector<double> times;
  for (uint32_t run = 0; run < 301; ++run) {
    const auto started = std::chrono::steady_clock::now();
    work(run % (kCells - 1));
    times.push_back(
        std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - started)
            .count());
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

std::map<Holder, std::vector<KeyInterval>> shares_of(const Cover& cover) {
  std::map<Holder, std::vector<KeyInterval>> shares;
  for (const CoverPiece& piece : cover) {
    shares[piece.holder.value()].push_back(piece.keys);
  }
  return shares;
}

double busiest_over_mean(const Cover& cover) {
  std::map<Holder, double> loads;
  double total = 0;
  double busiest = 0;
  for (const CoverPiece& piece : cover) {
    total += piece.cost;
    busiest = std::max(busiest, loads[piece.holder.value()] += piece.cost);
  }
  return busiest * static_cast<double>(loads.size()) / total;
}

void measure(uint64_t blocks_per_range) {
  const Catalog spans = make_spans();
  const Catalog catalog = make_catalog(blocks_per_range);
  const KeySet table(interval(0, kRanges * kKeysPerRange));
  const double in_turn = median_milliseconds([&](uint32_t cell) {
    const Cover cells = plan_cover(spans, table, {});
    const Cover nodes = plan_cover(catalog, KeySet(cells[cell].keys), {});
    cut_evenly(catalog, KeySet(shares_of(nodes).begin()->second), [](double) { return kWorkers; });
  });
  const double flat = median_milliseconds([&](uint32_t) { plan_cover(catalog, table, {}); });
  const Cover cover = plan_cover(catalog, table, {});
  fmt::print("{:>10} {:>18.3f} {:>22.3f} {:>8} {:>14.3f}\n", kRanges * (1 + blocks_per_range),
             in_turn, flat, cover.size(), busiest_over_mean(cover));
}

}  // namespace
}  // namespace chunkwise::catalog

int main() {
  fmt::print("{:>10} {:>18} {:>22} {:>8} {:>14}\n", "chunks", "three levels (ms)",
             "all in one place (ms)", "runs", "busiest / mean");
  for (const uint64_t blocks_per_range : {0, 9, 99, 999}) {
    chunkwise::catalog::measure(blocks_per_range);
  }
}
