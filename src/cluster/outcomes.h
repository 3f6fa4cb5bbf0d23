// What became of the most recent changes that clients asked for, so that a retry or a late copy
// gets the first outcome and does nothing. What it has forgotten it says it has forgotten.
// Not thread-safe.
#pragma once

#include <map>
#include <set>

#include "cluster/commands.h"

namespace chunkwise {

class ChangeOutcomes {
 public:
  static constexpr size_t kRemembered = 20'000;

  // None if the change has surely not been made. Throws kOutcomeUnknown.
  std::optional<ChangeOutcome> recall(const ChangeAttempt& attempt) const;
  // The same, but it throws kInvalidInput in place of None if the attempt has been ended.
  std::optional<ChangeOutcome> recall_or_refuse(const ChangeAttempt& attempt) const;

  void remember(ChangeId id, ChangeOutcome outcome, Epoch epoch);
  void end(const ChangeAttempt& attempt, Epoch epoch);

  // A setting is remembered as a change is, and so for as long as any attempt that it overtook.
  void note_set(ChangeId setting, Epoch epoch) { touch(setting, epoch); }
  Epoch last_set(ChangeId setting) const;

  CW_FIELDS(entries_, by_age_, forgotten_through_)

 private:
  struct Entry {
    Epoch touched;
    std::optional<ChangeOutcome> outcome;
    uint64_t ended_through = 0;  // The number of an attempt, while there is no outcome.

    CW_FIELDS(touched, outcome, ended_through)
  };

  Entry& touch(ChangeId id, Epoch epoch);

  std::map<ChangeId, Entry> entries_;
  std::set<std::pair<Epoch, ChangeId>> by_age_;
  Epoch forgotten_through_;
};

}  // namespace chunkwise
