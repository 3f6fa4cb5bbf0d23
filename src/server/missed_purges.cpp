#include "server/missed_purges.h"

namespace chunkwise {
namespace {

constexpr Duration kRefreshTimeout = 10s;

}  // namespace

MissedPurges::MissedPurges(Env& env, StoreNode& store, const ClusterSettings& settings)
    : env_(env), store_(store), longest_pause_(settings.suspect_after() / 2) {
  tasks_.spawn(watch_forever());
}

bool MissedPurges::any() {
  if (missed_ && store_.purge_awaits(missed_).empty()) missed_ = {};
  return static_cast<bool>(missed_);
}

void MissedPurges::require_done(const TableInfo& table) {
  const Epoch purge = table.last_purge.epoch;
  if (!purge || store_.view().layout().nodes().size() == 1) return;
  if (!may_have_been_away() && (purge > missed_ || !may_have_returned(table))) return;
  const std::string_view awaited = store_.purge_awaits(purge);
  if (awaited.empty()) return;
  throw Error(ErrorCode::kUnavailable,
              "{} is carrying out a purge of '{}' that it had missed, and waits for {}; try "
              "another node",
              env_.address(), table.name, awaited);
}

Task<> MissedPurges::watch_forever() {
  co_await store_.ready();
  missed_ = store_.view().layout().last_purge();
  for (present_at_ = env_.now(); true; co_await env_.sleep(longest_pause_ / 2)) {
    any();
    const Time asked = env_.now();
    if (may_have_been_away()) {
      present_at_ = {};
      if (!co_await attempt(store_.client().refresh(asked + kRefreshTimeout))) continue;
      missed_ = store_.view().layout().last_purge();
    }
    present_at_ = asked;
  }
}

bool MissedPurges::may_have_been_away() const {
  const ClusterView& view = store_.view();
  return env_.now() - present_at_ > longest_pause_ || !view.knows_health() ||
         view.is_suspect(view.self());
}

// Otherwise every node still waits, perhaps for a range that is down. If all had restarted, none
// would serve the table's other ranges.
bool MissedPurges::may_have_returned(const TableInfo& table) const {
  const Layout& layout = store_.view().layout();
  return store_.view().trim() >= table.last_purge.epoch &&
         std::ranges::none_of(layout.parked(), [&](RangeId id) {
           const Range& range = *layout.range(id);
           return range.table == table.id && *range.parked_after < table.last_purge.snapshot;
         });
}

}  // namespace chunkwise
