// What became of the most recent changes that clients asked for, so that a retry or a late copy
// gets the first outcome and does nothing. What it has forgotten it says it has forgotten.
// Not thread-safe.
#pragma once

#include <map>

#include "cluster/state/commands.h"
#include "cluster/state/recent_ids.h"

namespace chunkwise {

class ChangeOutcomes {
 public:
  static constexpr size_t kRemembered = 20'000;

  // None if the change has surely not been made. Throws kOutcomeUnknown.
  std::optional<ChangeOutcome> recall(const ChangeAttempt& attempt) const;
  // The same, but it throws kInvalidInput in place of None if the attempt has been ended.
  std::optional<ChangeOutcome> recall_or_refuse(const ChangeAttempt& attempt) const;

  void remember(const ChangeAttempt& attempt, ChangeOutcome outcome, Epoch epoch);
  void end(const ChangeAttempt& attempt, Epoch epoch);

  // A setting is remembered among the changes of the user who set it, and so may be forgotten
  // before another's attempt that it overtook. It then counts for its whole `scope`: the epoch in
  // which its table was made, or none for the cluster.
  void note_set(const ClientChange& change, std::optional<Epoch> scope, Epoch epoch);
  Epoch last_set(ChangeId setting, std::optional<Epoch> scope) const;
  void forget_dropped_tables(const Layout& layout);

  template <class Archive>
  void serialize(Archive& archive) {
    archive(entries_, ages_);
    if (archive.format() > 3) archive(forgotten_settings_);
  }

 private:
  struct Entry {
    Epoch touched;
    std::optional<ChangeOutcome> outcome;
    uint64_t ended_through = 0;  // The number of an attempt, while there is no outcome.
    std::string user;
    std::optional<Epoch> scope;  // Of a setting.

    template <class Archive>
    void serialize(Archive& archive) {
      archive(touched, outcome, ended_through);
      if (archive.format() > 3) archive(user, scope);
    }
  };

  Entry& touch(ChangeId id, const std::string& user, Epoch epoch);

  std::map<ChangeId, Entry> entries_;
  RecentIds<ChangeId> ages_;
  std::map<Epoch, Epoch> forgotten_settings_;  // The last of each scope.
};

}  // namespace chunkwise
