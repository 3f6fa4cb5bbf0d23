#include "io/combine.h"

namespace chunkwise {

Task<> when_all(std::vector<Task<>> tasks) {
  Completions<> completions;
  for (Task<>& task : tasks) {
    completions.add(std::move(task));
  }
  while (completions.pending() > 0) {
    (co_await completions.next()).result.take();
  }
}

}  // namespace chunkwise
