// Lets the store run while src/worker is not part of the build: every job is refused.

#include "worker/process_executor.h"
#include "worker/zygote.h"

namespace chunkwise {
namespace {

[[noreturn]] void refuse() {
  throw Error(ErrorCode::kRefused, "this build cannot run jobs");
}

class NoExecutor final : public Executor {
  size_t slots() const override { return 1; }
  Task<JobOutcome> drive(const JobRequest&, JobLink&) override { refuse(); }
  Task<PieceResult> run_piece(PieceTask) override { refuse(); }
  const std::string& cpu_level() const override { return none_; }
  const std::string& libraries() const override { return none_; }
  MachineCode compile(std::string_view) const override { refuse(); }
  Bytes merge(const PieceCode&, std::span<const std::string_view>) const override { refuse(); }

  std::string none_;
};

}  // namespace

std::unique_ptr<Executor> make_process_executor(Env&, WorkerSettings) {
  return std::make_unique<NoExecutor>();
}

void run_zygote_if_asked(int, char**) {}

}  // namespace chunkwise
