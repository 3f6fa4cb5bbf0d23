// Which builds can share a cluster, and in which form they write; see docs/formats.md.
//
// A release that changes or adds a message of the store, a log command or a stored format raises
// kProtocol. Until an operator finishes the upgrade, the older protocol stays in force: nothing new
// is sent or stored, so that the older build can come back. Thread-safe.
#pragma once

#include <cstdint>

namespace chunkwise {

// The newest that this build speaks, and the oldest. Both are in release.cpp.
extern const uint32_t kProtocol;
extern const uint32_t kOldestProtocol;

// In force until some upgrade has been finished. No earlier one can share a cluster with another.
inline constexpr uint32_t kFirstRollingProtocol = 6;
inline constexpr uint32_t kProtocolOf07 = 7;

// What a struct's `archive.format()` is under that protocol.
constexpr uint32_t format_of_protocol(uint32_t protocol) {
  return protocol - 1;
}

// As far as this process knows. It only rises.
uint32_t protocol_in_force();
// Whatever was written under a protocol shows that it is in force. So no process writes a field
// that it has read in a form that lacks it. Throws kInvalidInput if this build is too old.
void note_protocol_in_force(uint32_t protocol);

}  // namespace chunkwise
