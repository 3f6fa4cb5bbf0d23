// Where backups are kept: a folder, or a path in an S3 bucket. Its files are written whole and
// durably. Every call blocks, and any thread may make it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/fields.h"

namespace chunkwise {

inline constexpr std::string_view kS3Scheme = "s3://";
inline constexpr const char* kCatalogFile = "catalog.json";

// The command takes these from its environment. A node never uses any of its own.
struct S3Access {
  std::string endpoint;  // Empty for Amazon's.
  std::string region;
  std::string key_id;
  std::string secret;
  std::string session_token;
  std::string authorities;  // As PEM; empty for the system's.

  CW_FIELDS(endpoint, region, key_id, secret, session_token, authorities)
};

struct BackupPlace {
  std::string url;  // s3://BUCKET/PATH, or a folder's absolute path.
  S3Access access;
  std::string key;  // Empty unless its files are encrypted.

  bool is_folder() const { return !url.starts_with(kS3Scheme); }
  std::string path_of(const std::string& name) const { return url + "/" + name; }
  CW_FIELDS(url, access, key)
};

class ObjectStore {
 public:
  struct Object {
    Bytes bytes;
    std::string version;
  };
  struct Entry {
    uint64_t bytes = 0;
    bool is_archived = false;  // It can be removed, but not read.
    bool is_tiered = false;    // Only `is_in_archive_tier` can tell whether it is archived.
  };
  using Entries = std::map<std::string, Entry>;

  virtual ~ObjectStore() = default;

  virtual std::optional<Object> get(const std::string& name) = 0;
  virtual void put(const std::string& name, std::string_view bytes) = 0;
  // Only over this version, or with none only if there is no such file. It may return false
  // although an earlier attempt of the same call has succeeded. It first calls `check`, which may
  // throw.
  virtual bool put_if(const std::string& name, std::string_view bytes,
                      const std::optional<std::string>& version,
                      const std::function<void()>& check) = 0;
  // In a folder, makes every `put_if` fail that has begun its check and has not yet taken effect.
  // It needs no room.
  virtual void call_off_puts(const std::string& /*name*/) {}
  // It need not exist.
  virtual void remove(const std::string& name) = 0;
  // The files whose names start so.
  virtual Entries list(const std::string& prefix) = 0;
  virtual bool is_in_archive_tier(const std::string& /*name*/) { return false; }
};

// Throws kInvalidInput for a bad place. It touches nothing yet.
std::shared_ptr<ObjectStore> open_store(const BackupPlace& place);

}  // namespace chunkwise
