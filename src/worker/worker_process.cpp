#include <sys/mman.h>

#include <ctime>
#include <unordered_map>

#include "base/checksum.h"
#include "driver/guard/opened_files.h"
#include "driver/piece_worker.h"
#include "runtime/partial.h"
#include "runtime/progress.h"
#include "worker/children.h"
#include "worker/messages.h"
#include "worker/read_only.h"

namespace chunkwise::worker {
namespace {

// Such a message stays in the cache while it is encoded, sent and decoded.
constexpr size_t kRunPartBytes = 192 << 10;

uint64_t processor_nanoseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// Where users take turns a shelf's pages are new, and cost more than a quick loop's second scan. So
// a piece is judged by the time that its first addends took (journal/lone-jobs.md).
class KeepingTrial {
 public:
  bool admits(size_t bytes) {
    constexpr size_t kTrialBytes = 512 << 10;
    constexpr uint64_t kLeastNanoseconds = 500'000;
    if (bytes_ < kTrialBytes && (bytes_ += bytes) >= kTrialBytes) {
      pays_ = processor_nanoseconds() - began_ >= kLeastNanoseconds;
    }
    return pays_;
  }

 private:
  uint64_t began_ = processor_nanoseconds();
  size_t bytes_ = 0;
  bool pays_ = true;
};

// A piece's runs go to the node along with its result.
class PieceRuns final : public RunWriter {
 public:
  explicit PieceRuns(RunId first) : next_(first) {}

  RowRun write_run(RunRows rows) override {
    const RowRun run = runs.emplace_back(std::move(rows)).describe(next_);
    ++next_.index;
    return run;
  }

  std::vector<RunRows> runs;

 private:
  RunId next_;
};

// A hot key's rows may be gigabytes. In one message they would be in the node three times over
// before it could spill them.
void send_in_parts(Pipe& node, std::vector<RunRows> runs) {
  Bytes message;
  for (uint32_t index = 0; index < runs.size(); ++index) {
    std::vector<PackedRows>& batches = runs[index].batches;
    auto next = batches.begin();
    do {
      RunPart part{index, next == batches.begin(), {runs[index].schema}};
      for (size_t bytes = 0; next != batches.end() && bytes < kRunPartBytes; ++next) {
        bytes += part.rows.batches.emplace_back(std::move(*next)).bytes.size();
      }
      message.clear();
      Encoder{message}(FromWorker(std::move(part)));
      node.send_now(message);
      note_progress();
    } while (next != batches.end());
  }
}

void send_result(Pipe& node, PieceResult result) {
  size_t size = 0;
  for (const RunRows& run : result.runs) {
    for (const PackedRows& batch : run.batches) {
      size += batch.bytes.size();
    }
  }
  if (size > kRunPartBytes) {
    send_in_parts(node, std::exchange(result.runs, {}));
    size = 0;
  }
  size += result.partial.body.size();
  Bytes bytes;
  bytes.reserve(size + size / 16 + 1024);
  Encoder{bytes}(FromWorker(std::move(result)));
  node.send_now(bytes);
}

class WorkerProcess {
 public:
  WorkerProcess(Pipe& node, const Fork& order, const Confine& confine)
      : node_(node),
        is_paged_(order.page_bytes > 0),
        is_shared_(order.is_shared),
        confine_(confine) {}

  void operator()(const ChangeImages& change) {
    for (const uint64_t id : change.removed) {
      mapped_.erase(id);
    }
    for (const uint64_t id : change.added) {
      Descriptor file = node_.take_descriptor();
      mapped_.insert_or_assign(id, Mapped{capture([&] { return map_image(std::move(file)); })});
    }
    for (const auto& [id, bytes] : change.copied) {
      mapped_.insert_or_assign(id, Mapped{Result<ImagePtr>(make_image(bytes))});
    }
  }

  void operator()(const TakeCheckpoint& /*order*/) {
    make_read_only([&] {
      for (auto& [id, mapped] : mapped_) {
        std::ignore = capture([&] { mapped.segment = open_segment(*mapped.image); });
      }
    });
    confine_();
  }

  void operator()(const SetShelf& shelf) {
    void* const memory = mmap(nullptr, shelf.bytes, PROT_READ | PROT_WRITE, MAP_SHARED,
                              node_.take_descriptor().get(), 0);
    if (memory == MAP_FAILED) return;
    const auto admits = [this](size_t bytes) {
      return !is_shared_ || (trial_ ? *trial_ : trial_.emplace()).admits(bytes);
    };
    shelf_.emplace(std::span(static_cast<char*>(memory), shelf.bytes),
                   Shelf::Options{.admits = admits});
  }

  void operator()(const SetRound& round) { round_ = decode<RoundCode>(round.encoded); }

  void operator()(RunPiece request) {
    try {
      send_result(node_, run(std::move(request)));
    } catch (const Error& error) {
      node_.send_now(encode(FromWorker(JobFailure{error.code(), error.what()})));
    }
  }

 private:
  struct Mapped {
    Result<ImagePtr> image;  // A file that cannot be mapped fails only the pieces that need it.
    SegmentPtr segment;  // Opened by the first piece that needs it, which hears if it is damaged.
  };

  // Nothing is kept from one job for another. Within a job, which may read several tables and
  // samples, only a stored table has a name that stands for its records.
  Keeping keeping_for(const RunPiece& request) {
    if (!shelf_ || !request.sides.empty() || request.views.empty()) return {};
    const View& view = request.views.front();
    if (view.table == TableId()) return {};
    // This names every member, so that a new one cannot be forgotten. The keys are the piece's to
    // add, and the layers and `only` say just how the records are stored.
    const auto& [table, schema, keys, snapshot, layers, expiries, only, sample] = view;
    const Bytes records = encode(table) + encode(snapshot) + encode(expiries) + encode(sample);
    const Bytes reading = encode(round_.code.columns) + encode(round_.bounds);
    return {&*shelf_, checksum(encode(round_.job) + records + reading)};
  }

  PieceResult run(RunPiece request) {
    auto id = request.images.begin();
    request.for_each_layer([&](const View& /*view*/, Layer& layer) {
      Mapped& mapped = mapped_.at(*id++);
      if (!mapped.segment) mapped.segment = open_segment(*mapped.image);
      layer.segment = mapped.segment;
    });
    trial_.reset();
    const Keeping keeping = keeping_for(request);
    const auto source =
        jobs::open_views(std::move(request.views), round_.bounds, std::move(request.sides));
    const auto broadcast =
        round_.broadcast_id != 0 ? (*mapped_.at(round_.broadcast_id).image)->bytes() : "";
    PieceRuns writer(request.first_run);
    const uint64_t began = processor_nanoseconds();
    uint64_t loading = 0;
    if (!broadcast.empty()) {
      pieces_.load(round_.code, round_.object, broadcast);
      loading = processor_nanoseconds() - began;
    }
    PartialResult result = pieces_.run(round_.code, round_.object, request.piece, *source, &writer,
                                       keeping, broadcast);
    // It goes through the node's own memory, which is still held to the job's limit.
    if (is_paged_) result.body = packed_body(std::move(result.body));
    return {std::move(result), processor_nanoseconds() - began, std::move(writer.runs), loading,
            OpenedFiles::until()};
  }

  Pipe& node_;
  bool is_paged_;
  bool is_shared_;
  const Confine& confine_;
  PieceWorker pieces_;
  RoundCode round_;
  std::optional<Shelf> shelf_;
  std::optional<KeepingTrial> trial_;  // From the first chunk of the piece.
  std::unordered_map<uint64_t, Mapped> mapped_;
};

}  // namespace

void serve_as_worker(Pipe& node, const Fork& order, const Confine& confine) {
  if (!order.is_shared) confine();
  // Never destroyed, as its checkpoint's segments are read-only.
  static WorkerProcess& process = *new WorkerProcess(node, order, confine);
  while (true) {
    std::visit(process, decode<ToWorker>(node.receive_now()));
    note_progress();
  }
}

}  // namespace chunkwise::worker
