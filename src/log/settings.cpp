#include "log/settings.h"

#include "io/settings.h"

namespace chunkwise {

void LogSettings::declare(Settings& settings) {
  settings.add("election_timeout", election_timeout,
               "How long the commit log's leader may be silent before it is replaced.");
  settings.add("log_snapshot_epochs", snapshot_epochs,
               "The commit log takes a snapshot after this many epochs.", 1);
  settings.add("log_snapshot_bytes", snapshot_bytes,
               "The commit log takes a snapshot after this many bytes of entries.", 1);
  settings.add("log_message_bytes", message_bytes,
               "The usual limit on one entry or message of the commit log.", 64);
}

}  // namespace chunkwise
