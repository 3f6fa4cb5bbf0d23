// A table in a backup is a stack of layers. Each has records and deleted keys from one interval,
// and of two layers with one key the later counts. Plain values.
#pragma once

#include "base/key.h"
#include "server/api/json.h"
#include "server/backup/object_store.h"

namespace chunkwise {

// It is written once, under a name that is drawn at random.
struct BackupFile {
  std::string name;
  uint64_t checksum = 0;
  uint64_t bytes = 0;
  uint64_t records = 0;

  CW_FIELDS(name, checksum, bytes, records)
};

struct BackupLayer {
  uint64_t backup = 0;  // The number of the one that wrote it.
  KeyInterval keys;
  // Each list is in key order.
  std::vector<BackupFile> pages;
  std::vector<BackupFile> digests;  // For each page, its keys and a hash of each record.
  std::vector<BackupFile> deletions;
  uint64_t live = 0;  // Of its entries, those that make a difference to the stack.

  uint64_t entries() const;
  std::vector<BackupFile> files() const;
  CW_FIELDS(backup, keys, pages, digests, deletions, live)
};

// Asks for the layer that, on top of `below`, gives exactly the table's records in `keys`. Any
// layers will do as `below`, so which ones to keep is only a matter of cost.
struct LayerOrder {
  BackupPlace place;
  uint64_t backup = 0;
  std::string writer;  // As in the place's catalog.
  KeyInterval keys;
  uint64_t columns = 0;  // Those that were added since the backup began are left out.
  // Their digests and deletions are compared with. Any pages that they list are only checked.
  std::vector<BackupLayer> below;

  CW_FIELDS(place, backup, writer, keys, columns, below)
};

struct SavedLayer {
  BackupLayer layer;
  uint64_t records = 0;             // That the table has in those keys.
  std::vector<uint64_t> live;       // Of each layer below, in those keys.
  std::optional<uint64_t> damaged;  // A layer below that could not be read. Nothing else counts.

  CW_FIELDS(layer, records, live, damaged)
};

// What the names of a backup's files start with.
std::string file_prefix(uint64_t backup);
bool is_backup_file(const std::string& name);
BackupFile write_file(ObjectStore& store, uint64_t backup, std::string_view suffix,
                      std::string_view bytes, uint64_t records = 0);
// Throws kCorrupt, saying that the file is missing, damaged or unreadable.
Bytes read_file(ObjectStore& store, const BackupPlace& place, const BackupFile& file);
// Reads all of it. False where `read_file` throws kCorrupt.
bool is_sound(ObjectStore& store, const BackupPlace& place, const BackupFile& file);

std::string key_token(const Key& key);
// Throws kInvalidInput.
Key parse_key_token(const std::string& token);
std::string checksum_text(uint64_t checksum);

void to_json(Json& json, const BackupPlace& place);
void from_json(const Json& json, BackupPlace& place);
void to_json(Json& json, const BackupFile& file);
void from_json(const Json& json, BackupFile& file);
void to_json(Json& json, const BackupLayer& layer);
void from_json(const Json& json, BackupLayer& layer);
void to_json(Json& json, const LayerOrder& order);
void from_json(const Json& json, LayerOrder& order);
void to_json(Json& json, const SavedLayer& saved);
void from_json(const Json& json, SavedLayer& saved);

}  // namespace chunkwise
