#include "ingest/settings.h"

#include "io/settings.h"

namespace chunkwise {

void IngestSettings::declare(Settings& settings) {
  settings.add("seal_interval", seal_interval,
               "The least time between two of a node's intake chunks, unless they are full.");
  settings.add("chunk_bytes", chunk_bytes, "An intake chunk is full at this size.", 1);
  settings.add("intake_bytes", intake_bytes,
               "The most that a node takes in writes and load pages at once; others wait.", 1);
  settings.add("chunk_file_bytes", chunk_file_bytes,
               "A holder starts a new file of intake chunks at this size.", 1);
  settings.add("chunk_cache_bytes", chunk_cache_bytes,
               "Memory in which a holder keeps its newest intake chunks.");
  settings.add("delivery_bytes", delivery_bytes,
               "The most intake chunks that one round of delivery covers.", 1);
  settings.add("pull_spacing", pull_spacing,
               "The time between a busy node's pulls from its relay, for each node past eight in "
               "its cell.");
  settings.add("relayed_bytes", relayed_bytes,
               "Nodes fetch an intake chunk themselves if it has more than this for each node.");
  settings.add("relay_cache_bytes", relay_cache_bytes,
               "Memory in which a relay keeps its newest rounds.");
  settings.add("chunk_expiry_epochs", chunk_expiry_epochs,
               "For how many epochs a stored intake chunk may still commit.", 2);
  settings.add(
      "orphan_after", orphan_after,
      "How long a holder waits for an intake chunk to commit, before it has the log refuse it.");
  settings.add("max_writers", max_writers,
               "How many writers the log remembers, so that their retries apply once.", 1);
}

}  // namespace chunkwise
