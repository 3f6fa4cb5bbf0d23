#include "worker/shelves.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace chunkwise::worker {
namespace {

constexpr Duration kUnusedTime = 30s;
constexpr uint64_t kStatBlockBytes = 512;

Task<> wipe(Env& env, Shelves::MemoryPtr memory, uint64_t bytes) {
  auto punch = [memory, bytes] {
    return fallocate(memory->file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
                     static_cast<off_t>(bytes));
  };
  co_await env.offload(std::move(punch));
}

}  // namespace

Shelves::MemoryPtr Shelves::of(const std::string& user) {
  if (MemoryPtr memory = by_user_[user].lock()) return memory;
  Descriptor file(memfd_create("chunkwise-shelf", MFD_CLOEXEC));
  if (bytes_ == 0 || !file || ftruncate(file.get(), static_cast<off_t>(bytes_)) != 0)
    return nullptr;
  auto memory = std::make_shared<Memory>(Memory{std::move(file)});
  by_user_[user] = memory;
  return memory;
}

void Shelves::note_use(const MemoryPtr& memory) {
  struct stat status{};
  if (!memory || fstat(memory->file.get(), &status) != 0) return;
  memory->used = env_.now();
  const uint64_t resident = status.st_blocks * kStatBlockBytes;
  if (std::exchange(memory->resident, resident) < resident) trim();
}

uint64_t Shelves::resident_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [user, weak] : by_user_) {
    if (const MemoryPtr memory = weak.lock()) bytes += memory->resident;
  }
  return bytes;
}

void Shelves::trim() {
  std::erase_if(by_user_, [](const auto& entry) { return entry.second.expired(); });
  std::vector<MemoryPtr> all;
  for (const auto& [user, weak] : by_user_) {
    if (MemoryPtr memory = weak.lock()) all.push_back(std::move(memory));
  }
  std::ranges::sort(all, std::greater(), &Memory::used);
  uint64_t total = 0;
  for (const MemoryPtr& memory : all) {
    total += std::min(memory->resident, bytes_);
    if (memory->resident == 0 || (total <= bytes_ && env_.now() - memory->used < kUnusedTime))
      continue;
    memory->resident = 0;
    tasks_.spawn(wipe(env_, memory, bytes_));
  }
}

}  // namespace chunkwise::worker
