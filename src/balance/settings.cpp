#include "balance/settings.h"

#include "io/settings.h"

namespace chunkwise {

void BalanceSettings::declare(Settings& settings) {
  settings.add("range_bytes", range_bytes, "A range splits above this size.", 1);
  settings.add("spread_bytes", spread_bytes,
               "A range above this size splits early, if its table has too few to use every node.",
               1);
  settings.add("replace_after", replace_after,
               "How long a node is silent before its ranges and its vote go to others.");
  settings.add("replace_zone_after", replace_zone_after,
               "The same for the ranges of a large failure domain that is mostly silent.");
  settings.add("merge_after", merge_after, "How long small ranges stay unchanged before merging.");
  settings.add("forget_after", forget_after,
               "How long a node that holds nothing is silent before it leaves the cluster.");
  settings.add("balance_interval", interval, "How often the placement is looked over.");
  settings.add("copies_per_node", copies_per_node, "How many ranges a node copies in at once.", 1);
  settings.add("dedicate_log_at", dedicate_log_at,
               "With this many other nodes, the log's members hold no ranges and run no jobs.", 3);
}

}  // namespace chunkwise
