// What the log answers to a command. Plain values.
#pragma once

#include <optional>
#include <vector>

#include "base/codec.h"
#include "base/error.h"
#include "base/ids.h"

namespace chunkwise {

inline Error table_dropped_error() {
  return {ErrorCode::kInvalidInput, "the table has been dropped"};
}

inline Error stream_overtaken_error() {
  return {ErrorCode::kStale, "the stream has moved on, or has been removed"};
}

inline Error name_taken_error(std::string_view name) {
  return {ErrorCode::kInvalidInput, "there is already a table named '{}'", name};
}

// Of a change that has been made.
struct ChangeOutcome {
  Epoch epoch;
  uint64_t note = 0;

  CW_FIELDS(epoch, note)
};

enum class BatchFate : uint8_t {
  kCommitted,  // Now or earlier.
  kExpired,    // Its chunk will never commit.
  kNoTable,
  kForgotten,  // The log can no longer tell whether it has the batch.
  kDenied,
  kHeld,       // It will never commit with this chunk. Send it again when the hold has ended.
  kOvertaken,  // Its stream has been removed, or has other offsets.
};

struct BatchOutcome {
  BatchFate fate = BatchFate::kCommitted;
  Epoch epoch;  // Its first.

  CW_FIELDS(fate, epoch)
};

struct CommandResult {
  Epoch epoch;  // In which it was applied or refused.
  std::optional<ErrorCode> refusal;
  std::string reason;
  std::vector<BatchOutcome> batches;     // For CommitChunk and CommitLoad.
  std::optional<ChangeOutcome> outcome;  // For MakeChange and EndAttempt.

  void throw_if_refused() const {
    if (refusal) throw Error(*refusal, "{}", reason);
  }

  CW_FIELDS(epoch, refusal, reason, batches, outcome)
};

}  // namespace chunkwise
