// An image that its maker goes on filling while other threads and processes read it. They must be
// told by some other means which of its bytes are final. For one writer at a time.
#pragma once

#include "io/image.h"

namespace chunkwise {

class GrowingImage : public Image {
 public:
  // It starts as zeros, which take no memory.
  virtual char* data() = 0;
  // Counts in shared_image_bytes().
  virtual void note_used(size_t bytes) = 0;
  // Shortens it for good. Call it once, before anyone else reads it.
  virtual void seal(size_t size) = 0;
};

// Throws kDiskFailure.
std::shared_ptr<GrowingImage> make_growing_image(size_t most_bytes);

}  // namespace chunkwise
