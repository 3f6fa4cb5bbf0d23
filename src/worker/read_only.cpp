#include "worker/read_only.h"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>

#include <list>
#include <memory_resource>
#include <span>
#include <vector>

namespace chunkwise::worker {
namespace {

class Mappings final : public std::pmr::memory_resource {
 public:
  void protect() const {
    for (const std::span<char> mapping : all_) {
      mprotect(mapping.data(), mapping.size(), PROT_READ);
    }
  }

 private:
  void* do_allocate(size_t bytes, size_t /*alignment*/) override {
    void* const start =
        mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) throw std::bad_alloc();
    return all_.emplace_back(static_cast<char*>(start), bytes).data();
  }
  void do_deallocate(void* /*start*/, size_t /*bytes*/, size_t /*alignment*/) override {}
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  std::vector<std::span<char>> all_;
};

struct Arena {
  static constexpr size_t kFirstBytes = 8 << 20;

  Mappings mappings;
  std::pmr::monotonic_buffer_resource blocks{kFirstBytes, &mappings};
};

}  // namespace

void make_read_only(const std::function<void()>& build) {
  static std::list<Arena> arenas;
  Arena& arena = arenas.emplace_back();
  const absl::Cleanup finish = [&arena, usual = std::pmr::set_default_resource(&arena.blocks)] {
    std::pmr::set_default_resource(usual);
    arena.mappings.protect();
  };
  build();
}

}  // namespace chunkwise::worker
