// What a head has kept back of the results that it sent on, so that it can divide the next round's
// seeds among its pieces. Losing any of it costs that job a round. For the node's thread only.
#pragma once

#include <list>

#include "jobs/context.h"

namespace chunkwise::jobs {

class WithheldResults {
 public:
  explicit WithheldResults(Context& context) : context_(context) {}

  // Whether the details of so many bytes of results are likely to last until the next round.
  bool has_room_for(uint64_t bytes) const;
  void keep(const Order& order, std::vector<Withheld> withheld);

  // Replaces each of the order's seeds that is for withheld results by one for each of them.
  Task<> divide_seeds(Order& order);

 private:
  struct Entry {
    JobId job;
    uint64_t code = 0;
    Key begin;
    Bytes details;
    Time kept;
  };

  uint64_t capacity() const;

  Context& context_;
  std::list<Entry> entries_;  // Oldest first.
  uint64_t bytes_ = 0;
};

}  // namespace chunkwise::jobs
