// The one table of errors. A code is stable: it crosses the wire and names the client's exception.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace chunkwise {

enum class ErrorCode : uint8_t {
  // Clients see these.
  kRefused = 1,
  kInvalidInput = 2,
  kUnavailable = 3,  // Nothing was written.
  kOutcomeUnknown = 4,
  kSnapshotExpired = 5,
  kLimitExceeded = 6,
  kDenied = 7,
  kInternal = 8,
  kCancelled = 9,
  // A job's scratch tables are gone with a node. The driver's node starts the job again.
  kScratchLost = 16,
  // A job needs more memory than it may have. Its node may start it again in a thriftier way; if
  // not, the client sees kLimitExceeded.
  kOutOfMemory = 17,
  // Other jobs have the memory or the disk that a job needs. Its node starts it again later.
  kCrowdedOut = 18,
  // These stay between nodes, where the caller tries again or elsewhere.
  kTimeout = 32,      // No reply came; the request may have run.
  kUnreachable = 33,  // The connection failed; the request may have run.
  kStale = 34,        // The wrong node was asked, or the request's precondition no longer holds.
  kCorrupt = 35,      // Bytes failed their checksum or did not decode.
  kDiskFailure = 36,
  kOverloaded = 37,
};

// The client's name for the error, such as "InvalidInput".
std::string_view name_of(ErrorCode code);

// Whether a client would see kLimitExceeded.
inline bool is_over_a_limit(ErrorCode code) {
  return code == ErrorCode::kLimitExceeded || code == ErrorCode::kOutOfMemory;
}

class Error : public std::runtime_error {
 public:
  template <class... Args>
  Error(ErrorCode code, fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)), code_(code) {}

  ErrorCode code() const { return code_; }

  // The node whose failure caused it, if that is known. It crosses the wire with the code.
  NodeId culprit() const { return culprit_; }
  Error blaming(NodeId node) && {
    culprit_ = node;
    return std::move(*this);
  }

 private:
  ErrorCode code_;
  NodeId culprit_;
};

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace chunkwise

// An invariant of our own code, checked in every build. Bad input throws an Error instead.
#define CW_CHECK(...) \
  ((__VA_ARGS__) ? void() : ::chunkwise::check_failed(#__VA_ARGS__, __FILE__, __LINE__))
