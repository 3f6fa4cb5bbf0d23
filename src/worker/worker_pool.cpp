#include "worker/worker_pool.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "base/probe.h"

namespace chunkwise::worker {
namespace {

// An unwanted piece may finish, which is cheaper than warming another worker, but not run on.
constexpr Duration kDrainTime = 100ms;
constexpr Duration kTidyInterval = 2s;
constexpr Duration kMostTimeToReplace = 30s;
// Less than the second that a change of rights takes.
constexpr Duration kRightsInterval = 500ms;
// Linux allows a process 65,530 mappings by default.
constexpr size_t kMaxMappings = 30'000;
constexpr size_t kMostDecodedInPlace = 512 << 10;
constexpr size_t kSampledViews = 6;
// One such worker is kept however short memory is, so that short pieces do not each need a fork.
constexpr uint64_t kSmallWorkerBytes = 16 << 20;
// A piece that is crowded out waits this long, twice as long each time. Then its job is put off.
constexpr Duration kFirstPause = 50ms;
constexpr int kMostCrowdings = 6;

// A worker may fail a piece only in ways that a piece can fail.
Error believable(const JobFailure& failure) {
  const bool known = failure.code == ErrorCode::kCorrupt ||
                     failure.code == ErrorCode::kDiskFailure ||
                     failure.code == ErrorCode::kRefused || is_over_a_limit(failure.code);
  return {known ? failure.code : ErrorCode::kInternal, "{:.2000}", failure.message};
}

// None for scratch tables, which are a job's own.
TableId table_of(const PieceTask& task) {
  return task.views.empty() ? TableId() : task.views.front().table;
}

bool is_result(std::string_view message) {
  auto reply = capture([&] { return decode<FromWorker>(message); });
  return reply.ok() && std::holds_alternative<PieceResult>(*reply);
}

}  // namespace

class WorkerPool::Worker {
 public:
  Worker(WorkerPool& pool, std::unique_ptr<Nursery::Child> child, TableId table)
      : child(std::move(child)), pool_(pool), table_(table), born_(pool.env_.now()) {}

  TableId table() const { return table_; }

  std::vector<ImagePtr> images_of_table(const PieceTask& task) const {
    std::vector<ImagePtr> images;
    for (const View& view : task.views) {
      if (!is_of_table(view)) continue;
      for (const Layer& layer : view.layers) {
        images.push_back(layer.segment->image());
      }
    }
    return images;
  }

  // `images` are of its table.
  Task<> take_checkpoint(std::vector<ImagePtr> images) {
    std::erase_if(images, [&](const ImagePtr& image) {
      return !pool_.sent_.note(table_, image) || !images_.save(image);
    });
    co_await send_images(images);
    co_await child->send(encode(ToWorker(TakeCheckpoint{})));
    co_await child->reach_checkpoint();
  }

  // Only a task of its table shows that the user may read what it has mapped, and still may.
  bool may_serve(const PieceTask& task) const {
    if (child->page_bytes() > 0) return job == task.memory.space;
    return task.memory.thrift != Thrift::kPages && table_of(task) == table_ &&
           child->may_serve(task.round->user);
  }

  // Its user's code may still be running in it, and a delta that it has mapped gets new records.
  bool is_forbidden(const MayRead& may_read) const {
    return std::ranges::any_of(
        tables_read_, [&](TableId table) { return table != TableId() && !may_read(user, table); });
  }

  Task<> hand_to(std::string next) {
    if (!tables_read_.empty()) co_await child->reset();
    user = std::move(next);
    child->work_for(user);
    images_.note_reset();
    shelf.reset();
    round = 0;
  }

  bool keeps_dead_files(Time now) const { return images_.keeps_dead_files(now - born_); }

  const WorkerImages& images() const { return images_; }

  Task<> start(PieceTask& task) {
    tables_read_.insert(table_of(task));
    // The task is lent to the message, and is needed again if the piece must be run again.
    ToWorker message = RunPiece{std::move(task.piece), std::move(task.views), std::move(task.sides),
                                task.first_run};
    auto& request = std::get<RunPiece>(message);
    std::vector<ImagePtr> unsent;
    request.for_each_layer([&](const View& view, const Layer& layer) {
      const ImagePtr& image = layer.segment->image();
      request.images.push_back(image->id());
      if (!images_.add(image, is_of_table(view))) return;
      unsent.push_back(image);
      pool_.sent_.note(view.table, image);
    });
    const ImagePtr& broadcast = task.round->broadcast;
    if (broadcast && images_.add(broadcast, /*is_of_table=*/false)) unsent.push_back(broadcast);
    Bytes encoded = encode(message);
    task.piece = std::move(request.piece);
    task.views = std::move(request.views);
    task.sides = std::move(request.sides);
    if (!shelf && table_ != TableId()) co_await send_shelf();
    co_await send_images(unsent);
    if (std::exchange(round, task.round->id) != task.round->id) {
      co_await child->send(encode(ToWorker(SetRound{encode(*task.round)})));
    }
    co_await child->send(std::move(encoded));
  }

  // Unmaps what the node no longer has, so that deleted files give their space back.
  Task<> forget_dead_images() {
    ChangeImages change{.removed = images_.remove_dead()};
    if (!change.removed.empty()) co_await child->send(encode(ToWorker(std::move(change))));
  }

  // Of a sample of the views. A worker that has a layer has also decoded its footer, and worked out
  // where its records fall among those below.
  size_t familiar_layers(std::span<const View> views) const {
    size_t count = 0;
    for (size_t i = 0; i < views.size(); i += views.size() / kSampledViews + 1) {
      count += std::ranges::count_if(views[i].layers, [&](const Layer& layer) {
        return images_.has(layer.segment->image()->id());
      });
    }
    return count;
  }

  bool reusable() const {
    return !*is_replaced && !child->ended() && !child->stuck_in_background() &&
           images_.size() < kMaxMappings;
  }

  std::unique_ptr<Nursery::Child> child;
  std::string user;
  Shelves::MemoryPtr shelf;
  uint64_t round = 0;
  exchange::SpaceId job;  // The last that it served. With a page file it serves no other.
  Time used;
  Time tidied;
  bool is_outdated = false;  // Another should take its place.
  const std::shared_ptr<bool> is_replaced = std::make_shared<bool>(false);

 private:
  bool is_of_table(const View& view) const { return table_ != TableId() && view.table == table_; }

  Task<> send_shelf() {
    shelf = pool_.shelves_.of(fmt::format("{} {}", table_, user));
    if (!shelf) co_return;
    std::vector<Descriptor> descriptors;
    descriptors.push_back(shelf->file.duplicate());
    co_await child->send(encode(ToWorker(SetShelf{pool_.shelves_.bytes()})),
                         std::move(descriptors));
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

  WorkerPool& pool_;
  TableId table_;
  std::set<TableId> tables_read_;  // Only one with a page file reads others than its own.
  Time born_;
  WorkerImages images_;
};

WorkerPool::WorkerPool(Env& env, Nursery& nursery, MemoryWatch& memory, size_t idle_limit,
                       Duration idle_time, uint64_t shelf_bytes, MayRead may_read)
    : env_(env),
      nursery_(nursery),
      memory_(memory),
      idle_limit_(idle_limit),
      idle_time_(idle_time),
      shelves_(env, shelf_bytes),
      may_read_(std::move(may_read)) {}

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
  bytes -= std::min(bytes, shelves_.wipe_unheld());
  while (bytes > 0 && !idle_.empty()) {
    const auto largest = std::ranges::max_element(idle_, {}, size_of);
    if (idle_.size() == 1 && (*largest)->child->private_bytes() < kSmallWorkerBytes) break;
    CW_PROBE("worker.shed");
    bytes -= std::min(bytes, size_of(*largest));
    idle_.erase(largest);
  }
  return bytes - std::min(bytes, shelves_.wipe_unheld());
}

WorkerPool::~WorkerPool() = default;

Task<PieceResult> WorkerPool::run(PieceTask task, Interpreter interpreter) {
  using Verdict = MemoryWatch::Verdict;
  MemoryWatch::Seat seat(memory_, task.memory, Role::kWorker);
  for (int crowdings = 0; true;) {
    co_await seat.wait_for_turn();
    Result<PieceResult> result = co_await attempt(run_once(task, interpreter, seat));
    if (result.ok() || seat.verdict() == Verdict::kNone) co_return result.take();
    if (seat.verdict() == Verdict::kTooLarge) throw memory_.too_large(seat.remark());
    if (seat.verdict() != Verdict::kCrowdedOut) continue;
    if (crowdings == kMostCrowdings) throw memory_.crowded_out();
    co_await env_.sleep(kFirstPause * (1 << crowdings++));
  }
}

Task<PieceResult> WorkerPool::run_once(PieceTask& task, const Interpreter& interpreter,
                                       MemoryWatch::Seat& seat) {
  WorkerPtr worker = co_await acquire(task, interpreter);
  seat.take(*worker->child, /*fresh=*/worker->used == Time());
  worker->job = task.memory.space;
  const absl::Cleanup leave = [&] { seat.leave(); };
  if (env_.now() - worker->tidied > kTidyInterval) {
    worker->tidied = env_.now();
    worker->is_outdated = worker->keeps_dead_files(env_.now());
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
  // Parts are kept together, since each that spills takes a file.
  constexpr size_t kKeptPartBytes = 8 << 20;
  std::optional<RunPart> waiting;
  for (size_t waiting_bytes = 0; true;) {
    Bytes message = co_await worker.child->receive();
    const bool is_long = message.size() > kMostDecodedInPlace;
    const size_t bytes = message.size();
    auto read = [message = std::move(message)] { return decode<FromWorker>(message); };
    auto reply = is_long ? co_await attempt(env_.offload(std::move(read))) : capture(read);
    if (!reply.ok()) throw Error(ErrorCode::kInternal, "a worker talked nonsense");
    auto* const part = std::get_if<RunPart>(&*reply);
    if (waiting && (part == nullptr || part->is_first || part->run != waiting->run ||
                    waiting_bytes + bytes > kKeptPartBytes)) {
      waiting_bytes = 0;
      co_await task.keep(*std::exchange(waiting, std::nullopt));
    }
    if (part == nullptr) co_return reply.take();
    CW_PROBE("worker.run_came_in_parts");
    waiting_bytes += bytes;
    if (waiting) {
      std::ranges::move(part->rows.batches, std::back_inserter(waiting->rows.batches));
    } else {
      waiting = std::move(*part);
    }
  }
}

Task<WorkerPool::WorkerPtr> WorkerPool::acquire(const PieceTask& task,
                                                const Interpreter& interpreter) {
  const std::string& user = task.round->user;
  nursery_.note_user(user);
  if (WorkerPtr idle = take_idle(task, interpreter)) {
    if (serves_on(*idle) && (idle->user == user || co_await attempt(idle->hand_to(user)))) {
      co_return idle;
    }
    CW_PROBE("worker.replaced");
  }
  const bool is_paged = task.memory.thrift == Thrift::kPages;
  auto worker = std::make_unique<Worker>(*this, nursery_.fork(Role::kWorker, interpreter, is_paged),
                                         table_of(task));
  co_await worker->hand_to(user);
  if (worker->child->is_shared()) co_await worker->take_checkpoint(worker->images_of_table(task));
  co_return worker;
}

// Making a worker takes tens of milliseconds, so no piece waits for it, and they take turns.
bool WorkerPool::serves_on(const Worker& worker) {
  if (!worker.is_outdated && !worker.images().should_save_more()) return true;
  if (env_.memory().is_tight() || !nursery_.shares_children()) return false;
  if (replacing_) return true;
  auto child = capture([&] { return nursery_.fork(Role::kWorker, worker.child->interpreter()); });
  if (!child.ok() || !(*child)->is_shared()) return false;
  auto successor = std::make_unique<Worker>(*this, child.take(), worker.table());
  successor->used = worker.used;
  replacing_ = true;
  tasks_.spawn(replace(std::move(successor), worker.is_replaced));
  return true;
}

Task<> WorkerPool::replace(WorkerPtr successor, std::shared_ptr<bool> is_replaced) {
  const auto ready = co_await attempt(
      with_timeout(kMostTimeToReplace, successor->take_checkpoint(sent_.of(successor->table()))));
  replacing_ = false;
  *is_replaced = true;
  idle_.remove_if([](const WorkerPtr& worker) { return !worker->reusable(); });
  if (!ready.ok()) co_return;
  CW_PROBE("worker.replaced_in_background");
  release(std::move(successor));
}

WorkerPool::WorkerPtr WorkerPool::take_idle(const PieceTask& task, const Interpreter& interpreter) {
  idle_.remove_if([](const WorkerPtr& worker) { return !worker->reusable(); });
  const RoundCode& round = *task.round;
  auto found = idle_.end();
  std::tuple<size_t, bool, bool> best;
  for (auto next = idle_.begin(); next != idle_.end(); ++next) {
    if ((*next)->child->interpreter() != interpreter || !(*next)->may_serve(task)) continue;
    const std::tuple warmth((*next)->familiar_layers(task.views), (*next)->user == round.user,
                            (*next)->round == round.id);
    if (found == idle_.end() || warmth > best) std::tie(found, best) = std::pair(next, warmth);
  }
  if (found == idle_.end()) return nullptr;
  WorkerPtr worker = std::move(*found);
  idle_.erase(found);
  return worker;
}

void WorkerPool::release(WorkerPtr worker) {
  if (*worker->is_replaced) return;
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

Task<> WorkerPool::enforce_rights_for(Duration time) {
  for (const Time end = env_.now() + time; env_.now() < end;) {
    co_await env_.sleep(kRightsInterval);
    idle_.remove_if([&](const WorkerPtr& worker) { return worker->is_forbidden(may_read_); });
  }
}

Task<> WorkerPool::tidy() {
  while (!idle_.empty()) {
    co_await enforce_rights_for(kTidyInterval);
    sent_.remove_dead();
    const Time now = env_.now();
    idle_.remove_if([&](const WorkerPtr& worker) {
      const Duration unused = now - worker->used;
      const bool is_spent =
          worker->child->page_bytes() > 0 || (worker->is_outdated && unused > kMostTimeToReplace);
      return unused > (is_spent ? kTidyInterval : idle_time_);
    });
    const auto is_due = [&](const WorkerPtr& worker) { return worker->tidied < now; };
    for (auto found = idle_.begin();
         (found = std::ranges::find_if(idle_, is_due)) != idle_.end();) {
      WorkerPtr worker = std::move(*found);
      idle_.erase(found);
      worker->tidied = now;
      worker->is_outdated = worker->keeps_dead_files(now);
      if (!serves_on(*worker)) continue;
      if (co_await attempt(with_timeout(kDrainTime, worker->forget_dead_images()))) {
        release(std::move(worker));
      }
    }
  }
  tidying_ = false;
}

}  // namespace chunkwise::worker
