// The tables that a load or a restore makes. Nobody else sees them until they are published, and
// they are dropped if they never are. For one thread.
#pragma once

#include "server/api/client.h"

namespace chunkwise {

class TableDraft {
 public:
  explicit TableDraft(ApiClient& client) : client_(client) {}
  TableDraft(const TableDraft&) = delete;
  ~TableDraft();

  // Takes a table's "name", "columns" and "key", and returns its description.
  Json add(const Json& table);
  uint64_t number() const { return number_; }
  // Returns the acknowledgement, with its "snapshot".
  Json publish();

 private:
  ApiClient& client_;
  uint64_t number_ = secure_random_number();
  bool needs_discarding_ = false;
};

}  // namespace chunkwise
