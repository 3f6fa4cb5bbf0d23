#include "jobs/result_taker.h"

#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

constexpr size_t kPagesInFlight = 4;
constexpr Duration kDropTimeout = 1min;

}  // namespace

ResultTaker::ResultTaker(Context& context, TaskGroup& janitor, const ReadPoint& point,
                         std::string user, std::optional<SaveAs> save_as)
    : context_(context),
      janitor_(janitor),
      point_(point),
      user_(std::move(user)),
      save_as_(std::move(save_as)) {}

ResultTaker::~ResultTaker() {
  if (!table_) return;
  CW_PROBE("jobs.unfinished_table_dropped");
  janitor_.spawn([&context = context_, table = *table_]() -> Task<> {
    co_await attempt(context.store.client().drop_table(table, context.env.now() + kDropTimeout));
  });
}

Task<> ResultTaker::check() {
  if (!save_as_) co_return;
  validate_table_name(save_as_->table);
  if (context_.view.layout().table_named(save_as_->table) != nullptr) {
    throw Error(ErrorCode::kInvalidInput,
                "table {} already exists; drop it, or save the result under another name",
                save_as_->table);
  }
}

Task<> ResultTaker::take(ResultPart part) {
  if (save_as_) co_return co_await stage(std::move(part));
  if (point_.take_part) co_return co_await point_.take_part(std::move(part));
  if (part.first) value_.clear();
  value_ += part.bytes;
  if (value_.size() > context_.settings.job_memory_bytes) {
    throw Error(ErrorCode::kLimitExceeded,
                "the job's result is over job_memory_bytes ({} MiB), too much to keep for later; "
                "wait for it, or save it as a table",
                context_.settings.job_memory_bytes >> 20);
  }
}

Task<> ResultTaker::stage(ResultPart part) {
  StoreNode& store = context_.store;
  if (!table_) {
    table_ = (co_await store.client().create_table(save_as_->table, std::move(part.schema),
                                                   point_.deadline, {}, user_))
                 .id;
  }
  if (part.first || !load_) {
    co_await await_stages(0);
    if (load_) co_await store.abandon_load(load_, point_.deadline);
    load_ = LoadId{context_.env.random().nonzero()};
    pages_ = 0;
  }
  if (part.records.size == 0) co_return;
  stages_.add(store.stage_load(load_, *table_, pages_++, std::move(part.records), point_.deadline));
  co_await await_stages(kPagesInFlight - 1);
}

Task<> ResultTaker::await_stages(size_t most_left) {
  while (stages_.pending() > most_left) {
    (co_await stages_.next()).result.take();
  }
}

Task<> ResultTaker::finish(JobOutcome& outcome) {
  if (outcome.exception || outcome.failure) co_return;
  outcome.value.insert(0, std::exchange(value_, {}));
  co_await await_stages(0);
  if (pages_ > 0) co_await context_.store.commit_load(load_, pages_, point_.deadline);
  table_.reset();
}

}  // namespace chunkwise::jobs
