#include "log/entry_log.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"

namespace chunkwise::raft {

namespace {

constexpr size_t kReignsKept = 4096;

}  // namespace

EntryLog::EntryLog(Snapshot snapshot)
    : snapshot_(std::move(snapshot)),
      base_(snapshot_.stamp),
      reigns_(snapshot_.reigns),
      memberships_{snapshot_.membership} {}

Position EntryLog::position() const {
  return {reigns_.empty() ? Term{} : reigns_.back().term, last()};
}

const Entry& EntryLog::at(Epoch epoch) const {
  CW_CHECK(base() < epoch && epoch <= last());
  return slots_[epoch.value - base().value - 1].entry;
}

Stamp EntryLog::stamp_at(Epoch epoch) const {
  return epoch == base() ? base_ : at(epoch).stamp;
}

uint64_t EntryLog::offset_after(Epoch epoch) const {
  CW_CHECK(epoch <= last());
  return epoch <= base() ? base_offset_ : slots_[epoch.value - base().value - 1].end_offset;
}

uint64_t EntryLog::bytes_between(Epoch after, Epoch through) const {
  return after < through ? offset_after(through) - offset_after(after) : 0;
}

std::vector<Entry> EntryLog::copy_from(Epoch first, uint64_t max_bytes) const {
  std::vector<Entry> entries;
  for (Epoch epoch = first; epoch <= last(); epoch = epoch.next()) {
    if (!entries.empty() && bytes_between({first.value - 1}, epoch) > max_bytes) break;
    entries.push_back(at(epoch));
  }
  return entries;
}

const Reign* EntryLog::reign_of(Epoch epoch) const {
  auto after = std::ranges::upper_bound(reigns_, epoch, {}, &Reign::first);
  return after == reigns_.begin() ? nullptr : &*std::prev(after);
}

bool EntryLog::contains(Stamp stamp) const {
  if (stamp.epoch > last()) return false;
  if (stamp.epoch >= base()) return stamp_at(stamp.epoch) == stamp;
  const Reign* reign = reign_of(stamp.epoch);
  return reign == nullptr || reign->tag == tag_of(stamp);
}

Epoch EntryLog::reign_start(Epoch epoch) const {
  const Reign* reign = reign_of(epoch);
  CW_CHECK(reign != nullptr);
  return reign->first;
}

const Membership& EntryLog::membership_at(Epoch epoch) const {
  auto after = std::ranges::upper_bound(memberships_, epoch, {}, &Membership::epoch);
  CW_CHECK(after != memberships_.begin());
  return *std::prev(after);
}

void EntryLog::append(Entry entry) {
  CW_CHECK(entry.stamp.epoch == last().next());
  CW_CHECK(entry.term >= position().term);
  if (entry.term > position().term) {
    reigns_.push_back({entry.term, entry.stamp.epoch, tag_of(entry.stamp)});
  }
  if (entry.membership) memberships_.push_back(*entry.membership);
  const uint64_t end_offset = offset_after(last()) + entry.bytes();
  slots_.push_back({std::move(entry), end_offset});
}

void EntryLog::truncate_after(Epoch epoch) {
  CW_CHECK(snapshot_.stamp.epoch <= epoch && epoch <= last());
  slots_.resize(epoch.value - base().value);
  std::erase_if(reigns_, [&](const Reign& reign) { return reign.first > epoch; });
  std::erase_if(memberships_, [&](const Membership& each) { return each.epoch > epoch; });
}

void EntryLog::forget_through(Epoch epoch) {
  while (base() < std::min(epoch, snapshot_.stamp.epoch)) {
    base_ = slots_.front().entry.stamp;
    base_offset_ = slots_.front().end_offset;
    slots_.pop_front();
  }
}

void EntryLog::compact(Epoch epoch, Bytes state) {
  CW_CHECK(snapshot_.stamp.epoch < epoch);
  forget_through(snapshot_.stamp.epoch);
  while (reigns_.size() > kReignsKept && reigns_[1].first <= base()) {
    reigns_.erase(reigns_.begin());
  }
  snapshot_ = {stamp_at(epoch), membership_at(epoch), reigns_, std::move(state)};
  std::erase_if(snapshot_.reigns, [&](const Reign& reign) { return reign.first > epoch; });
  std::erase_if(memberships_,
                [&](const Membership& each) { return each.epoch < snapshot_.membership.epoch; });
}

}  // namespace chunkwise::raft
