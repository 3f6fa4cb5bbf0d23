// What a member keeps across a restart: a file in its folder and a mark outside it. Plain values.
#pragma once

#include "log/entry.h"
#include "log/status.h"

namespace chunkwise::raft {

struct HardState {
  ClusterId cluster;
  Address address;
  Incarnation incarnation;
  Standing standing = Standing::kBlank;
  Term term;
  Address vote;
  // While it recovers: where a mark says that its log once ended, or where the best log ended
  // when it was trusted. It votes as if its own did.
  Position floor;
  CW_FIELDS(cluster, address, incarnation, standing, term, vote, floor)
};

// Orders the writes of one incarnation. Positions cannot, since a log can be cut short.
struct Serial {
  uint64_t run = 0;  // Counts the member's starts.
  uint64_t count = 0;

  auto operator<=>(const Serial&) const = default;
  CW_FIELDS(run, count)
};

// One frame of the file, and one sync.
struct Write {
  Serial serial;
  HardState state;
  std::optional<Snapshot> snapshot;  // If set, this write replaces the whole file.
  std::vector<Entry> entries;        // They replace any from the same epochs onward.
  CW_FIELDS(serial, state, snapshot, entries)
};

// Describes the last write that was synced. It is stored before anybody hears of that write.
struct Mark {
  Serial serial;
  HardState state;
  Position last;
  uint64_t runs = 0;  // No write has had a greater run, even one that never finished.
  CW_FIELDS(serial, state, last, runs)
};

// See landmark.h.
struct StoredLandmark {
  ClusterId cluster;
  Stamp stamp;
  std::vector<Address> voters;
  // Version 1 ends here.
  bool seeded = false;   // The node had seeds, so others may have joined it since.
  bool trusted = false;  // An operator has accepted that its log may lack what others have seen.
  CW_FIELDS(cluster, stamp, voters, seeded, trusted)
};

}  // namespace chunkwise::raft
