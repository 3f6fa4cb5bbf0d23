#include "server/backup/layer.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <regex>

#include "base/checksum.h"
#include "io/random.h"
#include "io/real/credentials.h"

namespace chunkwise {
namespace {

void write_keys(Json& json, const KeyInterval& keys) {
  json["from"] = key_token(keys.begin);
  json["before"] = key_token(keys.end.value_or(Key{}));
}

KeyInterval read_keys(const Json& json) {
  KeyInterval keys{parse_key_token(json.at("from")), parse_key_token(json.at("before"))};
  if (keys.end == Key{}) keys.end.reset();
  return keys;
}

}  // namespace

uint64_t BackupLayer::entries() const {
  uint64_t count = 0;
  for (const auto* list : {&pages, &deletions}) {
    for (const BackupFile& file : *list) {
      count += file.records;
    }
  }
  return count;
}

std::vector<BackupFile> BackupLayer::files() const {
  std::vector<BackupFile> all = pages;
  all.insert(all.end(), digests.begin(), digests.end());
  all.insert(all.end(), deletions.begin(), deletions.end());
  return all;
}

std::string file_prefix(uint64_t backup) {
  return fmt::format("{}-", backup);
}

bool is_backup_file(const std::string& name) {
  static const std::regex pattern(R"(\d{1,20}-[0-9a-f]{24}\.(zst|keys|list)(\.partial~)?)");
  return std::regex_match(name, pattern);
}

BackupFile write_file(ObjectStore& store, uint64_t backup, std::string_view suffix,
                      std::string_view bytes, uint64_t records) {
  BackupFile file{fmt::format("{}{:016x}{:08x}.{}", file_prefix(backup), secure_random_number(),
                              secure_random_number() >> 32, suffix),
                  checksum(bytes), bytes.size(), records};
  store.put(file.name, bytes);
  return file;
}

Bytes read_file(ObjectStore& store, const BackupPlace& place, const BackupFile& file) {
  auto read = capture([&] { return store.get(file.name); });
  // That is how a bad sector shows.
  if (!read && read.error().code() == ErrorCode::kDiskFailure)
    throw Error(ErrorCode::kCorrupt, "{}", read.error().what());
  std::optional<ObjectStore::Object> found = read.take();
  if (found && checksum(found->bytes) == file.checksum) return std::move(found->bytes);
  throw Error(ErrorCode::kCorrupt, "{} is {}", place.path_of(file.name),
              found ? "damaged" : "missing");
}

bool is_sound(ObjectStore& store, const BackupPlace& place, const BackupFile& file) {
  Result<Bytes> bytes = capture([&] { return read_file(store, place, file); });
  if (!bytes && bytes.error().code() != ErrorCode::kCorrupt) bytes.take();
  return bytes.ok();
}

std::string key_token(const Key& key) {
  return absl::WebSafeBase64Escape(key.bytes);
}

Key parse_key_token(const std::string& token) {
  Key key;
  if (!absl::WebSafeBase64Unescape(token, &key.bytes) || key.bytes.size() > 2 * kMaxKeyBytes) {
    throw Error(ErrorCode::kInvalidInput, "a key must be as the backup gave it");
  }
  return key;
}

std::string checksum_text(uint64_t checksum) {
  return fmt::format("{:016x}", checksum);
}

void to_json(Json& json, const BackupPlace& place) {
  const S3Access& access = place.access;
  json = {{"url", place.url},
          {"endpoint", access.endpoint},
          {"region", access.region},
          {"key_id", access.key_id},
          {"secret", access.secret},
          {"session_token", access.session_token},
          {"authorities", access.authorities},
          {"key", place.key}};
}

void from_json(const Json& json, BackupPlace& place) {
  place = {
      json.at("url"),
      {json.value("endpoint", ""), json.value("region", ""), json.value("key_id", ""),
       json.value("secret", ""), json.value("session_token", ""), json.value("authorities", "")},
      json.value("key", "")};
}

void to_json(Json& json, const BackupFile& file) {
  json = Json::array({file.name, checksum_text(file.checksum), file.bytes, file.records});
}

void from_json(const Json& json, BackupFile& file) {
  file = {json.at(0), 0, json.at(2), json.at(3)};
  if (!is_backup_file(file.name) ||
      !absl::SimpleHexAtoi(json.at(1).get<std::string>(), &file.checksum)) {
    throw Error(ErrorCode::kInvalidInput, "a file must be as the backup lists it");
  }
}

void to_json(Json& json, const BackupLayer& layer) {
  json = {{"backup", layer.backup},
          {"pages", layer.pages},
          {"digests", layer.digests},
          {"deletions", layer.deletions},
          {"live", layer.live}};
  write_keys(json, layer.keys);
}

void from_json(const Json& json, BackupLayer& layer) {
  layer = {.backup = json.at("backup"), .keys = read_keys(json), .live = json.at("live")};
  json.at("pages").get_to(layer.pages);
  json.at("digests").get_to(layer.digests);
  json.at("deletions").get_to(layer.deletions);
}

void to_json(Json& json, const LayerOrder& order) {
  json = {{"place", order.place},
          {"backup", order.backup},
          {"writer", order.writer},
          {"columns", order.columns},
          {"below", order.below}};
  write_keys(json, order.keys);
}

void from_json(const Json& json, LayerOrder& order) {
  order = {json.at("place").get<BackupPlace>(), json.at("backup"), json.at("writer"),
           read_keys(json), json.at("columns")};
  json.at("below").get_to(order.below);
}

void to_json(Json& json, const SavedLayer& saved) {
  json = {{"layer", saved.layer}, {"records", saved.records}, {"live", saved.live}};
  if (saved.damaged) json["damaged"] = *saved.damaged;
}

void from_json(const Json& json, SavedLayer& saved) {
  saved = {json.at("layer").get<BackupLayer>(), json.at("records")};
  json.at("live").get_to(saved.live);
  if (json.contains("damaged")) saved.damaged = json.at("damaged").get<uint64_t>();
}

}  // namespace chunkwise
