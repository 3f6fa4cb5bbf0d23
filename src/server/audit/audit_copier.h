// Sends a node's audit events to two other nodes, on other machines if there are any, until two
// have taken them. For the node's thread only.
#pragma once

#include <list>

#include "cluster/cluster_view.h"
#include "cluster/spread.h"

namespace chunkwise {

struct CopyEvents {
  static constexpr std::string_view kMethod = "server.copy_audit_events";
  static constexpr bool kCarriesData = true;
  using Reply = Empty;

  // As many messages as the lines need.
  static std::vector<CopyEvents> of(std::vector<std::string> lines,
                                    const std::set<NodeId>& origins);

  std::vector<std::string> lines;
  std::set<NodeId> origins;  // The nodes that served them.
  bool waits_for_disk = false;

  CW_FIELDS(lines, origins, waits_for_disk)
};

// The included nodes in the order in which they are asked to keep the events of `origin`: from it
// onwards, and first those of its cell.
std::vector<NodeId> audit_ring(const Layout& layout, NodeId origin, const NodeFilter& include);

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

  std::vector<NodeId> next_holders(const Batch& batch) const;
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
