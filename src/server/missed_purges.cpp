#include "server/missed_purges.h"

#include "cluster/trim_plan.h"

namespace chunkwise {
namespace {

constexpr Duration kRefreshTimeout = 10s;
constexpr Duration kBetweenInquiries = 1s;

}  // namespace

MissedPurges::MissedPurges(Env& env, StoreNode& store, const ClusterSettings& settings,
                           AskAll ask_all)
    : env_(env), store_(store), longest_pause_(settings.suspect_after() / 2) {
  tasks_.spawn(watch_forever());
  tasks_.spawn(ask_others_forever(std::move(ask_all)));
}

bool MissedPurges::any() {
  if (missed_ && store_.purge_awaits(missed_).empty()) {
    missed_ = {};
    missed_of_.clear();
  }
  return static_cast<bool>(missed_);
}

void MissedPurges::require_done(const TableInfo& table) {
  Epoch purge = table.last_purge.epoch;
  if (!purge || store_.view().layout().nodes().size() == 1) return;
  if (!may_have_been_away()) {
    if (!missed_of_.contains(table.id) || unfinished_.contains(table.id)) return;
    purge = missed_of_.at(table.id);
  }
  const std::string awaited = store_.purge_awaits(purge, table.id);
  if (awaited.empty()) return;
  throw Error(ErrorCode::kUnavailable,
              "{} is carrying out a purge of '{}' that it had missed, and waits for {}; try "
              "another node",
              env_.address(), table.name, awaited);
}

Task<> MissedPurges::hear_of_all(Time deadline) {
  if (store_.view().layout().nodes().size() > 1 && may_have_been_away())
    co_await store_.client().refresh(deadline);
}

Task<> MissedPurges::watch_forever() {
  co_await store_.ready();
  note_return();
  for (present_at_ = env_.now(); true; co_await env_.sleep(longest_pause_ / 2)) {
    any();
    const Time asked = env_.now();
    if (may_have_been_away()) {
      present_at_ = {};
      if (!co_await attempt(store_.client().refresh(asked + kRefreshTimeout))) continue;
      note_return();
    }
    present_at_ = asked;
  }
}

void MissedPurges::note_return() {
  const Layout& layout = store_.view().layout();
  ++returns_;
  file_returns_ = store_.replicas().returns();
  unfinished_.clear();
  missed_ = layout.last_purge();
  for (const auto& [id, table] : layout.tables()) {
    if (table.last_purge.epoch) missed_of_[id] = table.last_purge.epoch;
  }
}

// A purge returns only once a majority of the log's voters have done it, and one of those is up.
// Until then every node waits, perhaps for a range that is down, and if all had restarted, none
// would serve the table's other ranges. The layout has only a table's last purge, so this asks for
// any that this node lacks.
Task<> MissedPurges::ask_others_forever(AskAll ask_all) {
  while (true) {
    co_await env_.sleep(kBetweenInquiries);
    std::map<TableId, Inquiry> inquiries;
    for (const auto& [id, purge] : missed_of_) {
      const TableInfo* table = store_.view().layout().table(id);
      if (table == nullptr || store_.purge_awaits(purge, id).empty()) continue;
      const Epoch first_lacking = std::min(purge, store_.replicas().last_purge(id).next());
      inquiries[id] = {.topic = Topic::kPurge, .table = table->name, .epoch = first_lacking};
    }
    const uint64_t returns = returns_;
    std::set<TableId> unfinished;
    for (const auto& [id, inquiry] : inquiries) {
      const Findings findings = co_await ask_all(inquiry);
      if (findings.found.size() + findings.silent.size() < store_.view().layout().nodes().size())
        continue;
      // Those that have done it may only be slow to answer, and then this tells nothing new.
      if (unfinished_.contains(id) || have_most_voters_answered(findings)) unfinished.insert(id);
    }
    // Otherwise it may have been away since the answers.
    if (returns == returns_) unfinished_ = std::move(unfinished);
  }
}

bool MissedPurges::have_most_voters_answered(const Findings& findings) const {
  const std::vector<Address>& voters = store_.log().members();
  const size_t silent = std::ranges::count_if(findings.silent, [&](NodeId id) {
    const NodeInfo* node = store_.view().layout().node(id);
    return node != nullptr && std::ranges::count(voters, node->address) > 0;
  });
  return silent == 0 || 2 * silent < voters.size();
}

bool MissedPurges::may_have_been_away() const {
  const ClusterView& view = store_.view();
  return env_.now() - present_at_ > longest_pause_ || !view.knows_health() ||
         view.is_suspect(view.self()) || store_.replicas().returns() != file_returns_;
}

}  // namespace chunkwise
