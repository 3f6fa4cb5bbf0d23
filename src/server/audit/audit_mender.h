// Gives the audit events on a node's disk their copies again when nodes join, leave, or restart,
// perhaps with an empty disk. Whoever has an event offers it to all that should. For the node's
// thread only.
#pragma once

#include "server/audit/audit_copier.h"

namespace chunkwise {

class AuditMender {
 public:
  using Visitor = std::function<void(std::string_view line, bool is_copy)>;
  // Goes through the node's files. It is called on other threads.
  using Reader = std::function<void(const Visitor&)>;

  // `flush` puts the node's events into its files.
  AuditMender(Env& env, const ClusterView& view, Reader read, std::function<Task<>()> flush);

  // The node has been sent events that these served.
  void note_copies(const std::set<NodeId>& origins);
  // Whether a node that is leaving has passed on all that it has.
  bool has_handed_over() const;

 private:
  // The nodes that should have one node's events. One that may be missing some has no incarnation.
  using Holders = std::map<NodeId, Incarnation>;
  using Plan = std::map<NodeId, Holders>;  // By the node that served them.

  bool is_leaving() const;
  Plan plan() const;
  Task<> mend_forever();
  Task<> mend();
  Task<> supply(NodeId holder, std::set<NodeId> origins);
  // The lines that those nodes served.
  Reader reader_of(std::set<NodeId> origins) const;

  Env& env_;
  const ClusterView& view_;
  Reader read_;
  std::function<Task<>()> flush_;
  std::set<NodeId> origins_;  // Of its copies.
  bool knows_origins_ = false;
  Plan tried_;
  size_t tries_ = 0;
  std::map<NodeId, std::set<NodeId>> supplied_;  // The holders that lack none of an origin's.
  Semaphore answering_{1};
  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
