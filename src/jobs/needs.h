// What a job needs of the node that drives it, besides its request. Plain values.
#pragma once

#include <string>
#include <vector>

#include "io/image.h"

namespace chunkwise {

struct JobNeeds {
  std::string python;                 // The client's, such as "3.13.5". Empty: the built-in one.
  std::vector<std::string> packages;  // Those that it reaches, such as "scikit_learn 1.9.1".
  // The pickles of their values, or null. A node never looks inside, and the driver maps them.
  ImagePtr attachment;
};

}  // namespace chunkwise
