#include "simulation/world/clients.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <ranges>
#include <set>

#include "base/probe.h"
#include "cluster/members/member_link.h"

namespace chunkwise::simulation {
namespace {

const std::vector<ColumnIndex> kColumnsRead{0, 1, 2};
constexpr int64_t kHotAccount = 5;
// Serials that are multiples of this are overwritten and deleted; the others are written once.
constexpr int64_t kSharedSpacing = 250;

// The connection's own errors, and those that the documents promise.
void expect_failure(const Error& error, std::initializer_list<ErrorCode> promised) {
  if (is_silence(error) || std::ranges::count(promised, error.code()) > 0) return;
  throw Violation("a client got the error {}: {}", name_of(error.code()), error.what());
}

std::string values_of(const Batch& batch) {
  std::string text;
  for (const auto& [key, value] : batch.operations) {
    text += value ? fmt::format(" {}={}", key, *value) : fmt::format(" {} deleted", key);
  }
  return text;
}

void append_rows(Rows& rows, const ColumnBatch& batch) {
  for (size_t row = 0; row < batch.size; ++row) {
    auto field = [&](size_t column) {
      return std::get<int64_t>(batch.columns[column].field(ColumnType::kInt, row));
    };
    rows.emplace_back(field(0) * World::kSerials + field(1), field(2));
  }
}

void check_twins(const ColumnBatch& batch, const std::set<int64_t>& values_with_twins) {
  for (size_t row = 0; row < batch.size; ++row) {
    const Field value = batch.columns[2].field(ColumnType::kInt, row);
    const Field twin =
        batch.columns.size() > 4 ? batch.columns[4].field(ColumnType::kInt, row) : Field();
    if (twin == (values_with_twins.contains(std::get<int64_t>(value)) ? value : Field())) continue;
    throw Violation("the added column is wrong beside the value {}", std::get<int64_t>(value));
  }
}

Task<Rows> scan(Server& server, ReadPoint point, KeyInterval keys) {
  Rows rows;
  while (true) {
    const Page page = co_await server.jobs.read_page(point, {KeySet(keys), kColumnsRead, 40});
    append_rows(rows, page.records.view(point.table.schema));
    if (!page.resume) co_return rows;
    keys.begin = *page.resume;
  }
}

Task<uint64_t> count(Server& server, ReadPoint point, KeyInterval keys) {
  PageRequest request{KeySet(keys), {}, INT64_MAX, /*scattered=*/true};
  uint64_t records = 0;
  while (!request.keys.empty()) {
    const Page page = co_await server.jobs.read_page(point, request);
    records += page.records.size;
    request.keys = request.keys.subtract({{}, page.resume});
  }
  co_return records;
}

Task<Rows> head(Server& server, ReadPoint point, KeyInterval keys, size_t most) {
  Rows rows;
  while (rows.size() < most) {
    const Page page =
        co_await server.jobs.read_page(point, {KeySet(keys), kColumnsRead, most - rows.size()});
    append_rows(rows, page.records.view(point.table.schema));
    if (!page.resume) break;
    keys.begin = *page.resume;
  }
  co_return rows;
}

// What comes with the exception of a job that raises at `key`. Empty if it could not be read.
Task<Rows> failing_record(Server& server, ReadPoint point, Key key) {
  const JobReport report =
      co_await server.jobs.run(point, "analyst", FakeExecutor::job_that_raises_at(key));
  if (const auto& failure = report.outcome.failure)
    throw Error(failure->code, "{}", failure->message);
  Rows rows;
  if (report.record.size > 0) append_rows(rows, report.record.view(report.record_schema));
  co_return rows;
}

}  // namespace

Rows parse_rows(std::string_view text) {
  Rows rows;
  for (const char* at = text.begin(); at < text.end();) {
    std::array<int64_t, 3> fields{};
    for (int64_t& field : fields) {
      at = std::from_chars(at, text.end(), field).ptr + 1;
    }
    rows.emplace_back(fields[0] * World::kSerials + fields[1], fields[2]);
  }
  return rows;
}

Task<Rows> run_round(Server& server, ReadPoint point, RoundRequest round) {
  const JobReport report =
      co_await server.jobs.run(point, "analyst", FakeExecutor::job_of({round}));
  if (const auto& failure = report.outcome.failure)
    throw Error(failure->code, "{}", failure->message);
  const auto results = decode<std::vector<RoundResult>>(report.outcome.value);
  co_return parse_rows(FakeExecutor::text_of(results.at(0)));
}

void Clients::start() {
  tasks_.spawn(write_patiently());
  tasks_.spawn(write_patiently());
  tasks_.spawn(write_patiently());
  tasks_.spawn(write_impatiently());
  tasks_.spawn(load());
  tasks_.spawn(analyse());
  tasks_.spawn(analyse());
  tasks_.spawn(inspect());
  if (random_.chance(0.3)) tasks_.spawn(churn_tables());
  if (random_.chance(0.3)) tasks_.spawn(add_column());
  if (random_.chance(0.3)) tasks_.spawn(expire());
  if (world_.scenario.has_explorer) tasks_.spawn(explore());
}

Task<> Clients::pause() {
  const Duration longest = random_.chance(0.3) ? 1ms : 2 * world_.scenario.between_requests;
  co_await world_.env().sleep(random_.between(0ms, longest));
}

int64_t Clients::shared_key() {
  return static_cast<int64_t>(random_.below(World::kKeys / kSharedSpacing)) * kSharedSpacing;
}

int64_t Clients::fresh_key() {
  while (true) {
    auto key = static_cast<int64_t>(random_.below(World::kKeys));
    if (random_.chance(0.3)) key = kHotAccount * World::kSerials + key % World::kSerials;
    if (key % kSharedSpacing != 0 && used_fresh_keys_.insert(key).second) return key;
  }
}

Batch& Clients::draw_batch(size_t most, bool fresh_only) {
  Batch& batch = world_.model.add_batch();
  for (size_t left = 1 + random_.below(most); left > 0; --left) {
    if (fresh_only || random_.chance(0.3)) {
      batch.operations[fresh_key()] = world_.model.fresh_value();
    } else if (random_.chance(0.8)) {
      batch.operations[shared_key()] = world_.model.fresh_value();
    } else {
      batch.operations[shared_key()] = std::nullopt;
    }
  }
  batch.has_twins = has_twins_ && random_.chance(0.8);
  for (const auto& [key, value] : batch.operations) {
    if (batch.has_twins && value) values_with_twins_.insert(*value);
  }
  return batch;
}

Reading Clients::draw_reading() {
  Reading reading{.end = World::kKeys};
  if (random_.chance(0.5)) {
    reading.begin = static_cast<int64_t>(random_.below(World::kKeys));
    reading.end = reading.begin + 1 + static_cast<int64_t>(random_.below(World::kKeys / 4));
  }
  if (random_.chance(0.2)) {
    const uint64_t newest = world_.model.newest().value;
    reading.snapshot = {newest - random_.below(std::min<uint64_t>(newest, 40))};
    reading.snapshot = std::max(reading.snapshot, world_.table_created);
  }
  return reading;
}

Task<Epoch> Clients::send(Machine& machine, const Batch& batch, BatchId id, Duration timeout) {
  spdlog::debug("batch {}/{} to {}:{}", id.writer, id.sequence, machine.node.address(),
                values_of(batch));
  const WriteRequest request{world_.table, id, world_.write_batch(batch)};
  return world_.call(machine, timeout, [request](Server& server, Time deadline) {
    return server.store.write(request, deadline);
  });
}

Task<> Clients::write_one(Machine& machine) {
  Batch& batch = draw_batch(1, /*fresh_only=*/true);
  const Epoch floor = world_.model.newest();
  const Epoch epoch = co_await send(machine, batch, {WriterId{++writers_}, 1, floor}, 10s);
  world_.model.acknowledge(batch, epoch, floor);
}

// Retries each batch until it learns the outcome, and sometimes after that.
Task<> Clients::write_patiently() {
  const WriterId writer{++writers_};
  for (uint64_t sequence = 1; !stopping_; ++sequence) {
    Batch& batch = draw_batch(6, /*fresh_only=*/false);
    const Epoch floor = world_.model.newest();
    while (true) {
      auto epoch =
          co_await attempt(send(any_machine(), batch, {writer, sequence, floor}, any_timeout()));
      if (epoch) {
        CW_PROBE("client.write_acknowledged");
        world_.model.acknowledge(batch, *epoch, floor);
      } else {
        expect_failure(epoch.error(), {ErrorCode::kUnavailable, ErrorCode::kOutcomeUnknown});
        if (std::string_view(epoch.error().what()).find("too old") != std::string::npos) break;
      }
      co_await pause();
      if (batch.acknowledged && random_.chance(0.85)) break;
    }
  }
}

// Tries each batch once.
Task<> Clients::write_impatiently() {
  while (!stopping_) {
    Batch& batch = draw_batch(4, /*fresh_only=*/true);
    const Epoch floor = world_.model.newest();
    auto epoch =
        co_await attempt(send(any_machine(), batch, {WriterId{++writers_}, 1}, any_timeout()));
    if (epoch) {
      world_.model.acknowledge(batch, *epoch, floor);
    } else if (epoch.error().code() == ErrorCode::kUnavailable) {
      CW_PROBE("client.write_refused");
      batch.refused = true;
    } else {
      CW_PROBE("client.outcome_unknown");
      expect_failure(epoch.error(), {ErrorCode::kOutcomeUnknown});
    }
    co_await pause();
  }
}

Task<> Clients::rest_for(Duration duration) {
  const Time end = world_.env().now() + duration;
  while (!stopping_ && world_.env().now() < end) {
    co_await world_.env().sleep(200ms);
  }
}

// Other tables share the main one's chunks and nodes, and must not disturb it.
Task<> Clients::churn_tables() {
  while (!stopping_) {
    const std::string name = fmt::format("other{}", random_.below(2));
    const WriteBatch batch = world_.write_batch({{{shared_key(), -1}, {shared_key(), -1}}});
    const BatchId id{WriterId{++writers_}, 1};
    const uint64_t action = random_.below(6);
    auto use = [name, batch, id, action, schema = world_.schema, cut = world_.key(shared_key())](
                   Server& server, Time deadline) -> Task<> {
      ClusterClient& client = server.store.client();
      if (action == 0) co_return void(co_await client.create_table(name, schema, deadline));
      const TableId table = (co_await client.find_table(name, deadline)).id;
      if (action == 1) co_await client.drop_table(table, deadline);
      if (action == 2) co_await client.presplit(table, {cut}, deadline);
      if (action > 2) co_await server.store.write({table, id, batch}, deadline);
    };
    if (auto done = co_await attempt(world_.call(any_machine(), 1s, use)); !done) {
      expect_failure(done.error(), {ErrorCode::kUnavailable, ErrorCode::kOutcomeUnknown,
                                    ErrorCode::kInvalidInput});
    }
    co_await pause();
  }
}

Task<> Clients::add_column() {
  co_await rest_for(random_.between(0s, 6s));
  auto add = [table = world_.table](Server& server, Time deadline) {
    return server.store.client().add_column(table, World::kTwin, deadline);
  };
  for (Result<> added; !(added = co_await attempt(world_.call(any_machine(), 1s, add)));) {
    expect_failure(added.error(), {ErrorCode::kUnavailable, ErrorCode::kOutcomeUnknown});
    co_await pause();
  }
  has_twins_ = true;
}

// Values serve as times. Some expiries reach past the newest, and must spare what comes later.
Task<> Clients::expire() {
  for (Epoch last; !stopping_; co_await rest_for(random_.between(0s, 4s))) {
    const int64_t before = random_.below(world_.model.fresh_value() * 5 / 4 + 1);
    const ExpireRecords command{world_.table, {.column = 2}, before, last};
    const auto sent = std::make_shared<std::set<Epoch>>();
    auto commit = [command, sent](Server& server, Time deadline) -> Task<Expiries> {
      ClusterClient& client = server.store.client();
      ExpireRecords checked = command;
      checked.checked = server.store.view().epoch();
      sent->insert(*checked.checked);
      co_await client.set_retention(command.table, command.rule, deadline);
      co_await attempt(client.submit(checked, deadline));
      co_await client.refresh(deadline);
      co_return (co_await client.find_table(command.table, deadline)).expiries;
    };
    Expiries known;
    while (known.empty() || known.back().epoch == last) {
      if (auto found = co_await attempt(world_.call(any_machine(), 1s, commit))) known = *found;
      co_await pause();
    }
    CW_PROBE("client.records_expired");
    if (!sent->contains(known.back().last_write())) {
      throw Violation("an expiry reaches a snapshot that was not checked");
    }
    last = known.back().epoch;
    world_.model.add_cutoff({last, before, known.back().last_write()});
  }
}

Task<> Clients::load() {
  while (true) {
    co_await rest_for(random_.between(0s, 6s));
    if (stopping_) co_return;
    ++loads_begun_;
    co_await load_once();
  }
}

Task<> Clients::load_once() {
  const LoadId id{loads_begun_};
  size_t hidings_before_staging = world_.hidings;
  Batch& whole = world_.model.add_batch();
  whole.refused = true;  // Until it asks for the commit.
  const uint64_t pages = 1 + random_.below(3);
  for (uint64_t number = 0; number < pages; ++number) {
    Batch page;
    for (size_t left = 1 + random_.below(12); left > 0; --left) {
      const int64_t key = random_.chance(0.5) ? fresh_key() : shared_key();
      whole.operations[key] = page.operations[key] = world_.model.fresh_value();
    }
    spdlog::debug("load {} page {}: {}", id, number, values_of(page));
    auto stage = [id, number, table = world_.table, records = world_.write_batch(page).records()](
                     Server& server, Time deadline) {
      return server.store.stage_load(id, table, number, records, deadline);
    };
    for (Result<> staged; !(staged = co_await attempt(world_.call(any_machine(), 2s, stage)));) {
      expect_failure(staged.error(), {ErrorCode::kUnavailable});
      if (random_.chance(0.2)) co_return;
      co_await pause();
      if (number == 0) hidings_before_staging = world_.hidings;
    }
  }
  whole.refused = false;
  whole.floor = world_.model.newest();
  while (true) {
    const size_t harmless_hidings = std::max(hidings_before_staging, world_.hidings_ended);
    auto epoch = co_await attempt(
        world_.call(any_machine(), any_timeout(), [id, pages](Server& server, Time deadline) {
          return server.store.commit_load(id, pages, deadline);
        }));
    if (epoch) co_return world_.model.acknowledge(whole, *epoch, whole.floor);
    expect_failure(epoch.error(), {ErrorCode::kUnavailable, ErrorCode::kOutcomeUnknown});
    spdlog::debug("load {}: {}", id, epoch.error().what());
    const std::string_view reason = epoch.error().what();
    // A load must be refused while every copy of a page is out of reach, and never otherwise.
    const bool is_lost = reason.find("was lost") != std::string::npos;
    if (is_lost && harmless_hidings == world_.hidings) throw Violation("load {}: {}", id, reason);
    whole.refused = is_lost || reason.find("load was abandoned") != std::string::npos;
    if (whole.refused) co_return;
    co_await pause();
  }
}

Task<> Clients::run_job(Machine& machine, Reading reading, Duration timeout) {
  const Epoch floor = world_.model.newest();
  const bool latest = !reading.snapshot;
  const KeyInterval keys = world_.interval(reading.begin, reading.end);
  const bool by_pages = random_.chance(0.2);
  const RoundRequest round{{.program = "list", .columns = kColumnsRead},
                           KeySet(keys),
                           {},
                           {},
                           false,
                           random_.chance(0.7)};
  // Some jobs outlast the retention of their snapshot.
  const Duration delay = random_.chance(0.05) ? 2s : 0s;
  reading.source = fmt::format("a {} on {}", by_pages ? "scan" : "job", machine.node.address());
  auto job = [=](Server& server, Time) mutable -> Task<Reading> {
    ReadOptions options{.timeout = timeout + delay};
    if (!latest) options.snapshot = reading.snapshot;
    const ReadPoint point = co_await server.jobs.open(std::string(World::kTable), options);
    co_await server.env.sleep(delay);
    reading.snapshot = point.snapshot.epoch;
    reading.rows =
        co_await (by_pages ? scan(server, point, keys) : run_round(server, point, round));
    co_return reading;
  };
  Reading result = co_await world_.call(machine, timeout + delay, job);
  CW_PROBE("client.job_answered");
  if (latest) world_.model.note_snapshot(result.snapshot, floor);
  world_.model.add_reading(std::move(result));
}

Task<> Clients::analyse() {
  while (!stopping_) {
    co_await pause();
    auto done = co_await attempt(run_job(any_machine(), draw_reading(), any_timeout()));
    if (done) continue;
    CW_PROBE("client.job_failed");
    expect_failure(done.error(), {ErrorCode::kUnavailable, ErrorCode::kLimitExceeded,
                                  ErrorCode::kSnapshotExpired});
  }
}

// The model checks a job's listing, perhaps of a sample. At that snapshot, other nodes' count, head
// and failing record must then agree with the listing.
Task<> Clients::explore_once() {
  Reading reading = draw_reading();
  if (!reading.snapshot) reading.snapshot = std::max(world_.model.newest(), world_.table_created);
  reading.source = "an explorer's job";
  std::optional<KeySample> sample;
  if (random_.chance(0.7)) {
    sample = {random_.chance(0.5) ? 0.2 : 0.7, random_.below(4)};
    reading.is_sampled = [sample](int64_t key) { return sample->has(key / World::kSerials); };
  }
  const Epoch snapshot = reading.snapshot;
  const auto ask = [&](auto read, auto... arguments) {
    const ReadOptions options{.snapshot = snapshot, .timeout = any_timeout()};
    using Answer = std::invoke_result_t<decltype(read), Server&, ReadPoint, decltype(arguments)...>;
    return world_.call(any_machine(), options.timeout, [=](Server& server, Time) -> Answer {
      ReadPoint point = co_await server.jobs.open(std::string(World::kTable), options);
      point.sample = sample;
      co_return co_await read(server, point, arguments...);
    });
  };
  const KeyInterval keys = world_.interval(reading.begin, reading.end);
  const RoundRequest round{{.program = "list", .columns = kColumnsRead}, KeySet(keys)};
  const Rows rows = reading.rows = co_await ask(&run_round, round);
  world_.model.add_reading(std::move(reading));
  if (sample) CW_PROBE("client.sample_read");

  if (const uint64_t counted = co_await ask(&count, keys); counted != rows.size())
    throw Violation("a count at snapshot {} gave {} for {}", snapshot, counted, rows.size());
  CW_PROBE("client.counted");
  const size_t most = 1 + random_.below(30);
  if (!std::ranges::equal(co_await ask(&head, keys, most), rows | std::views::take(most)))
    throw Violation("a head at snapshot {} is not the first {} records", snapshot, most);
  CW_PROBE("client.head_read");
  if (rows.empty()) co_return;
  const auto reached = rows[random_.below(rows.size())];
  const Rows shown = co_await ask(&failing_record, world_.key(reached.first));
  if (shown.empty()) co_return;
  if (shown != Rows{reached})
    throw Violation("an exception at key {} of snapshot {} has another record", reached.first,
                    snapshot);
  CW_PROBE("client.failing_record_shown");
}

Task<> Clients::explore() {
  while (!stopping_) {
    co_await pause();
    if (auto done = co_await attempt(explore_once()); !done) {
      expect_failure(done.error(), {ErrorCode::kUnavailable, ErrorCode::kLimitExceeded,
                                    ErrorCode::kSnapshotExpired});
    }
  }
}

Task<> Clients::read_replica(Machine& machine, Reading reading, KeyInterval keys) {
  reading.source = fmt::format("the replica on {}", machine.node.address());
  auto read = [this, snapshot = reading.snapshot, keys](Server& server,
                                                        Time deadline) -> Task<Rows> {
    const View view = (co_await server.store.read(world_.table, keys, snapshot, deadline)).view;
    Scanner scanner(view);
    const auto cursor = scanner.scan(KeySet(keys), view.schema.all_columns());
    Rows rows;
    while (const ColumnBatch* batch = cursor->next()) {
      append_rows(rows, *batch);
      check_twins(*batch, values_with_twins_);
    }
    co_return rows;
  };
  reading.rows = co_await world_.call(machine, 1s, read);
  CW_PROBE("client.replica_read");
  world_.model.add_reading(std::move(reading));
}

// Asks any node, holder or not: it must give all of the keys or refuse.
Task<> Clients::inspect() {
  while (!stopping_) {
    co_await pause();
    Reading reading = draw_reading();
    if (!reading.snapshot) reading.snapshot = world_.model.newest();
    const KeyInterval keys = world_.interval(reading.begin, reading.end);
    auto done = co_await attempt(read_replica(any_machine(), std::move(reading), keys));
    if (done) continue;
    expect_failure(done.error(),
                   {ErrorCode::kStale, ErrorCode::kSnapshotExpired, ErrorCode::kCorrupt});
  }
}

}  // namespace chunkwise::simulation
