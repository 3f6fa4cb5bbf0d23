// Ends tags that have had their time, and carries out the tables' retention rules: the log's leader
// commits an expiry for each now and then. This is the one place where the time of day decides
// anything, and it deletes data, so it may be late but never early. It takes a time that most of
// the log's members, and two machines, have reached. With one machine, and for tags, it goes by the
// time that has passed since, and believes no jump. For the node's thread only.
#pragma once

#include "cluster/cluster_client.h"
#include "cluster/settings.h"
#include "log/member.h"

namespace chunkwise {

// The machine of a node that may share its clock with any other.
inline constexpr std::string_view kUnknownMachine = "unknown";

struct AgreedTime {
  // Most of the log's voters have reached it. So have two machines or, where that cannot be shown,
  // every node that hides its machine.
  int64_t time = 0;
  bool is_of_two_machines = false;
  // Otherwise, a silent node on a host that has not answered, which may have a second clock.
  std::optional<Address> unheard;
  int64_t jump =
      0;  // The most by which a node's clock has moved ahead of the time that it has run.
};

enum class Asked : uint8_t { kVoters, kEveryHost };

// Asks the log's `voters` for the time of day, and perhaps a node on each other host. Throws
// kUnavailable.
Task<AgreedTime> agreed_time(Env& env, const Layout& layout, std::vector<Address> voters,
                             Asked asked = Asked::kVoters);

class Expirer {
 public:
  using Calendar = std::function<int64_t()>;  // Seconds since 1970.
  // Comes before each expiry, and throws if the table's records do not fit its rule at that time of
  // day. It gives the snapshot that it read, and the expiry spares all that was written later.
  using Check = std::function<Task<Epoch>(TableInfo, int64_t)>;

  // Nodes that name the same `machine` have one clock. Without a name, their hosts tell.
  // `uptime` counts seconds and never jumps.
  Expirer(Env& env, const LogMember& member, const ClusterView& view, ClusterClient& client,
          const ClusterSettings& settings, Calendar calendar, Check check, std::string machine = {},
          Calendar uptime = {});

 private:
  // A time of day that had come by `at`, for one rule or tag.
  struct Reckoning {
    Epoch rule_set;
    int64_t recorded = 0;  // The log's time for the rule, when that was last read.
    int64_t time = 0;
    Time at;
    bool has_warned = false;

    int64_t by(Time now) const { return time + (now - at) / 1s; }
    void follow(Epoch set, int64_t in_log, Time now);
  };

  Task<> expire_forever();
  Task<> expire();
  Task<> expire_table(TableInfo table, ExpireRecords command, int64_t now);
  Task<> note_time(TableInfo table, int64_t now);
  std::vector<AgeTag> age_tags(const AgreedTime& agreed);
  void follow_recorded_times();
  std::optional<int64_t> believed_time(const TableInfo& table, const AgreedTime& agreed);
  int64_t step_of(const RetentionRule& rule) const;
  std::optional<ExpireRecords> due(const TableInfo& table, int64_t now) const;

  Env& env_;
  const LogMember& member_;
  const ClusterView& view_;
  ClusterClient& client_;
  const ClusterSettings& settings_;
  Check check_;
  std::set<TableId> busy_;  // Being checked, or resting after a failed check.
  std::map<TableId, Reckoning> reckonings_;
  std::map<std::string, Reckoning> tags_;  // Those that expire.
  bool has_one_clock_ = false;             // When the time was last asked.
  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
