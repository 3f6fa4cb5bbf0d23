#include "simulation/world/curators.h"

#include <charconv>

#include "base/probe.h"
#include "ingest/chunk_calls.h"
#include "ingest/salvage.h"
#include "jobs/interval_delete.h"
#include "simulation/world/clients.h"

namespace chunkwise::simulation {
namespace {

using Record = CuratedModel::Record;
using Table = CuratedModel::Table;

constexpr std::string_view kName = "curated";
constexpr std::string_view kSecret = "secret";
constexpr int64_t kAccounts = 8;
constexpr int64_t kSerialsUsed = 5;
constexpr ColumnIndex kTime = 2;
constexpr ColumnIndex kNote = 3;

// With a second copy of the number, so that a flipped bit makes no other secret.
std::string spell(int64_t secret) {
  return fmt::format("{}{};{};", kSecret, secret, secret * 7);
}

std::set<int64_t> secrets_in(std::string_view bytes) {
  std::set<int64_t> found;
  for (size_t at = 0; (at = bytes.find(kSecret, at)) != std::string_view::npos; ++at) {
    int64_t secret = 0;
    std::from_chars(bytes.begin() + at + kSecret.size(), bytes.end(), secret);
    if (bytes.substr(at).starts_with(spell(secret))) found.insert(secret);
  }
  return found;
}

int64_t number_at(const ColumnBatch& batch, ColumnIndex column, size_t row) {
  return std::get<int64_t>(batch.columns[column].field(ColumnType::kInt, row));
}

int64_t key_at(const ColumnBatch& batch, size_t row) {
  return number_at(batch, 0, row) * World::kSerials + number_at(batch, 1, row);
}

int64_t secret_at(const ColumnBatch& batch, size_t row) {
  const Field note = batch.columns[kNote].field(ColumnType::kStr, row);
  const auto* text = std::get_if<std::string_view>(&note);
  return text != nullptr ? *secrets_in(*text).begin() : -1;
}

Task<Rows> scan_secrets(Server& server, ReadPoint point) {
  Rows rows;
  for (std::optional<Key> next = Key{}; next;) {
    const Page page =
        co_await server.jobs.read_page(point, {KeySet(KeyInterval{*next}), {0, 1, kNote}, 25});
    const ColumnBatch batch = page.records.view(point.table.schema);
    for (size_t row = 0; row < batch.size; ++row) {
      rows.emplace_back(key_at(batch, row), secret_at(batch, row));
    }
    next = page.resume;
  }
  co_return rows;
}

Task<Table> records_in(Server& server, std::vector<ChunkInfo> chunks, Schema schema) {
  Table table;
  for (const ChunkInfo& chunk : chunks) {
    const Address holder = server.store.view().address_of(chunk.holders.front());
    for (const TableBatch& each :
         unpack_chunk(co_await server.env.rpc().call(holder, ReadChunk{chunk.id}, 1s))) {
      const ColumnBatch batch = each.batch->records().view(schema);
      for (size_t row = 0; row < batch.size; ++row) {
        if (each.batch->is_delete(row)) continue;
        table[key_at(batch, row)] = {number_at(batch, kTime, row), secret_at(batch, row)};
      }
    }
  }
  co_return table;
}

Task<Rows> list_times(Server& server, ReadPoint point) {
  return run_round(server, std::move(point),
                   {{.program = "list", .columns = {0, 1, kTime}}, KeySet::all()});
}

}  // namespace

Curators::Curators(World& world)
    : world_(world),
      random_(world.random()),
      table_(world.create_table(kName, {2 * World::kSerials + 2, 5 * World::kSerials})),
      newest_(world.machines[0].server().store.view().epoch()) {
  tasks_.spawn(curate());
  tasks_.spawn(curate());
  tasks_.spawn(read_forever());
}

Task<> Curators::pause() {
  co_await world_.env().sleep(random_.between(0ms, random_.chance(0.5) ? 1ms : 100ms));
}

template <class Request>
Task<std::optional<ChangeOutcome>> Curators::insist(Request request) {
  ClientChange change{.attempt = {ChangeId{random_.nonzero()}, 0, newest_}, .table = table_};
  for (bool is_refused = false; true; co_await pause()) {
    ++change.attempt.number;
    const auto send = [=](Server& server, Time deadline) -> Task<std::optional<ChangeOutcome>> {
      if (is_refused)
        co_return co_await server.store.client().end_attempt(change.attempt, deadline);
      co_return co_await request(server, change, deadline);
    };
    auto outcome = co_await attempt(world_.call(any_machine(), random_.between(50ms, 3s), send));
    if (outcome) {
      if (*outcome) newest_ = std::max(newest_, (*outcome)->epoch);
      co_return *outcome;
    }
    is_refused |= outcome.error().code() == ErrorCode::kInvalidInput || change.attempt.number == 6;
  }
}

Task<std::optional<ChangeOutcome>> Curators::make(Command command) {
  return insist([command](Server& server, ClientChange change, Time deadline) {
    return server.store.client().make_change(std::move(change), command, deadline);
  });
}

void Curators::note(Epoch epoch, std::vector<Write> writes) {
  newest_ = std::max(newest_, epoch);
  world_.model.note_snapshot(epoch, {});  // Other writers must know of those that this displaces.
  model_.add_change(epoch, [epoch, writes = std::move(writes)](Table& table) {
    for (const Write& write : writes) {
      write.apply(table, epoch);
    }
    return true;
  });
}

Task<> Curators::curate() {
  for (; !stopping_; co_await pause()) {
    const uint64_t draw = random_.below(100);
    co_await (draw < 70   ? write()
              : draw < 78 ? load()
              : draw < 84 ? delete_prefix()
              : draw < 90 ? expire()
              : draw < 94 ? (world_.scenario.gives_up_ranges ? give_up() : add_tag())
              : draw < 98 ? remove_tag()
                          : purge());
  }
}

Curators::Write Curators::draw_write() {
  const WriteKind kind = random_.chance(0.5)   ? WriteKind::kUpdate
                         : random_.chance(0.8) ? WriteKind::kPut
                                               : WriteKind::kDelete;
  const bool has_time =
      kind == WriteKind::kPut || (kind == WriteKind::kUpdate && random_.chance(0.5));
  const bool has_secret = kind == WriteKind::kPut || (kind == WriteKind::kUpdate && !has_time);
  std::vector<ColumnIndex> columns{0, 1};
  if (has_time) columns.push_back(kTime);
  if (has_secret) columns.push_back(kNote);
  RecordBatch records = RecordBatch::with_columns(world_.schema, columns);
  Table drawn;
  for (const size_t size = 1 + random_.below(8); drawn.size() < size;) {
    const auto key = static_cast<int64_t>(random_.below(kAccounts) * World::kSerials +
                                          random_.below(kSerialsUsed));
    ++counter_;
    drawn[key] = {counter_ - static_cast<int64_t>(random_.below(100)), counter_};
  }
  for (const auto& [key, record] : drawn) {
    records.columns[0].append(key / World::kSerials);
    records.columns[1].append(key % World::kSerials);
    if (has_time) records.columns[2].append(record.time);
    if (has_secret) records.columns.back().append(std::string_view(spell(record.secret)));
    ++records.size;
  }
  return {kind, std::move(records), [=](Table& table, Epoch epoch) {
            for (const auto& [key, record] : drawn) {
              if (kind == WriteKind::kDelete) table.erase(key);
              if (kind != WriteKind::kPut && !table.contains(key)) continue;
              if (has_time) table[key].time = record.time;
              if (has_secret) table[key].secret = record.secret;
              table[key].written = epoch;
              if (kind == WriteKind::kPut) table[key].put = epoch;
            }
          }};
}

Task<> Curators::write() {
  const Write write = draw_write();
  const Epoch floor = newest_;
  const WriteRequest request{
      table_,
      {WriterId{random_.nonzero()}, 1, std::max(floor, world_.model.newest())},
      WriteBatch::make(world_.schema, write.records, write.kind)};
  const auto send = [request](Server& server, Time deadline) {
    return server.store.write(request, deadline);
  };
  for (; true; co_await pause()) {
    auto epoch = co_await attempt(world_.call(any_machine(), random_.between(50ms, 3s), send));
    if (epoch) co_return note(*epoch, {write});
    if (std::string_view(epoch.error().what()).find("too old") != std::string::npos) {
      co_return model_.end_at(floor);
    }
  }
}

Task<> Curators::load() {
  const LoadId id{random_.nonzero()};
  std::vector<Write> pages(1 + random_.below(3));
  for (uint64_t number = 0; number < pages.size(); ++number) {
    const auto stage = [id, number, table = table_, page = pages[number] = draw_write()](
                           Server& server, Time deadline) {
      return server.store.stage_load(id, table, number, page.records, deadline, page.kind);
    };
    if (!co_await attempt(world_.call(any_machine(), 2s, stage))) co_return;
  }
  const auto made =
      co_await insist([id, count = pages.size()](Server& server, ClientChange change,
                                                 Time deadline) -> Task<ChangeOutcome> {
        co_return ChangeOutcome{co_await server.store.commit_load(id, count, deadline, change)};
      });
  if (made) note(made->epoch, std::move(pages));
}

Task<> Curators::delete_prefix() {
  const auto account = static_cast<int64_t>(random_.below(kAccounts));
  const auto keys = KeyInterval::with_prefix(make_key(world_.schema, std::array{Field(account)}));
  const auto made = co_await insist(
      [keys](Server& server, ClientChange change, Time deadline) -> Task<ChangeOutcome> {
        ReadPoint point =
            co_await server.jobs.open(std::string(kName), {.timeout = deadline - server.env.now()});
        jobs::IntervalDelete erase(server.env, server.store, server.jobs, server.janitor,
                                   std::move(point), keys);
        co_return co_await erase.run(change);
      });
  if (!made) co_return;
  model_.add_change(made->epoch, [account, count = made->note](Table& table) {
    return count == std::erase_if(table, [&](const auto& entry) {
             return entry.first / World::kSerials == account;
           });
  });
}

Task<> Curators::expire() {
  const RetentionRule rule{.column = kTime};
  if (!last_expiry_) co_await make(SetRetention{table_, rule});
  const int64_t before = counter_ - static_cast<int64_t>(random_.below(200));
  const Epoch checked = newest_;
  const auto made = co_await make(
      ExpireRecords{table_, rule, before, last_expiry_, checked, /*waits_for_trim=*/true});
  if (!made) co_return;
  last_expiry_ = std::max(last_expiry_, made->epoch);
  model_.add_change(made->epoch, [=](Table& table) {
    std::erase_if(table, [&](const auto& entry) {
      return entry.second.time < before && entry.second.written <= checked;
    });
    return true;
  });
}

Task<> Curators::add_tag() {
  const std::string name = fmt::format("tag{}", ++counter_);
  if (const auto made = co_await make(AddTag{name})) tags_[name] = made->epoch;
}

Task<> Curators::remove_tag() {
  if (tags_.empty()) co_return;
  const auto tag =
      tags_.extract(std::next(tags_.begin(), static_cast<ptrdiff_t>(random_.below(tags_.size()))));
  while (!co_await make(RemoveTag{tag.key(), tag.mapped()})) {
  }
}

Task<> Curators::purge() {
  const Epoch snapshot = newest_;
  const auto made = co_await make(PurgeTable{table_, snapshot});
  if (made && made->epoch > last_purge_.epoch) last_purge_ = {made->epoch, snapshot};
}

// Its holders still have their copies, as if they had turned up just too late. A record that was
// put after the trim epoch must be kept, an older one may be, and each must be its key's newest.
Task<> Curators::give_up() {
  const Server* leader = world_.leader();
  if (leader == nullptr) co_return;
  const Key key = world_.key(static_cast<int64_t>(random_.below(kAccounts * World::kSerials)));
  const Range range = leader->store.leader_layout().range_at(table_, key);
  const auto attempts = std::make_shared<std::map<uint64_t, std::pair<Table, Epoch>>>();
  const auto made = co_await insist([this, range, attempts](Server& server, ClientChange change,
                                                            Time deadline) -> Task<ChangeOutcome> {
    Salvaged salvaged = co_await server.store.salvage().complete(
        {table_, {{range.id, range.version, KeySet(range.keys)}}}, {}, deadline);
    change.note = change.attempt.number;
    const Epoch trim = server.store.view().trim();
    (*attempts)[change.note] = {co_await records_in(server, salvaged.command.kept, world_.schema),
                                trim};
    co_return co_await server.store.client().make_change(change, std::move(salvaged.command),
                                                         deadline);
  });
  if (!made) co_return;
  CW_PROBE("client.range_given_up");
  const auto& [kept, trim] = attempts->at(made->note);
  model_.add_change(
      made->epoch, [this, keys = range.keys, kept, trim, again = made->epoch.next()](Table& table) {
        std::erase_if(table, [&](const auto& entry) {
          const auto& [number, record] = entry;
          return keys.contains(world_.key(number)) && record.put <= trim && !kept.contains(number);
        });
        Table expected;
        for (auto& [number, record] : table) {
          if (!keys.contains(world_.key(number))) continue;
          expected[number] = {record.time, record.secret};
          record.put = record.written = again;
        }
        return expected == kept;
      });
}

Task<> Curators::read_forever() {
  for (; !stopping_; co_await pause()) {
    std::optional<Epoch> snapshot;
    std::string tag;
    if (random_.chance(0.2)) {
      snapshot = Epoch{newest_.value - random_.below(std::min<uint64_t>(newest_.value, 40))};
    } else if (!tags_.empty() && random_.chance(0.4)) {
      std::tie(tag, snapshot) = *tags_.begin();
    }
    const auto done = co_await attempt(read(any_machine(), snapshot));
    if (!done && done.error().code() == ErrorCode::kSnapshotExpired && tags_.contains(tag)) {
      throw Violation("a read at {} got: {}", tag, done.error().what());
    }
    if (random_.chance(0.2)) search_disk(any_machine());
  }
}

Task<> Curators::read(Machine& machine, std::optional<Epoch> snapshot) {
  const bool by_pages = random_.chance(0.5);
  const auto request = [=](Server& server, Time /*deadline*/) -> Task<std::pair<Epoch, Rows>> {
    const ReadPoint point =
        co_await server.jobs.open(std::string(kName), {.snapshot = snapshot, .timeout = 1s});
    Rows rows = co_await (by_pages ? scan_secrets : list_times)(server, point);
    if (point.snapshot.epoch < server.store.view().retention()) CW_PROBE("client.old_tag_read");
    co_return std::pair(point.snapshot.epoch, std::move(rows));
  };
  auto [epoch, rows] = co_await world_.call(machine, 1s, request);
  model_.add_reading(epoch,
                     fmt::format("a {} on {}", by_pages ? "scan" : "job", machine.node.address()),
                     by_pages ? &Record::secret : &Record::time, std::move(rows));
}

bool Curators::search_disk(Machine& machine) {
  if (!last_purge_.epoch || !machine.node.running() ||
      machine.server().store.replicas().last_purge() < last_purge_.epoch) {
    return false;
  }
  CW_PROBE("client.purged_disk_searched");
  for (const auto& [name, bytes] : machine.node.copy_disk()) {
    model_.add_disk(last_purge_.snapshot, fmt::format("{} of {}", name, machine.node.address()),
                    secrets_in(bytes));
  }
  return true;
}

void Curators::finish(Duration limit) {
  Simulator& simulator = world_.simulator;
  world_.await("curators finish", [&] { return tasks_.empty(); }, limit);
  const auto read_at = [&](std::optional<Epoch> snapshot) {
    world_.await(
        "the curators' table is read",
        [&] { return simulator.run(attempt(read(any_machine(), snapshot))).ok(); }, limit);
  };
  for (; !tags_.empty(); simulator.run(remove_tag())) {
    read_at(tags_.begin()->second);
    read_at(tags_.rbegin()->second);
  }
  simulator.run(purge());
  for (Machine& machine : world_.machines) {
    const auto is_done = [&] {
      return !last_purge_.epoch || !machine.node.running() ||
             !machine.server().store.view().self() || search_disk(machine);
    };
    world_.await(machine.node.address() + " finishes the purge", is_done, limit);
  }
  read_at({});
  model_.check();
}

}  // namespace chunkwise::simulation
