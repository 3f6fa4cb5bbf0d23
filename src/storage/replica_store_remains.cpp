// Reading what is left of damaged replicas, when no sound copy is to be had.
#include <ranges>

#include "storage/changed_keys.h"
#include "storage/replica_store.h"
#include "storage/scanner.h"

namespace chunkwise {
namespace {

constexpr uint64_t kRecordsInPage = 65'536;

Remains read_layers(const RemainsWanted& wanted, std::vector<Layer> layers, Epoch through,
                    bool is_part) {
  const View view{wanted.table, wanted.schema,     KeyInterval{},
                  through,      std::move(layers), expiries_at(wanted.expiries, through)};
  // A part's deletes are all of one epoch, which tells whether they have been purged.
  const Epoch after = is_part ? Epoch{} : wanted.purged;
  Remains remains{through};
  const auto read_all = [&](std::vector<RecordBatch>& pages, const auto& read) {
    for (const KeyInterval& interval : wanted.keys.intervals()) {
      for (std::optional<Key> next = interval.begin; next && remains.bytes <= wanted.most_bytes;) {
        Page page = read(KeyInterval{*next, interval.end});
        next = std::move(page.resume);
        remains.bytes += page.records.byte_size();
        if (page.records.size > 0) pages.push_back(std::move(page.records));
      }
    }
  };
  const auto read_changes = [&](std::vector<RecordBatch>& pages,
                                const std::vector<ColumnIndex>& columns) {
    read_all(pages, [&](const KeyInterval& keys) {
      return read_changed_keys(view, keys, after, kRecordsInPage, kPageBytes, columns);
    });
  };
  if (const ColumnSet* updated = view.layers.front().segment->updated_columns()) {
    std::vector<ColumnIndex> columns = wanted.schema.all_columns();
    std::erase_if(columns, [&](ColumnIndex column) {
      return !(*updated)[column] && std::ranges::count(wanted.schema.key, column) == 0;
    });
    read_changes(remains.updates, columns);
  } else {
    read_changes(remains.changed, wanted.schema.key);
    read_all(remains.records, [&](const KeyInterval& keys) {
      return read_page(view, {KeySet(keys), wanted.schema.all_columns(), kRecordsInPage});
    });
  }
  return remains.bytes <= wanted.most_bytes ? std::move(remains)
                                            : Remains{.through = through, .bytes = remains.bytes};
}

Task<Remains> read_aside(Env& env, RemainsWanted wanted, std::vector<Layer> layers, Epoch through,
                         bool is_part) {
  return env.offload([wanted = std::move(wanted), layers = std::move(layers), through, is_part] {
    return read_layers(wanted, layers, through, is_part);
  });
}

}  // namespace

Task<std::vector<Remains>> ReplicaStore::read_remains(RemainsWanted wanted) {
  const auto is_wanted = [&](const ReplicaLabel& label, Epoch through) {
    return label.table == wanted.table && through >= wanted.at_least &&
           wanted.keys.overlaps(label.keys);
  };
  std::vector<SavedReplica> broken;
  for (const SavedReplica& saved : remnants_.replicas()) {
    if (is_wanted(saved.label, saved.complete)) broken.push_back(saved);
  }
  for (const ReplicaPtr& replica : replicas_) {
    if (replica->damaged_ && is_wanted(replica->label_, replica->flushed()))
      broken.push_back(describe(*replica));
  }
  std::vector<Remains> all;
  for (const SavedReplica& saved : broken) {
    // A damaged layer may hide any record beneath it.
    KeySet known = wanted.keys.intersect(saved.label.keys);
    std::vector<Layer> layers;
    for (const HeldLayer& held : saved.layers | std::views::reverse) {
      if (!known.overlaps(held.layer.keys)) continue;
      Result<SegmentPtr> segment = co_await attempt(files_.reopen(held.file));
      if (!segment) known = known.subtract(held.layer.keys);
      const KeySet readable = known.intersect(held.layer.keys);
      for (const KeyInterval& keys : readable.intervals()) {
        layers.push_back({*segment, keys, held.layer.after, held.layer.through, held.layer.bulk});
      }
    }
    if (layers.empty()) continue;
    std::ranges::reverse(layers);
    all.push_back(
        co_await read_aside(env_, wanted, std::move(layers), saved.complete, /*is_part=*/false));
    wanted.most_bytes -= std::min(wanted.most_bytes, all.back().bytes);
  }
  co_return all;
}

Task<std::vector<Remains>> ReplicaStore::read_part(RemainsWanted wanted, FileId id, Epoch epoch) {
  if (!staged_.contains(id)) co_return {};
  Result<SegmentPtr> segment = co_await attempt(files_.reopen(id));
  if (!segment) co_return {};
  std::vector layers{bulk_layer(segment.take(), KeyInterval{}, epoch)};
  co_return std::vector{
      co_await read_aside(env_, std::move(wanted), std::move(layers), epoch, /*is_part=*/true)};
}

}  // namespace chunkwise
