#include "cli/backup/repository.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <fstream>

#include "base/checksum.h"
#include "cli/backup/workers.h"
#include "io/posix.h"
#include "server/backup/encrypted_store.h"

namespace chunkwise {
namespace {

constexpr int kFormat = 2;
// With a key or a tag. 0.5 refuses it, as it would add plain files, or drop the tags.
constexpr int kFormatOf06 = 3;
constexpr size_t kLeastKeyBytes = 32;
// It shows that the place has a finished backup, and tells earlier releases the format. It is a
// spare copy of the catalog.
constexpr const char* kMarkFile = "backup.json";
constexpr const char* kPermitPrefix = "catalog.json.permit-";
constexpr Duration kHeartbeat = 2s;
constexpr int kSilentHeartbeats = 4;
constexpr int kMostSwaps = 20;
constexpr size_t kRemovers = 16;
constexpr size_t kMostWriterBytes = 160;  // What naming a writer adds to the catalog.

std::string first_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    const char* value = std::getenv(name);
    if (value != nullptr && *value != '\0') return value;
  }
  return "";
}

// Machines may share a name.
std::string this_host() {
  utsname system{};
  uname(&system);
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return fmt::format("{} {} ", system.nodename, boot);
}

// Free bytes do not tell of a quota, or of a limit on the number of files, so it tries as well.
bool lacks_room_for_catalog(const BackupPlace& folder) {
  const std::string catalog = folder.path_of(kCatalogFile);
  const uint64_t bytes = std::filesystem::file_size(catalog) + kMostWriterBytes;
  if (std::filesystem::space(folder.url).available < bytes) return true;
  const std::string path = catalog + ".trial";
  const Descriptor trial(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  int error = errno;
  if (trial.get() >= 0) {
    unlink(path.c_str());
    error = posix_fallocate(trial.get(), 0, static_cast<off_t>(bytes));
  }
  return error == ENOSPC || error == EDQUOT;
}

Bytes seal(const Json& contents, int format) {
  return to_text({{"format", format},
                  {"checksum", checksum_text(checksum(to_text(contents)))},
                  {"contents", contents}});
}

Json unseal(const Bytes& text, const std::string& path, int format) {
  auto sealed = capture([&] { return parse_json(text); });
  const bool readable = sealed.ok() && sealed->is_object();
  if (readable && (*sealed)["format"] == kFormatOf06) (*sealed)["format"] = kFormat;
  if (readable && (*sealed)["format"] != format) {
    if ((*sealed)["format"] == kFormat) {
      throw Error(ErrorCode::kInvalidInput, "the {} beside {} is missing", kCatalogFile, path);
    }
    throw Error(ErrorCode::kInvalidInput, "the backup has format {}, and this build reads up to {}",
                to_text((*sealed)["format"]), kFormatOf06);
  }
  if (readable &&
      (*sealed)["checksum"] == checksum_text(checksum(to_text((*sealed)["contents"])))) {
    return (*sealed)["contents"];
  }
  throw Error(ErrorCode::kInvalidInput, "{} is damaged", path);
}

Json describe(const CatalogEntry& entry) {
  return {{"number", entry.number},
          {"time", entry.time},
          {"snapshot", entry.snapshot},
          {"has_all_tables", entry.has_all_tables},
          {"records", entry.records},
          {"added_bytes", entry.added_bytes},
          {"listing", entry.listing},
          {"tables_digest", entry.tables_digest},
          {"tag", entry.tag}};
}

CatalogEntry parse_entry(const Json& json) {
  return {json.at("number"),
          json.at("time"),
          json.at("snapshot"),
          json.at("has_all_tables"),
          json.at("records"),
          json.at("added_bytes"),
          json.at("listing").get<BackupFile>(),
          json.value("tables_digest", ""),
          json.value("tag", "")};
}

Bytes encode_catalog(const BackupCatalog& catalog) {
  Json backups = Json::array();
  for (const CatalogEntry& entry : catalog.backups) {
    backups.push_back(describe(entry));
  }
  Json contents = {{"backups", backups},
                   {"unfinished", catalog.unfinished ? describe(*catalog.unfinished) : Json()},
                   {"next_number", catalog.next_number},
                   {"writer", catalog.writer},
                   {"revision", catalog.revision}};
  if (!catalog.key_name.empty()) contents["key_name"] = catalog.key_name;
  const bool has_tags =
      !std::ranges::all_of(catalog.entries(), &std::string::empty, &CatalogEntry::tag);
  return seal(contents, has_tags || !catalog.key_name.empty() ? kFormatOf06 : kFormat);
}

BackupCatalog decode_catalog(const Bytes& text, const BackupPlace& place,
                             const std::string& name = kCatalogFile) {
  const Json json = unseal(text, place.path_of(name), kFormat);
  BackupCatalog catalog{.next_number = json.at("next_number"),
                        .writer = json.at("writer"),
                        .revision = json.at("revision"),
                        .key_name = json.value("key_name", "")};
  for (const Json& entry : json.at("backups")) {
    catalog.backups.push_back(parse_entry(entry));
  }
  if (!json.at("unfinished").is_null()) catalog.unfinished = parse_entry(json.at("unfinished"));
  return catalog;
}

void keep_files_of(const CatalogEntry& entry, const BackupListing& listing,
                   ObjectStore::Entries& unused) {
  unused.erase(entry.listing.name);
  for (const auto& [name, table] : listing.tables) {
    for (const BackupLayer& layer : table.layers) {
      for (const BackupFile& file : layer.files()) {
        unused.erase(file.name);
      }
    }
  }
}

std::string read_key(const std::string& file) {
  const std::optional<Bytes> text = posix::read_file(file);
  const std::string secret(absl::StripAsciiWhitespace(text.value_or("")));
  if (secret.size() >= kLeastKeyBytes) return derive_backup_key(secret);
  throw Error(ErrorCode::kInvalidInput, "the key file {} {}; make one with `openssl rand -hex 32`",
              file, text ? "has fewer than 32 characters" : "does not exist");
}

}  // namespace

BackupPlace find_place(const BackupOptions& options) {
  const std::string& name = options.place;
  BackupPlace place{name};
  if (options.key_file) place.key = read_key(*options.key_file);
  if (name.empty() || (place.is_folder() && name.find("://") != std::string::npos)) {
    throw Error(ErrorCode::kInvalidInput, "a backup's place is a folder, or s3://BUCKET/PATH");
  }
  if (place.is_folder()) place.url = std::filesystem::absolute(name);
  while (place.url.ends_with('/') && place.url != "/" && place.url != kS3Scheme) {
    place.url.pop_back();
  }
  if (place.is_folder()) return place;
  place.access = {first_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}),
                  first_variable({"AWS_REGION", "AWS_DEFAULT_REGION"}),
                  first_variable({"AWS_ACCESS_KEY_ID"}), first_variable({"AWS_SECRET_ACCESS_KEY"}),
                  first_variable({"AWS_SESSION_TOKEN"})};
  if (place.access.region.empty()) place.access.region = "us-east-1";
  if (const std::string bundle = first_variable({"AWS_CA_BUNDLE"}); !bundle.empty()) {
    const std::optional<Bytes> pem = posix::read_file(bundle);
    if (!pem) throw Error(ErrorCode::kInvalidInput, "AWS_CA_BUNDLE names no file: {}", bundle);
    place.access.authorities = *pem;
  }
  return place;
}

std::vector<CatalogEntry> BackupCatalog::entries() const {
  std::vector<CatalogEntry> all = backups;
  if (unfinished) all.push_back(*unfinished);
  return all;
}

Repository::~Repository() {
  if (heartbeat_.joinable()) {
    heartbeat_ = {};
    capture([&] {
      change_as_writer([](BackupCatalog& catalog) { catalog.writer.clear(); });
      if (turns_.has_claimed()) turns_.remove_earlier_files();
    });
  }
  if (!permit_.empty()) capture([&] { store_->remove(permit_); });
}

std::optional<BackupCatalog> Repository::read_catalog() const {
  const std::optional<ObjectStore::Object> found = store_->get(kCatalogFile);
  if (found) return or_newer_copy(decode_catalog(found->bytes, place_));
  return place_.is_folder() ? std::nullopt : or_newer_copy(std::nullopt);
}

std::optional<BackupCatalog> Repository::or_newer_copy(std::optional<BackupCatalog> catalog) const {
  const std::optional<CatalogTurns::Copy> found = turns_.newest_copy();
  if (!found) return catalog;
  BackupCatalog copy = decode_catalog(found->bytes, place_, found->name);
  if (catalog && catalog->revision >= copy.revision) return catalog;
  return copy;
}

std::optional<BackupListing> Repository::read_format_1() const {
  const std::optional<ObjectStore::Object> found = store_->get(kMarkFile);
  if (!found) return std::nullopt;
  return listing_of_format_1(unseal(found->bytes, place_.path_of(kMarkFile), 1));
}

void Repository::require_key(const BackupCatalog& catalog) const {
  if (catalog.key_name == name_backup_key(place_.key)) return;
  throw Error(ErrorCode::kInvalidInput, "the backups in {} are {}", place_.url,
              catalog.key_name.empty() ? "not encrypted; leave out --key-file, or name a new place"
              : place_.key.empty()     ? "encrypted; give their --key-file"
                                       : "encrypted with another key");
}

BackupListing Repository::read(const CatalogEntry& entry) const {
  return decode_listing(read_file(*store_, place_, entry.listing));
}

Error Repository::busy_error() const {
  return {ErrorCode::kInvalidInput,
          "another backup is writing to {}, or old ones are being removed; wait for that to end",
          place_.url};
}

Error Repository::taken_over_error() const {
  return {ErrorCode::kInvalidInput,
          "another command took {} over while this one was held up; run it again", place_.url};
}

void Repository::require_empty() const {
  for (const auto& [name, file] : store_->list("")) {
    if (name.starts_with(kCatalogFile)) continue;
    throw Error(ErrorCode::kInvalidInput,
                "{} is not empty, and has no backups that can be added to; name a new place",
                place_.url);
  }
}

void Repository::lock_folder() {
  if (folder_lock_) return;
  Descriptor lock = posix::open(place_.url, O_RDONLY | O_DIRECTORY);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) {
    folder_lock_ = std::move(lock);
  } else if (errno == EWOULDBLOCK) {
    throw busy_error();
  }
}

// One on this machine would have the folder's lock.
bool Repository::may_be_at_work(const std::string& writer) const {
  return !writer.empty() && !(folder_lock_ && writer.starts_with(this_host()));
}

void Repository::wait_out_writer(const BackupCatalog& seen) {
  if (!may_be_at_work(seen.writer) || silent_revision_ == seen.revision) return;
  for (int beat = 0; beat < kSilentHeartbeats; ++beat) {
    std::this_thread::sleep_for(kHeartbeat);
    if (read_catalog().value_or(seen).revision != seen.revision) return;
  }
  silent_revision_ = seen.revision;
}

uint64_t Repository::make_room(
    const std::function<std::set<uint64_t>(const BackupCatalog&)>& going) {
  const auto is_full = [&] { return lacks_room_for_catalog(place_); };
  if (!place_.is_folder() || !is_full()) return 0;
  lock_folder();
  const BackupCatalog seen = read_catalog().value();
  wait_out_writer(seen);
  if (read_catalog().value().revision != seen.revision) throw busy_error();
  ObjectStore::Entries leftovers = store_->list("");
  for (const auto& [permit, file] : store_->list(kPermitPrefix)) {
    store_->remove(permit);
  }
  store_->call_off_puts(kCatalogFile);
  const BackupCatalog catalog = read_catalog().value();
  const Result<> all_read = capture([&] {
    for (const CatalogEntry& entry : catalog.entries()) {
      keep_files_of(entry, read(entry), leftovers);
    }
  });
  // A writer of 0.4 needs no permit, so its files stay until the catalog has stopped it.
  const bool is_stopped =
      catalog.writer.empty() || catalog.writer.find(kPermitPrefix) != std::string::npos;
  uint64_t bytes = all_read && is_stopped ? remove_files(leftovers) : 0;
  if (!is_full()) return bytes;
  const std::set<uint64_t> numbers = going(catalog);
  const bool has_leftovers = all_read && std::ranges::any_of(leftovers, [](const auto& file) {
                               return is_backup_file(file.first);
                             });
  if (!numbers.empty() || (has_leftovers && !is_stopped)) store_->remove(kMarkFile);
  for (const CatalogEntry& entry : catalog.entries()) {
    if (!numbers.contains(entry.number) || !is_full()) continue;
    bytes += remove_files(store_->list(entry.listing.name));
  }
  return bytes;
}

BackupCatalog Repository::begin_writing(Work work) {
  ObjectStore::Entries old_permits;
  if (place_.is_folder()) {
    posix::make_folder(place_.url);
    lock_folder();
    old_permits = store_->list(kPermitPrefix);
  }
  const BackupCatalog seen = read_catalog().value_or(BackupCatalog{});
  seen.revision == 0 ? require_empty() : require_key(seen);
  wait_out_writer(seen);
  const std::string permit = kPermitPrefix + checksum_text(secure_random_number());
  writer_ = this_host() + permit;
  if (place_.is_folder() && work == Work::kBackup) {
    posix::open(place_.path_of(permit), O_WRONLY | O_CREAT);
    permit_ = permit;
  }
  const auto require_free = [&](const BackupCatalog& catalog) {
    const bool is_free = catalog.writer.empty() || catalog.revision == seen.revision;
    if (!is_free && catalog.writer != writer_) throw busy_error();
  };
  const uint64_t last_turn = turns_.last();
  if (last_turn > 0 || (!place_.is_folder() && !honours_conditions(*store_))) {
    require_free(read_catalog().value_or(seen));
    turns_.claim(last_turn + 1);
  }
  BackupCatalog taken = swap_catalog([&](BackupCatalog& catalog) {
    // A claim has stopped any earlier writer, so giving way now would fail both.
    if (!turns_.has_claimed()) require_free(catalog);
    if (catalog.revision == 0) catalog.key_name = name_backup_key(place_.key);
    require_key(catalog);
    catalog.writer = writer_;
  });
  for (const auto& [old, file] : old_permits) {
    store_->remove(old);
  }
  heartbeat_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex own;
    std::unique_lock lock(own);
    while (!std::condition_variable_any().wait_for(lock, stop, kHeartbeat,
                                                   [&] { return stop.stop_requested(); })) {
      capture([&] { change_as_writer([](BackupCatalog&) {}); });
    }
  });
  return taken;
}

BackupCatalog Repository::swap_catalog(const Change& change) {
  const std::lock_guard turn(changing_);
  const auto require_permit = [&] {
    if (!permit_.empty() && !store_->get(permit_)) throw taken_over_error();
  };
  for (int swaps = 0; swaps < kMostSwaps; ++swaps) {
    const std::optional<ObjectStore::Object> found = store_->get(kCatalogFile);
    BackupCatalog catalog = found ? decode_catalog(found->bytes, place_) : BackupCatalog{};
    if (turns_.has_claimed()) catalog = or_newer_copy(catalog).value();
    const size_t backups_before = catalog.backups.size();
    change(catalog);
    ++catalog.revision;
    if (turns_.has_claimed()) {
      if (catalog.backups.size() != backups_before) turns_.start_file();
      if (!turns_.record(encode_catalog(catalog))) throw taken_over_error();
    }
    const auto version = found ? std::optional(found->version) : std::nullopt;
    const Bytes bytes = encode_catalog(catalog);
    try {
      if (store_->put_if(kCatalogFile, bytes, version, require_permit)) return catalog;
    } catch (const Error& error) {
      // Turns need no conditions, and a server that lacks them may refuse a put that has one.
      const bool is_refused = !place_.is_folder() && error.code() == ErrorCode::kInvalidInput;
      if (!is_refused || !turns_.has_claimed()) throw;
      store_->put(kCatalogFile, bytes);
      return catalog;
    }
  }
  throw Error(ErrorCode::kUnavailable, "{} refuses every conditional write", place_.url);
}

BackupCatalog Repository::change_as_writer(const Change& change) {
  return swap_catalog([&](BackupCatalog& catalog) {
    if (catalog.writer != writer_) throw taken_over_error();
    change(catalog);
  });
}

void Repository::save_unfinished(CatalogEntry entry, const BackupListing& listing) {
  entry.listing = write_file(*store_, entry.number, "list", encode_listing(listing));
  std::optional<CatalogEntry> last;
  change_as_writer(
      [&](BackupCatalog& catalog) { last = std::exchange(catalog.unfinished, entry); });
  if (!last || last->listing.name == entry.listing.name) return;
  capture([&] { store_->remove(last->listing.name); });
}

// No other backup can have a file with this one's number. It needs no right to delete.
void Repository::finish(CatalogEntry entry, const BackupListing& listing) {
  entry.listing = write_file(*store_, entry.number, "list", encode_listing(listing));
  ObjectStore::Entries unused = store_->list(file_prefix(entry.number));
  const BackupCatalog after = change_as_writer([&](BackupCatalog& catalog) {
    if (catalog.next_number == entry.number) catalog.backups.push_back(entry);
    catalog.next_number = entry.number + 1;
    catalog.unfinished.reset();
  });
  store_->put(kMarkFile, encode_catalog(after));
  keep_files_of(entry, listing, unused);
  capture([&] { remove_files(unused); });
}

uint64_t Repository::remove(const std::set<uint64_t>& numbers) {
  const auto goes = [&](const CatalogEntry& entry) { return numbers.contains(entry.number); };
  ObjectStore::Entries unused = store_->list("");
  const BackupCatalog before = change_as_writer([](BackupCatalog&) {});
  for (const CatalogEntry& entry : before.entries()) {
    if (!goes(entry)) keep_files_of(entry, read(entry), unused);
  }
  const BackupCatalog after = change_as_writer([&](BackupCatalog& catalog) {
    std::erase_if(catalog.backups, goes);
    if (catalog.unfinished && goes(*catalog.unfinished)) catalog.unfinished.reset();
  });
  // The copy must not lead to files that are gone, but there may be no room for it until they are.
  const auto put_copy = [&] { store_->put(kMarkFile, encode_catalog(after)); };
  if (!after.backups.empty() && capture(put_copy)) return remove_files(unused);
  store_->remove(kMarkFile);
  const uint64_t bytes = remove_files(unused);
  if (!after.backups.empty()) put_copy();
  return bytes;
}

uint64_t Repository::remove_files(const ObjectStore::Entries& files) const {
  std::vector<std::string> names;
  uint64_t bytes = 0;
  for (const auto& [name, file] : files) {
    if (!is_backup_file(name)) continue;
    names.push_back(name);
    bytes += file.bytes;
  }
  in_parallel(kRemovers, names.size(),
              [&](size_t /*thread*/, size_t number) { store_->remove(names[number]); });
  return bytes;
}

}  // namespace chunkwise
