// Lets neighbouring loops and reductions over one source share a scan. The *members* stay where
// they are, and one more loop, in front of the first, does the work of them all:
//
//   n = sum(t.fee for t in txns)           if <may scan>(7) and <scan with>(7, names, sum, max):
//   top = max(t.usd for t in txns)             <total> = 0; <found> = False; ...
//                                              for <record> in txns: ...
//                                          n = <total> if <is current>(7) else sum(t.fee for ...)
//
// The source only shows that members use none of each other's names. The rest is checked as the job
// runs (hooks/shared_scan.h), and where that fails the members run as they were written.
#pragma once

#include "frontend/source/syntax.h"

namespace chunkwise {

inline constexpr const char* kMayScan = "<may scan>";
inline constexpr const char* kScanWith = "<scan with>";
inline constexpr const char* kWasScanned = "<was scanned>";
inline constexpr const char* kIsCurrent = "<is current>";
inline constexpr const char* kSharedRecord = "<record>";
// A list whose name begins so is read only by math.fsum.
inline constexpr std::string_view kExactAddends = "<addends";

// Changes the ast objects of the functions that nothing in the tree names, as the job's own is.
// True if it has, so that the tree must be converted again.
bool share_scans(const SyntaxTree& tree, const std::unordered_map<PyObject*, const Node*>& origins);

}  // namespace chunkwise
