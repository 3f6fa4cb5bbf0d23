#include "cluster/expirer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "io/combine.h"

namespace chunkwise {
namespace {

// Each expiry makes scans find their live records anew, so there are few in a record's life.
constexpr int64_t kExpiriesPerLifetime = 64;
constexpr int64_t kLongestStepSeconds = 3600;
constexpr int64_t kLongestRestartSeconds = 60;
constexpr Duration kCallTimeout = 2s;

struct AskTime : Empty {
  static constexpr std::string_view kMethod = "cluster.ask_time";
  using Reply = int64_t;
};

// The latest time of day that the log has for the table's rule; 0 if it has none.
int64_t recorded_time(const TableInfo& table) {
  if (table.last_expiry() <= table.retention_set) return table.retention_time;
  const RetentionRule& rule = *table.retention;
  return std::max(table.retention_time,
                  table.expiries.back().before / static_cast<int64_t>(rule.units_per_second) +
                      static_cast<int64_t>(rule.keep_seconds));
}

}  // namespace

Task<int64_t> agreed_time(Env& env, const Layout& layout, std::vector<Address> voters) {
  // The log of a cluster of two has one member, whose clock must not decide alone.
  for (const auto& [id, node] : layout.nodes()) {
    if (voters.size() >= kCopies) break;
    if (std::ranges::count(voters, node.address) == 0) voters.push_back(node.address);
  }
  Completions<int64_t> calls;
  for (const Address& voter : voters) {
    calls.add(env.rpc().call(voter, AskTime{}, kCallTimeout));
  }
  const size_t majority = majority_of(voters.size());
  std::vector<int64_t> times;
  while (calls.pending() > 0) {
    if (auto call = co_await calls.next(); call.result) times.push_back(*call.result);
    std::ranges::sort(times, std::greater());
    // The others could move the answer no further than to the latest of these.
    if (times.size() >= majority && times.front() - times[majority - 1] <= 1) break;
  }
  if (times.size() < majority) {
    throw Error(ErrorCode::kUnavailable, "too few of the nodes {} told the time of day",
                fmt::join(voters, ", "));
  }
  co_return times[majority - 1];
}

Expirer::Expirer(Env& env, const LogMember& member, const ClusterView& view, ClusterClient& client,
                 const ClusterSettings& settings, Calendar calendar, Check check)
    : env_(env),
      member_(member),
      view_(view),
      client_(client),
      settings_(settings),
      check_(std::move(check)),
      service_(env.rpc()) {
  service_.serve<AskTime>([calendar = std::move(calendar)](AskTime) { return calendar(); });
  tasks_.spawn(expire_forever());
}

Task<> Expirer::expire_forever() {
  while (true) {
    co_await env_.sleep(2 * settings_.heartbeat_interval);
    if (member_.is_leader()) co_await attempt(expire());
  }
}

Task<> Expirer::expire() {
  std::vector<TableInfo> tables;
  const bool one_clock = has_one_clock();
  std::erase_if(reckonings_, [&](const auto& entry) {
    return !one_clock || view_.layout().table(entry.first) == nullptr;
  });
  for (const auto& [id, table] : view_.layout().tables()) {
    if (table.retention && !busy_.contains(id)) tables.push_back(table);
  }
  if (tables.empty()) co_return;
  const int64_t clock = co_await agreed_time(env_, view_.layout(), member_.voters());
  for (const TableInfo& table : tables) {
    const int64_t now = one_clock ? without_jumps(table, clock) : clock;
    const std::optional<ExpireRecords> command = due(table, now);
    if (!table.first_write) tasks_.spawn(note_time(table, now));
    if (!command) continue;
    busy_.insert(table.id);
    tasks_.spawn(expire_table(table, *command, now));
  }
}

Task<> Expirer::expire_table(TableInfo table, ExpireRecords command, int64_t now) {
  Result<Epoch> checked = co_await attempt(check_(table, now));
  if (!checked) {
    spdlog::warn("no records of table {} expire for now: {}", table.name, checked.error().what());
    co_await note_time(table, now);
    co_await env_.sleep(std::max<Duration>(settings_.snapshot_retention / 4, 1s));
  } else {
    command.checked = *checked;
    if (co_await attempt(client_.submit(command, env_.now() + kCallTimeout))) {
      CW_PROBE("cluster.records_expired");
    }
  }
  busy_.erase(table.id);
}

// After a restart, all the time without an expiry would otherwise look like a jump.
Task<> Expirer::note_time(TableInfo table, int64_t now) {
  if (!has_one_clock() || now - recorded_time(table) < step_of(*table.retention)) co_return;
  co_await attempt(
      client_.submit(NoteTime{table.id, table.retention_set, now}, env_.now() + kCallTimeout));
}

bool Expirer::has_one_clock() const {
  const auto host = [](std::string_view address) { return address.substr(0, address.rfind(':')); };
  return std::ranges::all_of(view_.layout().nodes(), [&](const auto& entry) {
    return host(entry.second.address) == host(env_.address());
  });
}

// A jump cannot be told from a long time switched off. After either, the rule goes on by the time
// for which this node has run, so records go late and never early.
int64_t Expirer::without_jumps(const TableInfo& table, int64_t clock) {
  const RetentionRule& rule = *table.retention;
  const int64_t recorded = recorded_time(table);
  Reckoning& known = reckonings_[table.id];
  if (recorded == 0) {
    known = {table.retention_set, clock, env_.now()};
  } else if (known.rule_set != table.retention_set) {
    known = {table.retention_set, recorded, env_.now()};
  }
  const int64_t reckoned = known.time + (env_.now() - known.at) / 1s;
  // The last expiry may have been a whole step before a restart.
  if (clock <= reckoned + step_of(rule) + kLongestRestartSeconds) {
    if (clock > reckoned) known = {table.retention_set, clock, env_.now()};
    return clock;
  }
  if (!std::exchange(known.has_warned, true)) {
    spdlog::warn(
        "the clock has jumped by {} s, or the cluster was off for that long, so records of table "
        "{} "
        "expire that much later; if the clock is right, set the table's retention again",
        clock - reckoned, table.name);
  }
  return reckoned;
}

int64_t Expirer::step_of(const RetentionRule& rule) const {
  const auto keep = static_cast<int64_t>(rule.keep_seconds);
  return std::max({std::min(keep / kExpiriesPerLifetime, kLongestStepSeconds),
                   settings_.snapshot_retention / 4s, int64_t{1}});
}

std::optional<ExpireRecords> Expirer::due(const TableInfo& table, int64_t now) const {
  if (!table.retention || !table.first_write) return std::nullopt;
  const RetentionRule& rule = *table.retention;
  const auto keep = static_cast<int64_t>(rule.keep_seconds);
  const auto units = static_cast<int64_t>(rule.units_per_second);
  int64_t before = 0;
  if (__builtin_mul_overflow(now - keep, units, &before)) return std::nullopt;
  // One that lies far ahead came from clocks that were wrong, and must not stop the rule.
  if (table.last_expiry() > table.retention_set &&
      std::abs(now - keep - table.expiries.back().before / units) < step_of(rule)) {
    return std::nullopt;
  }
  return ExpireRecords{table.id, rule, before, table.last_expiry()};
}

}  // namespace chunkwise
