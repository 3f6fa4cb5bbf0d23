// Spares a loop that runs in the driver the records for which it would do nothing. Pieces run its
// guards and pick the others. The loop's own code may do anything, so what the guards have read is
// watched, and the picks count only while that stays as it was. For the driver's thread only.
#pragma once

#include <set>

#include "driver/table_stream.h"
#include "frontend/lower/change_watch.h"

namespace chunkwise {

// For one reading of the table.
class Picker {
 public:
  explicit Picker(const StreamContext& context) : context_(context) {}

  // How many records to read in order first, since the loop might need no more. Zero after once.
  uint64_t take_trial(const Nest& nest);

  // Null if the loop must see all the records in `keys`. They last until finish().
  Picks* pick(const Nest& nest, const KeySet& keys, const std::function<PassReceipt&()>& receipt);
  const Picks& picks() const { return *picks_; }

  // To be asked before each record of the last picks is given out, and before their end.
  bool are_current();
  // The loop has had the last of them that it will get.
  void finish();

 private:
  const StreamContext& context_;
  std::unique_ptr<Picks> picks_;
  std::optional<ChangeWatch> watch_;
  std::set<Place> changing_;  // Guards on these have proved of no use.
  int passes_left_ = 8;
  bool has_had_trial_ = false;
};

}  // namespace chunkwise
