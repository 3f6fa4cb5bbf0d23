// Every version of every record that the benchmark's table has had, made again from the seed and
// the acknowledgements. The table is made a page at a time, so memory follows the writes.
// Thread-safe.
#pragma once

#include <functional>
#include <vector>

#include "generator/txns.h"

namespace chunkwise::answers {

// The columns that the jobs read. Short texts are held as numbers; see `short_text`.
struct Txn {
  int64_t ts = 0;
  int64_t txn_id = 0;
  double amount_usd = 0;
  uint32_t account = 0;
  uint32_t counterparty = 0;
  uint32_t merchant = 0;
  uint32_t mcc = 0;
  uint32_t country = 0;
  uint32_t channel = 0;
  uint32_t since = 0;           // It is in this snapshot,
  uint32_t until = UINT32_MAX;  // and in all before this one.
  uint32_t version = 0;         // Rises with each write of the key's one writer.
  bool declined = false;
  bool has_device = false;
};

// Up to four characters, as one number.
uint32_t short_text(std::string_view text);
std::string text_of(uint32_t number);

// Calls `work` with each number below `count`, on all cores.
void in_parallel(size_t count, const std::function<void(size_t)>& work);

struct Writer {
  Txns::Traffic traffic;
  std::vector<uint32_t> snapshots;  // Of its acknowledged batches, in order.
};

class Snapshots {
 public:
  Snapshots(const Txns& table, uint64_t records, const std::vector<Writer>& writers);

  size_t pages() const { return written_.size(); }
  // In key order, as are the pages.
  std::vector<Txn> page(size_t number) const;

 private:
  std::vector<Txn> loaded(uint64_t begin, uint64_t end) const;

  const Txns& table_;
  uint64_t records_;
  std::vector<std::vector<Txn>> written_;  // By page; in key order, and then oldest first.
};

}  // namespace chunkwise::answers
