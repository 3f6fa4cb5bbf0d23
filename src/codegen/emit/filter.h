// The vector loops in front of the body. They read the body's own LLVM IR, and work on several rows
// at a time without a branch.
//
// The filter finds the rows on which the body can have no effect: every path that they may take is
// free of effects and leaves the carry as it was. The body still runs in full on the others, so the
// filter is free to pass too many.
//
// The gate is the filter without its dear tests. Where it passes few rows, the other loops see only
// those. The search is the filter without its wide columns too, for a job that looks for some
// value. Where it passes no row, they are not read.
//
// The tally loop does the same with the calls of most sinks counted as no effect. It writes down
// their words, for machine/sinks/tallies.h to deal with.
#pragma once

#include "codegen/emit/flow.h"

namespace chunkwise::codegen {

struct RowLoop {
  llvm::BasicBlock* head = nullptr;   // Its phis are the carry and the counters.
  llvm::BasicBlock* start = nullptr;  // Of the body.
  llvm::BasicBlock* latch = nullptr;
  std::vector<Wire> counters;  // The position, and the lengths of the lists of addends.
};

// Each puts its loop between the prologue and the body's. False, with nothing emitted, if it could
// spare the body no row.
bool emit_filter(Flow& f, const RowLoop& loop);
bool emit_tally_loop(Flow& f, const RowLoop& loop);
// These follow the filter, and are in the manifest if they were worth it.
void emit_gate(Flow& f, const RowLoop& loop);
void emit_search(Flow& f, const RowLoop& loop);
// The filter alone, with no body.
bool emit_scout_loop(Flow& f, const RowLoop& loop, uint32_t& lines);
// Without either, the body itself must prefetch what the next block needs.
void emit_body_prefetch(Flow& f, const RowLoop& loop, Wire position);

}  // namespace chunkwise::codegen
