#include "ingest/subscriber.h"

#include "base/probe.h"
#include "cluster/state.h"
#include "ingest/offload.h"

namespace chunkwise {
namespace {

constexpr Duration kReaderPatience = 50ms;
constexpr Duration kPingTimeout = 150ms;
constexpr Duration kNewRelayFor = 1s;
constexpr Duration kRetryDelay = 100ms;
constexpr int kRelayFailuresTolerated = 5;

ColumnSet columns_needed(const View& view) {
  if (!view.only) return ColumnSet().set();
  ColumnSet columns;
  columns.set(view.schema.key.front());
  for (const ColumnIndex column : *view.only) {
    columns.set(column);
  }
  for (const Expiry& expiry : view.expiries) {
    columns.set(expiry.column);
  }
  return columns;
}

}  // namespace

Subscriber::Subscriber(Env& env, Neighbours neighbours, const StorageSettings& storage,
                       const IngestSettings& settings)
    : env_(env), node_(neighbours), storage_(storage), settings_(settings) {
  tasks_.spawn(follow_forever());
  tasks_.spawn(catch_up_forever());
}

Task<> Subscriber::follow_forever() {
  while (true) {
    co_await wait_for_memory();
    const Epoch before = node_.view.epoch();
    const Result<> followed = co_await attempt(follow_once());
    if (followed) {
      co_await wait_for_turn();
    } else if (followed.error().code() == ErrorCode::kStale) {
      CW_PROBE("ingest.view_behind_trim");
      co_await node_.membership.reload_layout(before.next());
      node_.host.follow_view();
    } else {
      co_await env_.sleep(kRetryDelay);
    }
  }
}

// The nodes of a large cell pull seldom, but at once for a reader unless readers keep coming.
Task<> Subscriber::wait_for_turn() {
  const size_t nodes = node_.view.cell_size();
  if (nodes <= kSmallCell) co_return;
  const Duration gap = static_cast<int64_t>(nodes - kSmallCell) * settings_.pull_spacing;
  if (!co_await within(2 * gap, node_.view.until_wanting())) co_return;
  co_await env_.sleep_until(pulls_.ready());
  pulls_.count(env_.now(), gap);
}

Task<> Subscriber::follow_once() {
  if (joining_) {
    Position position = node_.host.lagging(&*joining_);
    joining_.reset();
    if (!position.keys.empty()) {
      co_await attempt(catch_up(std::move(position), node_.view.epoch(), /*fetch_parts=*/false));
    }
  }
  const Position position = node_.host.current();
  Completions<Arrival> sources;
  sources.add(from_relay(position));
  sources.add(hedge(position));
  sources.add(until_relay_changes());
  const Arrival arrival = (co_await sources.next()).result.take();
  if (!arrival.delivery) co_return;
  if (arrival.direct) ++direct_deliveries_;
  const Delivery& delivery = *arrival.delivery;
  apply(position, delivery);
  if (delivery.horizon.epoch > position.complete) {
    node_.holder.note_epochs(position.complete, delivery.horizon.epoch,
                             delivery.held_by(node_.view.self()));
    node_.log.note_progress();
  }
  node_.view.advance(delivery.changes, delivery.horizon);
  node_.host.follow_view();
}

Task<Subscriber::Arrival> Subscriber::from_relay(const Position& position) {
  const Pull pull{node_.view.self(), position.keys, position.complete, node_.view.wanted()};
  while (true) {
    auto reply = co_await attempt(env_.rpc().call(node_.pulse.monitor(), pull, kPullWait + 2s));
    if (reply) {
      relay_failures_ = 0;
      if (!*reply) co_return Arrival{};
      const uint64_t bytes = unpacked_size(**reply);
      Delivery delivery = co_await offload_if_large(env_, bytes, [packed = std::move(**reply)] {
        return decode<Delivery>(unsqueeze(packed));
      });
      auto whole = co_await attempt(node_.fetcher.fetch(std::move(delivery), position.keys));
      if (whole) co_return Arrival{whole.take()};
      // The chunks may have moved or gone since the relay heard of them.
      co_return co_await from_sources(position, 0s);
    }
    if (reply.error().code() == ErrorCode::kUnreachable && leaves_silent_relay()) {
      node_.pulse.leave_monitor();
      co_return Arrival{};
    }
    if (reply.error().code() == ErrorCode::kStale || reply.error().code() == ErrorCode::kTimeout ||
        ++relay_failures_ > kRelayFailuresTolerated) {
      co_return co_await from_sources(position, 1s);
    }
    co_await env_.sleep(kRetryDelay);
  }
}

Task<Subscriber::Arrival> Subscriber::from_sources(const Position& position, Duration wait) {
  Feed feed = co_await node_.fetcher.read_feed(position.complete, kLastEpoch, wait);
  co_return Arrival{co_await node_.fetcher.gather(std::move(feed), position.keys), true};
}

Task<Subscriber::Arrival> Subscriber::hedge(const Position& position) {
  co_await node_.view.until_wanting();
  while (true) {
    co_await env_.sleep(kReaderPatience);
    const Address relay = node_.pulse.monitor();
    if (leaves_silent_relay()) {
      // A new relay is busy making its connections.
      const bool is_new = env_.now() - node_.pulse.monitor_since() < kNewRelayFor;
      const Duration timeout = (is_new ? 6 : 2) * kPingTimeout;
      if (!co_await attempt(env_.rpc().call(relay, PingRelay{}, timeout))) {
        CW_PROBE("ingest.relay_left");
        node_.pulse.leave_monitor();
        co_return Arrival{};
      }
      co_await env_.sleep(kReaderPatience);
      continue;
    }
    if (relay_failures_ == 0 &&
        co_await attempt(env_.rpc().call(relay, PingRelay{}, kPingTimeout))) {
      co_await env_.sleep(kPingTimeout);
      continue;
    }
    auto arrival = co_await attempt(from_sources(position, kReaderPatience));
    if (arrival || arrival.error().code() == ErrorCode::kStale) {
      CW_PROBE("ingest.relay_bypassed");
      co_return arrival.take();
    }
  }
}

// If all nodes of a large cell went to the sources, they would cost more than a new relay does.
bool Subscriber::leaves_silent_relay() const {
  return node_.view.self() && node_.view.cell_size() > kSmallCell &&
         node_.pulse.monitor() != env_.address();
}

Task<Subscriber::Arrival> Subscriber::until_relay_changes() {
  co_await node_.pulse.monitor_changed().wait();
  relay_failures_ = 0;
  co_return Arrival{};
}

Task<> Subscriber::catch_up_forever() {
  for (Duration delay = kRetryDelay; true;) {
    co_await wait_for_memory();
    Position position = node_.host.lagging();
    if (position.keys.empty()) {
      co_await node_.host.changed().wait();
      continue;
    }
    const TableKeys keys = position.keys;
    const Epoch target = node_.view.epoch();
    auto reached =
        co_await attempt(catch_up(std::move(position), kLastEpoch, /*fetch_parts=*/true));
    if (reached) {
      delay = kRetryDelay;
      if (*reached >= target) joining_ = keys;
      continue;
    }
    // An attempt costs a call to every cell. After a power cut, all fail until the last one is up.
    co_await env_.sleep(delay);
    delay = std::min(4 * delay, std::ssize(node_.view.layout().cells()) * kRetryDelay);
  }
}

Task<Epoch> Subscriber::catch_up(Position position, Epoch through, bool fetch_parts) {
  Feed feed = co_await node_.fetcher.read_feed(position.complete, through, 0ms, position.keys);
  const Delivery delivery = co_await node_.fetcher.gather(std::move(feed), position.keys);
  for (const DeliveredWrite& write : delivery.writes) {
    const auto* part = std::get_if<CommittedChunk>(&write.content);
    if (part != nullptr && fetch_parts) co_await node_.holder.obtain(*part);
  }
  // These epochs come without the layout's changes, and their records may have new columns.
  const Epoch columns_known = std::min(delivery.horizon.last_new_column, delivery.horizon.epoch);
  co_await node_.view.reach(columns_known);
  node_.host.follow_view();
  CW_PROBE("ingest.caught_up_from_intake");
  ++direct_deliveries_;
  apply(position, delivery);
  co_return delivery.horizon.epoch;
}

void Subscriber::apply(const Position& position, const Delivery& delivery) {
  std::map<TableId, std::vector<Change>> changes;
  TableKeys::Intervals lacking;
  for (const DeliveredWrite& write : delivery.writes) {
    if (const auto* slice = std::get_if<TableBatch>(&write.content)) {
      changes[slice->table].push_back({write.epoch, node_.store.count(slice->batch)});
      continue;
    }
    const ChunkInfo& part = std::get<CommittedChunk>(write.content).info;
    CW_CHECK(part.kind == ChunkKind::kLoadPart);
    const auto& [table, bounds] = *part.bounds.begin();
    if (SegmentPtr segment = node_.holder.load_part(part.id)) {
      changes[table].push_back({write.epoch, std::move(segment)});
    } else {
      CW_PROBE("ingest.load_part_elsewhere");
      lacking[table].push_back(bounds);
    }
  }
  for (const LayoutChange& change : delivery.changes) {
    for (const TableInfo& table : change.tables) {
      node_.host.widen(table);
    }
  }
  node_.host.apply(position.keys, position.complete, delivery.horizon.epoch, changes,
                   TableKeys(std::move(lacking)));
  for (const ChunkRef& chunk : delivery.held_by(node_.view.self())) {
    node_.holder.note_commit(chunk);
  }
}

Task<> Subscriber::wait_for_memory() {
  while (node_.store.memory_bytes() > 2 * storage_.memory_bytes) {
    CW_PROBE("ingest.delivery_held_back");
    co_await env_.sleep(10ms);
  }
}

Task<LocalRead> Subscriber::read(TableId table, KeyInterval keys, Epoch snapshot, Time deadline,
                                 ReadPurpose purpose) {
  const uint64_t direct_before = direct_deliveries_;
  // A wait also lets other tasks run, which a holder that opens many ranges must do now and then.
  constexpr uint64_t kReadsInOneTurn = 16;
  const bool waits = ++reads_ % kReadsInOneTurn == 0 || !is_complete(table, keys, snapshot);
  if (waits && !co_await until(deadline, wait_until_complete(table, keys, snapshot))) {
    throw Error(ErrorCode::kTimeout, "{} has not caught up with snapshot {}", env_.address(),
                snapshot);
  }
  const bool direct = direct_deliveries_ != direct_before;
  co_return LocalRead{co_await view_of(table, keys, snapshot, std::move(purpose)), direct};
}

// Or it is clear that this node does not have the keys.
bool Subscriber::is_complete(TableId table, const KeyInterval& keys, Epoch snapshot) const {
  const auto reaches = [&](const ReplicaPtr& part) { return part->complete() >= snapshot; };
  return node_.view.epoch() >= snapshot &&
         (std::ranges::all_of(node_.host.replicas_in(table, keys), reaches) ||
          !node_.host.missing(table, keys).empty());
}

Task<> Subscriber::wait_until_complete(TableId table, const KeyInterval& keys, Epoch snapshot) {
  while (!is_complete(table, keys, snapshot)) {
    node_.view.want(snapshot);
    co_await node_.host.changed().wait();
  }
}

Task<View> Subscriber::view_of(TableId table, const KeyInterval& keys, Epoch snapshot,
                               ReadPurpose purpose) {
  if (snapshot < node_.view.retention()) {
    throw snapshot_expired_error(snapshot, node_.view.retention());
  }
  const TableInfo* info = node_.view.layout().table(table);
  const std::vector<ReplicaPtr> replicas = node_.host.replicas_in(table, keys);
  const bool is_in_one = replicas.size() == 1 && replicas[0]->keys().contains(keys);
  if (info == nullptr || keys.empty() || !(is_in_one || node_.host.missing(table, keys).empty())) {
    CW_PROBE("ingest.read_refused");
    throw Error(ErrorCode::kStale, "{} has no replica of those keys", env_.address());
  }
  View whole{table,
             info->schema,
             keys,
             snapshot,
             {},
             expiries_at(info->expiries, snapshot),
             std::move(purpose.columns)};
  const ColumnsRead columns{columns_needed(whole), purpose.recurring};
  for (const ReplicaPtr& replica : replicas) {
    View part =
        co_await node_.store.read(replica, keys.intersect(replica->keys()), snapshot, columns);
    std::ranges::move(part.layers, std::back_inserter(whole.layers));
  }
  co_return whole;
}

}  // namespace chunkwise
