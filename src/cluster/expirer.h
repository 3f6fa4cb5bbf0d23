// Carries out the tables' retention rules: the log's leader commits an expiry for each now and
// then. This is the one place where the time of day decides anything, and it deletes data, so it
// takes a time that most of the log's members have reached. Members may share a machine's clock, so
// it believes a jump only as far as a second machine has made it. For the node's thread only.
#pragma once

#include "cluster/cluster_client.h"
#include "cluster/settings.h"
#include "log/member.h"

namespace chunkwise {

// The machine of a node that may share its clock with any other.
inline constexpr std::string_view kUnknownMachine = "unknown";

struct AgreedTime {
  int64_t of_majority = 0;                 // Most of the log's voters have reached it,
  std::optional<int64_t> of_two_machines;  // and two machines too, if that many have answered.
  bool is_of_one_machine = false;          // Just one has said which it is.
  // Then, a silent node on a host that has not answered, which may have a second clock.
  std::optional<Address> unheard;

  int64_t earliest() const { return of_two_machines.value_or(of_majority); }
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
  Expirer(Env& env, const LogMember& member, const ClusterView& view, ClusterClient& client,
          const ClusterSettings& settings, Calendar calendar, Check check,
          std::string machine = {});

 private:
  // A time of day that was believed for one rule, and when that was.
  struct Reckoning {
    Epoch rule_set;
    int64_t time = 0;
    Time at;
    bool has_warned = false;
  };

  Task<> expire_forever();
  Task<> expire();
  Task<> expire_table(TableInfo table, ExpireRecords command, int64_t now);
  Task<> note_time(TableInfo table, int64_t now);
  int64_t without_jumps(const TableInfo& table, const AgreedTime& agreed);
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
  bool has_one_clock_ = false;  // When the time was last asked.
  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
