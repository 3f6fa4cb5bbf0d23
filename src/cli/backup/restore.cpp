// The `restore` command. It bulk-loads each table's layers, oldest first, into a draft. The numbers
// of the draft and of its loads follow from the backup, so a second run finds what the first did.

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "base/checksum.h"
#include "cli/backup/repository.h"
#include "cli/backup/restore_limits.h"
#include "cli/backup/workers.h"
#include "cli/interruption.h"
#include "cli/printing.h"
#include "cli/table_draft.h"
#include "server/api/backup_page.h"
#include "server/streams/stream_calls.h"

namespace chunkwise {
namespace {

CatalogEntry choose_backup(const BackupCatalog& catalog, const BackupOptions& options) {
  if (catalog.backups.empty()) {
    throw Error(ErrorCode::kInvalidInput,
                "{} has no backup.json: it is no backup, or one that did not finish",
                options.place);
  }
  if (options.numbers.empty()) {
    return std::ranges::max(catalog.backups, {}, [](const CatalogEntry& entry) {
      return std::pair(entry.tag.empty(), entry.number);
    });
  }
  const auto found =
      std::ranges::find(catalog.backups, options.numbers.front(), &CatalogEntry::number);
  if (found != catalog.backups.end()) return *found;
  throw no_such_backup_error(options.place, options.numbers.front());
}

void choose_tables(BackupListing& backup, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (backup.tables.contains(name)) continue;
    throw Error(ErrorCode::kInvalidInput, "the backup has no table '{}'", name);
  }
  std::erase_if(backup.tables, [&](const auto& table) {
    return !names.empty() && std::ranges::count(names, table.first) == 0;
  });
}

// Releases up to 0.4 did not say who made a table. Its maker was given `admin` on it.
std::string administrator_of(const std::string& table, const Json& users) {
  std::vector<std::string> found;
  for (const Json& user : users) {
    if (user.value("admin", false) || user.at("rights").value(table, "") != "admin") continue;
    found.push_back(user.at("name"));
  }
  if (found.size() < 2) return found.empty() ? "" : found.front();
  throw Error(ErrorCode::kInvalidInput,
              "the backup does not say which of {1} made the table '{0}', so nothing was restored; "
              "say whose share of the disks it counts toward, as in --owner {0}={2}, or --owner "
              "{0}= for nobody's",
              table, absl::StrJoin(found, ", "), found.front());
}

// For whom each table is to count.
Json choose_owners(const BackupListing& backup, const std::vector<std::string>& assignments) {
  Json owners = Json::object();
  for (const std::string& assignment : assignments) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(assignment, absl::MaxSplits('=', 1));
    const auto& [table, owner] = parts;
    const auto is_owner = [&](const Json& user) { return user.at("name") == parts.second; };
    if (assignment == table || !backup.tables.contains(table) ||
        (!owner.empty() && std::ranges::none_of(backup.users, is_owner))) {
      throw Error(ErrorCode::kInvalidInput,
                  "--owner takes TABLE=USER, for a table that is restored and a user in the "
                  "backup, not '{}'",
                  assignment);
    }
    if (owners.emplace(table, owner).first.value() != owner) {
      throw Error(ErrorCode::kInvalidInput, "--owner names two users for the table '{}'", table);
    }
  }
  for (const auto& [name, table] : backup.tables) {
    if (owners.contains(name)) continue;
    owners[name] = table.description.contains("creator")
                       ? table.description.at("creator").get<std::string>()
                       : administrator_of(name, backup.users);
  }
  return owners;
}

// Releases up to 0.4 took any empty table of a placeholder's shape for one, and did not say so.
Json describe_to_make(const SavedTable& table) {
  Json description = table.description;
  description.emplace("placeholder", table.records == 0);
  return description;
}

std::string shell_word(const std::string& text) {
  if (percent_encode(text) == text && !text.starts_with('~')) return text;
  return "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'";
}

// `options` is null in backups of 0.5 and earlier.
void report_stream(const std::string& topic, const std::map<int32_t, int64_t>& offsets,
                   const Json& options) {
  std::string words;
  if (options.is_null()) {
    fmt::print(
        "  the backup does not say which members its stream from {} left out; add those to "
        "the options below with --ignore, or they will be stored\n",
        topic);
  } else {
    for (const Json& name : options.at("ignore")) {
      words += " --ignore=" + shell_word(name.get<std::string>());
    }
    if (const Json& rejects = options.at("rejects"); !rejects.is_null())
      words += " --rejects=" + shell_word(rejects.get<std::string>());
  }
  std::map<int32_t, int64_t> valid;
  for (const auto& [partition, offset] : offsets) {
    if (offset < kRewoundMark) {
      valid[partition] = offset;
      continue;
    }
    fmt::print(
        "  partition {} of {} had stopped at offset {}, as it was truncated or made anew; the "
        "offsets below read it from its start\n",
        partition, topic, offset - kRewoundMark);
  }
  fmt::print("  it had a stream; to go on, use `stream add` with --topic {}{} --from {}\n", topic,
             text_of(words),
             valid.empty() ? "earliest" : absl::StrJoin(valid, ",", absl::PairFormatter(":")));
}

void report_restored(const std::string& name, const SavedTable& table) {
  fmt::print("restored {} records into {}\n", table.records, name);
  const Json options = table.description.value("stream_options", Json::object());
  for (const Json streams = table.description.value("streams", Json::object());
       const auto& [topic, offsets] : streams.items()) {
    report_stream(text_of(topic), offsets.get<std::map<int32_t, int64_t>>(),
                  options.value(topic, Json()));
  }
  const Json& rule = table.description.at("retention");
  if (rule.is_null()) return;
  fmt::print("  its retention ({} s by {}) is off, as it would delete the older records at once\n",
             to_text(rule.at("keep_seconds")), rule.at("column").get<std::string>());
}

// A load's number tells only its first page. So a run must not find the draft of one that divided
// the pages otherwise, as another release's command may.
uint64_t checksum_of_loads(const BackupListing& backup, uint64_t seed) {
  Json sizes = Json::object();
  for (const auto& [name, table] : backup.tables) {
    for (const auto& pages : divide_into_loads(table, thin_cuts(table.description.at("cuts")))) {
      sizes[name].push_back(pages.size());
    }
  }
  return checksum(to_text(sizes), seed);
}

class Restore {
 public:
  Restore(const Target& target, const BackupOptions& options)
      : options_(options), repository_(find_place(options)) {
    const std::optional<BackupCatalog> catalog = repository_.read_catalog();
    if (catalog) repository_.require_key(*catalog);
    std::optional<BackupListing> old = catalog ? std::nullopt : repository_.read_format_1();
    is_format_1_ = old.has_value();
    if (old) {
      if (!options.numbers.empty())
        throw no_such_backup_error(options.place, options.numbers.front());
      backup_ = std::move(*old);
    } else {
      const CatalogEntry entry = choose_backup(catalog.value_or(BackupCatalog{}), options);
      backup_ = repository_.read(entry);
      has_all_tables_ = entry.has_all_tables;
      draft_number_ = checksum(to_text(options.tables), checksum(entry.listing.name));
      fmt::print("restoring backup {} of {}{}{}\n", entry.number, text_of(entry.time),
                 entry.tag.empty() ? "" : ", at the tag " + text_of(entry.tag),
                 entry.has_all_tables ? "" : ", which has only some tables");
    }
    choose_tables(backup_, options.tables);
    owners_ = choose_owners(backup_, options.owners);
    if (options.new_name) rename_table(*options.new_name);
    // What an earlier run has staged of them stays.
    if (!options.owners.empty()) draft_number_ = checksum(to_text(owners_), draft_number_);
    if (options.with_users) draft_number_ = checksum("users", draft_number_);
    draft_number_ = checksum_of_loads(backup_, draft_number_);
    client_ = target.connect();
    workers_.emplace(target, options.through_client);
  }

  void run() {
    const Interruption interruption;
    TableDraft draft(*client_, draft_number_);
    std::map<std::string, Json> made = draft.adopt();
    if (!made.empty()) fmt::print("going on where an earlier run stopped\n");
    Result<uint64_t> users = capture([&] {
      for (const auto& [name, table] : backup_.tables) {
        if (!made.contains(name)) made[name] = draft.add(describe_to_make(table));
      }
      for (const auto& [name, table] : backup_.tables) {
        load_table(table, made.at(name));
        note_stream_ends(table, made.at(name));
      }
      return import_users();
    });
    if (!users) Interruption::check();
    if (!users && users.error().code() == ErrorCode::kUnavailable && !is_format_1_) {
      draft.keep();
      fmt::print(stderr,
                 "note: what was restored so far keeps its room on the disks for load_timeout. Run "
                 "the command again to go on, or interrupt it then to free that room\n");
    }
    const uint64_t added = users.take();
    if (!made.empty()) draft.publish();
    for (const auto& [name, table] : backup_.tables) {
      report_restored(name, table);
      if (table.description.contains("creator") || owners_.at(name) == "") continue;
      fmt::print("  it counts toward the share of {}\n", owners_.at(name).get<std::string>());
    }
    if (!has_users()) {
      if (options_.tables.empty() && !backup_.users.empty())
        fmt::print("restored no users, as the backup has only some tables; --users brings them\n");
      return;
    }
    fmt::print("restored {} users; give each a new token with `chunkwise token add`\n", added);
    for (const std::string& warning : warnings_) {
      fmt::print(stderr, "warning: {}\n", warning);
    }
  }

 private:
  void rename_table(const std::string& name) {
    if (options_.tables.size() != 1)
      throw Error(ErrorCode::kInvalidInput, "--as needs one --table, which it gives another name");
    SavedTable table = std::move(backup_.tables.begin()->second);
    table.description["name"] = name;
    for (Json& user : backup_.users) {
      Json& rights = user.at("rights");
      const Json right = rights.value(options_.tables.front(), Json());
      rights.erase(name);
      if (!right.is_null()) rights[name] = right;
    }
    backup_.tables.clear();
    backup_.tables.emplace(name, std::move(table));
    owners_ = Json{{name, owners_.front()}};
  }

  bool has_users() const {
    return !backup_.users.empty() &&
           (options_.with_users || (options_.tables.empty() && has_all_tables_));
  }

  // So that a new stream cannot begin past them unasked.
  void note_stream_ends(const SavedTable& table, const Json& made) {
    for (const char* kind : {"ended_streams", "streams"}) {
      for (const Json streams = table.description.value(kind, Json::object());
           const auto& [topic, offsets] : streams.items()) {
        client_->change("POST", path_of(made, "stream/end"),
                        {{"topic", topic}, {"offsets", offsets}});
      }
    }
  }

  // They appear with the draft's tables. Naming those gets the call refused if the draft is gone.
  uint64_t import_users() {
    const std::string path = fmt::format("/v1/import-users?draft={}", draft_number_);
    uint64_t added = 0;
    std::vector<Json> parts = has_users() ? split_users(backup_.users) : std::vector<Json>();
    // Without tables a part takes effect at once, so an empty one first finds the node's release.
    if (parts.empty() || backup_.tables.empty()) parts.insert(parts.begin(), Json::array());
    for (const Json& users : parts) {
      const Json body = {{"users", users}, {"creators", owners_}};
      const Json reply = client_->change("POST", path, body);
      // It would give back rights that have been taken away.
      if (has_users() && !reply.contains("warnings")) {
        throw Error(ErrorCode::kInvalidInput,
                    "a node has an older release than this command, so nothing was restored; "
                    "upgrade it, or give --address of one that has been upgraded");
      }
      added += reply.at("added").get<uint64_t>();
      for (const Json& warning : reply.value("warnings", Json::array())) {
        warnings_.push_back(text_of(warning));
      }
    }
    return added;
  }

  // The load of the pages from `first` on, and how far it has got. One that was abandoned has a
  // successor.
  std::pair<uint64_t, Json> find_load(const Json& made, size_t first) {
    for (uint64_t load = checksum(to_text(made.at("id")), first) | 1; true; load += 2) {
      Json progress = client_->get(path_of(made, fmt::format("load?load={}", load)));
      if (progress.at("state") != "abandoned") return {load, std::move(progress)};
    }
  }

  // Nobody sees a draft, so it may take its records in several loads. Each must follow the last
  // directly, or a second run beside this one could put an older layer over a newer one.
  void load_table(const SavedTable& table, const Json& made) {
    const Json cuts = thin_cuts(table.description.at("cuts"));
    const std::vector<std::vector<PageToLoad>> loads = divide_into_loads(table, cuts);
    std::vector<size_t> firsts{0};  // Each load's first page, and then their total.
    for (const std::vector<PageToLoad>& pages : loads) {
      firsts.push_back(firsts.back() + pages.size());
    }
    uint64_t last_commit = client_->get("/v1/snapshot").at("snapshot");
    size_t next = 0;
    for (size_t later = 1; later < loads.size(); ++later) {
      if (find_load(made, firsts[later]).second.at("state") != "new") next = later;
    }
    if (made.at("ranges") == 1) client_->post(path_of(made, "cut"), {{"cuts", cuts}});
    ProgressLine line;
    for (; next < loads.size(); ++next) {
      const size_t first = firsts[next];
      const auto [load, progress] = find_load(made, first);
      last_commit = std::max(last_commit, progress.value("snapshot", uint64_t{0}));
      if (progress.at("state") == "committed") continue;
      // Pages that are split get their numbers as they are sent, so such a load begins anew.
      const bool splits = is_format_1_ || loads[next].front().exceeds_a_request();
      const auto staged =
          splits ? std::set<size_t>() : progress.at("pages").get<std::set<size_t>>();
      std::atomic<size_t> count = staged.size();
      const auto stage = [&](ApiClient& client, size_t number) {
        Interruption::check();
        if (staged.contains(number)) return;
        const PageToLoad& page = loads[next][number];
        stage_page(client, table, page, splits, [&](std::string_view action) {
          return path_of(made, fmt::format("{}?load={}&page={}&deletes={}", action, load,
                                           splits ? count++ : number, page.deletes));
        });
        if (!splits) ++count;
      };
      workers_->run(loads[next].size(), stage, [&] {
        line.show(
            "restoring " + text_of(made.at("name")),
            std::min(1.0, static_cast<double>(first + count) / static_cast<double>(firsts.back())));
      });
      const std::string commit =
          fmt::format("commit?load={}&pages={}&first_after={}", load, count.load(), last_commit);
      last_commit = client_->change("POST", path_of(made, commit)).at("snapshot");
    }
  }

  void stage_page(ApiClient& client, const SavedTable& table, const PageToLoad& page, bool splits,
                  const std::function<std::string(std::string_view action)>& path_for) {
    const BackupPlace& place = repository_.place();
    const auto through_client = [&](Uplink& link) {
      Result<Bytes> bytes =
          capture([&] { return read_file(repository_.store(), place, *page.file); });
      if (!bytes && bytes.error().code() == ErrorCode::kCorrupt) {
        throw Error(ErrorCode::kInvalidInput, "{}, so nothing was restored", bytes.error().what());
      }
      const auto send = [&](const Bytes& each, bool is_update) {
        link.send(client, path_for("import") + (is_update ? "&update=true" : ""), each,
                  kBackupPageType);
      };
      if (splits) {
        split_page(table.schema(), *bytes, send);
      } else {
        send(*bytes, /*is_update=*/false);
      }
      return Json();
    };
    if (splits) {
      workers_->transfer_here(through_client);
      return;
    }
    const Json body = {
        {"place", place}, {"file", *page.file}, {"near", key_token(page.layer->keys.begin)}};
    workers_->transfer(client, path_for("restore-page"), body, through_client);
  }

  const BackupOptions& options_;
  Repository repository_;
  BackupListing backup_;
  Json owners_;
  bool has_all_tables_ = true;
  std::vector<std::string> warnings_;  // About users.
  bool is_format_1_ = false;  // Its pages get their numbers as they are sent, so it cannot go on.
  uint64_t draft_number_ = secure_random_number();
  std::unique_ptr<ApiClient> client_;
  std::optional<TransferWorkers> workers_;
};

}  // namespace

void restore(const Target& target, const BackupOptions& options) {
  Restore(target, options).run();
}

}  // namespace chunkwise
