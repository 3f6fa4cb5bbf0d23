#include "analysis/infer/effort.h"

namespace chunkwise::analysis {

Effort::Effort() : outer_(std::exchange(current_, this)) {}

Effort::~Effort() {
  current_ = outer_;
}

}  // namespace chunkwise::analysis
