// Makes what make_shared_image() does, from bytes that come a few at a time and so need never be
// whole on the heap. For one thread at a time. All of it throws kDiskFailure.
#pragma once

#include "io/image.h"

namespace chunkwise {

class SharedImageWriter {
 public:
  SharedImageWriter();

  void append(std::string_view bytes);
  ImagePtr finish() &&;

 private:
  Descriptor file_;
  uint64_t size_ = 0;
};

}  // namespace chunkwise
