// What a member that waits says about giving up. Pure functions.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <span>
#include <string>

#include "io/network.h"

namespace chunkwise::raft {

inline constexpr std::string_view kNoLogLeft =
    "this member has no log, so it can only follow one that has. If none has, make new credentials "
    "with `chunkwise init`, create a new cluster with them, and restore a backup";

inline constexpr std::string_view kNoMemberHasALog =
    "No member has a log any more. Make new credentials with `chunkwise init`, create a new "
    "cluster with them, and restore a backup";

inline std::string learner_can_take_over(const Address& learner) {
  return fmt::format(
      "Only if the voter is running and has lost its disk, `trust-disks` goes on from the copy of "
      "the log on {}",
      learner);
}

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
