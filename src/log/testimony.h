// What the other nodes know of the log, asked by a member that cannot vouch for its disk. It stands
// in for the mark that a reboot erased. Plain values.
#pragma once

#include <algorithm>

#include "log/entry.h"

namespace chunkwise::raft {

struct Testimony {
  Term term;
  Position last;    // Where a log ends, or once ended. That may never have been committed.
  Epoch committed;  // Known to be committed.
  bool behind_mark = false;
  std::vector<Address> seats;  // The voters and learners where its log ends.
  Address witness;             // By its own name for itself.
  std::string machine;

  // As from an empty folder, which may have held anything.
  bool is_blank() const { return !last.epoch && !committed; }

  void add(const Testimony& other) {
    term = std::max(term, other.term);
    last = std::max(last, other.last);
    committed = std::max(committed, other.committed);
  }
  CW_FIELDS(term, last, committed, behind_mark, seats, witness, machine)
};

}  // namespace chunkwise::raft
