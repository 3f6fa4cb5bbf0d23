// A backup is a folder: each table's records in numbered pages, and backup.json, which lists them
// with their checksums and is written last. docs/backup.md has the format.

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>

#include <atomic>
#include <future>

#include "base/checksum.h"
#include "cli/commands.h"
#include "cli/interruption.h"
#include "cli/restore_limits.h"
#include "cli/table_draft.h"
#include "cli/uplink.h"
#include "io/posix.h"
#include "server/api/backup_page.h"

namespace chunkwise {
namespace {

namespace fs = std::filesystem;

constexpr int kFormat = 1;
constexpr size_t kTransfers = 8;
constexpr int kMostBeginnings = 10;
// A commit is one epoch, which has room for only so many parts.
constexpr size_t kPagesInLoad = 2'000;
constexpr const char* kListing = "backup.json";

// Calls `work` with each number below `count`, on a few threads with a connection each.
void in_parallel(const Target& target, size_t count,
                 const std::function<void(ApiClient&, size_t)>& work) {
  std::atomic<size_t> next = 0;
  std::vector<std::future<void>> threads;
  while (threads.size() < std::min(kTransfers, count)) {
    threads.push_back(std::async(std::launch::async, [&] {
      const absl::Cleanup stop_the_others = [&] { next = count; };
      const std::unique_ptr<ApiClient> client = target.connect();
      for (size_t number = next++; number < count; number = next++) {
        work(*client, number);
      }
    }));
  }
  for (std::future<void>& thread : threads) {
    thread.get();
  }
}

std::string checksum_text(std::string_view bytes) {
  return fmt::format("{:016x}", checksum(bytes));
}

std::string page_name(const Json& table, size_t part, size_t page) {
  return fmt::format("{}-{}-{}.zst", table.at("id").get<std::string>(), part, page);
}

// The records between two of the table's cuts. Returns the list of their pages.
Json save_part(Uplink& link, ApiClient& client, const fs::path& folder, const Json& table,
               uint64_t snapshot, size_t part) {
  const Json& cuts = table.at("cuts");
  Json request = {{"id", table.at("id")},
                  {"columns", table.at("columns").size()},
                  {"from", part > 0 ? cuts[part - 1] : Json("")},
                  {"before", part < cuts.size() ? cuts[part] : Json("")}};
  const std::string path =
      table_path(table.at("name"), fmt::format("export?snapshot={}", snapshot));
  Json pages = Json::array();
  while (true) {
    HttpResponse page = link.send(client, path, to_text(request), kJsonType);
    const std::string file = page_name(table, part, pages.size());
    posix::replace_file(folder / file, page.body);
    pages.push_back({{"records", std::stoull(page.headers.at("chunkwise-records"))},
                     {"checksum", checksum_text(page.body)}});
    if (!page.headers.contains("chunkwise-resume")) return pages;
    request["from"] = page.headers.at("chunkwise-resume");
  }
}

struct SavedPage {
  std::string file;
  std::string checksum;
  uint64_t records = 0;
};

std::vector<SavedPage> pages_of(const Json& table) {
  std::vector<SavedPage> pages;
  const Json& parts = table.at("parts");
  for (size_t part = 0; part < parts.size(); ++part) {
    for (size_t page = 0; page < parts[part].size(); ++page) {
      const Json& saved = parts[part][page];
      pages.push_back({page_name(table, part, page), saved.at("checksum"), saved.at("records")});
    }
  }
  return pages;
}

uint64_t count_records(const Json& table) {
  uint64_t records = 0;
  for (const SavedPage& page : pages_of(table)) {
    records += page.records;
  }
  return records;
}

std::set<Json> table_ids(const Json& listing) {
  std::set<Json> ids;
  for (const Json& table : listing.at("tables")) {
    ids.insert(table.at("id"));
  }
  return ids;
}

// Gives each table of `backup` its parts, or returns the name of one that was dropped before that.
// Those that are likeliest to go come first: the small, and those that are not among `known`.
std::optional<std::string> save_tables(const Target& target, const fs::path& folder, Json& backup,
                                       const std::set<Json>& known) {
  std::multimap<std::pair<bool, size_t>, Json*> in_order;
  for (Json& table : backup.at("tables")) {
    in_order.emplace(std::pair(known.contains(table.at("id")), table.at("cuts").size()), &table);
  }
  const uint64_t snapshot = backup.at("snapshot");
  Uplink link;
  for (const auto& entry : in_order) {
    Json& table = *entry.second;
    std::vector<Json> parts(table.at("cuts").size() + 1);
    Result<> saved = capture([&] {
      in_parallel(target, parts.size(), [&](ApiClient& client, size_t part) {
        parts[part] = save_part(link, client, folder, table, snapshot, part);
      });
    });
    if (!saved && !table_ids(target.connect()->get("/v1/tables")).contains(table.at("id")))
      return table.at("name").get<std::string>();
    saved.take();
    table["parts"] = parts;
    fmt::print("saved {} records of {}\n", count_records(table),
               table.at("name").get<std::string>());
  }
  return std::nullopt;
}

Json read_listing(const fs::path& folder) {
  const std::optional<Bytes> text = posix::read_file(folder / kListing);
  if (!text) {
    throw Error(ErrorCode::kInvalidInput,
                "{} has no {}: it is no backup, or one that did not finish", folder.string(),
                kListing);
  }
  auto listing = capture([&] { return parse_json(*text); });
  const bool readable = listing.ok() && listing->is_object();
  if (readable && (*listing)["format"] != kFormat) {
    throw Error(ErrorCode::kInvalidInput,
                "the backup has format {}, and this build reads format {}",
                to_text((*listing)["format"]), kFormat);
  }
  if (readable && (*listing)["checksum"] == checksum_text(to_text((*listing)["contents"]))) {
    return (*listing)["contents"];
  }
  throw Error(ErrorCode::kInvalidInput, "{} is damaged", (folder / kListing).string());
}

void load_pages(const Target& target, ApiClient& client, const fs::path& folder,
                std::span<const SavedPage> pages, const Json& made) {
  const uint64_t load = secure_random_number() | 1;
  const Schema schema = schema_from_json(made.at("columns"), made.at("key"));
  std::atomic<size_t> sent = 0;
  Uplink uplink;
  in_parallel(target, pages.size(), [&](ApiClient& own, size_t number) {
    Interruption::check();
    const fs::path file = folder / pages[number].file;
    std::optional<Bytes> bytes = posix::read_file(file);
    if (!bytes || checksum_text(*bytes) != pages[number].checksum) {
      throw Error(ErrorCode::kInvalidInput, "{} is {}, so nothing was restored", file.string(),
                  bytes ? "damaged" : "missing");
    }
    split_page(schema, std::move(*bytes), [&](const Bytes& page) {
      uplink.send(own, path_of(made, fmt::format("import?load={}&page={}", load, sent++)), page,
                  kBackupPageType);
    });
  });
  client.change("POST", path_of(made, fmt::format("commit?load={}&pages={}", load, sent.load())));
}

// Nobody sees a draft, so it may take its records in several loads.
void load_table(const Target& target, ApiClient& client, const fs::path& folder, const Json& table,
                const Json& made) {
  client.post(path_of(made, "cut"), {{"cuts", thin_cuts(table.at("cuts"))}});
  const std::vector<SavedPage> pages = pages_of(table);
  for (size_t first = 0; first < pages.size(); first += kPagesInLoad) {
    const size_t count = std::min(kPagesInLoad, pages.size() - first);
    load_pages(target, client, folder, std::span(pages).subspan(first, count), made);
  }
}

std::vector<Json> choose_tables(const Json& backup, const std::vector<std::string>& names) {
  const Json& tables = backup.at("tables");
  if (names.empty()) return {tables.begin(), tables.end()};
  std::vector<Json> chosen;
  for (const std::string& name : std::set(names.begin(), names.end())) {
    const auto found = std::find_if(tables.begin(), tables.end(),
                                    [&](const Json& table) { return table.at("name") == name; });
    if (found == tables.end())
      throw Error(ErrorCode::kInvalidInput, "the backup has no table '{}'", name);
    chosen.push_back(*found);
  }
  return chosen;
}

void report_restored(const Json& table) {
  fmt::print("restored {} records into {}\n", count_records(table),
             table.at("name").get<std::string>());
  const Json& rule = table.at("retention");
  if (rule.is_null()) return;
  fmt::print("  its retention ({} s by {}) is off, as it would delete the older records at once\n",
             to_text(rule.at("keep_seconds")), rule.at("column").get<std::string>());
}

}  // namespace

void back_up(const Target& target, const fs::path& folder) {
  Json backup = target.connect()->post("/v1/backup", Json::object());
  posix::make_folder(folder);
  const Descriptor lock = posix::open(folder, O_RDONLY | O_DIRECTORY);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw Error(ErrorCode::kInvalidInput, "another backup is writing to {}; name a new folder",
                folder.string());
  }
  if (!fs::is_empty(folder)) {
    throw Error(ErrorCode::kInvalidInput, "{} is not empty; name a new folder", folder.string());
  }
  // Leaving a dropped table out could lose records that were moved out of it after the snapshot.
  std::set<Json> known;
  for (int begun = 1; const auto dropped = save_tables(target, folder, backup, known); ++begun) {
    for (const fs::directory_entry& file : fs::directory_iterator(folder)) {
      if (file.path().extension() == ".zst") fs::remove(file);
    }
    if (begun == kMostBeginnings) {
      throw Error(ErrorCode::kUnavailable,
                  "the backup began {} times, and each time a table was dropped before it was "
                  "saved, last '{}'; try again when fewer are",
                  begun, *dropped);
    }
    fmt::print("{} was dropped meanwhile, so the backup begins again\n", *dropped);
    known = table_ids(backup);
    backup = target.connect()->post("/v1/backup", Json::object());
  }
  const Json listing = {
      {"format", kFormat}, {"checksum", checksum_text(to_text(backup))}, {"contents", backup}};
  posix::replace_file(folder / kListing, to_text(listing));
  fmt::print("{} holds snapshot {}\n", folder.string(), to_text(backup.at("snapshot")));
}

void restore(const Target& target, const fs::path& folder, const std::vector<std::string>& names) {
  const Json backup = read_listing(folder);
  const std::vector<Json> tables = choose_tables(backup, names);
  const std::unique_ptr<ApiClient> client = target.connect();
  const Interruption interruption;
  TableDraft draft(*client);
  std::vector<Json> made(tables.size());
  std::ranges::transform(tables, made.begin(), std::bind_front(&TableDraft::add, &draft));
  for (size_t i = 0; i < tables.size(); ++i) {
    load_table(target, *client, folder, tables[i], made[i]);
  }
  // Users come first, since a restore cannot be run again once its tables have appeared.
  const bool has_users = names.empty() && !backup.at("users").empty();
  const std::string import = fmt::format("/v1/import-users?draft={}", draft.number());
  uint64_t added = 0;
  for (const Json& users : has_users ? split_users(backup.at("users")) : std::vector<Json>()) {
    added += client->change("POST", import, {{"users", users}}).at("added").get<uint64_t>();
  }
  if (!tables.empty()) draft.publish();
  std::ranges::for_each(tables, report_restored);
  if (!has_users) return;
  fmt::print("restored {} users; give each a new token with `chunkwise token add`\n", added);
}

}  // namespace chunkwise
