// Asks every node a question and merges what they find. The asker talks to one node in each cell,
// and that node to its cell, so nobody talks to all nodes. For the node's thread only.
#pragma once

#include "cluster/cluster_view.h"
#include "server/api/json.h"
#include "server/jobs/job_calls.h"

namespace chunkwise {

enum class Topic : uint8_t {
  kVitals,      // Of each node.
  kJobs,        // Running and recent.
  kAudit,       // The record of who did what.
  kProgress,    // Of one round of a job.
  kShares,      // Of a job's rounds, with their pieces.
  kPresence,    // Nothing: only who is silent.
  kTags,        // What they cost on each node.
  kOlderJobs,   // Than `epoch`, that are reading `table`.
  kPurge,       // What the one of `epoch` waits for.
  kUsage,       // What each user has lately asked of each node.
  kSuccession,  // Nothing, but each node notes `succession`.
  kRemains,     // What a purge has left, by the layout of version `round`. From protocol 7.
};

struct Finding {
  int64_t rank = 0;  // The highest are kept.
  std::string json;

  auto operator<=>(const Finding&) const = default;
  CW_FIELDS(rank, json)
};

struct Inquiry {
  Topic topic = Topic::kVitals;
  uint64_t limit = UINT64_MAX;
  // Each narrows it, unless it is empty.
  std::string user;
  std::string table;
  std::string source;
  JobId job;
  uint64_t round = 0;
  Epoch epoch;
  Succession succession;
  uint64_t most_bytes = UINT64_MAX;  // The answer ends with the finding that reaches this.
  std::optional<Finding> below;      // For kAudit: the last of the page before.

  CW_FIELDS(topic, limit, user, table, source, job, round, epoch, succession, most_bytes, below)
};

struct Findings {
  std::vector<Finding> found;  // By falling rank.
  std::vector<NodeId> silent;

  void merge(Findings other, const Inquiry& inquiry);
  uint64_t bytes() const;
  // {name: [...], "silent": [NODE, ...]}
  HttpResponse to_response(std::string_view name, const Json& more = Json::object()) &&;

  CW_FIELDS(found, silent)
};

class Inquirer {
 public:
  using Answerer = std::function<Task<std::vector<Finding>>(Inquiry)>;

  // `answer` is this node's own.
  Inquirer(Env& env, ClusterView& view, Answerer answer);

  Task<Findings> ask_all(Inquiry inquiry);
  // The suspects. Without the leader's word on those, it asks every node.
  Task<std::set<NodeId>> find_down_nodes();
  // The same as far as is known, without asking.
  const std::set<NodeId>& down_nodes() const;

 private:
  Task<Findings> ask_head(CellId cell, Inquiry inquiry);
  Task<Findings> ask_cell(CellId cell, Inquiry inquiry);
  Task<Findings> ask_node(NodeId node, Inquiry inquiry);
  std::vector<NodeId> nodes_of(CellId cell) const;

  Env& env_;
  ClusterView& view_;
  Answerer answer_;
  std::set<NodeId> silent_;  // When it last asked.
  std::optional<Time> last_asked_;
  Service service_;
};

}  // namespace chunkwise
