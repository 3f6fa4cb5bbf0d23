#include "catalog/catalog.h"

#include <algorithm>
#include <map>
#include <set>

namespace chunkwise::catalog {
namespace {

constexpr size_t kFanOut = 8;

// Puts every chunk before the chunks that it encloses.
bool outermost_first(const Chunk& a, const Chunk& b) {
  if (auto order = a.keys.begin <=> b.keys.begin; order != 0) return order < 0;
  if (a.keys.end != b.keys.end) return !a.keys.end || (b.keys.end && *b.keys.end < *a.keys.end);
  return a.size > b.size;
}

}  // namespace

class Catalog::Builder {
 public:
  explicit Builder(Catalog& catalog) : catalog_(catalog) {
    intern({});
    open_.emplace_back();
  }

  void add(Chunk chunk) {
    while (!open_.back().entry.keys.contains(chunk.keys)) {
      close_innermost();
    }
    // Of two chunks that overlap without nesting, the earlier one keeps the shared keys.
    if (const auto& siblings = open_.back().parts; !siblings.empty()) {
      if (!siblings.back().keys.end) return;
      chunk.keys.begin = std::max(chunk.keys.begin, *siblings.back().keys.end);
      if (chunk.keys.empty()) return;
    }
    const Group group = chunk.holders.empty() ? open_.back().entry.group : intern(chunk.holders);
    open_.push_back(
        {{.keys = std::move(chunk.keys), .cost = chunk.cost, .group = group, .size = chunk.size}});
  }

  void finish() {
    while (open_.size() > 1) {
      close_innermost();
    }
    Entry root = seal(std::move(open_.back()));
    catalog_.entries_.push_back(std::move(root));
  }

 private:
  struct Open {
    Entry entry;
    std::vector<Entry> parts;
  };

  Group intern(Holders holders) {
    std::ranges::sort(holders);
    holders.erase(std::unique(holders.begin(), holders.end()), holders.end());
    auto [found, added] = known_.try_emplace(holders, catalog_.groups_.size());
    if (added) catalog_.groups_.push_back(std::move(holders));
    return found->second;
  }

  void close_innermost() {
    Entry entry = seal(std::move(open_.back()));
    open_.pop_back();
    open_.back().parts.push_back(std::move(entry));
  }

  Entry seal(Open open) {
    Entry& entry = open.entry;
    entry.cheapest = entry.cost;
    if (open.parts.empty()) return std::move(entry);
    std::vector<Entry> parts = fill_gaps(entry, std::move(open.parts));
    while (parts.size() > kFanOut) {
      parts = gather(parts);
    }
    const double cost_of_parts = adopt(entry, parts);
    if (entry.group == kNobody) entry.cost = cost_of_parts;
    entry.cheapest = std::min(entry.cost, cost_of_parts);
    return std::move(entry);
  }

  // Keys that no smaller chunk accounts for are read from the parent, and share its unexplained
  // cost.
  static std::vector<Entry> fill_gaps(const Entry& parent, std::vector<Entry> parts) {
    std::vector<Entry> tiles;
    std::vector<size_t> gaps;
    double unexplained = parent.cost;
    const auto add_gap = [&](KeyInterval keys) {
      if (keys.empty()) return;
      gaps.push_back(tiles.size());
      tiles.push_back({.keys = std::move(keys), .group = parent.group, .size = parent.size});
    };
    std::optional<Key> reached = parent.keys.begin;
    for (Entry& part : parts) {
      add_gap({*reached, part.keys.begin});
      reached = part.keys.end;
      unexplained -= part.cost;
      tiles.push_back(std::move(part));
    }
    if (reached) add_gap({*reached, parent.keys.end});
    for (const size_t gap : gaps) {
      tiles[gap].cost = std::max(unexplained, 0.0) / static_cast<double>(gaps.size());
      tiles[gap].cheapest = tiles[gap].cost;
    }
    return tiles;
  }

  // Joins neighbours into runs, so that no step of the planner looks at more than a few entries.
  std::vector<Entry> gather(std::span<Entry> entries) {
    std::vector<Entry> runs;
    for (size_t first = 0; first < entries.size(); first += kFanOut) {
      const auto parts = entries.subspan(first, std::min(kFanOut, entries.size() - first));
      runs.push_back(parts.size() == 1 ? std::move(parts[0]) : run_of(parts));
    }
    return runs;
  }

  Entry run_of(std::span<Entry> parts) {
    Entry run{.keys = {parts.front().keys.begin, parts.back().keys.end},
              .group = parts.front().group,
              .size = ChunkSize::kBlock,
              .chunks = 0,
              .synthetic = true};
    for (const Entry& part : parts) {
      run.cost += part.cost;
      run.chunks += part.chunks;
      if (part.group != run.group) run.group = kNobody;
      if (part.size != ChunkSize::kBlock) run.size = ChunkSize::kSpan;
    }
    if (run.size == ChunkSize::kSpan) run.chunks = 1;
    run.cheapest = adopt(run, parts);
    return run;
  }

  // Returns the cost of the cheapest cover that is made of the parts.
  double adopt(Entry& parent, std::span<Entry> parts) {
    parent.first_part = static_cast<uint32_t>(catalog_.entries_.size());
    parent.part_count = static_cast<uint32_t>(parts.size());
    double cost = 0;
    for (Entry& part : parts) {
      cost += part.cheapest;
      parent.mixed |= part.mixed || part.group != parent.group;
      catalog_.entries_.push_back(std::move(part));
    }
    return cost;
  }

  Catalog& catalog_;
  std::map<Holders, Group> known_;
  std::vector<Open> open_;  // Each encloses the next; the first is all keys.
};

Catalog::Catalog(std::vector<Chunk> chunks) {
  std::erase_if(chunks, [](const Chunk& chunk) { return chunk.keys.empty(); });
  if (!std::ranges::is_sorted(chunks, outermost_first)) {
    std::ranges::sort(chunks, outermost_first);
  }
  entries_.reserve(chunks.size() + chunks.size() / 4 + 1);
  Builder builder(*this);
  for (Chunk& chunk : chunks) {
    builder.add(std::move(chunk));
  }
  builder.finish();
  std::set<Holder> holders;
  for (const Holders& group : groups_) {
    holders.insert(group.begin(), group.end());
  }
  holder_count_ = holders.size();
}

}  // namespace chunkwise::catalog
