#include "jobs/result_taker.h"

#include "base/checksum.h"
#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

constexpr size_t kPagesInFlight = 4;
constexpr uint64_t kDeletesInPage = 500'000;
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

bool is_placeholder(const TableInfo& table) {
  return !table.first_write && std::ranges::all_of(table.schema.columns, [](const Column& column) {
    return column.type == kPlaceholderType && !column.nullable;
  });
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
  if (!table_) return;
  CW_PROBE("jobs.unfinished_table_dropped");
  janitor_.spawn([&context = context_, table = *table_]() -> Task<> {
    co_await attempt(context.store.client().discard_table(table, context.env.now() + kDropTimeout));
  });
}

Task<> ResultTaker::find_existing(JobService& jobs, SaveAs& save_as) {
  if (save_as.mode == SaveMode::kRefuse) co_return;
  co_await context_.store.client().refresh(deadline_);
  if (context_.view.layout().table_named(save_as.table) == nullptr || leftover()) co_return;
  ReadPoint point = co_await jobs.open(save_as.table, {.timeout = deadline_ - context_.env.now()});
  if (!has_right(point.table.id, Right::kWrite)) {
    throw Error(ErrorCode::kDenied, "{} may not write to table {}", user_, save_as.table);
  }
  save_as.existing = point.table.schema;
  existing_ = std::move(point);
  jobs_ = &jobs;
}

bool ResultTaker::has_right(TableId table, Right right) const {
  const UserInfo* user = context_.view.layout().users().named(user_);
  return is_root_ || (user != nullptr && user->right_on(table) >= right);
}

void ResultTaker::check() const {
  if (!save_as_ || existing_) return;
  validate_table_name(save_as_->table);
  if (context_.view.layout().table_named(save_as_->table) != nullptr && !leftover()) {
    throw Error(ErrorCode::kInvalidInput,
                "table {} already exists; save the result under another name, or with the mode "
                "replace or append",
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
  // The client chooses the call's number, so it proves no right.
  if (table == nullptr || !has_right(table->id, Right::kAdmin)) return std::nullopt;
  const bool may_exist = save_as_->mode != SaveMode::kRefuse;
  // With such a mode, others may have added to what an earlier attempt committed.
  const bool is_own = is_of_earlier_attempt(table->id, id_) && !(may_exist && table->first_write);
  const bool is_empty = may_exist && is_placeholder(*table);
  return is_own || is_empty ? std::optional(table->id) : std::nullopt;
}

Task<> ResultTaker::create_table(Schema schema) {
  ClusterClient& client = context_.store.client();
  table_ = id_;
  co_await client.create_pending_table(id_, save_as_->table, std::move(schema), deadline_, user_);
  std::vector<TableId> earlier;
  for (const auto& [id, table] : context_.view.layout().tables()) {
    if (!table.is_pending() || published_name(table.name) != save_as_->table) continue;
    if (is_of_earlier_attempt(id, id_) && has_right(id, Right::kAdmin)) earlier.push_back(id);
    if (is_of_earlier_attempt(id_, id)) {
      throw Error(ErrorCode::kCancelled, "a later attempt is saving table {}", save_as_->table);
    }
  }
  for (const TableId id : earlier) {
    CW_PROBE("jobs.earlier_save_dropped");
    co_await client.discard_table(id, deadline_);
  }
}

Task<> ResultTaker::publish_table() {
  co_await context_.store.client().refresh(deadline_);
  PublishTable publish{*table_, {load_, pages_}};
  if (const std::optional<TableId> replaced = leftover()) {
    publish.replaces = *replaced;
    publish.replaced_first_write = context_.view.layout().table(*replaced)->first_write;
  }
  co_await context_.store.publish_table(publish, deadline_);
  table_.reset();
}

Task<> ResultTaker::stage(ResultPart part) {
  if (part.schema.columns.empty()) co_return;
  if (!table_ && !existing_) co_await create_table(std::move(part.schema));
  if (part.first || !load_) co_await begin_load();
  co_await stage_page(std::move(part.records), /*deletes=*/false);
}

Task<> ResultTaker::begin_load() {
  co_await await_stages(0);
  if (load_) co_await context_.store.abandon_load(load_, deadline_);
  load_ = LoadId{context_.env.random().nonzero()};
  pages_ = 0;
  if (!existing_ || save_as_->mode != SaveMode::kReplace) co_return;
  for (std::optional<Key> next = Key{}; next;) {
    Page keys = co_await jobs_->read_page(
        *existing_, {KeySet(KeyInterval{*next}), existing_->table.schema.key, kDeletesInPage});
    next = std::move(keys.resume);
    co_await stage_page(std::move(keys.records), /*deletes=*/true);
  }
}

Task<> ResultTaker::stage_page(RecordBatch records, bool deletes) {
  if (records.size == 0) co_return;
  const TableId table = existing_ ? existing_->table.id : *table_;
  stages_.add(
      context_.store.stage_load(load_, table, pages_++, std::move(records), deadline_, deletes));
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
  if (table_) {
    co_await publish_table();
  } else if (pages_ > 0) {
    co_await context_.store.commit_load(load_, pages_, deadline_, existing_->snapshot.stamp.epoch);
  }
}

}  // namespace chunkwise::jobs
