#include "simulation/world/streamers.h"

#include "base/probe.h"
#include "cluster/state/state.h"
#include "simulation/world/clients.h"

namespace chunkwise::simulation {
namespace {

constexpr const char* kName = "streamed";
constexpr StreamId kStream{1};
constexpr int32_t kPartitions = 2;

int64_t value_at(int32_t partition, int64_t offset) {
  return offset * kPartitions + partition;
}

}  // namespace

template <class Request>
auto Streamers::call(Request request) {
  return world_.call(random_.pick(world_.machines), random_.between(50ms, 3s), request);
}

Streamers::Streamers(World& world) : world_(world), random_(world.random()) {
  const AddStream add{
      {.id = kStream, .table = world.create_table(kName, {20}), .offsets = {{0, 0}}}};
  world.simulator.run(world.call(world.machines[0], 10s, [add](Server& server, Time deadline) {
    return server.store.client().submit(add, deadline);
  }));
  tasks_.spawn(repeat(&Streamers::take_batch, 500ms));
  tasks_.spawn(repeat(&Streamers::take_batch, 500ms));
  tasks_.spawn(repeat(&Streamers::change_settings, 1s));
  tasks_.spawn(repeat(&Streamers::change_settings, 1s));
  tasks_.spawn(repeat(&Streamers::check_offsets, 1s));
  tasks_.spawn(repeat(&Streamers::replace_table, 2s));
  tasks_.spawn(repeat(&Streamers::draft_a_pair, 3s));
}

Task<> Streamers::repeat(Task<> (Streamers::*act)(), Duration longest_pause) {
  while (true) {
    co_await world_.env().sleep(random_.between(0ms, longest_pause));
    if (stopping_) co_return;
    std::ignore = co_await attempt((this->*act)());
  }
}

Task<Epoch> Streamers::submit(Command command) {
  const auto send = [command](Server& server, Time deadline) {
    return server.store.client().submit(command, deadline);
  };
  co_return (co_await call(send)).epoch;
}

Task<Streamers::Seen> Streamers::ask() {
  const LogReply reply = co_await call([](Server& server, Time deadline) {
    return server.store.log().query(encode(Question(AskStreams{})), deadline);
  });
  const auto streams = decode<AskStreams::Answer>(reply.bytes);
  if (!streams.contains(kStream)) throw Violation("the stream is gone at {}", reply.stamp.epoch);
  co_return Seen{reply.stamp.epoch, streams.at(kStream)};
}

Task<> Streamers::create(std::string name, DraftId draft) {
  const auto send = [name, draft, schema = world_.schema](Server& server, Time deadline) {
    return server.store.client().create_table(name, schema, deadline, {}, {}, draft);
  };
  co_await call(send);
}

Task<> Streamers::take_batch() {
  const Seen seen = co_await ask();
  const auto partition = static_cast<int32_t>(random_.below(kPartitions));
  const int64_t from = seen.stream.offset_of(partition);
  const int64_t to = from + 1 + static_cast<int64_t>(random_.below(3));
  Batch batch;
  for (int64_t offset = from; offset < to; ++offset) {
    batch.operations[next_key_++] = value_at(partition, offset);
  }
  const WriteRequest request{
      .table = seen.stream.table,
      .id = {WriterId{random_.nonzero()}, 1, seen.epoch},
      .batch = world_.write_batch(batch),
      .advance = AdvanceStream{kStream, {{partition, from, to}}, seen.stream.version}};
  co_await world_.env().sleep(random_.between(0ms, 200ms));
  const auto send = [request](Server& server, Time deadline) {
    return server.store.write(request, deadline);
  };
  Result<Epoch> written = co_await attempt(call(send));
  if (!written && written.error().code() == ErrorCode::kStale) CW_PROBE("client.stream_overtaken");
  const Epoch epoch = written.take();
  world_.model.note_snapshot(epoch, {});  // Other writers must know of those that this displaces.
  Epoch& last = last_batches_[seen.stream.version];
  last = std::max(last, epoch);
}

Task<> Streamers::change_settings() {
  StreamInfo stream = (co_await ask()).stream;
  stream.offsets.clear();
  ++stream.version;
  const Epoch epoch = co_await submit(AddStream{stream});
  if (!changes_.emplace(stream.version, epoch).second)
    throw Violation("two changes have made the stream's version {}", stream.version);
}

Task<> Streamers::check_offsets() {
  const Seen seen = co_await ask();
  const auto list = [epoch = seen.epoch](Server& server, Time deadline) -> Task<Rows> {
    ReadPoint point = co_await server.jobs.open(
        kName, {.snapshot = epoch, .timeout = deadline - server.env.now()});
    co_return co_await run_round(server, std::move(point),
                                 {{.program = "list", .columns = {0, 1, 2}}, KeySet::all()});
  };
  const Rows rows = co_await call(list);
  std::multiset<int64_t> found;
  for (const auto& [key, value] : rows) {
    found.insert(value);
  }
  std::multiset<int64_t> expected;
  for (const auto& [partition, end] : seen.stream.offsets) {
    for (int64_t offset = 0; offset < end; ++offset) {
      expected.insert(value_at(partition, offset));
    }
  }
  if (found != expected)
    throw Violation("at {} the stream's offsets are of {} records, and its table has {} or others",
                    seen.epoch, expected.size(), found.size());
  if (!found.empty()) CW_PROBE("client.stream_checked");
}

// It may succeed only before the first batch, and the stream must then pass to the new table.
Task<> Streamers::replace_table() {
  const DraftId draft{random_.nonzero()};
  co_await create(kName, draft);
  const Seen seen = co_await ask();
  if (co_await attempt(submit(PublishDraft{draft, seen.stream.table})))
    CW_PROBE("client.streamed_table_replaced");
  co_await submit(DiscardDraft{draft});
}

Task<> Streamers::draft_a_pair() {
  const DraftId draft{random_.nonzero()};
  const std::array names{fmt::format("a{}", draft.value), fmt::format("b{}", draft.value)};
  for (const std::string& name : names) {
    co_await create(name, draft);
  }
  const bool is_discarded = random_.chance(0.5);
  if (is_discarded) co_await submit(DiscardDraft{draft});
  const bool is_published = (co_await attempt(submit(PublishDraft{draft}))).ok();
  co_await submit(DiscardDraft{draft});
  const auto find = [names](Server& server, Time deadline) -> Task<std::vector<TableId>> {
    co_await server.store.client().refresh(deadline);
    std::vector<TableId> ids;
    for (const std::string& name : names) {
      if (const TableInfo* table = server.store.view().layout().table_named(name))
        ids.push_back(table->id);
    }
    co_return ids;
  };
  const std::vector<TableId> found = co_await call(find);
  if (found.empty() ? is_published : is_discarded || found.size() < names.size())
    throw Violation("{} of a draft's two tables are there", found.size());
  if (is_published) CW_PROBE("client.draft_published");
  for (const TableId table : found) {
    co_await submit(DropTable{table});
  }
}

void Streamers::finish(Duration limit) {
  const auto succeeds = [&](Task<> task) {
    return world_.simulator.run(attempt(std::move(task))).ok();
  };
  world_.await(
      "the stream goes on", [&] { return succeeds(take_batch()) && succeeds(check_offsets()); },
      limit);
  for (const auto& [version, epoch] : last_batches_) {
    const auto next = changes_.upper_bound(version);
    if (next == changes_.end() || epoch <= next->second) continue;
    throw Violation("a batch committed at {} under settings that were changed at {}", epoch,
                    next->second);
  }
}

}  // namespace chunkwise::simulation
