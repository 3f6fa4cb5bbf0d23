// A *sieve* is a scratch table with the few records of the job's table that lie within some bounds,
// and the columns that the job names. Later passes with the same bounds read it in the table's
// place, which is as right as skipping blocks is. For the driver's thread only.
#pragma once

#include <map>

#include "pass/narrowing.h"
#include "pass/scratch_link.h"

namespace chunkwise {

struct PassContext;

struct Sieve {
  ScratchLink::Ptr table;
  ColumnPlaces places;
  uint64_t left_out = 0;  // Records.
};

// Those of one job.
class Sieves {
 public:
  void count_pass(const Narrowing& narrowing);

  // Null if there is none with these columns, and making one is not likely to pay. It is, if the
  // pass `writes_rows` and others may follow it, or if several have had these bounds.
  const Sieve* find(const Narrowing& narrowing, std::vector<ColumnIndex> columns, bool writes_rows,
                    PassContext& context);

 private:
  struct Entry {
    int passes = 0;
    bool has_failed = false;
    Sieve sieve;
  };

  std::map<Bytes, Entry> entries_;  // By their bounds.
  int attempts_ = 0;
};

}  // namespace chunkwise
