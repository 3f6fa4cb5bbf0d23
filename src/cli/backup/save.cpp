// The `backup` command. It hands out the ranges and keeps the list of what has been saved; the
// records go from the nodes to the place.

#include <absl/time/clock.h>
#include <fmt/ranges.h>

#include "base/checksum.h"
#include "cli/backup/repository.h"
#include "cli/backup/table_plan.h"
#include "cli/backup/workers.h"
#include "cli/printing.h"
#include "io/random.h"
#include "server/backup/layer_writer.h"

namespace chunkwise {
namespace {

constexpr int kMostVainBeginnings = 10;
constexpr Duration kLeastCheckpointGap = 1s;
constexpr size_t kTierAskers = 64;
constexpr int kGapPerCheckpointTime = 20;

// The backup cannot go on at its snapshot, or with its layers.
struct BeginAgain {
  std::string reason;
};

Time now() {
  return std::chrono::steady_clock::now();
}

// A node clears its own folders of files that it does not know.
void require_outside_nodes(const BackupPlace& place) {
  namespace fs = std::filesystem;
  if (!place.is_folder()) return;
  for (fs::path folder :
       {fs::path(place.url).lexically_normal(), fs::weakly_canonical(place.url)}) {
    for (; folder.has_relative_path(); folder = folder.parent_path()) {
      const fs::path name = folder.filename();
      if (name != "scratch" && name != "segments" && name != "intake") continue;
      if (!fs::exists(folder.parent_path() / "cluster-id")) continue;
      throw Error(ErrorCode::kInvalidInput,
                  "{} belongs to a node, which may remove what is in it; name another place",
                  folder.string());
    }
  }
}

SavedLayer save_through_client(Uplink& link, ApiClient& client, const SavedTable& table,
                               uint64_t snapshot, const LayerOrder& order) {
  const std::shared_ptr<ObjectStore> store = open_store(order.place);
  const auto is_whole = [&](const BackupFile& page) { return is_sound(*store, order.place, page); };
  for (uint64_t layer = 0; layer < order.below.size(); ++layer) {
    if (!std::ranges::all_of(order.below[layer].pages, is_whole)) return {.damaged = layer};
  }
  const Schema schema = table.schema();
  const std::string path =
      table_path(table.description.at("name"), fmt::format("export?snapshot={}", snapshot));
  Json request = {{"id", table.description.at("id")},
                  {"columns", order.columns},
                  {"from", key_token(order.keys.begin)},
                  {"before", key_token(order.keys.end.value_or(Key{}))}};
  for (LayerWriter writer(order, schema); true;) {
    const HttpResponse page = link.send(client, path, to_text(request), kJsonType);
    if (!writer.add(decode_backup_page(schema, page.body, SIZE_MAX)) ||
        !page.headers.contains("chunkwise-resume")) {
      return writer.finish();
    }
    request["from"] = page.headers.at("chunkwise-resume");
  }
}

class Backup {
 public:
  Backup(const Target& target, const BackupOptions& options)
      : options_(options),
        repository_(find_place(options)),
        client_(target.connect()),
        workers_(target, options.through_client) {}

  void run() {
    require_outside_nodes(repository_.place());
    describe_cluster();  // For its refusals, before the place is touched.
    inherit_layers(repository_.begin_writing(Repository::Work::kBackup));
    if (Result<> saved = capture([&] { save_one_snapshot(); }); !saved) {
      capture([&] { checkpoint(); });
      saved.take();
    }
    const CatalogEntry entry = summarize();
    repository_.finish(entry, listing_);
    if (options_.tables.empty() && !left_out_.empty()) {
      fmt::print(stderr,
                 "warning: the tag does not keep {}, as its owner may not read them, so backup {} "
                 "has only some tables\n",
                 fmt::join(left_out_, ", "), entry.number);
    }
    for (const auto& [name, table] : listing_.tables) {
      fmt::print("saved {} records of {}\n", table.records, name);
    }
    fmt::print("backup {} added {} bytes\n{} holds snapshot {}\n", entry.number, entry.added_bytes,
               options_.place, entry.snapshot);
  }

 private:
  // A table that is being saved.
  struct TableWork {
    SavedTable* table = nullptr;
    size_t ranges_left = 0;
    uint64_t records = 0;
    std::vector<uint64_t> live;  // Of the layers that it began with.
  };
  struct RangeWork {
    TableWork* whole = nullptr;
    RangePlan plan;
  };

  Json describe_cluster() {
    Json request = {{"to", repository_.place().url}};
    if (options_.tag) request["tag"] = *options_.tag;
    Json cluster = client_->post("/v1/backup", request);
    if (!cluster.contains("tag") && (options_.tag || options_.key_file)) {
      throw Error(ErrorCode::kInvalidInput,
                  "the cluster's release cannot encrypt a backup or take one at a tag; upgrade it");
    }
    if (options_.tag && options_.tables.empty() && !cluster.contains("left_out")) {
      throw Error(ErrorCode::kInvalidInput,
                  "the node's release does not say which tables the tag lacks; upgrade it, or name "
                  "the tables with --table");
    }
    left_out_ = cluster.value("left_out", std::vector<std::string>());
    described_.clear();
    for (const Json& table : cluster.at("tables")) {
      const std::string name = table.at("name");
      if (options_.tables.empty() || std::ranges::count(options_.tables, name) > 0) {
        described_[name] = table;
      }
    }
    for (const std::string& name : options_.tables) {
      if (!described_.contains(name))
        throw Error(ErrorCode::kInvalidInput, "there is no table '{}'{}", name,
                    options_.tag ? " that the tag keeps" : "");
    }
    return cluster;
  }

  // Each table's newest layers, as far as their files can be read.
  void inherit_layers(const BackupCatalog& catalog) {
    number_ = catalog.next_number;
    ObjectStore::Entries files = repository_.store().list("");
    const auto is_archived = [&](const BackupFile& file) {
      return files.contains(file.name) && files.at(file.name).is_archived;
    };
    const auto is_lost = [&](const BackupFile& file) {
      const bool is_whole = files.contains(file.name) && files.at(file.name).bytes == file.bytes;
      if (is_whole && !is_archived(file)) return false;
      fmt::print(stderr, "warning: {} is {}; this backup does without it\n",
                 repository_.place().path_of(file.name),
                 is_whole ? "archived" : "missing or damaged");
      return true;
    };
    // A tag's may be far out of date, so those come last.
    std::vector<CatalogEntry> entries = catalog.entries();
    if (options_.full)
      std::erase_if(entries, [&](const CatalogEntry& entry) { return entry.number != number_; });
    std::ranges::sort(entries, {}, [&](const CatalogEntry& entry) {
      return std::pair(entry.tag.empty() || entry.number == number_, entry.number);
    });
    for (; !entries.empty(); entries.pop_back()) {
      note_archive_tiers({entries.back().listing}, files);
      if (is_archived(entries.back().listing) && is_lost(entries.back().listing)) continue;
      Result<BackupListing> earlier = capture([&] { return repository_.read(entries.back()); });
      if (!earlier && earlier.error().code() == ErrorCode::kCorrupt) {
        fmt::print(stderr, "warning: {}, so backup {} cannot be restored\n", earlier.error().what(),
                   entries.back().number);
        continue;
      }
      listing_.tables.merge(earlier->tables);
      if (entries.back().has_all_tables && entries.back().tag.empty()) break;
    }
    std::vector<BackupFile> needed;
    for (auto& [name, table] : listing_.tables) {
      std::erase_if(table.layers, [&](const BackupLayer& layer) {
        return options_.full && layer.backup != number_;
      });
      for (const BackupLayer& layer : table.layers) {
        std::ranges::copy(layer.files(), std::back_inserter(needed));
      }
    }
    note_archive_tiers(needed, files);
    for (auto& [name, table] : listing_.tables) {
      std::erase_if(table.layers, [&](const BackupLayer& layer) {
        return std::ranges::any_of(layer.files(), is_lost);
      });
    }
  }

  void note_archive_tiers(std::vector<BackupFile> needed, ObjectStore::Entries& files) {
    std::erase_if(needed, [&](const BackupFile& file) {
      return !files.contains(file.name) || !std::exchange(files.at(file.name).is_tiered, false);
    });
    if (needed.empty()) return;
    const auto ask = [&](size_t /*thread*/, size_t index) {
      const std::string& name = needed[index].name;
      files.at(name).is_archived = repository_.store().is_in_archive_tier(name);
    };
    in_parallel(kTierAskers, needed.size(), ask);
  }

  // Leaving a dropped table out could lose records that were moved out of it after the snapshot. So
  // the backup moves to a newer one, at which it reads only the tables that have changed.
  void save_one_snapshot() {
    size_t fewest_left = SIZE_MAX;
    for (int in_vain = 0; true;) {
      take_snapshot();
      const size_t left = listing_.tables.size() - saved_.size();
      in_vain = left < fewest_left ? 0 : in_vain + 1;
      fewest_left = std::min(fewest_left, left);
      try {
        // A table with a damaged or outdated layer takes another turn, without that.
        while (saved_.size() < listing_.tables.size()) {
          save_tables();
        }
        return;
      } catch (const BeginAgain& again) {
        if (in_vain == kMostVainBeginnings) {
          throw Error(ErrorCode::kUnavailable,
                      "the backup began again {} times without getting further, last because {}; "
                      "run it again, and it keeps what it has saved",
                      in_vain, again.reason);
        }
        fmt::print("{}, so the backup goes on at a newer snapshot\n", again.reason);
      }
    }
  }

  void take_snapshot() {
    const Json cluster = describe_cluster();
    time_ = absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::Now(), absl::UTCTimeZone());
    std::map<std::string, SavedTable> before = std::exchange(listing_.tables, {});
    const std::set<std::string> were_saved = std::exchange(saved_, {});
    for (const auto& [name, description] : described_) {
      SavedTable& table = listing_.tables[name];
      table.description = description;
      // 0.4 copies last_purge unheeded. A purge after the snapshot is for the next backup too.
      const Json purge = description.value("last_purge", Json(0));
      const Json purges = cluster.value("purges", Json());
      if (purge <= cluster.at("snapshot"))
        table.description.update({{"heeded_purge", purge}, {"purges", purges}});
      if (!before.contains(name)) continue;
      SavedTable& earlier = before.at(name);
      if (!can_build_on(earlier.schema(), table.schema())) continue;
      // The earlier files may have what was erased. Any purge may have been a dropped table's.
      const bool is_same = earlier.description.at("id") == description.at("id");
      if (!is_same && purges != earlier.description["purges"]) continue;
      if (purge != 0 && purge != earlier.description["heeded_purge"]) continue;
      table.layers = std::move(earlier.layers);
      if (were_saved.contains(name) && is_same &&
          description.at("last_change") <= listing_.snapshot) {
        table.records = earlier.records;
        saved_.insert(name);
      }
    }
    listing_.snapshot = cluster.at("snapshot");
    listing_.users = cluster.at("users");
  }

  // Small tables come first, as they are the likeliest to be dropped. Neighbouring ranges tend to
  // have the same holders, so they are shuffled.
  std::vector<RangeWork> plan(std::deque<TableWork>& tables) {
    std::vector<RangeWork> ranges;
    for (auto& [name, table] : listing_.tables) {
      if (saved_.contains(name)) continue;
      TableWork& whole = tables.emplace_back(&table);
      for (RangePlan& range : plan_table(table)) {
        ranges.push_back({&whole, std::move(range)});
        ++whole.ranges_left;
      }
      whole.live.resize(table.layers.size());
    }
    Random(secure_random_number()).shuffle(ranges);
    std::ranges::sort(ranges, {}, [](const RangeWork& range) { return range.whole->ranges_left; });
    return ranges;
  }

  void save_tables() {
    std::deque<TableWork> tables;
    const std::vector<RangeWork> ranges = plan(tables);
    std::atomic<size_t> done = 0;
    ProgressLine progress;
    const auto save = [&](ApiClient& client, size_t number) {
      note(ranges[number], save_range(client, ranges[number]));
      ++done;
    };
    workers_.run(ranges.size(), save, [&] {
      progress.show("saving", static_cast<double>(done) / static_cast<double>(ranges.size()));
      if (now() >= next_checkpoint_) checkpoint();
    });
  }

  SavedLayer save_range(ApiClient& client, const RangeWork& range) {
    const SavedTable& table = *range.whole->table;
    const Json& description = table.description;
    LayerOrder order{repository_.place(), number_, repository_.writer(), range.plan.keys,
                     description.at("columns").size()};
    for (const std::lock_guard lock(layers_); const size_t layer : range.plan.below) {
      // A layer's pages are checked once, with the range in which it begins.
      BackupLayer& below = order.below.emplace_back(table.layers[layer]);
      if (!order.keys.contains(below.keys.begin)) below.pages.clear();
    }
    const uint64_t snapshot = listing_.snapshot;
    Result<Json> saved = capture([&] {
      return workers_.transfer(
          client, path_of(description, fmt::format("save-layer?snapshot={}", snapshot)), order,
          [&](Uplink& link) {
            return Json(save_through_client(link, client, table, snapshot, order));
          });
    });
    if (!saved) {
      if (saved.error().code() == ErrorCode::kSnapshotExpired) {
        throw BeginAgain{fmt::format("snapshot {} has expired", snapshot)};
      }
      const Result<Json> found = capture([&] { return client.get(path_of(description)); });
      if (!found && found.error().code() == ErrorCode::kInvalidInput) {
        throw BeginAgain{text_of(description.at("name")) + " was dropped meanwhile"};
      }
    }
    return saved->get<SavedLayer>();
  }

  void note(const RangeWork& range, SavedLayer saved) {
    const std::lock_guard lock(layers_);
    TableWork& whole = *range.whole;
    std::vector<BackupLayer>& layers = whole.table->layers;
    if (saved.damaged) {
      BackupLayer& damaged = layers[range.plan.below.at(*saved.damaged)];
      damaged.live = 0;
      fmt::print(stderr,
                 "warning: a file of backup {} is damaged; this backup does without it, but "
                 "earlier ones may not restore\n",
                 damaged.backup);
      return;
    }
    for (size_t i = 0; i < range.plan.below.size(); ++i) {
      whole.live[range.plan.below[i]] += saved.live.at(i);
    }
    whole.records += saved.records;
    if (saved.layer.live > 0) {
      layers.push_back(std::move(saved.layer));
      has_news_ = true;
    }
    if (--whole.ranges_left > 0) return;
    for (size_t layer = 0; layer < whole.live.size(); ++layer) {
      layers[layer].live = whole.live[layer];
    }
    std::erase_if(layers, [](const BackupLayer& layer) { return layer.live == 0; });
    // What was saved at an earlier snapshot may have records that have been deleted since.
    const auto is_outdated = [](const BackupLayer& layer) {
      return layer.live < layer.entries() || !layer.deletions.empty();
    };
    if (options_.full && std::erase_if(layers, is_outdated) > 0) return;
    whole.table->records = whole.records;
    saved_.insert(whole.table->description.at("name").get<std::string>());
  }

  // The next backup builds on it as on any other, at a snapshot of its own.
  void checkpoint() {
    const Time began = now();
    std::unique_lock lock(layers_);
    if (!std::exchange(has_news_, false)) return;
    const auto [entry, listing] = std::pair(summarize(), listing_);
    lock.unlock();
    repository_.save_unfinished(entry, listing);
    next_checkpoint_ =
        now() + std::max(kLeastCheckpointGap, kGapPerCheckpointTime * (now() - began));
  }

  CatalogEntry summarize() const {
    CatalogEntry entry{number_, time_, listing_.snapshot,
                       options_.tables.empty() && left_out_.empty()};
    entry.tag = options_.tag.value_or("");
    uint64_t ids = 0;
    for (const auto& [name, table] : listing_.tables) {
      ids = checksum(to_text(table.description.at("id")), ids);
      entry.records += table.records;
      for (const BackupLayer& layer : table.layers) {
        if (layer.backup != number_) continue;
        for (const BackupFile& file : layer.files()) {
          entry.added_bytes += file.bytes;
        }
      }
    }
    entry.tables_digest = checksum_text(ids);
    return entry;
  }

  const BackupOptions& options_;
  Repository repository_;
  std::unique_ptr<ApiClient> client_;
  TransferWorkers workers_;
  uint64_t number_ = 0;
  std::string time_;
  std::map<std::string, Json> described_;  // The chosen tables, at the snapshot.
  std::vector<std::string> left_out_;  // Those that existed then, and that the tag does not keep.
  Time next_checkpoint_ = now() + kLeastCheckpointGap;

  std::mutex layers_;  // For what follows, while the workers run.
  BackupListing listing_;
  std::set<std::string> saved_;  // The tables whose layers give their records at the snapshot.
  bool has_news_ = false;        // Since the last checkpoint.
};

}  // namespace

void back_up(const Target& target, const BackupOptions& options) {
  Backup(target, options).run();
}

}  // namespace chunkwise
