// Bytes in blocks, so that adding to a long text, copying it and taking from its front never move
// much of it. A plain value; copies share their blocks.
#pragma once

#include <deque>
#include <memory>
#include <string_view>

#include "base/fields.h"

namespace chunkwise {

class Rope {
 public:
  Rope() = default;
  explicit Rope(Bytes bytes) { append(std::move(bytes)); }

  uint64_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  void append(Bytes bytes);
  void append(const Rope& other);

  // Up to `most` bytes.
  Bytes read(uint64_t offset, uint64_t most) const;
  Bytes take_front(uint64_t most);

 private:
  struct Block {
    std::shared_ptr<const Bytes> owner;
    std::string_view bytes;
  };

  std::deque<Block> blocks_;
  uint64_t size_ = 0;
};

}  // namespace chunkwise
