#include "jobs/result_taker.h"

#include "base/probe.h"
#include "ingest/offload.h"
#include "jobs/placeholder.h"
#include "jobs/row_staging.h"
#include "jobs/saved_digest.h"

namespace chunkwise::jobs {
namespace {

constexpr size_t kPagesInFlight = 4;
constexpr uint64_t kDeletesInPage = 500'000;
constexpr Duration kCleanUpTimeout = 1min;
constexpr Duration kSettleTimeout = 3s;
constexpr Duration kRenewInterval = 10s;

}  // namespace

ResultTaker::ResultTaker(Context& context, TaskGroup& janitor, const ReadPoint& point,
                         std::string user, const JobRequest& request)
    : context_(context),
      janitor_(janitor),
      deadline_(point.deadline),
      progress_(point.progress),
      pass_on_(point.take_part),
      save_as_(request.explain ? std::nullopt : request.save_as),
      format_(request.result_format),
      change_{.attempt = point.attempt, .user = std::move(user), .token = point.token},
      began_(point.snapshot.stamp.epoch) {
  if (!save_as_) return;
  if (!change_.attempt.id) change_.attempt = context.store.client().new_attempt();
  snapshot_ = point.snapshot;
  read_.insert(point.table.id);
  for (const TableInfo& table : point.second_tables) {
    read_.insert(table.id);
  }
  sources_.assign(read_.begin(), read_.end());
  began_ = std::min(began_, change_.attempt.first_tried_after);
  if (point.resumes || change_.attempt.number > 0) sent_by_ = std::max(began_, snapshot_.epoch);
  if (change_.attempt.number > 0 && !change_.attempt.may_be_older) sent_by_ = began_;
  renewing_.spawn(renew_forever());
}

// None of this can undo a commit. Even after one there may be something to drop, if it was another
// attempt's.
ResultTaker::~ResultTaker() {
  if (save_as_ && !is_settled_ && change_.attempt.number > 0 && !progress_->may_run_twice)
    clean_up(EndAttempt{change_.attempt});
  drop_staged();
}

void ResultTaker::clean_up(Command command) {
  janitor_.spawn([&context = context_, command = std::move(command)]() -> Task<> {
    co_await attempt(context.store.client().submit(command, context.env.now() + kCleanUpTimeout));
  });
}

void ResultTaker::drop_staged() {
  conflicts_.reset();
  if (load_) clean_up(AbandonLoad{std::exchange(load_, {}), table_, change_.user});
  if (!draft_) return;
  clean_up(DiscardDraft{std::exchange(draft_, {})});
  table_ = {};
}

// A job may take longer than the log remembers changes.
Task<> ResultTaker::renew_forever() {
  while (true) {
    co_await context_.env.sleep(kRenewInterval);
    ChangeAttempt renewed = change_.attempt;
    auto outcome = co_await attempt(context_.store.client().recall(renewed, deadline_));
    if (outcome && !*outcome) change_.attempt = renewed;
  }
}

Bytes ResultTaker::count_as_value(uint64_t count) const {
  return format_ == ResultFormat::kPickle ? fmt::format("I{}\n.", count) : fmt::to_string(count);
}

Task<std::optional<JobOutcome>> ResultTaker::earlier_outcome() {
  const auto waiting = progress_->wait_for_log();
  const auto outcome = co_await context_.store.client().recall(change_.attempt, deadline_);
  if (!outcome) co_return std::nullopt;
  CW_PROBE("jobs.saved_already");
  co_await context_.store.wait_for_second_log(outcome->epoch, deadline_);
  is_settled_ = true;
  co_return JobOutcome{.value = count_as_value(outcome->note)};
}

Task<> ResultTaker::find_existing(JobService& jobs, SaveAs& save_as) {
  const auto waiting = progress_->wait_for_log();
  validate_table_name(save_as.table);
  co_await context_.store.client().refresh(deadline_);
  const Layout& layout = context_.view.layout();
  const bool is_update = save_as.mode == SaveMode::kUpdate;
  if (layout.table_named(save_as.table) == nullptr) {
    if (!is_update) co_return;
    throw Error(ErrorCode::kInvalidInput, "there is no table '{}' to update", save_as.table);
  }
  if (save_as.mode == SaveMode::kRefuse) {
    throw Error(ErrorCode::kInvalidInput,
                "table {} already exists; save the result under another name, or with the mode "
                "replace, append or update",
                save_as.table);
  }
  ReadPoint point = co_await jobs.open(
      save_as.table, {.timeout = deadline_ - context_.env.now(), .user = change_.user});
  if (point.table.created > sent_by_) {
    throw Error(
        ErrorCode::kInvalidInput,
        "the table '{}' was made after the save was sent, so nothing was written; run it again",
        save_as.table);
  }
  change_.table = point.table.id;
  change_.right = Right::kWrite;
  if (!capture([&] { layout.users().require(change_.user, change_.table, change_.right); })) {
    throw Error(ErrorCode::kDenied, "{} may not write to table {}", change_.user, save_as.table);
  }
  if (is_placeholder(point.table) && !is_update) co_return;
  save_as.existing = point.table.schema;
  table_ = point.table.id;
  schema_ = point.table.schema;
  existing_ = std::move(point);
  jobs_ = &jobs;
  if (is_update) {
    is_fenced_from_loads_ = false;
  } else if (read_.contains(table_)) {
    co_await find_snapshot_to_check();
    if (!context_.view.layout().is_tagged(snapshot_.epoch, table_)) co_return;
    // The check is exact only while the changes since then are kept.
    Result<> kept =
        co_await attempt(context_.store.snapshots().add_lease(snapshot_, table_, deadline_));
    if (!kept && kept.error().code() != ErrorCode::kSnapshotExpired) kept.take();
  }
}

// A late copy of a request must not undo a load that followed its first attempt, even one that the
// job reads. Where it is too late to tell that load's keys, any load refuses the save.
Task<> ResultTaker::find_snapshot_to_check() {
  if (began_ < std::min(existing_->table.last_load, snapshot_.epoch)) {
    Result<Snapshot> older = co_await attempt(
        context_.store.snapshots().at(began_, deadline_, change_.user, save_as_->table));
    if (!older) co_return;
    snapshot_ = older.take();
  }
  is_fenced_from_loads_ = false;
}

Task<> ResultTaker::take(ResultPart part, exchange::Space* space) {
  if (part.first && has_entries_) CW_PROBE("jobs.result_begun_again");
  has_entries_ = part.entries > 0 || (has_entries_ && !part.first);
  if (part.entries > 0) CW_PROBE("jobs.result_part");
  // What is saved is passed on as its digest, for the audit record.
  if (save_as_ && !part.schema.columns.empty()) co_await stage(part, space);
  if (pass_on_) co_await pass_on_(std::move(part));
}

Task<> ResultTaker::stage(ResultPart& part, exchange::Space* space) {
  const auto waiting = progress_->wait_for_log();
  // A run that was given up has no say in the columns.
  if (part.first) {
    co_await await_stages(0);
    drop_staged();
  }
  if (!table_) {
    draft_ = DraftId{context_.env.random().nonzero()};
    const TableInfo table = co_await context_.store.client().create_table(
        save_as_->table, part.schema, deadline_, {}, change_.user, draft_);
    table_ = table.id;
    schema_ = table.schema;
    CW_PROBE("jobs.draft_made");
  }
  if (!load_) co_await begin_load();
  change_.note = part.total_entries;
  const WriteKind kind = save_as_->mode == SaveMode::kUpdate ? WriteKind::kUpdate : WriteKind::kPut;
  if (part.rows && space != nullptr) {
    part.digest = co_await stage_rows(part, *space, kind);
  } else {
    part.digest = co_await stage_page(std::exchange(part.records, {}), kind);
  }
}

Task<RecordsDigest> ResultTaker::stage_rows(const ResultPart& part, exchange::Space& space,
                                            WriteKind kind) {
  RowSaver saver(context_, space, *part.rows, deadline_);
  co_await saver.survey(schema_);
  LoadTarget target{load_,
                    table_,
                    schema_,
                    context_.view.epoch(),
                    kind,
                    change_.user,
                    {snapshot_.epoch, read_},
                    conflicts_.has_value()};
  if (std::vector<Key> cuts = saver.cuts(schema_); draft_ && !cuts.empty() && pages_ == 0) {
    // Without them the load is only slower.
    auto cut =
        co_await attempt(context_.store.client().presplit(table_, std::move(cuts), deadline_));
    if (cut) target.layout = *cut;
  }
  for (const ColumnIndex column : part.rows->places) {
    staged_columns_.set(column);
  }
  co_await saver.stage(target, pages_, [&](const PageKeys& keys) {
    if (conflicts_) conflicts_->add(keys);
  });
  change_.note = saver.rows();
  if (const uint64_t repeats = saver.repeats())
    throw cannot_save(*save_as_, keys_repeat(repeats, saver.rows(), schema_));
  co_return saver.digest();
}

Task<> ResultTaker::begin_load() {
  load_ = LoadId{context_.env.random().nonzero()};
  pages_ = 0;
  if (existing_ && read_.contains(table_)) {
    ReadPoint read = *existing_;
    read.snapshot = snapshot_;
    conflicts_.emplace(context_, *jobs_, std::move(read));
  }
  if (!existing_ || save_as_->mode != SaveMode::kReplace) co_return;
  for (std::optional<Key> next = Key{}; next;) {
    Result<Page> page = co_await attempt(jobs_->read_page(
        *existing_, {KeySet(KeyInterval{*next}), existing_->table.schema.key, kDeletesInPage}));
    // As after a purge. A newer snapshot will do, since any write in between refuses the save.
    if (!page && page.error().code() == ErrorCode::kSnapshotExpired) {
      const Epoch expired = existing_->snapshot.epoch;
      existing_->snapshot = co_await context_.store.snapshots().latest(deadline_, change_.user);
      if (existing_->snapshot.epoch > expired) continue;
    }
    Page keys = page.take();
    next = std::move(keys.resume);
    co_await stage_page(std::move(keys.records), WriteKind::kDelete);
  }
}

Task<RecordsDigest> ResultTaker::stage_page(RecordBatch records, WriteKind kind) {
  if (records.size == 0) co_return {};
  for (const ColumnData& column : records.columns) {
    if (column.index < kMaxColumns) staged_columns_.set(column.index);
  }
  const uint64_t bytes = records.byte_size();
  auto look = [schema = schema_, kind, checks = conflicts_.has_value(),
               page = std::move(records)]() mutable {
    const RecordsDigest digest =
        kind == WriteKind::kDelete ? RecordsDigest() : digest_records(schema, page);
    PageKeys keys = checks ? PageKeys::of(schema, page, true) : PageKeys();
    return std::tuple(std::move(page), digest, std::move(keys));
  };
  auto [page, digest, keys] =
      co_await offload_if_large(context_.env, bytes, std::move(look), Haste::kJob);
  if (conflicts_) conflicts_->add(keys);
  stages_.add(context_.store.stage_load(load_, table_, pages_++, std::move(page), deadline_, kind,
                                        change_.user, {}, {snapshot_.epoch, read_}));
  co_await await_stages(kPagesInFlight - 1);
  co_return digest;
}

std::optional<Error> ResultTaker::obstacle() const {
  if (!load_) return std::nullopt;
  return context_.view.obstacle(table_, [](const KeyInterval&) { return true; });
}

Task<> ResultTaker::await_stages(size_t most_left) {
  while (stages_.pending() > most_left) {
    (co_await stages_.next()).result.take();
  }
}

void ResultTaker::narrow_check_to(ColumnSet read) {
  const Schema& schema = existing_->table.schema;
  std::vector<ColumnIndex> both = schema.all_columns();
  std::erase_if(both, [&](ColumnIndex column) {
    return !read[column] || !staged_columns_[column] || std::ranges::count(schema.key, column) > 0;
  });
  if (both.empty()) return conflicts_.reset();
  conflicts_->watch_only(std::move(both));
}

Task<> ResultTaker::finish(const JobOutcome& outcome, const ColumnsRead& read) {
  if (!save_as_ || outcome.exception || outcome.failure) co_return;
  const auto waiting = progress_->wait_for_log();
  co_await await_stages(0);
  if (conflicts_ && save_as_->mode == SaveMode::kUpdate)
    narrow_check_to(read.contains(table_) ? read.at(table_) : ColumnSet());
  LoadFence fence;
  if (pages_ > 0 && is_fenced_from_loads_) fence.loads = began_;
  if (save_as_->mode == SaveMode::kReplace) fence.writes = began_;
  std::optional<PublishDraft> publish;
  if (draft_) publish = {draft_, change_.table};
  const auto commit = [&](std::optional<CheckedEpochs> checked) -> Task<> {
    progress_->committing = true;
    // Nobody has a right on a table that has been dropped.
    std::erase_if(sources_,
                  [&](TableId id) { return context_.view.layout().table(id) == nullptr; });
    Result<Epoch> committed = co_await attempt(context_.store.commit_load(
        load_, pages_, deadline_, change_, fence, publish, checked, sources_));
    // No copy of that commit can succeed, so the job can be cancelled again.
    if (!committed && committed.error().code() == ErrorCode::kStale) progress_->committing = false;
    committed.take();
  };
  if (conflicts_ && pages_ > 0) co_return co_await conflicts_->commit(load_, commit);
  co_await commit({});
}

Task<> ResultTaker::settle(JobOutcome& outcome) {
  const bool failed = outcome.exception || outcome.failure;
  // Even a first attempt may have a copy on its way.
  const bool is_in_doubt = change_.attempt.number > 0 || failed;
  if (!save_as_ || is_settled_ || !is_in_doubt) co_return;
  Time end = context_.env.now() + kSettleTimeout;
  // A client runs a save again that ends in doubt before its timeout.
  if (outcome.failure && outcome.failure->code == ErrorCode::kCancelled)
    end = std::max(end, deadline_);
  auto first = co_await attempt(context_.store.client().end_attempt(change_.attempt, end));
  is_settled_ = first.ok();
  if (first && *first) {
    outcome.exception.reset();
    outcome.failure.reset();
    Result<> copied = co_await attempt(
        context_.store.wait_for_second_log((*first)->epoch, context_.env.now() + kSettleTimeout));
    if (copied) outcome.value = count_as_value((*first)->note);
    if (!copied) outcome.failure = {copied.error().code(), copied.error().what()};
  } else if (!first && failed) {
    outcome.exception.reset();
    outcome.failure = {ErrorCode::kOutcomeUnknown, first.error().what()};
  } else if (outcome.failure && outcome.failure->code == ErrorCode::kOutcomeUnknown) {
    outcome.failure = {ErrorCode::kUnavailable, "the commit log did not take the save in time"};
  }
}

}  // namespace chunkwise::jobs
