#include "cluster/outcomes.h"

#include "base/probe.h"

namespace chunkwise {

std::optional<ChangeOutcome> ChangeOutcomes::recall(const ChangeAttempt& attempt) const {
  if (const auto found = entries_.find(attempt.id); found != entries_.end()) {
    if (found->second.outcome) CW_PROBE("cluster.change_repeated");
    return found->second.outcome;
  }
  if (attempt.may_be_older && forgotten_through_) {
    throw Error(
        ErrorCode::kOutcomeUnknown,
        "the cluster has forgotten some changes, so it cannot tell this attempt from a late "
        "copy, and did nothing; send Chunkwise-Began with Chunkwise-Attempt, or upgrade the "
        "client");
  }
  if (attempt.first_tried_after >= forgotten_through_) return std::nullopt;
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

void ChangeOutcomes::remember(ChangeId id, ChangeOutcome outcome, Epoch epoch) {
  touch(id, epoch).outcome = outcome;
}

void ChangeOutcomes::end(const ChangeAttempt& attempt, Epoch epoch) {
  Entry& entry = touch(attempt.id, epoch);
  entry.ended_through = std::max(entry.ended_through, attempt.number);
}

Epoch ChangeOutcomes::last_set(ChangeId setting) const {
  const auto found = entries_.find(setting);
  return found == entries_.end() ? Epoch{} : found->second.touched;
}

ChangeOutcomes::Entry& ChangeOutcomes::touch(ChangeId id, Epoch epoch) {
  if (entries_.size() == kRemembered && !entries_.contains(id)) {
    const auto [touched, oldest] = by_age_.extract(by_age_.begin()).value();
    forgotten_through_ = touched;
    entries_.erase(oldest);
  }
  Entry& entry = entries_[id];
  by_age_.erase({entry.touched, id});
  by_age_.emplace(epoch, id);
  entry.touched = epoch;
  return entry;
}

}  // namespace chunkwise
