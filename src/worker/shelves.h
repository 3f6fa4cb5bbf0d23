// The memory behind the shelves (runtime/shelf.h) of a node's users. Pages are taken as workers use
// them. For the node's thread only.
#pragma once

#include <map>

#include "io/env.h"

namespace chunkwise::worker {

class Shelves {
 public:
  struct Memory {
    Descriptor file;
    uint64_t resident = 0;
    Time used;
  };
  using MemoryPtr = std::shared_ptr<Memory>;

  // One shelf has that many bytes, and so have all together once their pieces have ended.
  Shelves(Env& env, uint64_t bytes) : env_(env), bytes_(bytes) {}

  uint64_t bytes() const { return bytes_; }

  // It lasts as long as a worker holds it. Null if the system has none to give. `user` also
  // names the table, so that records cannot pass to a worker of another.
  MemoryPtr of(const std::string& user);
  // After a piece.
  void note_use(const MemoryPtr& memory);
  // Wipes those that have lain unused, and the least recently used while there are too many pages.
  void trim();
  uint64_t resident_bytes() const;

 private:
  Env& env_;
  uint64_t bytes_;
  std::map<std::string, std::weak_ptr<Memory>> by_user_;
  TaskGroup tasks_;
};

}  // namespace chunkwise::worker
