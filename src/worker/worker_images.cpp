#include "worker/worker_images.h"

#include <algorithm>

namespace chunkwise::worker {
namespace {

// Costs, in units of sending and opening a small image.
constexpr uint64_t kCostOfWorker = 1000;
constexpr uint64_t kBytesPerUnit = 128 << 10;  // For the page faults of a scan.
constexpr size_t kMostSaved = 10'000;
// A worker lives long enough to have paid for its start.
constexpr Duration kLeastLife = 5s;
constexpr Duration kLifeWithFewDead = 30s;
constexpr Duration kLifePerImage = 5ms;
constexpr uint64_t kFewDeadBytes = 64 << 20;

}  // namespace

bool WorkerImages::save(const ImagePtr& image) {
  return saved_.size() < kMostSaved &&
         saved_.try_emplace(image->id(), Entry{image, image->size()}).second;
}

bool WorkerImages::add(const ImagePtr& image, bool is_of_table) {
  if (saved_.contains(image->id())) return false;
  const auto [found, is_new] =
      others_.try_emplace(image->id(), Entry{image, image->size(), is_of_table});
  Entry& entry = found->second;
  if (std::exchange(entry.is_held, true)) return is_new;
  const uint64_t cost = 1 + image->size() / kBytesPerUnit;
  entry.waste += cost;
  waste_ += cost;
  return true;
}

bool WorkerImages::has(uint64_t id) const {
  const auto other = others_.find(id);
  return other != others_.end() ? other->second.is_held : saved_.contains(id);
}

void WorkerImages::note_reset() {
  for (auto& [id, entry] : others_) {
    entry.is_held = false;
  }
  std::erase_if(others_, [](const auto& other) { return !other.second.is_of_table; });
  remove_dead();
}

std::vector<uint64_t> WorkerImages::remove_dead() {
  std::vector<uint64_t> held;
  std::erase_if(others_, [&](const auto& other) {
    const auto& [id, entry] = other;
    if (!entry.image.expired()) return false;
    if (entry.is_held) held.push_back(id);
    waste_ -= entry.waste;
    return true;
  });
  return held;
}

bool WorkerImages::keeps_dead_files(Duration age) const {
  uint64_t bytes = 0;
  for (const auto& [id, entry] : saved_) {
    if (entry.bytes > kMaxCopiedBytes && entry.image.expired()) bytes += entry.bytes;
  }
  const Duration life = bytes > kFewDeadBytes ? kLeastLife : kLifeWithFewDead;
  return bytes > 0 && age > life + kLifePerImage * saved_.size();
}

bool WorkerImages::should_save_more() const {
  return saved_.size() < kMostSaved && waste_ > kCostOfWorker + 4 * saved_.size();
}

bool SentImages::note(TableId table, const ImagePtr& image) {
  if (table == TableId()) return false;
  sent_[{table, image->id()}] = image;
  return true;
}

std::vector<ImagePtr> SentImages::of(TableId table) const {
  std::vector<ImagePtr> images;
  for (auto next = sent_.lower_bound({table, 0}); next != sent_.end() && next->first.first == table;
       ++next) {
    if (ImagePtr image = next->second.lock()) images.push_back(std::move(image));
  }
  return images;
}

void SentImages::remove_dead() {
  std::erase_if(sent_, [](const auto& entry) { return entry.second.expired(); });
}

}  // namespace chunkwise::worker
