// The one table of errors. A code is stable: it crosses the wire and names the client's exception.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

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

class Error : public std::runtime_error {
 public:
  template <class... Args>
  Error(ErrorCode code, fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)), code_(code) {}

  ErrorCode code() const { return code_; }

 private:
  ErrorCode code_;
};

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace chunkwise

// An invariant of our own code, checked in every build. Bad input throws an Error instead.
#define CW_CHECK(...) \
  ((__VA_ARGS__) ? void() : ::chunkwise::check_failed(#__VA_ARGS__, __FILE__, __LINE__))
