// Encrypts a place's pages, keys and listings with AES-256-GCM. Its catalog, which has only their
// names, sizes, times and counts, stays plain. Thread-safe.
#pragma once

#include "server/backup/object_store.h"

namespace chunkwise {

// From whatever random bytes the operator keeps. It is in hex, as BackupPlace::key.
std::string derive_backup_key(std::string_view secret);
// Tells keys apart, and gives nothing of one away. Empty for no key.
std::string name_backup_key(const std::string& key);

// Sizes are those of the plain files. One that does not decrypt comes back empty, and so fails its
// checksum.
std::shared_ptr<ObjectStore> encrypt_store(std::shared_ptr<ObjectStore> plain, std::string key);

}  // namespace chunkwise
