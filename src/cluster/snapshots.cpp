#include "cluster/snapshots.h"

#include "base/probe.h"
#include "cluster/state.h"

namespace chunkwise {

Snapshots::Snapshots(Env& env, LogClient& log, LogMember& member, ClusterClient& client,
                     const ClusterView& view, const ClusterSettings& settings)
    : env_(env), log_(log), member_(member), client_(client), view_(view), settings_(settings) {
  tasks_.spawn(renew_forever());
}

Task<Snapshot> Snapshots::latest(Time deadline, Time asked) {
  constexpr Duration kOldestRead = 250ms;  // So that the snapshot is far from expiring.
  const Stamp stamp =
      co_await log_.read_index_since(std::max(asked, env_.now() - kOldestRead), deadline);
  Snapshot snapshot{stamp, stamp.epoch, pin(pins_, stamp.epoch)};
  co_await require_second_log(stamp.epoch, deadline);
  snapshot.for_client = stamp;
  if (stamp.epoch > copied_.epoch) copied_ = stamp;
  co_return snapshot;
}

Task<Snapshot> Snapshots::at(Epoch epoch, Time deadline, std::string table) {
  const Stamp stamp = co_await log_.read_index(deadline);
  if (epoch > stamp.epoch) {
    throw Error(ErrorCode::kInvalidInput, "there is no snapshot {} yet; the newest is {}", epoch,
                stamp.epoch);
  }
  Snapshot snapshot{stamp, epoch};
  const auto is_tagged = [&] {
    const TableInfo* info = view_.layout().table_named(table);
    return view_.layout().is_tagged(epoch, info != nullptr ? info->id : TableId());
  };
  if (!is_tagged()) {
    co_await lease(snapshot, deadline);
    if (epoch < expired_below_) {
      co_await client_.reach(stamp.epoch, deadline);
      if (!is_tagged()) throw snapshot_expired_error(epoch, expired_below_);
    }
  }
  if (is_tagged()) {
    snapshot.pin = pin(tag_pins_, epoch);
    linger(snapshot, settings_.snapshot_retention / 4);
  }
  co_await require_second_log(epoch, deadline);
  snapshot.for_client = co_await stamp_for_client(epoch, deadline);
  co_return snapshot;
}

Task<> Snapshots::extend_to(std::span<const TableId> tables, Snapshot& snapshot, Time deadline) {
  const auto tagged = tag_pins_.find(snapshot.epoch);
  if (tagged == tag_pins_.end() || tagged->second.lock() != snapshot.pin) co_return;
  const auto is_kept = [&](TableId id) { return view_.layout().is_tagged(snapshot.epoch, id); };
  if (!std::ranges::all_of(tables, is_kept)) co_await lease(snapshot, deadline);
}

Task<> Snapshots::lease(Snapshot& snapshot, Time deadline) {
  snapshot.pin = pin(pins_, snapshot.epoch);
  // A scan or backup asks again for each page, and the lease must not move on in between.
  linger(snapshot, settings_.snapshot_retention / 4);
  // Unlike a new snapshot, this one may be about to expire.
  if (snapshot.epoch < snapshot.stamp.epoch) co_await renew(deadline);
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

std::shared_ptr<Snapshots::Pin> Snapshots::pin(Pins& pins, Epoch epoch) {
  std::shared_ptr<Pin> pin = pins[epoch].lock();
  if (!pin) pins[epoch] = pin = std::make_shared<Pin>(env_.now());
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
      co_await attempt(renew(env_.now() + period));
  }
}

Task<> Snapshots::renew(Time deadline) {
  for (forget_unused(); !pins_.empty() || !tag_pins_.empty(); forget_unused()) {
    const Epoch oldest = pins_.empty() ? kLastEpoch : pins_.begin()->first;
    const auto tagged = std::views::keys(tag_pins_);
    auto result = co_await attempt(client_.submit(
        RenewLease{view_.incarnation(), oldest, ++renewals_, {tagged.begin(), tagged.end()}},
        deadline));
    if (result) {
      CW_PROBE("cluster.lease_renewed");
      co_return;
    }
    if (result.error().code() == ErrorCode::kOutcomeUnknown) {
      throw Error(ErrorCode::kUnavailable, "the commit log is not available: {}", log_.trouble());
    }
    if (result.error().code() != ErrorCode::kSnapshotExpired) {
      throw Error(ErrorCode::kUnavailable, "{}", result.error().what());
    }
    expired_below_ = std::max({expired_below_, oldest.next(), view_.retention()});
  }
}

void Snapshots::forget_unused() {
  std::erase_if(lingering_, [&](const auto& entry) { return env_.now() > entry.second; });
  std::erase_if(tag_pins_, [](const auto& entry) { return entry.second.expired(); });
  std::erase_if(pins_, [&](const auto& entry) {
    return entry.second.expired() || entry.first < expired_below_;
  });
}

}  // namespace chunkwise
