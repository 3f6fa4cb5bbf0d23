// The `backups` commands, which need no cluster.

#include <fmt/ranges.h>

#include "cli/backup/repository.h"
#include "cli/backup/workers.h"
#include "cli/commands.h"
#include "cli/printing.h"

namespace chunkwise {
namespace {

constexpr size_t kReaders = 8;

BackupCatalog require_catalog(const Repository& repository) {
  if (std::optional<BackupCatalog> catalog = repository.read_catalog()) return *catalog;
  throw Error(ErrorCode::kInvalidInput, "{} has {}", repository.place().url,
              repository.read_format_1() ? "one backup by an earlier release, which shares no files"
                                         : "no backups");
}

using Tables = std::map<std::string, SavedTable>;

Tables tables_of(const Repository& repository, const CatalogEntry& entry) {
  Result<BackupListing> listing = capture([&] { return repository.read(entry); });
  if (listing) return listing.take().tables;
  throw Error(listing.error().code(),
              "{}. Nothing was removed, as backup {} may be the last of some table; to remove it, "
              "give its number",
              listing.error().what(), entry.number);
}

// The backups that are not among the newest `keep` of any table, nor of those with all the tables
// and users. A table that was made anew, or is another cluster's, is not the one that had its name.
std::set<uint64_t> find_surplus(const Repository& repository, const BackupCatalog& catalog,
                                uint64_t keep) {
  std::set<uint64_t> surplus;
  std::map<std::string, uint64_t> newer;        // By the table's id.
  std::map<std::string, uint64_t> newer_alike;  // By the digest of their tables.
  uint64_t newer_of_all = 0;
  for (const CatalogEntry& entry : catalog.backups | std::views::reverse) {
    if (!entry.tag.empty()) continue;  // It goes only by its number, and pushes no other out.
    const bool is_old = newer_of_all >= keep;
    newer_of_all += entry.has_all_tables ? 1 : 0;
    // Where its tables are known to be covered, its listing may be archived or damaged.
    const bool is_covered =
        !entry.tables_digest.empty() && newer_alike[entry.tables_digest]++ >= keep;
    std::vector<std::string> needing;
    for (const auto& [name, table] : is_covered ? Tables() : tables_of(repository, entry)) {
      if (newer[table.description.at("id")]++ < keep) needing.push_back(name);
    }
    if (needing.empty() && (is_old || !entry.has_all_tables)) surplus.insert(entry.number);
    if (needing.empty() || !is_old) continue;
    fmt::print(stderr,
               "note: backup {} stays for {}, which later ones lack or have made anew; to remove "
               "it, give its number\n",
               entry.number, fmt::join(needing, ", "));
  }
  return surplus;
}

using Files = std::map<std::string, BackupFile>;  // By name.

// Those that a restore reads.
Files records_of(const SavedTable& table) {
  Files files;
  for (const BackupLayer& layer : table.layers) {
    for (const auto* list : {&layer.pages, &layer.deletions}) {
      for (const BackupFile& file : *list) {
        files[file.name] = file;
      }
    }
  }
  return files;
}

// The files of each table's newest backup that some surplus one does without. If they are sound,
// then the newest is whole wherever a surplus one is.
Files find_unshared_files(const Repository& repository, const BackupCatalog& catalog,
                          const std::set<uint64_t>& surplus) {
  std::map<std::string, Files> newest;  // By the table's id.
  std::set<std::string> digests_seen;
  Files unshared;
  for (const CatalogEntry& entry : catalog.backups | std::views::reverse) {
    if (!entry.tag.empty() || entry.number < *surplus.begin()) continue;
    if (!surplus.contains(entry.number)) {
      if (!entry.tables_digest.empty() && !digests_seen.insert(entry.tables_digest).second)
        continue;
      for (const auto& [name, table] : tables_of(repository, entry)) {
        newest.try_emplace(table.description.at("id"), records_of(table));
      }
      continue;
    }
    Result<BackupListing> going = capture([&] { return repository.read(entry); });
    if (!going) {  // It may only be archived, and have any files.
      for (const auto& [id, files] : newest) {
        unshared.insert(files.begin(), files.end());
      }
      continue;
    }
    for (const auto& [name, table] : going->tables) {
      const Files own = records_of(table);
      std::ranges::set_difference(newest[table.description.at("id")], own,
                                  std::inserter(unshared, unshared.end()), own.value_comp());
    }
  }
  return unshared;
}

// Files may have decayed since a backup read them, and 0.6 did not always read them.
void require_whole_successors(const Repository& repository, const BackupCatalog& catalog,
                              const std::set<uint64_t>& surplus) {
  if (surplus.empty()) return;
  std::vector<BackupFile> files;
  for (const auto& [name, file] : find_unshared_files(repository, catalog, surplus)) {
    files.push_back(file);
  }
  in_parallel(kReaders, files.size(), [&](size_t /*thread*/, size_t number) {
    const Result<Bytes> read =
        capture([&] { return read_file(repository.store(), repository.place(), files[number]); });
    if (read) return;
    throw Error(read.error().code(),
                "{}. A backup that would stay needs that file, so nothing was removed. Take a new "
                "backup, which does without it, or give the numbers of those to remove",
                read.error().what());
  });
}

std::set<uint64_t> choose_to_remove(const Repository& repository, const BackupCatalog& catalog,
                                    const BackupOptions& options) {
  for (const uint64_t number : options.numbers) {
    if (std::ranges::count(catalog.entries(), number, &CatalogEntry::number) > 0) continue;
    throw no_such_backup_error(options.place, number);
  }
  if (!options.keep) return {options.numbers.begin(), options.numbers.end()};
  std::set<uint64_t> surplus = find_surplus(repository, catalog, *options.keep);
  require_whole_successors(repository, catalog, surplus);
  return surplus;
}

}  // namespace

void list_backups(const BackupOptions& options, bool as_json) {
  const BackupCatalog catalog = require_catalog(Repository(find_place(options)));
  Json rows = Json::array();
  for (const CatalogEntry& entry : catalog.entries()) {
    // A tag's has no table that was dropped since, and 0.6 did not note what else it lacks.
    const char* all = entry.tag.empty() ? "all" : "tagged";
    rows.push_back({{"backup", entry.number},
                    {"time", entry.time},
                    {"snapshot", entry.snapshot},
                    {"tables", entry.has_all_tables ? all : "some"},
                    {"records", entry.records},
                    {"added_bytes", entry.added_bytes},
                    {"finished", entry.number < catalog.next_number},
                    {"tag", entry.tag}});
  }
  if (as_json) return fmt::print("{}\n", rows.dump(2));
  print_rows(rows,
             {"backup", "time", "snapshot", "tables", "records", "added_bytes", "finished", "tag"});
}

void remove_backups(const BackupOptions& options) {
  Repository repository(find_place(options));
  repository.require_key(require_catalog(repository));
  std::set<uint64_t> numbers;
  std::optional<uint64_t> chosen_at;  // A revision of the catalog.
  uint64_t bytes = repository.make_room([&](const BackupCatalog& catalog) {
    chosen_at = catalog.revision;
    return numbers = choose_to_remove(repository, catalog, options);
  });
  const BackupCatalog catalog = repository.begin_writing(Repository::Work::kRemoval);
  if (chosen_at != catalog.revision - 1) numbers = choose_to_remove(repository, catalog, options);
  bytes += repository.remove(numbers);
  for (const uint64_t number : numbers) {
    fmt::print("removed backup {}\n", number);
  }
  fmt::print("removed {} backups, and freed {} bytes\n", numbers.size(), bytes);
}

}  // namespace chunkwise
