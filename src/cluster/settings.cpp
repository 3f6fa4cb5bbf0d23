#include "cluster/settings.h"

#include "io/settings.h"

namespace chunkwise {

void ClusterSettings::declare(Settings& settings) {
  settings.add("failure_domain", failure_domain,
               "The rack or zone of this node. Copies go to different ones. By default it is "
               "the host in the node's address; on loopback each node is its own.");
  settings.add("machine", machine,
               "Nodes with the same one share a disk. By default, all on one running kernel do.");
  settings.add("cell_size", cell_size, "How many nodes make a cell.", 3);
  settings.add(
      "direct_nodes", direct_nodes,
      "Up to this many nodes deal with the commit log themselves. A larger cluster has two "
      "relays in each cell.");
  settings.add("heartbeat_interval", heartbeat_interval,
               "How often a node reports to its cell. Five missed reports make it suspect.");
  settings.add("flush_interval", flush_interval,
               "How long replicas may keep writes in memory, and so how long intake chunks live.");
  settings.add("max_untrimmed_bytes", max_untrimmed_bytes,
               "Writes wait while the cluster's intake chunks hold more than this.", 1);
  settings.add("snapshot_retention", snapshot_retention,
               "How long a snapshot stays readable when no job uses it.");
  settings.add("scrub_interval", scrub_interval,
               "How long a node takes to check every byte of its replicas once.");
  settings.add("rehome_after", rehome_after,
               "How long a node may be silent before its intake chunks are copied to another.");
  settings.add("disk_timeout", disk_timeout,
               "How long one operation on the disk may take before the disk counts as failing.");
  settings.add("load_timeout", load_timeout,
               "How long a bulk load may stage nothing before it is abandoned.");
}

}  // namespace chunkwise
