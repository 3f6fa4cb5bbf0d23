#include "exchange/depot.h"

#include "base/checksum.h"
#include "base/probe.h"

namespace chunkwise::exchange {
namespace {

constexpr Duration kInventoryInterval = 1s;
// The nodes of a larger cluster ask less often, so as not to keep a driver's node busy.
constexpr size_t kAskersPerInterval = 128;
// A driver's node that is out of reach this often in a row has been given up on by its client too.
constexpr int kMostMissedInventories = 3;

// Of job_memory_bytes, and the first also of node_memory_bytes. The rest is for the driver, the
// workers and the rounds' results.
constexpr uint64_t kShelfDivisor = 4;
constexpr uint64_t kWorkingDivisor = 8;
constexpr uint64_t kLooseDivisor = 64;
constexpr uint64_t kMostLooseBytes = 16 << 20;
constexpr uint64_t kMostLooseBytesWhenTight = 1 << 20;
// A row cannot be cut, and is copied about eight times as it is dealt, sorted and read.
constexpr uint64_t kMemoryPerRowByte = 20;

// A table gets another node for this much, which is some 10 ms of work for each of its workers.
// Nodes with little memory share sooner.
constexpr uint64_t kBytesPerWorker = 2 << 20;
constexpr uint64_t kMemoryPerLeastByte = 256;
constexpr uint64_t kLeastBytesPerNode = 256 << 10;

View view_of(const SegmentPtr& part) {
  const SegmentLabel& label = part->label();
  constexpr Epoch kOnlyEpoch{1};
  return {.schema = label.schema,
          .keys = label.keys,
          .snapshot = kOnlyEpoch,
          .layers = {{.segment = part, .keys = label.keys, .through = kOnlyEpoch, .bulk = true}}};
}

// A step uses up its rows and keeps its outcome, so a caller that tried again would get the same.
Task<Dealt> without_retries(Task<Dealt> step, NodeId self) {
  Result<Dealt> dealt = co_await step.outcome();
  if (dealt.ok() || dealt.error().code() < ErrorCode::kTimeout) co_return dealt.take();
  throw lost_on(self, dealt.error().what());
}

}  // namespace

Depot::Depot(Env& env, const ClusterView& view, IsDown is_down, const DepotOptions& options)
    : env_(env),
      view_(view),
      shelf_(env, options.job_memory_bytes / kShelfDivisor, env.memory().limit() / kShelfDivisor),
      shuffler_(env, shelf_, options.threads, options.job_memory_bytes / kWorkingDivisor),
      most_loose_bytes_(std::min(kMostLooseBytes, options.job_memory_bytes / kLooseDivisor)),
      least_bytes_per_node_(std::clamp(options.job_memory_bytes / kMemoryPerLeastByte,
                                       kLeastBytesPerNode, options.threads * kBytesPerWorker)),
      // So that a run from before a restart is never taken for a new one.
      last_piece_(env.random().next() >> 1),
      courier_(env, view, std::move(is_down), options.patience) {
  courier_.serve<Deal>([this](Deal call) { return deal(std::move(call)); });
  courier_.serve<Deliver>([this](Deliver call) { return deliver(std::move(call)); });
  courier_.serve<Sort>([this](Sort call) { return sort(std::move(call)); });
  courier_.serve<FetchPart>([this](FetchPart call) -> Task<Bytes> {
    co_return Bytes((co_await fetch(call, call.owner))->image()->bytes());
  });
  courier_.serve<FetchAnnex>([this](FetchAnnex call) -> Task<Bytes> {
    const ImagePtr image = co_await fetch(call.inventory, call.annex, call.inventory.space.driver);
    co_return Bytes(image->read(call.offset, FetchAnnex::kSliceBytes));
  });
  courier_.serve<TakeInventory>([this](TakeInventory call) -> Task<std::optional<Inventory>> {
    const auto found = driven_.find(call.space);
    co_return found == driven_.end() ? std::nullopt : std::optional(*found->second);
  });
  courier_.serve<FreeSpace>([this](FreeSpace call) -> Task<bool> {
    const bool had_stock = stocks_.erase(call.space) > 0;
    shelf_.sweep();
    co_return had_stock;
  });
}

const std::shared_ptr<Stock>& Depot::stock_of(const Inventory& inventory) {
  std::shared_ptr<Stock>& stock = stocks_[inventory.space];
  if (!stock) {
    stock = std::make_shared<Stock>(env_, shelf_, courier_, view_.self(), inventory);
    tasks_.spawn(keep_while_needed(inventory.space));
  }
  stock->follow(inventory);
  return stock;
}

Task<> Depot::keep_while_needed(SpaceId space) {
  for (int missed = 0; missed < kMostMissedInventories;) {
    co_await env_.sleep(kInventoryInterval *
                        (1 + view_.layout().nodes().size() / kAskersPerInterval));
    shelf_.sweep();
    if (!stocks_.contains(space)) break;
    auto reply = co_await attempt(courier_.call(space.driver, TakeInventory{space}));
    missed = reply.ok() ? 0 : missed + 1;
    if (!reply.ok()) continue;
    if (!*reply) break;
    follow(**reply);
  }
  if (stocks_.erase(space) > 0) CW_PROBE("exchange.abandoned_state_freed");
  // Steps that were cancelled run on for a moment, and hold their files.
  co_await env_.sleep(kInventoryInterval);
  shelf_.sweep();
}

void Depot::follow(const Inventory& inventory) {
  if (stocks_.contains(inventory.space)) stock_of(inventory);
}

uint64_t Depot::resident_bytes(const SpaceId& space) const {
  const auto found = stocks_.find(space);
  return found == stocks_.end() ? 0 : found->second->account()->load();
}

bool Depot::is_busy_with(const SpaceId& space) const {
  const auto found = stocks_.find(space);
  return found != stocks_.end() && found->second->is_busy();
}

RunId Depot::name_piece() {
  return {view_.self(), ++last_piece_};
}

Task<> Depot::keep_rows(Inventory inventory, RunId run, RunRows rows, bool is_first) {
  GatherRequest{rows.schema}.validate();
  // A batch is only this large if one of its rows is.
  const uint64_t most = env_.memory().limit() / kMemoryPerRowByte;
  for (const PackedRows& batch : rows.batches) {
    if (batch.plain_bytes <= most) continue;
    CW_PROBE("exchange.row_too_large");
    throw Error(ErrorCode::kOutOfMemory,
                "one entry of the job's state takes {} MiB, and node_memory_bytes allows {} MiB on "
                "node {}; keep less under one key, or raise it",
                batch.plain_bytes >> 20, most >> 20, env_.address());
  }
  auto bundles = co_await shuffler_.bundle(stock_of(inventory)->account(), std::move(rows.batches));
  Stock& stock = *stock_of(inventory);
  if (is_first) stock.begin_run(run, inventory.run_generation, rows.schema);
  stock.add_to_run(run, rows.schema, std::move(bundles));
}

Task<> Depot::prepare(const PlacedSource& source) {
  std::vector<Task<uint64_t>> sorts;
  const auto add = [&](const Placement& table) {
    if (auto call = Sort::on(view_.self(), source.inventory, table)) {
      sorts.push_back(sort(std::move(*call)));
    }
  };
  if (source.table) add(*source.table);
  for (const PlacedSide& side : source.sides) {
    add(side.placement);
  }
  if (!sorts.empty()) co_await when_all(std::move(sorts));
}

std::vector<View> Depot::open(const Inventory& inventory, ScratchId table,
                              const KeyInterval& keys) {
  const Stock::Table& kept = *stock_of(inventory)->table(table);
  std::vector<View> views;
  for (std::optional<Key> next = keys.begin; next != keys.end; next = views.back().keys.end) {
    const SegmentPtr part = kept.part_at(*next);
    if (!part) throw lost_on(view_.self(), "it does not have its part of a table");
    views.push_back(view_of(part).narrow(part->label().keys.intersect(keys)));
  }
  return views;
}

Task<std::vector<View>> Depot::open_side(const Inventory& inventory, const Placement& side,
                                         const KeySet& keys) {
  std::vector<View> views;
  for (const KeyInterval& interval : keys.intervals()) {
    Key next{Bytes(key_prefix(side.schema, interval.begin.bytes))};
    while (true) {
      if (!views.empty()) {
        if (!views.back().keys.end) co_return views;
        next = std::max(next, *views.back().keys.end);
      }
      if (interval.end && next >= *interval.end) break;
      const NodeId owner = side.nodes[side.index_at(next)];
      FetchPart call{inventory, side.table, owner, next, Sort::on(owner, inventory, side)};
      views.push_back(view_of(co_await fetch(std::move(call), courier_.hop_to(owner))));
    }
  }
  co_return views;
}

Task<SegmentPtr> Depot::fetch(FetchPart call, NodeId from) {
  const Account account = stock_of(call.inventory)->account();
  const std::shared_ptr<Stock::Table> table = stock_of(call.inventory)->table(call.table);
  if (call.owner == view_.self() && call.sort) co_await sort(std::move(*call.sort));
  if (SegmentPtr part = table->part_at(call.key)) co_return part;
  if (call.owner == view_.self()) throw lost_on(call.owner, "it does not have its part of a table");
  const Semaphore::Permit turn =
      co_await table->fetching.try_emplace(call.owner, 1).first->second.acquire();
  if (SegmentPtr part = table->part_at(call.key)) co_return part;
  CW_PROBE("exchange.part_fetched");
  Bytes bytes = co_await courier_.call(from, std::move(call));
  const SegmentPtr part = open_part(co_await shelf_.keep(account, std::move(bytes)));
  co_return table->parts[part->label().keys.begin] = part;
}

Task<ImagePtr> Depot::open_annex(Inventory inventory, Annex annex) {
  const NodeId from = courier_.hop_to(inventory.space.driver);
  const ImagePtr image = co_await fetch(std::move(inventory), annex, from);
  // This node or one before it may have spilled it.
  if (co_await env_.offload([image] { return checksum(image->bytes()); }) != annex.checksum) {
    throw Error(ErrorCode::kScratchLost, "values that the job spilled to disk have gone bad");
  }
  co_return image;
}

Task<ImagePtr> Depot::fetch(Inventory inventory, Annex annex, NodeId from) {
  const std::shared_ptr<Stock> stock = stock_of(inventory);
  co_return co_await stock->annexes().fetch(inventory, annex,
                                            from == view_.self() ? NodeId{} : from);
}

template <class Begin>
Task<Dealt> Depot::once(Step step, Begin begin) {
  Stock& stock = *stock_of(step.inventory);
  Stock::Table& table = *stock.table(step.table);
  const auto [entry, is_new] = table.steps.try_emplace(step.id);
  Promise<Dealt>& done = entry->second;
  if (is_new) {
    // The step belongs to the table, and goes on if the caller is cut off and asks again.
    table.tasks.spawn([this, &done, &stock, &table, begin = std::move(begin)]() mutable -> Task<> {
      done.resolve(co_await attempt(without_retries(begin(stock, table), view_.self())));
    });
  } else if (step.id != 0) {
    CW_PROBE("exchange.step_asked_again");
  }
  co_return co_await done.future();
}

Task<Dealt> Depot::deal(Deal call) {
  return once(call.step, [this, call](Stock& stock, Stock::Table&) -> Task<Dealt> {
    Dealt dealt;
    if (call.sampled_keys > 0) {
      dealt.sample = co_await shuffler_.sample(call.step.schema, stock.look(call.step, call.input),
                                               call.sampled_keys);
    }
    if (call.targets.empty()) co_return dealt;
    co_await shuffler_.deal(
        call.step.schema, co_await take_input(stock, call.step, call.input), call.cuts,
        /*with_samples=*/true,
        [&](size_t, auto hands) { return send_hands(call, std::move(hands), dealt); });
    co_return dealt;
  });
}

Task<> Depot::send_hands(const Deal& call, std::vector<std::vector<PackedRows>> hands,
                         Dealt& dealt) {
  std::vector<Task<Empty>> deliveries;
  for (size_t i = 0; i < hands.size(); ++i) {
    if (hands[i].empty()) continue;
    const auto [node, inbox] = call.targets[i];
    for (const PackedRows& rows : hands[i]) {
      dealt.rows[node] += rows.size;
    }
    Deliver delivery{call.step, inbox, std::move(hands[i])};
    delivery.step.id = env_.random().nonzero();
    deliveries.push_back(node == view_.self() ? deliver(std::move(delivery))
                                              : courier_.call(node, std::move(delivery)));
  }
  co_await when_all(std::move(deliveries));
}

Task<Empty> Depot::deliver(Deliver call) {
  const Step step = call.step;
  auto take_in = [this, call = std::move(call)](Stock& stock,
                                                Stock::Table& table) mutable -> Task<Dealt> {
    Stock::Inbox& inbox = table.inboxes[call.inbox];
    for (PackedRows& rows : call.rows) {
      inbox.loose_bytes += inbox.loose.emplace_back(std::move(rows)).bytes.size();
    }
    if (inbox.loose_bytes >= most_loose_bytes_ ||
        (env_.memory().is_tight() && inbox.loose_bytes >= kMostLooseBytesWhenTight) ||
        shelf_.has_room(stock.account(), inbox.loose_bytes)) {
      co_await shelve(stock.account(), inbox);
    }
    co_return {};
  };
  co_await once(step, std::move(take_in));
  co_return {};
}

Task<> Depot::shelve(Account job, Stock::Inbox& inbox) {
  inbox.loose_bytes = 0;
  std::vector<Bundle> bundles =
      co_await shuffler_.bundle(std::move(job), std::exchange(inbox.loose, {}));
  std::ranges::move(bundles, std::back_inserter(inbox.shelved));
}

Task<std::vector<Bundle>> Depot::take_input(Stock& stock, const Step& step, const Input& input) {
  if (input.inbox) {
    co_await shelve(stock.account(), stock.table(step.table)->inboxes[*input.inbox]);
  }
  co_return stock.take(step, input);
}

Task<uint64_t> Depot::sort(Sort call) {
  const uint64_t expected = call.unsorted.rows;
  const Step step = call.step;
  auto make_parts = [this, call = std::move(call)](Stock& stock,
                                                   Stock::Table& table) -> Task<Dealt> {
    const Input input{call.unsorted.runs, call.position, kOwnInbox};
    const std::vector<SegmentPtr> parts = co_await shuffler_.sort(
        stock.account(), call.step.schema, co_await take_input(stock, call.step, input),
        call.unsorted.keys, call.joined_bytes);
    uint64_t rows = 0;
    for (const SegmentPtr& part : parts) {
      rows += part->records();
    }
    if (rows != call.unsorted.rows) {
      CW_PROBE("exchange.rows_missing");
      throw lost_on(view_.self(), "it does not have the rows that it was sent");
    }
    for (const SegmentPtr& part : parts) {
      table.parts[part->label().keys.begin] = part;
    }
    co_return {};
  };
  co_await once(step, std::move(make_parts));
  co_return expected;
}

}  // namespace chunkwise::exchange
