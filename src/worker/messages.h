// What a node says to its zygote, drivers and workers, and what they answer. Both ends are the same
// build, so there are no versions. The node believes only the zygote, which runs no job code.
#pragma once

#include <algorithm>
#include <variant>

#include "base/codec.h"
#include "base/job.h"
#include "driver/driver.h"
#include "jobs/executor.h"

namespace chunkwise::worker {

// For an environment there follow its executable, the folders that it reads, and perhaps those of
// its packages. Each list has colons between its folders.
inline constexpr std::string_view kZygoteArgument = "--zygote";
inline constexpr int kPipeDescriptor = 3;
inline constexpr int kRunnerDescriptor = 4;  // Its own program, which it closes.
inline constexpr int kExitArrowThread = 94;
inline constexpr int kExitNoCheckpoint = 95;       // It could not take one, or go back to it.
inline constexpr int kExitNoMemoryExplained = 96;  // Its standard error has the message.
inline constexpr int kExitNoSandbox = 97;
inline constexpr int kExitNoMemory = 98;
inline constexpr int kExitStuck = 99;

enum class Role : uint8_t { kDriver, kWorker };

// Comes with two descriptors: the child's pipe and its standard error.
struct Fork {
  uint64_t child = 0;
  Role role = Role::kDriver;
  uint64_t memory_bytes = 0;
  uint64_t page_bytes = 0;  // If not 0, a third descriptor is its page file.
  bool is_shared = false;   // It serves users in turn, and says AtCheckpoint before each.

  CW_FIELDS(child, role, memory_bytes, page_bytes, is_shared)
};

struct Kill {
  uint64_t child = 0;
  int signal = 0;

  CW_FIELDS(child, signal)
};

using ToZygote = std::variant<Fork, Kill>;

struct Born {
  uint64_t child = 0;
  int32_t pid = 0;
  uint64_t inherited_bytes = 0;  // Of the zygote's private memory.

  CW_FIELDS(child, pid, inherited_bytes)
};

struct Exited {
  uint64_t child = 0;
  int32_t status = 0;  // As waitpid gives it.

  CW_FIELDS(child, status)
};

using FromZygote = std::variant<Born, Exited>;

// A driver is sent this, and then a ToDriver for each request that it makes.
struct StartJob {
  JobRequest request;
  Schema schema;
  uint64_t hold_above = 0;
  uint64_t memory_bytes = UINT64_MAX;
  uint64_t rough_size = 0;  // Of the table.
  uint64_t page_bytes = 0;
  Bytes lessons;  // From a StartElsewhere.
  bool is_guarded = true;
  bool stays = true;   // Afterwards it says whether it can take its user's next job as it is.
  Bytes support_code;  // What CompileSupport has given for the request's, if anything.
  bool has_attachment = false;  // Then it comes with a descriptor of the request's.
  bool may_earn_pages = false;  // Otherwise the node has no use for UncutState.

  CW_FIELDS(request, schema, hold_above, memory_bytes, rough_size, page_bytes, lessons, is_guarded,
            stays, support_code, has_attachment, may_earn_pages)
};

// Its answer is the bare bytes of compile_support (driver/support.h).
struct CompileSupport {
  std::string text;

  CW_FIELDS(text)
};

using ToIdleDriver = std::variant<StartJob, CompileSupport>;

// It has no answer.
struct Drop {
  std::optional<ScratchId> table;  // None: the runs.

  CW_FIELDS(table)
};

struct Compile {
  Bytes program;

  CW_FIELDS(program)
};

// The job is about to build something that cannot be cut, or is done with it.
struct UncutState {
  bool begins = true;

  CW_FIELDS(begins)
};

// Before an outcome: see driver/guard/opened_files.h. It has no answer.
struct OpenedUntil {
  int64_t time = 0;

  CW_FIELDS(time)
};

using FromDriver =
    std::variant<RoundRequest, PageRequest, RunRows, GatherRequest, Drop, ResultPart, JobOutcome,
                 Compile, StartElsewhere, UncutState, LoopPlace, PrintedLines, OpenedUntil>;
using ToDriver =
    std::variant<RoundResult, Page, RowRun, ScratchTable, std::monostate, JobFailure, MachineCode>;

// A driver that has grown by more takes no other job.
inline constexpr uint64_t kMostDriverGrowth = 48 << 20;

// What a driver says after an outcome, if it was asked to stay.
inline constexpr std::string_view kDriverReady = "ready";
inline constexpr std::string_view kDriverSpent = "spent";

// Comes with one descriptor for each added image.
struct ChangeImages {
  std::vector<uint64_t> added;
  std::vector<uint64_t> removed;
  std::map<uint64_t, Bytes> copied;  // Small images, which are added without a descriptor.

  CW_FIELDS(added, removed, copied)
};

// A shared worker is sent this after the images that all its users may read, and then nothing until
// it is at its checkpoint.
struct TakeCheckpoint {
  template <class Archive>
  void serialize(Archive& /*archive*/) {}
};

// Comes with the descriptor of the user's shelf (runtime/shelf.h).
struct SetShelf {
  uint64_t bytes = 0;

  CW_FIELDS(bytes)
};

// The code of the pieces that follow.
struct SetRound {
  Bytes encoded;  // A RoundCode.

  CW_FIELDS(encoded)
};

struct RunPiece {
  Piece piece;
  std::vector<View> views;
  std::vector<jobs::SideViews> sides;
  RunId first_run;
  std::vector<uint64_t> images;  // Of each layer, in the order of for_each_layer.

  template <class Visit>
  void for_each_layer(Visit visit) {
    const auto visit_all = [&](std::vector<View>& all) {
      for (View& view : all) {
        for (Layer& layer : view.layers) {
          visit(view, layer);
        }
      }
    };
    visit_all(views);
    for (jobs::SideViews& side : sides) {
      visit_all(side.views);
    }
  }

  CW_FIELDS(piece, views, sides, first_run, images)
};

using ToWorker = std::variant<ChangeImages, TakeCheckpoint, SetShelf, SetRound, RunPiece>;
// Large runs come before their piece's result, a few rows at a time.
using FromWorker = std::variant<PieceResult, JobFailure, RunPart>;

}  // namespace chunkwise::worker
