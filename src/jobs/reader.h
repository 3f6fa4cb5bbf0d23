// One table at one snapshot, on the node of the job or client that reads it. A round is divided
// among cells by their spans, and each cell's share goes to one head. Calls keep trying for as long
// as they are awaited. For the node's thread only.
#pragma once

#include "exchange/space.h"
#include "jobs/head.h"
#include "jobs/job_service.h"

namespace chunkwise::jobs {

// All that a job's result can depend on.
using ColumnsRead = std::map<TableId, ColumnSet>;

// Each table's runs of neighbouring ranges, with the cell that holds them.
class Spans {
 public:
  // Valid until the caller next suspends.
  const catalog::Catalog& of(const ClusterView& view, TableId table);

 private:
  Epoch version_;
  std::set<CellId> dead_cells_;
  std::map<TableId, catalog::Catalog> catalogs_;
};

class Reader final : public JobLink {
 public:
  // Whoever can move the job's scratch tables while a call is under way.
  class Guardian {
   public:
    virtual ~Guardian() = default;

    // Whether all the tables are whole again, so that the call can go on.
    virtual Task<bool> outlive(Error loss) = 0;
    virtual Task<> note_delays(std::map<NodeId, double> delays) = 0;  // As in Answer.
    // A round has come back without these keys, and should not wait for one node to do them all.
    virtual Task<> spread(ScratchId table, KeySet keys) = 0;
  };

  Reader(Context& context, HeadRole& head, Spans& spans, ReadPoint point, std::string user);

  const Schema& schema() const override { return point_.table.schema; }
  Task<RoundResult> run_round(RoundRequest request) override;
  Task<Page> read_page(PageRequest request) override;
  // For each call of the job's, also one that a checkpoint answers.
  void note_columns(const Source& source, std::span<const ColumnIndex> columns,
                    std::span<const ColumnBounds> bounds);
  const ColumnsRead& columns_read() const { return columns_read_; }
  // Fills in the report's record.
  Task<> read_reached_record(JobReport& report);
  Task<MachineCode> machine_code(Bytes program) override {
    co_return co_await context_.programs.machine_code(program);
  }
  exchange::Space& space() override { return *space_; }
  JobMemory memory() override {
    return {space_->id(), [this] { return context_.bytes_in_node(space_->id()); }, thrift_,
            point_.started, [this] { return context_.bytes_in_node(); }};
  }
  void drop_runs() override {
    copied_runs_.clear();
    space_->drop_runs();
  }
  JobNeeds needs() const override { return point_.needs; }
  void note_uncut_state(bool begins) override { uncut_states_ += begins ? 1 : -1; }
  void note_loop(const LoopPlace& loop) override;
  void note_printed(const PrintedLines& lines) override {
    if (point_.printed) point_.printed->add(lines);
  }
  bool should_pause(Duration computed) override;
  // Adds what should_pause was not told of. Returns what the job's user was charged for this start
  // of the driver, which is the figure for its receipt too.
  uint64_t close_driver_account(uint64_t nanoseconds);

  uint64_t rough_size() override { return head_.estimate_records(point_.table.id); }
  Task<> take_result(ResultPart part) override { return point_.take_part(std::move(part)); }

  void set_taker(std::function<Task<>(ResultPart)> take) { point_.take_part = std::move(take); }

  // For a job that has run out of memory. False if there is nothing more to try.
  bool be_thriftier(std::string shortage);
  // Why it last had to be; empty if it never had.
  const std::string& shortage() const { return shortage_; }

  // What the driver that is about to start has, and its pieces must have too.
  void set_libraries(std::string libraries);

  // Counts the job's driver among those that want this node's cores, until the next attempt.
  void claim_cores() {
    driver_time_ = {};
    claim_.emplace(context_.job_order, JobOrder::Part::kDriver, space_->id(), user_,
                   JobOrder::Start{point_.started, point_.started});
  }
  bool is_heavy() const { return claim_ && claim_->is_heavy(); }
  // Of its wait for older jobs. None unless a round has made no progress here for that long.
  std::optional<Forecast> forecast(Duration standstill) const {
    if (!claim_ || !point_.progress->waiting || context_.env.now() - asked_ < standstill)
      return std::nullopt;
    return claim_->forecast(standstill);
  }

  // Drops all scratch tables. No call may be under way.
  void begin_attempt(std::set<NodeId> avoided = {}) {
    claim_.reset();
    copied_runs_.clear();
    space_.emplace(context_.scratch, std::move(avoided));
    space_->set_crew(crew_);
  }
  void set_guardian(Guardian* guardian) { guardian_ = guardian; }
  uint64_t runs_written() const { return runs_written_; }  // That its rounds' results name.
  // Names the copies of those whose writers are gone or avoided, if they have any. True if all were
  // copied, and none is lost.
  bool replace_lost_runs(std::vector<RowRun>& runs) const;
  bool is_waiting() const { return point_.progress->waiting; }

  // If a call has been waiting for a range, the kUnavailable that names it.
  std::optional<Error> obstacle() const;

  double plan_seconds() const { return plan_seconds_; }
  // Of the rounds that have ended, and of this node's pieces of any that has not.
  Costs costs_so_far() const { return with_open_round(costs_); }
  LastLoop last_loop() const;
  double compile_seconds() const { return compile_seconds_; }

 private:
  void count_driver_time(Duration more);
  Costs with_open_round(Costs costs) const;
  void check_columns(const Schema& schema, std::span<const ColumnIndex> columns) const;
  KeyInterval first_holding(TableId table, const exchange::PlacedSource& source,
                            const KeySet& keys) const;
  Route route_to_heads(const Order& order);
  const Layout& layout_with(TableId table) const;
  const TableInfo& table_of(TableId id) const;  // Without an id, the job's own.
  std::optional<KeySample> sample_of(TableId id) const;
  Order order_for(Round round, const KeySet& keys) const;
  // `route` refers to `order`, whose round is replaced if the source's tables move.
  Task<Answer> gather_all(Order& order, Route route, const Source& source);
  Task<Answer> gather_once(const Order& order, Route route);
  Task<Answer> review(RoundPtr round, Task<Answer> asking);
  Task<Answer> watch_owners(ScratchId table);
  // Throws the loss, unless the tables have moved since `moves`, or can be made to.
  Task<> outlive(Error loss, uint64_t moves);
  Assignments plan(const Order& order, const std::vector<KeyInterval>& gaps,
                   const std::set<NodeId>& avoid);
  NodeId choose_head(CellId cell, const std::set<NodeId>& avoid) const;

  Context& context_;
  HeadRole& head_;
  Spans& spans_;
  ReadPoint point_;
  std::string user_;
  Duration driver_time_{};
  std::string libraries_;
  Crew crew_ = 0;
  uint64_t lot_;  // Picks this job's heads, which then know what its earlier rounds found.
  uint64_t rounds_ = 0;
  uint64_t runs_written_ = 0;
  ColumnsRead columns_read_;
  std::map<uint64_t, catalog::CopiedRuns> copied_runs_;  // By their piece.
  Guardian* guardian_ = nullptr;
  std::optional<exchange::Space> space_;
  std::string shortage_;
  std::optional<JobOrder::Claim> claim_;
  Time asked_;  // For the latest round or page.
  std::optional<Time> answered_;
  bool is_paused_ = false;
  Thrift thrift_ = Thrift::kNone;
  int64_t uncut_states_ = 0;  // A piece of a scratch table, or a set, must fit one process.
  TableId reading_table_;
  KeySet reading_;
  std::optional<Obstacle> obstacle_;
  double plan_seconds_ = 0;
  double compile_seconds_ = 0;
  Costs costs_;
  LastLoop loop_;
  Time loop_began_;
  uint64_t last_ended_round_ = 0;
};

}  // namespace chunkwise::jobs
