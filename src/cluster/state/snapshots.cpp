#include "cluster/state/snapshots.h"

#include "base/probe.h"
#include "cluster/state/state.h"

namespace chunkwise {
namespace {

// One that the user may still read at the snapshot, though no tag keeps it there.
TableId find_untagged_table(const ClusterView& view, const Snapshot& snapshot) {
  const Layout& layout = view.layout();
  for (const TableId id : layout.tables() | std::views::keys) {
    if (snapshot.epoch >= view.oldest_snapshot(id) &&
        layout.users().allows(snapshot.user, id, Right::kRead) &&
        !layout.is_tagged(snapshot.epoch, id)) {
      return id;
    }
  }
  return {};
}

}  // namespace

Snapshots::Snapshots(Env& env, LogClient& log, LogMember& member, ClusterClient& client,
                     const ClusterView& view, const ClusterSettings& settings)
    : env_(env), log_(log), member_(member), client_(client), view_(view), settings_(settings) {
  tasks_.spawn(renew_forever());
}

Task<Snapshot> Snapshots::latest(Time deadline, std::string user, Time asked) {
  constexpr Duration kOldestRead = 250ms;  // So that the snapshot is far from expiring.
  const Stamp stamp =
      co_await log_.read_index_since(std::max(asked, env_.now() - kOldestRead), deadline);
  Snapshot snapshot{.stamp = stamp, .epoch = stamp.epoch, .user = std::move(user)};
  snapshot.pin = pin(pins_, snapshot);
  co_await require_second_log(stamp.epoch, deadline);
  snapshot.for_client = stamp;
  if (stamp.epoch > copied_.epoch) copied_ = stamp;
  co_return snapshot;
}

Task<Snapshot> Snapshots::at(Epoch epoch, Time deadline, std::string user, std::string table,
                             AskedBy asked_by) {
  const Stamp stamp = co_await log_.read_index(deadline);
  if (epoch > stamp.epoch) {
    throw Error(ErrorCode::kInvalidInput, "there is no snapshot {} yet; the newest is {}", epoch,
                stamp.epoch);
  }
  Snapshot snapshot{.stamp = stamp, .epoch = epoch, .user = std::move(user)};
  const auto id = [&] {
    const TableInfo* info = view_.layout().table_named(table);
    return info != nullptr ? info->id : TableId();
  };
  const auto is_tagged = [&] { return view_.layout().is_tagged(epoch, id()); };
  while (!is_tagged() && !snapshot.pin) {
    const bool is_current = view_.epoch() >= stamp.epoch;
    auto leased = co_await attempt(lease(snapshot, id(), deadline));
    if (leased || leased.error().code() != ErrorCode::kSnapshotExpired || is_current) {
      snapshot.pin = leased.take();
    } else {
      co_await client_.reach(stamp.epoch, deadline);  // It may have lacked the tag or the table.
    }
  }
  if (is_tagged()) {
    snapshot.pin = pin(tag_pins_, snapshot);
    linger(snapshot, settings_.snapshot_retention / 4);
    // One that has been removed may be about to go.
    const auto is_going = [&](const SnapshotTag& tag) {
      return tag.removed && tag.snapshot == epoch;
    };
    if (std::ranges::any_of(view_.layout().tags() | std::views::values, is_going)) {
      co_await renew({.snapshot = kLastEpoch}, deadline);
      co_await client_.refresh(deadline);
      if (!is_tagged()) snapshot.pin = co_await lease(snapshot, id(), deadline);
    }
  }
  // The tag may be that of someone who reads fewer tables. Its name stands for those alone.
  while (asked_by == AskedBy::kNumber && is_tagged()) {
    const TableId other = find_untagged_table(view_, snapshot);
    if (!other) break;
    Result<> kept = co_await attempt(add_lease(snapshot, other, deadline));
    if (kept) break;
    if (kept.error().code() != ErrorCode::kSnapshotExpired) kept.take();
    co_await client_.refresh(deadline);
    if (find_untagged_table(view_, snapshot) == other) break;
  }
  co_await require_second_log(epoch, deadline);
  snapshot.for_client = co_await stamp_for_client(epoch, deadline);
  co_return snapshot;
}

Task<> Snapshots::extend_to(std::span<const TableId> tables, Snapshot& snapshot, Time deadline) {
  const auto tagged = tag_pins_.find({snapshot.epoch, snapshot.user});
  if (tagged == tag_pins_.end() || tagged->second.lock() != snapshot.pin) co_return;
  const auto is_kept = [&](TableId id) { return view_.layout().is_tagged(snapshot.epoch, id); };
  const auto other = std::ranges::find_if_not(tables, is_kept);
  if (other == tables.end()) co_return;
  co_await add_lease(snapshot, *other, deadline);
}

Task<> Snapshots::add_lease(Snapshot& snapshot, TableId table, Time deadline) {
  const std::array both{snapshot.pin, co_await lease(snapshot, table, deadline)};
  snapshot.pin = std::make_shared<std::array<std::shared_ptr<void>, 2>>(both);
}

Task<std::shared_ptr<void>> Snapshots::lease(Snapshot snapshot, TableId table, Time deadline) {
  if (const Epoch oldest = view_.oldest_snapshot(table); snapshot.epoch < oldest)
    throw snapshot_expired_error(snapshot.epoch, oldest);
  snapshot.pin = pin(pins_, snapshot);
  // Unlike a new snapshot, this one may be about to expire.
  if (snapshot.epoch < snapshot.stamp.epoch)
    co_await renew({.snapshot = snapshot.epoch, .table = table}, deadline);
  // A scan or backup asks again for each page, and the lease must not move on in between.
  linger(snapshot, settings_.snapshot_retention / 4);
  co_return snapshot.pin;
}

Task<Epoch> Snapshots::find_tag(std::string name, Time deadline) {
  co_await client_.refresh(deadline);
  if (const SnapshotTag* tag = view_.layout().tag(name); tag != nullptr && !tag->removed)
    co_return tag->snapshot;
  throw Error(
      ErrorCode::kInvalidInput,
      "there is no tag '{:.200}'; it may have expired or been removed. `chunkwise tags` lists them",
      name);
}

Task<Stamp> Snapshots::stamp_for_client(Epoch epoch, Time deadline) {
  constexpr Duration kPatience = 500ms;
  const Stamp newest = log_.seen();
  bool is_copied = newest.epoch <= epoch || log_.members().size() > 1;
  if (!is_copied && copied_.epoch < epoch) {
    deadline = std::min(deadline, env_.now() + kPatience);
    is_copied = (co_await until(deadline, member_.wait_for_copy(newest.epoch))).has_value();
  }
  if (is_copied && newest.epoch > copied_.epoch) copied_ = newest;
  co_return copied_;
}

// In a cluster of two, what was read would otherwise go back with the voter's disk.
Task<> Snapshots::require_second_log(Epoch epoch, Time deadline) {
  if (co_await until(deadline, member_.wait_for_copy(epoch))) co_return;
  throw Error(
      ErrorCode::kUnavailable,
      "snapshot {} is in the commit log of {} alone, as no other node has saved its copy in "
      "time; see `chunkwise status`",
      epoch, log_.members().front());
}

std::shared_ptr<void> Snapshots::keep_for_next_page(const Snapshot& snapshot) {
  return {nullptr, [this, snapshot](void*) { linger(snapshot, settings_.snapshot_retention); }};
}

void Snapshots::linger(const Snapshot& snapshot, Duration time) {
  Time& end = lingering_[snapshot.pin];
  end = std::max(end, env_.now() + time);
}

std::shared_ptr<Snapshots::Pin> Snapshots::pin(Pins& pins, const Snapshot& snapshot) {
  std::weak_ptr<Pin>& known = pins[{snapshot.epoch, snapshot.user}];
  std::shared_ptr<Pin> pin = known.lock();
  if (!pin) known = pin = std::make_shared<Pin>(env_.now());
  pinned_.notify();
  return pin;
}

Task<> Snapshots::renew_forever() {
  const Duration period = settings_.snapshot_retention / 4;
  while (true) {
    if (pins_.empty() && tag_pins_.empty()) co_await pinned_.wait();
    co_await env_.sleep(period);
    forget_unused();
    const auto is_old = [&](const auto& entry) {
      return env_.now() - entry.second.lock()->since >= period;
    };
    if (std::ranges::any_of(pins_, is_old) || std::ranges::any_of(tag_pins_, is_old))
      co_await attempt(renew({.snapshot = kLastEpoch}, env_.now() + period));
  }
}

Task<> Snapshots::renew(RenewLease command, Time deadline) {
  forget_unused();
  command.owner = view_.incarnation();
  command.sequence = ++renewals_;
  for (const auto& [epoch, user] : std::views::keys(pins_)) {
    command.readers.try_emplace(user, epoch);
  }
  for (const auto& [epoch, user] : std::views::keys(tag_pins_)) {
    command.tagged.insert(epoch);
  }
  auto result = co_await attempt(client_.submit(std::move(command), deadline));
  if (result) {
    CW_PROBE("cluster.lease_renewed");
    co_return;
  }
  if (result.error().code() == ErrorCode::kSnapshotExpired) result.take();
  if (result.error().code() == ErrorCode::kOutcomeUnknown) {
    throw Error(ErrorCode::kUnavailable, "the commit log is not available: {}", log_.trouble());
  }
  throw Error(ErrorCode::kUnavailable, "{}", result.error().what());
}

void Snapshots::forget_unused() {
  std::erase_if(lingering_, [&](const auto& entry) { return env_.now() > entry.second; });
  for (Pins* pins : {&pins_, &tag_pins_}) {
    std::erase_if(*pins, [](const auto& entry) { return entry.second.expired(); });
  }
}

}  // namespace chunkwise
