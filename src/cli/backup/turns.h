// Keeps the catalog safe on a server that ignores the conditions of a put, where a late one may
// overwrite it. Each writer claims a turn, and puts every catalog into a file of that turn first.
//
// Invariant: once `record` has returned, every later turn starts from that catalog or a newer one.
// For a writer looks for later turns after its put, and reads earlier ones after its claim.
#pragma once

#include "server/backup/object_store.h"

namespace chunkwise {

// Finds out by puts that must fail.
bool honours_conditions(ObjectStore& store);

class CatalogTurns {
 public:
  struct Copy {
    std::string name;
    Bytes bytes;
  };

  explicit CatalogTurns(ObjectStore& store) : store_(store) {}

  // 0 if none has been claimed.
  uint64_t last() const;
  std::optional<Copy> newest_copy() const;

  void claim(uint64_t turn);
  bool has_claimed() const { return !prefix_.empty(); }
  // False if a later turn has been claimed, which may or may not start from this catalog.
  bool record(std::string_view catalog);
  // Goes on in a new file, which no late put of this turn can overwrite.
  void start_file() { ++step_; }
  // Only after `record` has succeeded.
  void remove_earlier_files();

 private:
  ObjectStore::Entries files() const;
  std::string own_file() const;

  ObjectStore& store_;
  std::string prefix_;
  uint64_t step_ = 0;
};

}  // namespace chunkwise
