#include "io/future.h"

namespace chunkwise {

std::exception_ptr detail::broken_promise() {
  return std::make_exception_ptr(
      Error(ErrorCode::kUnreachable, "the work was abandoned before it gave an answer"));
}

}  // namespace chunkwise
