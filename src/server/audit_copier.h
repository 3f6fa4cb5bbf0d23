// Sends a node's audit events to two other nodes, until two have taken them. For the node's thread
// only.
#pragma once

#include <list>

#include "cluster/cluster_view.h"

namespace chunkwise {

struct CopyEvents {
  static constexpr std::string_view kMethod = "server.copy_audit_events";
  static constexpr bool kCarriesData = true;
  using Reply = Empty;

  std::vector<std::string> lines;

  CW_FIELDS(lines)
};

class AuditCopier {
 public:
  AuditCopier(Env& env, const ClusterView& view);

  // Returns once they are on their way.
  Task<> send(std::vector<std::string> lines);

 private:
  struct Batch {
    CopyEvents events;
    uint64_t bytes = 0;
    std::set<NodeId> holders;  // They have it, or it is on its way to them.
    std::set<NodeId> failed;
    size_t calls = 0;
  };
  using Batches = std::list<Batch>;

  std::vector<const NodeInfo*> next_holders(const Batch& batch) const;
  void offer(Batches::iterator batch);
  Task<> copy_to(NodeId node, Address address, Batches::iterator batch);
  void forget_if_done(Batches::iterator batch);
  Task<> retry_forever();

  Env& env_;
  const ClusterView& view_;
  Batches batches_;  // Those that are short of copies.
  uint64_t bytes_ = 0;
  TaskGroup tasks_;
};

}  // namespace chunkwise
