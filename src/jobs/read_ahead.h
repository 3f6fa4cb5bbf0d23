// Reads a sequential loop's next page while the driver works through the current one. For the
// node's thread only.
#pragma once

#include "io/env.h"
#include "jobs/executor.h"

namespace chunkwise::jobs {

class ReadAhead final : public JobLink {
 public:
  explicit ReadAhead(JobLink& link) : link_(link) {}

  const Schema& schema() const override { return link_.schema(); }
  Task<RoundResult> run_round(RoundRequest request) override {
    return link_.run_round(std::move(request));
  }
  Task<Page> read_page(PageRequest request) override;
  Task<MachineCode> machine_code(Bytes program) override {
    return link_.machine_code(std::move(program));
  }
  exchange::Space& space() override { return link_.space(); }
  JobMemory memory() override { return link_.memory(); }
  JobNeeds needs() const override { return link_.needs(); }
  void note_uncut_state() override { link_.note_uncut_state(); }
  bool should_pause(Duration computed) override { return link_.should_pause(computed); }
  uint64_t rough_size() override { return link_.rough_size(); }
  Task<> take_result(ResultPart part) override { return link_.take_result(std::move(part)); }

 private:
  bool is_expected(const PageRequest& request) const;

  JobLink& link_;
  PageRequest expected_;
  std::optional<Completions<Page>> ahead_;
};

}  // namespace chunkwise::jobs
