#include "cluster/state/outcomes.h"

#include "base/probe.h"

namespace chunkwise {

std::optional<ChangeOutcome> ChangeOutcomes::recall(const ChangeAttempt& attempt) const {
  if (const auto found = entries_.find(attempt.id); found != entries_.end()) {
    if (found->second.outcome) CW_PROBE("cluster.change_repeated");
    return found->second.outcome;
  }
  const Epoch forgotten_through = ages_.forgotten_through(attempt.user);
  if (attempt.may_be_older && forgotten_through) {
    throw Error(
        ErrorCode::kOutcomeUnknown,
        "the cluster has forgotten some changes, so it cannot tell this attempt from a late "
        "copy, and did nothing; send Chunkwise-Began with Chunkwise-Attempt, or upgrade the "
        "client");
  }
  if (attempt.first_tried_after >= forgotten_through) return std::nullopt;
  throw Error(ErrorCode::kOutcomeUnknown,
              "so many changes have followed this one's first attempt that the cluster cannot tell "
              "whether it was made; this attempt did nothing");
}

std::optional<ChangeOutcome> ChangeOutcomes::recall_or_refuse(const ChangeAttempt& attempt) const {
  const auto found = entries_.find(attempt.id);
  if (found == entries_.end() || found->second.outcome ||
      attempt.number > found->second.ended_through) {
    return recall(attempt);
  }
  throw Error(ErrorCode::kInvalidInput, "this attempt or a later one has been refused already");
}

void ChangeOutcomes::remember(const ChangeAttempt& attempt, ChangeOutcome outcome, Epoch epoch) {
  touch(attempt.id, attempt.user, epoch).outcome = outcome;
}

void ChangeOutcomes::end(const ChangeAttempt& attempt, Epoch epoch) {
  Entry& entry = touch(attempt.id, attempt.user, epoch);
  entry.ended_through = std::max(entry.ended_through, attempt.number);
}

void ChangeOutcomes::note_set(const ClientChange& change, std::optional<Epoch> scope, Epoch epoch) {
  touch(change.setting, change.attempt.user, epoch).scope = scope;
}

Epoch ChangeOutcomes::last_set(ChangeId setting, std::optional<Epoch> scope) const {
  if (const auto found = entries_.find(setting); found != entries_.end())
    return found->second.touched;
  return scope && forgotten_settings_.contains(*scope) ? forgotten_settings_.at(*scope) : Epoch{};
}

void ChangeOutcomes::forget_dropped_tables(const Layout& layout) {
  if (forgotten_settings_.size() <= 2 * (layout.tables().size() + 1)) return;
  std::map<Epoch, Epoch> all = std::exchange(forgotten_settings_, {});
  forgotten_settings_.insert(all.extract(Epoch{}));
  for (const auto& [id, table] : layout.tables()) {
    forgotten_settings_.insert(all.extract(table.created));
  }
}

ChangeOutcomes::Entry& ChangeOutcomes::touch(ChangeId id, const std::string& user, Epoch epoch) {
  if (entries_.size() == kRemembered && !entries_.contains(id)) {
    const Entry oldest = std::move(entries_.extract(ages_.forget_one()).mapped());
    if (oldest.scope) {
      Epoch& last = forgotten_settings_[*oldest.scope];
      last = std::max(last, oldest.touched);
    }
  }
  Entry& entry = entries_[id];
  ages_.remove(entry.user, id, entry.touched);
  ages_.add(user, id, epoch);
  entry.user = user;
  entry.touched = epoch;
  return entry;
}

}  // namespace chunkwise
