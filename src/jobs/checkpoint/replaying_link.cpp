#include "jobs/checkpoint/replaying_link.h"

#include "base/checksum.h"
#include "base/probe.h"
#include "base/sample_page.h"
#include "ingest/offload.h"

namespace chunkwise::jobs {
namespace {

constexpr Duration kStandbyInterval = 200ms;
// Further pages of a stored table are read again, since the snapshot keeps them anyway.
constexpr uint64_t kRecordedPageBytes = 1 << 20;

uint64_t size_of(const RoundResult& result) {
  uint64_t bytes = 0;
  for (const PartialResult& partial : result.partials) {
    bytes += partial.body.size();
  }
  return bytes;
}

uint64_t size_of(const Page& page) {
  return page.records.byte_size();
}

uint64_t size_of(const auto& small) {
  return sizeof small;
}

// The value again, with what `function` makes of its encoding.
template <class T, class Function>
auto with_encoding(Env& env, T value, uint64_t bytes, Function function) {
  auto work = [value = std::move(value), function]() mutable {
    auto made = function(encode(value));
    return std::pair(std::move(value), std::move(made));
  };
  // Copying a megabyte takes less than a trip to a thread that other jobs keep busy.
  return offload_if_large(env, bytes < kLongMessageBytes ? 0 : bytes, std::move(work), Haste::kJob);
}

}  // namespace

void ReplayingLink::activate() {
  is_active_ = true;
  reader_.note_loop(loop_);
  activated_.set();
}

void ReplayingLink::note_loop(const LoopPlace& loop) {
  constexpr size_t kLongestFilename = 1024;  // A driver's word is not trusted.
  loop_ = {loop.filename.size() <= kLongestFilename ? loop.filename : "", loop.line};
  if (is_active_) reader_.note_loop(loop_);
}

bool ReplayingLink::rereads_pages() const {
  return page_bytes_ > kRecordedPageBytes;
}

void ReplayingLink::diverge() {
  CW_PROBE("checkpoint.diverged");
  has_diverged_ = true;
  throw Error(ErrorCode::kScratchLost, "the job did not repeat call {} of its checkpoint",
              replayed_);
}

Task<> ReplayingLink::reach_next_call() {
  while (!is_active_ && replayed_ >= recovery_.saved_calls()) {
    co_await within(kStandbyInterval, activated_.future());
  }
}

std::shared_ptr<const RecordedCall> ReplayingLink::replay(uint64_t digest) {
  if (is_live_) return nullptr;
  if (replayed_ < recovery_.saved_calls()) {
    if (recovery_.calls()[replayed_]->digest != digest) diverge();
    dropped_.clear();
    return recovery_.calls()[replayed_++];
  }
  if (!is_active_) diverge();
  is_live_ = true;
  for (const ScratchId table : std::exchange(dropped_, {})) {
    drop(table);
  }
  return nullptr;
}

template <class Reply, class Request, class Make>
Task<Reply> ReplayingLink::call(Request request, uint64_t request_bytes, Make make) {
  replay_time_ += env_.now() - replied_;
  const absl::Cleanup note_reply = [this] { replied_ = env_.now(); };
  uint64_t digest = 0;
  if (!is_live_ || recovery_.has_room_for(0)) {
    const auto sum = [](const Bytes& bytes) { return checksum(bytes); };
    auto both = co_await with_encoding(env_, std::move(request), request_bytes, sum);
    request = std::move(both.first);
    digest = both.second;
  }
  if (!is_live_) co_await reach_next_call();
  if (const auto recorded = replay(digest)) {
    if (const auto& failure = recorded->failure) throw Error(failure->code, "{}", failure->message);
    co_return co_await offload_if_large(
        env_, recorded->reply.size(), [recorded] { return decode<Reply>(recorded->reply); },
        Haste::kJob);
  }
  Result<Reply> reply = co_await attempt(make(std::move(request)));
  const uint64_t bytes = reply.ok() ? size_of(*reply) : 0;
  // What a failure has left behind is not known, and a second try might not meet it.
  if (digest == 0 || !recovery_.has_room_for(bytes) ||
      (!reply.ok() && !is_over_a_limit(reply.error().code()))) {
    recovery_.record(std::nullopt);
  } else if (!reply.ok()) {
    recovery_.record({{digest, {}, JobFailure{reply.error().code(), reply.error().what()}}});
  } else {
    auto [same, encoded] =
        co_await with_encoding(env_, reply.take(), bytes, [](Bytes all) { return all; });
    recovery_.record({{digest, std::move(encoded)}});
    co_return std::move(same);
  }
  co_return reply.take();
}

Task<RoundResult> ReplayingLink::run_round(RoundRequest request) {
  reader_.note_columns(request.source, request.code.columns, request.bounds);
  uint64_t bytes = request.code.program.size() + request.code.arguments.size() +
                   request.keys.intervals().size() * sizeof(KeyInterval);
  for (const auto& [key, seed] : request.seeds) {
    bytes += seed.size();
  }
  co_return co_await call<RoundResult>(std::move(request), bytes,
                                       std::bind_front(&Recovery::run_round, &recovery_));
}

Task<Page> ReplayingLink::read_page(PageRequest request) {
  reader_.note_columns(request.source, request.columns, request.bounds);
  // Another node would give another sample, so it is always recorded.
  const bool is_stored =
      !request.source.table && request.source.sides.empty() && !is_sample(request);
  if (is_stored && rereads_pages()) {
    if (!is_active_) co_await activated_.future();
    co_return co_await pages_.read_page(std::move(request));
  }
  const uint64_t bytes = request.keys.intervals().size() * sizeof(KeyInterval);
  Page page = co_await call<Page>(std::move(request), bytes,
                                  std::bind_front(&ReadAhead::read_page, &pages_));
  if (is_stored) page_bytes_ += size_of(page);
  co_return page;
}

Task<RowRun> ReplayingLink::write(RunRows rows) {
  const uint64_t bytes = rows.describe({}).bytes;
  return call<RowRun>(std::move(rows), bytes, std::bind_front(&Recovery::write, &recovery_));
}

Task<ScratchTable> ReplayingLink::gather(GatherRequest request) {
  const uint64_t bytes = request.runs.size() * sizeof(RowRun);
  return call<ScratchTable>(std::move(request), bytes,
                            std::bind_front(&Recovery::gather, &recovery_));
}

void ReplayingLink::drop(ScratchId table) {
  is_live_ ? recovery_.drop(table) : dropped_.push_back(table);
}

void ReplayingLink::drop_runs() {
  if (is_live_) recovery_.drop_runs();
}

// A driver is given this before it asks for anything, so it stands for the subject.
uint64_t ReplayingLink::rough_size() {
  if (rough_size_) return *rough_size_;
  if (const auto recorded = replay(subject_))
    return rough_size_.emplace(decode<uint64_t>(recorded->reply));
  const uint64_t size = rough_size_.emplace(reader_.rough_size());
  recovery_.record({{subject_, encode(size)}});
  return size;
}

// Every attempt sends its result from the start, so nothing after that is worth recording.
Task<> ReplayingLink::take_result(ResultPart part) {
  if (!is_active_) co_await activated_.future();
  if (replay(0)) diverge();
  recovery_.record(std::nullopt);
  co_await reader_.take_result(std::move(part));
}

// A standby has a limit of its own, and is the first to go if the node is full.
JobMemory ReplayingLink::memory() {
  JobMemory memory = reader_.memory();
  if (is_active_) return memory;
  return {.space = {memory.space.driver, env_.random().next()},
          .thrift = memory.thrift,
          .began = env_.now()};
}

}  // namespace chunkwise::jobs
