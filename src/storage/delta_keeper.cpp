#include "storage/delta_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/optimisation.h"
#include "base/probe.h"
#include "storage/delta_writer.h"
#include "storage/merge_input.h"

namespace chunkwise {
namespace {

constexpr Duration kUnreadLife = 1min;
// Of one that has a successor, or holds files that have been rewritten.
constexpr Duration kUnreadLifeWhenOld = 2s;
// A column is kept for once or twice this long after a job has read it.
constexpr Duration kColumnsKept = 10min;
constexpr size_t kManyColumns = 4;
constexpr uint64_t kMemoryPerByte = 8;
// Each takes a descriptor and a mapping.
constexpr size_t kMostDeltas = 4096;
// Making one opens a block of each.
constexpr size_t kMostUpperLayers = 64;
constexpr size_t kRoomBytes = 1 << 20;
// Each new delta must be sent to every worker, and ends those that keep it across their resets.
constexpr size_t kRoomPerRecord = 24;
// One that runs out of room sooner leaves its successor more, up to this part of the memory.
constexpr Duration kShortLife = 10s;
constexpr uint64_t kMemoryPerRoomByte = 64;
// A scan reads these several times faster from their files than from a delta's own rows.
constexpr uint64_t kManySolidRecords = 16'384;
// Wider text is kept only while there is little. Its scans take so long that splicing adds little.
constexpr uint64_t kWidestText = 64;
// What a field takes in a delta of middling age, besides its text.
constexpr uint64_t kFieldBytes = 20;
constexpr uint64_t kRecordsForOneThread = 2048;

Epoch last_of(const Expiries& expiries) {
  return expiries.empty() ? Epoch() : expiries.back().epoch;
}

const WriteBatch& batch_of(const Change& change) {
  return *std::get<std::shared_ptr<const WriteBatch>>(change.content);
}

// Jobs that are under way read at snapshots before the newest, so a new delta starts at an earlier
// epoch, and is then given the batches from here on.
ptrdiff_t first_to_replay(std::span<const Change> batches, Epoch snapshot, Epoch last_expiry) {
  constexpr size_t kBatchesBack = 64;
  const auto after = [&](Epoch epoch) {
    return std::ranges::upper_bound(batches, epoch, {}, &Change::epoch) - batches.begin();
  };
  const auto seen = static_cast<size_t>(after(snapshot));
  return after(std::max(last_expiry,
                        seen > kBatchesBack ? batches[seen - kBatchesBack - 1].epoch : Epoch()));
}

// For each record, judged by the newest block and batch.
uint64_t text_bytes(std::span<const HeldLayer> layers, std::span<const Change> batches,
                    ColumnIndex index) {
  uint64_t bytes = 0;
  if (!layers.empty() && index < layers.back().layer.segment->label().schema.columns.size()) {
    const Block& block = layers.back().layer.segment->blocks().front();
    bytes = block.columns[index].text_bytes / block.records;
  }
  if (batches.empty()) return bytes;
  const RecordBatch& records = batch_of(batches.back()).records();
  const auto column = std::ranges::find(records.columns, index, &ColumnData::index);
  return column == records.columns.end() ? bytes
                                         : std::max(bytes, column->text.size() / records.size);
}

}  // namespace

KeptDeltaPtr DeltaKeeper::find(Replica& replica, Epoch snapshot, const ColumnsRead& read) {
  const ColumnSet earlier =
      read.recurring ? note_read(replica.label_.table, read.columns) : ColumnSet();
  if (replica.deltas_.empty() &&
      (!read.recurring || (replica.recent_.empty() && replica.layers_.size() < 2))) {
    return nullptr;
  }
  const size_t count = replica.label_.schema->columns.size();
  const ColumnSet wanted = read.columns & (ColumnSet().set() >> (kMaxColumns - count));
  KeptDeltaPtr found;
  KeptDeltaPtr newest;
  KeptDeltaPtr lasting;  // It will serve such reads of later snapshots too.
  for (const KeptDeltaPtr& delta : replica.deltas_) {
    newest = delta;
    if (delta->serves(snapshot, wanted, last_of(read.expiries))) found = delta;
    if (!delta->until && delta->serves(delta->since, wanted, last_of(read.expiries)))
      lasting = delta;
  }
  if (found) found->read_at = env_.now();
  if (!read.recurring || replica.retired()) return found;
  const bool is_settled =
      newest && (!newest->writer || last_of(read.expiries) < newest->last_expiry ||
                 (!newest->until && !newest->is_worn && (wanted & ~newest->columns).none() &&
                  last_of(read.expiries) == newest->last_expiry));
  const bool is_overdue = !lasting && newest && newest->is_being_made && newest->gives_way &&
                          last_of(read.expiries) >= newest->last_expiry;
  if (is_settled && !is_overdue) return found;
  // One that wore out quickly would be full before a slow successor was ready.
  const bool gives_way = lasting && env_.now() - lasting->made_at > kShortLife;
  consider_making(replica, snapshot, wanted, earlier, read.expiries, gives_way);
  return found;
}

ColumnSet DeltaKeeper::note_read(TableId table, const ColumnSet& columns) {
  if (env_.now() - period_began_ > kColumnsKept) {
    period_began_ = env_.now();
    read_before_ = std::exchange(read_, {});
  }
  const auto before = read_before_.find(table);
  return (read_[table] |= columns) | (before != read_before_.end() ? before->second : ColumnSet());
}

KeptDeltaPtr DeltaKeeper::being_made(const Replica& replica) {
  const KeptDeltaPtr newest = replica.deltas_.empty() ? nullptr : replica.deltas_.back();
  return newest && newest->is_being_made && !newest->gives_way ? newest : nullptr;
}

void DeltaKeeper::consider_making(Replica& replica, Epoch snapshot, ColumnSet columns,
                                  const ColumnSet& earlier, const Expiries& expiries,
                                  bool gives_way) {
  const std::span<const HeldLayer> layers = replica.layers_;
  const std::vector<Change>& batches = replica.recent_.batches();
  if (replica.updates_in(replica.keys(), replica.complete())) return;
  const size_t bottom = count_bottom_layers(layers);
  const SolidBlocks solid = find_solid_blocks(layers);
  const size_t base = solid.layers;
  const uint64_t below = total_extent(layers.first(bottom)).records + solid.records;
  const uint64_t above = replica.records() - below;
  // Loads that overlap are soon compacted, and their splices last until then.
  if (above == 0 || (batches.empty() && above > below / 2)) return;
  if (layers.size() > bottom + kMostUpperLayers) return;
  const Schema& schema = *replica.label_.schema;
  for (const Expiry& expiry : expiries) {
    if (expiry.column >= schema.columns.size()) return;
    columns.set(expiry.column);
  }
  uint64_t record_bytes = kFieldBytes * (1 + schema.key.size());
  // A column that is new to the deltas stops every node while all of them are made again.
  const size_t read = (columns | earlier).count();
  const bool takes_all = read >= kManyColumns && 3 * read >= schema.columns.size();
  for (ColumnIndex index = 0; index < schema.columns.size(); ++index) {
    if (!columns[index] && !earlier[index] && !takes_all) continue;
    const uint64_t text = text_bytes(layers, batches, index);
    const bool is_wide = text > kWidestText && std::ranges::count(schema.key, index) == 0;
    if (is_wide && !columns[index]) continue;
    if (is_wide && above * text > kRoomBytes) return;
    columns.set(index);
    record_bytes += kFieldBytes + text;
  }
  const uint64_t bytes = above * record_bytes;
  if (!has_room_for(bytes) || bytes_.charges() >= kMostDeltas) {
    CW_PROBE("storage.no_memory_for_delta");
    return;
  }
  if (!CW_OPTIMISE("deltas")) return;
  const auto delta = std::make_shared<KeptDelta>(
      KeptDelta{.columns = columns,
                .last_expiry = last_of(expiries),
                .solid_records = solid.records,
                .room = room_to_grow(replica),
                .made_at = env_.now(),
                .gives_way = gives_way && CW_OPTIMISE("deltas_give_way"),
                .bytes = bytes_.charge(bytes),
                .read_at = env_.now()});
  replicas_.insert(replica.weak_from_this());
  replica.deltas_.push_back(delta);

  const auto later = batches.begin() + first_to_replay(batches, snapshot, last_of(expiries));
  DeltaSource source{
      replica.merge_rules(base),    later == batches.begin() ? Epoch() : std::prev(later)->epoch,
      replica.layers_in({0, base}), replica.layers_in({base, layers.size()}),
      {batches.begin(), later},     {later, batches.end()}};
  for (const HeldLayer& held : layers) {
    source.last_write = std::max(source.last_write, held.layer.through);
  }
  source.rules.options.columns = columns;
  source.rules.horizon = replica.complete();
  source.rules.expiries = expiries;
  source.rules.tags.clear();
  delta->since = source.last_write;
  delta->layers = source.base;
  tasks_.spawn(make(replica.shared_from_this(), delta, std::move(source)));
  if (!std::exchange(is_dropping_, true)) tasks_.spawn(drop_unread());
}

// A range's holders take the same writes, so with the same room all would be slow at once.
size_t DeltaKeeper::room_to_grow(const Replica& replica) const {
  const size_t least = kRoomBytes + kRoomPerRecord * replica.records();
  auto room = static_cast<size_t>(static_cast<double>(least) / (replica.rewrite_share_ ?: 1));
  for (const KeptDeltaPtr& older : replica.deltas_) {
    if (!older->writer || env_.now() - older->made_at > kShortLife) continue;
    const size_t wanted = older->room * (older->is_out_of_room ? 3 : 1);
    room = std::max(room, std::min(wanted, env_.memory().limit() / kMemoryPerRoomByte));
  }
  return room;
}

void DeltaKeeper::note_new_layer(Replica& replica) {
  if (replica.deltas_.empty()) return;
  KeptDelta& newest = *replica.deltas_.back();
  newest.is_worn |=
      find_solid_blocks(replica.layers_).records >= newest.solid_records + kManySolidRecords;
}

bool DeltaKeeper::has_room_for(uint64_t bytes) const {
  return bytes_.total() + bytes <= env_.memory().limit() / kMemoryPerByte;
}

Task<> DeltaKeeper::make(ReplicaPtr replica, KeptDeltaPtr delta, DeltaSource source) {
  const size_t room = delta->room;
  auto made = co_await attempt(env_.offload(
      [source = std::move(source), room] { return std::make_shared<DeltaWriter>(source, room); },
      delta->gives_way ? Haste::kSpare : Haste::kJob));
  delta->is_being_made = false;
  progress_.wake_all();
  if (!made) {
    // It stays until it is dropped, which puts off the next try.
    spdlog::info("range {} is scanned without a delta: {}", replica->label_.range,
                 made.error().what());
    delta->end_at(delta->since);
    delta->pending.clear();
    delta->layers.clear();
    delta->bytes->set(0);
    co_return;
  }
  delta->writer = made.take();
  delta->layers.push_back(delta->writer->layer());
  // It counts for as long as a view has it.
  delta->layers.back().segment = holding(delta->layers.back().segment, delta->bytes);
  delta->bytes->set(delta->writer->bytes());
  delta->read_at = env_.now();
  for (const KeptDeltaPtr& older : replica->deltas_) {
    if (older == delta) break;
    older->end_at(replica->complete().next());
  }
  if (!delta->pending.empty()) set_adding(delta);
}

void DeltaKeeper::feed(Replica& replica, const Change& change, size_t records) {
  for (const KeptDeltaPtr& delta : replica.deltas_) {
    if (delta->until) continue;
    const std::optional<ColumnSet> updated = change.updated_columns();
    if (updated && columns_outside_key(*replica.label_.schema, *updated & delta->columns).empty()) {
      continue;
    }
    if (updated || std::holds_alternative<SegmentPtr>(change.content) || !has_room_for(0)) {
      delta->end_at(change.epoch);
      continue;
    }
    delta->pending.push_back(change);
    delta->pending_records += records;
    if (delta->writer && delta->pending.size() == 1) set_adding(delta);
  }
}

void DeltaKeeper::set_adding(const KeptDeltaPtr& delta) {
  lagging_.push_back(delta);
  if (!std::exchange(is_adding_, true)) tasks_.spawn(add_pending());
}

// One trip to another thread serves all replicas, unless there is enough to do for several.
Task<> DeltaKeeper::add_pending() {
  co_await env_.yield();  // The rest of the delivery.
  while (!lagging_.empty()) {
    std::vector<Task<>> trips;
    std::vector<KeptDeltaPtr> group;
    uint64_t records = 0;
    for (KeptDeltaPtr& delta : std::exchange(lagging_, {})) {
      records += std::exchange(delta->pending_records, 0);
      group.push_back(std::move(delta));
      if (records < kRecordsForOneThread) continue;
      trips.push_back(add_to(std::exchange(group, {})));
      records = 0;
    }
    if (!group.empty()) trips.push_back(add_to(std::move(group)));
    co_await when_all(std::move(trips));
  }
  is_adding_ = false;
}

Task<> DeltaKeeper::add_to(std::vector<KeptDeltaPtr> deltas) {
  std::vector<std::pair<std::shared_ptr<DeltaWriter>, std::vector<Change>>> work;
  for (const KeptDeltaPtr& delta : deltas) {
    work.emplace_back(delta->writer, std::vector(delta->pending.begin(), delta->pending.end()));
  }
  const std::vector<size_t> added = co_await env_.offload(
      [work = std::move(work)] {
        std::vector<size_t> counts;
        for (const auto& [writer, batches] : work) {
          counts.push_back(capture([&] { writer->add(batches); }) ? batches.size() : 0);
        }
        return counts;
      },
      Haste::kWrite);
  for (size_t i = 0; i < deltas.size(); ++i) {
    KeptDelta& delta = *deltas[i];
    if (added[i] == 0) {
      CW_PROBE("storage.delta_ended_early");
      delta.end_at(delta.pending.front().epoch);
      delta.pending.clear();
      continue;
    }
    const auto end = delta.pending.begin() + static_cast<ptrdiff_t>(added[i]);
    delta.layers.back().through = std::prev(end)->epoch;
    delta.pending.erase(delta.pending.begin(), end);
    delta.is_out_of_room = delta.writer->is_worn();
    delta.is_worn |= delta.is_out_of_room;
    delta.bytes->set(delta.writer->bytes());
    if (!delta.pending.empty()) lagging_.push_back(deltas[i]);
  }
  progress_.wake_all();
}

Task<> DeltaKeeper::drop_unread() {
  const auto is_unread = [&](const KeptDeltaPtr& delta) {
    const bool is_old = delta->writer && (delta->until || delta->is_worn);
    return !delta->is_being_made &&
           env_.now() - delta->read_at >= (is_old ? kUnreadLifeWhenOld : kUnreadLife);
  };
  while (!replicas_.empty()) {
    co_await env_.sleep(kUnreadLifeWhenOld);
    std::erase_if(replicas_, [&](const std::weak_ptr<Replica>& weak) {
      const ReplicaPtr replica = weak.lock();
      if (replica) std::erase_if(replica->deltas_, is_unread);
      return !replica || replica->deltas_.empty();
    });
  }
  is_dropping_ = false;
}

}  // namespace chunkwise
