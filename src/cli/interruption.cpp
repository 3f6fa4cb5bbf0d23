#include "cli/interruption.h"

#include <atomic>

#include "base/error.h"

namespace chunkwise {
namespace {

std::atomic<bool> is_interrupted = false;
std::atomic<bool> has_thrown = false;

}  // namespace

Interruption::Interruption() {
  sigaction(SIGINT, nullptr, &before_);
  if (before_.sa_handler == SIG_IGN) return;
  struct sigaction action{};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  sigaction(SIGINT, &action, nullptr);
}

Interruption::~Interruption() {
  sigaction(SIGINT, &before_, nullptr);
  if (has_thrown) raise(SIGINT);
}

void Interruption::check() {
  if (!is_interrupted) return;
  has_thrown = true;
  throw Error(ErrorCode::kCancelled, "interrupted; nothing was written");
}

}  // namespace chunkwise
