// What travels between a driver and the pieces of its rounds.
//
// A piece's result is a list of *links*: stretches of keys, each with the carry that it started
// from, the carry that it ended with, and its part of the effect log. A pass is done when links
// chain from the loop's entry state to the end, each starting from the carry of the one before.
#pragma once

#include <cmath>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/key.h"
#include "runtime/engine.h"
#include "runtime/outputs.h"
#include "runtime/sealed_carry.h"

namespace chunkwise {

// How the Python that sent the job is unlike the cluster's.
struct ClientPython {
  uint32_t minor = 0;  // 0 for the cluster's own.
  // In what it takes to be private.
  bool differs_on_ipv4 = false;
  bool differs_on_ipv6 = false;
  bool differs_on_networks = false;
  std::vector<std::string> later_changes;  // Those of driver/guard/client_python.cpp that it has.

  bool operator==(const ClientPython&) const = default;
  CW_FIELDS(minor, differs_on_ipv4, differs_on_ipv6, differs_on_networks, later_changes)
};

// A piece of an ordered stream ends once it has made more calls than this, and leaves the rest of
// its keys unread.
struct PageLimit {
  uint64_t calls = 0;
  double calls_per_record = 0;
  bool keeps_calls = true;  // If not, it then leaves all of them unread.

  CW_FIELDS(calls, calls_per_record, keeps_calls)
};

struct RoundArguments {
  EngineInputs inputs;
  // A link whose float sums have fewer addends than both of these lists them, and needs no second
  // round.
  uint64_t min_summarised = 0;
  double min_summarised_per_record = INFINITY;

  Value decimal_context;  // The driver's, which the job may have changed.
  ClientPython client;
  std::vector<Output> outputs;
  uint64_t portion = 8192;  // Of calls that become rows together (runtime/row_stream.h).
  std::optional<PageLimit> page;
  bool is_relayed = false;

  CW_FIELDS(inputs, min_summarised, min_summarised_per_record, decimal_context, client, outputs,
            portion, page, is_relayed)
};

struct Checkpoint {
  Key at;
  uint64_t digest = 0;  // Of the carry there.

  CW_FIELDS(at, digest)
};

// What one piece of a relay may do. It ends early, and hands nothing on, at either limit.
struct Leg {
  uint64_t first_link = 0;  // The records after which it first measures the carry.
  uint64_t records = 0;
  uint64_t values = 0;  // In the carry.

  CW_FIELDS(first_link, records, values)
};

struct Seed {
  std::vector<Value> carry;
  Windows windows;  // Of the carry.
  // Every link is to have the windows that it ends with, and not only a lane's last.
  bool wants_windows = false;
  // The carry is a guess, so the piece leaves checkpoints from which a repair can rejoin it.
  bool guessed = false;
  // For a repair: it ends at the first of these where its carry seems to be the same.
  std::vector<Checkpoint> targets;
  // If the piece ends inside these keys, it makes the seed of the next.
  std::optional<KeyInterval> lane;
  std::optional<Leg> leg;
  std::optional<PageLimit> page;  // In place of the round's.
  // By sink, for the second round of a float sum: each group's rough sum so far, in the order
  // of the link's first calls.
  std::vector<std::vector<double>> starts;
  bool only_closes = false;  // The piece reads no record, and closes the carry's open group.

  CW_FIELDS(carry, windows, wants_windows, guessed, targets, lane, leg, page, starts, only_closes)
};

enum class LinkEnd : uint8_t {
  kOpen,
  kCheckpoint,  // Keep the next link apart from this one until its carry is confirmed.
  kClosed,      // It closes a group, so it counts even if it has no records.
  kStop,        // The driver must run the record at `stop`; nothing after it was read.
  kUnread,      // These keys were not run. A piece that skipped them has counted their records.
};

struct Link {
  KeyInterval interval;
  LinkEnd end = LinkEnd::kOpen;
  Key stop;
  uint64_t records = 0;
  uint64_t native_records = 0;
  Value first_key;  // The first record's leading key, if the program has per-key state.
  std::vector<Value> carry_in;
  std::vector<Value> carry_out;
  Windows windows;                    // Of `carry_out`, or none.
  std::vector<CallTable> calls;       // By sink.
  std::vector<WrittenRun> runs;       // The calls that became rows.
  uint64_t condensed = 1;             // How many links it stands for (runtime/rough_links.h).
  std::vector<std::string> warnings;  // Distinct ones that packages gave (cpython/package_calls.h).

  // An empty link hands on whatever carry it is given.
  bool empty() const { return records == 0 && end < LinkEnd::kClosed; }
  // Whether it still waits for the second round of a float sum.
  bool rough() const;

  CW_FIELDS(interval, end, stop, records, native_records, first_key, carry_in, carry_out, windows,
            calls, runs, condensed, warnings)
};

struct FoldFailure {
  SinkIndex sink = 0;
  std::string why;

  CW_FIELDS(sink, why)
};

// The body of a PartialResult.
struct Links {
  std::vector<Link> links;
  std::optional<FoldFailure> failure;
  Misfit misfit;  // With any sighting, there are no links.
  Bytes packed;   // If not empty, all the rest is in here, compressed. load_links() unpacks it.
  // Some link's stop owes nothing to a guess, so no later key is likely to be needed. It is encoded
  // last.
  bool stops = false;

  CW_FIELDS(links, failure, misfit, packed, stops)
};

inline constexpr size_t kMostPackedBytes = size_t{1} << 30;

// Throws kCorrupt unless the bytes are links of `program`.
Links load_links(std::string_view bytes, const Program& program);

// Whether `link` did what it would have done had it started from `carry`.
bool follows(const Program& program, std::span<const Value> carry, const Link& link);

bool has_open_group(const Program& program, std::span<const Value> carry);

// Whether some of the carry outlives a leading key.
bool carries_across_keys(const Program& program);

// Whether all of the carry is per-key state, and `link` began without any for its first key.
bool starts_afresh(const Program& program, const Link& link);

// One link for a chain of them, without any calls.
Link span_of(std::span<const Link> chain);

// One link for a chain of them, none rough. Throws FoldFailed and Misfit.
Link fuse(const Program& program, std::span<const SinkOptions> options, std::span<Link> chain);

}  // namespace chunkwise
