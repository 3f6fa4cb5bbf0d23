#include "ingest/subscriber.h"

#include <fmt/ranges.h>

#include <numeric>

#include "base/probe.h"
#include "base/versioned.h"
#include "cluster/state/state.h"
#include "ingest/offload.h"
#include "io/backoff.h"

namespace chunkwise {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kFeedWait = 500ms;
constexpr Duration kLongestUsualWait = 300ms;
constexpr Duration kTimeToCatchUpEpoch = 3ms;
// Without relays, each pull costs the log's leader two messages.
constexpr Duration kDirectGapPerNode = 400us;
constexpr size_t kPartsInOneTurn = 4096;

// Indexes of a delivery's writes.
struct DealtWrites {
  struct ForRange {
    TableId table;
    KeyInterval keys;
    std::vector<size_t> parts;
  };
  std::map<RangeId, ForRange> ranges;
  std::vector<size_t> for_all;
};

enum class Taking : uint8_t { kInside, kOutside };

KeySet complement_of(const KeySet& keys) {
  std::vector<KeyInterval> gaps(1);
  for (const KeyInterval& interval : keys.intervals()) {
    gaps.back().end = interval.begin;
    if (interval.end) gaps.push_back({*interval.end});
  }
  return KeySet(std::move(gaps));
}

TableKeys part_of(const TableKeys& keys, const TableKeys& other, Taking side) {
  TableKeys::Intervals found;
  for (const auto& [table, all] : keys.tables()) {
    const KeySet part =
        all.intersect(side == Taking::kInside ? other.of(table) : complement_of(other.of(table)));
    if (!part.empty()) std::ranges::copy(part.intervals(), std::back_inserter(found[table]));
  }
  return TableKeys(std::move(found));
}

DealtWrites undealt(const Delivery& delivery) {
  DealtWrites all{.for_all = std::vector<size_t>(delivery.writes.size())};
  std::iota(all.for_all.begin(), all.for_all.end(), 0);
  return all;
}

Task<DealtWrites> deal_to_ranges(Env& env, const ClusterView& view, const Delivery& delivery) {
  // Replicas may get ahead of the view only if it knows their tables as they then are.
  if (delivery.writes.size() <= kPartsInOneTurn ||
      std::min(delivery.horizon.last_table_change, delivery.horizon.epoch) > view.epoch()) {
    co_return undealt(delivery);
  }
  DealtWrites dealt;
  const Layout& layout = view.layout();
  const Epoch version = layout.version();
  for (size_t index = 0; index < delivery.writes.size(); ++index) {
    if (index % kPartsInOneTurn == 0) co_await env.yield();
    if (layout.version() != version) co_return undealt(delivery);
    const auto* part = std::get_if<CommittedChunk>(&delivery.writes[index].content);
    if (part == nullptr || part->info.kind != ChunkKind::kLoadPart) {
      dealt.for_all.push_back(index);
      continue;
    }
    const auto& [table, bounds] = *part->info.bounds.begin();
    const std::vector<const Range*> ranges = layout.ranges_in(table, bounds);
    if (ranges.empty()) dealt.for_all.push_back(index);
    for (const Range* range : ranges) {
      dealt.ranges.try_emplace(range->id, table, range->keys).first->second.parts.push_back(index);
    }
  }
  co_return dealt;
}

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

bool is_in(const TableKeys& keys, const Replica& replica) {
  return keys.contains(replica.label().table, replica.keys());
}

}  // namespace

Subscriber::Subscriber(Env& env, Neighbours neighbours, const StorageSettings& storage,
                       const IngestSettings& settings)
    : env_(env), node_(neighbours), storage_(storage), settings_(settings) {
  tasks_.spawn(follow_forever());
  tasks_.spawn(watch_readers_forever());
  tasks_.spawn(catch_up_forever());
}

Task<> Subscriber::follow_forever() {
  while (true) {
    while (lacks_memory() && !node_.host.cannot_sync()) {
      co_await wait_for_flush();
    }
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

Duration Subscriber::pull_gap() const {
  const auto nodes = static_cast<int64_t>(node_.view.cell_size());
  if (!node_.view.has_relays()) return (nodes - 1) * kDirectGapPerNode;
  return std::max<int64_t>(nodes - int64_t{kSmallCell}, 0) * settings_.pull_spacing +
         node_.health.usual_trip();
}

// Nodes pull seldom, but at once for a reader unless readers keep coming.
Task<> Subscriber::wait_for_turn() {
  const Duration gap = pull_gap();
  if (gap <= Duration{}) co_return;
  if (!co_await within(2 * gap, node_.view.until_wanting())) co_return;
  co_await env_.sleep_until(pulls_.ready());
  // The gap is for a relay of one core.
  pulls_.count(env_.now(), std::max(gap * settings_.message_cost.count() /
                                        IngestSettings().message_cost.count(),
                                    node_.health.usual_trip()));
}

Task<> Subscriber::follow_once() {
  // A node that cannot flush still follows the layout, to learn that its ranges have left.
  const bool is_full = lacks_memory();
  if (joining_ && !is_full) {
    Position position = node_.host.lagging([&](const Replica& replica) {
      return replica.complete() >= joining_->complete && is_in(joining_->keys, replica);
    });
    joining_.reset();
    if (!position.keys.empty()) {
      co_await attempt(catch_up(std::move(position), node_.view.epoch(), /*fetch_parts=*/false));
    }
  }
  const Position position = is_full ? Position{{}, node_.view.epoch()} : node_.host.current();
  Arrival arrival;
  if (node_.view.has_relays()) {
    arrival = co_await from_relays(position);
    if (arrival.delivery && !arrival.direct) {
      arrival.delivery = co_await node_.fetcher.fetch(std::move(*arrival.delivery), position.keys);
    }
  } else {
    arrival.delivery = co_await from_sources(position, kFeedWait);
  }
  if (!arrival.delivery) co_return;
  if (arrival.direct) ++direct_deliveries_;
  const Delivery& delivery = *arrival.delivery;
  co_await apply(position, delivery);
  if (delivery.horizon.epoch > position.complete) {
    node_.holder.note_epochs(position.complete, delivery.horizon.epoch,
                             delivery.held_by(node_.view.self()));
    node_.log.note_progress();
    if (!node_.view.has_relays()) {
      node_.heartbeats.note_progress(node_.view.self(), delivery.horizon.epoch);
    }
  }
  node_.view.advance(delivery.changes, delivery.horizon);
  node_.host.follow_view();
}

Task<Subscriber::Arrival> Subscriber::from_relays(const Position& position) {
  const Pull pull{node_.view.self(), position.keys, position.complete, node_.view.wanted()};
  std::vector<Address> relays = node_.health.relays();
  relays.resize(std::min<size_t>(relays.size(), 2));
  relay_ = relays.front();
  Signal first_failed;
  Completions<Pull::Reply> pulls;
  pulls.add(env_.rpc().call(relay_, pull, kPullWait + 2s));
  pulls.add([&]() -> Task<Pull::Reply> {
    Completions<> reasons;
    reasons.add([&]() -> Task<> { co_await overdue_.wait(); });
    reasons.add(first_failed.wait());
    co_await reasons.next();
    if (relays.size() == 1) throw Error(ErrorCode::kStale, "there is no other relay");
    CW_PROBE("ingest.second_relay_pulled");
    co_return co_await env_.rpc().call(relays.back(), pull, kPullWait + 2s);
  });
  // Otherwise it would go on waiting for relays that the cell has left.
  pulls.add([&]() -> Task<Pull::Reply> {
    do {
      co_await overdue_.wait();
    } while (std::ranges::count(relays, node_.health.relays().front()) > 0);
    co_return std::nullopt;
  });
  Pull::Reply packed;
  for (int failures = 0; true;) {
    auto [index, reply] = co_await pulls.next();
    if (reply) {
      packed = reply.take();
      break;
    }
    if (index < relays.size() && reply.error().code() != ErrorCode::kStale) {
      node_.health.shun(relays[index]);
      if (is_silence(reply.error())) node_.health.lose(relays[index]);
    }
    first_failed.notify();
    if (++failures < 2) continue;
    CW_PROBE("ingest.relay_bypassed");
    co_return Arrival{co_await from_sources(position, PeerHealth::kTick), /*direct=*/true};
  }
  if (!packed) co_return Arrival{};
  const uint64_t bytes = unpacked_size(*packed);
  Delivery delivery = co_await offload_if_large(env_, bytes, [packed = std::move(*packed)] {
    return decode_versioned<Delivery>(unsqueeze(packed));
  });
  co_await node_.log.follow(delivery.history);
  co_return Arrival{std::move(delivery)};
}

Task<Delivery> Subscriber::from_sources(const Position& position, Duration wait) {
  Feed feed = co_await node_.fetcher.read_feed(position.complete, kLastEpoch, wait);
  Delivery delivery = co_await node_.fetcher.gather(std::move(feed), position.keys);
  // Only small slices are merged.
  const uint64_t bytes = delivery.writes.size() << 10;
  co_return co_await offload_if_large(env_, bytes, [whole = std::move(delivery)]() mutable {
    whole.merge_slices();
    return std::move(whole);
  });
}

// A relay may be slow, or far behind, and yet answer every pull and ping.
Task<> Subscriber::watch_readers_forever() {
  for (Duration usual{}; true;) {
    co_await node_.view.until_wanting();
    const Epoch wanted = node_.view.wanted();
    if (wanted <= node_.view.epoch()) continue;
    const Time began = env_.now();
    const auto patience = [&] {
      return std::max(pull_gap() + 2 * node_.health.tick() - PeerHealth::kTick, 3 * usual);
    };
    while (!co_await within(patience(), node_.view.reach(wanted))) {
      if (!node_.view.has_relays() || relay_.empty() || relay_ == env_.address()) continue;
      node_.health.shun(relay_);
      node_.health.check(relay_, began);
      overdue_.wake_all();
    }
    usual += (std::min(env_.now() - began, kLongestUsualWait) - usual) / 16;
  }
}

Task<> Subscriber::catch_up_forever() {
  TableKeys set_aside;
  Time retry_at;
  std::optional<Backoff> backoff;
  while (true) {
    while (lacks_memory()) {
      co_await wait_for_flush();
    }
    const Position position =
        node_.host.lagging([&](const Replica& replica) { return !is_in(set_aside, replica); });
    if (position.keys.empty() && set_aside.empty()) {
      backoff.reset();
      co_await node_.host.changed().wait();
      continue;
    }
    if (position.keys.empty()) {
      co_await env_.sleep_until(std::min(retry_at, env_.now() + kRetryDelay));
      if (env_.now() < retry_at) continue;
      set_aside = {};
      continue;
    }
    const Epoch target = node_.view.epoch();
    const Epoch next = position.complete.next();
    // What follows a chunk that is still unavailable would be fetched for nothing.
    const Epoch through = node_.host.unavailable_at(next) != nullptr ? next : kLastEpoch;
    auto reached = co_await attempt(catch_up(position, through, /*fetch_parts=*/true));
    if (reached && *reached >= target) joining_ = {position.keys, *reached};
    const Position stopped = node_.host.lagging([&](const Replica& replica) {
      return is_in(position.keys, replica) && (!reached || replica.complete() < *reached);
    });
    if (stopped.keys.empty()) continue;
    // An attempt costs a call to every cell. After a power cut, all fail until the last is up.
    const int64_t cells = std::ssize(node_.view.layout().cells());
    if (!backoff) backoff.emplace(2 * kRetryDelay, (1 + cells) * kRetryDelay);
    if (set_aside.empty()) retry_at = env_.now() + backoff->next(env_.random());
    set_aside = set_aside.unite(stopped.keys);
  }
}

Task<> Subscriber::obtain_parts(const Delivery& delivery) {
  std::set<std::vector<NodeId>> failed;
  for (const DeliveredWrite& write : delivery.writes) {
    const auto* part = std::get_if<CommittedChunk>(&write.content);
    if (part == nullptr || part->info.kind != ChunkKind::kLoadPart) continue;
    if (!failed.contains(part->info.holders) && !co_await attempt(node_.holder.obtain(*part))) {
      failed.insert(part->info.holders);
    }
  }
}

Task<Epoch> Subscriber::catch_up(Position position, Epoch through, bool fetch_parts) {
  Feed feed = co_await node_.fetcher.read_feed(position.complete, through, 0ms, position.keys);
  const Delivery delivery = co_await node_.fetcher.gather(std::move(feed), position.keys);
  if (fetch_parts) co_await obtain_parts(delivery);
  // These epochs come without the layout's changes, such as a new column or an emptying.
  const Epoch must_know = std::min(delivery.horizon.last_table_change, delivery.horizon.epoch);
  co_await node_.view.reach(must_know);
  node_.host.follow_view();
  CW_PROBE("ingest.caught_up_from_intake");
  ++direct_deliveries_;
  co_await apply(position, delivery);
  for (const DeliveredWrite& write : delivery.writes) {
    const auto* chunk = std::get_if<CommittedChunk>(&write.content);
    if (chunk != nullptr && fetch_parts && node_.holder.load_part(chunk->info.id) == nullptr) {
      node_.host.note_unavailable(*chunk);
    }
  }
  co_return delivery.horizon.epoch;
}

// A replica that is made meanwhile from the ranges of two turns gets neither, and catches up later.
Task<> Subscriber::apply(const Position& position, const Delivery& delivery) {
  for (size_t noted = 0; const ChunkRef& chunk : delivery.held_by(node_.view.self())) {
    if (++noted % kPartsInOneTurn == 0) co_await env_.yield();
    node_.holder.note_commit(chunk);
  }
  const DealtWrites dealt = co_await deal_to_ranges(env_, node_.view, delivery);
  if (dealt.ranges.empty()) co_return apply_at_once(position, delivery, dealt.for_all);
  CW_PROBE("ingest.parts_adopted_in_turns");
  TableKeys done;
  for (auto next = dealt.ranges.begin(); next != dealt.ranges.end(); co_await env_.yield()) {
    TableKeys::Intervals keys;
    std::vector<size_t> writes;
    for (; next != dealt.ranges.end() && writes.size() < kPartsInOneTurn; ++next) {
      const auto& [table, range, parts] = next->second;
      keys[table].push_back(range);
      std::ranges::copy(parts, std::back_inserter(writes));
    }
    std::ranges::copy(dealt.for_all, std::back_inserter(writes));
    std::ranges::sort(writes);
    writes.erase(std::ranges::unique(writes).begin(), writes.end());
    const TableKeys some(std::move(keys));
    apply_at_once({part_of(position.keys, some, Taking::kInside), position.complete}, delivery,
                  writes);
    done = done.unite(some);
  }
  apply_at_once({part_of(position.keys, done, Taking::kOutside), position.complete}, delivery,
                dealt.for_all);
}

void Subscriber::apply_at_once(const Position& position, const Delivery& delivery,
                               std::span<const size_t> writes) {
  std::map<TableId, std::vector<Change>> changes;
  std::vector<ReplicaHost::Gap> gaps;
  for (const size_t index : writes) {
    const DeliveredWrite& write = delivery.writes[index];
    if (const auto* slice = std::get_if<TableBatch>(&write.content)) {
      changes[slice->table].push_back({write.epoch, node_.store.count(slice->batch)});
      continue;
    }
    const ChunkInfo& chunk = std::get<CommittedChunk>(write.content).info;
    if (SegmentPtr segment = node_.holder.load_part(chunk.id)) {
      changes[chunk.bounds.begin()->first].push_back({write.epoch, std::move(segment)});
      continue;
    }
    if (chunk.kind == ChunkKind::kLoadPart) CW_PROBE("ingest.load_part_elsewhere");
    for (const auto& [table, bounds] : chunk.bounds) {
      for (KeyInterval& keys : chunk.touched.within(node_.view.layout(), table, bounds)) {
        gaps.push_back({write.epoch, table, std::move(keys)});
      }
    }
  }
  const auto stop_at = [&](const std::vector<Emptying>& emptyings) {
    for (const Emptying& emptying : emptyings) {
      if (emptying.epoch <= position.complete || emptying.epoch > delivery.horizon.epoch) continue;
      for (const KeyInterval& keys : emptying.keys.intervals()) {
        gaps.push_back({emptying.epoch, emptying.table, keys});
      }
      std::ranges::sort(gaps, {}, &ReplicaHost::Gap::epoch);
    }
  };
  stop_at(node_.view.layout().emptyings());
  for (const LayoutChange& change : delivery.changes) {
    stop_at(change.emptyings);
    for (const TableInfo& table : change.tables) {
      node_.host.widen(table);
    }
  }
  node_.host.apply(position.keys, position.complete, delivery.horizon.epoch, changes, gaps);
}

bool Subscriber::lacks_memory() const {
  return node_.store.memory_bytes() > 2 * storage_.memory_bytes;
}

Task<> Subscriber::wait_for_flush() {
  CW_PROBE("ingest.delivery_held_back");
  node_.host.sync_soon();
  co_await env_.sleep(10ms);
}

Task<LocalRead> Subscriber::read(TableId table, KeyInterval keys, Epoch snapshot, Time deadline,
                                 ReadPurpose purpose) {
  const uint64_t direct_before = direct_deliveries_;
  // Where all are slow, the other holders are no further.
  deadline += node_.health.allowance();
  // A wait also lets other tasks run, which a holder that opens many ranges must do now and then.
  constexpr uint64_t kReadsInOneTurn = 16;
  const bool waits = ++reads_ % kReadsInOneTurn == 0 || !is_complete(table, keys, snapshot);
  // A fresh copy lacks all that was written while it was made, and its reader has other holders.
  const auto is_too_far_behind = [&](const ReplicaPtr& replica) {
    const auto epochs = static_cast<int64_t>(std::min(snapshot, node_.view.epoch()).value -
                                             replica->complete().value);
    return epochs > std::max<int64_t>((deadline - env_.now()) / kTimeToCatchUpEpoch, 0);
  };
  if (waits && (std::ranges::any_of(node_.host.replicas_in(table, keys), is_too_far_behind) ||
                !co_await until(deadline, wait_until_complete(table, keys, snapshot)))) {
    throw lag_error(table, keys, snapshot);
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

Error Subscriber::lag_error(TableId table, const KeyInterval& keys, Epoch snapshot) const {
  for (const ReplicaPtr& replica : node_.host.replicas_in(table, keys)) {
    const Epoch next = replica->complete().next();
    const std::vector<NodeId>* holders = node_.host.unavailable_at(next);
    if (holders == nullptr || next > snapshot) continue;
    std::vector<Address> addresses;
    for (const NodeId holder : *holders) {
      if (const NodeInfo* node = node_.view.layout().node(holder))
        addresses.push_back(node->address);
    }
    return {ErrorCode::kTimeout,
            "the writes of epoch {} have no reachable majority of their copies, which are on {}",
            next, fmt::join(addresses, " and ")};
  }
  return {ErrorCode::kTimeout, "{} has not caught up with snapshot {}", env_.address(), snapshot};
}

Task<> Subscriber::wait_until_complete(TableId table, const KeyInterval& keys, Epoch snapshot) {
  while (!is_complete(table, keys, snapshot)) {
    node_.view.want(snapshot);
    co_await node_.host.changed().wait();
  }
}

Task<View> Subscriber::view_of(TableId table, const KeyInterval& keys, Epoch snapshot,
                               ReadPurpose purpose) {
  node_.view.require_kept(table, snapshot);
  node_.view.layout().require_not_emptied(table, keys, snapshot);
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
             std::move(purpose.columns),
             purpose.sample};
  const ColumnsRead columns{columns_needed(whole), purpose.recurring, purpose.only_scans,
                            whole.expiries, whole.sample.has_value()};
  for (const ReplicaPtr& replica : replicas) {
    std::vector<Layer> layers =
        co_await node_.store.read(replica, keys.intersect(replica->keys()), snapshot, columns);
    if (whole.layers.empty()) std::swap(whole.layers, layers);
    std::ranges::move(layers, std::back_inserter(whole.layers));
  }
  co_return whole;
}

}  // namespace chunkwise
