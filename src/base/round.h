// The seam between the store and the code splitter. A driver asks for rounds; the store covers the
// keys with pieces and brings back partial results that tile them. To the store, programs, seeds
// and results are only bytes.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/costs.h"
#include "base/fields.h"
#include "base/key.h"
#include "base/record_batch.h"
#include "base/scratch.h"

namespace chunkwise {

// What every piece of a round runs.
struct PieceCode {
  Bytes program;    // The same for every run of a loop, so a key for caches.
  Bytes arguments;  // This round's live values and options.
  std::vector<ColumnIndex> columns;

  CW_FIELDS(program, arguments, columns)
};

// Records with `column` outside [low, high] have no effect, so blocks of them may be skipped.
// The bounds are encoded as a key of that one column would be. None is outside any bounds.
struct ColumnBounds {
  ColumnIndex column = 0;
  std::optional<Key> low;
  std::optional<Key> high;

  CW_FIELDS(column, low, high)
};

struct RoundRequest {
  PieceCode code;
  KeySet keys;
  std::vector<ColumnBounds> bounds;
  // A piece begins at each of these keys and is handed its seed.
  std::map<Key, Bytes> seeds;
  // Cut only at seeds and where the layout forces it.
  bool keep_cuts = false;
  // Merge neighbouring results on the way back. Otherwise each piece's result arrives by itself.
  bool merge = true;
  // In key order, and they hold all of `keys`. No piece or merged result has parts of two.
  std::vector<KeyInterval> runs = {KeyInterval{}};
  // A piece without a seed waits for the result before it, and takes that one's `next_seed`. If
  // there is none, the keys up to the next seed are not run, and have an empty body.
  bool relay = false;
  Source source;

  CW_FIELDS(code, keys, bounds, seeds, keep_cuts, merge, runs, relay, source)
};

struct Piece {
  KeyInterval interval;
  KeySet keys;  // The round's keys inside `interval`.
  std::optional<Bytes> seed;

  CW_FIELDS(interval, keys, seed)
};

struct PartialResult {
  KeyInterval interval;
  uint64_t records = 0;  // Read.
  Bytes body;
  std::optional<Bytes> next_seed;
  Costs costs;

  CW_FIELDS(interval, records, body, next_seed, costs)
};

// What a merged result leaves out, and only the dividing of a later seed for `keys` needs.
struct Withheld {
  KeyInterval keys;
  Bytes details;
};

struct PlacedSeed {
  KeyInterval keys;
  Bytes seed;
};

struct RoundStatistics {
  uint64_t pieces = 0;
  uint64_t dropped = 0;                    // Results for keys that were already covered.
  std::vector<uint32_t> nodes;             // That ran an accepted piece; sorted.
  std::map<std::string, uint64_t> chunks;  // The cover, by size: "block", "segment", "range", ...
  double plan_seconds = 0;
  double compile_seconds = 0;
  std::string not_native;  // Why the program did not compile; empty if it did.
  Costs costs;

  CW_FIELDS(pieces, dropped, nodes, chunks, plan_seconds, compile_seconds, not_native, costs)
};

struct RoundResult {
  // In key order and disjoint. Gaps between them hold none of the round's keys.
  std::vector<PartialResult> partials;
  RoundStatistics statistics;
  uint64_t table_records = 0;  // A rough figure for the job's whole table.

  CW_FIELDS(partials, statistics, table_records)
};

struct PageRequest {
  KeySet keys;
  std::vector<ColumnIndex> columns;
  uint64_t max_records = 0;
  // The keys are many lookups of a few records each, so all their holders are asked at once.
  bool scattered = false;
  Source source;
  std::vector<ColumnBounds> bounds;  // Records outside them may be left out.
  // If not 0, a page of more bytes is not sent, and only its size is. Not for scattered keys.
  uint64_t room = 0;

  CW_FIELDS(keys, columns, max_records, scattered, source, bounds, room)
};

// Every record of the request's keys before `resume`. It may be empty and still not be the last.
struct Page {
  RecordBatch records;
  std::optional<Key> resume;  // None: there is no more.
  uint64_t room_needed = 0;   // If the next records were left out for want of room.

  CW_FIELDS(records, resume, room_needed)
};

// One table at one snapshot, as a driver sees it. Calls block, and throw Error.
class TableLink {
 public:
  virtual ~TableLink() = default;

  virtual const Schema& schema() const = 0;
  virtual RoundResult run_round(const RoundRequest& request) = 0;
  virtual Page read_page(const PageRequest& request) = 0;
  // About how many records it has; zero if that is not known.
  virtual uint64_t rough_size() const { return 0; }
  // A piece program's object for this machine. Empty if it does not compile.
  virtual Bytes machine_code(const Bytes& /*program*/) { return {}; }
  // Null if nothing can be kept in the cluster.
  virtual ScratchSpace* scratch() { return nullptr; }
};

}  // namespace chunkwise
