#include "cluster/replicas/replica_copier.h"

#include "base/probe.h"
#include "storage/replica_export.h"

namespace chunkwise {
namespace {

constexpr size_t kConcurrentCopies = 4;
constexpr size_t kMaxExports = 64;
constexpr Duration kReadTimeout = 5s;
constexpr int kBeatsHeldAfterPrepare = 8;

}  // namespace

struct ReplicaCopier::OpenedCopy {
  uint64_t id = 0;
  ReplicaState state;
  Stamp history;
  Epoch layout;  // The version that its merges went by.

  CW_FIELDS(id, state, history, layout)
};

// Opens the peer's replica that holds the first of `keys`.
struct ReplicaCopier::OpenCopy {
  static constexpr std::string_view kMethod = "cluster.open_copy";
  using Reply = OpenedCopy;

  TableId table;
  KeyInterval keys;
  Epoch at_least;
  bool all = false;  // It must hold all of them.

  CW_FIELDS(table, keys, at_least, all)
};

struct ReplicaCopier::ReadCopy {
  static constexpr std::string_view kMethod = "cluster.read_copy";
  static constexpr bool kCarriesData = true;
  using Reply = Bytes;

  uint64_t id = 0;
  uint64_t layer = 0;
  uint64_t offset = 0;
  uint64_t size = 0;

  CW_FIELDS(id, layer, offset, size)
};

struct ReplicaCopier::CloseCopy {
  static constexpr std::string_view kMethod = "cluster.close_copy";
  using Reply = Empty;

  uint64_t id = 0;
  bool corrupt = false;

  CW_FIELDS(id, corrupt)
};

ReplicaCopier::ReplicaCopier(Env& env, ClusterView& view, LogClient& log, ReplicaStore& store,
                             ReplicaHost& host, const ClusterSettings& settings)
    : env_(env),
      view_(view),
      log_(log),
      store_(store),
      host_(host),
      settings_(settings),
      copy_slots_(kConcurrentCopies),
      service_(env.rpc()) {
  service_.serve<PrepareReplica>([this](PrepareReplica request) { return prepare(request); });
  service_.serve<SuggestCuts>([this](SuggestCuts request) -> Task<std::vector<Key>> {
    if (const Range* range = view_.layout().range(request.range))
      co_await seal(range->table, range->keys);
    co_return suggest_cuts(request);
  });
  service_.serve<AskShortfalls>([this](AskShortfalls ask) -> Task<AskShortfalls::Reply> {
    co_await with_timeout(kReadTimeout, view_.reach(ask.layout_version));
    while (host_.is_settling()) {
      co_await host_.changed().wait();
    }
    co_return AskShortfalls::Reply{view_.incarnation(), host_.shortfalls(ask.ranges)};
  });
  service_.serve<OfferLeftovers>(
      [this](const OfferLeftovers& offer) { return host_.take_offer(offer); });
  service_.serve<OpenCopy>([this](OpenCopy request) -> Task<OpenCopy::Reply> {
    co_await seal(request.table, request.keys);
    co_return co_await on_open(request);
  });
  service_.serve<ReadCopy>([this](ReadCopy request) -> Task<Bytes> {
    Bytes piece = co_await on_read(request);
    co_await store_.budget().pace_copy(piece.size());
    co_return piece;
  });
  service_.serve<CloseCopy>([this](CloseCopy request) {
    on_close(request);
    return Empty{};
  });
  tasks_.spawn(repair_forever());
  tasks_.spawn(rescue_forever());
}

Task<ReplicaTicket> ReplicaCopier::prepare(PrepareReplica request) {
  co_await with_timeout(kReadTimeout, view_.reach(request.version));
  const Range range = view_.layout().require_range(request.range, request.version);
  if (!view_.self() || range.holder(view_.self()) != nullptr) {
    throw Error(ErrorCode::kStale, "{} cannot take range {}", env_.address(), range.id);
  }
  const NodeId self = view_.self();
  host_.reserve(range, Time::max(), {});
  const Result<> filled = co_await attempt([&]() -> Task<> {
    co_await fill(range);
    co_await store_.save();
  });

  view_.layout().require_range(request.range, request.version);
  Epoch synced = kLastEpoch;
  for (const ReplicaPtr& replica : host_.replicas_in(range.table, range.keys)) {
    synced = std::min(synced, replica->synced());
  }
  if (!filled || !host_.missing(range.table, range.keys).empty()) {
    host_.reserve(range, env_.now(), {});
    throw Error(ErrorCode::kUnavailable, "{} could not copy range {}: {}", env_.address(), range.id,
                filled ? "the copy fell behind" : filled.error().what());
  }
  host_.reserve(range, env_.now() + kBeatsHeldAfterPrepare * settings_.heartbeat_interval, synced);
  co_return ReplicaTicket{self, view_.incarnation(), synced};
}

Task<> ReplicaCopier::seal(TableId table, KeyInterval keys) {
  for (const ReplicaPtr& replica : host_.replicas_in(table, keys)) {
    co_await store_.seal(replica);
  }
}

std::vector<Key> ReplicaCopier::suggest_cuts(const SuggestCuts& request) const {
  const Range* range = view_.layout().range(request.range);
  std::vector<ReplicaPtr> replicas;
  if (range != nullptr) replicas = host_.replicas_in(range->table, range->keys);
  if (replicas.size() != 1 || replicas[0]->keys() != range->keys) {
    throw Error(ErrorCode::kStale, "{} has no whole replica of range {}", env_.address(),
                request.range);
  }
  Replica& replica = *replicas[0];
  std::vector<Key> cuts;
  if (request.parts > 2) {
    const std::vector<BlockSummary> blocks = replica.summarize();
    uint64_t total = 0;
    for (const BlockSummary& block : blocks) {
      total += block.records;
    }
    uint64_t before = 0;
    for (const BlockSummary& block : blocks) {
      if (before * request.parts >= total * (cuts.size() + 1) && cuts.size() + 1 < request.parts &&
          block.begin > (cuts.empty() ? range->keys.begin : cuts.back()) &&
          range->keys.contains(block.begin)) {
        cuts.push_back(block.begin);
      }
      before += block.records;
    }
  }
  if (!cuts.empty()) return cuts;
  if (std::optional<Key> middle = replica.choose_cut()) cuts.push_back(std::move(*middle));
  return cuts;
}

Task<> ReplicaCopier::repair_forever() {
  while (true) {
    while (host_.incomplete().empty()) {
      co_await host_.changed().wait();
    }
    for (RangeId id : host_.incomplete()) {
      if (const Range* range = view_.layout().range(id)) std::ignore = fill(*range);
    }
    co_await env_.sleep(settings_.heartbeat_interval);
  }
}

Future<> ReplicaCopier::fill(const Range& range) {
  if (auto found = filling_.find(range.id); found != filling_.end()) return found->second;
  Promise<> done;
  Future<> future = done.future();
  filling_.emplace(range.id, future);
  tasks_.spawn([this, range, done = std::move(done)]() mutable -> Task<> {
    done.resolve(co_await attempt(fill_gaps(range)));
    filling_.erase(range.id);
  });
  return future;
}

Task<> ReplicaCopier::fill_gaps(Range range) {
  const Semaphore::Permit slot = co_await copy_slots_.acquire();
  std::vector<NodeId> peers = range.nodes();
  std::erase(peers, view_.self());
  env_.random().shuffle(peers);
  // They are tried from the back.
  std::ranges::sort(peers, std::greater(), [&](NodeId peer) {
    const NodeInfo* node = view_.layout().node(peer);
    return std::pair(view_.is_suspect(peer), node != nullptr && view_.is_spared(*node));
  });
  std::ranges::copy(host_.offers_of(range.id), std::inserter(peers, peers.begin()));
  std::string failure = "it has no other holder";
  for (KeySet gaps; !(gaps = host_.missing(range.table, range.keys)).empty();) {
    const Epoch oldest =
        view_.layout().require_range(range.id, range.version).oldest_replica(view_.trim());
    if (peers.empty()) throw Error(ErrorCode::kUnavailable, "{}", failure);
    auto copied =
        co_await attempt(copy_from(peers.back(), {range.table, gaps.intervals().front(), oldest}));
    host_.reconcile(range.table, range.keys);
    if (!copied) failure = copied.error().what();
    if (!copied || host_.missing(range.table, range.keys) == gaps) peers.pop_back();
  }
}

// A chunk's holders are often back within moments, and then no copy is needed.
Task<> ReplicaCopier::rescue_forever() {
  while (true) {
    const std::vector<ReplicaPtr> before = host_.blocked();
    co_await env_.sleep(settings_.suspect_after());
    for (const ReplicaPtr& replica : before) {
      if (replica->retired() || host_.unavailable_at(replica->complete().next()) == nullptr)
        continue;
      co_await attempt(rescue(replica));
    }
  }
}

// A peer may have applied the chunk before it was lost.
Task<> ReplicaCopier::rescue(ReplicaPtr blocked) {
  const Semaphore::Permit slot = co_await copy_slots_.acquire();
  const OpenCopy request{blocked->label().table, blocked->keys(), blocked->complete().next(),
                         /*all=*/true};
  if (view_.layout().table(request.table) == nullptr) co_return;
  const Range& range = view_.layout().range_at(request.table, request.keys.begin);
  std::vector<NodeId> peers = range.nodes();
  std::ranges::copy(host_.offers_of(range.id), std::back_inserter(peers));
  for (const NodeId source : peers) {
    if (source == view_.self() || view_.is_suspect(source)) continue;
    if (!co_await attempt(copy_from(source, request))) continue;
    CW_PROBE("cluster.replica_rescued");
    host_.reconcile(request.table, request.keys);
    co_return;
  }
}

Task<> ReplicaCopier::copy_from(NodeId source, OpenCopy request) {
  const Address peer = view_.address_of(source);
  auto [id, state, history, layout] = co_await env_.rpc().call(peer, request, 2s);
  const NodeInfo* self = view_.layout().node(view_.self());
  // Any other node holds the trim epoch for what it lacks, or has a reservation.
  const auto hold =
      self != nullptr && self->left_behind ? host_.hold_trim(state.complete) : nullptr;
  co_await log_.follow(history);
  // Otherwise this node might read the copy at a tag that the peer knows to have gone.
  if (view_.epoch() < layout) co_await with_timeout(kReadTimeout, view_.reach(layout));
  state.label.keys = state.label.keys.intersect(request.keys);
  auto fetch = [this, peer, id](size_t layer, uint64_t offset, uint64_t size) -> Task<Bytes> {
    Bytes piece = co_await env_.rpc().call(peer, ReadCopy{id, layer, offset, size}, kReadTimeout);
    co_await store_.budget().pace_copy(piece.size());
    co_return piece;
  };
  auto installed = co_await attempt(store_.install(std::move(state), fetch));
  const bool corrupt = !installed && installed.error().code() == ErrorCode::kCorrupt;
  env_.rpc().notify(peer, CloseCopy{id, corrupt});
  installed.take();
  CW_PROBE("cluster.replica_copied");
}

Task<ReplicaCopier::OpenedCopy> ReplicaCopier::on_open(OpenCopy request) {
  const ReplicaPtr replica = host_.source_of(request.table, request.keys.begin);
  if (!replica || (request.all && !replica->keys().contains(request.keys)) ||
      replica->complete() < request.at_least) {
    throw Error(ErrorCode::kStale, "{} has no current copy either", env_.address());
  }
  // The peer has finished no purge that is later than `at_least`.
  const auto copy =
      co_await with_timeout(kReadTimeout, store_.export_replica(replica, request.at_least));
  if (exports_.size() >= kMaxExports) {
    throw Error(ErrorCode::kOverloaded, "{} is serving too many copies", env_.address());
  }
  const uint64_t id = env_.random().nonzero();
  exports_[id] = {copy, env_.now()};
  tasks_.spawn(expire_export(id));
  co_return OpenedCopy{id, copy->state(), log_.seen(), view_.layout().version()};
}

Task<Bytes> ReplicaCopier::on_read(ReadCopy request) {
  auto found = exports_.find(request.id);
  if (found == exports_.end()) {
    throw Error(ErrorCode::kStale, "{} has ended the copy", env_.address());
  }
  found->second.last_read = env_.now();
  const std::shared_ptr<ReplicaExport> copy = found->second.replica;
  co_return co_await copy->read(request.layer, request.offset, request.size);
}

void ReplicaCopier::on_close(const CloseCopy& request) {
  auto closed = exports_.extract(request.id);
  if (!closed || !request.corrupt) return;
  const ReplicaLabel& label = closed.mapped().replica->state().label;
  host_.suspect_damage(label.table, label.keys);
}

Task<> ReplicaCopier::expire_export(uint64_t id) {
  while (exports_.contains(id) && env_.now() - exports_.at(id).last_read < 2 * kReadTimeout) {
    co_await env_.sleep(kReadTimeout);
  }
  exports_.erase(id);
}

}  // namespace chunkwise
