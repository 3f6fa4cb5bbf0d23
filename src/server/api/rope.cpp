#include "server/api/rope.h"

#include <algorithm>

namespace chunkwise {

void Rope::append(Bytes bytes) {
  if (bytes.empty()) return;
  size_ += bytes.size();
  const auto owner = std::make_shared<const Bytes>(std::move(bytes));
  blocks_.push_back({owner, *owner});
}

void Rope::append(const Rope& other) {
  size_ += other.size_;
  blocks_.insert(blocks_.end(), other.blocks_.begin(), other.blocks_.end());
}

Bytes Rope::read(uint64_t offset, uint64_t most) const {
  Bytes out;
  out.reserve(std::min(most, size_ - std::min(size_, offset)));
  for (const Block& block : blocks_) {
    if (out.size() == most) break;
    if (offset < block.bytes.size()) out += block.bytes.substr(offset, most - out.size());
    offset -= std::min<uint64_t>(offset, block.bytes.size());
  }
  return out;
}

Bytes Rope::take_front(uint64_t most) {
  Bytes out = read(0, most);
  size_ -= out.size();
  size_t left = out.size();
  while (left > 0 && left >= blocks_.front().bytes.size()) {
    left -= blocks_.front().bytes.size();
    blocks_.pop_front();
  }
  if (left > 0) blocks_.front().bytes.remove_prefix(left);
  return out;
}

}  // namespace chunkwise
