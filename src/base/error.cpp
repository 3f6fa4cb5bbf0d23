#include "base/error.h"

#include <cstdio>
#include <cstdlib>

#include "base/slips.h"

namespace chunkwise {
namespace {

thread_local int throwing_scopes = 0;

}  // namespace

std::string_view name_of(ErrorCode code) {
  switch (code) {
    case ErrorCode::kRefused:
      return "Refused";
    case ErrorCode::kInvalidInput:
      return "InvalidInput";
    case ErrorCode::kOutcomeUnknown:
      return "OutcomeUnknown";
    case ErrorCode::kSnapshotExpired:
      return "SnapshotExpired";
    case ErrorCode::kLimitExceeded:
    case ErrorCode::kOutOfMemory:
      return "LimitExceeded";
    case ErrorCode::kDenied:
      return "Denied";
    case ErrorCode::kUnavailable:
    case ErrorCode::kScratchLost:
    case ErrorCode::kCrowdedOut:
    case ErrorCode::kTimeout:
    case ErrorCode::kUnreachable:
    case ErrorCode::kStale:
    case ErrorCode::kCorrupt:
    case ErrorCode::kDiskFailure:
    case ErrorCode::kOverloaded:
      return "Unavailable";
    case ErrorCode::kCancelled:
      return "Cancelled";
    case ErrorCode::kInternal:
      break;
  }
  return "Internal";
}

ChecksThrow::ChecksThrow() {
  ++throwing_scopes;
}

ChecksThrow::~ChecksThrow() {
  --throwing_scopes;
}

void check_failed(const char* condition, const char* file, int line) {
  if (throwing_scopes > 0) throw CheckFailed(fmt::format("{}:{}: {}", file, line, condition));
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace chunkwise
