#include "worker/worker_pool.h"

#include <absl/cleanup/cleanup.h>

#include <unordered_map>

#include "base/probe.h"

namespace chunkwise::worker {
namespace {

// An unwanted piece may finish, which is cheaper than warming another worker, but not run on.
constexpr Duration kDrainTime = 100ms;
constexpr Duration kTidyInterval = 2s;
// Linux allows a process 65,530 mappings by default.
constexpr size_t kMaxMappings = 30'000;
// The newest writes are small images that live for a few jobs. Copying them is cheaper than
// mapping.
constexpr size_t kMaxCopiedBytes = 32 << 10;
constexpr size_t kMostDecodedInPlace = 512 << 10;
constexpr size_t kSampledViews = 6;
// One such worker is kept however short memory is, so that short pieces do not each need a fork.
constexpr uint64_t kSmallWorkerBytes = 16 << 20;
// A piece that is crowded out waits this long, twice as long each time. Then its job is put off.
constexpr Duration kFirstPause = 50ms;
constexpr int kMostCrowdings = 6;

// A worker may fail a piece only in ways that a piece can fail.
Error believable(const JobFailure& failure) {
  const bool known = failure.code == ErrorCode::kCorrupt || failure.code == ErrorCode::kRefused ||
                     is_over_a_limit(failure.code);
  return {known ? failure.code : ErrorCode::kInternal, "{:.2000}", failure.message};
}

bool is_result(std::string_view message) {
  auto reply = capture([&] { return decode<FromWorker>(message); });
  return reply.ok() && std::holds_alternative<PieceResult>(*reply);
}

}  // namespace

class WorkerPool::Worker {
 public:
  Worker(std::unique_ptr<Nursery::Child> child, std::string user, Shelves& shelves)
      : child(std::move(child)),
        user(std::move(user)),
        shelf(shelves.of(this->user)),
        shelf_bytes_(shelves.bytes()) {
    this->child->work_for(this->user);
  }

  Task<> start(PieceTask& task) {
    // The task is lent to the message, and is needed again if the piece must be run again.
    ToWorker message = RunPiece{std::move(task.piece), std::move(task.views), std::move(task.sides),
                                task.first_run};
    auto& request = std::get<RunPiece>(message);
    std::vector<ImagePtr> unsent;
    request.for_each_layer([&](const Layer& layer) {
      const ImagePtr& image = layer.segment->image();
      request.images.push_back(image->id());
      if (images_.emplace(image->id(), image).second) unsent.push_back(image);
    });
    const ImagePtr& annex = task.round->annex;
    if (annex && images_.emplace(annex->id(), annex).second) unsent.push_back(annex);
    Bytes encoded = encode(message);
    task.piece = std::move(request.piece);
    task.views = std::move(request.views);
    task.sides = std::move(request.sides);
    if (round == 0 && shelf) co_await send_shelf();
    co_await send_images(unsent);
    if (std::exchange(round, task.round->id) != task.round->id) {
      co_await child->send(encode(ToWorker(SetRound{encode(*task.round)})));
    }
    co_await child->send(std::move(encoded));
  }

  // Unmaps what the node no longer has, so that deleted files give their space back.
  Task<> forget_dead_images() {
    ChangeImages change;
    std::erase_if(images_, [&](const auto& entry) {
      if (entry.second.expired()) change.removed.push_back(entry.first);
      return entry.second.expired();
    });
    if (!change.removed.empty()) co_await child->send(encode(ToWorker(std::move(change))));
  }

  // Of a sample of the views. A worker that has a layer has also decoded its footer, and worked out
  // where its records fall among those below.
  size_t familiar_layers(std::span<const View> views) const {
    size_t count = 0;
    for (size_t i = 0; i < views.size(); i += views.size() / kSampledViews + 1) {
      count += std::ranges::count_if(views[i].layers, [&](const Layer& layer) {
        return images_.contains(layer.segment->image()->id());
      });
    }
    return count;
  }

  bool reusable() const {
    return !child->ended() && !child->stuck_in_background() && images_.size() < kMaxMappings;
  }

  std::unique_ptr<Nursery::Child> child;
  std::string user;
  Shelves::MemoryPtr shelf;
  uint64_t round = 0;
  exchange::SpaceId job;  // The last that it served. With a page file it serves no other.
  Time used;
  Time tidied;

 private:
  Task<> send_shelf() {
    std::vector<Descriptor> descriptors;
    descriptors.push_back(shelf->file.duplicate());
    co_await child->send(encode(ToWorker(SetShelf{shelf_bytes_})), std::move(descriptors));
  }

  Task<> send_images(std::span<const ImagePtr> images) {
    while (!images.empty()) {
      ChangeImages change;
      std::vector<Descriptor> descriptors;
      const size_t count = std::min(images.size(), kMaxDescriptorsPerMessage);
      for (const ImagePtr& image : images.first(count)) {
        if (image->size() <= kMaxCopiedBytes) {
          const ImagePtr mapped = image->stand_in();
          change.copied.emplace(image->id(), (mapped ? mapped : image)->read(0, kMaxCopiedBytes));
        } else {
          change.added.push_back(image->id());
          descriptors.push_back(image->open_descriptor());
        }
      }
      images = images.subspan(count);
      co_await child->send(encode(ToWorker(std::move(change))), std::move(descriptors));
      // A send need not wait, and a load may have tens of thousands of parts.
      Scheduler& scheduler = Scheduler::current();
      if (!images.empty()) co_await Scheduler::Sleep(scheduler, scheduler.now());
    }
  }

  uint64_t shelf_bytes_;
  std::unordered_map<uint64_t, std::weak_ptr<const Image>> images_;
};

WorkerPool::WorkerPool(Env& env, Nursery& nursery, MemoryWatch& memory, size_t idle_limit,
                       Duration idle_time, uint64_t shelf_bytes)
    : env_(env),
      nursery_(nursery),
      memory_(memory),
      idle_limit_(idle_limit),
      idle_time_(idle_time),
      shelves_(env, shelf_bytes) {}

// The most recently used are kept.
void WorkerPool::fit_idle(exchange::SpaceId job, uint64_t room) {
  idle_.remove_if([&](const WorkerPtr& worker) {
    const uint64_t bytes = worker->job == job ? worker->child->private_bytes() : 0;
    if (bytes > room) {
      CW_PROBE("worker.idle_one_ended");
      return true;
    }
    room -= bytes;
    return false;
  });
}

uint64_t WorkerPool::shed(uint64_t bytes) {
  const auto size_of = [](const WorkerPtr& worker) { return worker->child->resident_bytes(); };
  while (bytes > 0 && !idle_.empty()) {
    const auto largest = std::ranges::max_element(idle_, {}, size_of);
    if (idle_.size() == 1 && (*largest)->child->private_bytes() < kSmallWorkerBytes) break;
    CW_PROBE("worker.shed");
    bytes -= std::min(bytes, size_of(*largest));
    idle_.erase(largest);
  }
  return bytes;
}

WorkerPool::~WorkerPool() = default;

Task<PieceResult> WorkerPool::run(PieceTask task) {
  using Verdict = MemoryWatch::Verdict;
  MemoryWatch::Seat seat(memory_, task.memory, Role::kWorker);
  for (int crowdings = 0; true;) {
    co_await seat.wait_for_turn();
    Result<PieceResult> result = co_await attempt(run_once(task, seat));
    if (result.ok() || seat.verdict() == Verdict::kNone) co_return result.take();
    if (seat.verdict() == Verdict::kTooLarge) throw memory_.too_large();
    if (seat.verdict() != Verdict::kCrowdedOut) continue;
    if (crowdings == kMostCrowdings) throw memory_.crowded_out();
    co_await env_.sleep(kFirstPause * (1 << crowdings++));
  }
}

Task<PieceResult> WorkerPool::run_once(PieceTask& task, MemoryWatch::Seat& seat) {
  WorkerPtr worker = acquire(task);
  seat.take(*worker->child, worker->round == 0);
  worker->job = task.memory.space;
  const absl::Cleanup leave = [&] { seat.leave(); };
  if (env_.now() - worker->tidied > kTidyInterval) {
    worker->tidied = env_.now();
    co_await worker->forget_dead_images();
  }
  co_await worker->start(task);

  absl::Cleanup if_cancelled = [&] { tasks_.spawn(drain(std::move(worker))); };
  Result<FromWorker> reply = co_await attempt(receive(*worker, task));
  std::move(if_cancelled).Cancel();

  // A worker whose piece failed may be left bloated or with a damaged mapping, so it is not kept.
  if (const auto* failure = std::get_if<JobFailure>(&*reply)) throw believable(*failure);
  worker->used = env_.now();
  shelves_.note_use(worker->shelf);
  if (seat.verdict() == MemoryWatch::Verdict::kNone) release(std::move(worker));
  co_return std::get<PieceResult>(std::move(*reply));
}

Task<FromWorker> WorkerPool::receive(Worker& worker, const PieceTask& task) {
  while (true) {
    Bytes message = co_await worker.child->receive();
    const bool is_long = message.size() > kMostDecodedInPlace;
    auto read = [message = std::move(message)] { return decode<FromWorker>(message); };
    auto reply = is_long ? co_await attempt(env_.offload(std::move(read))) : capture(read);
    if (!reply.ok()) throw Error(ErrorCode::kInternal, "a worker talked nonsense");
    auto* const part = std::get_if<RunPart>(&*reply);
    if (part == nullptr) co_return reply.take();
    CW_PROBE("worker.run_came_in_parts");
    co_await task.keep(std::move(*part));
  }
}

WorkerPool::WorkerPtr WorkerPool::acquire(const PieceTask& task) {
  idle_.remove_if([](const WorkerPtr& worker) { return !worker->reusable(); });
  const RoundCode& round = *task.round;
  const bool is_paged = task.memory.thrift == Thrift::kPages;
  auto found = idle_.end();
  std::pair<size_t, bool> best;
  for (auto next = idle_.begin(); next != idle_.end(); ++next) {
    const bool suits =
        (*next)->child->page_bytes() > 0 ? (*next)->job == task.memory.space : !is_paged;
    if ((*next)->user != round.user || !suits) continue;
    const std::pair warmth((*next)->familiar_layers(task.views), (*next)->round == round.id);
    if (found == idle_.end() || warmth > best) std::tie(found, best) = std::pair(next, warmth);
  }
  if (found == idle_.end()) {
    return std::make_unique<Worker>(nursery_.fork(Role::kWorker, is_paged), round.user, shelves_);
  }
  WorkerPtr worker = std::move(*found);
  idle_.erase(found);
  return worker;
}

void WorkerPool::release(WorkerPtr worker) {
  const auto place = std::ranges::find_if(
      idle_, [&](const WorkerPtr& other) { return other->used <= worker->used; });
  idle_.insert(place, std::move(worker));
  if (idle_.size() > idle_limit_) idle_.pop_back();
  if (!std::exchange(tidying_, true)) tasks_.spawn(tidy());
}

Task<> WorkerPool::drain(WorkerPtr worker) {
  auto reply = co_await attempt(with_timeout(kDrainTime, worker->child->receive()));
  if (reply.ok() && is_result(*reply)) {
    release(std::move(worker));
  } else {
    CW_PROBE("worker.stopped_mid_piece");
  }
}

Task<> WorkerPool::tidy() {
  while (!idle_.empty()) {
    co_await env_.sleep(kTidyInterval);
    shelves_.trim();
    const Time now = env_.now();
    idle_.remove_if([&](const WorkerPtr& worker) {
      return now - worker->used > (worker->child->page_bytes() > 0 ? kTidyInterval : idle_time_);
    });
    const auto is_due = [&](const WorkerPtr& worker) { return worker->tidied < now; };
    for (auto found = idle_.begin();
         (found = std::ranges::find_if(idle_, is_due)) != idle_.end();) {
      WorkerPtr worker = std::move(*found);
      idle_.erase(found);
      worker->tidied = now;
      if (co_await attempt(with_timeout(kDrainTime, worker->forget_dead_images()))) {
        release(std::move(worker));
      }
    }
  }
  tidying_ = false;
}

}  // namespace chunkwise::worker
