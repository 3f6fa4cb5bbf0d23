// A driver's link to its job. It first replays the calls of the last checkpoint, and then makes and
// records new ones.
//
// A recorded reply is given only to the very request that it answered, in the same place among the
// job's. The runs and tables that it names are never named again, and the snapshot is the same. So
// the driver is told nothing that the cluster might not have told it now, and whatever plans the
// first driver chose from such replies, this one chooses too. If it asks for anything else, the
// link throws kScratchLost, and the job starts from nothing. For the node's thread only.
#pragma once

#include "jobs/checkpoint/recovery.h"
#include "jobs/read_ahead.h"

namespace chunkwise::jobs {

class ReplayingLink final : public JobLink {
 public:
  // `subject` is a digest of all else that the replies depend on.
  ReplayingLink(Env& env, Recovery& recovery, Reader& reader, uint64_t subject)
      : env_(env), recovery_(recovery), reader_(reader), subject_(subject) {}

  // Until then it is a standby, which follows the checkpoints and waits at the last.
  void activate();
  bool has_diverged() const { return has_diverged_; }
  // How long the driver took between its calls so far. Zero if it needs the cluster too.
  Duration replay_time() const { return rereads_pages() ? Duration() : replay_time_; }

  const Schema& schema() const override { return reader_.schema(); }
  Task<RoundResult> run_round(RoundRequest request) override;
  Task<Page> read_page(PageRequest request) override;
  Task<RowRun> write(RunRows rows) override;
  Task<ScratchTable> gather(GatherRequest request) override;
  void drop(ScratchId table) override;
  void drop_runs() override;
  uint64_t rough_size() override;
  Task<> take_result(ResultPart part) override;

  Task<MachineCode> machine_code(Bytes program) override {
    return reader_.machine_code(std::move(program));
  }
  exchange::Space& space() override { return reader_.space(); }
  JobMemory memory() override;
  JobNeeds needs() const override { return reader_.needs(); }
  void note_uncut_state(bool begins) override { reader_.note_uncut_state(begins); }
  void note_loop(const LoopPlace& loop) override;
  void note_printed(const PrintedLines& lines) override { reader_.note_printed(lines); }
  bool should_pause(Duration computed) override {
    return is_live_ && reader_.should_pause(computed);
  }

 private:
  template <class Reply, class Request, class Make>
  Task<Reply> call(Request request, uint64_t request_bytes, Make make);
  // Waits, in a standby, until there is a call to replay or it is activated.
  Task<> reach_next_call();
  // Null once all have been replayed.
  std::shared_ptr<const RecordedCall> replay(uint64_t digest);
  [[noreturn]] void diverge();
  bool rereads_pages() const;

  Env& env_;
  Recovery& recovery_;
  Reader& reader_;
  ReadAhead pages_{reader_};
  uint64_t subject_;
  bool is_active_ = false;
  bool is_live_ = false;
  bool has_diverged_ = false;
  LoopPlace loop_;
  uint64_t replayed_ = 0;
  uint64_t page_bytes_ = 0;  // Of stored tables.
  std::optional<uint64_t> rough_size_;
  std::vector<ScratchId> dropped_;  // Since the last call that was replayed.
  Time replied_ = env_.now();
  Duration replay_time_{};
  Promise<> activated_;
};

}  // namespace chunkwise::jobs
