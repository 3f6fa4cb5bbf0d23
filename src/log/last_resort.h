// What a member that waits says about giving up. A pure function.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <span>
#include <string>

#include "io/network.h"

namespace chunkwise::raft {

// `silent` are the nodes that may have more of the log. While there is one, a plain cut explains
// the wait, and giving up would lose writes that are safe.
inline std::string last_resort(std::span<const Address> silent) {
  if (silent.empty()) {
    return "Put a newer disk back. If none can be had, `chunkwise trust-disks --accept-loss` goes "
           "on with these, and may lose acknowledged writes";
  }
  return fmt::format(
      "Start {}, or restore the network. Nothing need be lost, so do not use `trust-disks` unless "
      "their disks are gone for good",
      fmt::join(silent, ", "));
}

}  // namespace chunkwise::raft
