// Immutable bytes that can be read here and handed to a sandboxed process. Thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>

namespace chunkwise {

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  int get() const { return number_; }
  Descriptor duplicate() const;
  int release() { return std::exchange(number_, -1); }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_ = -1;
};

class Image {
 public:
  Image();
  Image(const Image&) = delete;
  virtual ~Image() = default;

  // Aligned to at least 64 bytes.
  virtual std::string_view bytes() const = 0;
  // It leaves a file unmapped.
  virtual size_t size() const { return bytes().size(); }
  // A process has only so many mappings. A file's image gives its own up until it is next read,
  // which may then throw kCorrupt or kDiskFailure. No view of its bytes may be in use.
  virtual void unmap() const {}
  virtual bool is_mapped() const { return false; }
  // For a reader that should leave it unmapped: the same bytes under a mapping of their own, or
  // null if this image has them at hand.
  virtual std::shared_ptr<const Image> stand_in() const { return nullptr; }
  // A part of them. In a node, it throws kCorrupt where touching that part would end the process
  // with SIGBUS: a sector cannot be read, or the file has been cut short.
  virtual std::string_view read(size_t offset, size_t size) const {
    return bytes().substr(offset, size);
  }
  // A new read-only descriptor of the same bytes, to mmap. Descriptors are scarce: close it once
  // it has been sent. Throws kDiskFailure.
  virtual Descriptor open_descriptor() const = 0;
  // Never repeats in this process, so a worker may cache its mapping under it.
  uint64_t id() const { return id_; }

 private:
  uint64_t id_;
};

using ImagePtr = std::shared_ptr<const Image>;

// Copies `bytes` into memory. From its first open_descriptor on, the image holds a descriptor.
ImagePtr make_image(std::string_view bytes);

// Copies `bytes` straight into memory that workers can map. It holds a descriptor from the start.
ImagePtr make_shared_image(std::string_view bytes);

// What this process's images keep in shared memory, which the kernel counts for no process.
uint64_t shared_image_bytes();

// Maps all of a descriptor that another process sent. The image keeps the descriptor only if asked
// to, and open_descriptor needs that.
ImagePtr map_image(Descriptor descriptor, bool keep_descriptor = false);

}  // namespace chunkwise
