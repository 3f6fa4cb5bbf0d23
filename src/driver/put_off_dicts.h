// Dicts that the job only goes through afterwards. The loop that builds them is skipped, and they
// get stand-ins. Each loop over one is then a single pass over the table, which does the work of
// both loops (analysis/groups/fusion.h). If the dicts turn out to be needed otherwise, or anything
// stops that pass, the job starts again without this. For the driver's thread only.
#pragma once

#include <memory>

#include "analysis/groups/fusion.h"
#include "driver/table_stream.h"
#include "frontend/lower/lower.h"

namespace chunkwise {

// What a loop over such a dict is lowered and run with.
class PutOffSource {
 public:
  virtual ~PutOffSource() = default;

  virtual EntrySource for_lowering() = 0;
  // Makes it a loop over the table.
  virtual void fuse_into(LiveLoop& reader) = 0;
  [[noreturn]] virtual void give_up() const = 0;
};

// None unless the loop could be put off. Those at the leading key always gain by it. Others gain
// only if they are too large for the driver.
std::optional<BuiltDicts> find_dicts_to_put_off(const Nest& nest, const LiveLoop& loop);

// Puts off the loop over `keys`, whose receipt has this index.
void put_off(const StreamContext& context, const LiveLoop& loop, BuiltDicts built,
             const KeySet& keys, size_t receipt);

}  // namespace chunkwise
