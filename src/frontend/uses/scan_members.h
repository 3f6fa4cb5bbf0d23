// Finds the loops and reductions that might share a scan (source/shared_scans.h).
#pragma once

#include "frontend/source/syntax.h"

namespace chunkwise {

enum class Reduction : uint8_t {
  kLoop,  // A for statement.
  kSum,
  kExactSum,
  kMean,
  kLeast,
  kGreatest,
  kAny,
  kAll,
  kLength,
  kDistinct,  // The length of a set.
  kCounter,
};

struct ScanMember {
  Reduction reduction = Reduction::kLoop;
  const Node* node = nullptr;       // The loop or the call.
  const Node* statement = nullptr;  // The one of the block that holds it.
  const Node* items = nullptr;      // What a call reduces: a comprehension, or the source's name.
  // The assignments before a loop that make its state afresh.
  std::vector<const Node*> preamble;
  std::vector<const Node*> callees;  // These must prove to be the library's.
  Names names;                       // All that it uses, but for a loop's temporaries.
  Names changes;                     // Of those.
  Names temporaries;
};

struct SharedScan {
  std::string source;
  std::vector<ScanMember> members;  // Two or more, in order.
};

std::vector<SharedScan> find_shared_scans(const Node& function);

}  // namespace chunkwise
