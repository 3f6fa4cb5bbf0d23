#include "server/settings.h"

#include "server/logging.h"

namespace chunkwise {

ServerSettings ServerSettings::from(const std::vector<std::string>& assignments) {
  ServerSettings values;
  Settings settings;
  values.declare(settings);
  for (const std::string& assignment : assignments) {
    settings.apply(assignment);
  }
  check_logging(values.log_format, values.log_level);
  return values;
}

void ServerSettings::declare(Settings& settings) {
  io.declare(settings);
  store.declare(settings);
  balance.declare(settings);
  jobs.declare(settings);
  worker.declare(settings);
  settings.add("request_memory_bytes", request_memory_bytes,
               "The most bytes of clients' requests that a node works on at once. Others wait.", 1);
  settings.add("kept_result_bytes", kept_result_bytes,
               "Memory for results that wait to be picked up.");
  settings.add("audit_bytes", audit_bytes,
               "Disk for this node's record of who did what; its copies of others' take as much "
               "again. The oldest events go first.",
               1 << 16);
  settings.add("user_requests_per_second", user_requests_per_second,
               "The most that one user may ask of one node. The cluster's own token has no limit.",
               1);
  settings.add("log_format", log_format, "json or text.");
  settings.add("log_level", log_level, "debug, info, warning or error.");
}

}  // namespace chunkwise
