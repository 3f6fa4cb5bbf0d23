// Where job code runs: sandboxed processes in a real node (worker/process_executor.h), and a fake
// in the simulator. Dropping one of these tasks stops its work. For the node's thread only, except
// where it says otherwise.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "base/job.h"
#include "base/loop_place.h"
#include "base/printed_lines.h"
#include "exchange/placement.h"
#include "io/clock.h"
#include "io/task.h"
#include "jobs/needs.h"
#include "jobs/view_source.h"

namespace chunkwise {

namespace exchange {
class Space;
}

// What a job does because it has run out of memory before.
enum class Thrift : uint8_t {
  kNone,
  kHoldsAll,  // It keeps all that it can in the cluster.
  kPages,     // And its processes have page files.
};

// Names a job, and says how many bytes of the node's own memory it has just now.
struct JobMemory {
  exchange::SpaceId space;
  std::function<uint64_t()> in_node = [] { return 0; };
  Thrift thrift = Thrift::kNone;
  Time began;  // When the node is full, later jobs give way.
  std::function<uint64_t()> of_all_in_node = [] { return 0; };  // Other jobs' too.
};

struct MachineCode {
  std::string cpu_level;
  Bytes object;             // Empty if the program does not compile.
  std::string reason;       // Then why not.
  bool is_hurried = false;  // The program without its brief mark gives faster code.

  CW_FIELDS(cpu_level, object, reason, is_hurried)
};

// One table at one snapshot, as a node offers it to a driver.
class JobLink {
 public:
  virtual ~JobLink() = default;

  virtual const Schema& schema() const = 0;
  virtual Task<RoundResult> run_round(RoundRequest request) = 0;
  virtual Task<Page> read_page(PageRequest request) = 0;
  virtual Task<MachineCode> machine_code(Bytes /*program*/) { co_return MachineCode(); }
  virtual exchange::Space& space() = 0;
  // These four go to that space.
  virtual Task<RowRun> write(RunRows rows);
  virtual Task<ScratchTable> gather(GatherRequest request);
  virtual void drop(ScratchId table);
  virtual void drop_runs();
  virtual JobMemory memory() = 0;
  virtual JobNeeds needs() const { return {}; }
  // The job begins or ceases to need something whole. Page files may help if it runs out meanwhile.
  virtual void note_uncut_state(bool /*begins*/) {}
  virtual void note_loop(const LoopPlace& /*loop*/) {}  // The calls that follow are for it.
  virtual void note_printed(const PrintedLines& /*lines*/) {}
  // Told now and then how much processor time the driver has used since the last call. Says
  // whether it should be paused until the next.
  virtual bool should_pause(Duration /*computed*/) { return false; }
  virtual uint64_t rough_size() = 0;  // As a TableLink's.
  virtual Task<> take_result(ResultPart part) = 0;
};

// What the pieces of one round share on one node.
struct RoundCode {
  uint64_t id = 0;  // Never repeats on this node, so a worker may cache the rest under it.
  std::string user;
  PieceCode code;
  Bytes object;
  std::vector<ColumnBounds> bounds;
  std::string libraries;  // As Executor::libraries_for names them.
  exchange::SpaceId job;
  ImagePtr
      broadcast;  // If there is one, it has all of the arguments, and `code` only stands for them.
  uint64_t broadcast_id = 0;

  CW_FIELDS(code, object, bounds, job, broadcast_id)
};

// Some rows of one of a piece's runs.
struct RunPart {
  uint32_t run = 0;  // Among the piece's, from 0.
  bool is_first = true;
  RunRows rows;

  CW_FIELDS(run, is_first, rows)
};

struct PieceTask {
  std::shared_ptr<const RoundCode> round;
  Piece piece;
  std::vector<View> views;  // In key order and disjoint; they hold all of the piece's keys.
  std::vector<jobs::SideViews> sides;
  RunId first_run;  // The runs that it writes are numbered on from here.
  JobMemory memory;
  // Takes runs that are too large to come whole with the result. A first part replaces any before.
  std::function<Task<>(RunPart)> keep;
};

struct PieceResult {
  PartialResult partial;
  // Spent on the piece itself, without waits for a core or for messages. Only a hint.
  uint64_t nanoseconds = 0;
  std::vector<RunRows> runs;
  uint64_t loading_nanoseconds = 0;  // The part of them that went on a broadcast.
  int64_t opened_until = 0;          // Only for the executor: see driver/guard/opened_files.h.

  CW_FIELDS(partial, nanoseconds, runs, loading_nanoseconds, opened_until)
};

class Executor {
 public:
  virtual ~Executor() = default;

  // How many pieces are worth running at once.
  virtual size_t slots() const = 0;

  // That user's processes get only the time that others leave over. Empty for nobody.
  virtual void set_background_user(const std::string& /*user*/) {}

  // Runs a job's own code, and serves its requests from `link`. Throws the link's kScratchLost,
  // and kCrowdedOut if the job was stopped to make room.
  virtual Task<JobOutcome> drive(std::string user, const JobRequest& request, JobLink& link) = 0;

  // Throws kCorrupt for a damaged replica, kUnreachable if the worker was lost through no fault of
  // the job, kStale if its libraries have changed, and otherwise an error that ends the job.
  virtual Task<PieceResult> run_piece(PieceTask task) = 0;

  virtual const std::string& cpu_level() const = 0;
  // Names the CPython, libm and files that the job's answer depends on. All its pieces must agree.
  // Throws kRefused if this node lacks the job's environment.
  virtual std::string libraries_for(const JobRequest& request, const JobNeeds& needs) const = 0;
  // The versions of Python that jobs may ask for, between commas.
  virtual std::string pythons() const { return ""; }
  // What this node has of the things that another's `libraries_for` names.
  virtual std::string libraries_like(std::string_view others) const = 0;
  // All that `libraries_for` may say just now. The callback is made whenever that has changed.
  virtual std::vector<std::string> libraries_on_offer() const { return {}; }
  std::function<void()> on_new_libraries = [] {};

  // These three take a while, and any thread may call them. All throw kCorrupt for bad bytes.
  virtual MachineCode compile(std::string_view program) const = 0;
  virtual Bytes merge(const PieceCode& code, std::span<const std::string_view> bodies,
                      std::vector<Withheld>* withheld) const = 0;
  virtual std::vector<PlacedSeed> divide_seed(const PieceCode& /*code*/,
                                              std::string_view /*details*/,
                                              std::string_view /*seed*/) const {
    return {};
  }
  // The start of a round's arguments. Merges and divisions may be given other bytes after it.
  virtual std::string_view arguments_for_merges(std::string_view /*arguments*/) const { return {}; }
  // Whether a result makes all the others of its round useless, so that it can stand for them.
  virtual bool voids_round(std::string_view /*body*/) const { return false; }
  // Whether the loop ends inside a result, and what then stands for the results of later keys.
  virtual bool ends_round(std::string_view /*body*/) const { return false; }
  virtual Bytes unread_body(const KeyInterval& /*keys*/) const { return {}; }
};

}  // namespace chunkwise
