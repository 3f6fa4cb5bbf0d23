#include "cluster/expirer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "io/combine.h"
#include "io/host.h"

namespace chunkwise {
namespace {

// Each expiry makes scans find their live records anew, so there are few in a record's life.
constexpr int64_t kExpiriesPerLifetime = 64;
constexpr int64_t kLongestStepSeconds = 3600;
// On one clock, a restart loses the time since the log's last note of it.
constexpr int64_t kNoteSeconds = 60;
constexpr Duration kCallTimeout = 2s;

struct ClockReading {
  int64_t time = 0;
  std::string machine;
  int64_t jump = 0;

  CW_FIELDS(time, machine, jump)
};

struct AskTime : Empty {
  static constexpr std::string_view kMethod = "cluster.ask_time";
  using Reply = ClockReading;
};

// `readings` are the latest first.
AgreedTime agreement_of(std::span<const ClockReading> readings, size_t majority) {
  const int64_t of_majority = readings[majority - 1].time;
  const auto is_known = [](const ClockReading& each) { return each.machine != kUnknownMachine; };
  const auto first = std::ranges::find_if(readings, is_known);
  const auto second = std::find_if(first, readings.end(), [&](const ClockReading& each) {
    return is_known(each) && each.machine != first->machine;
  });
  if (second != readings.end()) return {std::min(of_majority, second->time), true};
  // Those that hide their machine may all share a wrong clock, so any reading may be the right one.
  return {std::ranges::all_of(readings, is_known) ? of_majority : readings.back().time};
}

// The latest time of day that the log has for the table's rule; 0 if it has none.
int64_t recorded_time(const TableInfo& table) {
  if (table.last_expiry() <= table.retention_set) return table.retention_time;
  const RetentionRule& rule = *table.retention;
  return std::max(table.retention_time,
                  table.expiries.back().before / static_cast<int64_t>(rule.units_per_second) +
                      static_cast<int64_t>(rule.keep_seconds));
}

}  // namespace

Task<AgreedTime> agreed_time(Env& env, const Layout& layout, std::vector<Address> voters,
                             Asked asked) {
  // The log of a cluster of two has one member, whose clock must not decide alone.
  for (const auto& [id, node] : layout.nodes()) {
    if (voters.size() >= kCopies) break;
    if (std::ranges::count(voters, node.address) == 0) voters.push_back(node.address);
  }
  const size_t majority = majority_of(voters.size());
  std::set<std::string> hosts;
  for (const Address& voter : voters) {
    hosts.emplace(host_of(voter));
  }
  for (const auto& [id, node] : layout.nodes()) {
    if (asked == Asked::kVoters) break;
    if (hosts.emplace(host_of(node.address)).second) voters.push_back(node.address);
  }
  const bool on_one_host = hosts.size() == 1;
  Completions<ClockReading> calls;
  for (const Address& voter : voters) {
    calls.add(env.rpc().call(voter, AskTime{}, kCallTimeout));
  }
  std::vector<ClockReading> readings;
  std::set<std::string_view> hosts_heard;
  while (calls.pending() > 0) {
    if (auto call = co_await calls.next(); call.result) {
      readings.push_back(call.result.take());
      hosts_heard.insert(host_of(voters[call.index]));
    }
    std::ranges::sort(readings, std::greater(), &ClockReading::time);
    if (readings.size() < majority) continue;
    const AgreedTime agreed = agreement_of(readings, majority);
    // The others could move the answer no further than to the latest of these.
    if ((agreed.is_of_two_machines || on_one_host) && readings.front().time - agreed.time <= 1)
      break;
  }
  if (readings.size() < majority) {
    throw Error(ErrorCode::kUnavailable, "too few of the nodes {} told the time of day",
                fmt::join(voters, ", "));
  }
  AgreedTime agreed = agreement_of(readings, majority);
  agreed.jump = std::ranges::max(readings, {}, &ClockReading::jump).jump;
  for (const Address& voter : voters) {
    if (!agreed.is_of_two_machines && !hosts_heard.contains(host_of(voter))) agreed.unheard = voter;
  }
  co_return agreed;
}

Expirer::Expirer(Env& env, const LogMember& member, const ClusterView& view, ClusterClient& client,
                 const ClusterSettings& settings, Calendar calendar, Check check,
                 std::string machine, Calendar uptime)
    : env_(env),
      member_(member),
      view_(view),
      client_(client),
      settings_(settings),
      check_(std::move(check)),
      service_(env.rpc()) {
  if (machine.empty()) machine = host_of(env.address());
  if (!uptime) uptime = calendar;
  const int64_t booted = calendar() - uptime();
  service_.serve<AskTime>([calendar = std::move(calendar), machine, uptime, booted](AskTime) {
    const int64_t now = calendar();
    return ClockReading{now, machine, now - uptime() - booted};
  });
  tasks_.spawn(expire_forever());
}

Task<> Expirer::expire_forever() {
  while (true) {
    co_await env_.sleep(2 * settings_.heartbeat_interval);
    follow_recorded_times();
    if (member_.is_leader()) co_await attempt(expire());
  }
}

Task<> Expirer::expire() {
  std::vector<TableInfo> tables;
  for (const auto& [id, table] : view_.layout().tables()) {
    if (table.retention && !busy_.contains(id)) tables.push_back(table);
  }
  if (tables.empty() && tags_.empty()) co_return;
  const AgreedTime agreed = co_await agreed_time(env_, view_.layout(), member_.voters());
  has_one_clock_ = !agreed.is_of_two_machines;
  for (const TableInfo& table : tables) {
    const std::optional<int64_t> now = believed_time(table, agreed);
    if (!now) continue;
    const std::optional<ExpireRecords> command = due(table, *now);
    if (!command) {
      tasks_.spawn(note_time(table, *now));
      continue;
    }
    busy_.insert(table.id);
    tasks_.spawn(expire_table(table, *command, *now));
  }
  for (const AgeTag& command : age_tags(agreed)) {
    co_await client_.submit(command, env_.now() + kCallTimeout);
  }
}

// Clocks that were slow when a tag was made have put its end too early, and nothing tells their
// correction from a time switched off. So a tag ages only by the time for which nodes have run.
std::vector<AgeTag> Expirer::age_tags(const AgreedTime& agreed) {
  std::vector<AgeTag> commands;
  for (const auto& [name, known] : tags_) {
    const SnapshotTag* tag = view_.layout().tag(name);
    if (tag == nullptr) continue;
    const int64_t now = std::min(agreed.time, known.by(env_.now()));
    if (now >= tag->expires || now - tag->aged_to >= kNoteSeconds) {
      commands.push_back({name, known.rule_set, now});
    }
  }
  return commands;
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

Task<> Expirer::note_time(TableInfo table, int64_t now) {
  const int64_t interval = std::min(step_of(*table.retention), kNoteSeconds);
  if (!has_one_clock_ || now - recorded_time(table) < interval) co_return;
  co_await attempt(
      client_.submit(NoteTime{table.id, table.retention_set, now}, env_.now() + kCallTimeout));
}

// Every node does so, so that a change of leader loses no time.
void Expirer::follow_recorded_times() {
  const Layout& layout = view_.layout();
  std::erase_if(reckonings_, [&](const auto& entry) { return !layout.table(entry.first); });
  for (const auto& [id, table] : layout.tables()) {
    if (!table.retention) continue;
    reckonings_[id].follow(table.retention_set, recorded_time(table), env_.now());
  }
  std::erase_if(tags_, [&](const auto& entry) { return !layout.tag(entry.first); });
  for (const auto& [name, tag] : layout.tags()) {
    if (tag.expires == 0) tags_.erase(name);
    if (tag.expires != 0) tags_[name].follow(tag.snapshot, tag.aged_to, env_.now());
  }
}

void Expirer::Reckoning::follow(Epoch set, int64_t in_log, Time now) {
  if (rule_set != set) {
    *this = {set, in_log, in_log, now};
  } else if (std::exchange(recorded, in_log) != in_log && in_log > by(now)) {
    time = in_log;
    at = now;
  }
}

// On one clock, a jump cannot be told from a time switched off, and many small jumps add up. So the
// rule goes on by the time for which this node has run.
std::optional<int64_t> Expirer::believed_time(const TableInfo& table, const AgreedTime& agreed) {
  Reckoning& known = reckonings_[table.id];
  // A rule of release 0.2 or earlier has no time until its first expiry.
  const bool has_no_time = known.time == 0;
  if (has_no_time && agreed.unheard) return std::nullopt;
  if (agreed.is_of_two_machines || has_no_time) {
    known.time = agreed.time;
    known.at = env_.now();
    known.has_warned = false;
  }
  const int64_t reckoned = known.by(env_.now());
  if (agreed.time - reckoned > step_of(*table.retention) + kNoteSeconds &&
      !std::exchange(known.has_warned, true)) {
    spdlog::warn(
        "the clock has jumped by {} s in all, or the cluster was off for that long, so records of "
        "table {} expire that much later; if the clock is right, set the table's retention again",
        agreed.time - reckoned, table.name);
  }
  return std::min(agreed.time, reckoned);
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
  return ExpireRecords{table.id, rule, before, table.last_expiry(), {}, /*waits_for_trim=*/true};
}

}  // namespace chunkwise
