#include <algorithm>

#include "base/key.h"

namespace chunkwise {
namespace {

// Compares upper bounds, where none is the greatest.
bool ends_before(const std::optional<Key>& a, const std::optional<Key>& b) {
  return a && (!b || *a < *b);
}

// The intervals that hold a key at or above `key`.
std::span<const KeyInterval> from_key(std::span<const KeyInterval> intervals, const Key& key) {
  const auto first = std::ranges::partition_point(
      intervals, [&](const KeyInterval& interval) { return interval.end && *interval.end <= key; });
  return {first, intervals.end()};
}

void append_overlaps(std::vector<KeyInterval>& out, std::span<const KeyInterval> intervals,
                     const KeyInterval& window) {
  if (window.empty()) return;
  intervals = from_key(intervals, window.begin);
  const auto end = std::ranges::partition_point(
      intervals, [&](const KeyInterval& each) { return !window.end || each.begin < *window.end; });
  if (end == intervals.begin()) return;
  // Only the two at the ends can reach outside.
  const size_t first = out.size();
  out.insert(out.end(), intervals.begin(), end);
  out[first] = out[first].intersect(window);
  if (out.size() > first + 1) out.back() = out.back().intersect(window);
}

}  // namespace

KeyInterval KeyInterval::with_prefix(const Key& prefix) {
  const size_t last = prefix.bytes.find_last_not_of('\xff');
  if (last == Bytes::npos) return {prefix, std::nullopt};
  Key end{prefix.bytes.substr(0, last + 1)};
  end.bytes.back() = static_cast<char>(static_cast<uint8_t>(end.bytes.back()) + 1);
  return {prefix, std::move(end)};
}

bool KeyInterval::contains(const KeyInterval& other) const {
  return other.empty() || (begin <= other.begin && !ends_before(end, other.end));
}

bool KeyInterval::overlaps(const KeyInterval& other) const {
  const Key& first = std::max(begin, other.begin);
  return (!end || first < *end) && (!other.end || first < *other.end);
}

KeyInterval KeyInterval::intersect(const KeyInterval& other) const {
  return {std::max(begin, other.begin), ends_before(end, other.end) ? end : other.end};
}

KeyInterval KeyInterval::hull(const KeyInterval& other) const {
  return {std::min(begin, other.begin), ends_before(end, other.end) ? other.end : end};
}

KeySet::KeySet(std::vector<KeyInterval> intervals) {
  if (!std::ranges::is_sorted(intervals, {}, &KeyInterval::begin)) {
    std::ranges::sort(intervals, {}, &KeyInterval::begin);
  }
  for (KeyInterval& next : intervals) {
    if (next.empty()) continue;
    if (intervals_.empty() || ends_before(intervals_.back().end, next.begin)) {
      intervals_.push_back(std::move(next));
    } else if (ends_before(intervals_.back().end, next.end)) {
      intervals_.back().end = std::move(next.end);
    }
  }
}

bool KeySet::contains(const Key& key) const {
  const auto rest = from_key(intervals_, key);
  return !rest.empty() && rest.front().begin <= key;
}

bool KeySet::overlaps(const KeyInterval& interval) const {
  const auto rest = from_key(intervals_, interval.begin);
  return !rest.empty() && rest.front().overlaps(interval);
}

KeySet KeySet::intersect(const KeyInterval& interval) const {
  KeySet out;
  append_overlaps(out.intervals_, intervals_, interval);
  return out;
}

KeySet KeySet::intersect(const KeySet& other) const {
  if (other.intervals_.size() > intervals_.size()) return other.intersect(*this);
  KeySet out;
  for (const KeyInterval& window : other.intervals_) {
    append_overlaps(out.intervals_, intervals_, window);
  }
  return out;
}

KeySet KeySet::subtract(const KeyInterval& interval) const {
  std::vector<KeyInterval> outside = {{Key{}, interval.begin}};
  if (interval.end) outside.push_back({*interval.end, std::nullopt});
  return intersect(KeySet(std::move(outside)));
}

}  // namespace chunkwise
