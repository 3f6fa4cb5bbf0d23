#include "cli/load/repeats.h"

#include <unistd.h>

#include <cstdlib>
#include <numeric>

namespace chunkwise {
namespace {

constexpr size_t kMostWaiting = 1 << 20;
constexpr size_t kHashesInSlice = 1 << 18;
// Chance gives that many in a load of over 10^12 records.
constexpr size_t kMostRepeatedHashes = 1 << 16;

}  // namespace

void RepeatCounter::add(std::span<const uint64_t> hashes) {
  if (waiting_.size() >= kMostWaiting) spill();
  waiting_.insert(waiting_.end(), hashes.begin(), hashes.end());
  page_sizes_.push_back(hashes.size());
}

void RepeatCounter::spill() {
  if (!file_) {
    path_ = std::filesystem::temp_directory_path() / "chunkwise-keys-XXXXXX";
    file_ = Descriptor(mkstemp(path_.data()));
    if (!file_) posix::fail("create", path_);
    unlink(path_.c_str());
  }
  const std::string_view bytes(reinterpret_cast<const char*>(waiting_.data()),
                               waiting_.size() * sizeof(uint64_t));
  posix::write_at(file_, posix::size_of(file_, path_), bytes, path_);
  waiting_.clear();
  spilled_pages_ = page_sizes_.size();
}

// Equal hashes fall in the same slice of the numbers, and each page is read once from end to end.
Repeats RepeatCounter::find() const {
  std::optional<posix::Mapping> mapping;
  if (file_) mapping.emplace(file_, path_);
  const auto* next = mapping ? reinterpret_cast<const uint64_t*>(mapping->bytes().data()) : nullptr;
  std::vector<std::span<const uint64_t>> pages;
  for (const size_t size : page_sizes_) {
    if (pages.size() == spilled_pages_) next = waiting_.data();
    pages.emplace_back(next, size);
    next += size;
  }

  Repeats repeats;
  const uint64_t slices = std::reduce(page_sizes_.begin(), page_sizes_.end()) / kHashesInSlice + 1;
  absl::flat_hash_set<uint64_t> distinct;
  for (uint64_t slice = 1; slice <= slices; ++slice) {
    const uint64_t last = slice == slices ? UINT64_MAX : UINT64_MAX / slices * slice;
    distinct.clear();
    distinct.reserve(kHashesInSlice);
    for (std::span<const uint64_t>& page : pages) {
      for (; !page.empty() && page.front() <= last; page = page.subspan(1)) {
        if (distinct.insert(page.front()).second) continue;
        ++repeats.count;
        if (repeats.hashes.size() < kMostRepeatedHashes) repeats.hashes.insert(page.front());
      }
    }
  }
  return repeats;
}

}  // namespace chunkwise
