#include "jobs/result_taker.h"

#include "base/checksum.h"
#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

constexpr size_t kPagesInFlight = 4;
constexpr Duration kDropTimeout = 1min;

// From the top, a saved table's id has 32 bits of the call, 12 of the attempt, and 20 random ones.
constexpr int kCallShift = 32;
constexpr int kAttemptShift = 20;
constexpr uint64_t kLastAttempt = (1 << (kCallShift - kAttemptShift)) - 1;

TableId table_id(const SaveAs& save_as, uint64_t random) {
  if (save_as.call == 0) return TableId{random};
  return TableId{checksum(save_as.table, save_as.call) >> kCallShift << kCallShift |
                 std::min(save_as.attempt, kLastAttempt) << kAttemptShift |
                 random % (1 << kAttemptShift) | 1};
}

bool is_of_earlier_attempt(TableId other, TableId own) {
  return other.value >> kCallShift == own.value >> kCallShift &&
         other.value >> kAttemptShift < own.value >> kAttemptShift;
}

}  // namespace

ResultTaker::ResultTaker(Context& context, TaskGroup& janitor, const ReadPoint& point,
                         std::string user, std::optional<SaveAs> save_as)
    : context_(context),
      janitor_(janitor),
      deadline_(point.deadline),
      pass_on_(point.take_part),
      user_(std::move(user)),
      save_as_(std::move(save_as)),
      id_(save_as_ ? table_id(*save_as_, context.env.random().nonzero()) : TableId{}),
      is_root_(context.view.layout().users().named(user_) == nullptr) {}

ResultTaker::~ResultTaker() {
  if (!table_ && save_as_) table_ = leftover();
  if (!table_) return;
  CW_PROBE("jobs.unfinished_table_dropped");
  janitor_.spawn([&context = context_, table = *table_]() -> Task<> {
    co_await attempt(context.store.client().drop_table(table, context.env.now() + kDropTimeout));
  });
}

void ResultTaker::check() const {
  if (!save_as_) return;
  validate_table_name(save_as_->table);
  if (context_.view.layout().table_named(save_as_->table) != nullptr && !leftover()) {
    throw Error(ErrorCode::kInvalidInput,
                "table {} already exists; drop it, or save the result under another name",
                save_as_->table);
  }
}

Task<> ResultTaker::take(ResultPart part) {
  if (save_as_) co_return co_await stage(std::move(part));
  if (pass_on_) co_await pass_on_(std::move(part));
}

std::optional<TableId> ResultTaker::leftover() const {
  const Layout& layout = context_.view.layout();
  const TableInfo* table = layout.table_named(save_as_->table);
  if (table == nullptr || !is_of_earlier_attempt(table->id, id_)) return std::nullopt;
  // The client chooses the call's number, so it proves no right.
  const UserInfo* user = layout.users().named(user_);
  const bool may_drop = is_root_ || (user != nullptr && user->right_on(table->id) >= Right::kAdmin);
  return may_drop ? std::optional(table->id) : std::nullopt;
}

Task<> ResultTaker::create_table(Schema schema) {
  ClusterClient& client = context_.store.client();
  table_ = id_;
  while (true) {
    Result<TableInfo> made =
        co_await attempt(client.create_table(save_as_->table, schema, deadline_, {}, user_, id_));
    if (made) co_return;
    co_await client.refresh(deadline_);
    if (const std::optional<TableId> earlier = leftover()) {
      CW_PROBE("jobs.earlier_save_dropped");
      co_await client.drop_table(*earlier, deadline_);
    } else {
      // Its own node may have dropped it since.
      co_await client.create_table(save_as_->table, schema, deadline_, {}, user_, id_);
      co_return;
    }
  }
}

Task<> ResultTaker::stage(ResultPart part) {
  if (part.records.size == 0) co_return;
  StoreNode& store = context_.store;
  if (!table_) co_await create_table(std::move(part.schema));
  if (part.first || !load_) {
    co_await await_stages(0);
    if (load_) co_await store.abandon_load(load_, deadline_);
    load_ = LoadId{context_.env.random().nonzero()};
    pages_ = 0;
  }
  stages_.add(store.stage_load(load_, *table_, pages_++, std::move(part.records), deadline_));
  co_await await_stages(kPagesInFlight - 1);
}

Task<> ResultTaker::await_stages(size_t most_left) {
  while (stages_.pending() > most_left) {
    (co_await stages_.next()).result.take();
  }
}

Task<> ResultTaker::finish(JobOutcome& outcome) {
  if (outcome.exception || outcome.failure) co_return;
  co_await await_stages(0);
  if (pages_ > 0) co_await context_.store.commit_load(load_, pages_, deadline_);
  table_.reset();
}

}  // namespace chunkwise::jobs
