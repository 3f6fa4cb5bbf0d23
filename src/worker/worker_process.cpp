#include <ctime>
#include <unordered_map>

#include "driver/piece_worker.h"
#include "runtime/progress.h"
#include "worker/children.h"
#include "worker/messages.h"
#include "worker/view_source.h"

namespace chunkwise::worker {
namespace {

uint64_t processor_nanoseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

class WorkerProcess {
 public:
  explicit WorkerProcess(Pipe& node) : node_(node) {}

  void operator()(const ChangeImages& change) {
    for (const uint64_t id : change.removed) {
      mapped_.erase(id);
    }
    for (const uint64_t id : change.added) {
      mapped_[id] = {map_image(node_.take_descriptor())};
    }
    for (const auto& [id, bytes] : change.copied) {
      mapped_[id] = {make_image(bytes)};
    }
  }

  void operator()(const SetRound& round) { round_ = decode<RoundCode>(round.encoded); }

  void operator()(RunPiece request) {
    try {
      node_.send_now(encode(FromWorker(run(std::move(request)))));
    } catch (const Error& error) {
      node_.send_now(encode(FromWorker(JobFailure{error.code(), error.what()})));
    }
  }

 private:
  struct Mapped {
    ImagePtr image;
    SegmentPtr segment;  // Opened by the first piece that needs it, which hears if it is damaged.
  };

  PieceResult run(RunPiece request) {
    auto id = request.images.begin();
    for (View& view : request.views) {
      for (Layer& layer : view.layers) {
        Mapped& mapped = mapped_.at(*id++);
        if (!mapped.segment) mapped.segment = open_segment(mapped.image);
        layer.segment = mapped.segment;
      }
    }
    const auto source = join_views(std::move(request.views), round_.bounds);
    const uint64_t began = processor_nanoseconds();
    return {pieces_.run(round_.code, round_.object, request.piece, *source),
            processor_nanoseconds() - began};
  }

  Pipe& node_;
  PieceWorker pieces_;
  RoundCode round_;
  std::unordered_map<uint64_t, Mapped> mapped_;
};

}  // namespace

void serve_as_worker(Pipe& node) {
  WorkerProcess process(node);
  while (true) {
    std::visit(process, decode<ToWorker>(node.receive_now()));
    note_progress();
  }
}

}  // namespace chunkwise::worker
