// What one backup holds. docs/formats.md has the formats. Plain values.
#pragma once

#include "server/backup/layer.h"

namespace chunkwise {

struct SavedTable {
  Json description;                 // As the cluster gave it, with its "cuts".
  std::vector<BackupLayer> layers;  // Oldest first.
  uint64_t records = 0;

  Schema schema() const;
};

struct BackupListing {
  uint64_t snapshot = 0;
  Json users = Json::array();
  std::map<std::string, SavedTable> tables;
};

Bytes encode_listing(const BackupListing& listing);
BackupListing decode_listing(std::string_view bytes);
// From the contents of its backup.json.
BackupListing listing_of_format_1(const Json& contents);

}  // namespace chunkwise
